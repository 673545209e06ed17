"""The effects of a new specification, whether a command sets it or it returns after a restore."""

from typing import TYPE_CHECKING

from soapstone.controller.job.specification import decode_blob
from soapstone.controller.replication import retention
from soapstone.controller.replication.backup_schedule import limit_waiting_steps, reschedule_backups
from soapstone.protocol.record import FINAL_STATES, JobRecord, Manifest
from soapstone.protocol.skip_steps import restore_skip_steps
from soapstone.spec.job import Job

if TYPE_CHECKING:
    from soapstone.controller.job.machine import JobMachine

UPDATE_REASON = "the job was updated"


def apply_checkpoint_settings(
    machine: "JobMachine",
    previous: Job,
    job: Job,
    applied: JobRecord | None = None,
    may_release: bool = True,
) -> None:
    """Pin and back up the stored steps that `job` asks for, in place of `previous`.

    The record `applied` has those effects up to its own step. Kept steps beyond `keep_latest` are
    released if `may_release`.
    """
    writer = machine.writer
    applied_step = applied.step if applied else machine.record.start_step
    writer.update(pins=retention.pin_listed_steps(previous, job, machine.record, applied_step))
    reschedule_backups(writer, previous, job, applied)
    if may_release:
        is_available = machine.replicas.survey.is_available
        writer.update(pins=retention.apply_keep_latest(job, machine.record, is_available))
    limit_waiting_steps(writer)


def apply_merged_update(machine: "JobMachine", previous: JobRecord, manifest: Manifest) -> None:
    """Apply the specification that prevailed in the merge of `previous` and `manifest`.

    The other of the two may have committed steps, or failed, without it.
    """
    writer, record, stored = machine.writer, machine.record, manifest.record
    if stored.specification_id == previous.specification_id or manifest.specification is None:
        return
    if previous.specification_id in writer.blobs.list_lost_ids():
        return
    is_adopted = record.specification_id == stored.specification_id
    blob_id = previous.specification_id if is_adopted else writer.add_blob(manifest.specification)
    superseded = decode_blob(writer.blobs, blob_id).job
    may_release = False
    if record.latest is not None:
        superseded = restore_skip_steps(superseded, record.latest.checkpoint)
        # The survey may be incomplete, and unchecked pins must not displace valid ones.
        is_available = machine.replicas.survey.is_available(record.latest.checkpoint)
        may_release = is_adopted and is_available and not record.has_unchecked_pins
    applied = stored if is_adopted else previous
    apply_checkpoint_settings(machine, superseded, machine.job, applied, may_release)
    may_resume = is_adopted and stored.visible_state not in FINAL_STATES
    if may_resume and resumes_job(record, superseded, machine.job):
        restart_updated_job(machine, is_resumed=True)


def has_new_skips(previous: Job, job: Job) -> bool:
    """Return whether `job` skips a step that `previous` does not."""
    return not set(job.skip_steps).issubset(previous.skip_steps)


def resumes_job(record: JobRecord, previous: Job, job: Job) -> bool:
    """Return whether the job of `record` has failed, and runs again after the update to `job`."""
    is_resumable = record.visible_state == "failed" and record.wrong_step is None
    return is_resumable and has_new_skips(previous, job)


def restart_updated_job(machine: "JobMachine", is_resumed: bool) -> None:
    """Fence the workers that have the old specification, and queue a job that `is_resumed`."""
    if machine.is_active:
        if is_resumed and machine.record.is_recomputing:
            machine.recomputer.resume_afterwards()
        machine.restart("queued", UPDATE_REASON)
    elif is_resumed:
        queue_again(machine, UPDATE_REASON)


def queue_again(machine: "JobMachine", reason: str) -> None:
    """Let a job that has stopped continue, unless it has a wrong step."""
    record = machine.record
    if record.wrong_step is not None:
        return
    machine.forget_faults()
    machine.writer.update(is_held=False, is_input_error=False, used_seconds=0.0)
    if record.step == record.last_step and not record.is_recomputing:
        machine.restart("finished", None)
    else:
        machine.restart("queued", reason)
