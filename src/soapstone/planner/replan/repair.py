"""A quick change of the previous plan to the nodes that there are now."""

from collections.abc import Iterator
from itertools import accumulate, islice, pairwise
from math import ceil, inf
from typing import NamedTuple

from msgspec.structs import replace

from soapstone.planner.assembly import Assembler, Assembly
from soapstone.planner.cost.node_groups import Replicas
from soapstone.planner.layout import Layout, Placement, RecomputationScope, Residency
from soapstone.planner.memory.fit import DoesNotFitError, build_fit_error
from soapstone.planner.memory.slots import count_backward_sliced
from soapstone.planner.problem import Problem
from soapstone.planner.search.candidates import Explorer
from soapstone.planner.search.cuts import Balance
from soapstone.planner.search.finalists import MIN_SEARCH_SECONDS, iterate_attempts
from soapstone.planner.search.shapes import LayoutBuilder, Shape
from soapstone.planner.search.space import SearchName
from soapstone.spec.plan import Plan, Stage

_MAX_SEARCH_SECONDS = 3.0
_TOLERATED_SLOWDOWN = 1.1
LARGE_NODE_COUNT = 64
"""On more nodes, even a short search takes many seconds, and rarely beats the previous stages."""

_RECUT_PENALTY, _RESHAPE_PENALTY = 1.02, 1.15
"""New cuts and new shapes either move the state or send more than their estimates assume."""


class Repair(NamedTuple):
    """An assembled strategy, and its step time: the estimator's times `estimate_scale`."""

    assembly: Assembly
    step_seconds: float
    estimate_scale: float


def list_remaining_owners(problem: Problem, previous: Plan) -> dict[int, int]:
    """Return the new index of each chunk's previous owner, if that node remains."""
    indices = map_nodes(problem, previous)
    owners = enumerate(previous.list_owners())
    return {chunk: indices[owner] for chunk, owner in owners if owner in indices}


def repair_plan(problem: Problem, previous: Plan, name: SearchName) -> Repair:
    """Return the best estimated layout that fits, or raise InputError.

    Variants of `previous` that are much slower than the node count allows compete with a search of
    a quarter of a step. Nothing is simulated, which would triple the time (journal/recovery.md).
    """
    node_count = len(problem.hardware)
    sample_count = problem.job.global_batch_size
    if name == "fsdp" and problem.job.data.packing == "concatenate":
        # A replica that does not lower the busiest one's sample count only gathers weights.
        node_count = ceil(sample_count / ceil(sample_count / node_count))
    explorer = Explorer(problem, name, node_count=node_count)
    explorer.has_walk = False
    kept: set[Layout] = set()
    for layout, penalty in _iterate_repairs(explorer.builder, previous) if name == "search" else ():
        shape = Shape(layout.stages[0].group.width, layout.tokens, node_count)
        if candidate := explorer.add_layout(layout, shape, penalty / _RESHAPE_PENALTY):
            kept.add(candidate.layout)
    fitting = (c.estimate for c in explorer.candidates.values() if c.estimate.memory_ratio < 1)
    seconds = min((estimate.step_seconds for estimate in fitting), default=inf)
    expected_seconds = previous.predicted.step_seconds * previous.node_count / node_count
    if seconds * previous.estimate_scale > _TOLERATED_SLOWDOWN * expected_seconds:
        seconds = max(previous.predicted.step_seconds / 4, MIN_SEARCH_SECONDS / 3)
        explorer.explore(explorer.effort + min(seconds, _MAX_SEARCH_SECONDS))
    owners = list_remaining_owners(problem, previous)
    errors: dict[Layout, DoesNotFitError] = {}
    schedule = previous.schedule
    usual_count = count_backward_sliced(schedule.micro_batch_count, previous.node_count)
    slices = schedule if schedule.backward_sliced_count > usual_count else None
    for layout, _, estimate, *_ in iterate_attempts(explorer, errors):
        is_reshaped = name == "search" and layout not in kept
        # In a large cluster, few owners would compute with their chunks, which can double the step.
        keeps_owners = not is_reshaped or len(problem.hardware) <= LARGE_NODE_COUNT
        try:
            strategy = layout.build_strategy(problem.hardware)
            assembler = Assembler(problem, strategy, slices if layout in kept else None)
            assembly = assembler.assemble(owners if keeps_owners else {}, layout.lane_count)
        except DoesNotFitError as error:
            errors[layout] = error.with_traceback(None)
        else:
            scale = 1.0 if is_reshaped else previous.estimate_scale
            return Repair(assembly, scale * estimate.step_seconds, scale)
    raise build_fit_error(problem, errors.values())


def map_nodes(problem: Problem, previous: Plan) -> dict[int, int]:
    """Return the new index of each remaining node of `previous`, by its old one."""
    indices = {node.name: index for index, node in enumerate(problem.hardware.nodes)}
    return {old: indices[name] for old, name in enumerate(previous.nodes) if name in indices}


def _iterate_repairs(builder: LayoutBuilder, previous: Plan) -> Iterator[tuple[Layout, float]]:
    """Yield the previous stages on new groups, with old and new cuts, and their penalties."""
    strategy = previous.strategy
    tokens = previous.strategy.micro_batch_tokens
    *body, head = strategy.stages
    shares_head = len({s.replicas for s in body}) > 1 and set(head.replicas) == {
        nodes for stage in body for nodes in stage.replicas
    }
    strategy = replace(strategy, stages=tuple(body)) if shares_head else strategy
    cuts = tuple(accumulate((len(stage.splits) for stage in strategy.stages), initial=0))
    for groups in _iterate_groups(builder, replace(previous, strategy=strategy)):
        placements = (
            _place_stage(builder, stage, groups[stage.replicas], start, tokens)
            for stage, start in zip(strategy.stages, cuts, strict=False)
        )
        if not (stages := tuple(filter(None, placements))):
            continue
        is_shared = shares_head and len({stage.group for stage in stages}) > 1
        layout = Layout(
            stages, cuts, strategy.gradient_exchange, is_shared, previous.schedule.lane_count
        )
        if len(stages) == len(strategy.stages) and is_shared == shares_head:
            yield layout, 1.0
        sizes = [stop - start for start, stop in pairwise(cuts)]
        lap = len(groups)
        growth = (sum(sizes[-lap:]) / sum(sizes[:lap])) ** (1 / max(1, len(sizes) / lap - 1))
        yield builder.recut_layout(layout, Balance(growth)), _RECUT_PENALTY


def _place_stage(
    builder: LayoutBuilder, stage: Stage, replicas: Replicas, start: int, tokens: int
) -> Placement | None:
    """Return `stage` on `replicas`, in the style that has most of its splits."""
    if not replicas or builder.problem.job.plan.width not in (None, stage.width):
        return None
    is_recomputing = any(split.recompute for split in stage.splits)
    levels = list(RecomputationScope)[1:] if is_recomputing else [RecomputationScope.NONE]
    search = builder.get_styles(stage.width, tokens)
    style = max(
        (style for level in levels for style in search.get_frontier(level)),
        key=lambda style: sum(
            a == b for a, b in zip(style.splits[start:], stage.splits, strict=False)
        ),
        default=None,
    )
    residency = Residency(stage.resident_weights * (1 + stage.resident_accumulators))
    group = builder.groups[replicas]
    return Placement(group, style, residency, stage.defer_weight_gradients) if style else None


def _iterate_groups(builder: LayoutBuilder, previous: Plan) -> Iterator[dict[Replicas, Replicas]]:
    """Yield new replicas for each previous group: with spare nodes, all nodes, or moved ones.

    A node that was in several groups, which the estimator does not model, stays in the first.
    """
    indices = map_nodes(builder.problem, previous)
    used = set[int]()
    survivors: dict[Replicas, Replicas] = {}
    for old in dict.fromkeys(stage.replicas for stage in previous.strategy.stages):
        whole = (tuple(map(indices.__getitem__, r)) for r in old if indices.keys() >= set(r))
        survivors[old] = tuple(nodes for nodes in whole if used.isdisjoint(nodes))
        used.update(node for nodes in survivors[old] for node in nodes)
    for may_move, may_grow in ((False, False), (False, True), (True, True)):
        sizes = {old: 0 if may_move else len(kept) for old, kept in survivors.items()}
        free_count = len(builder.node_order) - sum(n * len(old[0]) for old, n in sizes.items())
        # Each further replica goes to the group that has the smallest part of its previous ones.
        while fitting := [
            old
            for old in sizes
            if len(old[0]) <= free_count and (may_grow or sizes[old] < len(old))
        ]:
            old = min(
                fitting, key=lambda old: (sizes[old] / len(old), sizes[old] >= len(survivors[old]))
            )
            sizes[old] += 1
            free_count -= len(old[0])
        groups = {old: survivors[old][:size] for old, size in sizes.items()}
        used = {node for replicas in groups.values() for nodes in replicas for node in nodes}
        free = (node for node in builder.node_order if node not in used)
        for old, size in sizes.items():
            groups[old] += tuple(
                tuple(islice(free, len(old[0]))) for _ in range(size - len(groups[old]))
            )
        yield groups
