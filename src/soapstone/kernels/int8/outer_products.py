"""The terms of an int8 weight gradient that come from rows that are not quantized."""

from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.checksums import get_accumulator_checksum
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.headroom import update_peaks
from soapstone.kernels.int8 import rounding as dither
from soapstone.kernels.int8.blocks import load_rounded
from soapstone.kernels.int8.layout import GradientRounding
from soapstone.kernels.int8.token_rows import get_rounding_arguments
from soapstone.kernels.jit.compiler import (
    Float32Array,
    FloatMatrix,
    Int32Matrix,
    Int64Array,
    inline_function,
)
from soapstone.kernels.random import derive_key
from soapstone.kernels.rowwise.rows import is_bfloat16
from soapstone.kernels.threadpool.pool import kernel

_ITEM_ROWS = 64
_CHUNK_COLUMNS = 1024
"""An item's sums for this many columns stay in the L2 cache."""


@inline_function
def _load_vector(matrix: FloatMatrix, row: int, column: int, stop: int) -> Any:
    address = simd.get_row_address(matrix, row)
    return load_rounded(address, column, stop - column, is_bfloat16(matrix))


@inline_function
def _find_peak(matrix: FloatMatrix, row: int, columns: range) -> Any:
    peaks = simd.broadcast(np.int32, 0)
    for column in range(columns.start, columns.stop, LANE_COUNT):
        peaks = update_peaks(peaks, _load_vector(matrix, row, column, columns.stop))
    return simd.bitcast(np.float32, simd.max_lanes(peaks))


@inline_function
def _sum_products(
    sums: int, operands: Any, tokens: Int64Array, rows: range, columns: range
) -> bool:
    """Write the FMA chains over `tokens`, unless all products are zero. Return whether it did."""
    left, right = operands
    has_terms = False
    for token in tokens:
        peaks = _find_peak(left, token, rows), _find_peak(right, token, columns)
        if np.float64(peaks[0]) * np.float64(peaks[1]) == 0:
            continue
        for row in rows:
            factor = _load_vector(left, token, row, row + 1)[0]
            address = sums + 4 * _CHUNK_COLUMNS * (row - rows.start)
            for column in range(columns.start, columns.stop, LANE_COUNT):
                values = _load_vector(right, token, column, columns.stop)
                if not has_terms:
                    simd.store(address, simd.broadcast(np.float32, 0.0))
                simd.store(address, simd.fma(values, factor, simd.load(np.float32, address)))
                address += 4 * LANE_COUNT
        has_terms = True
    return has_terms


@kernel
def _accumulate_band(
    item: int,
    scratch: int,
    accumulator: Int32Matrix,
    checksum: Int64Array,
    left: FloatMatrix,
    right: FloatMatrix,
    tokens: Int64Array,
    token_boundaries: Int64Array,
    multipliers: Float32Array,
    factor: np.float32,
    block_keys: Int64Array,
    first_row: int,
    first_column: int,
    limit: np.float32,
    block_limit: float,
    max_multiplier: np.float32,
    clamped_counts: Int64Array,
) -> int:
    limits = limit, block_limit, max_multiplier
    rounding = dither.build_rounding(
        multipliers, factor, block_keys, (first_row, first_column), limits, clamped_counts
    )
    rows = range(item * _ITEM_ROWS, min((item + 1) * _ITEM_ROWS, len(accumulator)))
    width = accumulator.shape[1]
    sums = scratch + dither.TOTALS_BYTES
    dither.clear_totals(scratch)
    for block in range(len(block_keys)):
        key = derive_key(block_keys[block], 0)
        block_tokens = tokens[token_boundaries[block] : token_boundaries[block + 1]]
        for start in range(0, width, _CHUNK_COLUMNS):
            columns = range(start, min(start + _CHUNK_COLUMNS, width))
            if _sum_products(sums, (left, right), block_tokens, rows, columns):
                for row in rows:
                    source = sums + 4 * _CHUNK_COLUMNS * (row - rows.start)
                    dither.add_row(accumulator, row, columns, source, key, rounding, scratch)
    return dither.flush_totals(scratch, simd.get_address(checksum), rounding)


def accumulate_outer_products(
    accumulator: Int32Matrix,
    left: FloatMatrix,
    right: FloatMatrix,
    tokens: Int64Array,
    block_boundaries: Int64Array,
    rounding: GradientRounding,
) -> int:
    """Add `left[rows].T @ right[rows]` for the `rows` that each block has of the sorted `tokens`.

    Both are rounded to bfloat16. A block's sum is one FMA chain from +0, which is rounded once.
    Return the headroom mask.
    """
    return _accumulate_band.run(
        -(-len(accumulator) // _ITEM_ROWS),
        accumulator,
        get_accumulator_checksum(accumulator),
        left,
        right,
        np.ascontiguousarray(tokens, np.int64),
        np.searchsorted(tokens, block_boundaries),
        *get_rounding_arguments(rounding, accumulator, block_boundaries),
    )
