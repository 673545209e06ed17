"""The quantization and the products of panels of 64 x 64 values.

`term_count` is the number of terms in a word: 2, or `BYTE_TERMS` for 8-bit values. The right
operand of a product is one row of initial sums, followed by one row for each word of the sum.
"""

from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.attention.integer.prefetching import prefetch_entries
from soapstone.kernels.attention.tiles import PANEL_ROW_BYTES, TILE_SIZE, VECTOR_BYTES, Rows
from soapstone.kernels.jit.compiler import inline_function, unspecialized_function
from soapstone.kernels.simd.int8 import HAS_DOT_PRODUCT
from soapstone.kernels.simd.words import (
    BLOCK_COLUMNS,
    BLOCK_ROWS,
    add_block_product,
    add_word_products,
    pack_words,
    store_block_product,
)

BYTE_TERMS = 4 if HAS_DOT_PRODUCT else 2
BYTE_LIMIT = 127.0

BYTE_BIAS = 128
"""Added to a signed left operand of 8 bits. The right operand's initial sums cancel it."""

PEAK_BUFFER_BYTES = (TILE_SIZE + simd.LANE_COUNT) * VECTOR_BYTES

ROUNDING_SHIFTER = 1.5 * 2**23
"""Adding this rounds a small float32 to the nearest integer, and leaves that in the low bits."""

_BIAS_WORD = 0x80808080 - 2**32 if HAS_DOT_PRODUCT else 0x00800080

Left = tuple[int, int, int]
"""A left operand: its address, row stride and word stride."""


@inline_function
def get_magnitude_bits(values: Any) -> Any:
    """Return integers in the order of the magnitudes of `values`, with NaN above infinity."""
    return simd.bitcast(np.uint32, values) & 0x7FFFFFFF


@inline_function
def bound_peaks(bits: Any, min_peak: float) -> Any:
    """Return the magnitudes `bits` as float32, raised to at least `min_peak`. NaN stays NaN."""
    return simd.maximum(min_peak, simd.bitcast(np.float32, bits))


@unspecialized_function
def reduce_row_peaks(peaks: int, buffer: int, min_peak: float) -> None:
    """Write the largest of the 16 magnitudes that `buffer` has for each of 64 rows."""
    transposed = buffer + TILE_SIZE * VECTOR_BYTES
    for row in range(0, TILE_SIZE, simd.LANE_COUNT):
        source = buffer + row * VECTOR_BYTES
        simd.transpose_tile(transposed, VECTOR_BYTES, source, VECTOR_BYTES, 16, 16)
        bits = simd.load(np.uint32, transposed)
        for lane in range(1, simd.LANE_COUNT):
            bits = simd.maximum(bits, simd.load(np.uint32, transposed + lane * VECTOR_BYTES))
        simd.store(peaks + 4 * row, bound_peaks(bits, min_peak))


@unspecialized_function
def invert_row(target: int, source: int, numerator: float) -> None:
    """Write `numerator` divided by each value of a panel row."""
    for column in range(0, PANEL_ROW_BYTES, VECTOR_BYTES):
        simd.store(target + column, numerator / simd.load(np.float32, source + column))


@unspecialized_function
def scale_row(target: int, source: int, factor: float) -> None:
    """Write `factor` times each value of a panel row."""
    for column in range(0, PANEL_ROW_BYTES, VECTOR_BYTES):
        simd.store(target + column, factor * simd.load(np.float32, source + column))


@inline_function
def round_term(address: int, factor: Any, bias: int) -> Any:
    """Return the vector at `address` times `factor`, plus `ROUNDING_SHIFTER` and `bias`."""
    return simd.fma(simd.load(np.float32, address), factor, ROUNDING_SHIFTER + bias)


@inline_function
def _pack_terms(address: int, stride: int, factors: Any, bias: int, term_count: int) -> Any:
    """Return the words of `term_count` vectors, `stride` bytes apart, each times its factor."""
    first = round_term(address, factors[0], bias)
    second = round_term(address + stride, factors[1], bias)
    if term_count == 2 or not HAS_DOT_PRODUCT:
        return pack_words((first, second))
    third = round_term(address + 2 * stride, factors[2], bias)
    return pack_words((first, second, third, round_term(address + 3 * stride, factors[3], bias)))


@inline_function
def _load_factor(factors: int, row: int) -> Any:
    return simd.broadcast(np.float32, simd.load_scalar(np.float32, factors + 4 * row))


@unspecialized_function
def pack_columns(target: Rows, source: int, row_factors: int, bias: int, term_count: int) -> None:
    """Quantize the panel `source` for a sum over its columns.

    A word has the columns j, j + 16, ... of `term_count` consecutive vectors.
    """
    for part in range(4 // term_count):
        for row in range(TILE_SIZE):
            address = source + row * PANEL_ROW_BYTES + part * 2 * VECTOR_BYTES
            factor = _load_factor(row_factors, row)
            factors = factor, factor, factor, factor
            words = _pack_terms(address, VECTOR_BYTES, factors, bias, term_count)
            simd.store(target[0] + row * target[1] + part * VECTOR_BYTES, words)


@unspecialized_function
def pack_left_rows(target: int, source: int, column_factors: int, bias: int) -> None:
    """Quantize the panel `source` to 8 bits, for a sum over its rows, which words have in order."""
    for column in range(0, PANEL_ROW_BYTES, VECTOR_BYTES):
        factor = simd.load(np.float32, column_factors + column)
        factors = factor, factor, factor, factor
        for word in range(TILE_SIZE // BYTE_TERMS):
            address = source + word * BYTE_TERMS * PANEL_ROW_BYTES + column
            words = _pack_terms(address, PANEL_ROW_BYTES, factors, bias, BYTE_TERMS)
            simd.store(target + word * PANEL_ROW_BYTES + column, words)


@unspecialized_function
def pack_right_rows(
    target: int, source: int, row_factors: int, row_step: int, term_count: int
) -> None:
    """Quantize the panel `source` as a right operand, except for its initial sums.

    A word's rows are `row_step` apart: 1, or 16 to match a left operand from `pack_columns`.
    """
    for word in range(TILE_SIZE // term_count):
        row = (word & -row_step) * term_count + (word & (row_step - 1))
        last_row = row + (term_count - 1) * row_step
        factors = (
            _load_factor(row_factors, row),
            _load_factor(row_factors, row + row_step),
            _load_factor(row_factors, last_row - row_step),
            _load_factor(row_factors, last_row),
        )
        for column in range(0, PANEL_ROW_BYTES, VECTOR_BYTES):
            address = source + row * PANEL_ROW_BYTES + column
            words = _pack_terms(address, row_step * PANEL_ROW_BYTES, factors, 0, term_count)
            simd.store(target + (word + 1) * PANEL_ROW_BYTES + column, words)


@unspecialized_function
def store_initial_sums(right: int, biased_word_count: int) -> None:
    """Complete `right`, for a left operand that has `BYTE_BIAS` in `biased_word_count` words."""
    biases = simd.broadcast(np.int32, _BIAS_WORD)
    for column in range(right, right + PANEL_ROW_BYTES, VECTOR_BYTES):
        sums = simd.broadcast(np.int32, 0)
        for word in range(1, biased_word_count + 1):
            words = simd.load(np.int32, column + word * PANEL_ROW_BYTES)
            sums = add_word_products(sums, biases, words, BYTE_TERMS)
        simd.store(column, -sums)


@unspecialized_function
def store_product(
    target: int, left: Left, right: int, shape: tuple[int, int], term_count: int, queue: int
) -> None:
    """Write a panel of int32 sums. `shape` has the rows and the words of `left`."""
    for column in range(0, PANEL_ROW_BYTES, 4 * BLOCK_COLUMNS):
        for row in range(0, shape[0], BLOCK_ROWS):
            prefetch_entries(queue)
            block = target + row * PANEL_ROW_BYTES + column
            rows = left[0] + row * left[1]
            operands = rows, left[1], left[2], right + column, PANEL_ROW_BYTES, shape[1]
            if term_count == 2 or not HAS_DOT_PRODUCT:
                store_block_product(block, operands, 2)
            else:
                store_block_product(block, operands, BYTE_TERMS)


@unspecialized_function
def add_product(
    target: int,
    left: Left,
    right: int,
    shape: tuple[int, int],
    row_scales: int,
    term_count: int,
    queue: int,
) -> None:
    """Like `store_product`, but add each sum times its row's scale to a float32 panel."""
    for column in range(0, PANEL_ROW_BYTES, 4 * BLOCK_COLUMNS):
        for row in range(0, shape[0], BLOCK_ROWS):
            prefetch_entries(queue)
            block = target + row * PANEL_ROW_BYTES + column
            rows = left[0] + row * left[1]
            operands = rows, left[1], left[2], right + column, PANEL_ROW_BYTES, shape[1]
            if term_count == 2 or not HAS_DOT_PRODUCT:
                add_block_product(block, operands, row_scales + 4 * row, 2)
            else:
                add_block_product(block, operands, row_scales + 4 * row, BYTE_TERMS)
