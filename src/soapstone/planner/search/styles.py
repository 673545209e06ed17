"""Regular ways to split all operators of a graph among the ranks of a replica."""

from collections.abc import Sequence
from typing import Literal, NamedTuple

from soapstone.graph.dimension import Dimension
from soapstone.graph.operator import Operator
from soapstone.planner.cost.structure import GraphStructure
from soapstone.spec.plan import Split

Recomputation = Literal["none", "rowwise", "blocks"]
"""What the backward pass repeats: nothing, norms and activations, or all but the residuals."""


class Style(NamedTuple):
    """Replicas of `token_degree` x `feature_degree` ranks."""

    token_degree: int = 1
    feature_degree: int = 1
    recomputation: Recomputation = "none"

    @property
    def width(self) -> int:
        """The number of ranks."""
        return self.token_degree * self.feature_degree


def build_splits(structure: GraphStructure, style: Style, block_count: int) -> tuple[Split, ...]:
    """Return a split for each operator, for micro-batches of `block_count` token blocks.

    An operator with a weight matrix cuts the matrix's rows. One whose input is already cut keeps
    that cut. All others cut their tokens among all ranks, so that partial sums are reduced and
    scattered, then gathered, and no work is repeated.
    """
    splits: list[Split] = []
    cut_dimensions: list[Dimension | None] = []
    recomputed = _select_recomputed(structure, style.recomputation)
    for operator, recompute in zip(structure.operators, recomputed, strict=True):
        producers = [structure.producers[tensor] for tensor in operator.inputs]
        dimension = _select_dimension(operator, [cut_dimensions[index] for index in producers])
        if style.feature_degree == 1 or dimension is None:
            degree = min(style.width, block_count)
            splits.append(Split(degree, (), _spread_ranks(degree, style.width), recompute))
            cut_dimensions.append(None)
            continue
        token_degree = min(style.token_degree, block_count)
        degree = min(style.feature_degree, dimension.max_degree)
        degrees = [1] * len(operator.dimensions)
        degrees[operator.dimensions.index(dimension)] = degree
        ranks = tuple(
            row * style.feature_degree + column
            for row in _spread_ranks(token_degree, style.token_degree)
            for column in _spread_ranks(degree, style.feature_degree)
        )
        splits.append(Split(token_degree, tuple(degrees), ranks, recompute))
        is_output_cut = operator.output is not None and operator.output.features is dimension
        cut_dimensions.append(dimension if is_output_cut else None)
    return tuple(splits)


def _select_dimension(
    operator: Operator, input_cuts: Sequence[Dimension | None]
) -> Dimension | None:
    matrix_rows = [parameter.rows for parameter in operator.parameters if parameter.columns]
    return next((d for d in (*matrix_rows, *input_cuts) if d in operator.dimensions), None)


def _spread_ranks(degree: int, width: int) -> tuple[int, ...]:
    return tuple(index * width // degree for index in range(degree))


def _select_recomputed(structure: GraphStructure, recomputation: Recomputation) -> list[bool]:
    """Select, among the operators whose results the backward pass needs, those that repeat."""
    recomputed = [False] * len(structure.operators)
    for index in reversed(range(len(recomputed))) if recomputation != "none" else ():
        operator, consumers = structure.operators[index], structure.consumers[index]
        is_needed = structure.reads_own_results[index] or any(
            recomputed[consumer] or operator.output in structure.backward_reads[consumer]
            for consumer in consumers
        )
        if not is_needed or operator.output is None:
            continue
        if recomputation == "rowwise":
            are_inputs_saved = set(operator.inputs) <= structure.backward_reads[index]
            recomputed[index] = structure.is_rowwise[index] and are_inputs_saved
            recomputed[index] &= bool(operator.inputs)
        else:
            live_features = structure.live_model_features[index + 1]
            recomputed[index] = live_features > operator.output.features.size
    return recomputed
