"""The multipliers that scale each row of a gradient to its integer grid."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.array_tables import (
    build_table,
    get_array_address,
    get_shape,
    locate_elements,
)
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.compiler import Float32Array, Float64Matrix, Int64Matrix
from soapstone.kernels.rowwise.rows import load_columns
from soapstone.kernels.threadpool.pool import get_pool, kernel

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


class GridChunk(NamedTuple):
    """A chunk's `multipliers`, and the moment of the previous step that they follow from."""

    multipliers: Float32Array
    second_moment: Float32Array
    settings: GridSettings


@kernel
def _average_rows(item: int, scratch: int, table: Int64Matrix) -> None:
    """Average the rows that start within the item's elements."""
    index, start, stop = locate_elements(table, item)
    _, width = get_shape(table, index)
    for row in range(-(-start // width), -(-stop // width)):
        lanes = simd.broadcast(np.float64, 0.0)
        for column in range(0, width, LANE_COUNT):
            values = load_columns(get_array_address(table, index, 0, row), column, width)
            lanes += simd.convert(np.float64, values)
        simd.store(get_array_address(table, index, 1, row), simd.sum_lanes(lanes) / width)


@kernel
def _convert_means(index: int, scratch: int, table: Int64Matrix, settings: Float64Matrix) -> None:
    square_factor, min_row_fraction, min_square, initial_multiplier = settings[index]
    row_count, _ = get_shape(table, index)
    total = 0.0
    for row in range(row_count):
        total += simd.load_scalar(np.float64, get_array_address(table, index, 1, row))
    min_mean = min_row_fraction * total / row_count
    for row in range(row_count):
        mean = simd.load_scalar(np.float64, get_array_address(table, index, 1, row))
        bound = np.float64(max(max(mean, min_mean) * square_factor, min_square))
        exponent = -(((simd.bitcast(np.int64, bound) >> 52) - 1023) >> 1)
        bits = np.int32((min(max(exponent, _MIN_EXPONENT), _MAX_EXPONENT) + 127) << 23)
        multiplier = simd.bitcast(np.float32, bits) if total else initial_multiplier
        simd.store(get_array_address(table, index, 2, row), np.float32(multiplier))


def compute_multipliers(chunks: Sequence[GridChunk]) -> None:
    """Write the reciprocal of each row's spacing."""
    entries = [
        (moment.reshape(len(multipliers), -1), np.empty(len(multipliers), np.float64), multipliers)
        for multipliers, moment, _ in chunks
    ]
    item_count, table = build_table(entries)
    settings = np.array([chunk.settings for chunk in chunks], np.float64, ndmin=2)
    _average_rows.run(item_count, table)
    # On the pool, even a single item does not make the caller wait for the first kernel.
    _convert_means.run_on(get_pool(), len(chunks), (table, settings))
