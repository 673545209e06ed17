"""Elementwise nonlinear functions, plain and gated."""

from typing import Literal

from soapstone.graph.batch import PassContext
from soapstone.graph.operator import Matrix, Operator, Pass, Shard
from soapstone.graph.operators.rowwise import build_rowwise_pass, check_operands
from soapstone.graph.tensor import Tensor
from soapstone.spec.plan import Phase

ActivationFunction = Literal["silu", "gelu", "gelu_tanh", "relu"]

FLOPS_PER_ELEMENT = {"silu": 25.0, "gelu": 50.0, "gelu_tanh": 30.0, "relu": 1.0}


class Activation(Operator):
    """Apply `function` to each element of `source`. The dimensions are (features,)."""

    output: Tensor
    allows_row_slices = True

    def __init__(self, name: str, source: Tensor, function: ActivationFunction) -> None:
        if function not in FLOPS_PER_ELEMENT:
            raise ValueError(f"function={function!r} is not one of {list(FLOPS_PER_ELEMENT)}")
        self.name = name
        self.inputs = (source,)
        self.dimensions = (source.features,)
        self.output = Tensor(name, source.features, encoding=source.encoding)
        self._function = function

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the function, and its derivative recomputed from the inputs."""
        tokens = shard.tokens
        (features,) = shard.features
        flops = FLOPS_PER_ELEMENT[self._function]
        return [
            build_rowwise_pass(
                Phase.FORWARD,
                self._run_forward,
                tokens,
                features,
                reads=self.inputs,
                writes=[self.output],
                flops_per_element=flops,
                allows_in_place=True,
                supports_bfloat16=True,
            ),
            build_rowwise_pass(
                Phase.INPUT_GRADIENT,
                self._run_backward,
                tokens,
                features,
                reads=[self.output.gradient, *self.inputs],
                writes=[tensor.gradient for tensor in self.inputs],
                flops_per_element=1.5 * flops,
                allows_in_place=True,
                supports_bfloat16=True,
            ),
        ]

    def _run_forward(self, _: PassContext, *arrays: Matrix) -> None:
        from soapstone.kernels.rowwise.activation import apply_activation

        apply_activation(self._function, arrays[-1], arrays[:-1])

    def _run_backward(self, _: PassContext, gradient: Matrix, *arrays: Matrix) -> None:
        from soapstone.kernels.rowwise.activation import compute_activation_gradients

        count = len(self.inputs)
        compute_activation_gradients(self._function, arrays[count:], gradient, arrays[:count])


class GatedActivation(Activation):
    """Compute `function(gate) * up` for each element. The dimensions are (features,)."""

    def __init__(self, name: str, gate: Tensor, up: Tensor, function: ActivationFunction) -> None:
        check_operands(gate, up)
        super().__init__(name, gate, function)
        self.inputs = (gate, up)
