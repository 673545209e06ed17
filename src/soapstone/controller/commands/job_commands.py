"""What users can ask of the coordinator. Every command is idempotent.

A command changes the desired record. It has taken effect once the returned writer confirms it.
"""

from msgspec.structs import replace

from soapstone.controller.backups.backup_schedule import (
    limit_waiting_steps,
    pin_for_backup,
    record_missing_backup,
)
from soapstone.controller.commands.encoded_jobs import (
    NOT_ENCODED,
    EncodedJob,
    UpdatedJob,
    encode_submission,
    encode_update,
)
from soapstone.controller.commands.idempotency import check_repetition
from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.controller.coordination.origins import needs_origin
from soapstone.controller.job import updates
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.job.recomputation import VERIFIED_PREFIX
from soapstone.controller.job.sealing import SEALED_REASON
from soapstone.controller.records import ancestry
from soapstone.controller.records.writer import RecordWriter
from soapstone.controller.replication import retention
from soapstone.controller.replication.origin_pins import add_origin, get_origins
from soapstone.controller.replication.retention import (
    ORIGIN_PIN_PREFIX,
    RECENT_PREFIX,
    SPIKE_PREFIX,
)
from soapstone.controller.resident import admission
from soapstone.controller.shared_calls import InProgressError
from soapstone.jobs.compare import format_changes, list_model_changes
from soapstone.protocol import api
from soapstone.protocol.identity import OPERATOR, derive_job_id, hash_bytes
from soapstone.protocol.record import FINAL_STATES, PROGRESS_PIN, JobRecord, Origin, Sizing
from soapstone.protocol.skip_steps import check_skip_steps
from soapstone.protocol.storage_notes import describe_doubt
from soapstone.spec.checkpoint_steps import get_kept_interval
from soapstone.spec.errors import InputError, SoapstoneError
from soapstone.spec.job import Ancestor, Job
from soapstone.spec.job_checks import MAX_NAME_LENGTH
from soapstone.spec.job_file import check_checkpoint_keys


class UnknownJobError(InputError):
    """No job has the requested id."""


class BackupPendingError(SoapstoneError):
    """A job cannot be deleted until its backups are written. The client repeats the request."""


def find_job(coordinator: Coordinator, job_id: str) -> JobMachine:
    """Return the job `job_id`, or raise `UnknownJobError`."""
    if job_id not in coordinator.jobs:
        raise UnknownJobError(f"there is no job with the id {job_id!r}")
    return coordinator.jobs[job_id]


def find_owner(coordinator: Coordinator, job_id: str) -> str:
    """Return the owner of a job, also of a deleted one."""
    if job_id in coordinator.deleted:
        return coordinator.deleted[job_id].desired.owner
    return find_job(coordinator, job_id).record.owner


def submit_job(
    coordinator: Coordinator,
    submission: api.Submission,
    user: str = OPERATOR,
    sizing: Sizing | None = None,
    encoded: EncodedJob = NOT_ENCODED,
) -> JobMachine:
    """Create the job of `submission`, unless `user` has used its idempotency key before.

    `encoded` has what the caller has computed from `submission`.
    """
    registry = coordinator.queue.registry
    base_id = derive_job_id(submission.idempotency_key, registry.get_owner(user))
    if (job_id := coordinator.succession.find_newest_id(base_id)) is None:
        raise InProgressError("the archive is being read; repeat the request")
    job = submission.specification.job
    if job_id in coordinator.deleted:
        raise InputError(f"the job with idempotency_key {submission.idempotency_key!r} was deleted")
    if job_id not in coordinator.jobs:
        blob, submission_hash = encoded if encoded.blob else encode_submission(submission)
        check_checkpoint_keys(f"job {job.name!r}", job.checkpoint)
        check_limits(coordinator, job_id, job, user, sizing)
        ancestors = _check_ancestors(coordinator, job, submission.origin)
        origin_digest = None
        if submission.origin is not None:
            origin_digest = _pin_origin(coordinator, job_id, job, submission.origin)
        elif job.start_step > 0 and job.initial_state is None:
            raise InputError(f"start_step is {job.start_step}, but there is no state to start from")
        record = JobRecord(
            job_id=job_id,
            name=job.name,
            submitted_at=coordinator.environment.get_unix_time(),
            start_step=job.start_step,
            last_step=job.last_step,
            specification_id=hash_bytes(blob),
            user=user,
            account_id=registry.account_ids.get(user),
            sizing=sizing,
            origin=submission.origin,
            origin_digest=origin_digest,
            ancestors=ancestors,
            submission_hash=submission_hash,
            reason="waiting for nodes",
        )
        coordinator.table.add_job(record, {record.specification_id: blob}, is_new=True)
    else:
        machine = coordinator.jobs[job_id]
        if not encoded.submission_hash or encoded.submission_hash != machine.record.submission_hash:
            check_repetition(submission, machine.record, machine.job)
        if submission.origin == machine.record.origin is not None and not machine.record.latest:
            # The first controller may have written the job, and failed before the pin.
            _pin_origin(coordinator, job_id, machine.job, machine.record.origin)
    return coordinator.jobs[job_id]


def check_limits(
    coordinator: Coordinator, job_id: str, job: Job, user: str, sizing: Sizing | None
) -> None:
    """Raise InputError if `job`, as the new or updated job `job_id` of `user`, exceeds a quota.

    A job that stays ended needs no nodes, and stores no further step.
    """
    if (machine := coordinator.jobs.get(job_id)) is not None:
        state = machine.record.visible_state
        has_new_skips = updates.has_new_skips(machine.job, job)
        if state in FINAL_STATES and not (state == "failed" and has_new_skips):
            return
        others = (other for other in coordinator.jobs.values() if other is not machine)
        admission.check_disk_growth(machine, job, others)
    _check_quotas(coordinator, job_id, job, user, sizing)


def check_resume_limits(coordinator: Coordinator, machine: JobMachine) -> None:
    """Raise InputError if an ended job would exceed a quota by training again."""
    record = machine.record
    if record.visible_state in FINAL_STATES and record.step < record.last_step:
        user = coordinator.queue.registry.get_charged_user(record.owner)
        _check_quotas(coordinator, record.job_id, machine.job, user, record.sizing)


def _check_quotas(
    coordinator: Coordinator, job_id: str, job: Job, user: str, sizing: Sizing | None
) -> None:
    registry = coordinator.queue.registry
    others = [
        machine
        for owner, machines in coordinator.table.jobs_by_owner.items()
        if registry.get_charged_user(owner) == user
        for key, machine in machines.items()
        if key != job_id
    ]
    archived_bytes = coordinator.archive.count_stored_bytes(coordinator.queue.registry)[user]
    machine = coordinator.jobs.get(job_id)
    limits = registry.get_limits(user)
    admission.check_limits(job, sizing, user, limits, others, archived_bytes, machine)


def count_irregular_steps(
    machine: JobMachine, specification: api.Specification
) -> api.Specification:
    """Return the update `specification` with its `irregular_kept_count`."""
    count = machine.job.irregular_kept_count
    if (interval := get_kept_interval(specification.job)) != get_kept_interval(machine.job):
        pins = (pin for pin in machine.record.pins if pin.name.startswith(retention.KEPT_PREFIX))
        count = sum(pin.stored.step % interval != 0 for pin in pins)
    return replace(specification, job=replace(specification.job, irregular_kept_count=count))


def describe_updated_job(machine: JobMachine) -> UpdatedJob:
    """Return what `encode_update` needs to know about the job."""
    record = machine.record
    return UpdatedJob(record.job_id, machine.job, machine.job_hash if record.latest else None)


def update_job(
    machine: JobMachine,
    specification: api.Specification,
    sizing: Sizing | None = None,
    blob: bytes = b"",
) -> None:
    """Replace the specification by one with the same mathematics. Re-plan if it `affects_workers`.

    `skip_steps` may change after the committed step. The restart fences the workers that have the
    old ones. A failed job that gains a skipped step runs again. A `blob` is from `encode_update`.
    """
    specification = count_irregular_steps(machine, specification)
    blob = blob or encode_update(describe_updated_job(machine), specification).blob
    check_skip_steps(machine.job, specification.job, machine.record.step)
    if specification == machine.specification:
        return
    if specification.job.checkpoint != machine.job.checkpoint:
        check_checkpoint_keys(f"job {machine.record.job_id}", specification.job.checkpoint)
        retention.check_added_steps(machine.job, specification.job, machine.record)
    is_resumed = updates.resumes_job(machine.record, machine.job, specification.job)
    needs_restart = updates.affects_workers(machine.specification, specification)
    previous_id = machine.record.specification_id
    updates.apply_checkpoint_settings(machine, machine.job, specification.job)
    specification_id = machine.writer.add_blob(blob)
    machine.writer.update(
        specification_id=specification_id, name=specification.job.name, sizing=sizing
    )
    machine.context.record_event("updated", "its settings were changed")
    if needs_restart:
        updates.restart_updated_job(machine, is_resumed)
    else:
        machine.plans.keep_plan(previous_id)


def pause_job(machine: JobMachine) -> None:
    """Stop training until `resume_job`."""
    if machine.is_active:
        machine.writer.update(is_held=True)
        machine.restart("paused", "paused by a user")


def resume_job(machine: JobMachine) -> None:
    """Continue a job that a user has paused, or that has failed or been cancelled.

    A finished job verifies its suspect steps.
    """
    record = machine.record
    if record.wrong_step is not None:
        raise InputError(f"job {record.job_id} cannot continue: {record.stop_reason}")
    if machine.context.is_sealed and record.visible_state != "finished":
        remedy = (
            f"job {record.successor_job_id} continues it"
            if record.successor_job_id
            else f"`submit --resume-from {record.job_id}` continues it"
        )
        raise InputError(f"job {record.job_id} was {SEALED_REASON}; {remedy}")
    if record.is_recomputing:
        machine.recomputer.resume_afterwards()
    if not machine.is_active and record.state != "finished":
        updates.requeue_job(machine, "resumed by a user")
    elif record.state == "finished" and record.suspect_steps is not None:
        machine.forget_faults()
        machine.writer.update(is_verification_due=True)


def cancel_job(machine: JobMachine) -> None:
    """End the job at its last committed step."""
    machine.writer.update(is_successor_due=False)
    if machine.record.state not in FINAL_STATES:
        machine.restart("cancelled", "cancelled by a user")


def delete_job(coordinator: Coordinator, job_id: str, is_forced: bool = False) -> RecordWriter:
    """Remove a job that has ended. Unless `is_forced`, its backups must be complete."""
    if job_id not in coordinator.deleted:
        record = find_job(coordinator, job_id).record
        if record.state not in FINAL_STATES:
            raise InputError(f"job {job_id} is {record.state}; cancel it before deleting it")
        for child_id, stored in get_origins(record.pins).items():
            if needs_origin(coordinator.table, coordinator.archive.index, child_id):
                raise InputError(
                    f"job {child_id} still needs step {stored.step} of {job_id}, also to be "
                    "resumed if it has stopped; let it commit a step, or delete it first"
                )
        if not is_forced:
            _check_backups(find_job(coordinator, job_id))
        coordinator.delete_job(job_id)
    return coordinator.deleted[job_id]


def _check_backups(machine: JobMachine) -> None:
    if (pin := retention.find_backup_pin(machine.record.pins)) is None:
        return
    backup = f"the backup of step {pin.stored.step} of job {machine.record.job_id}"
    if machine.backups.error is None:
        raise BackupPendingError(f"{backup} is being written")
    raise InputError(
        f"{backup} has failed: {machine.backups.error}. `update` can set another "
        "checkpoint.backup_url, and `delete --force` deletes the job without the backup"
    )


def pin_step(
    machine: JobMachine, name: str, request: api.PinRequest, reader: str | None = None
) -> None:
    """Keep a stored step under the pin `name`, for the job's owner or for `reader`."""
    _check_pin_name(name)
    _check_prefixes(name, retention.KEPT_PREFIX, retention.LISTED_PREFIX, retention.BACKUP_PREFIX)
    _check_prefixes(name, VERIFIED_PREFIX, PROGRESS_PIN, RECENT_PREFIX, SPIKE_PREFIX)
    lifetime_seconds = request.lifetime_seconds
    if lifetime_seconds is not None and lifetime_seconds <= 0:
        raise InputError(f"lifetime_seconds must be positive, not {lifetime_seconds}")
    record = machine.record
    is_latest = request.step is None and all(pin.name != name for pin in record.pins)
    if is_latest and (reason := describe_doubt(record, record.step)) is not None:
        raise InputError(f"job {record.job_id} needs an explicit --step, since {reason}")
    pins = retention.add_pin(machine.record, name, request.step, lifetime_seconds, reader=reader)
    machine.writer.update(pins=pins)
    machine.pin_timers.renew_pin(name, machine.context.environment.get_time())


def back_up_step(machine: JobMachine, step: int | None, is_urgent: bool = False) -> None:
    """Write the stored `step` (None: the latest) to the job's `backup_url`, due or not."""
    job_id = machine.record.job_id
    step = machine.record.step if step is None else step
    if machine.job.checkpoint.backup_url is None:
        raise InputError(f"job {job_id} has no checkpoint.backup_url")
    if (stored := machine.record.find_checkpoint(step)) is None:
        raise InputError(f"step {step} of job {job_id} is not stored")
    pin_for_backup(machine.writer, stored, is_urgent)
    limit_waiting_steps(machine.writer)


def unpin_step(machine: JobMachine, name: str) -> None:
    """Remove the pin `name`, which may be that of a kept checkpoint or a pending backup."""
    _check_pin_name(name)
    for pin in retention.list_backup_pins(machine.record.pins):
        if pin.name == name:
            record_missing_backup(machine.writer, pin.stored.step)
    machine.writer.update(pins=tuple(pin for pin in machine.record.pins if pin.name != name))


def _check_pin_name(name: str) -> None:
    if len(name) > MAX_NAME_LENGTH:
        raise InputError(f"a pin name has {len(name)} characters; the limit is {MAX_NAME_LENGTH}")
    _check_prefixes(name, ORIGIN_PIN_PREFIX)


def _check_prefixes(name: str, *reserved_prefixes: str) -> None:
    for prefix in reserved_prefixes:
        if name.startswith(prefix):
            raise InputError(f"pin name {name!r} starts with the reserved {prefix!r}")


def _check_ancestors(
    coordinator: Coordinator, job: Job, origin: Origin | None
) -> tuple[Ancestor, ...]:
    """Return the ancestors of a new `job`. Raise InputError if one of them has proved wrong."""
    ancestors = ancestry.list_backup_ancestors(job)
    if origin is not None:
        parent = find_job(coordinator, origin.job_id)
        coordinator.verdicts.update_job(parent)
        ancestors = ancestry.extend_ancestors(
            parent.record, origin.step, coordinator.membership.cluster_id
        )
    if reason := coordinator.verdicts.judge_ancestors(ancestors).error:
        key = "--resume-from" if job.start_step else "model.init_from"
        raise InputError(f"{key}: the job would have wrong weights, because {reason}")
    return ancestors


def _pin_origin(coordinator: Coordinator, job_id: str, job: Job, origin: Origin) -> str:
    """Pin the step `origin` for the job `job_id`, and return its digest."""
    parent = find_job(coordinator, origin.job_id)
    if job.start_step != origin.step:
        raise InputError(f"start_step {job.start_step} differs from origin step {origin.step}")
    old = parent.job
    is_same = (job.model.config, job.feature_block) == (old.model.config, old.feature_block)
    if not is_same and (changes := list_model_changes(old, job)):
        raise InputError(f"the model differs from job {origin.job_id}'s: {format_changes(changes)}")
    child = coordinator.jobs.get(job_id)
    # A copy of the parent's specification has the digest of the parent's own origin.
    digest = None if job.origin_digest == old.origin_digest else job.origin_digest
    if child is not None:
        digest = child.record.origin_digest
    pins = add_origin(parent.record, job_id, origin.step, digest)
    parent.writer.update(pins=pins)
    return pins[-1].stored.checkpoint.row.digest
