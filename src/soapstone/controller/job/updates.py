"""The effects of a new specification."""

from msgspec.structs import replace

from soapstone.controller.backups.backup_schedule import limit_waiting_steps, reschedule_backups
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.replication import retention
from soapstone.protocol.api import Specification
from soapstone.protocol.record import FINAL_STATES, JobRecord
from soapstone.spec.job import Job

UPDATE_REASON = "the job was updated"


def apply_checkpoint_settings(machine: JobMachine, previous: Job, job: Job) -> None:
    """Pin, back up and release the stored steps as `job` asks for, in place of `previous`."""
    writer = machine.writer
    writer.update(pins=retention.pin_listed_steps(previous, job, machine.record))
    reschedule_backups(writer, previous, job)
    machine.backups.schedule_check()
    get_availability = machine.replicas.survey.get_availability
    writer.update(pins=retention.apply_keep_latest(job, machine.record, get_availability))
    limit_waiting_steps(writer)


def has_new_skips(previous: Job, job: Job) -> bool:
    """Return whether `job` skips a step that `previous` does not."""
    return not set(job.skip_steps).issubset(previous.skip_steps)


def resumes_job(record: JobRecord, previous: Job, job: Job) -> bool:
    """Return whether the job of `record` has failed, and runs again after the update to `job`."""
    is_resumable = record.visible_state == "failed" and record.wrong_step is None
    return is_resumable and has_new_skips(previous, job)


def affects_workers(previous: Specification, updated: Specification) -> bool:
    """Return whether `updated` changes more than the name, the priority and the time limit."""
    resources = replace(
        updated.job.resources,
        priority=previous.job.resources.priority,
        time_limit_seconds=previous.job.resources.time_limit_seconds,
    )
    job = replace(
        updated.job, name=previous.job.name, resources=resources, invocation=previous.job.invocation
    )
    return replace(updated, job=job) != previous


def restart_updated_job(machine: JobMachine, is_resumed: bool) -> None:
    """Fence the workers that have the old specification, and queue a job that `is_resumed`."""
    if machine.is_active:
        if is_resumed and machine.record.is_recomputing:
            machine.recomputer.resume_afterwards()
        machine.restart("queued", UPDATE_REASON)
    elif is_resumed:
        requeue_job(machine, UPDATE_REASON)


def requeue_job(machine: JobMachine, reason: str) -> None:
    """Let a job that has stopped continue, unless it has a wrong step or is sealed."""
    record = machine.record
    if record.wrong_step is not None or machine.context.is_sealed:
        return
    machine.forget_faults()
    machine.backups.schedule_check()
    machine.writer.update(is_held=False, is_input_error=False)
    if record.state in FINAL_STATES:  # Under Slurm, every requeue pauses and resumes the job.
        machine.writer.update(used_seconds=0.0)
    if record.step == record.last_step and not record.is_recomputing:
        machine.restart("finished", None)
    else:
        machine.restart("queued", reason)
