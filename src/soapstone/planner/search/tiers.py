"""The tiered search: enumeration, descent, MCMC refinement and simulation of the finalists."""

import math
from contextlib import suppress
from itertools import chain, zip_longest
from random import Random

from soapstone.planner.problem import Problem
from soapstone.planner.search.descent import Descent
from soapstone.planner.search.enumeration import (
    BASELINE_NAMES,
    MAX_TASK_COUNT,
    MAX_TENSOR_WIDTH,
    Candidate,
    Enumerator,
    select_distinct_shapes,
    sort_candidates,
)
from soapstone.planner.search.finalists import (
    Finalist,
    get_effort_budget,
    list_baseline_finalists,
    select_baseline,
    select_finalist,
)
from soapstone.planner.search.mcmc import search_mcmc
from soapstone.planner.search.proposer import Proposer
from soapstone.planner.search.unequal_shards import list_unequal_variants
from soapstone.spec.errors import InputError
from soapstone.spec.plan import Strategy

_CHAIN_COUNT = 3
_CLOSE_RATIO = 1.15
_DESCENT_FRACTION = 0.75
_LARGE_WALK_FRACTION = 0.2
"""Parts of a tier's effort. On large clusters the walks gain little (journal/search.md)."""


def search_strategy(problem: Problem, random: Random) -> Finalist:
    """Return the fastest strategy found, or raise InputError if none fits."""
    enumerator = Enumerator(problem)
    is_small = len(problem.hardware) <= MAX_TENSOR_WIDTH
    names = [name for name in BASELINE_NAMES if is_small or name in ("data", "fsdp", "3d")]
    variants = [enumerator.list_baseline(name) for name in names]
    baselines = sort_candidates(
        candidate for items in variants for candidate in list_baseline_finalists(problem, items)
    )
    regular = sort_candidates([*enumerator.list_regular(), *baselines])
    effort = get_effort_budget(regular[0], enumerator.get_ideal_seconds())
    descent = Descent(problem, enumerator)
    descent.descend(regular, _DESCENT_FRACTION * effort)
    starts = select_distinct_shapes(descent.list_ranked())[:_CHAIN_COUNT]
    refined = _refine_candidates(problem, enumerator, starts, effort, random)
    for candidate in refined[:_CHAIN_COUNT]:
        descent.rank_candidate(candidate)
    ranked = descent.list_ranked()
    # Each ranking has errors of its own, so the best of all three take turns.
    rounds = select_distinct_shapes(ranked), refined, ranked, select_distinct_shapes(regular)
    finalists: dict[Strategy, Candidate] = {}
    for candidate in filter(None, chain(*zip_longest(*rounds), regular)):
        finalists.setdefault(candidate.strategy, candidate)
    if is_small:
        baselines += list_unequal_variants(
            problem, enumerator, enumerator.list_baseline("tensor")[0]
        )
    try:
        return select_finalist(problem, list(finalists.values()), effort, {}, baselines, variants)
    except InputError:
        for name in BASELINE_NAMES:
            with suppress(InputError):
                return select_baseline(problem, enumerator.list_baseline(name))
        raise


def _refine_candidates(
    problem: Problem, enumerator: Enumerator, starts: list[Candidate], effort: float, random: Random
) -> list[Candidate]:
    """Return the best strategy of each good shape that walks from `starts` visit."""
    node_count = len(problem.hardware)
    proposal_effort = 2e-4 * min(node_count, 8) + 2e-6 * len(problem.graph.operators)
    effort *= _LARGE_WALK_FRACTION if node_count > MAX_TENSOR_WIDTH else 1.0
    proposal_count = int(effort / proposal_effort / len(starts))
    visited = sort_candidates(
        candidate
        for start in starts
        for candidate in refine_candidate(problem, enumerator, start, proposal_count, random)
    )
    return [c for c in select_distinct_shapes(visited) if c.cost < _CLOSE_RATIO * visited[0].cost]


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
