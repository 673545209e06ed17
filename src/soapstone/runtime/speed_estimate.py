"""A node's recent speed, by which the routers weigh its backlog (journal/task-policy.md)."""

from collections import deque
from collections.abc import Callable
from math import exp
from typing import NamedTuple

_SHORT_WINDOW_SECONDS = 3.0
_LONG_WINDOW_SECONDS = 30.0
_MIN_TASK_SECONDS = 0.05
"""A shorter task ages the averages by this much, which bounds the tasks in a window."""

_CHANGE_RATIO = 2.0
_CONFIRMING_STEP_COUNT = 2
_RECOVERY_RATIO = 1.5
_MIN_RETRY_STEPS = 8
_MAX_RETRY_STEPS = 64


class _Average(NamedTuple):
    """Exponentially decayed sums over tasks."""

    seconds: float = 0.0
    work: float = 0.0

    def add_task(self, seconds: float, work: float, window_seconds: float) -> "_Average":
        decay = exp(-max(seconds, _MIN_TASK_SECONDS) / window_seconds)
        return _Average(decay * self.seconds + seconds, decay * self.work + work)


class SpeedEstimate:
    """The seconds for each unit of work: a long average, which a differing short one restarts."""

    def __init__(self) -> None:
        self._short = _Average()
        self._long = _Average()
        self._step_averages: deque[_Average] = deque(maxlen=_CONFIRMING_STEP_COUNT)
        self._steps_since_task = 0
        self._retry_steps = _MIN_RETRY_STEPS
        self._idle_probe_speed = 0.0

    @property
    def seconds_per_work(self) -> float | None:
        """The estimate, or None if the node should be tried.

        Before a step's first task, it is that of the better of the last two steps with tasks. So
        one slow step, such as the first, does not leave a node without work.
        """
        if not self._steps_since_task:
            return self._long.seconds / self._long.work if self._long.seconds else None
        if len(self._step_averages) < _CONFIRMING_STEP_COUNT:
            return None
        return min(seconds / work for seconds, work in self._step_averages)

    def add_task(self, seconds: float, work: float) -> None:
        """Include a task of `work` that took `seconds`."""
        short = self._short.add_task(seconds, work, _SHORT_WINDOW_SECONDS)
        long = self._long.add_task(seconds, work, _LONG_WINDOW_SECONDS)
        lower, higher = sorted([short.seconds / short.work, long.seconds / long.work])
        self._short = short
        self._long = short if higher > _CHANGE_RATIO * lower else long
        if self._steps_since_task or not self._step_averages:
            self._step_averages.append(_Average())
        self._step_averages[-1] = self._step_averages[-1].add_task(
            seconds, work, _LONG_WINDOW_SECONDS
        )
        self._steps_since_task = 0

    def start_step(self, probe_speed: Callable[[], float]) -> None:
        """Forget the estimate of an idle node that may have recovered, so that it is tried again.

        That is when `probe_speed` has risen since the node became idle, and otherwise at growing
        intervals, because each futile attempt delays a step.
        """
        idle_step_count = self._steps_since_task
        self._steps_since_task += 1
        if not idle_step_count or self.seconds_per_work is None:
            return
        is_due = idle_step_count >= self._retry_steps
        if is_due or probe_speed() > _RECOVERY_RATIO * self._idle_probe_speed:
            self._retry_steps = min(2 * self._retry_steps, _MAX_RETRY_STEPS)
            self._short = _Average()
            self._long = _Average()
            self._step_averages.clear()

    def finish_step(self, probe_speed: Callable[[], float]) -> None:
        """Call `probe_speed` if the node has just become idle."""
        if self._steps_since_task == 1 and self.seconds_per_work is not None:
            self._idle_probe_speed = probe_speed()
