"""The simulation of one steady-state step: the planner's only model of a step's time."""

from collections import defaultdict
from dataclasses import dataclass
from itertools import chain, compress
from math import ceil, log2

import numpy as np
from msgspec.structs import replace

from soapstone.planner.cost import rates
from soapstone.planner.cost.drift import compute_expected_rise
from soapstone.planner.cost.hardware import Floats, Resource
from soapstone.planner.cost.stage_load import StageLoad
from soapstone.planner.effort import Operation
from soapstone.planner.memory.estimate import Ownership
from soapstone.planner.memory.slots import count_workspaces
from soapstone.planner.problem import Problem
from soapstone.planner.simulator.events import EventLoop, Executor, Replica, Span
from soapstone.planner.simulator.flows import Flow, FlowKind, FlowTable, StepTraffic
from soapstone.planner.simulator.folding import Nodes, fold_replicas, list_groups
from soapstone.program.router import list_preferred_replicas
from soapstone.program.task_parts import list_row_slices
from soapstone.program.task_policy import TaskPolicy
from soapstone.spec.plan import Schedule, Strategy

MAX_VISIT_COUNT = 20_000
"""A step in which the micro-batches visit more stages in all is folded."""

_MAX_PART_COUNT = 3
"""The matrices of a node's deferred weight gradients are simulated as about this many tasks."""


@dataclass(frozen=True)
class Simulation:
    """`executor_seconds` is the step without a wait for the stores.

    `busy_seconds[resource, node]` is the time for which traffic and storing occupy a resource.
    The cores also spend `task_seconds` and `update_seconds`.
    """

    step_seconds: float
    executor_seconds: float
    busy_seconds: Floats
    task_seconds: Floats
    update_seconds: Floats


def get_update_seconds(problem: Problem, element_count: float) -> float:
    """Return the reference node's time to update `element_count` owned elements."""
    chunk_count = element_count * len(problem.chunk_sizes) / problem.graph.parameter_count
    work = rates.get_memory_work(element_count * rates.UPDATE_BYTES_PER_ELEMENT, 2 * chunk_count)
    return problem.hardware.get_seconds(work)


class StepSimulator:
    """The executors and replicas of a step. A replica's ranks run each task together."""

    def __init__(
        self,
        problem: Problem,
        strategy: Strategy,
        schedule: Schedule,
        ownership: Ownership,
        max_visit_count: float = MAX_VISIT_COUNT,
    ) -> None:
        self._problem = problem
        self._hardware = hardware = problem.hardware
        self._tokens = strategy.micro_batch_tokens
        self._schedule = schedule
        self._ownership = ownership
        self._loads = loads = problem.list_loads(strategy)
        count = schedule.micro_batch_count
        self._factors, self._count = fold_replicas(loads, hardware.speeds, count, max_visit_count)
        self._stages = [
            replace(stage, replicas=tuple(filter(self._factors.__contains__, stage.replicas)))
            for stage in strategy.stages
        ]
        self._traffic = traffic = StepTraffic(problem, strategy, loads, ownership, count)
        totals = traffic.sum_usage()
        self._tables = {
            kind: FlowTable(problem, traffic, kind, totals, self._count_events(kind))
            for kind in traffic.usages
        }
        self._executors: dict[Nodes, Executor] = {}

    def _count_events(self, kind: FlowKind) -> list[int]:
        if kind == FlowKind.STORE:
            return [len(self._factors)]
        return [self._count if kind < FlowKind.FETCH else len(s.replicas) for s in self._stages]

    def run(self, spans: list[Span] | None = None) -> Simulation:
        """Simulate from one AdamW update to the next. Add its tasks and flows to any `spans`."""
        hardware = self._hardware
        loop = self._run_events(spans)
        for kind in (FlowKind.ACTIVATIONS, FlowKind.ACTIVATION_GRADIENTS):
            if kind in self._tables:
                self._traffic.usages[kind] *= np.array(loop.remote_counts)[:, None] / self._count
        busy_seconds = self._traffic.sum_usage()
        task_seconds = np.zeros(len(hardware))
        for load in self._loads:
            speeds = load.get_replica_speeds(hardware.speeds)
            seconds = self._schedule.micro_batch_count * load.costs.compute_seconds / speeds.sum()
            nodes = np.array(load.stage.replicas)
            task_seconds[nodes] += seconds * np.outer(speeds, load.rank_shares)
        task_seconds /= hardware.speeds
        element_seconds = get_update_seconds(self._problem, 1)
        update_seconds = self._ownership.elements * element_seconds / hardware.speeds
        level_seconds = hardware.get_round_trip_seconds(range(len(hardware)))
        serial_seconds = (level_seconds + 2 * rates.MESSAGE_SECONDS) * log2(len(hardware))
        serial_seconds += update_seconds.max() + rates.STEP_SECONDS
        core_seconds = task_seconds + busy_seconds[Resource.CORES]
        executor_seconds = max(loop.executor_seconds, self._get_collision_seconds(core_seconds))
        executor_seconds += self._get_drift_seconds(core_seconds)
        store_seconds = max(loop.store_seconds, busy_seconds.max()) + rates.COMMIT_SECONDS
        ends = serial_seconds + np.array([max(executor_seconds, store_seconds), executor_seconds])
        return Simulation(ends.item(0), ends.item(1), busy_seconds, task_seconds, update_seconds)

    def _run_events(self, spans: list[Span] | None) -> EventLoop:
        schedule = self._schedule
        replicas = list(map(self._build_replicas, range(len(self._loads))))
        by_node = defaultdict[int, list[Executor]](list)
        for nodes, executor in self._executors.items():
            for node in nodes:
                by_node[node].append(executor)
        for nodes, executor in self._executors.items():
            others = (other for node in nodes for other in by_node[node] if other is not executor)
            executor.neighbors = list(dict.fromkeys(others))
        slot_counts = [
            list(compress(counts, map(self._factors.get, load.stage.replicas)))
            for counts, load in zip(schedule.slot_counts, self._loads, strict=True)
        ]
        slice_counts = np.ones(schedule.micro_batch_count, np.int64)
        for index, count in enumerate(schedule.forward_slice_counts[: len(slice_counts)]):
            slice_counts[index] = len(list_row_slices(self._tokens, count))
        kept = (2 * np.arange(self._count) + 1) * len(slice_counts) // (2 * self._count)
        loop = EventLoop(replicas, slot_counts, slice_counts[kept].tolist(), spans)
        loop.run()
        effort = self._problem.effort
        effort.add(Operation.SIMULATE_EVENT, loop.event_count + 10 * sum(map(len, replicas)))
        effort.add(Operation.PREPARE_NODE, len(replicas) * len(self._hardware))
        return loop

    def _build_replicas(self, index: int) -> list[Replica]:
        load = self._loads[index]
        stage = self._stages[index]
        is_last = index + 1 == len(self._stages)
        following = stage if is_last else self._stages[index + 1]
        speeds = load._replace(stage=stage).get_replica_speeds(self._hardware.speeds)
        speeds /= 1 + compute_expected_rise(load.rank_shares, self._hardware.speed_deviation)
        seconds = np.array(load.costs[:3]) + 1e-9
        lap_count = sum(other.replicas[0] == stage.replicas[0] for other in self._stages)
        part_count = min(ceil(_MAX_PART_COUNT / lap_count), round(load.costs.parameter_count))
        if not (stage.defer_weight_gradients and load.costs.weight_gradient_seconds):
            seconds = np.array([seconds[0], seconds[1:].sum(), 0.0])
            part_count = 0
        can_slice = stage.width == 1 and stage.resident_weights and not is_last
        slice_seconds = seconds[0] * rates.OVERHEAD_ROWS / self._tokens
        members = chain(*stage.replicas, *following.replicas)
        round_trip = self._hardware.get_round_trip_seconds(members)
        preferred = list_preferred_replicas(stage, following)
        replicas: list[Replica] = []
        for nodes, speed in zip(stage.replicas, speeds.tolist(), strict=True):
            speed *= self._factors[nodes]
            executor = self._get_executor(load, nodes)
            executor.replicas[index] = replica = Replica(
                index,
                len(replicas),
                executor,
                (seconds / speed).tolist(),
                float(slice_seconds / speed) if can_slice else None,
                part_count,
                load.costs.merged_seconds / speed,
                self._list_flows(index, nodes),
                round_trip,
                preferred[len(replicas)],
            )
            replicas.append(replica)
        return replicas

    def _get_executor(self, load: StageLoad, nodes: Nodes) -> Executor:
        if nodes not in self._executors:
            schedule = self._schedule
            policy = TaskPolicy(schedule.weight_gradient_batch_size, schedule.is_breadth_first)
            count = count_workspaces(load.stage, schedule.workspace_count)
            store = self._tables[FlowKind.STORE].get_flow(0, nodes)
            self._executors[nodes] = Executor(nodes, policy, count, store)
        return self._executors[nodes]

    def _list_flows(self, index: int, nodes: Nodes) -> list[Flow | None]:
        """Return a flow of each kind, and then the replica's part in the previous stage's two."""
        costs = self._loads[index].costs
        round_trip = self._hardware.get_round_trip_seconds(nodes) + 2 * rates.MESSAGE_SECONDS
        # Two shards that are not resident are under way at a time.
        round_counts = (0, costs.round_count / 2, costs.parameter_count / 2, 1.5)
        flows: list[Flow | None] = []
        kinds = list(FlowKind)[: FlowKind.STORE]
        for stage, kind in [*((index, k) for k in kinds), *((index - 1, k) for k in kinds[:2])]:
            table = self._tables.get(kind)
            scale = 1 / self._factors[nodes] if kind < FlowKind.FETCH else 1.0
            if table and kind < FlowKind.FORWARD_RANKS:  # One rank may send or receive it all.
                forward_bytes, backward_bytes, _, rank_bytes = self._loads[stage].outbound
                width = min(len(nodes), self._loads[stage].stage.width)
                scale *= max(1.0, width * rank_bytes / max(1.0, forward_bytes + backward_bytes))
            if flow := table.get_flow(stage, nodes, scale) if table else None:
                least_seconds = flow.least_seconds + round_counts[kind // 2] * round_trip
                flow = flow._replace(least_seconds=least_seconds)
            flows.append(flow)
        return flows

    def _get_collision_seconds(self, core_seconds: Floats) -> float:
        """A group's stages route independently, so some replica gets a task more than its share."""
        seconds = 0.0
        for stages, replicas in list_groups(self._loads).items():
            if len(stages) > 1 and len(nodes := np.array(replicas)) > 1:
                longest = max(self._loads[stage].costs.compute_seconds for stage in stages)
                used_count = min(len(nodes), self._schedule.micro_batch_count)
                share = core_seconds[nodes].mean(axis=1).sum() / used_count
                seconds = max(seconds, share + longest / self._hardware.speeds[nodes].mean())
        return seconds

    def _get_drift_seconds(self, core_seconds: Floats) -> float:
        """Return the expected waits for the slowest group, and for the slowest last backlog."""
        deviation = self._hardware.speed_deviation
        groups = list(map(np.array, list_groups(self._loads).values()))
        seconds = np.array([core_seconds[nodes].max(axis=1).mean() for nodes in groups])
        size = sum(map(len, groups)) / len(groups)
        backlogs = [executor.final_backlog_seconds for executor in self._executors.values()]
        backlog_rise = compute_expected_rise(np.resize(backlogs, sum(map(len, groups))), deviation)
        return compute_expected_rise(seconds, deviation / size**0.5) + backlog_rise * (1 - 1 / size)
