"""Normally distributed values from the counter-based generator, by the Box-Muller transform."""

import math
from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.elementary import evaluate_polynomial, log
from soapstone.kernels.jit.compiler import Float32Matrix, inline_function
from soapstone.kernels.random import derive_key, generate_bits
from soapstone.kernels.rowwise.rows import count_row_items, get_item_rows, store_columns
from soapstone.kernels.threadpool.pool import kernel

# The Taylor series of sin(x) / x in x ** 2, within 6e-8 for |x| up to pi / 2.
_SINC_SERIES = tuple((-1) ** term / math.factorial(2 * term + 1) for term in range(5, -1, -1))


@inline_function
def _generate_integers(key: int, counters: Any) -> Any:
    """Return uniform integers below 2 ** 24, which float32 holds exactly."""
    return simd.convert(np.float32, simd.bitcast(np.int32, generate_bits(key, counters) >> 8))


@kernel
def _fill_rows(
    item: int,
    scratch: int,
    output: Float32Matrix,
    key: int,
    first_row: int,
    mean: np.float32,
    deviation: np.float32,
) -> None:
    width = output.shape[1]
    for row in get_item_rows(item, output.shape):
        row_key = derive_key(key, first_row + row)
        for column in range(0, width, LANE_COUNT):
            counters = (simd.get_lane_indices(np.uint32) + column) << 1
            uniform = (_generate_integers(row_key, counters) + 1.0) * 2.0**-24
            radius = simd.sqrt(log(uniform) * -2.0)
            # The sine over half a turn has the same distribution as over a whole turn.
            steps = _generate_integers(row_key, counters + 1) - (2.0**23 - 0.5)
            angle = steps * (math.pi * 2.0**-24)
            sine = evaluate_polynomial(_SINC_SERIES, angle * angle) * angle
            values = simd.fma(radius * sine, deviation, mean)
            store_columns(simd.get_row_address(output, row), column, width, values)


def fill_normal(
    output: Float32Matrix, key: int, first_row: int, mean: float, deviation: float
) -> None:
    """Write the rows from `first_row` on of the normal matrix that `key` identifies."""
    _fill_rows.run(count_row_items(output), output, key, first_row, mean, deviation)
