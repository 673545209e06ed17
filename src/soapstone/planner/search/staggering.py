"""Pipelines in which each node runs consecutive stages, with other nodes in each of them.

Routing can then move work along the whole pipeline, from slow nodes and long stages to others. A
weight has no more copies than in a pipeline of separate groups (journal/staggering.md).
"""

from collections.abc import Sequence
from itertools import chain, groupby, pairwise

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from soapstone.planner.cost.node_groups import Replicas
from soapstone.planner.problem import Problem
from soapstone.planner.search.blocks import COPY_COUNT, list_block_starts, sum_work_fractions
from soapstone.spec.plan import Split, Stage, Strategy

_END_MARGINS = (0.3, 0.5)
"""The nodes that the first and the last stages get beyond their work. Those wait the longest."""

_MIN_WINDOW_SPEED = 0.5
"""A node below this part of the mean speed takes one stage, whose bytes cost it enough."""


def build_staggered_pipeline(problem: Problem, strategy: Strategy) -> Strategy | None:
    """Return a pipeline of equal stages with the nodes and splits of `strategy`, two for each node.

    There is none unless `strategy` is a pipeline of width 1, and each layer gets few nodes.
    """
    stages = strategy.stages
    if len(stages) < 2 or not all(s.width == 1 and s.resident_accumulators for s in stages):
        return None
    nodes = list(dict.fromkeys(node for stage in stages for (node,) in stage.replicas))
    speeds = np.array([problem.node_speeds[node] for node in nodes])
    positions = sum_work_fractions(problem)
    *starts, head_start = list_block_starts(problem, positions)
    layer_starts = starts[::2]
    layer_count = len(layer_starts)
    group_count = len(nodes) * float(positions[head_start]) / COPY_COUNT
    if not 2 <= group_count <= layer_count:
        return None
    count = max(1, round(layer_count / max(1, round(layer_count / group_count / 2))))
    cuts = [layer_starts[layer_count * index // count] for index in range(count)]
    cuts += [head_start, len(positions) - 1]
    is_member = _choose_members(positions[cuts], speeds / speeds.sum())
    groups = [tuple((nodes[index],) for index in np.flatnonzero(row)) for row in is_member]
    splits = tuple(chain.from_iterable(stage.splits for stage in stages))
    return replace(strategy, stages=_build_stages(splits, cuts, groups)) if all(groups) else None


def _build_stages(
    splits: tuple[Split, ...], cuts: Sequence[int], groups: Sequence[Replicas]
) -> tuple[Stage, ...]:
    """Return the stages of `groups` between `cuts`. Equal neighbours become one stage."""
    stages = []
    for replicas, items in groupby(zip(groups, pairwise(cuts), strict=True), lambda item: item[0]):
        ends = [end for _, pair in items for end in pair]
        stages.append(Stage(splits[ends[0] : ends[-1]], replicas, defer_weight_gradients=True))
    return tuple(stages)


def _choose_members(cuts: NDArray[np.float64], shares: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Return `is_member[stage, node]` for the stages between `cuts`, and nodes with work `shares`.

    The nodes lie side by side along the model. One of the mean speed takes the two nearest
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
    return distances <= radii
