"""The completion of a strategy: its schedule, its owners and the exact memory of each node."""

from collections.abc import Mapping
from dataclasses import dataclass
from math import ceil

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from soapstone.planner.cost.stage_profile import PhaseProfile
from soapstone.planner.cost.task_times import list_stage_timings
from soapstone.planner.memory.batches import estimate_token_bytes
from soapstone.planner.memory.budget import MemoryBudget
from soapstone.planner.memory.fit import DoesNotFitError, check_activations, find_excess
from soapstone.planner.problem import Problem
from soapstone.planner.workload import get_fill, get_micro_batch_count, get_step_tokens
from soapstone.program.lowering import Lowering, lower_strategy
from soapstone.program.schedule import assign_routes
from soapstone.program.slots import TaskLayout, count_lanes
from soapstone.spec.plan import Phase, Schedule, Strategy

_LANE_COUNT = 2
_SLICED_PER_NODE = 0.5
"""So many micro-batches enter a pipeline before all its nodes have a backlog."""


@dataclass(frozen=True)
class Assembly:
    """A runnable strategy, with `profiles[stage][phase]` and each node's needs."""

    lowering: Lowering
    schedule: Schedule
    profiles: list[list[PhaseProfile]]
    owners: list[int]
    owned_elements: list[int]
    memory_bytes: list[int]
    disk_bytes: list[int]

    @property
    def strategy(self) -> Strategy:
        """The strategy that was assembled."""
        return self.lowering.strategy


class Assembler:
    """Lowers one strategy, and completes it within the nodes' limits."""

    def __init__(self, problem: Problem, strategy: Strategy) -> None:
        self._problem, self._strategy, job = problem, strategy, problem.job
        check_activations(problem, strategy)
        self._lowerings = [
            lower_strategy(job, problem.graph, strategy, mode, may_slice=True)
            for mode in job.list_modes()
        ]
        fill = get_fill(job, strategy.micro_batch_tokens)
        self._profiles = [
            [PhaseProfile(templates, stage, phase, fill) for phase in Phase]
            for stage, templates in enumerate(self._lowerings[0].templates)
        ]
        self._memory = MemoryBudget(problem, self._lowerings)
        self._timings = list_stage_timings(problem.hardware, strategy.stages, self._profiles)
        self._micro_batch_seconds = tuple(
            tuple(float(f"{sum(phases):.4g}") for phases in timing.task_seconds)
            for timing in self._timings
        )

    def assemble(self, previous_owners: Mapping[int, int]) -> Assembly:
        """Choose a schedule and owners. Raise DoesNotFitError if even the smallest do not fit."""
        stages = self._strategy.stages
        count = get_micro_batch_count(self._problem.job, self._strategy.micro_batch_tokens)
        routes = assign_routes(stages, self._timings, count)
        least_slots = tuple((1,) * len(stage.replicas) for stage in stages)
        may_overlap = count > 1 and max(count_lanes(stages, _LANE_COUNT).values()) > 1
        node_count = sum(map(bool, self._lowerings[0].roles.values()))
        sliced_count = min(count, ceil(_SLICED_PER_NODE * node_count))
        sliced_count *= bool(self._lowerings[0].sliced_templates)
        errors = []
        for lane_count in (_LANE_COUNT, 1) if may_overlap else (1,):
            least = Schedule(
                count, least_slots, self._micro_batch_seconds, lane_count, sliced_count
            )
            least_bytes = self._measure_tasks(least)
            for slots in self._memory.list_limits(
                self._timings, routes, least_bytes, previous_owners, lane_count
            ):
                task_bytes = self._measure_tasks(schedule := replace(least, slots=slots))
                owners = self._memory.choose_owners(task_bytes, previous_owners)
                assembly = self._build_assembly(schedule, task_bytes, owners)
                if not (error := self._find_excess(assembly)):
                    return assembly
                errors.append(error)
        raise errors[-1]

    def restore(self, schedule: Schedule, owners: list[int]) -> Assembly:
        """Measure a given schedule and owners, with fewer slots if they do not fit.

        Raise DoesNotFitError if one slot in each stage does not fit either.
        """
        while error := self._find_excess(assembly := self.measure(schedule, owners)):
            slots = tuple(tuple(max(1, 7 * n // 8) for n in row) for row in schedule.slots)
            if slots == schedule.slots:
                raise error
            schedule = replace(schedule, slots=slots)
        return assembly

    def measure(self, schedule: Schedule, owners: list[int]) -> Assembly:
        """Return the needs of a given schedule and owners, and the speeds of these nodes."""
        schedule = replace(schedule, micro_batch_seconds=self._micro_batch_seconds)
        return self._build_assembly(schedule, self._measure_tasks(schedule), owners)

    def _find_excess(self, assembly: Assembly) -> DoesNotFitError | None:
        return find_excess(self._problem.hardware, assembly.memory_bytes, assembly.disk_bytes)

    def _measure_tasks(self, schedule: Schedule) -> NDArray[np.int64]:
        """Return each node's memory for its slots and lanes, and for their tokens."""
        job, lowering = self._problem.job, self._lowerings[0]
        lane_counts = count_lanes(self._strategy.stages, schedule.lane_count)
        run_count = ceil(round(self._problem.largest_step.token_count / get_step_tokens(job), 6))
        sizes = []
        for node in range(len(self._problem.hardware)):
            layout = TaskLayout(self._lowerings, schedule, lane_counts, node)
            # A node can take over the micro-batches of its stages' other replicas.
            piece_count = sum(len(item.pieces) for item in lowering.get_templates(node).values())
            piece_count *= run_count * schedule.micro_batch_count
            slot_count = sum(map(len, layout.slots.values()))
            budget_tokens = self._strategy.micro_batch_tokens
            token_bytes = estimate_token_bytes(job, budget_tokens, slot_count, piece_count)
            sizes.append(layout.size_bytes + token_bytes)
        return np.array(sizes)

    def _build_assembly(
        self, schedule: Schedule, task_bytes: NDArray[np.int64], owners: list[int]
    ) -> Assembly:
        elements = [0] * len(task_bytes)
        for owner, size in zip(owners, self._problem.chunk_sizes, strict=True):
            elements[owner] += size
        memory_bytes = self._memory.measure_nodes(task_bytes, owners)
        disk_bytes = [count * self._problem.disk_bytes_per_element for count in elements]
        lowering = self._lowerings[0]
        return Assembly(
            lowering, schedule, self._profiles, owners, elements, memory_bytes, disk_bytes
        )
