"""An event simulation of dependent activities that share resources with max-min fairness."""

import heapq
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.spec.plan import Task

_SATURATED = 1 + 1e-9


class Load:
    """An activity that takes `seconds` alone, and meanwhile uses `shares` of some resources."""

    __slots__ = ("resources", "seconds", "shares", "weights")

    def __init__(self, usage: Mapping[int, float], least_seconds: float = 0.0) -> None:
        """Build from the seconds of each resource that the activity needs in all."""
        self.seconds = max(least_seconds, max(usage.values(), default=0.0))
        self.shares = [
            (resource, used / self.seconds) for resource, used in usage.items() if used > 0
        ]
        self.resources = np.array([resource for resource, _ in self.shares], np.int64)
        self.weights = np.array([share for _, share in self.shares])


class Timeline(NamedTuple):
    """When each activity started and ended."""

    starts: list[float]
    ends: list[float]


class Span(NamedTuple):
    """The activities `first` to `last`: a task, or a named part of the step, on `nodes`."""

    label: Task | str
    nodes: Sequence[int]
    first: int
    last: int


class ActivityGraph:
    """Activities, each of which starts `latency` after its last predecessor or hold has ended.

    Their `on_end` callbacks may add activities and release holds, at the simulated time `now`.
    """

    def __init__(self, resource_count: int) -> None:
        self.resource_count = resource_count
        self.loads: list[Load] = []
        self.seconds: list[float] = []
        self.now = 0.0
        self._latencies: list[float] = []
        self._callbacks: list[Callable[[], None] | None] = []
        self._waiting_counts: list[int] = []
        self._successors: dict[int, list[int]] = defaultdict(list)
        self._starts: list[float] = []
        self._ends: list[float] = []
        self._ended: set[int] = set()
        self._demands = [0.0] * resource_count
        self._speeds: dict[int, float] = {}  # Of the running activities.
        self._events: list[tuple[float, bool, int]] = []  # (time, is a start, activity)
        self._is_running = self._are_speeds_stale = self._contention = False

    def add_activity(
        self,
        load: Load,
        predecessors: Iterable[int] = (),
        latency: float = 0.0,
        scale: float = 1.0,
        on_end: Callable[[], None] | None = None,
    ) -> int:
        """Add an activity that takes `scale` times as long as `load`, and return its number."""
        activity = len(self.loads)
        waiting_count = 0
        for predecessor in predecessors:
            if predecessor not in self._ended:
                self._successors[predecessor].append(activity)
                waiting_count += 1
        self.loads.append(load)
        self.seconds.append(load.seconds * scale)
        self._latencies.append(latency)
        self._callbacks.append(on_end)
        self._waiting_counts.append(waiting_count)
        self._starts.append(0.0)
        self._ends.append(0.0)
        if self._is_running and not waiting_count:
            self._schedule_start(activity)
        return activity

    def add_hold(self, activity: int) -> None:
        """Make `activity` wait for one more call of `release_hold`. Call this before `run`."""
        self._waiting_counts[activity] += 1

    def release_hold(self, activity: int) -> None:
        """Undo one `add_hold`."""
        self._waiting_counts[activity] -= 1
        if not self._waiting_counts[activity]:
            self._schedule_start(activity)

    def has_ended(self, activity: int) -> bool:
        """Return whether `activity` has ended by `now`."""
        return activity in self._ended

    def sum_busy_seconds(self) -> NDArray[np.float64]:
        """Return the seconds for which each resource is occupied."""
        totals: dict[Load, float] = dict.fromkeys(self.loads, 0.0)
        for load, seconds in zip(self.loads, self.seconds, strict=True):
            totals[load] += seconds
        busy = np.zeros(self.resource_count)
        for load, seconds in totals.items():
            busy[load.resources] += load.weights * seconds
        return busy

    def run(self, solve_interval: float = 0.0, contention: bool = True) -> Timeline:
        """Simulate, once. Without `contention`, every activity runs as fast as it would alone.

        Speeds are solved at most once in `solve_interval` seconds. Until then a new activity gets
        an equal share of its most demanded resource. An interval of 0 is exact.
        """
        self._is_running = True
        self._contention = contention
        events = self._events
        ends = self._ends
        waiting_counts = self._waiting_counts
        for activity in [activity for activity, count in enumerate(waiting_counts) if not count]:
            self._schedule_start(activity)
        next_solve = 0.0
        while events:
            if self._are_speeds_stale and events[0][0] > max(self.now, next_solve):
                self.now = max(self.now, next_solve)
                self._solve_speeds()
                next_solve = self.now + solve_interval
            time, is_start, activity = heapq.heappop(events)
            if is_start:
                self.now = time
                self._start_activity(activity)
            elif time == ends[activity] and activity in self._speeds:
                self.now = time
                self._end_activity(activity)
        if blocked_count := sum(map(bool, waiting_counts)):
            raise ValueError(f"{blocked_count} activities are in or after a wait cycle")
        return Timeline(self._starts, ends)

    def _schedule_start(self, activity: int) -> None:
        if latency := self._latencies[activity]:
            heapq.heappush(self._events, (self.now + latency, True, activity))
        else:
            self._start_activity(activity)

    def _start_activity(self, activity: int) -> None:
        demands = self._demands
        demand = 1.0
        for resource, share in self.loads[activity].shares if self._contention else ():
            demands[resource] += share
            if demands[resource] > demand:
                demand = demands[resource]
        self._are_speeds_stale |= demand > _SATURATED
        self._speeds[activity] = 1 / demand
        self._starts[activity] = self.now
        self._ends[activity] = end = self.now + self.seconds[activity] * demand
        heapq.heappush(self._events, (end, False, activity))

    def _end_activity(self, activity: int) -> None:
        del self._speeds[activity]
        self._ended.add(activity)
        demands = self._demands
        for resource, share in self.loads[activity].shares if self._contention else ():
            if demands[resource] > _SATURATED:
                self._are_speeds_stale = True
            demands[resource] -= share
        for successor in self._successors.pop(activity, ()):
            self.release_hold(successor)
        if on_end := self._callbacks[activity]:
            self._callbacks[activity] = None
            on_end()

    def _solve_speeds(self) -> None:
        self._are_speeds_stale = False
        if not self._speeds:
            return
        loads = [self.loads[activity] for activity in self._speeds]
        now = self.now
        solved = solve_max_min(loads, self.resource_count).tolist()
        for (activity, speed), new_speed in zip(self._speeds.items(), solved, strict=True):
            if abs(new_speed - speed) > 1e-9 * speed:
                self._speeds[activity] = new_speed
                end = self._ends[activity] = now + (self._ends[activity] - now) * speed / new_speed
                heapq.heappush(self._events, (end, False, activity))


def solve_max_min(loads: Sequence[Load], resource_count: int) -> NDArray[np.float64]:
    """Return the max-min fair speed of each load, as a fraction of its speed alone.

    Each round fixes the loads of every resource that is the bottleneck of all its unfixed loads.
    """
    resources = np.concatenate([load.resources for load in loads])
    weights = np.concatenate([load.weights for load in loads])
    users = np.repeat(np.arange(len(loads)), [len(load.shares) for load in loads])
    speeds = np.ones(len(loads))
    capacities = np.ones(resource_count)
    while len(users):
        levels = capacities[resources] / np.bincount(resources, weights, resource_count)[resources]
        speeds[users] = 1.0
        np.minimum.at(speeds, users, levels)
        is_limited_elsewhere = np.zeros(resource_count, bool)
        is_limited_elsewhere[resources[speeds[users] * _SATURATED < levels]] = True
        is_fixed = speeds >= 1.0
        is_fixed[users[~is_limited_elsewhere[resources]]] = True
        fixed = is_fixed[users]
        used = np.bincount(resources[fixed], (weights * speeds[users])[fixed], resource_count)
        capacities = np.maximum(capacities - used, 1e-12)
        resources = resources[~fixed]
        weights = weights[~fixed]
        users = users[~fixed]
    return speeds
