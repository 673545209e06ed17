"""The addition of a vector to each row, and its gradients."""

import numpy as np

from soapstone.kernels.jit.compiler import FloatMatrix, Int64Array, Int64Matrix
from soapstone.kernels.rowwise.column_sums import accumulate_column_sums
from soapstone.kernels.rowwise.elementwise import add_matrices, copy_matrix
from soapstone.kernels.rowwise.rows import get_vector


def add_bias(output: FloatMatrix, source: FloatMatrix, bias: FloatMatrix) -> None:
    """Write `source` plus `bias`, of shape (columns, 1), to `output`."""
    vector = get_vector(bias, source.shape[1])
    add_matrices(output, source, np.broadcast_to(vector, source.shape))


def compute_bias_gradients(
    source_gradient: FloatMatrix,
    sums: Int64Matrix | None,
    gradient: FloatMatrix,
    boundaries: Int64Array,
    limit: float,
) -> int:
    """Write `source_gradient` and add to the bias's `sums`, if any; return the headroom mask."""
    copy_matrix(gradient, source_gradient)
    return 0 if sums is None else accumulate_column_sums(sums, gradient, boundaries, limit)
