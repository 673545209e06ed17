"""The sums of squares of many float32 vectors in one launch."""

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.bit_planes import PREFETCH_BYTES
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.compiler import Float64Array, Int64Matrix
from soapstone.kernels.rowwise.rows import load_columns
from soapstone.kernels.threadpool.pool import kernel


@kernel
def _sum_squares(item: int, scratch: int, square_sums: Float64Array, extents: Int64Matrix) -> None:
    address = extents[item, 0]
    length = extents[item, 1]
    squares = simd.broadcast(np.float64, 0.0)
    for index in range(0, length, LANE_COUNT):
        simd.prefetch(address + 4 * index + PREFETCH_BYTES)
        values = simd.convert(np.float64, load_columns(address, index, length))
        squares = simd.fma(values, values, squares)
    square_sums[item] = simd.sum_lanes(squares)


def compute_square_sums(extents: Int64Matrix) -> Float64Array:
    """Return the sum of squares of each (address, length) of `extents`, in a fixed order."""
    square_sums = np.empty(len(extents), np.float64)
    _sum_squares.run(len(extents), square_sums, extents)
    return square_sums
