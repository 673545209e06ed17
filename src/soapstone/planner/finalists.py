"""The last tier of the search: candidates are lowered, checked exactly and simulated."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from soapstone.planner.assembly import Assembler, Assembly
from soapstone.planner.enumeration import IDLE_NODE_PENALTY, Candidate, count_nodes
from soapstone.planner.fit import DoesNotFitError, build_fit_error
from soapstone.planner.problem import Problem
from soapstone.planner.simulator import Simulation, simulate_step
from soapstone.spec.plan import Strategy

_MAX_ESTIMATE_RATIO = 1.3
"""A candidate whose estimate exceeds the best one's by more than this is not simulated."""

_REQUIRED_ESTIMATE_RATIO = 1.1
_MAX_FINALIST_COUNT = 15
_MAX_FAILURE_COUNT = 4


class Finalist(NamedTuple):
    """An assembled strategy and its simulated step."""

    assembly: Assembly
    simulation: Simulation


def simulate_strategy(
    problem: Problem, strategy: Strategy, previous_owners: Mapping[int, int]
) -> Finalist:
    """Assemble and simulate `strategy`. Raise DoesNotFitError if it exceeds a limit."""
    assembly = Assembler(problem, strategy).assemble(previous_owners)
    return Finalist(assembly, simulate_step(problem, assembly))


def get_effort(problem: Problem, candidate: Candidate) -> float:
    """Return about how many seconds `simulate_strategy` takes, from counts alone.

    Budgets use this instead of a clock, so that the same inputs always give the same plan.
    """
    stages = candidate.strategy.stages
    lowering = sum(len(s.splits) * s.width * (2 + s.width) * 1.2e-4 for s in stages)
    width = max(stage.width for stage in stages)
    tasks = candidate.estimate.task_count * (4e-5 + 2.5e-5 * width)
    return 0.01 + lowering + tasks + len(problem.hardware) * len(problem.chunk_sizes) * 2e-6


def select_finalist(
    problem: Problem,
    candidates: Sequence[Candidate],
    effort_budget: float,
    previous_owners: Mapping[int, int],
    required: Sequence[Candidate] = (),
) -> Finalist:
    """Simulate `candidates` in order while `effort_budget` lasts, and return the fastest.

    The budget does not apply until one fits, nor to those of `required` whose estimate is close to
    the best one's. If nothing fits, raise InputError.
    """
    results: dict[Strategy, tuple[float, float, Finalist]] = {}
    errors: dict[Strategy, DoesNotFitError] = {}

    def simulate_candidate(candidate: Candidate) -> None:
        if candidate.strategy in results or candidate.strategy in errors:
            return
        nonlocal effort_budget
        effort_budget -= get_effort(problem, candidate)
        try:
            finalist = simulate_strategy(problem, candidate.strategy, previous_owners)
        except DoesNotFitError as error:
            errors[candidate.strategy] = error
        else:
            is_partial = count_nodes(candidate.strategy) < len(problem.hardware)
            cost = finalist.simulation.step_seconds * (IDLE_NODE_PENALTY if is_partial else 1)
            results[candidate.strategy] = (cost, candidate.cost, finalist)

    for candidate in candidates:
        if not results and _may_fit(candidate, len(errors)):
            simulate_candidate(candidate)
    if not results:
        simulate_candidate(min(candidates, key=lambda candidate: candidate.estimate.memory_ratio))
    if not results:
        raise build_fit_error(problem, errors.values())
    (first_cost, first_estimate, _), *_ = results.values()
    for candidate in required:
        if candidate.cost < _REQUIRED_ESTIMATE_RATIO * max(first_cost, first_estimate):
            simulate_candidate(candidate)
    for candidate in candidates[:_MAX_FINALIST_COUNT]:
        is_close = candidate.cost < _MAX_ESTIMATE_RATIO * first_estimate
        if is_close and get_effort(problem, candidate) <= effort_budget:
            simulate_candidate(candidate)
    return min(results.values(), key=lambda result: result[0])[2]


def _may_fit(candidate: Candidate, failure_count: int) -> bool:
    """Each failure demands a wider margin of the next attempt."""
    max_ratio = 1.1 - 0.1 * failure_count
    return failure_count < _MAX_FAILURE_COUNT and candidate.estimate.memory_ratio < max_ratio
