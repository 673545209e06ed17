"""Tells a node that keeps disconnecting from a cluster whose nodes all come and go."""

from collections import Counter, deque
from collections.abc import Collection
from statistics import median_low

MIN_DISCONNECTION_COUNT = 3
# A node may also disconnect this many times for each disconnection of the median node.
MEDIAN_FACTOR = 4


class DisconnectionLog:
    """The unannounced disconnections of the last `window_seconds`."""

    def __init__(self, window_seconds: float) -> None:
        self._window_seconds = window_seconds
        self._entries: deque[tuple[float, str]] = deque()
        self._counts: Counter[str] = Counter()

    def add_disconnection(self, name: str, now: float) -> None:
        """Record that node `name` has disconnected at `now`."""
        self._entries.append((now, name))
        self._counts[name] += 1
        while self._entries[0][0] < now - self._window_seconds:
            self._counts[self._entries.popleft()[1]] -= 1

    def is_outlier(self, name: str, names: Collection[str]) -> bool:
        """Return whether node `name` has disconnected far more often than most of `names`."""
        if self._counts[name] < MIN_DISCONNECTION_COUNT:
            return False
        median = median_low([self._counts[other] for other in names if other != name] or [0])
        return self._counts[name] >= MIN_DISCONNECTION_COUNT + MEDIAN_FACTOR * median
