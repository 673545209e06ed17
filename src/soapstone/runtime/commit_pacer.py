"""Delays the storing of a step while that would slow the start of the next one."""

import time
from collections.abc import Callable

_MAX_STEP_FRACTION = 0.2
"""A fault before a commit loses two steps, so the delay is at most this part of a step."""

_POLL_SECONDS = 0.005


class CommitPacer:
    """Lets a commit proceed when `is_busy` is false, and always after a deadline.

    The deadline is at most `max_seconds` after the update (journal/step-ends.md).
    """

    def __init__(self, is_busy: Callable[[], bool], max_seconds: float) -> None:
        self._is_busy = is_busy
        self._max_seconds = max_seconds
        self._update_time: float | None = None
        self._deadline = 0.0

    def start_commit(self) -> None:
        """Record that a step's update has just ended. The first commit is not delayed."""
        now = time.monotonic()
        step_seconds = 0.0 if self._update_time is None else now - self._update_time
        self._update_time = now
        self._deadline = now + min(_MAX_STEP_FRACTION * step_seconds, self._max_seconds)

    def wait_for_turn(self) -> None:
        """Block until the next piece of the commit may be processed."""
        while (remaining_seconds := self._deadline - time.monotonic()) > 0 and self._is_busy():
            time.sleep(min(remaining_seconds, _POLL_SECONDS))
