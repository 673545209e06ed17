"""Which steps of a job are due to be kept or backed up."""

from soapstone.spec.job import Job

DEFAULT_KEPT_COUNT = 3
MAX_KEPT_COUNT = 64
MIN_DEFAULT_INTERVAL = 100


def get_kept_interval(job: Job) -> int:
    """Return the number of steps between kept checkpoints."""
    spaced = (job.last_step - job.start_step) // (DEFAULT_KEPT_COUNT + 1)
    return job.checkpoint.keep_every or max(MIN_DEFAULT_INTERVAL, spaced)


def count_listed_steps(job: Job) -> int:
    """Return how many of `checkpoint.keep_steps` the job trains before its last step."""
    return sum(job.start_step < step < job.last_step for step in set(job.checkpoint.keep_steps))


def count_required_checkpoints(job: Job) -> int:
    """Return how many earlier steps the job keeps even while disk is short."""
    if job.checkpoint.keep_latest is None and job.checkpoint.keep_every is not None:
        return min(1, _count_periodic_steps(job)) + count_listed_steps(job)
    return min(job.checkpoint.keep_latest or 0, _count_periodic_steps(job)) + count_listed_steps(
        job
    )


def count_possible_checkpoints(job: Job) -> int:
    """Return how many earlier steps the job keeps at most, with enough disk space."""
    limit = job.checkpoint.keep_latest
    if limit is None:
        limit = MAX_KEPT_COUNT if job.checkpoint.keep_every else DEFAULT_KEPT_COUNT
    return min(limit, _count_periodic_steps(job)) + count_listed_steps(job)


def _count_periodic_steps(job: Job) -> int:
    interval = get_kept_interval(job)
    due_count = max(0, (job.last_step - 1) // interval - job.start_step // interval)
    return due_count + job.irregular_kept_count


def get_backup_interval(job: Job) -> int:
    """Return the number of steps between periodic backups."""
    return job.checkpoint.backup_every or get_kept_interval(job)


def is_checkpoint_step(job: Job, step: int) -> bool:
    """Return whether `step` is the last one, or is due to be kept or backed up."""
    is_backed_up = bool(job.checkpoint.backup_url) and step % get_backup_interval(job) == 0
    is_kept = step % get_kept_interval(job) == 0 or step in job.checkpoint.keep_steps
    return step == job.last_step or is_kept or is_backed_up


def derives_snapshots(snapshot_interval: int) -> bool:
    """Return whether a partner gets only gradients, and computes its snapshots from them.

    That saves traffic and costs replay time, as a long log does. With a snapshot every 4 steps, it
    would add a half to the replay (journal/second-copies.md).
    """
    return snapshot_interval > 4
