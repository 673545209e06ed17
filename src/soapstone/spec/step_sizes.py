"""How many samples and tokens the steps of a job have, for plans and estimates of time."""

from collections import Counter
from collections.abc import Iterator
from statistics import fmean
from typing import NamedTuple

from msgspec.structs import replace

from soapstone.spec.job import Job


class StepSize(NamedTuple):
    """The samples of a step, and their expected length."""

    sample_count: int
    mean_sample_tokens: float

    @property
    def token_count(self) -> float:
        """The expected input tokens of the step."""
        return self.sample_count * self.mean_sample_tokens


def estimate_tokens(job: Job, after_step: int, last_step: int) -> float:
    """Return the expected input tokens of the steps after `after_step`, up to `last_step`."""
    sizes = _iterate_step_sizes(job, after_step, last_step)
    return sum(size.token_count * step_count for size, step_count in sizes)


def compute_remaining_ratio(job: Job, step: int, is_predicted: bool = False) -> float:
    """Return the mean size of the steps after `step`, divided by the size of `step`.

    With `is_predicted`, or before the job's first step, the divisor is the planned size.
    """
    if not (job.mixture and job.mixture.phases and step < job.last_step):
        return 1.0
    mean_tokens = estimate_tokens(job, step, job.last_step) / (job.last_step - step)
    if is_predicted or step <= job.start_step:
        return mean_tokens / _find_planned_size(job).token_count
    return mean_tokens / estimate_tokens(job, step - 1, step)


def apply_planned_size(job: Job) -> Job:
    """Return `job` with the step size at which it trains the most tokens, for the planner.

    A larger step runs a plan's schedule several times, and a smaller one leaves it partly empty.
    """
    if not (job.mixture and job.mixture.phases):
        return job
    planned = _find_planned_size(job)
    data = replace(job.data, mean_sample_tokens=planned.mean_sample_tokens)
    return replace(job, data=data, global_batch_size=planned.sample_count)


def find_largest_size(job: Job) -> StepSize:
    """Return a size with the most samples and the most tokens of any step of `job`."""
    sizes = [size for size, _ in _iterate_step_sizes(job, job.start_step, job.last_step)]
    sizes = sizes or [StepSize(job.global_batch_size, job.data.mean_sample_tokens)]
    sample_count = max(size.sample_count for size in sizes)
    return StepSize(sample_count, max(size.token_count for size in sizes) / sample_count)


def _find_planned_size(job: Job) -> StepSize:
    step_counts: Counter[StepSize] = Counter()
    for size, step_count in _iterate_step_sizes(job, job.start_step, job.last_step):
        step_counts[size] += step_count
    return max(step_counts, key=lambda size: size.token_count * step_counts[size])


def _iterate_step_sizes(
    job: Job, after_step: int, last_step: int
) -> Iterator[tuple[StepSize, int]]:
    """Yield the size and the number of each phase's steps after `after_step`, to `last_step`."""
    if not (job.mixture and job.mixture.phases):
        yield StepSize(job.global_batch_size, job.data.mean_sample_tokens), last_step - after_step
        return
    lengths = []
    if job.data.parts and job.data.packing == "document":
        part_lengths = {part.name: part.mean_sample_tokens for part in job.data.parts}
        lengths = [part_lengths.get(name, 0.0) for name in job.mixture.list_names()]
    for phase in reversed(job.mixture.phases):
        if (step_count := last_step - max(after_step, phase.start_step - 1)) <= 0:
            continue
        length = job.data.mean_sample_tokens
        if lengths and phase.weights:
            max_weight = max(phase.weights)  # The sum of finite weights can overflow.
            length = fmean(lengths, [weight / max_weight for weight in phase.weights])
        yield StepSize(phase.global_batch_size, length), step_count
        last_step -= step_count
