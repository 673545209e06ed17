"""Projections whose three products run in int8. docs/int8.md defines their bits."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.batch import Indices, PassContext
from soapstone.graph.encoding import FLOAT32, Encoding
from soapstone.graph.operator import Matrix, Preparation, Shard
from soapstone.graph.operators.linear import Linear
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.kernels.int8 import layout
from soapstone.spec.plan import Phase
from soapstone.spec.precision import Precision


class Padding(NamedTuple):
    """The arguments of `MicroBatch.find_padding_rows` for the rows whose source can be zero."""

    padding_index: int
    min_run_length: int | None


class Int8Linear(Linear):
    """A `Linear` of a quantized `weight`.

    The first token of a document has far larger activations than any other, in a few features. So
    the forward product of `MicroBatch.leading_rows` is in bfloat16.

    Norms amplify the gradient of zero activations, and one such row would set the scales of its
    whole token block. So the weight gradient of the rows of `padding` is in bfloat16.

    `prepared_phases` are the products whose weights a node quantizes once a step, for one byte of
    memory a weight each. The other products quantize them in every pass.
    """

    supports_bfloat16 = True
    has_targets = False

    def __init__(
        self,
        name: str,
        source: Tensor,
        weight: Parameter,
        output_encoding: Encoding = FLOAT32,
        prepared_phases: Sequence[Phase] = (),
        padding: Padding | None = None,
    ) -> None:
        if not weight.is_quantized:
            raise ValueError(f"{name} needs a quantized weight, but {weight.name} is not")
        super().__init__(name, source, weight, Precision.INT8, output_encoding)
        self._prepared_products = [phase == Phase.FORWARD for phase in prepared_phases]
        self._padding = padding

    def list_preparations(self, shard: Shard) -> list[Preparation]:
        def quantize_weights(target: NDArray[np.uint8], weights: Matrix) -> None:
            from soapstone.kernels.int8.quantize import quantize

            for is_forward, operand in self._get_operands(shard, target).items():
                quantize(operand, weights, int(is_forward == self.rows_are_outputs))

        size_bytes = sum(_get_operand_bytes(shard, item) for item in self._prepared_products)
        preparation = Preparation(self.get_weight_shard(shard), size_bytes, quantize_weights)
        return [preparation] if size_bytes else []

    def get_workspace_bytes(self, shard: Shard, row_count: int) -> int:
        outputs, inputs = shard.features
        return max(
            layout.get_product_workspace_bytes((row_count, outputs.size), inputs.boundaries),
            layout.get_product_workspace_bytes(
                (row_count, inputs.size), outputs.boundaries, has_targets=self.has_targets
            ),
            layout.get_gradient_workspace_bytes((outputs.size, inputs.size), row_count),
        )

    def multiply_weights(
        self, shard: Shard, is_forward: bool, context: PassContext, *arrays: Matrix
    ) -> None:
        from soapstone.kernels.int8.products import multiply_int8

        operand, weights, product = arrays
        summed = shard.features[is_forward]
        memory = context.prepared.get(self.get_weight_shard(shard))
        prepared = {} if memory is None else self._get_operands(shard, memory)
        multiply_int8(
            product,
            operand,
            weights,
            summed.boundaries,
            summed.merge_counts,
            transpose_right=is_forward == self.rows_are_outputs,
            wide_rows=self._get_wide_rows(shard, context) if is_forward else None,
            targets=None if is_forward else self._get_targets(shard, context),
            quantized_right=prepared.get(is_forward),
        )

    def accumulate_gradient(self, shard: Shard, context: PassContext, *arrays: Any) -> None:
        from soapstone.kernels.int8.products import accumulate_int8

        left, right, sums = arrays
        targets = self._get_targets(shard, context)
        term_count = 2 if self.has_targets or self._padding else 1
        rounding = context.build_rounding(
            self.name, self.get_weight_shard(shard), shard.tokens, term_count
        )
        blocks = context.batch.get_block_boundaries(shard.tokens)
        rows = None
        if self._padding:
            rows = context.batch.find_padding_rows(shard.tokens, *self._padding)
        context.headroom_mask |= accumulate_int8(
            sums, left, right, blocks, rounding, targets=targets, wide_rows=rows
        )

    def _get_operands(
        self, shard: Shard, memory: NDArray[np.uint8]
    ) -> dict[bool, layout.Quantized]:
        """Return the parts of the prepared `memory`, by whether they serve the forward product."""
        operands = {}
        for is_forward in self._prepared_products:
            summed = shard.features[is_forward]
            kept = shard.features[not is_forward]
            size_bytes = _get_operand_bytes(shard, is_forward)
            operands[is_forward] = layout.Quantized(
                memory[:size_bytes], layout.Side.RIGHT, kept.size, summed.boundaries
            )
            memory = memory[size_bytes:]
        return operands

    def _get_wide_rows(self, shard: Shard, context: PassContext) -> Indices | None:
        return context.batch.get_leading_rows(shard.tokens)

    def _get_targets(self, shard: Shard, context: PassContext) -> Indices | None:
        """Return the column of each row of the output's gradient that is not quantized, if any."""
        return None


def _get_operand_bytes(shard: Shard, is_forward: bool) -> int:
    summed = shard.features[is_forward]
    kept = shard.features[not is_forward]
    return layout.get_quantized_bytes(kept.size, summed.boundaries)


class Int8Logits(Int8Linear):
    """The projection to the vocabulary, whose source is normalized.

    The gradient of a token's target is far larger than that of most other logits, so the gradient
    products take that term in bfloat16. Each tile of the loss is a pass, so both products have
    prepared weights.
    """

    has_targets = True

    def __init__(self, name: str, source: Tensor, weight: Parameter) -> None:
        super().__init__(name, source, weight, FLOAT32, (Phase.FORWARD, Phase.INPUT_GRADIENT))

    def _get_wide_rows(self, shard: Shard, context: PassContext) -> None:
        return None

    def _get_targets(self, shard: Shard, context: PassContext) -> Indices:
        batch = context.batch
        return batch.targets[batch.get_rows(shard.tokens)] - shard.features[0].start
