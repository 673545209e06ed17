"""Pipelines of whole layers on separate groups, for clusters with several nodes for each layer.

A replica exchanges all its parameters in each step, however few micro-batches it runs. So the nodes
whose bytes cost the most take the stages with few parameters (journal/layer-pipelines.md).
"""

import dataclasses
from collections.abc import Iterable, Sequence
from itertools import chain, groupby, islice
from math import ceil
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.planner.cost.operator_costs import Column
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
from soapstone.planner.search.shapes import Shape, divide_replicas
from soapstone.planner.search.styles import StyleSearch
from soapstone.planner.workload import get_micro_batch_count, list_token_budgets
from soapstone.spec.plan import ExchangeName, Phase, Split

_MAX_HEAD_WIDTH = 4
_MAX_HEAD_RATIO = 1.5
"""A head is cut while each rank would have more than this multiple of a stage's work."""

_MIN_GAIN = 0.04
"""A shape replaces the first one only if its estimate is this much faster, the usual error."""

_SMALL_STAGE_FRACTION = 0.6
"""A stage is small if it has less than this part of the median's parameters.

The head counts as small too, because its exchange overlaps the others' tasks.
"""

_MIN_DELEGATED_RATIO = 1.2
"""If the first MLP's gradients are so much larger than the others, the head's nodes own its stage.

Its exchange would otherwise end the step alone. Those nodes have ended their own by then.
"""

_HEAD_MARGIN = 1.15
"""The factor on the head's work. All of it lies on the critical path, and a cut adds to it."""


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
        exchange = self._choose_exchange(replica_count * layer_count)
        return PipelineShape(self._budgets[0], layer_count, width, exchange)

    def _choose_exchange(self, replica_count: float) -> ExchangeName:
        """Return relays if uplinks would delay a stage of `replica_count` in all racks.

        Such a stage's bytes come in a burst, which the estimator averages over the step.
        """
        hardware = self._problem.hardware
        node = self._problem.reference_node
        core_seconds = hardware.get_cpu_byte_seconds(node, False) / hardware.nodes[node].cores
        node_seconds = max(core_seconds, hardware.nic_byte_seconds[node])
        rack_size = replica_count / len(set(hardware.rack_numbers))
        if rack_size > 1 and rack_size * hardware.uplink_byte_seconds > node_seconds / 2:
            return "rack"
        return "host" if "host" in self._exchanges else "direct"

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
        if sum(widths) > len(problem.hardware):
            return None
        scales = problem.compute_gradient_scales(cuts)[1:-1]
        is_delegated = scales[0] > _MIN_DELEGATED_RATIO * np.median(scales)
        assignment = _NodeAssignment(problem, style, cuts, widths, [1] * int(is_delegated))
        groups = assignment.list_groups(self._builder.node_order)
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
        delegated = range(cuts[1], cuts[2] if is_delegated else 0)
        return Layout(tuple(stages), tuple(cuts), shape.exchange, delegated_operators=delegated)


class _NodeAssignment:
    """Gives the stages between `cuts` nodes in proportion to their work, for replicas of `widths`.

    It divides counts and not measured speeds, whose errors would leave some stage a node short.
    The `spread` stages get the best nodes of all racks, so that all uplinks share their bytes.
    """

    def __init__(
        self,
        problem: Problem,
        style: Style,
        cuts: Sequence[int],
        widths: Sequence[int],
        spread: list[int],
    ) -> None:
        hardware = problem.hardware
        self._racks = hardware.rack_numbers
        costs = np.diff(style.prefix_costs[list(cuts)], axis=0)
        seconds = costs[:, : len(Phase)].sum(axis=1)
        cut_bytes = 2.0 * style.tokens * np.take(problem.structure.live_bytes, cuts)
        cut_bytes[-2] *= widths[-1]
        moved_bytes = cut_bytes[:-1] + cut_bytes[1:]
        cores = np.array([node.cores for node in hardware.nodes])
        byte_seconds = [hardware.get_cpu_byte_seconds(n, False) for n in range(len(cores))] / cores
        node_seconds = (
            seconds.sum() / np.array(problem.node_speeds) + moved_bytes.sum() * byte_seconds
        )
        self._speeds = 1 / node_seconds
        self._costs = byte_seconds / byte_seconds.mean() + node_seconds / node_seconds.mean()
        self._works = seconds + moved_bytes * np.median(byte_seconds)
        element_counts = costs[:, Column.EXCHANGED_ELEMENTS]
        self._is_small = element_counts < _SMALL_STAGE_FRACTION * np.median(element_counts)
        self._works[-1] *= _HEAD_MARGIN
        self._spread = spread
        self._is_small[-1] = True
        self._sizes = self._count_nodes(widths[-1])
        self._groups: list[list[int]] = [[] for _ in widths]

    def list_groups(self, nodes: Sequence[int]) -> list[list[int]]:
        """Return each stage's nodes. `nodes` has those of each rack together.

        Each rack takes as many other large stages as it can hold whole, so that their
        exchanges do not cross an uplink. The nodes that the racks have left take all other stages.
        """
        spread = self._spread
        stages = [stage for stage in range(len(self._groups)) if stage not in spread]
        racks = [self._sort_by_cost(rack) for _, rack in groupby(nodes, self._racks.__getitem__)]
        ranks = {node: (i + 0.5) / len(rack) for rack in racks for i, node in enumerate(rack)}
        best = sorted(self._sort_by_cost(nodes), key=ranks.__getitem__)[: self._sizes[spread].sum()]
        self._balance_stages(spread, best)
        large = [stage for stage in stages if not self._is_small[stage]]
        remaining: list[int] = []
        for members in racks:
            rack = [node for node in members if node not in best]
            count = int(self._sizes[large].cumsum().searchsorted(len(rack), side="right"))
            size = self._sizes[large[:count]].sum()
            self._balance_stages(large[:count], rack[:size])
            remaining += rack[size:]
            del large[:count]
        worst = self._sort_by_cost(remaining)[self._sizes[large].sum() :]
        small = [stage for stage in stages if self._is_small[stage]]
        ordered = chain((node for node in remaining if node not in worst), worst)
        for stage in large + small:
            self._groups[stage] = list(islice(ordered, self._sizes[stage]))
        return self._groups

    def _count_nodes(self, head_width: int) -> NDArray[np.int64]:
        """Return each stage's node count, given that small stages get the slowest nodes."""
        speeds = self._speeds[self._sort_by_cost(range(len(self._speeds)))]
        small_fraction = self._works[self._is_small].sum() / self._works.sum()
        small_speed = speeds[-ceil(small_fraction * len(speeds)) :].mean()
        large_speed = speeds[: ceil((1 - small_fraction) * len(speeds))].mean()
        *loads, head_load = self._works / np.where(self._is_small, small_speed, large_speed)
        head_size = divide_replicas([*loads, head_load], len(speeds))[-1]
        head_size = head_width * max(1, round(head_size / head_width))
        head_size = min(head_size, (len(speeds) - len(loads)) // head_width * head_width)
        return np.array([*divide_replicas(loads, len(speeds) - head_size), head_size])

    def _sort_by_cost(self, nodes: Iterable[int]) -> list[int]:
        """Return `nodes` in ascending order of the time that their exchanges and tasks take."""
        return sorted(nodes, key=self._costs.item)

    def _balance_stages(self, stages: list[int], nodes: list[int]) -> None:
        """Give `nodes`, fastest first, each to the one of `stages` that needs the fastest."""
        total_speed, total_work = self._speeds[nodes].sum(), self._works[stages].sum()
        needs = {stage: total_speed * self._works[stage] / total_work for stage in stages}
        counts = {stage: self._sizes[stage] for stage in stages}
        for node in sorted(nodes, key=lambda node: -self._speeds[node]):
            stage = max(filter(counts.get, stages), key=lambda stage: needs[stage] / counts[stage])
            needs[stage] -= self._speeds[node]
            counts[stage] -= 1
            self._groups[stage].append(node)
