"""The last step of a job. `steps`, `tokens` and `epochs` include what precedes its first step."""

import math
from bisect import bisect_left
from fractions import Fraction
from operator import mul

from msgspec.structs import replace

from soapstone.data.sources import (
    build_interleaving,
    count_epoch_positions,
    count_kept_samples,
    get_epoch_stop,
    get_layouts,
    get_mixture,
    split_groups,
)
from soapstone.spec.errors import InputError
from soapstone.spec.job import Dataset, Job, SampleSource
from soapstone.spec.job_file import JobFile
from soapstone.spec.settings import format_setting

_MAX_POSITION = 2**63 - 1


class TokenCounter:
    """Counts the input tokens of a job's positions.

    Where samples differ in length, or some are dropped, each position counts as its source's mean.
    """

    def __init__(self, job: Job) -> None:
        self._mixture = get_mixture(job)
        self._interleaving = build_interleaving(self._mixture)
        layouts = get_layouts(job.data)
        self._epoch_tokens = [
            token_count
            for name, group in split_groups(self._mixture).items()
            for token_count in _list_epoch_tokens(layouts.get(name, job.data), group.sources)
        ]

    def count_tokens(self, position: int) -> Fraction:
        """Return the tokens before `position`, including those of the jobs that it continues."""
        counts = self._interleaving.get_counts(position)
        epoch_counts = map(_count_epochs, self._mixture.sources, counts)
        return sum(map(mul, epoch_counts, self._epoch_tokens), Fraction(self._mixture.token_count))


def _list_epoch_tokens(data: Dataset, sources: tuple[SampleSource, ...]) -> list[Fraction]:
    """Return the input tokens of each source's epoch."""
    if data.packing == "concatenate":
        return [Fraction(count_kept_samples(source) * data.sequence_length) for source in sources]
    token_counts = [
        sum(data.files[file].token_count for file in source.files if isinstance(file, int))
        for source in sources
    ]
    input_count = round(data.mean_sample_tokens * data.sample_count)
    return [Fraction(input_count * count, sum(token_counts) or 1) for count in token_counts]


def _count_epochs(source: SampleSource, position_count: int) -> Fraction:
    """Return how many epochs the next `position_count` positions of `source` amount to."""
    if not position_count:
        return Fraction(0)
    length = count_epoch_positions(source)
    current_count = min(position_count, length - source.order.position)
    later_count = position_count - current_count
    return Fraction(current_count, length) + Fraction(later_count, source.sample_count)


def apply_length(job: Job, file: JobFile) -> Job:
    """Return `job` with the `last_step` and `stop_position` that `file` asks for."""
    stop_position = None
    if file.steps is not None:
        setting = format_setting("steps", file.steps)
        last_step = file.steps
    elif file.epochs is not None:
        setting = format_setting("epochs", file.epochs)
        stop_position = _find_epochs_position(job, file.epochs)
        last_step = _find_last_step(job, stop_position)
    else:
        assert file.tokens is not None
        setting = format_setting("tokens", file.tokens)
        last_step = _find_last_step(job, _find_tokens_position(job, file.tokens))
    if last_step <= job.start_step:
        raise InputError(
            f"{setting}: leaves nothing to train after step {job.start_step}; it is a total "
            "that includes the steps up to that one"
        )
    job = replace(job, last_step=last_step, stop_position=stop_position)
    if job.get_positions(last_step).stop >= _MAX_POSITION:
        raise InputError(f"{setting}: expected fewer than 2^63 samples")
    return job


def _find_last_step(job: Job, stop_position: int) -> int:
    if job.mixture is not None and job.mixture.phases:
        steps = range(_MAX_POSITION)
        unlimited = replace(job, stop_position=None)
        return bisect_left(
            steps, stop_position, job.start_step, key=lambda n: unlimited.get_positions(n).stop
        )
    return job.start_step - (job.start_position - stop_position) // job.global_batch_size


def _find_epochs_position(job: Job, epoch_count: int) -> int:
    """Return the sample position at which `epoch_count` epochs have ended.

    An interrupted epoch counts, unless it would be the last: then the job trains a further one.
    """
    mixture = get_mixture(job)
    last_epoch = epoch_count - 1
    if (interrupted := mixture.interrupted_epoch) is not None and (
        interrupted - mixture.earlier_interrupted_count <= last_epoch <= interrupted
    ):
        last_epoch = interrupted + 1
    return get_epoch_stop(mixture, last_epoch)


def _find_tokens_position(job: Job, token_count: int) -> int:
    if job.mixture is None:
        return math.ceil(token_count / job.data.mean_sample_tokens)
    counter = TokenCounter(job)
    return bisect_left(range(_MAX_POSITION), Fraction(token_count), key=counter.count_tokens)
