"""Seals a job of an earlier timeline.

The metadata may lack later steps and commands of a sealed job. So it never trains, and only
`delete` removes its files.
"""

from soapstone.controller.backups.backup_schedule import schedule_adopted_backups
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.records.lost_blobs import locate_checkpoint
from soapstone.controller.replication.placement import COPY_COUNT
from soapstone.protocol.record import FINAL_STATES

SEALED_REASON = "sealed by `recover --accept-loss`"


def seal_job(machine: JobMachine) -> None:
    """End a job of an earlier timeline, unless it has ended."""
    record = machine.record
    if record.visible_state not in FINAL_STATES:
        if record.is_recomputing:
            machine.writer.update(is_verification_due=machine.recomputer.current.is_automatic)
            machine.recomputer.finish(SEALED_REASON, is_cancelled=True)
        if record.step == record.last_step:
            machine.restart("finished", None)
        else:
            machine.restart("cancelled", SEALED_REASON)
            machine.writer.update(is_successor_due=record.successor_job_id is None)


def is_settled(machine: JobMachine) -> bool:
    """Return whether the sealed job has its successor, needs none, or says what it waits for."""
    if not machine.writer.is_idle:
        return False
    is_waiting = machine.replicas.is_surveyed and machine.record.reason != SEALED_REASON
    return not machine.record.is_successor_due or is_waiting


def adopt_confirmed_step(machine: JobMachine) -> None:
    """Advance the record to the newest complete step that a store knows to be committed."""
    record = machine.record
    survey = machine.replicas.survey
    later = [
        checkpoint
        for checkpoint in survey.confirmed.values()
        if checkpoint.key.step > record.step and checkpoint.job_hash == machine.job_hash
        if survey.is_available(checkpoint)
    ]
    if not later or record.wrong_step is not None:
        return
    checkpoint = max(later, key=lambda item: item.key)
    # A quarantine that began after the previous step may concern the adopted ones.
    since = record.latest.checkpoint.row.committed_at if record.latest else record.submitted_at
    machine.writer.append_row(checkpoint.row)
    machine.writer.update(
        latest=locate_checkpoint(machine.writer, checkpoint),
        quarantine_ids=tuple(item for item in record.quarantine_ids if item[1] < since),
        unrelated_quarantines=tuple(
            item for item in record.unrelated_quarantines if item[1] < since
        ),
    )
    if checkpoint.key.step == record.last_step:
        machine.writer.update(state="finished", reason=None, is_held=False, is_successor_due=False)
    schedule_adopted_backups(machine.writer, machine.settings, record.step)
    machine.backups.schedule_check()


def adopt_verdict(machine: JobMachine) -> None:
    """Fail the job if a store knows that a step of its record has proved wrong."""
    record = machine.record
    step = min(machine.replicas.survey.wrong_steps, default=None)
    if step is None or step > record.step or step >= (record.wrong_step or step + 1):
        return
    remedy = machine.recomputer.pin_verified_step(step - 1)
    reason = f"the first wrong step is step {step}, as found before the metadata was lost. {remedy}"
    machine.writer.update(
        wrong_step=step, suspect_steps=None, is_held=False, is_successor_due=False
    )
    machine.restart("failed", reason)


def suspect_unverified_steps(machine: JobMachine) -> None:
    """Make the job's steps suspect if no store that has answered need have seen a verdict.

    A recomputation stores its steps on `COPY_COUNT` hosts, which also get its verdict. Nothing
    starts a verification, because it costs as much as the job's training so far.
    """
    record = machine.record
    membership = machine.context.membership
    intact_names = {
        name for name, member in membership.members.items() if member.join.has_cluster_file
    } - machine.replicas.survey.unanswered
    lost_hosts = {node.host for node in membership.previous_nodes if node.name not in intact_names}
    first_step = record.start_step + 1
    if record.recomputation is not None and record.recomputation.first_step == first_step:
        first_step = record.recomputation.matched_step + 1
    if len(lost_hosts) >= COPY_COUNT and first_step <= record.step:
        first_step = min((first_step, *(record.suspect_steps or ())))
        machine.writer.update(suspect_steps=(first_step, record.step))
