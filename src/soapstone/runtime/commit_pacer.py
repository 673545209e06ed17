"""Delays the storing of a step while that would slow the start of the next one."""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

_MAX_DELAY_FRACTION = 0.2
"""A fault before a commit loses two steps, so the delay is at most this part of a step."""

_MAX_COMMIT_FRACTION = 0.5
"""Nor may a delay make the commit take more than this part, since the next update waits for it."""

_MIN_DELAY_SECONDS = 0.2
"""A shorter delay would gain less than the polling costs."""

_POLL_SECONDS = 0.005

_SNAPSHOT_COST_RATIO = 4
"""A chunk's snapshot takes about this many times as long as its gradient."""


class CommitPacer:
    """Lets a commit proceed when `is_busy` is false, and always after a deadline.

    The deadline follows from the durations of the previous step and commit, and is at most
    `max_seconds` away. The first commit has no delay (journal/step-ends.md).
    """

    def __init__(self, is_busy: Callable[[], bool], max_seconds: float) -> None:
        self._is_busy = is_busy
        self._lock = threading.Lock()
        self._max_seconds = max_seconds
        self._start_time: float | None = None
        self._deadline = 0.0
        self._paused_seconds = 0.0
        self._gradient_seconds = 0.0  # The last commit's time, had it stored only gradients.

    @contextmanager
    def pace_commit(self, snapshot_fraction: float) -> Iterator[None]:
        """Time the body, which stores the step whose update has just ended.

        It sends snapshots for `snapshot_fraction` of the chunks, and gradients for the others.
        """
        cost = 1 + (_SNAPSHOT_COST_RATIO - 1) * snapshot_fraction
        now = time.monotonic()
        step_seconds = 0.0 if self._start_time is None else now - self._start_time
        spare_seconds = _MAX_COMMIT_FRACTION * step_seconds - cost * self._gradient_seconds
        delay_seconds = min(_MAX_DELAY_FRACTION * step_seconds, spare_seconds, self._max_seconds)
        self._start_time = now
        self._deadline = now + delay_seconds * (delay_seconds >= _MIN_DELAY_SECONDS)
        self._paused_seconds = 0.0
        yield
        self._gradient_seconds = (time.monotonic() - now - self._paused_seconds) / cost

    def wait_for_turn(self) -> None:
        """Block until the next piece of the commit may be processed. One stream polls for all."""
        with self._lock:
            start_time = time.monotonic()
            while (seconds := self._deadline - time.monotonic()) > 0 and self._is_busy():
                time.sleep(min(seconds, _POLL_SECONDS))
            self._paused_seconds += time.monotonic() - start_time
