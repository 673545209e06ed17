"""The completion of a strategy: its schedule, its owners and the exact memory of each node."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from soapstone.graph.graph import Chunk
from soapstone.planner.cost.hardware import Floats, Replicas
from soapstone.planner.effort import Operation
from soapstone.planner.memory.estimate import Ownership, get_process_bytes
from soapstone.planner.memory.fit import check_limits
from soapstone.planner.memory.slots import RESERVED_FRACTION, Policy, choose_schedule
from soapstone.planner.memory.templates import lower_for_memory
from soapstone.planner.memory.twins import MAX_SPARE_FRACTION, TwinGroups, choose_twin_groups
from soapstone.planner.problem import Problem
from soapstone.planner.workload import get_lookup_table
from soapstone.program.arena_layout import ArenaLayout, list_mirror_bytes
from soapstone.program.ownership import OwnerLimits, assign_owners, list_chunk_users
from soapstone.program.task_memory import TaskMemory, get_slot_bytes, list_roles
from soapstone.spec.plan import Schedule, Strategy


@dataclass(frozen=True)
class Assembly:
    """A runnable strategy, with the owner of each chunk and the needs of each node."""

    strategy: Strategy
    schedule: Schedule
    owners: list[int]
    ownership: Ownership
    memory_bytes: list[int]
    disk_bytes: list[int]
    lowering_seconds: float  # Of a repair and a worker together.


class Assembler:
    """Lowers one strategy, and completes it within the nodes' limits."""

    def __init__(self, problem: Problem, strategy: Strategy) -> None:
        self._problem = problem
        self._strategy = strategy
        modes = [True, False] if problem.job.validation else [True]
        lowered = [lower_for_memory(problem, strategy, training) for training in modes]
        self._lowerings = [lowering for lowering, _ in lowered]
        self._program_bytes = sum(size for _, size in lowered)
        self._process_bytes = get_process_bytes(problem) + self._program_bytes
        self._roles = list_roles(strategy.stages, len(problem.hardware))
        self._loads = problem.list_loads(strategy)
        for index, load in enumerate(self._loads):
            templates = (t for lowering in self._lowerings for t in lowering.templates[index])
            self._loads[index] = load._replace(slot_bytes=max(map(get_slot_bytes, templates)))

    def assemble(self, policy: Policy, previous_owners: Mapping[int, int]) -> Assembly:
        """Choose a schedule and owners. Raise DoesNotFitError if even the smallest do not fit."""
        problem = self._problem
        hardware = problem.hardware
        tokens = self._strategy.micro_batch_tokens
        usable_bytes = hardware.memory_bytes * (1 - RESERVED_FRACTION)
        smallest = choose_schedule(problem, tokens, self._loads, policy, np.zeros(len(hardware)))
        limits = OwnerLimits(
            (usable_bytes - self._measure_nodes(smallest, [])).astype(np.int64),
            problem.get_owner_capacities(policy.has_weak_owners).astype(np.int64),
            problem.owner_weights,
        )
        users = list_chunk_users(problem.graph, self._lowerings[0], len(hardware))
        owners = assign_owners(problem.chunk_sizes, users, limits, previous_owners)
        spare_bytes = usable_bytes - self._measure_nodes(smallest, owners)
        twins = self._choose_twins(owners, MAX_SPARE_FRACTION * spare_bytes)
        spare_bytes -= twins.mirror_bytes
        schedule = choose_schedule(problem, tokens, self._loads, policy, spare_bytes)
        return self.restore(schedule, owners, twins)

    def restore(
        self, schedule: Schedule, owners: list[int], twins: TwinGroups | None = None
    ) -> Assembly:
        """Measure a given schedule and owners. Raise DoesNotFitError if they do not fit."""
        problem = self._problem
        used_bytes = self._measure_nodes(schedule, owners)
        twins = twins or self._choose_twins(owners, problem.hardware.memory_bytes - used_bytes)
        memory_bytes = (used_bytes + twins.mirror_bytes).astype(int).tolist()
        ownership = measure_ownership(problem, self._strategy, owners, twins.groups)
        disk_bytes = [int(count) * problem.disk_bytes_per_element for count in ownership.elements]
        check_limits(problem.hardware, memory_bytes, disk_bytes)
        seconds = 2 * self._program_bytes * Operation.LOWER_BYTE.value
        needs = memory_bytes, disk_bytes, seconds
        return Assembly(self._strategy, schedule, owners, ownership, *needs)

    def _group_chunks(self, owners: Sequence[int]) -> dict[int, list[Chunk]]:
        owned = defaultdict(list)
        for chunk, owner in zip(self._problem.graph.chunks, owners, strict=False):
            owned[owner].append(chunk)
        return owned

    def _choose_twins(self, owners: Sequence[int], spare_bytes: Floats) -> TwinGroups:
        owned = self._group_chunks(owners)

        def measure_mirror(nodes: list[int]) -> int:
            roles = self._roles[nodes[0]]
            templates = [self._lowerings[0].templates[role.stage][role.rank] for role in roles]
            return max(list_mirror_bytes(self._problem.graph, templates, (owned[n] for n in nodes)))

        spare_bytes = spare_bytes * np.isin(range(len(spare_bytes)), owners)
        return choose_twin_groups(self._problem, self._strategy.stages, spare_bytes, measure_mirror)

    def _measure_nodes(self, schedule: Schedule, owners: Sequence[int]) -> Floats:
        """Return each node's memory, with exactly the arena that its worker allocates."""
        graph = self._problem.graph
        owned = self._group_chunks(owners)
        arena_bytes = []
        for node, roles in enumerate(self._roles):
            memories = [TaskMemory(lowering, schedule, roles) for lowering in self._lowerings]
            task_bytes = max(memory.size_bytes for memory in memories)
            templates = memories[0].templates.values()
            arena_bytes.append(ArenaLayout(graph, templates, task_bytes, owned[node]).size_bytes)
        return self._process_bytes + np.array(arena_bytes)


def measure_ownership(
    problem: Problem, strategy: Strategy, owners: Sequence[int], twin_groups: Replicas
) -> Ownership:
    """Return how `owners` divide the parameters of each stage."""
    graph = problem.graph
    table = get_lookup_table(graph)
    counts = np.zeros((len(strategy.stages) + 1, len(problem.hardware)))
    stage_indices = (index for index, stage in enumerate(strategy.stages) for _ in stage.splits)
    for stage, operator in zip(stage_indices, graph.operators, strict=True):
        for parameter in operator.parameters:
            row = counts[-1 if parameter is table and not operator.inputs else stage]
            for chunk in graph.chunks_by_parameter[parameter]:
                row[owners[chunk.number]] += problem.chunk_sizes[chunk.number]
    elements = np.bincount(owners, problem.chunk_sizes, len(problem.hardware))
    fractions = counts / counts.sum(axis=1, keepdims=True).clip(1)
    return Ownership(elements.astype(np.float64), fractions, twin_groups)
