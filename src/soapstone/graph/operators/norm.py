"""Normalization of each token over its features."""

import numpy as np

from soapstone.graph.batch import MicroBatch, PassContext
from soapstone.graph.operator import Accumulator, Matrix, Operator, Pass, Shard
from soapstone.graph.operators.rowwise import build_rowwise_pass, check_operands
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.spec.plan import Phase


class _Norm(Operator):
    """A norm with parameters (weight,), or with (weight, bias) if it also subtracts the mean.

    Plans cut only its tokens.
    """

    output: Tensor

    def __init__(
        self, name: str, source: Tensor, parameters: tuple[Parameter, ...], epsilon: float
    ) -> None:
        check_operands(source, *parameters)
        self.name, self.inputs, self.parameters = name, (source,), parameters
        self.output = Tensor(name, source.features)
        self._epsilon = epsilon
        self._padding_index: int | None = None

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the norm, and one pass for all gradients that recomputes the row statistics."""
        (source,), tokens, features = self.inputs, shard.tokens, self.output.features.root
        tree = (features.boundaries, features.merge_counts)

        def run_forward(_: PassContext, values: Matrix, *arrays: Matrix) -> None:
            from soapstone.kernels.rowwise.norm import normalize_rows

            normalize_rows(arrays[-1], values, arrays[:-1], tree, self._epsilon)

        def run_backward(
            context: PassContext,
            gradient: Matrix,
            values: Matrix,
            weight: Matrix,
            source_gradient: Matrix,
            *sums: Accumulator,
        ) -> None:
            from soapstone.kernels.rowwise.norm import compute_norm_gradients

            blocks = context.batch.get_block_boundaries(tokens)
            context.headroom_mask |= compute_norm_gradients(
                source_gradient,
                sums,
                gradient,
                values,
                weight,
                tree,
                self._epsilon,
                blocks,
                context.block_limit,
            )
            if self._padding_index is not None:
                _clear_padding(context.batch, tokens, self._padding_index, values, source_gradient)

        return [
            build_rowwise_pass(
                Phase.FORWARD,
                run_forward,
                tokens,
                features,
                reads=[source],
                weights=self.parameters,
                writes=[self.output],
                flops_per_element=6.0,
            ),
            build_rowwise_pass(
                Phase.INPUT_GRADIENT,
                run_backward,
                tokens,
                features,
                reads=[self.output.gradient, source],
                weights=self.parameters[:1],
                writes=[source.gradient],
                accumulators=self.parameters,
                flops_per_element=16.0,
            ),
        ]


class RmsNorm(_Norm):
    """Compute `source / sqrt(mean(source ** 2) + epsilon) * weight` for each token.

    Set `padding_index` only in a model without biases, whose embedding gives that id no gradient.
    If its embedding is zero, so are all activations of the padding that starts a sample, and their
    gradient adds exactly zero to every parameter. But each norm multiplies it by 1 / sqrt(epsilon),
    until it is infinite and its products with zero are NaN. So that gradient is set to zero.
    """

    def __init__(
        self,
        name: str,
        source: Tensor,
        weight: Parameter,
        epsilon: float,
        padding_index: int | None = None,
    ) -> None:
        super().__init__(name, source, (weight,), epsilon)
        self._padding_index = padding_index


class LayerNorm(_Norm):
    """Compute `(source - mean) / sqrt(variance + epsilon) * weight + bias` for each token."""

    def __init__(
        self, name: str, source: Tensor, weight: Parameter, bias: Parameter, epsilon: float
    ) -> None:
        super().__init__(name, source, (weight, bias), epsilon)


def _clear_padding(
    batch: MicroBatch, tokens: range, padding_index: int, values: Matrix, gradient: Matrix
) -> None:
    """Zero the `gradient` of each sample's leading padding, where its `values` are all zero."""
    from soapstone.kernels.threadpool.pool import submit_launch

    if padding_index not in batch.inputs[batch.sample_boundaries[:-1]]:
        return
    rows = np.arange(batch.row_count)
    last_text_rows = np.maximum.accumulate(np.where(batch.inputs == padding_index, -1, rows))
    is_leading = last_text_rows < rows - batch.positions
    leading_rows = np.flatnonzero(is_leading[batch.get_rows(tokens)])

    def clear_rows() -> int:
        gradient[leading_rows[~values[leading_rows].any(axis=1)]] = 0
        return 0

    submit_launch(clear_rows)
