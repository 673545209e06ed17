"""A run's mean speed over its recent steps, and the time that its job still needs."""

from collections import deque
from math import ceil
from typing import NamedTuple

from soapstone.protocol.record import JobRecord
from soapstone.spec.job import Job
from soapstone.spec.step_sizes import estimate_tokens

MIN_WINDOW_STEPS = 50
MAX_WINDOW_STEPS = 5000


class ThroughputSums(NamedTuple):
    """Sums over `step_count` steps."""

    step_count: int = 0
    seconds: float = 0.0
    target_tokens: int = 0


class ThroughputWindow:
    """Keeps prefix sums of the last `MAX_WINDOW_STEPS` steps."""

    def __init__(self) -> None:
        self._prefix_sums = deque([ThroughputSums()], maxlen=MAX_WINDOW_STEPS + 1)

    def add_step(self, seconds: float, target_tokens: int) -> None:
        """Record a step that trained on `target_tokens` in `seconds`."""
        step_count, total_seconds, total_tokens = self._prefix_sums[-1]
        totals = ThroughputSums(
            step_count + 1, total_seconds + seconds, total_tokens + target_tokens
        )
        self._prefix_sums.append(totals)

    def sum_recent_steps(self, validation_interval: int) -> ThroughputSums | None:
        """Return the totals of the recent steps, or None before the first step.

        If possible they span a multiple of `validation_interval`, so validation's share is fixed.
        """
        step_count = len(self._prefix_sums) - 1
        if step_count == 0:
            return None
        if step_count >= validation_interval:
            max_interval_count = ceil(MIN_WINDOW_STEPS / validation_interval)
            interval_count = min(step_count // validation_interval, max_interval_count)
            step_count = interval_count * validation_interval
        first = self._prefix_sums[-1 - step_count]
        last = self._prefix_sums[-1]
        return ThroughputSums(
            step_count, last.seconds - first.seconds, last.target_tokens - first.target_tokens
        )


def estimate_remaining_seconds(job: Job, record: JobRecord, recent: ThroughputSums) -> float:
    """Return the time to the last step at the speed of `recent`, or to the time limit if sooner."""
    ratio = (record.last_step - record.step) / recent.step_count
    if job.mixture and job.mixture.phases:
        # `recent` may include a step that `record` has not confirmed yet.
        after_step = max(job.start_step, record.step - recent.step_count)
        recent_tokens = estimate_tokens(job, after_step, after_step + recent.step_count)
        ratio = estimate_tokens(job, record.step, record.last_step) / recent_tokens
    seconds = ratio * recent.seconds
    if (limit_seconds := job.resources.time_limit_seconds) is None:
        return seconds
    return min(seconds, max(0.0, limit_seconds - record.used_seconds))
