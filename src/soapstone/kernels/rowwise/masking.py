"""The gradient of tokens that a loss mask excludes."""

from soapstone.kernels.jit.compiler import Float32Matrix, Int64Array
from soapstone.kernels.threadpool.pool import kernel


def clear_rows(matrix: Float32Matrix, rows: Int64Array) -> None:
    """Set the `rows` of `matrix` to +0."""
    _clear_row.run(len(rows), matrix, rows)


@kernel
def _clear_row(index: int, scratch: int, matrix: Float32Matrix, rows: Int64Array) -> None:
    row = rows[index]
    for column in range(matrix.shape[1]):
        matrix[row, column] = 0
