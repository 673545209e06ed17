"""The tiered search: enumeration, MCMC refinement and simulation of the finalists."""

from collections.abc import Iterable
from itertools import chain, zip_longest
from random import Random

from soapstone.planner.enumeration import (
    BASELINE_NAMES,
    MAX_TASK_COUNT,
    MAX_TENSOR_WIDTH,
    Candidate,
    Enumerator,
    select_distinct_shapes,
    sort_candidates,
)
from soapstone.planner.finalists import (
    Finalist,
    get_effort_budget,
    list_baseline_finalists,
    select_finalist,
)
from soapstone.planner.mcmc import search_mcmc
from soapstone.planner.moves import SetRacks
from soapstone.planner.problem import Problem
from soapstone.planner.proposer import Proposer
from soapstone.spec.plan import Strategy

_CHAIN_COUNT = 3
_FINALIST_COUNT = 12


def search_strategy(problem: Problem, random: Random) -> Finalist:
    """Return the fastest strategy found, or raise InputError if none fits."""
    enumerator = Enumerator(problem)
    is_small = len(problem.hardware) <= MAX_TENSOR_WIDTH
    names = [name for name in BASELINE_NAMES if is_small or name in ("data", "fsdp", "3d")]
    baselines = sort_candidates(
        candidate
        for name in names
        for candidate in list_baseline_finalists(problem, enumerator.list_baseline(name))
    )
    regular = sort_candidates([*enumerator.list_regular(), *baselines])
    regular = sort_candidates([*regular, *_list_relayed(problem, enumerator, regular)])
    effort = get_effort_budget(regular[0])
    shapes = select_distinct_shapes(regular)
    proposal_effort = 2e-4 * min(len(problem.hardware), 8) + 2e-6 * len(problem.graph.operators)
    proposal_count = int(effort / proposal_effort / _CHAIN_COUNT)
    refined = [
        refine_candidate(problem, enumerator, candidate, proposal_count, random)
        for candidate in shapes[:_CHAIN_COUNT]
    ]
    rounds = zip_longest(sort_candidates(refined), shapes[:_FINALIST_COUNT])
    finalists = [candidate for candidate in chain(*rounds) if candidate]
    return select_finalist(problem, [*finalists, *regular], effort, {}, required=baselines)


def refine_candidate(
    problem: Problem, enumerator: Enumerator, start: Candidate, proposal_count: int, random: Random
) -> Candidate:
    """Return the best strategy that a Metropolis walk from `start` visits."""
    max_task_count = max(MAX_TASK_COUNT, start.estimate.task_count)

    def get_cost(strategy: Strategy) -> float:
        candidate = enumerator.evaluate_strategy(strategy)
        return candidate.cost * (2 if candidate.estimate.task_count > max_task_count else 1)

    propose = Proposer(problem, enumerator.builder).propose_strategy
    costs = search_mcmc(start.strategy, propose, get_cost, proposal_count, random)
    return enumerator.evaluate_strategy(min(costs.items(), key=lambda item: item[1])[0])


def _list_relayed(
    problem: Problem, enumerator: Enumerator, candidates: list[Candidate]
) -> Iterable[Candidate]:
    """Yield the rack-aware variants of the best candidates that gain from it."""
    move = SetRacks(problem.hardware.list_rack_numbers())
    for candidate in candidates[:100] if problem.hardware.uplink_byte_seconds else ():
        if (relayed := enumerator.evaluate_strategy(move.apply(candidate.strategy))).cost < (
            candidate.cost
        ):
            yield relayed
