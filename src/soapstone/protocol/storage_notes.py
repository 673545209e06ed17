"""What a job's status says to its user about lost or suspect steps and missing backups."""

from collections.abc import Sequence

from soapstone.protocol.api import JobStatus
from soapstone.protocol.identity import get_timeline
from soapstone.protocol.record import InheritedSuspicion, JobRecord

MAX_NAMED_STEP_COUNT = 30


def describe_missing_backups(status: JobStatus) -> str | None:
    """Name the steps that were due for a backup and have none."""
    if not status.missing_backup_count:
        return None
    steps = _format_steps(status.missing_backup_steps, status.missing_backup_count)
    return f"backups are missing for {steps}"


def describe_lost_steps(status: JobStatus) -> str | None:
    """Name the kept steps and the committed step that cannot be read."""
    steps = [step for step, copy_count in status.kept_copy_counts.items() if copy_count == 0]
    subjects = [f"kept {_format_steps(steps, len(steps))}"] if steps else []
    if status.copy_count == 0:
        subjects.append(f"the last committed step, {status.step}")
    return f"no reachable copy of {', or of '.join(subjects)}" if subjects else None


def _format_steps(steps: Sequence[int], total_count: int) -> str:
    """List the newest of `steps`, which are the newest of `total_count`."""
    named = steps[-MAX_NAMED_STEP_COUNT:]
    text = f"{'step' if total_count == 1 else 'steps'} {', '.join(map(str, named))}"
    if total_count > len(named):
        return f"{text} and {total_count - len(named)} earlier ones (see `status --json`)"
    return text


def describe_quarantines(status: JobStatus) -> str:
    """Return the job's quarantined nodes and its suspect steps, or an empty string."""
    notes = [
        f"node {name} is quarantined: {quarantine.reason}"
        for name, quarantine in status.quarantines.items()
    ]
    if status.inherited_suspicion is not None:
        timeline = get_timeline(status.job_id)
        notes.append(describe_inherited_suspicion(status.inherited_suspicion, timeline))
    elif status.suspect_steps is not None:
        notes.append(_describe_own_steps(status, status.suspect_steps))
    elif notes and status.wrong_step is None:
        notes.append("no step of this job is suspect any more")
    return "; ".join(notes)


def describe_doubt(record: JobRecord, step: int) -> str | None:
    """Return why the weights after `step` of the job are or may be wrong, or None."""
    if record.wrong_step is not None and record.wrong_step <= step:
        return record.stop_reason or f"the first wrong step is step {record.wrong_step}"
    if record.inherited_suspicion is not None:
        return describe_inherited_suspicion(record.inherited_suspicion, get_timeline(record.job_id))
    if record.suspect_steps is not None and record.suspect_steps[0] <= step:
        return _describe_own_steps(record, record.suspect_steps)
    return None


def _describe_own_steps(job: JobStatus | JobRecord, steps: tuple[int, int]) -> str:
    is_sealed = job.successor_job_id is not None
    return describe_suspect_steps(steps, job.is_awaiting_verification, is_sealed)


def describe_inherited_suspicion(suspicion: InheritedSuspicion, timeline: int) -> str:
    """Name the suspect steps from which a job of `timeline` descends."""
    if suspicion.is_lost:
        return (
            f"it descends from step {suspicion.steps[1]} of job {suspicion.job_id}, which `recover "
            "--accept-loss` has lost, and which no job has committed again with the same digest"
        )
    is_sealed = get_timeline(suspicion.job_id) != timeline
    steps = describe_suspect_steps(
        suspicion.steps, suspicion.is_awaiting_verification, is_sealed, suspicion.job_id
    )
    if is_sealed and not suspicion.is_awaiting_verification:
        steps += ", or with `verify` of its successor or of that one's directory"
    return f"it descends from job {suspicion.job_id}, whose {steps}"


def describe_suspect_steps(
    steps: tuple[int, int], is_awaiting_verification: bool, is_sealed: bool, job_id: str = "JOB"
) -> str:
    """Name the inclusive range `steps`, and what will check it."""
    first_step, last_step = steps
    cause = "`recover --accept-loss` may have lost a verdict, or " if is_sealed else ""
    text = f"steps {first_step} to {last_step} may be wrong, because {cause}a node miscomputed"
    if is_awaiting_verification:
        return f"{text}; they are being verified"
    return (
        f"{text}; check them with "
        f"`soapstone verify {job_id} --from-step {first_step} --to-step {last_step}`"
    )
