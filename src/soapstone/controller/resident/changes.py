"""Derives events from the changes of job records, of the registry and of the members."""

from collections.abc import Iterable, Mapping

from soapstone.controller.backups.backup_schedule import list_missing_steps
from soapstone.controller.events.recorder import FAULT_KINDS, EventRecorder
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.job.status import get_shown_state
from soapstone.controller.job_context import JobContext
from soapstone.controller.nodes.membership import Membership, abbreviate_list
from soapstone.protocol.events import Event, EventKind
from soapstone.protocol.record import FINAL_STATES, JobRecord
from soapstone.protocol.registry import Registry
from soapstone.spec.units import format_seconds


def record_node_loss(
    membership: Membership, machines: Iterable[JobMachine], name: str, cause: str
) -> None:
    """Record the loss of node `name`, once for each job that was using it."""
    events = membership.events
    roles = ((machine, _find_role(machine, name)) for machine in machines)
    affected = [(machine.writer.confirmed, role) for machine, role in roles if role]
    if name in membership.leaving and not affected:
        events.record_event("node_left", "it was stopped, and no job was using it", [name])
        return
    for record, role in affected or [(None, "ran no job")]:
        events.record_event("node_lost", f"{cause}; it {role}", [name], record)


def record_log_change(
    membership: Membership, machines: Iterable[JobMachine], previous_problem: str | None
) -> None:
    """Record the jobs that a `log_problem` has paused or released. No record shows that."""
    problem = membership.log_problem
    if (problem is None) == (previous_problem is None):
        return
    events = membership.events
    for record in filter(None, (machine.writer.confirmed for machine in machines)):
        if get_shown_state(record, problem) == get_shown_state(record, previous_problem):
            continue
        if problem is not None:
            events.record_event("paused", problem, record=record)
        elif record.job_id not in events.interrupted_at:  # Otherwise `recovered` follows.
            events.record_event("resumed", "the metadata can be stored again", record=record)


def _find_role(machine: JobMachine, name: str) -> str | None:
    if name in machine.queue_view.held_nodes:
        return "was a worker of the job"
    if machine.run is not None and name in machine.run.nodes:
        return "stored copies for the job"
    return None


class MissingWorkers:
    """Records the workers of a takeover whose nodes never join. No controller saw their loss."""

    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._records: dict[str, JobRecord] = {}

    def add_job(self, machine: JobMachine) -> None:
        """Await the nodes of a job that was running under the previous controller."""
        with machine.isolate_errors():
            plan = machine.plans.current
            self._records |= dict.fromkeys(plan.outline.nodes if plan else (), machine.record)

    def handle_join(self, name: str) -> None:
        """Stop awaiting node `name`."""
        self._records.pop(name, None)

    def advance(self) -> None:
        """Record the nodes that are still awaited, once they have had time to join."""
        if self._records and not self._membership.is_awaiting_handover():
            message = "it has not joined the new controller; it was a worker of the job"
            for name, record in sorted(self._records.items()):
                self._membership.events.record_event("node_missing", message, [name], record)
            self._records = {}


def continue_recoveries(
    recorder: EventRecorder, events: Iterable[Event], machines: Mapping[str, JobMachine]
) -> None:
    """Have `recovered` end each recovery that the `events` of earlier terms have left open."""
    first_faults: dict[str | None, Event] = {}
    for event in events:
        if event.kind in FAULT_KINDS:
            first_faults.setdefault(event.job_id, event)
        elif event.kind in ("recovered", "started", "resumed"):
            first_faults.pop(event.job_id, None)
    for job_id, machine in machines.items():
        fault = first_faults.get(job_id)
        # One commit can be in flight at a fault. After a further one, `recovered` was not stored.
        if fault and machine.is_active and machine.record.step <= (fault.step or 0) + 1:
            recorder.set_interruption_time(job_id, fault.time)


def record_registry_change(events: EventRecorder, previous: Registry, registry: Registry) -> None:
    """Record the drains and quarantines that the confirmed `registry` has begun or ended."""

    def record_for_nodes(kind: EventKind, message: str, names: Iterable[str]) -> None:
        for name in sorted(names):
            events.record_event(kind, message, [name])

    drained = set(registry.drained_nodes)
    was_drained = set(previous.drained_nodes)
    record_for_nodes("node_drained", "an operator took it out of service", drained - was_drained)
    record_for_nodes("node_undrained", "it is no longer drained", was_drained - drained)
    for name in sorted(registry.quarantines.keys() - previous.quarantines.keys()):
        events.record_event("node_quarantined", registry.quarantines[name].describe(), [name])
    lifted = previous.quarantines.keys() - registry.quarantines.keys()
    record_for_nodes("node_unquarantined", "it may compute again", lifted)


def list_record_events(machine: JobMachine) -> tuple[Event, ...]:
    """Record what the job's next write changes, and return the events to store with it."""
    if not machine.record.is_deleted:
        with machine.isolate_errors():
            _record_job_change(machine, machine.writer.confirmed)
    return machine.context.membership.events.list_unstored_events(machine.context.job_id)


def _record_job_change(machine: JobMachine, previous: JobRecord | None) -> None:
    context = machine.context
    record = machine.record
    if previous is None:
        origin = f", from job {record.origin.job_id}" if record.origin else ""
        context.record_event("submitted", f"by {record.user}{origin}")
        return
    change = _describe_state_change(machine, previous, record)  # Before a commit ends a recovery.
    if record.step > previous.step:
        _record_commit(context, previous, record)
    if record.recomputation != previous.recomputation:
        _record_recomputation(context, previous, record)
    if record.missing_backups.count > previous.missing_backups.count:
        _record_skipped_backups(context, previous, record)
    if change is not None:
        context.record_event(*change)
    if record.state in FINAL_STATES or record.is_held:
        context.membership.events.interrupted_at.pop(record.job_id, None)


def _record_commit(context: JobContext, previous: JobRecord, record: JobRecord) -> None:
    events = context.membership.events
    assert record.latest is not None
    row = record.latest.checkpoint.row
    interrupted_at = events.interrupted_at.get(record.job_id)
    # A commit that was in flight at the fault has an earlier generation than the next run.
    if interrupted_at is not None and row.generation == record.generation:
        del events.interrupted_at[record.job_id]
        duration = format_seconds(context.environment.get_time() - interrupted_at)
        message = f"committed on {_format_node_count(row.node_count)}, {duration} after the fault"
        context.record_event("recovered", message)
    spike = record.loss_spike
    if spike is not None and spike.first_step > previous.step:
        context.record_event("loss_spike", spike.describe(), step=spike.first_step)


def _record_skipped_backups(context: JobContext, previous: JobRecord, record: JobRecord) -> None:
    steps = set(list_missing_steps(record.missing_backups))
    if new_steps := sorted(steps.difference(list_missing_steps(previous.missing_backups))):
        message = f"steps without a backup: {abbreviate_list(list(map(str, new_steps)))}"
        context.record_event("backup_skipped", message, step=new_steps[-1])


def _record_recomputation(context: JobContext, previous: JobRecord, record: JobRecord) -> None:
    if (current := record.recomputation) is None:
        return
    subject = f"`{current.purpose}` of steps {current.first_step} to {current.last_step}"
    if current.first_step > current.last_step:
        subject = f"`{current.purpose}` from the backup of step {current.last_step}"
    is_new = previous.recomputation is None or previous.recomputation.number != current.number
    if is_new:
        context.record_event("recomputation_started", subject)
    if current.is_active or not (is_new or previous.is_recomputing):
        return
    if current.error is None:
        context.record_event("recomputation_ended", subject)
    else:
        context.record_event("recomputation_failed", f"{subject}: {current.error}")


def _describe_state_change(
    machine: JobMachine, previous: JobRecord, record: JobRecord
) -> tuple[EventKind, str] | None:
    """Return the event for the change of state from `previous` to `record`, or None.

    A job that has stopped keeps its visible state in a `verify`, and so has no change.
    """
    state = record.visible_state
    previous_state = previous.visible_state
    reason = record.reason or ""
    if (state, record.is_held) == (previous_state, previous.is_held):
        return None
    if state in ("finished", "failed", "cancelled"):
        if state == previous_state:
            return None
        return state, reason or f"at step {record.step} of {record.last_step}"
    if previous_state in FINAL_STATES or (previous.is_held and not record.is_held):
        return "resumed", f"it was {previous_state}"
    if state == "paused":
        return "paused", reason
    if record.job_id in machine.context.membership.events.interrupted_at and state != "queued":
        return None  # The events `fault` and `recovered` describe a recovery.
    if state == "running":
        nodes = f" on {_format_node_count(len(machine.run.outline.nodes))}" if machine.run else ""
        return "started", f"training{nodes}"
    if state == "queued" and previous_state != "paused" and record.plan_id is not None:
        return "preempted", reason
    return ("replanned", reason) if previous_state == "running" else None


def _format_node_count(count: int) -> str:
    return "1 node" if count == 1 else f"{count} nodes"
