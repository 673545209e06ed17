"""What a job's status says to its user about lost or suspect steps, backups and loss spikes."""

from collections.abc import Sequence

from soapstone.protocol.api import JobStatus
from soapstone.protocol.record import LossSpike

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
    """Return the job's quarantined nodes and its suspect steps, or an empty string."""
    notes = [
        f"node {name} is quarantined: {quarantine.reason}"
        for name, quarantine in status.quarantines.items()
    ]
    if status.suspect_steps is not None:
        notes.append(describe_suspect_steps(status.suspect_steps, status.is_awaiting_verification))
    elif notes and status.wrong_step is None:
        notes.append("no step of this job is suspect any more")
    return "; ".join(notes)


def describe_suspect_steps(steps: tuple[int, int], is_awaiting_verification: bool) -> str:
    """Name the inclusive range `steps`, and what will check it."""
    first_step, last_step = steps
    text = f"steps {first_step} to {last_step} may be wrong, because a node miscomputed"
    if is_awaiting_verification:
        return f"{text}; they are being verified"
    return (
        f"{text}; check them with "
        f"`soapstone verify JOB --from-step {first_step} --to-step {last_step}`"
    )


def describe_loss_spike(status: JobStatus, spike: LossSpike, reference: str | None = None) -> str:
    """Describe `spike`, and how to roll back the job, which commands name by `reference`."""
    text = f"loss spike at step {spike.step}: {spike.previous_loss:.3g} to {spike.peak_loss:.3g}"
    if spike.recovery_step is not None:
        text += f", recovered at step {spike.recovery_step}"
    if (step := status.rollback_steps.get(spike.step)) is None:
        return f"{text}; no earlier step is stored"
    return f"{text}; to roll back: --resume-from {reference or status.job_id} --step {step}"
