"""What one step of a job asks of a plan: tokens and micro-batches."""

from math import ceil, sqrt

from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.plan import MAX_MICRO_BATCH_TOKENS

_MAX_BUDGET_TOKENS = 16384
"""Kernels gain nothing from larger micro-batches, and only longer samples justify them."""


def get_step_tokens(job: Job) -> float:
    """Return the mean number of tokens in a step."""
    return job.global_batch_size * job.data.mean_sample_tokens


def get_micro_batch_count(job: Job, budget_tokens: int) -> int:
    """Return the number of micro-batches of `budget_tokens` that hold nearly every step.

    With variable lengths that is the mean step plus two standard deviations, in micro-batches that
    are each left with half a mean sample of unused budget.
    """
    data = job.data
    sample_count = job.global_batch_size
    worst_count = ceil(sample_count / (budget_tokens // data.max_sample_tokens))
    if data.packing == "concatenate":
        return worst_count
    mean = data.mean_sample_tokens
    variance = mean * min(2 * mean, max(0.0, data.max_sample_tokens - mean))
    tokens = get_step_tokens(job) + 2 * sqrt(sample_count * variance)
    return min(worst_count, ceil(tokens / (budget_tokens - mean / 2)))


def get_fill(job: Job, budget_tokens: int) -> float:
    """Return the mean fraction of its token budget that a micro-batch uses."""
    return get_step_tokens(job) / (budget_tokens * get_micro_batch_count(job, budget_tokens))


def check_sample_length(job: Job) -> None:
    """Raise InputError if a sample of `job` fits no micro-batch."""
    if job.max_sample_tokens > MAX_MICRO_BATCH_TOKENS:
        raise InputError(
            f"data.sequence_length = {job.data.sequence_length}: a sample has "
            f"{job.max_sample_tokens} tokens; the limit is {MAX_MICRO_BATCH_TOKENS}"
        )


def list_token_budgets(job: Job) -> list[int]:
    """Return the token budgets worth trying, in ascending order."""
    longest = job.data.max_sample_tokens
    sample_count = job.global_batch_size
    multiples = range(1, min(sample_count, max(1, _MAX_BUDGET_TOKENS // longest)) + 1)
    if job.data.packing == "concatenate":
        return [count * longest for count in multiples if sample_count % count == 0]
    by_count = {get_micro_batch_count(job, n * longest): n * longest for n in reversed(multiples)}
    return sorted(by_count.values())
