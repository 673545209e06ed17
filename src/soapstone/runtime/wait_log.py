"""Records what a worker's executor waited for."""

import heapq
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

from soapstone.runtime.monitor import Monitor
from soapstone.spec.waits import WaitCause

MAX_WAIT_COUNT = 4096
_MAX_MERGED_GAP_SECONDS = 1e-4


class WaitTiming(NamedTuple):
    """The executor waited for `seconds` between two monotonic times."""

    cause: WaitCause
    start_time: float
    stop_time: float
    seconds: float


class Waits(NamedTuple):
    """The total `seconds` of each cause, and the `timings` of the longest waits."""

    seconds: dict[WaitCause, float]
    timings: list[WaitTiming]


class WaitLog:
    """The waits of the executor's thread. Blocks must not be nested."""

    def __init__(self, monitor: Monitor) -> None:
        self._monitor = monitor
        self._waits = Waits({}, [])

    @contextmanager
    def record_waits(self, cause: WaitCause) -> Iterator[None]:
        """Attribute the block's waits on the monitor to `cause`."""
        start_time = time.monotonic()
        earlier_seconds = self._monitor.wait_seconds
        yield
        if seconds := self._monitor.wait_seconds - earlier_seconds:
            self._add_timing(WaitTiming(cause, start_time, time.monotonic(), seconds))

    @contextmanager
    def record_block(self, cause: WaitCause) -> Iterator[None]:
        """Attribute the whole time of the block to `cause`."""
        start_time = time.monotonic()
        yield
        stop_time = time.monotonic()
        self._add_timing(WaitTiming(cause, start_time, stop_time, stop_time - start_time))

    def pop_waits(self) -> Waits:
        """Return the waits since the last call."""
        waits = self._waits
        self._waits = Waits({}, [])
        return waits

    def _add_timing(self, timing: WaitTiming) -> None:
        totals, timings = self._waits
        totals[timing.cause] = totals.get(timing.cause, 0.0) + timing.seconds
        if timings:
            cause, start_time, stop_time, seconds = timings[-1]
            if cause == timing.cause and timing.start_time - stop_time < _MAX_MERGED_GAP_SECONDS:
                timings.pop()
                timing = WaitTiming(cause, start_time, timing.stop_time, seconds + timing.seconds)
        if len(timings) >= MAX_WAIT_COUNT:
            timings[:] = heapq.nlargest(MAX_WAIT_COUNT // 2, timings, lambda item: item.seconds)
        timings.append(timing)
