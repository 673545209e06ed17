"""An event simulation of dependent activities that share resources with max-min fairness."""

import heapq
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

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


Process = Callable[[Callable[[int], None]], Iterator[int]]
"""Makes decisions during the simulation, given a function that undoes one hold of an activity.

It yields each activity whose end it waits for.
"""


class ActivityGraph:
    """Activities, each of which starts `latency` after its last predecessor or hold has ended."""

    def __init__(self, resource_count: int) -> None:
        self.resource_count = resource_count
        self.loads: list[Load] = []
        self.seconds: list[float] = []
        self.latencies: list[float] = []
        self.successors: list[list[int]] = []
        self.predecessor_counts: list[int] = []
        self.processes: list[Process] = []

    def add_activity(
        self, load: Load, predecessors: Iterable[int] = (), latency: float = 0.0, scale: float = 1.0
    ) -> int:
        """Add an activity that takes `scale` times as long as `load`, and return its number."""
        activity = len(self.loads)
        self.loads.append(load)
        self.seconds.append(load.seconds * scale)
        self.latencies.append(latency)
        self.successors.append([])
        self.predecessor_counts.append(0)
        self.add_dependencies(predecessors, activity)
        return activity

    def add_dependencies(self, predecessors: Iterable[int], activity: int) -> None:
        """Make `activity` wait for `predecessors`."""
        for predecessor in predecessors:
            self.successors[predecessor].append(activity)
            self.predecessor_counts[activity] += 1

    def add_hold(self, activity: int) -> None:
        """Make `activity` wait until one of `processes` releases it."""
        self.predecessor_counts[activity] += 1

    def sum_busy_seconds(self) -> NDArray[np.float64]:
        """Return the seconds for which each resource is occupied."""
        totals: dict[Load, float] = dict.fromkeys(self.loads, 0.0)
        for load, seconds in zip(self.loads, self.seconds, strict=True):
            totals[load] += seconds
        busy = np.zeros(self.resource_count)
        for load, seconds in totals.items():
            busy[load.resources] += load.weights * seconds
        return busy


def solve_max_min(loads: Sequence[Load], resource_count: int) -> NDArray[np.float64]:
    """Return the max-min fair speed of each load, as a fraction of its speed alone.

    Each round fixes the loads of every resource that is the bottleneck of all its unfixed loads.
    """
    resources = np.concatenate([load.resources for load in loads])
    weights = np.concatenate([load.weights for load in loads])
    users = np.repeat(np.arange(len(loads)), [len(load.shares) for load in loads])
    speeds, capacities = np.ones(len(loads)), np.ones(resource_count)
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
        resources, weights, users = resources[~fixed], weights[~fixed], users[~fixed]
    return speeds


def run_activities(
    graph: ActivityGraph, solve_interval: float = 0.0, contention: bool = True
) -> Timeline:
    """Simulate `graph`. Without `contention`, every activity runs as fast as it would alone.

    Speeds are solved at most once in `solve_interval` seconds. Until then a new activity gets an
    equal share of its most demanded resource. An interval of 0 is exact.
    """
    return _Simulation(graph, solve_interval, contention).run()


class _Simulation:
    def __init__(self, graph: ActivityGraph, solve_interval: float, contention: bool) -> None:
        self._graph, self._solve_interval, self._contention = graph, solve_interval, contention
        self._starts, self._ends = [0.0] * len(graph.loads), [0.0] * len(graph.loads)
        self._demands = [0.0] * graph.resource_count
        self._speeds: dict[int, float] = {}  # Of the running activities.
        self._events: list[tuple[float, bool, int]] = []  # (time, is a start, activity)
        self._are_speeds_stale = False
        self._now = 0.0
        self._waiting_counts = list(graph.predecessor_counts)
        self._ended: set[int] = set()
        self._blocked_processes: dict[int, list[Iterator[int]]] = defaultdict(list)

    def release_hold(self, activity: int) -> None:
        self._waiting_counts[activity] -= 1
        if not self._waiting_counts[activity]:
            start_time = self._now + self._graph.latencies[activity]
            heapq.heappush(self._events, (start_time, True, activity))

    def run(self) -> Timeline:
        graph, events, ends = self._graph, self._events, self._ends
        waiting = self._waiting_counts
        events += sorted((graph.latencies[i], True, i) for i, n in enumerate(waiting) if not n)
        for process in graph.processes:
            self._resume_process(process(self.release_hold))
        now = next_solve = 0.0
        while events:
            if self._are_speeds_stale and events[0][0] > max(now, next_solve):
                now = max(now, next_solve)
                self._solve_speeds(now)
                next_solve = now + self._solve_interval
            time, is_start, activity = heapq.heappop(events)
            if is_start:
                now = time
                self._start_activity(activity, now)
            elif time == ends[activity] and activity in self._speeds:
                now = self._now = time
                self._end_activity(activity)
                for successor in graph.successors[activity]:
                    self.release_hold(successor)
                for blocked in self._blocked_processes.pop(activity, ()):
                    self._resume_process(blocked)
        if any(waiting):
            raise ValueError(f"{sum(map(bool, waiting))} activities are in or after a wait cycle")
        return Timeline(self._starts, ends)

    def _resume_process(self, process: Iterator[int]) -> None:
        for activity in process:
            if activity not in self._ended:
                self._blocked_processes[activity].append(process)
                return

    def _start_activity(self, activity: int, now: float) -> None:
        demands, demand = self._demands, 1.0
        for resource, share in self._graph.loads[activity].shares if self._contention else ():
            demands[resource] += share
            if demands[resource] > demand:
                demand = demands[resource]
        self._are_speeds_stale |= demand > _SATURATED
        self._speeds[activity], self._starts[activity] = 1 / demand, now
        self._ends[activity] = end = now + self._graph.seconds[activity] * demand
        heapq.heappush(self._events, (end, False, activity))

    def _end_activity(self, activity: int) -> None:
        del self._speeds[activity]
        self._ended.add(activity)
        demands = self._demands
        for resource, share in self._graph.loads[activity].shares if self._contention else ():
            if demands[resource] > _SATURATED:
                self._are_speeds_stale = True
            demands[resource] -= share

    def _solve_speeds(self, now: float) -> None:
        self._are_speeds_stale = False
        if not self._speeds:
            return
        loads = [self._graph.loads[activity] for activity in self._speeds]
        solved = solve_max_min(loads, self._graph.resource_count).tolist()
        for (activity, speed), new_speed in zip(self._speeds.items(), solved, strict=True):
            if abs(new_speed - speed) > 1e-9 * speed:
                self._speeds[activity] = new_speed
                end = self._ends[activity] = now + (self._ends[activity] - now) * speed / new_speed
                heapq.heappush(self._events, (end, False, activity))
