"""The product of an activation and a weight matrix."""

from soapstone.graph.batch import PassContext
from soapstone.graph.dimension import Dimension
from soapstone.graph.encoding import FLOAT32, OPERAND_ENCODINGS, Encoding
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

    def __init__(
        self,
        name: str,
        source: Tensor,
        weight: Parameter,
        precision: Precision,
        output_encoding: Encoding = FLOAT32,
    ) -> None:
        output_features = get_output_features(source, weight)
        self._rows_are_outputs = weight.columns is source.features
        self.name, self.inputs, self.parameters = name, (source,), (weight,)
        self.output = Tensor(name, output_features, encoding=output_encoding)
        self.dimensions = (output_features, source.features)
        self._precision = precision
        operands = (source, weight, self.output.gradient)
        self.read_encodings = dict.fromkeys(operands, OPERAND_ENCODINGS[precision])

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the forward, input-gradient and weight-gradient products."""
        (source,), (outputs, inputs), tokens = self.inputs, shard.features, shard.tokens
        rows, columns = (outputs, inputs) if self._rows_are_outputs else (inputs, outputs)
        region = Region(rows.start, rows.stop, columns.start, columns.stop)
        weight = (ParameterShard(self.parameters[0], region),)
        activation = build_access(source, tokens, inputs)
        gradient = build_access(self.output.gradient, tokens, outputs)
        flops = 2.0 * len(tokens) * region.element_count
        activation_bytes = 4.0 * len(tokens) * (inputs.size + outputs.size)

        def build_product(phase: Phase, left: Tensor, result: Tensor) -> Pass:
            is_forward = phase == Phase.FORWARD
            summed, kept = (inputs, outputs) if is_forward else (outputs, inputs)

            def run(_: PassContext, operand: Matrix, weights: Matrix, product: Matrix) -> None:
                from soapstone.kernels.matmul.products import multiply

                multiply(
                    product,
                    operand,
                    weights,
                    summed.boundaries,
                    summed.merge_counts,
                    transpose_right=is_forward == self._rows_are_outputs,
                    precision=self._precision,
                )

            return Pass(
                phase,
                run,
                Cost("matmul", flops, activation_bytes + 4.0 * region.element_count),
                reads=(build_access(left, tokens, summed),),
                weights=weight,
                writes=(build_access(result, tokens, kept)._replace(path=summed.path),),
                is_gradient=not is_forward,
            )

        def accumulate(
            context: PassContext, left: Matrix, right: Matrix, sums: Accumulator
        ) -> None:
            from soapstone.kernels.matmul.products import accumulate_product

            blocks = context.batch.get_block_boundaries(tokens)
            context.headroom_mask |= accumulate_product(
                sums, left, right, blocks, context.block_limit, precision=self._precision
            )

        return [
            build_product(Phase.FORWARD, source, self.output),
            build_product(Phase.INPUT_GRADIENT, self.output.gradient, source.gradient),
            Pass(
                Phase.WEIGHT_GRADIENT,
                accumulate,
                Cost("accumulate", flops, activation_bytes + 16.0 * region.element_count),
                reads=(gradient, activation) if self._rows_are_outputs else (activation, gradient),
                accumulators=weight,
                is_gradient=True,
            ),
        ]
