"""Detects the faults of a job's run, and when the run must give up its nodes."""

from soapstone.controller.job.fault_kinds import Fault
from soapstone.controller.job.faults import FaultPolicy
from soapstone.controller.job.phases import Restart
from soapstone.controller.job.queue_view import QueueView
from soapstone.controller.job.run import Run
from soapstone.controller.nodes.membership import Membership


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
    return run.is_running and not any(map(membership.get_problem, run.outline.nodes))
