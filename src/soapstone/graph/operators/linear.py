"""The product of an activation and a weight matrix."""

from functools import partial

from soapstone.graph.batch import PassContext
from soapstone.graph.dimension import Dimension, Subtree
from soapstone.graph.encoding import Encoding
from soapstone.graph.operator import (
    Accumulator,
    Cost,
    Matrix,
    Operator,
    ParameterShard,
    Pass,
    Shard,
    build_access,
)
from soapstone.graph.tensor import Parameter, Region, Tensor
from soapstone.kernels.int8.layout import MAX_BLOCK_LENGTH
from soapstone.kernels.int8.packed_weights import PackedWeights, Packing
from soapstone.spec.plan import Phase
from soapstone.spec.precision import Precision


def _has_short_leaves(dimension: Dimension) -> bool:
    return all(leaf.size <= MAX_BLOCK_LENGTH for leaf in dimension.root.leaves)


class Linear(Operator):
    """Project `source` through `weight`, either of whose dimensions is `source.features`.

    The dimensions are (output features, input features). `precision` is that of the operands of
    all three products.
    """

    output: Tensor

    def __init__(self, name: str, source: Tensor, weight: Parameter, precision: Precision) -> None:
        if weight.columns is None or source.features not in (weight.rows, weight.columns):
            raise ValueError(f"{weight.name} is not a matrix over {source.features.name!r}")
        self._rows_are_outputs = weight.columns is source.features
        output_features = weight.rows if self._rows_are_outputs else weight.columns
        self.name = name
        self.inputs = (source,)
        self.parameters = (weight,)
        self.output = Tensor(name, output_features)
        self.dimensions = (output_features, source.features)
        self._is_int8 = precision == Precision.INT8
        self._is_bfloat16 = precision == Precision.BFLOAT16
        self._allows_pairs = self._is_bfloat16 and all(map(_has_short_leaves, self.dimensions))
        self.accepts_bfloat16 = self._is_int8
        if self._is_int8:
            self.rounded_values = (weight,)
        elif self._is_bfloat16:
            self.rounded_values = (source, weight, self.output.gradient)
        else:
            self.narrow_gradient_encoding = Encoding.FLOAT32
        # A projection to the residual stream must keep the bits of its wide rows.
        if not (self._is_int8 and self._rows_are_outputs):
            self.narrow_encoding = Encoding.FLOAT32

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the forward, input-gradient and weight-gradient products."""
        (source,) = self.inputs
        (parameter,) = self.parameters
        outputs, inputs = shard.features
        tokens = shard.tokens
        rows, columns = (outputs, inputs) if self._rows_are_outputs else (inputs, outputs)
        region = Region(rows.start, rows.stop, columns.start, columns.stop)
        weight = ParameterShard(parameter, region)
        activation = build_access(source, tokens, inputs)
        gradient = build_access(self.output.gradient, tokens, outputs)
        flops = 2.0 * len(tokens) * region.element_count
        activation_bytes = (2 if self._is_int8 else 4) * len(tokens) * (inputs.size + outputs.size)
        weight_bytes = (1 if self._is_int8 else 4) * region.element_count
        sum_bytes = 2 * parameter.gradient_format.element_bytes * region.element_count
        trees = rows.sum_tree, columns.sum_tree
        packing = Packing(*trees, not self._rows_are_outputs, term_bytes=1 if self._is_int8 else 2)

        def build_product(phase: Phase, left: Tensor, result: Tensor) -> Pass:
            is_forward = phase == Phase.FORWARD
            summed, kept = (inputs, outputs) if is_forward else (outputs, inputs)
            return Pass(
                phase,
                partial(self._multiply, tokens, summed, is_forward),
                Cost("matmul", flops, activation_bytes + weight_bytes),
                reads=(build_access(left, tokens, summed),),
                weights=(weight,),
                writes=(build_access(result, tokens, kept)._replace(path=summed.path),),
                is_gradient=not is_forward,
                packings=(packing,) if self._is_int8 else (),
                optional_packings=(packing,) if self._allows_pairs else (),
            )

        return [
            build_product(Phase.FORWARD, source, self.output),
            build_product(Phase.INPUT_GRADIENT, self.output.gradient, source.gradient),
            Pass(
                Phase.WEIGHT_GRADIENT,
                partial(self._accumulate, tokens, weight),
                Cost("accumulate", flops, activation_bytes + sum_bytes),
                reads=(gradient, activation) if self._rows_are_outputs else (activation, gradient),
                accumulators=(weight,),
                is_gradient=True,
            ),
        ]

    def _multiply(
        self,
        tokens: range,
        summed: Subtree,
        is_forward: bool,
        context: PassContext,
        operand: Matrix,
        weights: Matrix | PackedWeights,
        product: Matrix,
    ) -> None:
        sums_columns = is_forward == self._rows_are_outputs
        if isinstance(weights, PackedWeights):
            from soapstone.kernels.int8.multiplication import NO_WIDE_ROWS, multiply_packed

            right = weights.summed_columns if sums_columns else weights.summed_rows
            wide_rows = (
                context.batch.list_wide_rows(tokens) if right.remainders.size else NO_WIDE_ROWS
            )
            multiply_packed(product, operand, right, summed.sum_tree, wide_rows)
        else:
            from soapstone.kernels.matmul.products import multiply

            multiply(
                product,
                operand,
                weights,
                summed.boundaries,
                summed.merge_counts,
                transpose_right=sums_columns,
                bfloat16=self._is_bfloat16,
            )

    def _accumulate(
        self,
        tokens: range,
        weight: ParameterShard,
        context: PassContext,
        left: Matrix,
        right: Matrix,
        sums: Accumulator,
    ) -> None:
        batch = context.batch
        blocks = batch.get_block_boundaries(tokens)
        if self._is_int8:
            from soapstone.kernels.int8.accumulation import accumulate_quantized_product

            keys = batch.row_keys[batch.get_rows(tokens)]
            rounding = context.get_rounding(self.name, weight)
            mask = accumulate_quantized_product(sums, left, right, blocks, keys, rounding)
        else:
            from soapstone.kernels.int8.accumulation import accumulate_paired_product, can_pair
            from soapstone.kernels.matmul.products import accumulate_product

            limit = context.block_limit
            if self._is_bfloat16 and can_pair(sums, blocks):
                mask = accumulate_paired_product(sums, left, right, blocks, limit)
            else:
                mask = accumulate_product(
                    sums, left, right, blocks, limit, bfloat16=self._is_bfloat16
                )
        context.headroom_mask |= mask
