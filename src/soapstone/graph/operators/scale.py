"""The product of an activation and a constant."""

from soapstone.graph.batch import PassContext
from soapstone.graph.operator import Matrix, Operator, Pass, Shard
from soapstone.graph.operators.rowwise import list_diagonal_passes
from soapstone.graph.tensor import Tensor


class Scale(Operator):
    """Multiply each element by `factor`, rounded to float32. The dimensions are (features,)."""

    output: Tensor
    allows_row_slices = True

    def __init__(self, name: str, source: Tensor, factor: float) -> None:
        self.name = name
        self.inputs = (source,)
        self.dimensions = (source.features,)
        self.output = Tensor(name, source.features, encoding=source.encoding)
        self._factor = factor

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the same product of the input and of the output's gradient."""
        return list_diagonal_passes(
            self._run_product, shard, self.inputs[0], self.output, supports_bfloat16=True
        )

    def _run_product(self, _: PassContext, values: Matrix, output: Matrix) -> None:
        from soapstone.kernels.rowwise.elementwise import scale_matrix

        scale_matrix(output, values, self._factor)
