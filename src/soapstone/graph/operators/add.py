"""The elementwise sum of two activations."""

from dataclasses import replace

from soapstone.graph.batch import PassContext
from soapstone.graph.operator import Cost, Matrix, Operator, Pass, Shard
from soapstone.graph.operators.rowwise import build_rowwise_pass, check_operands
from soapstone.graph.tensor import Tensor
from soapstone.spec.plan import Phase


class Add(Operator):
    """Add two tensors. The dimensions are (features,)."""

    output: Tensor
    allows_row_slices = True

    def __init__(self, name: str, left: Tensor, right: Tensor) -> None:
        check_operands(left, right)
        self.name = name
        self.inputs = (left, right)
        self.dimensions = (left.features,)
        self.output = Tensor(name, left.features, encoding=left.encoding)

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the sum, and the copy of the output's gradient to both inputs."""
        tokens = shard.tokens
        (features,) = shard.features
        forward = build_rowwise_pass(
            Phase.FORWARD,
            _add,
            tokens,
            features,
            reads=self.inputs,
            writes=[self.output],
            allows_in_place=True,
            supports_bfloat16=True,
        )
        backward = build_rowwise_pass(
            Phase.INPUT_GRADIENT,
            _copy_gradient,
            tokens,
            features,
            reads=[self.output.gradient],
            writes=[tensor.gradient for tensor in self.inputs],
        )
        return [forward, replace(backward, cost=Cost("rowwise", 0.0, 0.0), is_identity=True)]


def _add(_: PassContext, left: Matrix, right: Matrix, output: Matrix) -> None:
    from soapstone.kernels.rowwise.elementwise import add_matrices

    add_matrices(output, left, right)


def _copy_gradient(_: PassContext, gradient: Matrix, left: Matrix, right: Matrix) -> None:
    from soapstone.kernels.rowwise.elementwise import copy_matrix

    copy_matrix(gradient, left, right)
