"""What a job's status says to its user about lost or suspect steps and missing backups."""

from collections.abc import Sequence

from soapstone.protocol.api import JobStatus

MAX_NAMED_STEP_COUNT = 30


def describe_missing_backups(status: JobStatus) -> str | None:
    """Name the steps that were due for a backup and have none."""
    if not status.missing_backup_count:
        return None
    steps = _format_steps(status.missing_backup_steps, status.missing_backup_count)
    return f"backups are missing for {steps}"


def describe_lost_steps(status: JobStatus) -> str | None:
    """Name the kept steps that cannot be read."""
    steps = [step for step, copy_count in status.kept_copy_counts.items() if copy_count == 0]
    return f"no reachable copy of kept {_format_steps(steps, len(steps))}" if steps else None


def _format_steps(steps: Sequence[int], total_count: int) -> str:
    """List the newest of `steps`, which are the newest of `total_count`."""
    named = steps[-MAX_NAMED_STEP_COUNT:]
    text = f"{'step' if total_count == 1 else 'steps'} {', '.join(map(str, named))}"
    if total_count > len(named):
        return f"{text} and {total_count - len(named)} earlier ones (see `status --json`)"
    return text


def describe_quarantines(status: JobStatus) -> str:
    """Return which of the job's steps quarantined nodes have computed, or an empty string."""
    return "; ".join(
        f"node {name} is quarantined: {quarantine.reason}. It has computed steps "
        f"{steps.first_step} to {steps.last_step} since its last clean check; check them with "
        f"`soapstone verify JOB --from-step {steps.first_step} --to-step {steps.last_step}`"
        for name, quarantine in status.quarantines.items()
        for steps in quarantine.suspect_steps
        if steps.job_id == status.job_id
    )
