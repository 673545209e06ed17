"""Notices that the steps of a run take longer than usual, also within a step."""

from collections import Counter, deque
from statistics import fmean, median_high

WINDOW_STEP_COUNT = 3
MEAN_STEP_COUNT = 8
TOLERATED_SLOWDOWN = 1.05
SEVERE_SLOWDOWN = 1.5
FIRST_STEP_RATIO = 1.25
"""Until steps have been measured, they should take at most this multiple of their prediction."""

MIN_STEP_SECONDS = 0.001
PROBE_COST_SECONDS = 3.0
MIN_DELAY_STEP_FRACTION = 0.1
MAX_DELAY_DOUBLINGS = 4


class StepMonitor:
    """Sums the time that a run loses against its `normal_seconds` a step. Faster steps reduce it.

    Probes pause the job, so they are due only once it has lost as much time as they cost. That
    amount doubles each time that they find nothing, separately for mild and severe slowdowns. None
    is due while the monitor `is_suspended`.
    """

    def __init__(self, predicted_seconds: float, now: float) -> None:
        self.normal_seconds = max(MIN_STEP_SECONDS, FIRST_STEP_RATIO * predicted_seconds)
        self.step_count = 0
        self.is_suspended = False
        self._step_seconds: deque[float] = deque(maxlen=MEAN_STEP_COUNT)
        self._step_started_at = now
        self._ended_lost_seconds = 0.0
        self._examined_seconds = 0.0
        self._doubling_counts: Counter[str] = Counter()

    @property
    def median_seconds(self) -> float:
        """The median of the last `WINDOW_STEP_COUNT` steps."""
        return median_high([*self._step_seconds][-WINDOW_STEP_COUNT:] or [self.normal_seconds])

    @property
    def mean_seconds(self) -> float:
        """The mean of the last `MEAN_STEP_COUNT` steps."""
        return fmean(self._step_seconds or [self.normal_seconds])

    def add_step(self, now: float) -> None:
        """Record that a step has ended."""
        seconds = max(MIN_STEP_SECONDS, now - self._step_started_at)
        excess_seconds = seconds - TOLERATED_SLOWDOWN * self.normal_seconds
        self._ended_lost_seconds = max(0.0, self._ended_lost_seconds + excess_seconds)
        self._examined_seconds = min(self._examined_seconds, self._ended_lost_seconds)
        self._step_started_at = now
        self._step_seconds.append(seconds)
        self.step_count += 1
        self.normal_seconds = min(self.normal_seconds, self.median_seconds)

    def get_overdue_seconds(self, now: float) -> float:
        """Return for how long the running step has been late."""
        return max(0.0, now - self._step_started_at - TOLERATED_SLOWDOWN * self.normal_seconds)

    def estimate_remaining_seconds(self, now: float) -> float:
        """Assume that the running step is like the last, or will be late for as long again."""
        last_seconds = self._step_seconds[-1] if self._step_seconds else 0.0
        return max(self._step_started_at + last_seconds - now, self.get_overdue_seconds(now))

    def get_lost_seconds(self, now: float) -> float:
        """Return the sum, with the running step."""
        return self._ended_lost_seconds + self.get_overdue_seconds(now)

    def get_slowdown(self, now: float) -> float:
        """Return the longer of the last and the running step, over a normal one."""
        last_seconds = self._step_seconds[-1] if self._step_seconds else 0.0
        return max(last_seconds, now - self._step_started_at) / self.normal_seconds

    def is_probe_due(self, now: float) -> bool:
        """Return whether the time lost since the last probes justifies new ones."""
        seconds = max(PROBE_COST_SECONDS, MIN_DELAY_STEP_FRACTION * self.normal_seconds)
        seconds *= 2 ** min(self._doubling_counts[self._get_severity(now)], MAX_DELAY_DOUBLINGS)
        is_due = self.get_lost_seconds(now) - self._examined_seconds > seconds
        return is_due and not self.is_suspended

    def record_probe(self, has_found_cause: bool, now: float) -> None:
        """Count the lost time as examined. A slowdown without a cause becomes the normal time."""
        if not has_found_cause:
            self._doubling_counts[self._get_severity(now)] += 1
            self.normal_seconds = self.median_seconds
        self._examined_seconds = self.get_lost_seconds(now)

    def _get_severity(self, now: float) -> str:
        return "severe" if self.get_slowdown(now) > SEVERE_SLOWDOWN else "mild"
