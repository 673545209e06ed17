"""Makes a job avoid the nodes whose disks, CPUs or links delay its steps."""

from soapstone.controller.job.avoidance import Avoidance
from soapstone.controller.job.phases import Restart
from soapstone.controller.job.plans import PlanSelector
from soapstone.controller.job.queue_view import QueueView
from soapstone.controller.job.run import Run, StoredStep
from soapstone.controller.job_context import JobContext
from soapstone.protocol.api import Specification


def avoid_slow_disks(
    context: JobContext,
    specification: Specification,
    avoidance: Avoidance,
    view: QueueView,
    run: Run,
    step: StoredStep,
) -> None:
    """Avoid the nodes with slow disks, except workers that are worth their delay."""
    if not (delays := avoidance.slow_disks.add_step(step.reports, step.seconds)):
        return
    workers = set(run.outline.nodes)
    names = workers | _find_free_nodes(context, avoidance, view)
    remaining_count = len(names.difference(delays, avoidance.list_avoided()))
    lost_fraction = 1 - remaining_count / len(workers)
    may_move = remaining_count >= _get_min_nodes(context, specification)
    may_move &= specification.planning.plan is None
    avoidance.add_slow_nodes(
        [
            name
            for name, fraction in delays.items()
            if name not in workers or (may_move and fraction > lost_fraction)
        ]
    )


def request_slow_worker_comparison(
    context: JobContext,
    specification: Specification,
    avoidance: Avoidance,
    view: QueueView,
    plans: PlanSelector,
    run: Run,
    step: StoredStep,
) -> None:
    """Have the planner simulate the job with and without the workers whose CPU or link is slow."""
    membership = context.membership
    workers = run.outline.nodes
    recent = membership.speeds.get_recent(workers)
    speeds = run.slow_workers.add_step(step.reports, membership.known, recent, step.seconds)
    if not (speeds and specification.planning.is_searching):
        return
    spare_names = sorted(_find_free_nodes(context, avoidance, view).difference(workers))
    nodes = [membership.known[name] for name in (*workers, *spare_names[: len(speeds)])]
    if len(nodes) - len(speeds) >= _get_min_nodes(context, specification):
        plans.request_eviction(view.cluster.select_nodes(nodes), speeds)


def find_eviction(
    avoidance: Avoidance, plans: PlanSelector, run: Run, step_count: int
) -> Restart | None:
    """Return a restart if the remaining `step_count` steps are faster without the slow workers.

    It does not wait for the next commit, which those workers delay.
    """
    if not (names := plans.pop_eviction(step_count, run.restart_seconds)):
        return None
    avoidance.add_slow_nodes(names)
    if names[0] not in avoidance.list_avoided():
        return None
    return Restart("starting", f"leaving out the slow node {names[0]}", keeps_workers=True)


def _find_free_nodes(context: JobContext, avoidance: Avoidance, view: QueueView) -> set[str]:
    """Return the granted and the idle nodes that the job does not avoid."""
    idle_names = {
        member.node.name
        for member in context.membership.list_writable()
        if not member.is_draining and member.heartbeat.worker is None
    }
    return (idle_names | view.grant.available).difference(avoidance.list_avoided())


def _get_min_nodes(context: JobContext, specification: Specification) -> int:
    sizing = context.writer.desired.sizing
    return max(specification.job.resources.min_nodes or 1, sizing.min_nodes if sizing else 1)
