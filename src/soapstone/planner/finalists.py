"""The last tier of the search: candidates are lowered, checked exactly and simulated."""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from soapstone.planner.assembly import Assembler, Assembly, DoesNotFitError
from soapstone.planner.enumeration import IDLE_NODE_PENALTY, Candidate, count_nodes
from soapstone.planner.problem import Problem
from soapstone.planner.simulator import simulate_step
from soapstone.spec.errors import InputError
from soapstone.spec.plan import Strategy
from soapstone.spec.units import format_bytes

_MAX_ESTIMATE_RATIO = 1.3
"""A candidate whose estimate exceeds the best one's by more than this is not simulated."""

_MAX_FAILURE_COUNT = 4


class Finalist(NamedTuple):
    """An assembled strategy and its simulated step time."""

    assembly: Assembly
    step_seconds: float


def simulate_strategy(
    problem: Problem, strategy: Strategy, previous_owners: Mapping[int, int]
) -> Finalist:
    """Assemble and simulate `strategy`. Raise DoesNotFitError if it exceeds a limit."""
    assembly = Assembler(problem, strategy).assemble(previous_owners)
    return Finalist(assembly, simulate_step(problem, assembly).step_seconds)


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
) -> Finalist:
    """Simulate `candidates` in order while `effort_budget` lasts, and return the fastest.

    The first one that fits is simulated whatever the budget. If none fits, raise InputError.
    """
    best: tuple[float, Candidate, Finalist] | None = None
    errors: list[DoesNotFitError] = []
    for candidate in candidates:
        effort = get_effort(problem, candidate)
        if best and (effort > effort_budget or candidate.cost > _MAX_ESTIMATE_RATIO * best[1].cost):
            continue
        if errors and not best and not _may_fit_better(candidate, errors):
            continue
        effort_budget -= effort
        try:
            finalist = simulate_strategy(problem, candidate.strategy, previous_owners)
        except DoesNotFitError as error:
            errors.append(error)
            continue
        is_partial = count_nodes(candidate.strategy) < len(problem.hardware)
        cost = finalist.step_seconds * (IDLE_NODE_PENALTY if is_partial else 1)
        if best is None or cost < best[0]:
            best = (cost, candidate, finalist)
    if best:
        return best[2]
    leanest = min(candidates, key=lambda candidate: candidate.estimate.memory_ratio)
    try:
        return simulate_strategy(problem, leanest.strategy, previous_owners)
    except DoesNotFitError as error:
        raise build_fit_error(problem, [*errors, error]) from None


def _may_fit_better(candidate: Candidate, errors: Sequence[DoesNotFitError]) -> bool:
    """Each failure demands a wider margin of the next attempt."""
    margin = 1 - 0.07 * (len(errors) - 1)
    return len(errors) < _MAX_FAILURE_COUNT and candidate.estimate.memory_ratio < margin


def build_fit_error(problem: Problem, errors: Iterable[DoesNotFitError]) -> InputError:
    """Return the error for the user, with the figures of the plan that came closest."""
    nodes, closest = problem.hardware.nodes, min(errors, key=lambda error: error.ratio)
    total = format_bytes(sum(node.memory_bytes for node in nodes))
    return InputError(
        f"job {problem.job.name!r} ({problem.graph.parameter_count:,} parameters) does not fit on "
        f"{len(nodes)} nodes with {total} of memory in all: in the closest plan, {closest}. "
        "Use more nodes or larger ones"
    )
