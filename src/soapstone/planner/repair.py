"""A quick change of the previous plan to the nodes that there are now."""

from collections.abc import Iterator, Mapping
from itertools import accumulate, pairwise
from math import ceil
from typing import Literal, NamedTuple

from msgspec.structs import replace

from soapstone.planner.assembly import Assembler, Assembly
from soapstone.planner.enumeration import BaselineName, Candidate, Enumerator, sort_candidates
from soapstone.planner.finalists import iterate_fit_attempts
from soapstone.planner.fit import DoesNotFitError, build_fit_error
from soapstone.planner.moves import SetExchange
from soapstone.planner.node_groups import Replicas
from soapstone.planner.problem import Problem
from soapstone.spec.plan import Plan, Strategy

_TOLERATED_SLOWDOWN, _TOLERATED_LARGE_SLOWDOWN = 1.1, 1.25
"""A repair within this factor of what the node count allows is not compared with other shapes.
The comparison takes seconds beyond _LARGE_NODE_COUNT nodes."""

_LARGE_NODE_COUNT = 64
_MAX_DONOR_COUNT = 4

_RESHAPE_PENALTY = 1.05
"""Owners stay where they are, so a new shape sends more than its estimate assumes."""


class Repair(NamedTuple):
    """An assembled strategy, and the estimator's step time for it."""

    assembly: Assembly
    step_seconds: float


def list_remaining_owners(problem: Problem, previous: Plan) -> dict[int, int]:
    """Return the new index of each chunk's previous owner, if that node remains."""
    indices = _map_nodes(problem, previous)
    owners = enumerate(previous.list_owners())
    return {chunk: indices[owner] for chunk, owner in owners if owner in indices}


def repair_plan(
    problem: Problem, previous: Plan, strategy_name: BaselineName | Literal["search"]
) -> Repair:
    """Return the best estimated candidate that fits, or raise InputError.

    Nothing is simulated: that would take three quarters of the time (journal/recovery.md).
    """
    enumerator, owners = Enumerator(problem), list_remaining_owners(problem, previous)
    if strategy_name == "search":
        candidates = _list_candidates(problem, enumerator, previous)
    else:
        candidates = _list_baselines(problem, enumerator, strategy_name)
    errors: dict[Strategy, DoesNotFitError] = {}
    for candidate in iterate_fit_attempts(candidates, errors):
        if candidate.strategy not in errors:
            try:
                assembly = Assembler(problem, candidate.strategy).assemble(owners)
                return Repair(assembly, candidate.estimate.step_seconds)
            except DoesNotFitError as error:
                errors[candidate.strategy] = error.with_traceback(None)
    raise build_fit_error(problem, errors.values())


def _list_baselines(
    problem: Problem, enumerator: Enumerator, name: BaselineName
) -> list[Candidate]:
    """Add variants without the replicas that would not lower the busiest one's sample count."""
    candidates = enumerator.list_baseline(name)
    sample_count, node_count = problem.job.global_batch_size, len(problem.hardware)
    replica_count = ceil(sample_count / ceil(sample_count / node_count))
    if name in ("data", "fsdp") and replica_count < min(node_count, sample_count):
        candidates += enumerator.list_baseline(name, replica_count)
    return sort_candidates(candidates)


def _list_candidates(problem: Problem, enumerator: Enumerator, previous: Plan) -> list[Candidate]:
    """Keep the surviving replicas, regroup the other nodes and move the stage cuts.

    If that is much slower than the node count allows, regular strategies compete with it.
    """
    repairs = sort_candidates(
        map(enumerator.evaluate_strategy, _list_repairs(problem, enumerator, previous))
    )
    expected = previous.predicted.step_seconds * previous.node_count / len(problem.hardware)
    if not repairs or _is_poor(repairs[0], expected, len(problem.hardware)):
        others = (c._replace(cost=c.cost * _RESHAPE_PENALTY) for c in enumerator.list_regular())
        repairs = sort_candidates([*others, *repairs])
    return repairs


def _is_poor(candidate: Candidate, expected_seconds: float, node_count: int) -> bool:
    estimate = candidate.estimate
    factor = _TOLERATED_SLOWDOWN if node_count <= _LARGE_NODE_COUNT else _TOLERATED_LARGE_SLOWDOWN
    return estimate.step_seconds > factor * expected_seconds or estimate.memory_ratio > 0.95


def _map_nodes(problem: Problem, previous: Plan) -> dict[int, int]:
    indices = {node.name: index for index, node in enumerate(problem.hardware.nodes)}
    return {old: indices[name] for old, name in enumerate(previous.nodes) if name in indices}


def _list_repairs(problem: Problem, enumerator: Enumerator, previous: Plan) -> Iterator[Strategy]:
    """Yield repairs with the surviving groups, and with one replica moved to the most reduced."""
    strategy = previous.strategy
    groups = _repair_groups(enumerator, strategy, _map_nodes(problem, previous))
    strategy = SetExchange(strategy.gradient_exchange, problem.hardware).apply(strategy)
    yield from _list_cuts(problem, enumerator, strategy, groups)
    reduced = min(groups, key=lambda old: len(groups[old]) / len(old))
    donors = [old for old in groups if len(groups[old]) > 1 and len(old[0]) == len(reduced[0])]
    for donor in donors[:_MAX_DONOR_COUNT] if len(groups[reduced]) < len(reduced) else ():
        if donor != reduced:
            moved = {donor: groups[donor][:-1], reduced: groups[reduced] + groups[donor][-1:]}
            yield from _list_cuts(problem, enumerator, strategy, groups | moved)


def _list_cuts(
    problem: Problem, enumerator: Enumerator, strategy: Strategy, groups: dict[Replicas, Replicas]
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


def _repair_groups(
    enumerator: Enumerator, strategy: Strategy, indices: Mapping[int, int]
) -> dict[Replicas, Replicas]:
    """Keep whole replicas, and give each new one to the group that has lost the largest part.

    A node that was in several groups, which the estimator does not model, stays in the first.
    """
    groups: dict[Replicas, Replicas] = {}
    used: set[int] = set()
    for old in dict.fromkeys(stage.replicas for stage in strategy.stages):
        whole = (tuple(indices[n] for n in nodes) for nodes in old if indices.keys() >= set(nodes))
        groups[old] = tuple(nodes for nodes in whole if used.isdisjoint(nodes))
        used.update(node for nodes in groups[old] for node in nodes)
    free = [node for node in enumerator.builder.node_order if node not in used]
    while fitting := [old for old in groups if len(old[0]) <= len(free)]:
        old = min(fitting, key=lambda old: (len(groups[old]) / len(old), -len(old)))
        groups[old] += (tuple(free[: len(old[0])]),)
        free = free[len(old[0]) :]
    return groups
