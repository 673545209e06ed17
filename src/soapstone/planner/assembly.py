"""The completion of a strategy: its schedule, its owners and the exact memory of each node."""

from collections.abc import Mapping
from dataclasses import dataclass
from math import ceil

import numpy as np
from numpy.typing import NDArray

from soapstone.planner.cost.stage_profile import PhaseProfile
from soapstone.planner.cost.task_times import list_stage_timings
from soapstone.planner.memory.batches import estimate_token_bytes
from soapstone.planner.memory.budget import MemoryBudget
from soapstone.planner.memory.fit import check_activations, find_excess
from soapstone.planner.problem import Problem
from soapstone.planner.workload import get_fill, get_micro_batch_count, get_step_tokens
from soapstone.program.lowering import lower_strategy
from soapstone.program.node_program import NodeProgram, Program
from soapstone.program.schedule import assign_routes, order_tasks
from soapstone.spec.plan import Phase, Schedule, Strategy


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
        self._problem, self._strategy, job = problem, strategy, problem.job
        check_activations(problem, strategy)
        self._lowerings = [
            lower_strategy(job, problem.graph, strategy, mode) for mode in job.list_modes()
        ]
        fill = get_fill(job, strategy.micro_batch_tokens)
        self._profiles = [
            [PhaseProfile(templates, stage, phase, fill) for phase in Phase]
            for stage, templates in enumerate(self._lowerings[0].templates)
        ]
        self._memory = MemoryBudget(problem, self._lowerings)

    def assemble(self, previous_owners: Mapping[int, int]) -> Assembly:
        """Choose a schedule and owners. Raise DoesNotFitError if even the smallest do not fit."""
        stages, hardware = self._strategy.stages, self._problem.hardware
        timings = list_stage_timings(hardware, stages, self._profiles)
        count = get_micro_batch_count(self._problem.job, self._strategy.micro_batch_tokens)
        routes = assign_routes(stages, timings, count)
        errors = []
        for limits in self._memory.list_limits(timings, routes, previous_owners):
            schedule = Schedule(routes, order_tasks(stages, timings, routes, limits))
            program, node_programs, task_bytes = self._expand_nodes(schedule)
            owners = self._memory.choose_owners(task_bytes, previous_owners)
            assembly = self._measure(program, node_programs, task_bytes, owners)
            if not (error := find_excess(hardware, assembly.memory_bytes, assembly.disk_bytes)):
                return assembly
            errors.append(error)
        raise errors[-1]

    def restore(self, schedule: Schedule, owners: list[int]) -> Assembly:
        """Measure a given schedule and owners. Raise DoesNotFitError if they do not fit."""
        assembly = self._measure(*self._expand_nodes(schedule), owners)
        if error := find_excess(self._problem.hardware, assembly.memory_bytes, assembly.disk_bytes):
            raise error
        return assembly

    def _expand_nodes(
        self, schedule: Schedule
    ) -> tuple[Program, list[NodeProgram], NDArray[np.int64]]:
        """Return the training programs, and each node's memory for its tasks and their tokens."""
        programs = [Program(lowering, schedule) for lowering in self._lowerings]
        nodes = range(len(self._problem.hardware))
        expanded = [[program.expand_node(node) for node in nodes] for program in programs]
        task_bytes = np.max([[item.task_bytes for item in items] for items in expanded], axis=0)
        job, budget_tokens = self._problem.job, self._strategy.micro_batch_tokens
        run_count = ceil(round(self._problem.largest_step.token_count / get_step_tokens(job), 6))
        task_bytes += [
            estimate_token_bytes(job, budget_tokens, item.actions, run_count)
            for item in expanded[0]
        ]
        return programs[0], expanded[0], task_bytes

    def _measure(
        self,
        program: Program,
        node_programs: list[NodeProgram],
        task_bytes: NDArray[np.int64],
        owners: list[int],
    ) -> Assembly:
        elements = [0] * len(node_programs)
        for owner, size in zip(owners, self._problem.chunk_sizes, strict=True):
            elements[owner] += size
        memory_bytes = self._memory.measure_nodes(task_bytes, owners)
        disk_bytes = [count * self._problem.disk_bytes_per_element for count in elements]
        return Assembly(
            program, node_programs, self._profiles, owners, elements, memory_bytes, disk_bytes
        )
