"""The simulation of candidates, and the exact completion of the best one that fits."""

from collections.abc import Hashable, Mapping
from itertools import chain
from math import inf, log
from typing import NamedTuple

from soapstone.planner.assembly import Assembler, Assembly
from soapstone.planner.cost import rates
from soapstone.planner.effort import Operation
from soapstone.planner.memory.estimate import PASS_BYTES, estimate_memory
from soapstone.planner.memory.fit import DoesNotFitError, build_fit_error
from soapstone.planner.memory.slots import Policy, choose_schedule, list_policy_changes
from soapstone.planner.memory.templates import MAX_LOWERED_BYTES, estimate_lowered_bytes
from soapstone.planner.problem import Problem
from soapstone.planner.simulator.step import MAX_VISIT_COUNT, Simulation, StepSimulator
from soapstone.planner.workload import get_micro_batch_count
from soapstone.spec.errors import InputError
from soapstone.spec.plan import Schedule, Strategy

TIE_FRACTION = 0.002
"""Each feature that makes a plan less robust must gain this part of a step."""

_COARSE_VISIT_COUNT = 2000

_FEW_MICRO_BATCHES = 16
"""With fewer, a node's stages rarely interleave as well as simulated (journal/layer-search.md)."""


class Candidate(NamedTuple):
    """`cost` is `step_seconds` with penalties, or infinite if `memory_ratio` exceeds 1."""

    cost: float
    memory_ratio: float
    strategy: Strategy
    policy: Policy
    step_seconds: float


class Finalist(NamedTuple):
    """An assembled strategy and its simulated step."""

    assembly: Assembly
    simulation: Simulation


def count_nodes(strategy: Strategy) -> int:
    """Return the number of nodes that are in any replica."""
    groups = {stage.replicas for stage in strategy.stages}
    return len({node for replicas in groups for replica in replicas for node in replica})


def simulate_assembly(problem: Problem, assembly: Assembly) -> Finalist:
    """Return `assembly` with its simulated step."""
    simulator = StepSimulator(problem, assembly.strategy, assembly.schedule, assembly.ownership)
    return Finalist(assembly, simulator.run())


def get_cost(
    problem: Problem, strategy: Strategy, schedule: Schedule, simulation: Simulation
) -> float:
    """Return the step time, with penalties that give near-ties to plain data parallelism."""
    stages = strategy.stages
    penalty_count = sum(
        [
            count_nodes(strategy) < len(problem.hardware),
            len(stages) > 1 or stages[0].width > 1,
            not all(stage.resident_weights and stage.resident_accumulators for stage in stages),
        ]
    )
    # If a disk was measured too slow, the plan that computes faster is the faster one.
    seconds = simulation.step_seconds + TIE_FRACTION * simulation.executor_seconds
    seconds += TIE_FRACTION * float(simulation.task_seconds.mean())  # No needless recomputation.
    visit_count = len(stages) * schedule.micro_batch_count
    seconds *= 1 + TIE_FRACTION * (penalty_count + log(visit_count) / 2)
    lap_count = len(stages) / len({stage.replicas[0] for stage in stages})
    sensitivity = 1 / 2 + _FEW_MICRO_BATCHES / schedule.micro_batch_count
    seconds *= 1 + sensitivity * problem.hardware.speed_deviation * log(lap_count)
    seconds *= max(1, estimate_lowered_bytes(problem, strategy) / MAX_LOWERED_BYTES)
    return seconds + penalty_count * rates.STEP_SECONDS / 2


def estimate_assembly_seconds(problem: Problem, strategy: Strategy) -> tuple[float, float]:
    """Return the effort of assembling `strategy`, and about that of its final simulation."""
    chunk_bytes = 3 * PASS_BYTES * len(problem.chunk_sizes)
    size_bytes = estimate_lowered_bytes(problem, strategy) + chunk_bytes
    count = get_micro_batch_count(problem.job, strategy.micro_batch_tokens)
    event_count = 12 * min(MAX_VISIT_COUNT, count * len(strategy.stages))
    return size_bytes * Operation.LOWER_BYTE.value, event_count * Operation.SIMULATE_EVENT.value


def _classify_strategy(strategy: Strategy) -> Hashable:
    """Folding hides the waits of run-time routing, which grow with a node's stage count."""
    nodes = strategy.stages[0].replicas[0]
    return len(nodes), sum(stage.replicas[0] == nodes for stage in strategy.stages).bit_length()


class Evaluator:
    """Simulates each candidate on few replicas. Finalists are lowered, and simulated on more."""

    def __init__(self, problem: Problem, previous_owners: Mapping[int, int] | None = None) -> None:
        self._problem = problem
        self._previous_owners = previous_owners or {}
        self._candidates: dict[Hashable, Candidate] = {}
        self._pending: list[Candidate] = []
        self._cost_ratios: dict[Hashable, float] = {}
        self._errors: list[DoesNotFitError] = []
        self._finalist: Finalist | None = None
        self._finalist_cost = inf
        self.best_cost = inf

    @property
    def best(self) -> Candidate:
        """The candidate of the least cost, or else the one that is closest to fitting."""
        return min(self._candidates.values(), key=lambda candidate: candidate[:2])

    @property
    def has_fit(self) -> bool:
        """Whether any candidate is estimated to fit."""
        return self.best_cost < inf

    @property
    def cost_limit(self) -> float:
        """No candidate above this can win, even if the best one's cost is as wrong as any was."""
        return min(self._finalist_cost, self.best_cost * max([1, *self._cost_ratios.values()]))

    def tune_policy(self, candidate: Candidate) -> None:
        """Evaluate the strategy of `candidate` with other policies, for as long as that gains."""
        _, _, strategy, policy, _ = candidate
        widths = {stage.width for stage in strategy.stages}
        counts = len(strategy.stages), len({stage.replicas for stage in strategy.stages})
        changes = (list_policy_changes(self._problem, policy, *counts, width) for width in widths)
        others = [self.evaluate_strategy(strategy, other) for _, other in chain(*changes)]
        if (best := min(others, key=lambda other: other.cost)).cost < candidate.cost:
            self.tune_policy(best)

    def evaluate_strategy(self, strategy: Strategy, policy: Policy) -> Candidate:
        """Return `strategy` with its cost, for estimated memory and owners."""
        problem = self._problem
        problem.effort.add(Operation.PREPARE_STAGE, 5 + len(strategy.stages))
        loads = problem.list_loads(strategy)
        ownership, spare_bytes, ratio = estimate_memory(problem, loads, policy)
        schedule = choose_schedule(problem, strategy.micro_batch_tokens, loads, policy, spare_bytes)
        key = strategy, schedule, policy.has_weak_owners
        if (candidate := self._candidates.get(key)) is None:
            candidate = Candidate(inf, ratio, strategy, policy, inf)
            if ratio <= 1:
                step = StepSimulator(problem, strategy, schedule, ownership, _COARSE_VISIT_COUNT)
                simulation = step.run()
                cost = get_cost(problem, strategy, schedule, simulation)
                candidate = candidate._replace(cost=cost, step_seconds=simulation.step_seconds)
            self._pending.append(candidate)
            self._candidates[key] = candidate
            self.best_cost = min(self.best_cost, candidate.cost)
        return candidate

    def find_promising(self, max_seconds: float) -> tuple[Candidate, float] | None:
        """Return the likeliest new finalist whose effort is within `max_seconds`, and that."""

        def predict_cost(candidate: Candidate) -> float:
            return candidate.cost * self._cost_ratios.get(_classify_strategy(candidate.strategy), 1)

        close = (c for c in self._pending if c.cost < self._finalist_cost)
        for candidate in sorted(close, key=predict_cost):
            seconds = sum(estimate_assembly_seconds(self._problem, candidate.strategy))
            if seconds <= max_seconds:
                return candidate, seconds
        return None

    def assemble_candidate(self, candidate: Candidate) -> None:
        """Make `candidate` a finalist. If it does not fit, discard those that seem as large."""
        problem = self._problem
        self._pending.remove(candidate)
        problem.effort.seconds += estimate_assembly_seconds(problem, candidate.strategy)[0]
        try:
            assembler = Assembler(problem, candidate.strategy)
            assembly = assembler.assemble(candidate.policy, self._previous_owners)
        except DoesNotFitError as error:
            self._errors.append(error.with_traceback(None))
            limit = candidate.memory_ratio / error.ratio
            self._pending = [other for other in self._pending if other.memory_ratio < limit]
            return
        finalist = simulate_assembly(problem, assembly)
        cost = get_cost(problem, candidate.strategy, assembly.schedule, finalist.simulation)
        self._cost_ratios[_classify_strategy(candidate.strategy)] = cost / candidate.cost
        if cost < self._finalist_cost:
            self._finalist = finalist
            self._finalist_cost = cost

    def assemble_best(self) -> Finalist:
        """Return the best finalist, after assembling until there is one, or raise InputError."""
        if not self._candidates:
            raise InputError(f"no strategy on {len(self._problem.hardware)} nodes satisfies [plan]")
        while self._finalist is None:
            if not self._pending:
                raise build_fit_error(self._problem, self._errors)
            self.assemble_candidate(min(self._pending, key=lambda candidate: candidate[:2]))
        return self._finalist
