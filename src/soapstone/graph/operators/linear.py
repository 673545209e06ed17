"""The product of an activation and a weight matrix."""

from collections.abc import Collection
from functools import partial
from typing import Any

from soapstone.graph.batch import PassContext
from soapstone.graph.dimension import Dimension
from soapstone.graph.encoding import FLOAT32, OPERAND_ENCODINGS, Encoding
from soapstone.graph.operator import (
    Cost,
    Matrix,
    Operator,
    ParameterShard,
    Pass,
    Shard,
    build_access,
)
from soapstone.graph.tensor import Parameter, Region, Tensor
from soapstone.kernels.constants import get_packed_left_bytes
from soapstone.spec.plan import Phase
from soapstone.spec.precision import Precision


def get_output_features(source: Tensor, weight: Parameter) -> Dimension:
    """Return the dimension of the matrix `weight` that `source` does not have."""
    if weight.columns is None or source.features not in (weight.rows, weight.columns):
        raise ValueError(f"{weight.name} is not a matrix over {source.features.name!r}")
    return weight.rows if weight.columns is source.features else weight.columns


class Linear(Operator):
    """Project `source` through `weight`, either of whose dimensions is `source.features`.

    The dimensions are (output features, input features). All three products have `precision`.
    """

    output: Tensor
    allows_row_slices = True
    supports_bfloat16 = False
    _prepared_products: Collection[bool] = ()

    def __init__(
        self,
        name: str,
        source: Tensor,
        weight: Parameter,
        precision: Precision,
        output_encoding: Encoding = FLOAT32,
    ) -> None:
        output_features = get_output_features(source, weight)
        self.rows_are_outputs = weight.columns is source.features
        self.name = name
        self.inputs = (source,)
        self.parameters = (weight,)
        self.output = Tensor(name, output_features, encoding=output_encoding)
        self.dimensions = (output_features, source.features)
        self._precision = precision
        operands = (source, weight, self.output.gradient)
        self.read_encodings = dict.fromkeys(operands, OPERAND_ENCODINGS[precision])

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the forward, input-gradient and weight-gradient products."""
        (source,) = self.inputs
        (outputs, inputs) = shard.features
        tokens = shard.tokens
        weight = self.get_weight_shard(shard)
        activation = build_access(source, tokens, inputs)
        gradient = build_access(self.output.gradient, tokens, outputs)
        flops = 2.0 * len(tokens) * weight.region.element_count
        activation_bytes = sum(
            access.region.get_size_bytes(access.tensor.encoding)
            for access in (activation, gradient)
        )
        weight_bytes = weight.region.get_size_bytes(weight.parameter.encoding)
        sum_bytes = weight.region.get_size_bytes(weight.parameter.accumulator_encoding)

        def build_product(phase: Phase, left: Tensor, result: Tensor) -> Pass:
            is_forward = phase == Phase.FORWARD
            summed, kept = (inputs, outputs) if is_forward else (outputs, inputs)
            is_int8 = weight.parameter.is_quantized
            is_prepared = is_forward in self._prepared_products
            quantized_count = weight.region.element_count * (is_int8 and not is_prepared)
            return Pass(
                phase,
                partial(self.multiply_weights, shard, is_forward),
                Cost("matmul", flops, activation_bytes + weight_bytes, is_int8, quantized_count),
                reads=(build_access(left, tokens, summed),),
                weights=(weight,),
                writes=(build_access(result, tokens, kept)._replace(path=summed.path),),
                is_gradient=not is_forward,
                supports_bfloat16=self.supports_bfloat16,
            )

        return [
            build_product(Phase.FORWARD, source, self.output),
            build_product(Phase.INPUT_GRADIENT, self.output.gradient, source.gradient),
            Pass(
                Phase.WEIGHT_GRADIENT,
                partial(self.accumulate_gradient, shard),
                Cost(
                    "accumulate",
                    flops,
                    activation_bytes + 2 * sum_bytes,
                    weight.parameter.is_quantized,
                ),
                reads=(gradient, activation) if self.rows_are_outputs else (activation, gradient),
                accumulators=(weight,),
                is_gradient=True,
                supports_bfloat16=self.supports_bfloat16,
            ),
        ]

    def get_weight_shard(self, shard: Shard) -> ParameterShard:
        """Return the region of the weight that `shard` uses."""
        rows, columns = shard.features if self.rows_are_outputs else shard.features[::-1]
        region = Region(rows.start, rows.stop, columns.start, columns.stop)
        return ParameterShard(self.parameters[0], region)

    def get_workspace_bytes(self, shard: Shard, row_count: int) -> int:
        if self._precision != Precision.BFLOAT16:
            return 0
        rows, columns = shard.features if self.rows_are_outputs else shard.features[::-1]
        return get_packed_left_bytes((rows.size, columns.size), row_count)

    def multiply_weights(
        self, shard: Shard, is_forward: bool, context: PassContext, *arrays: Matrix
    ) -> None:
        """Run the forward or the input-gradient pass of `shard`."""
        from soapstone.kernels.matmul.products import multiply

        operand, weights, product = arrays
        summed = shard.features[is_forward]
        multiply(
            product,
            operand,
            weights,
            summed.boundaries,
            summed.merge_counts,
            transpose_right=is_forward == self.rows_are_outputs,
            precision=self._precision,
        )

    def accumulate_gradient(self, shard: Shard, context: PassContext, *arrays: Any) -> None:
        """Run the weight-gradient pass of `shard`."""
        from soapstone.kernels.matmul.products import accumulate_product

        left, right, sums = arrays
        blocks = context.batch.get_block_boundaries(shard.tokens)
        context.headroom_mask |= accumulate_product(
            sums, left, right, blocks, context.block_limit, precision=self._precision
        )
