"""A quick change of the previous plan to the nodes that there are now."""

from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import suppress
from itertools import chain, islice, pairwise, product
from math import inf

from msgspec.structs import replace

from soapstone.planner.cost.hardware import Replicas
from soapstone.planner.memory.slots import infer_policy
from soapstone.planner.problem import Problem
from soapstone.planner.search.constraints import satisfies_constraints
from soapstone.planner.search.cuts import StageCutter
from soapstone.planner.search.evaluation import Evaluator, Finalist
from soapstone.planner.search.search import Search
from soapstone.planner.search.shapes import order_nodes, set_exchange
from soapstone.planner.simulator.folding import Nodes, list_groups
from soapstone.spec.errors import InputError
from soapstone.spec.plan import Plan, Strategy

LARGE_NODE_COUNT = 64
"""Beyond this, few owners would compute with their chunks in a new shape, so all state moves."""

_TOLERATED_SLOWDOWN = 1.1
"""A search follows a repair that is this much farther from the lower bound than the previous plan.
Its result must gain the square root of that."""

_MAX_SEARCH_SECONDS = 3.0

_Groups = dict[tuple[int, ...], list[Nodes]]
"""Replicas, by the stages that they run."""


def list_remaining_owners(problem: Problem, previous: Plan) -> dict[int, int]:
    """Return the new index of each chunk's previous owner, if that node remains."""
    indices = _map_nodes(problem, previous)
    owners = enumerate(previous.list_owners())
    return {chunk: indices[owner] for chunk, owner in owners if owner in indices}


def repair_plan(problem: Problem, previous: Plan) -> Finalist:
    """Return `previous` on the present nodes, or a new shape if that is much faster."""
    owners = list_remaining_owners(problem, previous)
    evaluator = Evaluator(problem, owners)
    policies = [infer_policy(previous.strategy.stages, previous.schedule)]
    if problem.is_weak_owner.any() and not problem.is_weak_owner[list(owners.values())].any():
        policies.append(policies[0]._replace(has_weak_owners=False))
    repairs = [s for s in _list_repairs(problem, previous) if satisfies_constraints(problem, s)]
    for strategy, policy in product(repairs, policies):
        evaluator.evaluate_strategy(strategy, policy)
    repaired = None
    with suppress(InputError):
        repaired = evaluator.assemble_best() if repairs else None
    search = Search(problem, 0, owners if len(problem.hardware) <= LARGE_NODE_COUNT else {})
    seconds = min(evaluator.best_cost, _MAX_SEARCH_SECONDS, len(problem.hardware) / 16)
    if not repaired:
        return search.run(min(seconds, search.lower_bound_seconds))
    previous_seconds = previous.predicted.step_seconds
    previous_distance = previous_seconds / (previous.predicted.lower_bound_seconds or inf)
    distance = repaired.simulation.step_seconds / search.lower_bound_seconds
    if distance <= _TOLERATED_SLOWDOWN * max(1, previous_distance):
        return repaired
    searched = search.run(seconds)
    ratio = repaired.simulation.step_seconds / searched.simulation.step_seconds
    return searched if ratio**2 > _TOLERATED_SLOWDOWN else repaired


def _map_nodes(problem: Problem, previous: Plan) -> dict[int, int]:
    indices = {node.name: index for index, node in enumerate(problem.hardware.nodes)}
    return {old: indices[name] for old, name in enumerate(previous.nodes) if name in indices}


def _list_repairs(problem: Problem, previous: Plan) -> Iterator[Strategy]:
    """Yield the previous strategy on new groups, with its old cuts and with cuts for those."""
    exchange = previous.strategy.gradient_exchange
    strategy = set_exchange(previous.strategy, exchange, problem.hardware)
    loads = problem.list_loads(strategy)
    group_seconds = Counter[Replicas]()
    for load in loads:
        group_seconds[load.stage.replicas] += round(1e9 * load.costs.compute_seconds) + 1
    splits = tuple(split for stage in strategy.stages for split in stage.splits)
    tokens = strategy.micro_batch_tokens
    indices = _map_nodes(problem, previous)
    intact = _regroup_nodes(problem, list_groups(loads), indices, 0, False).values()
    counts = [sum(map(len, chain(*intact))), min(previous.node_count, len(problem.hardware))]
    for node_count, may_donate in product(sorted({*counts, len(problem.hardware)}), (False, True)):
        groups = _regroup_nodes(problem, list_groups(loads), indices, node_count, may_donate)
        stages = []
        drafts = []
        rows = problem.get_costs(tokens).list_costs(0, splits)
        for index, (stage, _, costs, *_) in enumerate(loads):
            if replicas := tuple(nodes for key in groups if index in key for nodes in groups[key]):
                stages.append(replace(stage, replicas=replicas))
                share = (1e9 * costs.compute_seconds + 1) / group_seconds[stage.replicas]
                drafts.append((replicas, share))
        if len(stages) == len(loads):
            yield replace(strategy, stages=tuple(stages))
        # A head on replicas of its own, or on all, stays a stage by itself.
        head_count = int(len(stages) == len(loads) > 1 and len(stages[-1].splits) == 1)
        body = stages[: len(stages) - head_count]
        widths = {stage.width for stage in strategy.stages[: len(loads) - head_count]}
        if body and len(widths) == 1 and stages != list(strategy.stages):
            parts = range(len(splits) - head_count), drafts[: len(body)]
            cutter = StageCutter(problem, tokens, rows, *parts, body[0].resident_accumulators)
            spans = zip(body, pairwise(cutter.find_cuts()), strict=True)
            recut = [replace(stage, splits=splits[start:stop]) for stage, (start, stop) in spans]
            yield replace(strategy, stages=(*recut, *stages[len(body) :]))


def _regroup_nodes(
    problem: Problem, old: _Groups, indices: Mapping[int, int], node_count: int, may_donate: bool
) -> _Groups:
    """Keep the replicas whose nodes remain, and form new ones for the groups that lost the most.

    With `may_donate`, groups give up replicas until all have lost about equal parts. A node that
    was in several groups stays in the first.
    """
    groups: _Groups = {}
    used: set[int] = set()
    for key, replicas in old.items():
        whole = (tuple(map(indices.__getitem__, r)) for r in replicas if indices.keys() >= set(r))
        groups[key] = [nodes for nodes in whole if used.isdisjoint(nodes)]
        used.update(*groups[key])
    widths = {key: len(replicas[0]) for key, replicas in old.items()}
    sizes = {key: 0 if may_donate else len(groups[key]) for key in old}
    free_count = node_count - sum(sizes[key] * widths[key] for key in old)
    while fitting := [key for key in old if widths[key] <= free_count]:
        key = min(fitting, key=lambda key: (sizes[key] / len(old[key]), -len(groups[key])))
        sizes[key] += 1
        free_count -= widths[key]
    used = {node for key in old for nodes in groups[key][: sizes[key]] for node in nodes}
    others = [node for node in order_nodes(problem.hardware).tolist() if node not in used]
    by_speed = sorted(others, key=problem.hardware.speeds.__getitem__, reverse=True)
    free = filter(set(by_speed[: node_count - free_count - len(used)]).__contains__, others)
    for key, size in sizes.items():
        added = [tuple(islice(free, widths[key])) for _ in range(len(groups[key]), size)]
        groups[key] = groups[key][:size] + added
    return groups
