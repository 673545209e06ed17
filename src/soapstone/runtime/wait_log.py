"""Records when a worker's executor waited, and attributes each wait to its reason."""

import bisect
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple, Protocol

from soapstone.spec.plan import Phase, Task
from soapstone.spec.waits import WaitReason


class WaitInterval(NamedTuple):
    """A wait between two monotonic times."""

    start_time: float
    stop_time: float
    reason: WaitReason


class TimedTask(Protocol):
    """A task that ran until the monotonic `stop_time`."""

    @property
    def task(self) -> Task:
        """The task."""

    @property
    def stop_time(self) -> float:
        """The time of its end."""


class WaitLog:
    """The waits of the executor's thread, in order. They never overlap."""

    def __init__(self) -> None:
        self._intervals: list[WaitInterval] = []
        self._is_recording = False
        self._arrival: tuple[float, float] | None = None

    @contextmanager
    def record_wait(self, reason: WaitReason) -> Iterator[None]:
        """Record the body as one wait for `reason`, with all waits that are nested in it."""
        if self._is_recording:
            yield
            return
        start_time = time.monotonic()
        self._is_recording = True
        self._arrival = None
        try:
            yield
        finally:
            self._is_recording = False
            self._add_wait(WaitInterval(start_time, time.monotonic(), reason))

    def record_arrival(self, ready_time: float, first_byte_time: float) -> None:
        """Record that an input has arrived, which its sender had computed at `ready_time`.

        The last arrival during an INPUT wait ends it, so it turns that wait into one for a SLOT
        from `ready_time` on, and into one for a TRANSFER from `first_byte_time` on.
        """
        self._arrival = ready_time, first_byte_time

    def pop_intervals(self) -> list[WaitInterval]:
        """Return the waits since the last call."""
        intervals = self._intervals
        self._intervals = []
        return intervals

    def _add_wait(self, wait: WaitInterval) -> None:
        if wait.reason is not WaitReason.INPUT or self._arrival is None:
            self._intervals.append(wait)
            return
        start_time = wait.start_time
        reasons = (WaitReason.INPUT, WaitReason.SLOT, WaitReason.TRANSFER)
        for stop_time, reason in zip((*self._arrival, wait.stop_time), reasons, strict=True):
            if stop_time > start_time:
                self._intervals.append(WaitInterval(start_time, stop_time, reason))
                start_time = stop_time


def attribute_waits(
    intervals: Sequence[WaitInterval], tasks: Sequence[TimedTask]
) -> list[WaitInterval]:
    """Return `intervals`, each INPUT replaced according to the first of `tasks` that ends later."""
    stop_times = [task.stop_time for task in tasks]

    def get_input_reason(wait: WaitInterval) -> WaitReason:
        index = bisect.bisect_left(stop_times, wait.stop_time)
        if index == len(tasks):
            return WaitReason.DRAIN
        if index == 0:
            return WaitReason.FILL
        is_forward = tasks[index].task.phase == Phase.FORWARD
        return WaitReason.UPSTREAM if is_forward else WaitReason.DOWNSTREAM

    return [
        wait._replace(reason=get_input_reason(wait)) if wait.reason is WaitReason.INPUT else wait
        for wait in intervals
    ]
