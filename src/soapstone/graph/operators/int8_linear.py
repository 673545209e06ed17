"""Projections whose three products run in int8. docs/int8.md defines their bits."""

from typing import Any

from soapstone.graph.batch import Indices, PassContext
from soapstone.graph.encoding import FLOAT32, Encoding
from soapstone.graph.operator import Matrix, Shard
from soapstone.graph.operators.linear import Linear
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.spec.precision import Precision


class Int8Linear(Linear):
    """A `Linear` of a quantized `weight`.

    The first token of a document has far larger activations than any other, in a few features. So
    the forward product of `MicroBatch.leading_rows` is in bfloat16.
    """

    supports_bfloat16 = True

    def __init__(
        self, name: str, source: Tensor, weight: Parameter, output_encoding: Encoding = FLOAT32
    ) -> None:
        if not weight.is_quantized:
            raise ValueError(f"{name} needs a quantized weight, but {weight.name} is not")
        super().__init__(name, source, weight, Precision.INT8, output_encoding)

    def multiply_weights(
        self, shard: Shard, is_forward: bool, context: PassContext, *arrays: Matrix
    ) -> None:
        from soapstone.kernels.int8.products import multiply_int8

        operand, weights, product = arrays
        summed = shard.features[is_forward]
        multiply_int8(
            product,
            operand,
            weights,
            summed.boundaries,
            summed.merge_counts,
            transpose_right=is_forward == self.rows_are_outputs,
            wide_rows=self._get_wide_rows(shard, context) if is_forward else None,
            targets=None if is_forward else self._get_targets(shard, context),
        )

    def accumulate_gradient(self, shard: Shard, context: PassContext, *arrays: Any) -> None:
        from soapstone.kernels.int8.products import accumulate_int8

        left, right, sums = arrays
        targets = self._get_targets(shard, context)
        term_count = 1 if targets is None else 2
        rounding = context.build_rounding(
            self.name, self.get_weight_shard(shard), shard.tokens, term_count
        )
        blocks = context.batch.get_block_boundaries(shard.tokens)
        context.headroom_mask |= accumulate_int8(
            sums, left, right, blocks, rounding, targets=targets
        )

    def _get_wide_rows(self, shard: Shard, context: PassContext) -> Indices | None:
        return context.batch.get_leading_rows(shard.tokens)

    def _get_targets(self, shard: Shard, context: PassContext) -> Indices | None:
        """Return the column of each row of the output's gradient that is not quantized, if any."""
        return None


class Int8Logits(Int8Linear):
    """The projection to the vocabulary, whose source is normalized.

    The gradient of a token's target is far larger than that of most other logits, so the gradient
    products take that term in bfloat16.
    """

    def _get_wide_rows(self, shard: Shard, context: PassContext) -> None:
        return None

    def _get_targets(self, shard: Shard, context: PassContext) -> Indices:
        batch = context.batch
        return batch.targets[batch.get_rows(shard.tokens)] - shard.features[0].start
