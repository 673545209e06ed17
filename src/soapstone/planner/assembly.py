"""The completion of a strategy: its schedule, its owners and the exact memory of each node."""

from collections.abc import Mapping
from dataclasses import dataclass
from math import ceil

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from soapstone.planner.cost.stage_profile import PhaseProfile
from soapstone.planner.memory.batches import estimate_token_bytes
from soapstone.planner.memory.budget import MemoryBudget
from soapstone.planner.memory.fit import DoesNotFitError, check_activations, find_excess
from soapstone.planner.memory.slots import (
    SlotCounts,
    SlotDemand,
    balance_shares,
    choose_lane_count,
    count_backward_sliced,
    count_sliced,
)
from soapstone.planner.problem import Problem
from soapstone.planner.workload import get_fill, get_micro_batch_count, get_step_tokens
from soapstone.program.instructions import Pool
from soapstone.program.lowering import Lowering, lower_strategy
from soapstone.program.slicing import find_sliceable_phases
from soapstone.program.slots import TaskLayout, count_lanes, get_slot_bytes
from soapstone.spec.plan import Phase, Schedule, Slicing, Strategy

_SPARE_FRACTIONS = (1.0, 0.7, 0.0)
"""The parts of the spare memory that successive attempts give to slots."""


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

    @property
    def task_seconds(self) -> float:
        """The time of the busiest node's tasks, if each stage's replicas end together."""
        count = self.schedule.micro_batch_count
        seconds = np.zeros(len(self.memory_bytes))
        for stage, row in zip(self.strategy.stages, self.schedule.micro_batch_seconds, strict=True):
            seconds[np.ravel(stage.replicas)] += count / sum(1 / value for value in row)
        return float(seconds.max())


class Assembler:
    """Lowers one strategy, and completes it within the nodes' limits.

    Pass the `schedule` that `restore` or `measure` will get, since its slices need templates.
    """

    def __init__(
        self, problem: Problem, strategy: Strategy, schedule: Schedule | None = None
    ) -> None:
        self._problem = problem
        self._strategy = strategy
        job = problem.job
        check_activations(problem, strategy)
        self._count = get_micro_batch_count(job, strategy.micro_batch_tokens)
        groups = {stage.replicas for stage in strategy.stages}
        self._replica_count = len(set().union(*groups))
        has_laps = len(strategy.stages) >= 2 * len(groups)
        phases = find_sliceable_phases(job, problem.graph, strategy)
        forward_count = count_sliced(self._count, self._replica_count, has_laps)
        backward_count = count_backward_sliced(self._count, self._replica_count)
        forward_count = max(forward_count, backward_count * (Slicing.INPUT_GRADIENT in phases))
        self._slices = schedule or Schedule(
            self._count,
            sliced_count=forward_count * (Slicing.FORWARD in phases),
            backward_sliced_count=backward_count * (Slicing.INPUT_GRADIENT in phases),
        )
        self._slicings = replace(self._slices, micro_batch_count=self._count).list_slicings()
        self._lowerings = [
            lower_strategy(job, problem.graph, strategy, mode, slicings=self._slicings)
            for mode in job.list_modes()
        ]
        fill = get_fill(job, strategy.micro_batch_tokens)
        self._profiles = [
            [PhaseProfile(templates, stage, phase, fill) for phase in Phase]
            for stage, templates in enumerate(self._lowerings[0].templates)
        ]
        self._memory = MemoryBudget(problem, self._lowerings)
        self._demands = balance_shares(
            [self._build_demand(stage) for stage in range(len(strategy.stages))],
            len(problem.hardware),
        )
        self._micro_batch_seconds = tuple(
            tuple(float(f"{seconds:.4g}") for seconds in demand.task_seconds)
            for demand in self._demands
        )

    def assemble(
        self, previous_owners: Mapping[int, int], max_lane_count: int | None = None
    ) -> Assembly:
        """Choose a schedule and owners. Raise DoesNotFitError if even the smallest do not fit."""
        stages = self._strategy.stages
        least_slots = tuple((1,) * len(stage.replicas) for stage in stages)
        max_lane_count = max_lane_count or choose_lane_count(self._count, self._replica_count)
        is_sliced = self._slices.backward_sliced_count > 0
        errors = []
        for lane_count in range(max(count_lanes(stages, max_lane_count).values()), 0, -1):
            least = replace(
                self._slices,
                slots=least_slots,
                micro_batch_seconds=self._micro_batch_seconds,
                lane_count=lane_count,
            )
            counts = SlotCounts(self._demands, len(self._problem.hardware), lane_count)
            spare, first_owners = self._memory.measure_spare_bytes(
                counts, self._measure_tasks(least), previous_owners, is_sliced
            )
            kept_owners = dict(enumerate(first_owners)) if is_sliced else previous_owners
            for slots in dict.fromkeys(counts.list_counts(spare * f) for f in _SPARE_FRACTIONS):
                task_bytes = self._measure_tasks(schedule := replace(least, slots=slots))
                # A slow replica has few slots, and would get all chunks that the others gave up.
                owners = self._memory.choose_owners(task_bytes, kept_owners)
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
        """Return the needs of a given schedule and owners, for this job and these nodes."""
        seconds = self._micro_batch_seconds
        schedule = replace(schedule, micro_batch_count=self._count, micro_batch_seconds=seconds)
        return self._build_assembly(schedule, self._measure_tasks(schedule), owners)

    def _build_demand(self, stage: int) -> SlotDemand:
        """Return the stage's task times, with the CPU time of its transfers to other stages."""
        hardware = self._problem.hardware
        options = self._strategy.stages[stage]
        profiles = self._profiles[stage]
        sent_bytes = sum(
            size for p in profiles for t in p.outbound.values() for size, _ in t.values()
        )
        seconds = np.array(
            [[p.get_seconds(hardware, nodes) for p in profiles] for nodes in options.replicas]
        )
        leaders = [hardware.nodes[nodes[0]] for nodes in options.replicas]
        byte_seconds = np.array(
            [node.network_cpu_seconds_per_gb / node.cores / 1e9 for node in leaders]
        )
        task_seconds = seconds.sum(axis=1) + 2 * sent_bytes / options.width * byte_seconds
        shares = self._count / task_seconds / (1 / task_seconds).sum()
        transfer_seconds = (
            sent_bytes / options.width * hardware.nic_byte_seconds[options.replicas[0][0]]
        )
        path_seconds = seconds[:, :2].sum(axis=1) @ shares / self._count
        ranks = [
            self._lowerings[0].select_variants(stage, rank, self._slicings)
            for rank in range(options.width)
        ]
        return SlotDemand(
            np.array(options.replicas),
            np.array([max(map(get_slot_bytes, variants)) for variants in ranks]),
            shares,
            task_seconds,
            path_seconds + transfer_seconds + 2 * hardware.round_trip_seconds,
            max(template.pool_bytes[Pool.GRADIENT_FRAME] for template in ranks[0]),
        )

    def _find_excess(self, assembly: Assembly) -> DoesNotFitError | None:
        return find_excess(self._problem.hardware, assembly.memory_bytes, assembly.disk_bytes)

    def _measure_tasks(self, schedule: Schedule) -> NDArray[np.int64]:
        """Return each node's memory for its slots and lanes, and for their tokens."""
        job = self._problem.job
        lowering = self._lowerings[0]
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
