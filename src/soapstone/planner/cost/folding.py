"""A step time from the list scheduler, run on a few replicas of each group of nodes.

It takes about fifty times as long as the closed-form estimate and a hundredth of a simulation,
and knows what memory limits, long tasks and unequal groups cost (journal/folded-schedules.md).
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from math import ceil
from random import Random

import numpy as np
from msgspec.structs import replace

from soapstone.planner.cost import rates
from soapstone.planner.cost.estimator import Estimator, GroupLoad
from soapstone.planner.cost.node_groups import NodeGroup, get_makespan
from soapstone.planner.cost.stage_load import StageLoad
from soapstone.planner.memory.in_flight import (
    PROTECTED_FRACTIONS,
    InFlightLimits,
    get_frame_fractions,
)
from soapstone.planner.problem import Problem
from soapstone.planner.workload import get_micro_batch_count
from soapstone.program.schedule import Routes, StageTiming, assign_routes, order_tasks
from soapstone.spec.plan import Phase, Strategy, Task

FOLDED_TASK_COUNT = 8000
"""Replicas are left out until about this many tasks remain."""

_EXCHANGE_SLOWDOWNS = (1.25, 2.5)
"""A simulated fetch or flush over an even all-to-all: of a node's first stage, and of a later one,
which competes with the activations of the others."""

_UNEQUAL_GROUP_FACTOR = 1.015
"""Without parallel pipelines, a delay reaches all replicas, of which few are left after folding."""

_EXCHANGE_OVERLAP_FRACTION = 0.5
"""The part of a replica's first and last task that a fetch or flush overlaps."""


def get_fold_factor(strategy: Strategy, task_count: int) -> float:
    """Return how many replicas each replica of the folded schedule stands for."""
    replica_count = max(len(stage.replicas) for stage in strategy.stages)
    return replica_count / min(replica_count, ceil(replica_count * FOLDED_TASK_COUNT / task_count))


class FoldedStep:
    """`strategy` with `factor` times fewer replicas and micro-batches, and one node a replica."""

    def __init__(
        self, problem: Problem, estimator: Estimator, strategy: Strategy, factor: float
    ) -> None:
        self._loads = estimator.list_loads(strategy)
        count = get_micro_batch_count(problem.job, strategy.micro_batch_tokens)
        self._count = max(1, round(count / factor))
        by_group: dict[NodeGroup, list[StageLoad]] = defaultdict(list)
        for load in self._loads:
            by_group[load.group].append(load)
        self._totals: list[GroupLoad] = []
        self._groups: list[NodeGroup] = []
        replicas, speeds = {}, {}
        for group, loads in by_group.items():
            speeds[group] = _fold_speeds(
                group, factor, len(loads) * count, len(loads) * self._count
            )
            first_node = len(self._groups)
            replicas[group] = tuple((first_node + i,) for i in range(len(speeds[group])))
            self._groups += [group] * len(speeds[group])
            self._totals += [estimator.sum_group_load(loads, count)] * len(speeds[group])
        self._stages = [replace(load.stage, replicas=replicas[load.group]) for load in self._loads]
        self._timings = [_build_timing(load, speeds[load.group]) for load in self._loads]

    def estimate_seconds(self) -> float:
        """Return the step time."""
        stages, timings = self._stages, self._timings
        routes = assign_routes(stages, timings, self._count)
        frame_bytes = [[load.frame_bytes] for load in self._loads]
        in_flight = InFlightLimits(stages, timings, routes, frame_bytes, len(self._groups))
        arena_bytes = np.array([group.arena_bytes for group in self._groups])
        spare_bytes = arena_bytes - [totals.least_bytes for totals in self._totals]
        movable_bytes = spare_bytes + [totals.owned_bytes for totals in self._totals]
        protected_bytes = PROTECTED_FRACTIONS[0] * in_flight.extra_bytes
        spare_bytes = np.clip(protected_bytes, spare_bytes, movable_bytes)
        fractions = get_frame_fractions(spare_bytes, in_flight.extra_bytes, arena_bytes)
        order = order_tasks(stages, timings, routes, in_flight.get_limits(fractions))
        is_unequal = len({len(group.replicas) for group in self._groups}) > 1
        return (_UNEQUAL_GROUP_FACTOR if is_unequal else 1.0) * max(
            totals.get_step_seconds(end)
            for end, totals in zip(self._replay_order(routes, order), self._totals, strict=True)
        )

    def _replay_order(self, routes: Routes, order: Sequence[Task]) -> list[float]:
        """Return when each node ends, with the jitter and the exchanges that the order ignores."""
        clocks = [totals.store_seconds for totals in self._totals]
        fetch_clocks, flush_clocks = [0.0] * len(clocks), [0.0] * len(clocks)
        shares, done = [Counter(route) for route in routes], Counter[tuple[int, int]]()
        first_stages = {load.group: stage for stage, load in reversed(list(enumerate(self._loads)))}
        ends: dict[tuple[int, int, int], float] = {}
        jitter = [Random(n).lognormvariate(0, rates.TASK_JITTER) for n in range(61)]
        for index, task in enumerate(order):
            stage, batch, phase = task.stage, task.micro_batch, task.phase
            load, replica = self._loads[stage], routes[stage][batch]
            (node,), phases = (
                self._stages[stage].replicas[replica],
                self._timings[stage][0][replica],
            )
            seconds, start = phases[phase] * jitter[index % len(jitter)], clocks[node]
            overlap = _EXCHANGE_OVERLAP_FRACTION * seconds
            slowdown = _EXCHANGE_SLOWDOWNS[first_stages[load.group] != stage]
            if not done[stage, replica]:
                fetch_clocks[node] += slowdown * load.fetch.seconds
                start = max(start + load.fetch.executor_seconds, fetch_clocks[node] - overlap)
            source = stage - 1 if phase == Phase.FORWARD else stage + 1
            if phase != Phase.WEIGHT_GRADIENT and (source, batch, phase) in ends:
                latency = self._loads[max(stage, source)].boundary_seconds
                start = max(start, ends[source, batch, phase] + latency)
            clocks[node] = ends[stage, batch, phase] = start + seconds
            done[stage, replica] += 1
            if done[stage, replica] == len(phases) * shares[stage][replica]:
                flush_clocks[node] = max(flush_clocks[node], clocks[node] - overlap)
                flush_clocks[node] += slowdown * load.flush.seconds
                clocks[node] += load.flush.executor_seconds
        return list(map(max, clocks, flush_clocks))


def _fold_speeds(group: NodeGroup, factor: float, task_count: int, kept_count: int) -> list[float]:
    """Return speeds that are spread like the group's, and take as long for `kept_count` tasks."""
    speeds, count = sorted(group.speeds), max(1, round(len(group.speeds) / factor))
    kept = [speeds[(2 * index + 1) * len(speeds) // (2 * count)] for index in range(count)]
    scale = get_makespan(kept, kept_count) / group.get_makespan(task_count)
    return [speed * scale for speed in kept]


def _build_timing(load: StageLoad, speeds: list[float]) -> StageTiming:
    phases = [load.forward_seconds, load.backward_seconds, load.deferred_seconds]
    del phases[2 + load.stage.defer_weight_gradients :]
    scales = (load.group.mean_speed / speed for speed in speeds)
    return StageTiming([[s * scale for s in phases] for scale in scales], load.boundary_seconds)
