"""Detects the faults of a job's run, and when the run must give up its nodes."""

from soapstone.controller.job.avoidance import Avoidance
from soapstone.controller.job.fault_kinds import Fault
from soapstone.controller.job.faults import FaultPolicy
from soapstone.controller.job.partners import PartnerSelector
from soapstone.controller.job.phases import Restart
from soapstone.controller.job.plans import PlanSelector
from soapstone.controller.job.queue_view import QueueView
from soapstone.controller.job.run import Run
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.records.specification import SpecificationCache


def detect_fault(run: Run, policy: FaultPolicy, membership: Membership) -> Fault | None:
    """Return the fault of a worker or a holder that ends `run` now, if any."""
    fault = run.find_fault(policy.get_silence_seconds(), policy.get_stall_seconds())
    if fault is None and (name := run.find_failed_store()) is not None:
        return Fault("store", f"node {name}: {membership.get_problem(name)}")
    if fault is None and (names := membership.quarantines.keys() & run.outline.nodes):
        return Fault("miscomputation", f"node {min(names)} is quarantined")
    return fault


def find_preemption(run: Run, view: QueueView, membership: Membership) -> Restart | None:
    """Return a restart if a node of `run` has been reassigned or drained, or is leaving."""
    drained = (membership.drained - run.drained_at_start) | membership.leaving
    if view.grant.nodes.issuperset(run.outline.nodes) and drained.isdisjoint(run.nodes):
        return None
    if view.has_assigned_nodes:
        return Restart("starting", "its nodes were reassigned", keeps_workers=True)
    return Restart("queued", view.grant.reason)


def can_reach_commit(run: Run, membership: Membership) -> bool:
    """Return whether `run` can be expected to commit its current step."""
    workers = run.outline.nodes
    is_linked = membership.failed_links.are_linked(workers, workers)
    return run.is_running and is_linked and not any(map(membership.get_problem, workers))


class MoveSelector:
    """Decides after each step whether a run restarts on other nodes, or with another plan."""

    def __init__(
        self,
        membership: Membership,
        specifications: SpecificationCache,
        plans: PlanSelector,
        avoidance: Avoidance,
        view: QueueView,
        partners: PartnerSelector,
    ) -> None:
        self._membership = membership
        self._specifications = specifications
        self._plans = plans
        self._avoidance = avoidance
        self._view = view
        self._partners = partners

    def find_move(self, run: Run, step_count: int) -> Restart | None:
        """Return a restart if the remaining `step_count` steps need other nodes or another plan."""
        if (preemption := find_preemption(run, self._view, self._membership)) is not None:
            return preemption
        specification = self._specifications.get_specification()
        is_searching = specification.planning.is_searching
        cluster = self._view.cluster
        if self._plans.switch_to_candidate(cluster, step_count, run.restart_seconds, is_searching):
            return Restart("starting", "switching to a faster plan", keeps_workers=True)
        avoided_nodes = self._avoidance.list_avoided_holders()
        if self._partners.decide_restart(specification.job, run.outline, avoided_nodes):
            return Restart("starting", "moving second copies to other nodes", keeps_workers=True)
        return None
