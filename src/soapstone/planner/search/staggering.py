"""Pipelines in which each node runs consecutive stages, with other nodes in each of them.

Routing can then move work along the whole pipeline, from slow nodes and long stages to others. A
weight has no more copies than in a pipeline of separate groups (journal/staggering.md).
"""

from collections.abc import Iterator, Sequence
from functools import reduce
from itertools import chain, groupby, pairwise

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from soapstone.planner.cost.node_groups import Replicas
from soapstone.planner.cost.rates import Work
from soapstone.planner.problem import Problem
from soapstone.spec.plan import Split, Stage, Strategy

_MAX_CUT_RATIO = 1.25
"""A cut may send this multiple of the least bytes, which are the residual stream's."""

_MIN_BLOCK_FRACTION = 0.1
"""A run of operators with less of the mean's work, such as the embedding, joins its neighbour."""

_END_MARGINS = (0.3, 0.5)
"""The nodes that the first and the last stages get beyond their work. Those wait the longest."""

_MIN_WINDOW_SPEED = 0.5
"""A node below this part of the mean speed takes one stage, whose bytes cost it enough."""

_COPY_COUNT = 3.0
"""About the best number of nodes for each weight: more cost bytes, and fewer cannot balance."""


def iterate_regular_pipelines(
    problem: Problem, strategy: Strategy, is_memory_bound: bool = False
) -> Iterator[Strategy]:
    """Yield pipelines of equal stages with the nodes and splits of `strategy`, if it has width 1.

    Nodes take two stages each where stages have few nodes, and one where they have many.
    If `strategy` `is_memory_bound`, stages of one layer start at its MLP. The first stage needs the
    most slots, and then has only attention beside the embedding (journal/large-sparse-plans.md).
    """
    stages = strategy.stages
    if len(stages) < 2 or not all(s.width == 1 and s.resident_accumulators for s in stages):
        return
    nodes = list(dict.fromkeys(node for stage in stages for (node,) in stage.replicas))
    speeds = np.array([problem.node_speeds[node] for node in nodes])
    positions = _sum_work(problem)
    *starts, head_start = _list_block_starts(problem, positions)
    if not starts:
        return
    layer_starts = starts[::2]
    layer_count = len(layer_starts)
    group_count = len(nodes) * float(positions[head_start]) / _COPY_COUNT
    # A stage has at least one layer, so many nodes mean large groups.
    windows = [1] * (group_count > layer_count / 2) + [2] * (2 <= group_count <= layer_count)
    for window in windows:
        count = max(1, round(layer_count / max(1, round(layer_count / group_count / window))))
        cuts = [layer_starts[layer_count * index // count] for index in range(count)]
        splits = tuple(chain.from_iterable(stage.splits for stage in stages))
        if is_memory_bound and window == 1 and count == layer_count:
            cuts = [0, *starts[1::2]]
            # Deferred weight gradients would keep recomputed tensors in the slots anyway.
            splits = tuple(replace(split, recompute=False) for split in splits)
        cuts += [head_start, len(positions) - 1]
        is_member = _choose_members(positions[cuts], speeds / speeds.sum(), window)
        groups = [tuple((nodes[index],) for index in np.flatnonzero(row)) for row in is_member]
        if all(groups):
            yield replace(strategy, stages=_build_stages(splits, cuts, groups))


def _build_stages(
    splits: tuple[Split, ...], cuts: Sequence[int], groups: Sequence[Replicas]
) -> tuple[Stage, ...]:
    """Return the stages of `groups` between `cuts`. Equal neighbours become one stage."""
    stages = []
    for replicas, items in groupby(zip(groups, pairwise(cuts), strict=True), lambda item: item[0]):
        ends = [end for _, pair in items for end in pair]
        stages.append(Stage(splits[ends[0] : ends[-1]], replicas, defer_weight_gradients=True))
    return tuple(stages)


def _sum_work(problem: Problem) -> NDArray[np.float64]:
    """Return the fraction of the model's time that precedes each cut."""
    works = (reduce(Work.add, phases) for phases in problem.structure.works)
    sums = np.cumsum([0, *(problem.hardware.get_seconds(problem.reference_node, w) for w in works)])
    return sums / sums[-1]


def _list_block_starts(problem: Problem, positions: NDArray[np.float64]) -> list[int]:
    """Return the first operator of each attention block, of each MLP block and of the head."""
    sizes = problem.structure.live_bytes[:-1]
    cuts = [
        cut for cut, size in enumerate(sizes) if cut and size <= _MAX_CUT_RATIO * min(sizes[1:])
    ]
    min_work = _MIN_BLOCK_FRACTION / len(cuts)
    starts = [0]
    for cut in cuts:
        if positions[cut] - positions[starts[-1]] > min_work:
            starts.append(cut)
    return starts


def _choose_members(
    cuts: NDArray[np.float64], shares: NDArray[np.float64], window: int
) -> NDArray[np.bool_]:
    """Return `is_member[stage, node]` for the stages between `cuts`, and nodes with work `shares`.

    The nodes lie side by side along the model. One of the mean speed takes the `window` nearest
    stages, and a faster one more. A long head counts as several stages.
    """
    works = np.diff(cuts)
    edges = np.cumsum([0, *np.maximum(1, works / works[:-1].max())])
    first, last = np.array(_END_MARGINS) / len(shares)
    middles = (np.cumsum(shares) - shares / 2) * (1 + first + last) - first
    centers = np.interp(middles, cuts, edges)
    distances = np.maximum(edges[:-1, None] - centers, centers - edges[1:, None])
    speeds = shares * len(shares)
    radii = np.maximum(speeds - 0.5, 0.5) * (speeds > _MIN_WINDOW_SPEED)
    return distances <= (window - 1) * radii
