"""`Job.skip_steps`, the one setting of a submitted job that can change although it affects results.

The entries up to the committed step are part of the state, so each checkpoint stores them.
"""

from msgspec.structs import replace

from soapstone.protocol.checkpoint import CheckpointMetadata
from soapstone.protocol.ranges import build_ranges, format_ranges
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job


def list_skipped_steps(job: Job, last_step: int) -> list[int]:
    """Return the steps up to `last_step` that `job` skips."""
    return sorted({step for step in job.skip_steps if job.start_step < step <= last_step})


def check_skip_steps(old: Job, new: Job, committed_step: int) -> None:
    """Raise InputError unless `old` and `new` skip the same steps up to `committed_step`."""
    old_steps = set(list_skipped_steps(old, committed_step))
    new_steps = set(list_skipped_steps(new, committed_step))
    if removed := build_ranges(old_steps - new_steps):
        raise InputError(
            f"training.skip_steps must keep {format_ranges(removed, len(removed))}: the job has "
            "committed these steps as skipped"
        )
    if added := build_ranges(new_steps - old_steps):
        raise InputError(
            f"training.skip_steps cannot gain {format_ranges(added)}: the job has committed step "
            f"{committed_step}. `--resume-from` starts a new job from an earlier step"
        )


def restore_skip_steps(job: Job, checkpoint: CheckpointMetadata) -> Job:
    """Return `job` with the skipped steps of `checkpoint`, which a sealed job may have adopted."""
    last_step = checkpoint.key.step
    if build_ranges(list_skipped_steps(job, last_step)) == checkpoint.skip_steps:
        return job
    committed = [step for bounds in checkpoint.skip_steps for step in range(*bounds)]
    return replace(job, skip_steps=(*committed, *(s for s in job.skip_steps if s > last_step)))
