"""The measured speeds by which micro-batches are routed (journal/routing.md)."""

from collections import defaultdict
from dataclasses import dataclass, field
from math import expm1

MIN_MICRO_BATCH_SECONDS = 0.05
"""Shorter times are mostly scheduling noise, so replicas that have them count as equal."""

_WINDOW = 2.0
"""A speed is averaged over the time of about this many micro-batches."""

_MIN_SLOWDOWN = 1e-6
_RETRY_FACTOR = 4
_MAX_RETRY_INTERVAL = 256


class GroupSpeed:
    """The recent `slowdown` of a group of nodes: its measured over its planned time.

    Until it `is_warm`, the group's first micro-batch loads the kernels, and is not timed.
    """

    def __init__(self) -> None:
        self.slowdown = 1.0
        self.is_warm = False
        self._last_slowdown = 1.0
        self._idle_count = 0
        self._retry_interval = 1

    def add_piece(self, seconds: float, planned_seconds: float, micro_batch_seconds: float) -> None:
        """Add a piece of a group that is planned to take `micro_batch_seconds` in all its stages.

        One stall is no slowdown: a piece counts as at most as slow as the previous one or the mean.
        """
        max_slowdown = max(self._last_slowdown, self.slowdown)
        self._last_slowdown = max(_MIN_SLOWDOWN, seconds / planned_seconds)
        slowdown = min(self._last_slowdown, max_slowdown)
        window_seconds = _WINDOW * micro_batch_seconds * min(1.0, self.slowdown)
        weight = -expm1(-slowdown * planned_seconds / window_seconds)
        self.slowdown = 1 / ((1 - weight) / self.slowdown + weight / slowdown)
        self._idle_count = 0

    def record_idle_step(self, cpu_share: float, previous_cpu_share: float) -> None:
        """Follow a probe of the node's CPU after a step without work, but not below the plan.

        A slowdown that the probe cannot see is assumed to have ended, at rising intervals.
        """
        self._idle_count += 1
        slowdown = self.slowdown * previous_cpu_share / cpu_share
        if self._idle_count >= self._retry_interval:
            self._retry_interval = min(_MAX_RETRY_INTERVAL, _RETRY_FACTOR * self._retry_interval)
            slowdown = min(slowdown, 1 / cpu_share)
        self.slowdown = self._last_slowdown = max(min(1.0, self.slowdown), slowdown)


@dataclass
class Speeds:
    """What a node's policy remembers from batch to batch.

    `groups` are those that the node leads. `micro_batch_seconds` has the last reports of the
    replicas of each stage that it routes.
    """

    groups: dict[tuple[int, ...], GroupSpeed] = field(
        default_factory=lambda: defaultdict(GroupSpeed)
    )
    micro_batch_seconds: dict[int, list[float]] = field(default_factory=dict)
