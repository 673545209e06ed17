"""Detect a resumed job that a program has edited so that it repeats its origin's samples."""

from msgspec.structs import replace

from soapstone.data.sources import build_initial_mixture, get_mixture
from soapstone.jobs.length import TokenCounter
from soapstone.spec.job import Dataset, Job


def rewinds_order(job: Job, origin: Job) -> bool:
    """Return whether `job` reads files of `origin` from before the end of its `job.start_step`.

    A resolved resume has the origin's mixture and position, or a mixture that starts there.
    """
    mixture, origin_mixture = (replace(get_mixture(item), phases=()) for item in (job, origin))
    is_behind = job.start_position < origin.get_positions(job.start_step).stop
    if mixture != origin_mixture:
        is_initial = mixture == build_initial_mixture(job.data, job.seed)
        if is_initial:
            is_behind = is_behind or origin_mixture.token_count > 0
        else:
            is_behind = _lacks_last_step(job, origin)
    fingerprints = {item.file.fingerprint for item in origin.data.files}
    return is_behind and any(item.file.fingerprint in fingerprints for item in job.data.files)


def rewinds_backup_order(job: Job, origin: Job) -> bool:
    """Like `rewinds_order`, for a `job` that starts from a backup of `origin`.

    The first release read changed data from position 0, and such a job may be submitted again.
    """
    may_be_first_release = job.gradient_version == 1 and not (job.mixture or origin.mixture)
    has_other_samples = _get_samples_key(job.data) != _get_samples_key(origin.data)
    if may_be_first_release and job.start_position == 0 and has_other_samples:
        return False
    return rewinds_order(job, origin)


def _get_samples_key(data: Dataset) -> tuple[object, ...]:
    files = [(f.file.fingerprint, f.index and f.index.fingerprint, f.dtype) for f in data.files]
    return files, data.sequence_length, data.packing, data.eos_token_id


def _lacks_last_step(job: Job, origin: Job) -> bool:
    """Return whether `job` counts none of the tokens of step `job.start_step` of `origin`."""
    positions, counter = origin.get_positions(job.start_step), TokenCounter(origin)
    if not positions or positions.start < 0:
        return False
    before, after = (round(counter.count_tokens(p)) for p in (positions.start, positions.stop))
    return round(TokenCounter(job).count_tokens(job.start_position)) <= before < after
