"""The commands `rebuild` and `verify`. Like those of `commands`, they are idempotent."""

from msgspec.structs import replace

from soapstone.controller.job.backup_source import BackupSearchResult
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.job.phases import Restart
from soapstone.controller.job.recovery import BlockedReason, Source
from soapstone.protocol import api
from soapstone.protocol.record import PROGRESS_PIN
from soapstone.spec.errors import InputError


def list_lost_steps(machine: JobMachine) -> list[int]:
    """Return the committed and pinned steps that have a chunk without a connected holder."""
    record = machine.record
    survey = machine.replicas.survey
    checkpoints = [record.latest] + [pin.stored for pin in record.pins if pin.name != PROGRESS_PIN]
    return [s.step for s in checkpoints if s and not survey.is_available(s.checkpoint)]


def list_rebuild_backup_steps(machine: JobMachine) -> range:
    """Return the steps whose backups would shorten a rebuild."""
    step = max(list_lost_steps(machine), default=0)
    source_step = machine.sources.get_step(machine.sources.find_earlier_state(step - 1))
    return range(source_step + 1, step + 1)


def list_verify_backup_steps(machine: JobMachine, request: api.VerifyRequest) -> range:
    """Return the steps whose backups would shorten the verification of `request`."""
    first_step = min(request.from_step or 0, machine.record.step)
    source = machine.sources.find_earlier_state(first_step - 1)
    return range(machine.sources.get_step(source) + 1, first_step)


def apply_backup_search(machine: JobMachine, result: BackupSearchResult) -> None:
    """Let the active recomputation continue from the backup of `result`, if that is later."""
    recomputer = machine.recomputer
    source_step = machine.sources.find_source_step()
    backup = result.backup
    if backup is None or not source_step < backup.step <= recomputer.current.max_backup_step:
        current = recomputer.current
        if current.is_automatic and recomputer.get_backup() is None:
            steps = current.max_backup_step + 1, current.last_step
            source_step = machine.sources.find_verification_step(*steps) or source_step
        recomputer.record_backup_search(source_step, result.error)
        return
    recomputer.store_backup(backup.step, backup.state)
    recomputer.record_backup_search(backup.step, result.error)
    if machine.run is not None:
        machine.restart("starting", f"continuing from the backup of step {backup.step}")


def rebuild_job(
    machine: JobMachine, resumes_job: bool = True, found: BackupSearchResult | None = None
) -> None:
    """Recompute the newest stored step that has lost a chunk, from the newest earlier state.

    That state may be the backup that was `found`, whose digest must be the history's.
    If the lost step is the committed one and the command `resumes_job`, the job trains afterwards,
    unless it is cancelled.
    """
    record = machine.record
    survey = machine.replicas.survey
    lost_steps = list_lost_steps(machine)
    resumes_job = resumes_job and _may_resume(machine)
    if record.is_recomputing and machine.is_active and not machine.recomputer.current.is_automatic:
        current = machine.recomputer.current
        is_included = not survey.is_complete or max(lost_steps, default=0) <= current.last_step
        _check_same_request(machine, current.purpose == "rebuild" and is_included)
        if resumes_job and current.last_step == record.step and record.wrong_step is None:
            machine.recomputer.resume_afterwards()
        return
    if not lost_steps:
        raise InputError(
            f"job {record.job_id} has lost no chunk of its committed step or a kept one"
        )
    step = max(lost_steps)
    backup = found.backup if found else None
    if backup is not None and backup.step > step:
        backup = None  # A holder has returned since it was chosen.
    source = None if backup else machine.sources.find_earlier_state(step - 1)
    is_lost = isinstance(source, Source) and source.survey.is_complete and not source.is_available
    if is_lost and record.origin is not None:
        origin = f"step {record.start_step} of job {record.origin.job_id}"
        source = BlockedReason("failed", f"{origin} has lost chunks too; `rebuild` that job first")
    if isinstance(source, BlockedReason):
        url = machine.job.checkpoint.backup_url
        backups = f"a backup in {url.rstrip('/')}/{record.job_id}" if url else "a backup"
        raise InputError(
            f"step {step} of job {record.job_id} cannot be rebuilt: no earlier step is complete, "
            f"and {source.reason}{_describe_backup_error(found)}. Nothing was changed, and the "
            "step is usable again as soon as a holder returns. Otherwise start a new job with "
            f"--resume-from and {backups} or a full-state export, or submit the earlier job again "
            "and resume from that"
        )
    machine.forget_faults()
    resumes_job = resumes_job and step == record.step
    source_step = backup.step if backup else machine.sources.get_step(source)
    restart = machine.recomputer.start(
        "rebuild", source_step, step, resumes_job, max_backup_step=step
    )
    _begin_recomputation(machine, restart, backup, found)


def verify_job(
    machine: JobMachine, request: api.VerifyRequest, found: BackupSearchResult | None = None
) -> None:
    """Recompute the committed steps of `request`, and stop the job if one has another digest.

    The workers may start from the backup that was `found`, as in `rebuild_job`.
    """
    record = machine.record
    first_step, last_step = _resolve_steps(machine, request)
    if record.wrong_step is not None:
        last_step = min(last_step, record.wrong_step - 1)
    if first_step > last_step:  # All of them are known to be wrong.
        return
    backup = found.backup if found else None
    source = None if backup else machine.sources.find_earlier_state(first_step - 1)
    if isinstance(source, BlockedReason):
        steps = sorted({item.step for item in record.list_checkpoints() if item.step < last_step})
        if request.from_step is None and steps:
            source = machine.sources.find_earlier_state(steps[0])
            first_step = steps[0] + 1
    if record.is_recomputing and not machine.recomputer.current.is_automatic:
        current = machine.recomputer.current
        is_included = current.first_step <= first_step and last_step <= current.last_step
        _check_same_request(machine, current.purpose == "verify" and is_included)
        return
    if isinstance(source, BlockedReason):
        raise InputError(
            f"step {first_step} of job {record.job_id} cannot be recomputed: no earlier step is "
            f"kept, and {source.reason}{_describe_backup_error(found)}; kept steps: {steps}"
        )
    machine.forget_faults()
    source_step = backup.step if backup else machine.sources.get_step(source)
    restart = machine.recomputer.start(
        "verify", source_step, last_step, max_backup_step=first_step - 1
    )
    _begin_recomputation(machine, restart, backup, found)


def cancel_verification(machine: JobMachine) -> None:
    """End the job's `verify`, if one is active."""
    if machine.record.is_recomputing and machine.recomputer.current.purpose == "verify":
        if machine.recomputer.current.is_automatic:
            machine.writer.update(is_verification_due=False)
        machine.apply_restart(machine.recomputer.finish("cancelled by a user", is_cancelled=True))


def _may_resume(machine: JobMachine) -> bool:
    return not machine.context.is_sealed and machine.record.visible_state != "cancelled"


def _begin_recomputation(
    machine: JobMachine,
    restart: Restart,
    backup: api.BackupDescription | None,
    found: BackupSearchResult | None,
) -> None:
    recomputer = machine.recomputer
    if backup is not None:
        recomputer.store_backup(backup.step, backup.state)
    if found is not None and found.backup is backup:
        recomputer.record_backup_search(recomputer.current.step, found.error)
    machine.apply_restart(replace(restart, reason=recomputer.describe()))


def _describe_backup_error(found: BackupSearchResult | None) -> str:
    return f"; {found.error}" if found and found.error else ""


def _resolve_steps(machine: JobMachine, request: api.VerifyRequest) -> tuple[int, int]:
    record = machine.record
    if record.latest is None:
        raise InputError(f"job {record.job_id} has no committed step")
    first_step = request.from_step
    if first_step is None or first_step == record.start_step:
        first_step = record.start_step + 1
    last_step = record.step if request.to_step is None else request.to_step
    if not record.start_step < first_step <= last_step <= record.step:
        raise InputError(
            f"cannot verify steps {first_step} to {last_step}: job {record.job_id} has committed "
            f"steps {record.start_step + 1} to {record.step}"
        )
    return first_step, last_step


def _check_same_request(machine: JobMachine, is_same: bool) -> None:
    if not is_same:
        description = machine.recomputer.describe()
        raise InputError(f"job {machine.record.job_id} is {description}; wait until that has ended")
