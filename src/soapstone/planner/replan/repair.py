"""A quick change of the previous plan to the nodes that there are now."""

from collections.abc import Iterator
from itertools import accumulate, pairwise
from math import ceil
from typing import Literal, NamedTuple

from msgspec.structs import replace

from soapstone.planner.assembly import Assembler, Assembly
from soapstone.planner.memory.fit import DoesNotFitError, build_fit_error
from soapstone.planner.problem import Problem
from soapstone.planner.replan.regrouping import Groups, Regrouper
from soapstone.planner.search.descent import Descent
from soapstone.planner.search.enumeration import (
    BaselineName,
    Candidate,
    Enumerator,
    select_distinct_shapes,
    sort_candidates,
)
from soapstone.planner.search.finalists import Finalist, iterate_fit_attempts
from soapstone.planner.search.moves import SetExchange
from soapstone.spec.plan import Plan, Strategy

_TOLERATED_SLOWDOWN, _TOLERATED_LARGE_SLOWDOWN = 1.1, 1.5
"""A repair within this factor of what the node count allows is not compared with other shapes.
The comparison takes seconds beyond _LARGE_NODE_COUNT nodes."""

_LARGE_NODE_COUNT = 64
_RANKED_SHAPE_COUNT = 4

_RESHAPE_PENALTY = 1.05
"""A new shape either moves the state or sends more than its estimate assumes."""


class Repair(NamedTuple):
    """An assembled strategy, and its step time: the estimator's times `estimate_scale`."""

    assembly: Assembly
    step_seconds: float
    estimate_scale: float


def compute_estimate_scale(problem: Problem, finalist: Finalist) -> float:
    """Return the simulated step time over the estimated one. It depends mostly on the shape."""
    enumerator = Enumerator(problem)
    candidate = enumerator.evaluate_strategy(finalist.assembly.strategy)
    estimate = Descent(problem, enumerator).rank_candidate(candidate).estimate
    return finalist.simulation.step_seconds / estimate.step_seconds


def list_remaining_owners(problem: Problem, previous: Plan) -> dict[int, int]:
    """Return the new index of each chunk's previous owner, if that node remains."""
    indices = _map_nodes(problem, previous)
    owners = enumerate(previous.list_owners())
    return {chunk: indices[owner] for chunk, owner in owners if owner in indices}


def repair_plan(
    problem: Problem, previous: Plan, strategy_name: BaselineName | Literal["search"]
) -> Repair:
    """Return the best estimated candidate that fits, or raise InputError.

    Nothing is simulated: that would take two thirds of the time (journal/recovery.md).
    """
    enumerator, owners = Enumerator(problem), list_remaining_owners(problem, previous)
    reshapes: list[Candidate] = []
    if strategy_name == "search":
        candidates, reshapes = _list_candidates(problem, enumerator, previous)
    else:
        candidates = _list_baselines(problem, enumerator, strategy_name)
    # In a large cluster, few owners would compute with their chunks, which can double the step.
    unowned = {c.strategy for c in reshapes if len(problem.hardware) > _LARGE_NODE_COUNT}
    errors: dict[Strategy, DoesNotFitError] = {}
    for candidate in iterate_fit_attempts(sort_candidates([*reshapes, *candidates]), errors):
        if candidate.strategy not in errors:
            try:
                kept_owners = {} if candidate.strategy in unowned else owners
                assembly = Assembler(problem, candidate.strategy).assemble(kept_owners)
                scale = 1.0 if candidate in reshapes else previous.estimate_scale
                return Repair(assembly, scale * candidate.estimate.step_seconds, scale)
            except DoesNotFitError as error:
                errors[candidate.strategy] = error.with_traceback(None)
    raise build_fit_error(problem, errors.values())


def _list_baselines(
    problem: Problem, enumerator: Enumerator, name: BaselineName
) -> list[Candidate]:
    """Leave out fully sharded replicas that would not lower the busiest one's sample count.

    The estimator cannot decide this, because it assumes that only replicas own chunks.
    """
    job = problem.job
    if name != "fsdp" or job.data.packing != "concatenate":
        return enumerator.list_baseline(name)
    max_sample_count = ceil(job.global_batch_size / len(problem.hardware))
    return enumerator.list_baseline(name, ceil(job.global_batch_size / max_sample_count))


def _list_candidates(
    problem: Problem, enumerator: Enumerator, previous: Plan
) -> tuple[list[Candidate], list[Candidate]]:
    """Return regrouped variants of `previous`, and the regular strategies that compete with them.

    Those are listed only if every variant is much slower than the node count allows.
    """
    exchange = SetExchange(previous.strategy.gradient_exchange, problem.hardware)
    regrouper = Regrouper(
        enumerator, exchange.apply(previous.strategy), _map_nodes(problem, previous)
    )
    rank_candidate = Descent(problem, enumerator).rank_candidate
    repairs = sort_candidates(
        rank_candidate(enumerator.evaluate_strategy(strategy))
        for groups in regrouper.list_groupings()
        for strategy in _list_cuts(problem, enumerator, regrouper.strategy, groups)
    )
    node_count = len(problem.hardware)
    intact_seconds = rank_candidate(regrouper.evaluate_intact()).estimate.step_seconds
    expected_seconds = intact_seconds * previous.node_count / node_count
    if repairs and not _needs_reshape(repairs[0], expected_seconds, node_count):
        return repairs, []
    regular = enumerator.list_regular()
    ranked = map(rank_candidate, select_distinct_shapes(regular)[:_RANKED_SHAPE_COUNT])
    return repairs, [c._replace(cost=c.cost * _RESHAPE_PENALTY) for c in (*regular, *ranked)]


def _needs_reshape(candidate: Candidate, expected_seconds: float, node_count: int) -> bool:
    estimate = candidate.estimate
    factor = _TOLERATED_SLOWDOWN if node_count <= _LARGE_NODE_COUNT else _TOLERATED_LARGE_SLOWDOWN
    return estimate.step_seconds > factor * expected_seconds or estimate.memory_ratio > 0.95


def _map_nodes(problem: Problem, previous: Plan) -> dict[int, int]:
    indices = {node.name: index for index, node in enumerate(problem.hardware.nodes)}
    return {old: indices[name] for old, name in enumerate(previous.nodes) if name in indices}


def _list_cuts(
    problem: Problem, enumerator: Enumerator, strategy: Strategy, groups: Groups
) -> Iterator[Strategy]:
    """Yield `strategy` on the new `groups` with its old cuts, and with cuts for their speeds."""
    stages = [
        replace(s, replicas=groups[s.replicas]) for s in strategy.stages if groups[s.replicas]
    ]
    if len(stages) == len(strategy.stages):
        yield replace(strategy, stages=tuple(stages))
    if stages and len({stage.width for stage in strategy.stages}) == 1:
        tokens = strategy.micro_batch_tokens
        splits = tuple(split for stage in strategy.stages for split in stage.splits)
        costs = problem.costs.list_operator_costs(0, splits, tokens)
        prefix = list(accumulate((sum(cost[:3]) for cost in costs), initial=0.0))
        cuts = enumerator.builder.cut_stages([stage.replicas for stage in stages], prefix, tokens)
        parts = zip(stages, pairwise(cuts), strict=True)
        recut = tuple(replace(stage, splits=splits[start:stop]) for stage, (start, stop) in parts)
        yield replace(strategy, stages=recut)
