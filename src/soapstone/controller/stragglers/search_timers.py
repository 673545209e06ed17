"""Limits how often and for how long a running job searches."""

MIN_INTERVAL_SECONDS = 30.0
INTERVAL_START_MULTIPLE = 10
MAX_INTERVAL_DOUBLINGS = 6

LONG_SEARCH_SECONDS = (60.0, 180.0, 540.0)
MAX_ELAPSED_FRACTION = 0.2
MAX_REMAINING_FRACTION = 0.02


class DriftTimer:
    """Spaces the searches for drifting speeds at doubling intervals.

    The interval returns to its minimum after four intervals without a drift.
    """

    def __init__(self, now: float) -> None:
        self._searched_at = now
        self._drifted_at = now
        self._doubling_count = 0

    def is_due(self, has_drifted: bool, start_seconds: float, now: float) -> bool:
        """Return whether a job whose workers take `start_seconds` to start searches now."""
        seconds = max(MIN_INTERVAL_SECONDS, INTERVAL_START_MULTIPLE * start_seconds)
        seconds *= 2**self._doubling_count
        if not has_drifted:
            if now - self._drifted_at > 4 * seconds:
                self._doubling_count = 0
            return False
        self._drifted_at = now
        if now - self._searched_at < seconds:
            return False
        self._searched_at = now
        self._doubling_count = min(self._doubling_count + 1, MAX_INTERVAL_DOUBLINGS)
        return True


class LongSearchTimer:
    """Grants each budget of `LONG_SEARCH_SECONDS` once, when it is small beside the job's time."""

    def __init__(self, now: float) -> None:
        self._started_at = now
        self._budgets = list(LONG_SEARCH_SECONDS)

    def take_budget(self, remaining_seconds: float, now: float) -> float | None:
        """Return the seconds of the search to start now, if any."""
        max_seconds = min(
            MAX_ELAPSED_FRACTION * (now - self._started_at),
            MAX_REMAINING_FRACTION * remaining_seconds,
        )
        return self._budgets.pop(0) if self._budgets and self._budgets[0] <= max_seconds else None
