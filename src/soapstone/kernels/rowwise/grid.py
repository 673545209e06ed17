"""The multipliers that scale each row of a gradient to its integer grid."""

from typing import NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.compiler import Float32Array, Float32Matrix, Float64Array
from soapstone.kernels.rowwise.rows import count_row_items, get_item_rows, load_columns
from soapstone.kernels.threadpool.pool import kernel

_MAX_EXPONENT = 38
_MIN_EXPONENT = -62
"""A multiplier within these limits stays a normal float32 at every gradient exponent."""


class GridSettings(NamedTuple):
    """A row's spacing is the largest power of two whose square is at most `bound`.

    moment = max(the row's mean, min_row_fraction * the matrix's mean)
    bound = max(moment * square_factor, min_square)

    A matrix of zeros gets `initial_multiplier`.
    """

    square_factor: float
    min_row_fraction: float
    min_square: float
    initial_multiplier: float


@kernel
def _average_rows(item: int, scratch: int, means: Float64Array, moments: Float32Matrix) -> None:
    width = moments.shape[1]
    for row in get_item_rows(item, moments.shape):
        lanes = simd.broadcast(np.float64, 0.0)
        for column in range(0, width, LANE_COUNT):
            values = load_columns(simd.get_row_address(moments, row), column, width)
            lanes += simd.convert(np.float64, values)
        means[row] = simd.sum_lanes(lanes) / width


@kernel
def _convert_means(
    item: int,
    scratch: int,
    multipliers: Float32Array,
    means: Float64Array,
    square_factor: float,
    min_row_fraction: float,
    min_square: float,
    initial_multiplier: float,
) -> None:
    total = 0.0
    for row in range(len(means)):
        total += means[row]
    min_mean = min_row_fraction * total / len(means)
    for row in range(len(means)):
        bound = np.float64(max(max(means[row], min_mean) * square_factor, min_square))
        exponent = -(((simd.bitcast(np.int64, bound) >> 52) - 1023) >> 1)
        bits = np.int32((min(max(exponent, _MIN_EXPONENT), _MAX_EXPONENT) + 127) << 23)
        multipliers[row] = simd.bitcast(np.float32, bits) if total else initial_multiplier


def compute_multipliers(
    multipliers: Float32Array, second_moment: Float32Array, settings: GridSettings
) -> None:
    """Write the reciprocal of each row's spacing, given a chunk's moment of the previous step."""
    moments = second_moment.reshape(len(multipliers), -1)
    means = np.empty(len(moments), np.float64)
    _average_rows.run(count_row_items(moments), means, moments)
    # On the pool, this single item does not make the caller wait for the first kernel.
    _convert_means.run_in_order(1, multipliers, means, *settings)
