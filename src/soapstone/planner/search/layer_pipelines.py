"""Pipelines of whole layers on separate groups, for clusters with several nodes for each layer.

A replica exchanges all its parameters in each step, however few micro-batches it runs. So the nodes
whose bytes cost the most take the stages with few parameters (journal/layer-pipelines.md).
"""

import dataclasses
from collections.abc import Sequence
from itertools import groupby, pairwise
from typing import NamedTuple

import numpy as np

from soapstone.planner.cost.operator_costs import Array, Column
from soapstone.planner.layout import (
    Layout,
    Placement,
    RecomputationScope,
    Residency,
    Style,
    list_exchange_names,
)
from soapstone.planner.problem import Problem
from soapstone.planner.search.blocks import COPY_COUNT, list_block_starts, sum_work_fractions
from soapstone.planner.search.candidates import Candidate, Explorer
from soapstone.planner.search.shapes import Shape
from soapstone.planner.search.styles import StyleSearch
from soapstone.planner.workload import get_micro_batch_count, list_token_budgets
from soapstone.spec.plan import ExchangeName, Phase, Split

_MAX_HEAD_WIDTH = 4
_MAX_HEAD_RATIO = 1.5
"""A head is cut while each rank would have more than this multiple of a stage's work."""

_MIN_GAIN = 0.04
"""A shape replaces the first one only if its estimate is this much faster, the usual error."""

_SMALL_STAGE_FRACTION = 0.6
"""A stage is small if each of its nodes has less than this part of the median's parameters."""

_FIRST_STAGE_MARGIN = 1.3
"""The factor on the few nodes of a small first stage, which begins and ends each step."""


class PipelineShape(NamedTuple):
    """Stages of `layer_count` layers, and a head whose vocabulary is cut among `head_width` ranks.

    Stages start at an MLP. The first stage needs the most slots and ends last, and thus has only
    attention beside the embedding (journal/large-sparse-plans.md).
    """

    tokens: int
    layer_count: int
    head_width: int
    exchange: ExchangeName


class PipelineBuilder:
    """Turns pipeline shapes into layouts on all nodes, and adds them to `explorer`."""

    def __init__(self, explorer: Explorer) -> None:
        self._explorer = explorer
        self._builder = explorer.builder
        self._problem = problem = explorer.problem
        self._budgets = list_token_budgets(problem.job)
        self._exchanges = list_exchange_names(problem.hardware)
        self._fractions = sum_work_fractions(problem)
        *self._starts, self._head_start = list_block_starts(problem, self._fractions)

    def find_candidate(self) -> Candidate | None:
        """Return the best estimated pipeline, or None if the layers would have too few replicas.

        The explorer keeps all that were estimated.
        """
        shape = self._choose_first_shape()
        best = shape and self._add_shape(shape)
        while shape and best:
            pairs = [(c, s) for s in self._list_neighbors(shape) if (c := self._add_shape(s))]
            candidate, shape = min(pairs, key=lambda pair: pair[0].estimate.step_seconds)
            if candidate.estimate.step_seconds > (1 - _MIN_GAIN) * best.estimate.step_seconds:
                break
            best = candidate
        return best

    def _choose_first_shape(self) -> PipelineShape | None:
        problem = self._problem
        layer_total = len(self._starts) // 2
        body_fraction = float(self._fractions[self._head_start])
        replica_count = len(problem.hardware) * body_fraction / max(1, layer_total)
        if layer_total < 2 or replica_count <= COPY_COUNT / 2:
            return None
        layer_count = max(1, round(COPY_COUNT / replica_count))
        head_ratio = (1 - body_fraction) / (body_fraction * layer_count / layer_total)
        width = 1
        while width < _MAX_HEAD_WIDTH and head_ratio / width > _MAX_HEAD_RATIO:
            width *= 2
        exchange: ExchangeName = "host" if "host" in self._exchanges else "direct"
        return PipelineShape(self._budgets[0], layer_count, width, exchange)

    def _list_neighbors(self, shape: PipelineShape) -> list[PipelineShape]:
        """Return `shape`, and the shapes that differ from it in one field."""
        larger = [tokens for tokens in self._budgets if tokens >= 2 * shape.tokens]
        return [
            *(shape._replace(exchange=name) for name in self._exchanges),
            *(shape._replace(tokens=tokens) for tokens in larger[:1]),
            shape._replace(layer_count=shape.layer_count + 1),
            shape._replace(head_width=1),
        ]

    def _add_shape(self, shape: PipelineShape) -> Candidate | None:
        """Return the candidate of `shape`, unless its estimate says that it cannot fit."""
        if not (layout := self.build_layout(shape)):
            return None
        count = len(layout.stages)
        regular = Shape(
            1, shape.tokens, len(self._problem.hardware), count, count, is_deferred=True
        )
        # The best of many other finalists has partly been lucky with the assumed speeds.
        penalty = 1 - self._problem.hardware.speed_deviation / 6
        candidate = self._explorer.add_layout(layout, regular, penalty)
        return candidate if candidate and candidate.estimate.memory_ratio <= 1 else None

    def build_layout(self, shape: PipelineShape) -> Layout | None:
        """Return the layout of `shape`, or None if a stage would have no replica."""
        problem = self._problem
        operators = problem.graph.operators
        (style, *_) = self._builder.get_styles(1, shape.tokens).get_frontier(
            RecomputationScope.NONE
        )
        starts = self._starts[1::2]
        count = max(1, round(len(starts) / shape.layer_count))
        cuts = sorted({0, *(starts[len(starts) * index // count] for index in range(count))})
        # A stage of only the loss would receive tiles, which cannot be sliced.
        has_tiles = shape.tokens > (operators[-1].tile_tokens or shape.tokens)
        cuts += [len(operators) - 1 - has_tiles, len(operators)]
        widths = [1] * (len(cuts) - 2) + [shape.head_width]
        groups = _NodeAssignment(problem, style, cuts, widths).list_groups(self._builder.node_order)
        if any(len(nodes) < width for nodes, width in zip(groups, widths, strict=True)):
            return None
        count = get_micro_batch_count(problem.job, shape.tokens)
        stages = []
        for nodes, width in zip(groups, widths, strict=True):
            nodes.sort(key=lambda node: -problem.node_speeds[node])
            group = self._builder.groups[self._builder.form_replicas(nodes, width)[:count]]
            if width > 1:
                search = StyleSearch(problem, group, width, shape.tokens, is_regular=True)
                style = search.get_frontier(RecomputationScope.NONE)[0]
                style = dataclasses.replace(
                    style, splits=(*style.splits[:-2], Split(), style.splits[-1])
                )
            stages.append(Placement(group, style, Residency.BOTH, is_deferred=True))
        return Layout(tuple(stages), tuple(cuts), shape.exchange)


class _NodeAssignment:
    """Gives the stages between `cuts` nodes whose speeds add up in proportion to their work."""

    def __init__(
        self, problem: Problem, style: Style, cuts: Sequence[int], widths: Sequence[int]
    ) -> None:
        hardware = problem.hardware
        self._racks = hardware.rack_numbers
        self._widths = widths
        costs = np.diff(style.prefix_costs[list(cuts)], axis=0)
        seconds = costs[:, : len(Phase)].sum(axis=1)
        cut_bytes = 2.0 * style.tokens * np.take(problem.structure.live_bytes, cuts)
        cut_bytes[-2] *= widths[-1]
        moved_bytes = cut_bytes[:-1] + cut_bytes[1:]
        self._byte_seconds = np.array(
            [
                hardware.get_cpu_byte_seconds(i, False) / n.cores
                for i, n in enumerate(hardware.nodes)
            ]
        )
        self._speeds: Array = 1 / (
            seconds.sum() / np.array(problem.node_speeds) + moved_bytes.sum() * self._byte_seconds
        )
        works = seconds + moved_bytes * np.median(self._byte_seconds)
        element_counts = costs[:, Column.EXCHANGED_ELEMENTS] / widths
        self._is_small = element_counts < _SMALL_STAGE_FRACTION * np.median(element_counts)
        works[0] *= _FIRST_STAGE_MARGIN if self._is_small[0] else 1.0
        self._demands = works * self._speeds.sum() / works.sum()
        self._groups: list[list[int]] = [[] for _ in widths]

    def list_groups(self, nodes: Sequence[int]) -> list[list[int]]:
        """Return each stage's nodes. `nodes` has those of each rack together.

        Each rack takes as many of the large stages as it can hold whole, so that their exchanges
        do not cross an uplink. The nodes that the racks have left take all other stages.
        """
        *stages, head = range(len(self._groups))
        large = [stage for stage in stages if not self._is_small[stage]]
        remaining: list[int] = []
        excess = 0.0
        for _, members in groupby(nodes, self._racks.__getitem__):
            rack = self._sort_by_cost(list(members))
            speeds = self._speeds[rack]
            demands = self._demands[large].cumsum()
            count = int(demands.searchsorted(speeds.sum() + speeds.mean() / 2))
            size = self._count_nodes(rack, demands[count - 1] - excess) if count else 0
            excess += speeds[:size].sum() - self._demands[large[:count]].sum()
            self._balance_stages(large[:count], rack[:size])
            remaining += rack[size:]
            del large[:count]
        by_cost = self._sort_by_cost(remaining)
        size = self._count_nodes(by_cost, self._demands[large].sum() - excess) if large else 0
        cheapest = set(by_cost[:size])
        self._fill_stages(large, [node for node in remaining if node in cheapest])
        small = [stage for stage in stages if self._is_small[stage]]
        others = by_cost[size:]
        size = max(len(small), self._count_nodes(others, self._demands[small].sum()))
        size += (len(others) - size) % self._widths[head] * bool(small)
        self._balance_stages(small, others[:size])
        self._groups[head] = others[size:]
        return self._groups

    def _sort_by_cost(self, nodes: list[int]) -> list[int]:
        """Return `nodes` in ascending order of the time that their exchanges and tasks take."""
        costs = self._byte_seconds / self._byte_seconds.mean() + self._speeds.mean() / self._speeds
        return sorted(nodes, key=costs.item)

    def _count_nodes(self, nodes: list[int], demand: float) -> int:
        """Return how many of the first `nodes` have about the total speed `demand`."""
        return int(abs(np.cumsum([0, *self._speeds[nodes]]) - demand).argmin())

    def _fill_stages(self, stages: list[int], nodes: list[int]) -> None:
        """Give each of `stages` consecutive `nodes`, so that it has the fewest racks."""
        ends = self._demands[stages].cumsum()
        ends *= self._speeds[nodes].sum() / ends.max(initial=1e-30)
        bounds = [0, *(self._count_nodes(nodes, end) for end in ends)]
        for stage, (start, stop) in zip(stages, pairwise(bounds), strict=True):
            self._groups[stage] = nodes[start:stop]

    def _balance_stages(self, stages: list[int], nodes: list[int]) -> None:
        """Give `nodes`, fastest first, each to the one of `stages` that has the least speed."""
        totals = dict.fromkeys(stages, 0.0)
        for node in sorted(nodes, key=lambda node: -self._speeds[node]):
            stage = min(stages, key=lambda stage: totals[stage] / self._demands[stage])
            totals[stage] += self._speeds[node]
            self._groups[stage].append(node)
