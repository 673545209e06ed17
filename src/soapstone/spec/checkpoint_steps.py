"""Which steps of a job are due to be kept or backed up."""

from soapstone.spec.job import Job

DEFAULT_KEPT_COUNT = 3
MAX_KEPT_COUNT = 64
MIN_DEFAULT_INTERVAL = 100


def get_kept_interval(job: Job) -> int:
    """Return the number of steps between kept checkpoints."""
    spaced = (job.last_step - job.start_step) // (DEFAULT_KEPT_COUNT + 1)
    return job.checkpoint.keep_every or max(MIN_DEFAULT_INTERVAL, spaced)


def get_backup_interval(job: Job) -> int:
    """Return the number of steps between periodic backups."""
    return job.checkpoint.backup_every or get_kept_interval(job)


def is_checkpoint_step(job: Job, step: int) -> bool:
    """Return whether `step` is the last one, or is due to be kept or backed up."""
    is_backed_up = bool(job.checkpoint.backup_url) and step % get_backup_interval(job) == 0
    return step == job.last_step or step % get_kept_interval(job) == 0 or is_backed_up
