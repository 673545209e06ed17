"""The parts of int8 products that take one row for each token, and are not quantized."""

from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.checksums import get_accumulator_checksum
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.int8 import rounding as dither
from soapstone.kernels.int8.blocks import load_rounded
from soapstone.kernels.int8.layout import GradientRounding
from soapstone.kernels.jit.compiler import (
    Float32Array,
    Float32Matrix,
    FloatMatrix,
    Int32Matrix,
    Int64Array,
    inline_function,
)
from soapstone.kernels.random import derive_key
from soapstone.kernels.rowwise.rows import (
    count_row_items,
    get_item_rows,
    is_bfloat16,
    store_columns,
)
from soapstone.kernels.threadpool.pool import get_thread_count, kernel

_NO_FACTORS = np.empty((0, 0), np.float32)
_SUMS_OFFSET = dither.TOTALS_BYTES
_CHUNK_COLUMNS = 8192
"""The columns of a row whose sums scratch memory holds at once."""


@inline_function
def _load_factor(factors: FloatMatrix, row: int, column: int) -> Any:
    if not len(factors):
        return np.float32(1)
    return load_rounded(simd.get_row_address(factors, row), column, 1, is_bfloat16(factors))[0]


@kernel
def _gather_rows(
    item: int,
    scratch: int,
    output: Float32Matrix,
    table: FloatMatrix,
    indices: Int64Array,
    factors: FloatMatrix,
) -> None:
    width = output.shape[1]
    for row in get_item_rows(item, output.shape):
        if indices[row] < 0:
            continue
        factor = _load_factor(factors, row, indices[row])
        source = simd.get_row_address(table, indices[row])
        for column in range(0, width, LANE_COUNT):
            values = load_rounded(source, column, width - column, is_bfloat16(table))
            store_columns(simd.get_row_address(output, row), column, width, values * factor)


def gather_token_rows(
    output: Float32Matrix,
    table: FloatMatrix,
    indices: Int64Array,
    factors: FloatMatrix = _NO_FACTORS,
) -> None:
    """Set `output[i]` to `table[indices[i]] * factors[i, indices[i]]`, unless the index is -1.

    Both are rounded to bfloat16. Without `factors`, the factor is 1.
    """
    if output.size:
        _gather_rows.run(count_row_items(output), output, table, indices, factors)


@inline_function
def _find_token(indices: Int64Array, index: int, start: int, stop: int) -> int:
    """Return the first token from `start` on that has `index`, or `stop`."""
    for first in range(start, stop - LANE_COUNT + 1, LANE_COUNT):
        if simd.any_lane(simd.load(np.int64, simd.get_address(indices) + 8 * first) == index):
            break
        start = first + LANE_COUNT
    while start < stop and indices[start] != index:
        start += 1
    return start


@inline_function
def _sum_token_rows(
    sums: int, sources: Any, indices: Int64Array, tokens: range, columns: range
) -> None:
    """Write the FMA chains over those of `tokens` that have the same index as the first."""
    rows, factors = sources
    token = tokens.start
    index = indices[tokens.start]
    for offset in range(0, 4 * len(columns), 64):
        simd.store(sums + offset, simd.broadcast(np.float32, 0.0))
    while token < tokens.stop:
        factor = _load_factor(factors, token, index)
        source = simd.get_row_address(rows, token)
        for column in range(columns.start, columns.stop, LANE_COUNT):
            values = load_rounded(source, column, columns.stop - column, is_bfloat16(rows))
            address = sums + 4 * (column - columns.start)
            simd.store(address, simd.fma(values, factor, simd.load(np.float32, address)))
        token = _find_token(indices, index, token + 1, tokens.stop)


@kernel
def _accumulate_rows(
    item: int,
    scratch: int,
    item_count: int,
    accumulator: Int32Matrix,
    checksum: Int64Array,
    rows: FloatMatrix,
    factors: FloatMatrix,
    indices: Int64Array,
    boundaries: Int64Array,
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
    sources = (rows, factors)
    sums = scratch + _SUMS_OFFSET
    width = accumulator.shape[1]
    dither.clear_totals(scratch)
    for block in range(len(boundaries) - 1):
        key = derive_key(block_keys[block], 0)
        for token in range(boundaries[block], boundaries[block + 1]):
            row = indices[token]
            if row & (item_count - 1) != item or not 0 <= row < len(accumulator):
                continue
            if _find_token(indices, row, boundaries[block], token) < token:
                continue
            for start in range(0, width, _CHUNK_COLUMNS):
                columns = range(start, min(start + _CHUNK_COLUMNS, width))
                tokens = range(token, boundaries[block + 1])
                _sum_token_rows(sums, sources, indices, tokens, columns)
                dither.add_row(accumulator, row, columns, sums, key, rounding, scratch)
    return dither.flush_totals(scratch, simd.get_address(checksum), rounding)


def get_rounding_arguments(
    rounding: GradientRounding, accumulator: Int32Matrix, block_boundaries: Int64Array
) -> tuple[Any, ...]:
    """Return the fields of `rounding` for a kernel, after checking their sizes."""
    counts = len(rounding.multipliers), len(rounding.block_keys)
    if counts != (expected := (len(accumulator), len(block_boundaries) - 1)):
        raise ValueError(f"expected {expected} multipliers and block_keys, got {counts}")
    return tuple(rounding._replace(limit=min(rounding.limit, dither.MAX_TERM)))


def accumulate_token_rows(
    accumulator: Int32Matrix,
    rows: FloatMatrix,
    indices: Int64Array,
    block_boundaries: Int64Array,
    rounding: GradientRounding,
    factors: FloatMatrix = _NO_FACTORS,
) -> int:
    """Add `rows[i] * factors[i, indices[i]]` to row `indices[i]` of `accumulator`, if it exists.

    Both are rounded to bfloat16. Without `factors`, the factor is 1. A token block's terms for one
    row are one FMA chain from +0, which is rounded once. Return the headroom mask.
    """
    if rows.shape != (len(indices), accumulator.shape[1]) or block_boundaries[-1] != len(rows):
        raise ValueError(
            f"expected {len(indices)} rows of {accumulator.shape[1]} columns in blocks, got shape "
            f"{rows.shape} and blocks that end at {block_boundaries[-1]}"
        )
    # Each item owns the rows of one residue modulo a power of two, so no two write the same row.
    item_count = 1 << (min(2 * get_thread_count() - 1, count_row_items(rows)) - 1).bit_length()
    return _accumulate_rows.run(
        item_count,
        item_count,
        accumulator,
        get_accumulator_checksum(accumulator),
        rows,
        factors,
        np.ascontiguousarray(indices, np.int64),
        np.ascontiguousarray(block_boundaries, np.int64),
        *get_rounding_arguments(rounding, accumulator, block_boundaries),
    )
