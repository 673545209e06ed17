"""A vector parameter added to each token."""

from soapstone.graph.batch import PassContext
from soapstone.graph.operator import Accumulator, Matrix, Operator, Pass, Shard
from soapstone.graph.operators.rowwise import (
    build_rowwise_pass,
    check_operands,
    split_gradient_pass,
)
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.spec.plan import Phase


class Bias(Operator):
    """Add the vector `bias` to each row of `source`. The dimensions are (features,)."""

    output: Tensor
    allows_row_slices = True

    def __init__(self, name: str, source: Tensor, bias: Parameter) -> None:
        check_operands(source, bias)
        self.name = name
        self.inputs = (source,)
        self.parameters = (bias,)
        self.dimensions = (source.features,)
        self.output = Tensor(name, source.features, encoding=source.encoding)

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the sum, and one pass for both gradients."""
        tokens = shard.tokens
        (features,) = shard.features

        def run_backward(
            context: PassContext,
            gradient: Matrix,
            source_gradient: Matrix,
            sums: Accumulator | None = None,
        ) -> None:
            from soapstone.kernels.rowwise.bias import compute_bias_gradients

            blocks = context.batch.get_block_boundaries(tokens)
            context.headroom_mask |= compute_bias_gradients(
                source_gradient, sums, gradient, blocks, context.block_limit
            )

        forward = build_rowwise_pass(
            Phase.FORWARD,
            _run_forward,
            tokens,
            features,
            reads=self.inputs,
            weights=self.parameters,
            writes=[self.output],
            allows_in_place=True,
            supports_bfloat16=True,
        )
        backward = build_rowwise_pass(
            Phase.INPUT_GRADIENT,
            run_backward,
            tokens,
            features,
            reads=[self.output.gradient],
            writes=[self.inputs[0].gradient],
            accumulators=self.parameters,
            allows_in_place=True,
            supports_bfloat16=True,
        )
        return [forward, *split_gradient_pass(backward, shard)]


def _run_forward(_: PassContext, source: Matrix, bias: Matrix, output: Matrix) -> None:
    from soapstone.kernels.rowwise.bias import add_bias

    add_bias(output, source, bias)
