"""The completion of a strategy: its schedule, its owners and the exact memory of each node."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from soapstone.graph.graph import Chunk
from soapstone.planner.fit import find_excess
from soapstone.planner.problem import Problem
from soapstone.planner.stage_profile import PhaseProfile
from soapstone.planner.task_times import list_stage_timings, list_useful_in_flight
from soapstone.planner.workload import get_disk_bytes_per_element, get_fill, get_micro_batch_count
from soapstone.program.arena_layout import ArenaLayout
from soapstone.program.instructions import Pool, Template
from soapstone.program.lowering import lower_strategy
from soapstone.program.node_program import NodeProgram, Program
from soapstone.program.ownership import OwnerLimits, assign_owners, list_chunk_users
from soapstone.program.schedule import (
    assign_routes,
    order_tasks,
)
from soapstone.spec.plan import Phase, Schedule, Strategy

_FRAME_POOLS = (Pool.FRAME, Pool.FORWARD_INBOX, Pool.GRADIENT_INBOX)
_RESERVED_FRACTION = 0.07
"""The part of a node's memory that is used to fit a plan, but never to speed it up."""

_MEMORY_FRACTIONS = (1.0, 0.75, 0.45, 0.0)
"""The parts of the free memory that successive attempts give to in-flight micro-batches."""


@dataclass(frozen=True)
class Assembly:
    """A runnable strategy, with `profiles[stage][phase]` and each node's program and needs."""

    program: Program
    node_programs: list[NodeProgram]
    profiles: list[list[PhaseProfile]]
    owners: list[int]
    owned_elements: list[int]
    memory_bytes: list[int]
    disk_bytes: list[int]

    @property
    def strategy(self) -> Strategy:
        """The strategy that was assembled."""
        return self.program.lowering.strategy


class Assembler:
    """Lowers one strategy, and completes it within the nodes' limits."""

    def __init__(self, problem: Problem, strategy: Strategy) -> None:
        self._problem, self._hardware, self._strategy = problem, problem.hardware, strategy
        job, graph = problem.job, problem.graph
        self._lowering = lower_strategy(job, graph, strategy)
        self._validation = lower_strategy(job, graph, strategy, False) if job.validation else None
        fill = get_fill(job, strategy.micro_batch_tokens)
        self._profiles = [
            [PhaseProfile(templates, stage, phase, fill) for phase in Phase]
            for stage, templates in enumerate(self._lowering.templates)
        ]
        self._templates: list[dict[int, Template]] = [{} for _ in range(len(self._hardware))]
        for index, stage in enumerate(strategy.stages):
            for replica in stage.replicas:
                for node, template in zip(replica, self._lowering.templates[index], strict=True):
                    self._templates[node][index] = template
        keys = [tuple(templates.values()) for templates in self._templates]
        sizes = {key: ArenaLayout(graph, key, 0, []).size_bytes for key in set(keys)}
        limits = map(self._hardware.get_arena_limit, range(len(keys)))
        self._free_bytes = np.array([n - sizes[key] for n, key in zip(limits, keys, strict=True)])

    def assemble(self, previous_owners: Mapping[int, int]) -> Assembly:
        """Choose a schedule and owners. Raise DoesNotFitError if even the leanest do not fit."""
        stages, problem = self._strategy.stages, self._problem
        timings = list_stage_timings(self._hardware, stages, self._profiles)
        count = get_micro_batch_count(problem.job, self._strategy.micro_batch_tokens)
        routes = assign_routes(stages, timings, count)
        useful = list_useful_in_flight(stages, timings, routes)
        users = list_chunk_users(problem.graph, self._lowering, len(self._hardware))

        def choose_owners(task_bytes: Sequence[int]) -> list[int]:
            limits = _get_owner_limits(problem, self._free_bytes - task_bytes)
            return assign_owners(problem.chunk_sizes, users, limits, previous_owners)

        least_bytes = self._estimate_task_bytes([[1] * len(limits) for limits in useful])
        reserved_bytes = [
            int(node.memory_bytes * _RESERVED_FRACTION) for node in problem.hardware.nodes
        ]
        free_bytes = self._free_bytes - least_bytes - reserved_bytes
        for chunk, owner in enumerate(choose_owners(least_bytes)):
            free_bytes[owner] -= problem.chunk_sizes[chunk] * users[chunk].element_bytes[owner]
        attempts = [self._limit_in_flight(useful, free_bytes * f) for f in _MEMORY_FRACTIONS]
        for limits in dict.fromkeys(attempts):
            schedule = Schedule(routes, order_tasks(stages, timings, routes, limits))
            program, node_programs, task_bytes = self._expand_nodes(schedule)
            assembly = self._measure(program, node_programs, task_bytes, choose_owners(task_bytes))
            if (
                error := find_excess(self._hardware, assembly.memory_bytes, assembly.disk_bytes)
            ) is None:
                return assembly
        assert error is not None
        raise error

    def restore(self, schedule: Schedule, owners: list[int]) -> Assembly:
        """Measure a given schedule and owners. Raise DoesNotFitError if they do not fit."""
        assembly = self._measure(*self._expand_nodes(schedule), owners)
        if error := find_excess(self._hardware, assembly.memory_bytes, assembly.disk_bytes):
            raise error
        return assembly

    def _estimate_task_bytes(self, limits: Sequence[Sequence[int]]) -> list[int]:
        """Return about how much task memory each node needs with these in-flight limits."""
        totals = [
            max((template.pool_bytes[Pool.SCRATCH] for template in templates.values()), default=0)
            for templates in self._templates
        ]
        for index, stage in enumerate(self._strategy.stages):
            for replica, limit in zip(stage.replicas, limits[index], strict=True):
                for node in replica:
                    pools = self._templates[node][index].pool_bytes
                    totals[node] += limit * sum(pools[pool] for pool in _FRAME_POOLS)
                    totals[node] += pools[Pool.FORWARD_OUTBOX] + pools[Pool.GRADIENT_OUTBOX]
        return totals

    def _limit_in_flight(
        self, useful: list[list[int]], spare_bytes: Sequence[float]
    ) -> tuple[tuple[int, ...], ...]:
        """Scale the micro-batches beyond the first so that they take at most `spare_bytes`."""
        least = self._estimate_task_bytes([[1] * len(limits) for limits in useful])
        needed = np.maximum(1, np.array(self._estimate_task_bytes(useful)) - least)
        scales = np.clip(spare_bytes / needed, 0, 1).tolist()
        return tuple(
            tuple(
                1 + int((limit - 1) * min(scales[node] for node in replica))
                for replica, limit in zip(stage.replicas, limits, strict=True)
            )
            for stage, limits in zip(self._strategy.stages, useful, strict=True)
        )

    def _expand_nodes(self, schedule: Schedule) -> tuple[Program, list[NodeProgram], list[int]]:
        program, nodes = Program(self._lowering, schedule), range(len(self._hardware))
        node_programs = [program.expand_node(node) for node in nodes]
        task_bytes = [node_program.task_bytes for node_program in node_programs]
        if self._validation:
            validation = Program(self._validation, schedule)
            task_bytes = [max(task_bytes[n], validation.expand_node(n).task_bytes) for n in nodes]
        return program, node_programs, task_bytes

    def _measure(
        self,
        program: Program,
        node_programs: list[NodeProgram],
        task_bytes: list[int],
        owners: list[int],
    ) -> Assembly:
        graph, owned = self._problem.graph, defaultdict[int, list[Chunk]](list)
        for chunk, owner in zip(graph.chunks, owners, strict=True):
            owned[owner].append(chunk)
        nodes = range(len(self._hardware))
        memory_bytes = [
            ArenaLayout(graph, self._templates[n].values(), task_bytes[n], owned[n]).size_bytes
            + self._hardware.get_fixed_bytes(n)
            for n in nodes
        ]
        elements = [sum(chunk.region.element_count for chunk in owned[n]) for n in nodes]
        disk_bytes = [count * get_disk_bytes_per_element(self._problem.job) for count in elements]
        return Assembly(
            program, node_programs, self._profiles, owners, elements, memory_bytes, disk_bytes
        )


def _get_owner_limits(problem: Problem, free_bytes: np.ndarray) -> OwnerLimits:
    """An owner's speed is that of its slowest part, so a slow link or disk owns less."""
    hardware = problem.hardware
    disk_bytes = np.array([node.disk_bytes for node in hardware.nodes])
    rates = 1 / np.array([hardware.nic_byte_seconds, hardware.disk_byte_seconds]).T
    speeds = np.minimum(1.0, (rates / np.median(rates, axis=0)).min(axis=1) * 1.5)
    return OwnerLimits(free_bytes, disk_bytes // get_disk_bytes_per_element(problem.job), speeds)
