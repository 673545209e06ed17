"""The last tier of the search: candidates are lowered, checked exactly and simulated."""

from collections.abc import Iterator, Mapping, Sequence, Sized
from itertools import accumulate
from typing import NamedTuple

from soapstone.planner.assembly import Assembler, Assembly
from soapstone.planner.cost.estimator import blend_bound
from soapstone.planner.memory.fit import DoesNotFitError, build_fit_error
from soapstone.planner.problem import Problem
from soapstone.planner.search.enumeration import (
    Candidate,
    get_memory_penalty,
    get_penalty,
    select_distinct_shapes,
)
from soapstone.planner.simulator.step import Simulation, simulate_step
from soapstone.spec.plan import Strategy

_CLOSE_RATIO = 1.25
"""A candidate whose estimate exceeds the best simulated time by more than this is skipped."""

_MIN_EFFORT, _MAX_EFFORT = 0.2, 8.0
_MAX_FINALIST_COUNT = 15
_MAX_FAILURE_COUNT = 4
_MAX_OVERESTIMATE_RATIO = 1.5
"""A required candidate whose estimated memory ratio exceeds this is not assembled."""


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
    return (
        0.005 + lowering + tasks + len(problem.chunk_sizes) * (1e-4 + len(problem.hardware) * 1e-6)
    )


def get_effort_budget(best: Candidate, ideal_seconds: float = 0.0) -> float:
    """Return the effort for each tier: half a step, so that short jobs start at once.

    It is less if `best` is so close to `ideal_seconds` that three steps could not repay it.
    """
    seconds = best.estimate.step_seconds
    return min(_MAX_EFFORT, max(_MIN_EFFORT, min(seconds / 2, 3 * (seconds - ideal_seconds))))


def list_baseline_finalists(problem: Problem, candidates: Sequence[Candidate]) -> list[Candidate]:
    """Return the variants of a baseline that are simulated: the best, and its best other shapes."""
    shapes, effort = select_distinct_shapes(candidates), get_effort_budget(candidates[0]) / 2
    totals = accumulate(get_effort(problem, candidate) for candidate in shapes)
    return shapes[: max(1, sum(total <= effort for total in totals))]


def select_baseline(problem: Problem, candidates: Sequence[Candidate]) -> Finalist:
    """Return the fastest variant of a baseline, or raise InputError if none fits."""
    return select_finalist(
        problem, candidates, 0.0, {}, list_baseline_finalists(problem, candidates)
    )


def select_finalist(
    problem: Problem,
    candidates: Sequence[Candidate],
    effort_budget: float,
    previous_owners: Mapping[int, int],
    required: Sequence[Candidate] = (),
    baselines: Sequence[Sequence[Candidate]] = (),
) -> Finalist:
    """Simulate `candidates` in order while `effort_budget` lasts, and return the fastest.

    The budget does not apply until one fits, nor to those of `required` whose estimate is close to
    the best one's, nor to the first variant that fits of each of `baselines`. If nothing fits,
    raise InputError.
    """
    finalists = _FinalistSet(problem, previous_owners)
    for candidate in iterate_fit_attempts(candidates, finalists.errors):
        finalists.add_candidate(candidate)
        if finalists.best is not None:
            break
    for candidate in required:
        if finalists.may_improve(candidate):
            finalists.add_candidate(candidate)
    for variants in baselines:
        finalists.add_first_fitting(variants)
    if finalists.best is None:
        raise build_fit_error(problem, finalists.errors)
    for candidate in candidates[:_MAX_FINALIST_COUNT]:
        is_affordable = finalists.effort + get_effort(problem, candidate) <= effort_budget
        if is_affordable and candidate.cost < finalists.best.cost * _CLOSE_RATIO:
            finalists.add_candidate(candidate)
    return finalists.best.finalist


def iterate_fit_attempts(candidates: Sequence[Candidate], errors: Sized) -> Iterator[Candidate]:
    """Yield the candidates to assemble until one fits. The caller adds each failure to `errors`."""
    yield from (candidate for candidate in candidates if _may_fit(candidate, len(errors)))
    yield min(candidates, key=lambda candidate: candidate.estimate.memory_ratio)


class _Result(NamedTuple):
    cost: float
    finalist: Finalist


class _FinalistSet:
    """Simulates candidates, each at most once, and keeps the best."""

    def __init__(self, problem: Problem, previous_owners: Mapping[int, int]) -> None:
        self._problem, self._previous_owners = problem, previous_owners
        self._tried: set[Strategy] = set()
        self._unfit: set[Strategy] = set()
        self.best: _Result | None = None
        self.errors: list[DoesNotFitError] = []
        self.effort = 0.0

    def may_improve(self, candidate: Candidate) -> bool:
        """Judge `candidate` without the penalty for its estimated memory, which may be too high."""
        if candidate.estimate.memory_ratio > _MAX_OVERESTIMATE_RATIO:
            return False
        is_cheap = get_effort(self._problem, candidate) <= _MAX_EFFORT / 8
        cost = candidate.cost / get_memory_penalty(candidate.estimate)
        return self.best is None or cost < self.best.cost * (_CLOSE_RATIO if is_cheap else 1.0)

    def add_first_fitting(self, variants: Sequence[Candidate]) -> None:
        """Try the `variants` of a baseline in the order in which `select_baseline` does."""
        failures: list[Candidate] = []
        for candidate in iterate_fit_attempts(variants, failures):
            if self.may_improve(candidate):
                self.add_candidate(candidate)
            if candidate.strategy not in self._unfit:
                return
            failures.append(candidate)

    def add_candidate(self, candidate: Candidate) -> None:
        if candidate.strategy in self._tried:
            return
        self._tried.add(candidate.strategy)
        self.effort += get_effort(self._problem, candidate)
        try:
            finalist = simulate_strategy(self._problem, candidate.strategy, self._previous_owners)
        except DoesNotFitError as error:
            self._unfit.add(candidate.strategy)
            self.errors.append(error.with_traceback(None))
            return
        cost = blend_bound(finalist.simulation.executor_seconds, finalist.simulation.step_seconds)
        cost *= get_penalty(
            candidate.strategy, self._problem.hardware, candidate.estimate.task_count
        )
        if self.best is None or cost < self.best.cost:
            self.best = _Result(cost, finalist)


def _may_fit(candidate: Candidate, failure_count: int) -> bool:
    """Each failure demands a wider margin of the next attempt."""
    max_ratio = 1.1 - 0.1 * failure_count
    return failure_count < _MAX_FAILURE_COUNT and candidate.estimate.memory_ratio < max_ratio
