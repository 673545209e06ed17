"""Keeps a commit's bytes out of the start of the next step, where they would delay every node."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

MAX_DELAY_FRACTION = 0.12
"""Of a step. A pipeline fills in about that time, and a fault during it loses one more step."""

_MAX_END_FRACTION = 0.5
"""A commit that would end later in the step is not delayed, because the barrier waits for it."""

_MIN_DELAY_SECONDS = 0.1
_POLL_SECONDS = 0.01


class CommitPacer:
    """Pauses the storing thread while the node `is_busy`, early in a step.

    No pause exceeds `max_pause_seconds`, so the stores' connections do not time out.
    """

    def __init__(self, is_busy: Callable[[], bool], max_pause_seconds: float) -> None:
        self._is_busy = is_busy
        self._max_pause_seconds = max_pause_seconds
        self._start_time: float | None = None
        self._deadline = 0.0
        self._paused_seconds = 0.0
        self._write_seconds = 0.0

    @contextmanager
    def pace_commit(self) -> Iterator[None]:
        """Surround the writes of one step. The durations of the previous step limit their delay."""
        now = time.monotonic()
        step_seconds = 0.0 if self._start_time is None else now - self._start_time
        slack_seconds = _MAX_END_FRACTION * step_seconds - self._write_seconds
        delay_seconds = min(MAX_DELAY_FRACTION * step_seconds, slack_seconds)
        self._deadline = now + delay_seconds if delay_seconds >= _MIN_DELAY_SECONDS else now
        self._start_time = now
        self._paused_seconds = 0.0
        yield
        self._write_seconds = time.monotonic() - now - self._paused_seconds

    def wait_for_turn(self) -> None:
        """Return when the next chunk should be hashed or sent."""
        start_time = time.monotonic()
        stop_time = min(self._deadline, start_time + self._max_pause_seconds)
        while time.monotonic() < stop_time and self._is_busy():
            time.sleep(_POLL_SECONDS)
        self._paused_seconds += time.monotonic() - start_time
