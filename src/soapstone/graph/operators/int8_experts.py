"""Experts whose products run in int8. docs/int8.md defines their bits."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.batch import PassContext
from soapstone.graph.encoding import BFLOAT16
from soapstone.graph.operator import Matrix, ParameterShard, Preparation, Shard
from soapstone.graph.operators.experts import (
    Experts,
    GradientCall,
    SlotGradient,
    SlotProduct,
    list_gradient_operands,
)
from soapstone.graph.operators.int8_linear import Padding
from soapstone.graph.tensor import Region
from soapstone.kernels.experts.layout import get_prepared_bytes
from soapstone.spec.plan import Phase
from soapstone.spec.precision import Precision


class Int8Experts(Experts):
    """`Experts` of quantized weights. As in `Int8Linear`, leading rows go forward in bfloat16.

    Each expert's output is rounded to bfloat16, so the dimension must keep experts whole.
    The rows of `padding` are quantized apart from the others in the weight gradients.
    """

    result_encoding = BFLOAT16
    padding: Padding | None = None

    def list_preparations(self, shard: Shard) -> list[Preparation]:
        """Return both layouts of each matrix, since an expert has too few rows to amortize them."""
        features = shard.features[0]
        region = Region(features.start, features.stop, 0, self.output.features.size)
        expert_count = features.size * self.expert_count // self.dimensions[0].size

        def quantize_weights(target: NDArray[np.uint8], weights: Matrix) -> None:
            from soapstone.kernels.experts.int8_products import prepare_weights

            prepare_weights(target, weights, expert_count)

        size_bytes = get_prepared_bytes((region.row_count, region.column_count), expert_count)
        return [
            Preparation(ParameterShard(weight, region), size_bytes, quantize_weights)
            for weight in self.weights
        ]

    def multiply_weights(
        self,
        product: SlotProduct,
        context: PassContext,
        output: Matrix,
        gates: Matrix,
        pairs: Sequence[tuple[Matrix, Matrix]],
    ) -> None:
        from soapstone.kernels.experts.int8_products import multiply_slots_int8
        from soapstone.kernels.experts.products import multiply_slots

        operands = output, gates, product.slot_count, pairs
        is_leading = np.zeros(len(gates), np.bool_)
        if product.phase == Phase.FORWARD:
            is_leading[context.batch.get_leading_rows(product.tokens)] = True
        if is_leading.any():
            multiply_slots(
                *operands,
                product.tree,
                transpose_weights=product.sums_hidden,
                precision=Precision.BFLOAT16,
                skipped_rows=~is_leading,
            )
        copies = [context.prepared[shard] for shard in product.weights if shard in context.prepared]
        multiply_slots_int8(
            *operands,
            transpose_weights=product.sums_hidden,
            prepared=copies if len(copies) == len(pairs) else (),
            skipped_rows=is_leading,
        )

    def accumulate_gradient(
        self, gradient: SlotGradient, calls: Sequence[GradientCall], sums: Any
    ) -> None:
        from soapstone.kernels.experts.int8_gradients import accumulate_slot_products_int8

        term_count = self.chains_per_block + bool(self.padding)
        arguments = self.name, gradient.weight, gradient.tokens, term_count
        roundings = [context.build_rounding(*arguments) for context, *_ in calls]
        block_keys = np.concatenate([rounding.block_keys for rounding in roundings])
        rounding = roundings[0]._replace(block_limit=roundings[0].block_limit / term_count)
        is_padding = np.concatenate([self._flag_padding(gradient.tokens, call) for call in calls])
        terms = [(block_keys, is_padding)]
        if is_padding.any():
            terms.append((~block_keys, ~is_padding))
        for keys, skipped_rows in terms:
            calls[0][0].headroom_mask |= accumulate_slot_products_int8(
                sums,
                list_gradient_operands(gradient, calls),
                gradient.slot_count,
                rounding._replace(block_keys=keys),
                first_row=gradient.first_row,
                skipped_rows=skipped_rows,
            )

    def _flag_padding(self, tokens: range, call: GradientCall) -> NDArray[np.bool_]:
        context, gates, *_ = call
        is_padding = np.zeros(len(gates), np.bool_)
        if self.padding:
            is_padding[context.batch.find_padding_rows(tokens, *self.padding)] = True
        return is_padding
