"""Recognizes the loss of most nodes at once, after which their disks are expected to return."""

from collections.abc import Collection
from math import inf

from soapstone.controller.timeouts import Timeouts

MIN_OUTAGE_NODE_COUNT = 4


class OutageTracker:
    """Keeps state in place while the nodes of an outage rejoin one after another.

    A new controller has not seen the `known` nodes leave. It infers an outage if one of them joins
    from a new process. journal/recovery.md explains the timeouts.
    """

    def __init__(self, timeouts: Timeouts, known: Collection[str]) -> None:
        self._timeouts = timeouts
        self._absent = set(known) if len(known) >= MIN_OUTAGE_NODE_COUNT else set()
        self._departure_times: dict[str, float] = {}
        self._observed_at: float | None = None
        self._first_return_at: float | None = None
        self._return_deadline = -inf

    def record_departure(self, name: str, member_count: int, now: float) -> None:
        """Begin an outage if more nodes have just left than the `member_count` that remain."""
        times = self._departure_times
        times[name] = now
        while times[oldest := next(iter(times))] < now - 2 * self._timeouts.silence_seconds:
            del times[oldest]
        if len(times) >= max(MIN_OUTAGE_NODE_COUNT, member_count + 1):
            self._absent = set(times)
            self._observed_at = now
            self._first_return_at = None
            self._return_deadline = -inf

    def record_join(self, name: str, is_new_process: bool, member_count: int, now: float) -> bool:
        """Return whether `name` returns from an outage, beside `member_count` other nodes.

        If so, the wait for the absent ones is extended.
        """
        self._departure_times.pop(name, None)
        if not self.are_nodes_returning(now) and member_count >= len(self._absent):
            self._absent.clear()
        if name not in self._absent:
            return False
        self._absent.remove(name)
        if self._observed_at is None and not is_new_process:
            return False
        if self._first_return_at is None:
            self._first_return_at = now
        # Machines whose boots are spread over minutes also leave long gaps between two joins.
        spread_seconds = min(now - self._first_return_at, self._timeouts.startup_seconds)
        self._return_deadline = now + max(2 * self._timeouts.repair_seconds, spread_seconds / 2)
        return True

    def are_nodes_returning(self, now: float) -> bool:
        """Return whether some nodes of an outage have just rejoined, and others have not."""
        return bool(self._absent) and now < self._return_deadline

    def is_delaying_repairs(self, now: float) -> bool:
        """Return whether the copies on the absent nodes are still expected to return."""
        if self._absent and self._observed_at is not None and self._first_return_at is None:
            return now < self._observed_at + self._timeouts.startup_seconds
        return self.are_nodes_returning(now)
