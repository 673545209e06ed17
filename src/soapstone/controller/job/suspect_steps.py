"""Verifies the steps that a quarantined node has computed, before the job builds on them.

See journal/copies-review.md.
"""

from collections.abc import Iterable
from typing import TYPE_CHECKING

from soapstone.controller.job.phases import Restart
from soapstone.controller.job.recovery import BlockedReason
from soapstone.protocol.record import JobRecord

if TYPE_CHECKING:
    from soapstone.controller.job.machine import JobMachine


def record_suspect_steps(machine: "JobMachine") -> None:
    """Add to the record the suspect steps of each quarantine that it does not know yet.

    The registry and the record are written separately, so a successor may find only the former.
    """
    for name, quarantine in machine.context.membership.quarantines.items():
        record = machine.record
        quarantine_id = (name, quarantine.started_at)
        steps = quarantine.find_suspect_steps(record.job_id)
        if steps is not None and quarantine_id not in record.quarantine_ids:
            last_step = min(steps.last_step, record.step)  # A failover may have lost its commit.
            bounds = (steps.first_step, last_step) if steps.first_step <= last_step else ()
            merged = (*bounds, *(record.suspect_steps or ()))
            machine.writer.update(
                suspect_steps=(min(merged), max(merged)) if merged else None,
                is_verification_due=True,
                quarantine_ids=(*record.quarantine_ids, quarantine_id),
            )


def start_due_verification(machine: "JobMachine") -> Restart | None:
    """Verify the suspect steps, unless the job is paused, failed, cancelled or recomputing.

    If the state before them is no longer stored, only those after the oldest kept step are.
    """
    record = machine.record
    if record.suspect_steps is None or record.is_recomputing or not record.is_awaiting_verification:
        return None
    machine.writer.update(is_verification_due=False)
    first_step, last_step = record.suspect_steps
    kept_steps = sorted(item.step for item in record.list_checkpoints() if item.step < last_step)
    for max_step in (first_step - 1, *kept_steps):
        source = machine.startup.find_earlier_state(max_step)
        if not isinstance(source, BlockedReason):
            source_step = source.stored.step if source else record.start_step
            return machine.recomputer.start("verify", source_step, last_step, is_automatic=True)
    return None


def fail_resumed_jobs(parent: JobRecord, machines: Iterable["JobMachine"]) -> None:
    """Fail those of `machines` that have started from a step of `parent` that has proved wrong."""
    for machine in machines:
        origin = machine.record.origin
        if origin is None or origin.job_id != parent.job_id:
            continue
        if parent.wrong_step is None or origin.step < parent.wrong_step:
            continue
        reason = f"it resumed from step {origin.step} of job {parent.job_id}, where {parent.reason}"
        with machine.isolate_errors():
            if machine.record.is_recomputing:
                machine.recomputer.finish(reason)
            machine.writer.update(wrong_step=origin.step + 1, suspect_steps=None, is_held=False)
            machine.restart("failed", reason)
        machine.writer.flush()
