"""Products, copies and masks of the tiles that attention keeps in scratch memory.

A panel has `TILE_SIZE` float32 columns and a row stride of `PANEL_ROW_BYTES`. A head tile has
`TILE_SIZE` rows of one head's features. Strides are in bytes. Padding rows and columns hold
arbitrary values: they reach only padding of the results, because no sum runs over them.

With bfloat16, `pair_rows` and `pair_columns` convert operands to words. A chain keeps its order
and a missing term adds zero, so no bit depends on where a pair starts.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.jit.compiler import FloatMatrix, inline_function, unspecialized_function
from soapstone.kernels.jit.target import has_cpu_feature
from soapstone.kernels.rowwise.rows import (
    load_bfloat16_columns,
    load_columns,
    store_bfloat16_columns,
    store_columns,
)
from soapstone.kernels.simd.bfloat16 import (
    HAS_BFLOAT16_PAIRS,
    multiply_words,
    pair_lanes,
    pair_vectors,
    round_to_bfloat16,
)

Rows = tuple[int, int]
"""A matrix in scratch memory: its address and row stride."""


class ArrayRows(NamedTuple):
    """A part of an operand of the pass, whose values are float32 (4 bytes) or bfloat16 (2)."""

    address: int
    stride: int
    value_bytes: int


TILE_SIZE = 64
"""Tokens per tile. The bits of the forward pass depend on it."""

VECTOR_BYTES = 4 * simd.LANE_COUNT
PANEL_ROW_BYTES = 4 * TILE_SIZE
SCORE_BYTES = TILE_SIZE * PANEL_ROW_BYTES

_PREFETCH_ROWS = 16

# The register tile is 4 x 64 with AVX-512 and 4 x 16 otherwise, where LLVM drops the unused sums.
_IS_WIDE = has_cpu_feature("avx512f")
_REGISTER_ROW_BYTES = PANEL_ROW_BYTES if _IS_WIDE else VECTOR_BYTES


@inline_function
def get_head_stride(head_size: int) -> int:
    """Return the row stride of a head tile: an odd number of cache lines, to use all cache sets."""
    return -(-head_size // TILE_SIZE) * PANEL_ROW_BYTES + VECTOR_BYTES


@inline_function
def get_rows(matrix: FloatMatrix, row: int, column: int) -> ArrayRows:
    """Return the part of `matrix` that starts at `row` and `column`."""
    stride, value_bytes = matrix.strides
    return ArrayRows(simd.get_row_address(matrix, row) + value_bytes * column, stride, value_bytes)


@inline_function
def skip_array_rows(rows: ArrayRows, row_count: int) -> ArrayRows:
    """Return the part of `rows` after the first `row_count`."""
    return ArrayRows(rows.address + row_count * rows.stride, rows.stride, rows.value_bytes)


@inline_function
def load_array_values(source: ArrayRows, row: int, column: int, column_count: int) -> Any:
    """Load 16 values of `row`, and prefetch those of a later one."""
    address = source.address + row * source.stride
    simd.prefetch(address + _PREFETCH_ROWS * source.stride + source.value_bytes * column)
    if source.value_bytes == 2:
        return load_bfloat16_columns(address, column, column_count)
    return load_columns(address, column, column_count)


@inline_function
def skip_rows(rows: Rows, row_count: int) -> Rows:
    """Return the part of `rows` after the first `row_count`."""
    return rows[0] + row_count * rows[1], rows[1]


@inline_function
def load_row(address: int) -> Any:
    """Return the 4 vectors of a panel's row."""
    return (
        simd.load(np.float32, address),
        simd.load(np.float32, address + VECTOR_BYTES),
        simd.load(np.float32, address + 2 * VECTOR_BYTES),
        simd.load(np.float32, address + 3 * VECTOR_BYTES),
    )


@inline_function
def _load_scaled_row(address: int, factors: Any) -> Any:
    row = load_row(address)
    return row[0] * factors[0], row[1] * factors[1], row[2] * factors[2], row[3] * factors[3]


@inline_function
def _store_row(address: int, sums: Any) -> None:
    simd.store(address, sums[0])
    if _IS_WIDE:
        simd.store(address + VECTOR_BYTES, sums[1])
        simd.store(address + 2 * VECTOR_BYTES, sums[2])
        simd.store(address + 3 * VECTOR_BYTES, sums[3])


@inline_function
def _add_scaled_row(sums: Any, row: Any, factor_address: int, bfloat16: bool) -> Any:
    factor = simd.broadcast(np.float32, simd.load_scalar(np.float32, factor_address))
    return (
        multiply_words(row[0], factor, sums[0], bfloat16),
        multiply_words(row[1], factor, sums[1], bfloat16),
        multiply_words(row[2], factor, sums[2], bfloat16),
        multiply_words(row[3], factor, sums[3], bfloat16),
    )


@inline_function
def _run_chains(
    sums: Any, left: Rows, left_column_stride: int, right: Rows, word_count: int, bfloat16: bool
) -> Any:
    """Return the 4 rows `sums` plus the product of 4 rows of `left` and `right`."""
    first, second, third, fourth = sums
    for word in range(word_count):
        values = load_row(right[0] + word * right[1])
        factors = left[0] + word * left_column_stride
        first = _add_scaled_row(first, values, factors, bfloat16)
        second = _add_scaled_row(second, values, factors + left[1], bfloat16)
        third = _add_scaled_row(third, values, factors + 2 * left[1], bfloat16)
        fourth = _add_scaled_row(fourth, values, factors + 3 * left[1], bfloat16)
    return first, second, third, fourth


@inline_function
def prefetch_four_rows(rows: ArrayRows, column_count: int) -> None:
    """Start to load the first `column_count` values of four of `rows`."""
    for offset in range(0, rows.value_bytes * column_count, VECTOR_BYTES):
        for row in range(4):
            simd.prefetch(rows[0] + row * rows[1] + offset)


@unspecialized_function
def multiply_tiles(
    target: Rows,
    left: Rows,
    left_column_stride: int,
    right: Rows,
    shape: tuple[int, int],
    accumulate: bool,
    corrections: int,
    upcoming: ArrayRows,
    upcoming_column_count: int,
    bfloat16: bool,
) -> None:
    """Compute 64 columns of `left` * `right`, each element as one FMA chain.

    `shape` is that of `left` before any pairing; its row count is rounded up to a multiple of 4.
    With `accumulate`, the chains continue from `target`, times the panel row at `corrections`
    unless that is 0. `upcoming` is prefetched meanwhile.
    """
    stride = target[1]
    zero = simd.broadcast(np.float32, 0.0)
    pair_count = (shape[1] + 1) >> 1
    for column in range(0, PANEL_ROW_BYTES, _REGISTER_ROW_BYTES):
        for row in range(0, shape[0], 4):
            if column == 0 and row < TILE_SIZE:
                prefetch_four_rows(skip_array_rows(upcoming, row), upcoming_column_count)
            address = target[0] + row * stride + column
            first = second = third = fourth = (zero, zero, zero, zero)
            if corrections:
                scales = load_row(corrections + column)
                first = _load_scaled_row(address, scales)
                second = _load_scaled_row(address + stride, scales)
                third = _load_scaled_row(address + 2 * stride, scales)
                fourth = _load_scaled_row(address + 3 * stride, scales)
            elif accumulate:
                first = load_row(address)
                second = load_row(address + stride)
                third = load_row(address + 2 * stride)
                fourth = load_row(address + 3 * stride)
            sums = (first, second, third, fourth)
            factors = skip_rows(left, row)
            values = right[0] + column, right[1]
            if bfloat16 and HAS_BFLOAT16_PAIRS:
                sums = _run_chains(sums, factors, left_column_stride, values, pair_count, True)
            else:
                sums = _run_chains(sums, factors, left_column_stride, values, shape[1], False)
            first, second, third, fourth = sums
            _store_row(address, first)
            _store_row(address + stride, second)
            _store_row(address + 2 * stride, third)
            _store_row(address + 3 * stride, fourth)


@unspecialized_function
def pair_rows(rows: Rows, row_count: int, column_count: int) -> None:
    """Convert an operand whose rows are summed to bfloat16 words, in place."""
    for row in range(0, row_count, 1 + HAS_BFLOAT16_PAIRS):
        source = skip_rows(rows, row)[0]
        target = skip_rows(rows, row >> HAS_BFLOAT16_PAIRS)[0]
        for offset in range(0, 4 * column_count, VECTOR_BYTES):
            first = simd.load(np.float32, source + offset)
            second = simd.broadcast(np.float32, 0.0)
            if HAS_BFLOAT16_PAIRS and row + 1 < row_count:
                second = simd.load(np.float32, source + rows[1] + offset)
            words = pair_vectors(first, second) if HAS_BFLOAT16_PAIRS else round_to_bfloat16(first)
            simd.store(target + offset, words)


@unspecialized_function
def pair_columns(target: Rows, source: Rows, row_count: int, column_count: int) -> None:
    """Convert an operand whose columns are summed to bfloat16 words. `target` may be `source`."""
    for column in range(0, column_count, simd.LANE_COUNT << HAS_BFLOAT16_PAIRS):
        count = column_count - column
        for row in range(row_count):
            address = skip_rows(source, row)[0] + 4 * column
            first = simd.load_masked(np.float32, address, count)
            second = simd.load_masked(np.float32, address + VECTOR_BYTES, count - simd.LANE_COUNT)
            words = pair_lanes(first, second) if HAS_BFLOAT16_PAIRS else round_to_bfloat16(first)
            simd.store(skip_rows(target, row)[0] + 4 * (column >> HAS_BFLOAT16_PAIRS), words)


@unspecialized_function
def read_rows(target: Rows, source: ArrayRows, shape: tuple[int, int], factor: float) -> None:
    """Copy `source` times `factor`, turn -0 into +0, and pad the rows to whole vectors."""
    for row in range(shape[0]):
        for column in range(0, shape[1], simd.LANE_COUNT):
            values = load_array_values(source, row, column, shape[1])
            simd.store(skip_rows(target, row)[0] + 4 * column, simd.fma(values, factor, 0.0))


@unspecialized_function
def write_rows(target: ArrayRows, source: Rows, shape: tuple[int, int]) -> None:
    """Copy `source`, with -0 turned into +0, and round it to the type of `target`."""
    for row in range(shape[0]):
        address = skip_array_rows(target, row).address
        for column in range(0, shape[1], simd.LANE_COUNT):
            ahead = _PREFETCH_ROWS * target.stride + target.value_bytes * column
            simd.prefetch_for_write(address + ahead)
            values = simd.load(np.float32, skip_rows(source, row)[0] + 4 * column) + 0.0
            if target.value_bytes == 2:
                store_bfloat16_columns(address, column, shape[1], values)
            else:
                store_columns(address, column, shape[1], values)


@unspecialized_function
def transpose_rows(target: Rows, source: Rows, row_count: int, column_count: int) -> None:
    """Write the transpose of `source`, padded with zeros to multiples of 16 rows and columns."""
    for row in range(0, row_count, simd.LANE_COUNT):
        for column in range(0, column_count, simd.LANE_COUNT):
            new = target[0] + column * target[1] + 4 * row
            old = source[0] + row * source[1] + 4 * column
            simd.transpose_tile(
                new, target[1], old, source[1], row_count - row, column_count - column
            )


@unspecialized_function
def fill_vectors(address: int, byte_count: int, value: float) -> None:
    """Set `byte_count` bytes, a multiple of `VECTOR_BYTES`, to the float32 `value`."""
    for offset in range(0, byte_count, VECTOR_BYTES):
        simd.store(address + offset, simd.broadcast(np.float32, value))


@unspecialized_function
def mask_scores(scores: int, row_count: int, lowest_diagonal: int, window: int) -> None:
    """Set to -inf the scores whose column - row - `lowest_diagonal` is outside [0, `window`)."""
    if lowest_diagonal <= 1 - row_count and lowest_diagonal + window >= TILE_SIZE:
        return
    for row in range(row_count):
        for column in range(0, TILE_SIZE, simd.LANE_COUNT):
            address = scores + row * PANEL_ROW_BYTES + 4 * column
            distances = simd.get_lane_indices(np.uint32) + (column - row - lowest_diagonal)
            values = simd.load(np.float32, address)
            simd.store(address, simd.select(distances < window, values, -math.inf))
