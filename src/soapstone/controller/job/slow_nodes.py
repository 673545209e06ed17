"""Makes a job avoid the nodes whose disks, CPUs or links delay its steps."""

from collections.abc import Set

from soapstone.controller.job.avoidance import Avoidance
from soapstone.controller.job.phases import Restart
from soapstone.controller.job.run import Run, StoredStep
from soapstone.controller.job_context import JobContext
from soapstone.controller.stragglers.slow_cpus import find_slow_cpus
from soapstone.protocol.api import Specification


def avoid_slow_nodes(
    context: JobContext,
    specification: Specification,
    avoidance: Avoidance,
    granted_nodes: Set[str],
    run: Run,
    step: StoredStep,
) -> Restart | None:
    """Avoid nodes with slow disks, CPUs or links, except workers that are worth their delay.

    Return a restart if a slow CPU or link is left out, because the next step would wait for it.
    """
    delays = avoidance.slow_disks.add_step(step.reports, step.seconds)
    worker_delays = {}
    if specification.planning.is_searching:
        membership = context.membership
        seconds = (step.seconds, run.outline.step_seconds)
        worker_delays = avoidance.slow_links.add_step(step.reports, membership.known, *seconds)
        worker_delays |= find_slow_cpus(membership.speeds.get_recent(run.outline.nodes), *seconds)
    delays |= worker_delays
    if not delays:
        return None
    workers = set(run.outline.nodes)
    idle_names = {
        member.node.name
        for member in context.membership.list_writable()
        if not member.is_draining and member.heartbeat.worker is None
    }
    names = workers.union(granted_nodes, idle_names)
    remaining_count = len(names.difference(delays, avoidance.list_avoided()))
    sizing = context.writer.desired.sizing
    min_nodes = max(specification.job.resources.min_nodes or 1, sizing.min_nodes if sizing else 1)
    lost_fraction = 1 - remaining_count / len(workers)
    may_move = remaining_count >= min_nodes and specification.planning.plan is None
    avoided_before = avoidance.list_avoided()
    avoidance.add_slow_nodes(
        [
            name
            for name, fraction in delays.items()
            if name not in workers or (may_move and fraction > lost_fraction)
        ]
    )
    evicted = sorted((worker_delays.keys() - avoided_before).intersection(avoidance.list_avoided()))
    return Restart("starting", f"leaving out the slow node {evicted[0]}") if evicted else None
