"""Splits for all operators of a graph on replicas of one width, with their recomputation."""

from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

from msgspec.structs import replace

from soapstone.graph.dimension import Dimension
from soapstone.graph.operator import Operator
from soapstone.planner.cost.hardware import Floats
from soapstone.planner.cost.operator_costs import Costs
from soapstone.planner.cost.structure import GraphStructure
from soapstone.planner.problem import Problem
from soapstone.planner.search.layer_search import LayerSearch
from soapstone.planner.search.splits import spread_ranks
from soapstone.spec.plan import Split

MAX_RECOMPUTATION = 4


class Style(NamedTuple):
    """A point of the layer search's frontier, or with no `frontier_index` the usual tensor split.

    At `recomputation` 1, the backward pass repeats norms and activations; at 2, also products
    that widen their input; at 3, all but attention and the residuals; at 4, attention too. A
    fraction applies the next level to that part of the model, from its start.
    """

    tokens: int
    width: int = 1
    frontier_index: int | None = 0
    recomputation: float = 0.0


class StyleSplits(NamedTuple):
    """Each operator's split and row of `Costs`, and the sum of the rows."""

    splits: tuple[Split, ...]
    rows: Floats
    total: Costs


class Styles:
    """Builds and caches the splits of styles."""

    def __init__(self, problem: Problem) -> None:
        self._problem = problem
        self.get_frontier = cache(self._search_frontier)
        self.get_splits = cache(self._build_splits)

    def _search_frontier(self, tokens: int, width: int) -> list[tuple[Split, ...]]:
        return LayerSearch(self._problem, tokens, width).list_frontier()

    def _build_splits(self, style: Style) -> StyleSplits:
        structure = self._problem.structure
        costs = self._problem.get_costs(style.tokens)
        if style.frontier_index is None:
            splits = build_tensor_splits(structure, style.width, costs.budget.max_degree)
        else:
            frontier = self.get_frontier(style.tokens, style.width)
            splits = frontier[min(style.frontier_index, len(frontier) - 1)]
        if style.recomputation:
            level, fraction = divmod(style.recomputation, 1)
            count = round(fraction * len(splits))
            flags = _select_recomputed(structure, int(level) + 1)[:count]
            flags += _select_recomputed(structure, int(level))[count:]
            splits = tuple(replace(s, recompute=f) for s, f in zip(splits, flags, strict=True))
        rows = costs.list_costs(0, splits)
        return StyleSplits(splits, rows, Costs(*rows.sum(axis=0).tolist()))


def build_tensor_splits(
    structure: GraphStructure, width: int, block_count: int
) -> tuple[Split, ...]:
    """Return the splits of tensor parallelism, for micro-batches of `block_count` token blocks.

    An operator with a weight matrix cuts the matrix's rows. One whose input is already cut keeps
    that cut. All others cut their tokens, so that no work is repeated.
    """
    splits: list[Split] = []
    cut_dimensions: list[Dimension | None] = []
    for operator, producers in zip(structure.operators, structure.producers, strict=True):
        dimension = _select_dimension(operator, [cut_dimensions[index] for index in producers])
        if width == 1 or dimension is None:
            degree = min(width, block_count)
            splits.append(Split(degree, (), spread_ranks(degree, width)))
        else:
            degree = min(width, dimension.max_degree)
            degrees = [1] * len(operator.dimensions)
            degrees[operator.dimensions.index(dimension)] = degree
            splits.append(Split(1, tuple(degrees), spread_ranks(degree, width)))
        is_output_cut = operator.output is not None and operator.output.features is dimension
        cut_dimensions.append(dimension if is_output_cut else None)
    return tuple(splits)


def _select_dimension(
    operator: Operator, input_cuts: Sequence[Dimension | None]
) -> Dimension | None:
    matrix_rows = [parameter.rows for parameter in operator.parameters if parameter.columns]
    candidates = (*matrix_rows, *input_cuts, *(operator.dimensions if matrix_rows else ()))
    return next((d for d in candidates if d in operator.dimensions), None)


def _select_recomputed(structure: GraphStructure, level: int) -> list[bool]:
    """Select, among the operators whose output the backward pass needs, those that repeat."""
    recomputed = [False] * len(structure.operators)
    for index, operator in reversed(list(enumerate(structure.operators))):
        consumers = structure.consumers[index]
        is_needed = any(recomputed[consumer] for consumer in consumers) or any(
            operator.output in structure.backward_reads[reader] for reader in (index, *consumers)
        )
        if not is_needed or operator.output is None or not operator.inputs:
            continue
        size = operator.output.features.size
        kinds = structure.kernel_kinds[index]
        if kinds == {"rowwise"} and set(operator.inputs) <= structure.backward_reads[index]:
            recomputed[index] = level >= 1
        elif structure.live_features[index + 1] >= size + structure.live_features[1]:
            widens = "matmul" in kinds and size > operator.inputs[0].features.size
            recomputed[index] = level >= (4 if "attention" in kinds else 2 if widens else 3)
    return recomputed
