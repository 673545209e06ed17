"""Normalization of each token over its features."""

from collections.abc import Sequence
from dataclasses import replace
from typing import TYPE_CHECKING, Any

import numpy as np

from soapstone.graph.batch import MicroBatch, PassContext
from soapstone.graph.dimension import build_uncut_dimension
from soapstone.graph.encoding import decode_values
from soapstone.graph.operator import Cost, Matrix, Operator, Pass, Shard, build_access
from soapstone.graph.operators.rowwise import (
    build_rowwise_pass,
    check_operands,
    split_gradient_pass,
)
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.spec.plan import Phase

if TYPE_CHECKING:
    from soapstone.kernels.rowwise.norm import RowSums

_MAX_MODERATE_GRADIENT = 2.0**64
"""Far above a gradient that fits the fixed-point sums, and far below the end of float32."""


class _Norm(Operator):
    """A norm with parameters (weight,), or with (weight, bias) if it also subtracts the mean."""

    output: Tensor
    allows_row_slices = True

    def __init__(
        self, name: str, source: Tensor, parameters: tuple[Parameter, ...], epsilon: float
    ) -> None:
        check_operands(source, *parameters)
        self.name = name
        self.inputs = (source,)
        self.parameters = parameters
        self.output = Tensor(name, source.features, encoding=source.encoding)
        self._epsilon = epsilon
        self._padding_index: int | None = None
        self._max_kept_gradient = 0.0
        self._has_unit_offset = False

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the norm, and one pass for all gradients that recomputes the row statistics."""
        (source,) = self.inputs
        tokens = shard.tokens
        (features,) = shard.features or (source.features.root,)
        tree = (features.boundaries, features.merge_counts)
        sum_count = 1 if features.path else 0  # A part of the features also reads the row sums.

        def get_row_sums(arrays: Sequence[Matrix]) -> "RowSums | None":
            from soapstone.kernels.rowwise.norm import RowSums

            return RowSums(arrays[0], source.features.size) if sum_count else None

        def run_forward(_: PassContext, values: Matrix, *arrays: Matrix) -> None:
            from soapstone.kernels.rowwise.norm import normalize_rows

            *parameters, output = arrays[sum_count:]
            normalize_rows(
                output,
                values,
                parameters,
                tree,
                self._epsilon,
                get_row_sums(arrays),
                has_unit_offset=self._has_unit_offset,
            )

        def run_backward(
            context: PassContext, gradient: Matrix, values: Matrix, *arrays: Any
        ) -> None:
            from soapstone.kernels.rowwise.norm import compute_norm_gradients

            weight, source_gradient, *sums = arrays[sum_count:]
            context.headroom_mask |= compute_norm_gradients(
                source_gradient,
                sums or [None] * len(self.parameters),
                gradient,
                values,
                weight,
                tree,
                self._epsilon,
                context.batch.get_block_boundaries(tokens),
                context.block_limit,
                get_row_sums(arrays),
                has_unit_offset=self._has_unit_offset,
            )
            if self._padding_index is not None:
                padding = (self._padding_index, self._max_kept_gradient)
                _clear_padding(context.batch, tokens, *padding, values, source_gradient)

        forward = build_rowwise_pass(
            Phase.FORWARD,
            run_forward,
            tokens,
            features,
            reads=[source],
            weights=self.parameters,
            writes=[self.output],
            flops_per_element=6.0,
            supports_bfloat16=True,
        )
        backward = build_rowwise_pass(
            Phase.INPUT_GRADIENT,
            run_backward,
            tokens,
            features,
            reads=[self.output.gradient, source],
            weights=self.parameters[:1],
            writes=[source.gradient],
            accumulators=self.parameters,
            flops_per_element=16.0,
            supports_bfloat16=True,
        )
        return [forward, *split_gradient_pass(backward, shard)]


class RmsNorm(_Norm):
    """Compute `source / sqrt(mean(source ** 2) + epsilon) * weight` for each token.

    With `has_unit_offset`, the factor is 1 + `weight`. With `allows_feature_cuts`, the dimensions
    are (features,), and the shards of a token exchange their sums. Otherwise there are none.

    Set `padding_index` only in a model without biases, whose embedding gives that id no gradient.
    If its embedding is zero, so are all activations of the padding that starts a sample, and their
    gradient adds exactly zero to every parameter. But each norm multiplies it by 1 / sqrt(epsilon),
    until it is infinite and its products with zero are NaN. So that gradient is set to zero.
    Where a zero `source` does not prove a zero embedding, set `keeps_moderate_gradients`: only a
    gradient that this growth has made huge is then set to zero.
    """

    def __init__(
        self,
        name: str,
        source: Tensor,
        weight: Parameter,
        epsilon: float,
        padding_index: int | None = None,
        *,
        has_unit_offset: bool = False,
        allows_feature_cuts: bool = False,
        keeps_moderate_gradients: bool = False,
    ) -> None:
        if allows_feature_cuts and padding_index is not None:
            raise ValueError(f"padding_index={padding_index} of {name} needs whole rows")
        super().__init__(name, source, (weight,), epsilon)
        self.dimensions = (source.features,) if allows_feature_cuts else ()
        self._padding_index = padding_index
        self._max_kept_gradient = _MAX_MODERATE_GRADIENT if keeps_moderate_gradients else 0.0
        self._has_unit_offset = has_unit_offset
        self._row_sums = (
            Tensor(f"{name}.sums", build_uncut_dimension("norm_sums", 1)),
            Tensor(f"{name}.gradient_sums", build_uncut_dimension("norm_gradient_sums", 2)),
        )

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the passes. If the features are cut, a pass of partial row sums precedes each."""
        if not any(features.path for features in shard.features):
            return super().list_passes(shard)
        passes = super().list_passes(shard._replace(defers_sums=False))
        (features,) = shard.features
        tree = (features.boundaries, features.merge_counts)

        def run_forward(_: PassContext, values: Matrix, sums: Matrix) -> None:
            from soapstone.kernels.rowwise.norm import sum_row_products

            sum_row_products(sums, values, tree)

        def run_backward(
            _: PassContext, gradient: Matrix, values: Matrix, weight: Matrix, sums: Matrix
        ) -> None:
            from soapstone.kernels.rowwise.norm import sum_row_products

            operands = (gradient, weight)
            sum_row_products(sums, values, tree, operands, has_unit_offset=self._has_unit_offset)

        cut_passes = []
        for work, tensor in zip(passes, self._row_sums, strict=True):
            sums = build_access(tensor, shard.tokens)
            element_count = sum(read.region.element_count for read in work.reads)
            summation = Pass(
                work.phase,
                run_backward if work.is_gradient else run_forward,
                Cost("rowwise", 2.0 * element_count, 4.0 * element_count),
                reads=work.reads,
                weights=work.weights if work.is_gradient else (),
                writes=(sums._replace(path=features.path),),
                is_gradient=work.is_gradient,
            )
            cut_passes += [summation, replace(work, reads=(*work.reads, sums))]
        return cut_passes


class LayerNorm(_Norm):
    """Compute `(source - mean) / sqrt(variance + epsilon) * weight + bias` for each token."""

    def __init__(
        self, name: str, source: Tensor, weight: Parameter, bias: Parameter, epsilon: float
    ) -> None:
        super().__init__(name, source, (weight, bias), epsilon)


def _clear_padding(
    batch: MicroBatch,
    tokens: range,
    padding_index: int,
    max_kept: float,
    values: Matrix,
    gradient: Matrix,
) -> None:
    """Zero the `gradient` of each document's leading padding, where its `values` are all zero.

    A row stays if all its magnitudes are below `max_kept`.
    """
    from soapstone.kernels.threadpool.pool import submit_launch

    if padding_index not in batch.inputs[batch.document_boundaries[:-1]]:
        return
    leading_rows = batch.find_padding_rows(tokens, padding_index)

    def clear_rows() -> int:
        zero_rows = leading_rows[~decode_values(values[leading_rows]).any(axis=1)]
        magnitudes = np.abs(decode_values(gradient[zero_rows]))
        gradient[zero_rows[~(magnitudes < max_kept).all(axis=1)]] = 0
        return 0

    submit_launch(clear_rows)
