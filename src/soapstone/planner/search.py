"""The tiered search: enumeration, MCMC refinement and simulation of the finalists."""

import math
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
from soapstone.planner.moves import SetExchange, list_exchange_names
from soapstone.planner.problem import Problem
from soapstone.planner.proposer import Proposer
from soapstone.spec.plan import Strategy

_CHAIN_COUNT = 3
_CLOSE_RATIO = 1.15
_MIN_GAIN = 0.98
"""A refined strategy is simulated first only below this ratio to the best regular estimate."""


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
    visited = sort_candidates(
        candidate
        for start in shapes[:_CHAIN_COUNT]
        for candidate in refine_candidate(problem, enumerator, start, proposal_count, random)
    )
    # A walk exploits the estimator's errors, so regular strategies keep every second position.
    refined = [
        c for c in select_distinct_shapes(visited) if c.cost < _CLOSE_RATIO * visited[0].cost
    ]
    rounds = (
        [shapes, refined] if refined[0].cost > _MIN_GAIN * shapes[0].cost else [refined, shapes]
    )
    finalists = dict.fromkeys(filter(None, chain(*zip_longest(*rounds), regular)))
    return select_finalist(problem, list(finalists), effort, {}, required=baselines)


def refine_candidate(
    problem: Problem, enumerator: Enumerator, start: Candidate, proposal_count: int, random: Random
) -> list[Candidate]:
    """Return the strategies that a Metropolis walk from `start` visits, best first."""
    max_task_count, visited = max(MAX_TASK_COUNT, start.estimate.task_count), []

    def get_cost(strategy: Strategy) -> float:
        candidate = enumerator.evaluate_strategy(strategy)
        if candidate.estimate.task_count > max_task_count:
            return math.inf
        visited.append(candidate)
        return candidate.cost

    propose = Proposer(problem, enumerator.builder).propose_strategy
    search_mcmc(start.strategy, propose, get_cost, proposal_count, random)
    return sort_candidates(visited)


def _list_relayed(
    problem: Problem, enumerator: Enumerator, candidates: list[Candidate]
) -> Iterable[Candidate]:
    """Yield the relayed variants of the best candidates that gain from it."""
    for name in list_exchange_names(problem.hardware)[1:]:
        move = SetExchange(name, problem.hardware)
        for candidate in candidates[:100]:
            relayed = enumerator.evaluate_strategy(move.apply(candidate.strategy))
            if relayed.cost < candidate.cost:
                yield relayed
