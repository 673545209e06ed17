"""Quantization of one rotated block to -127..127, into the layouts of `layout.py`.

With the block's largest magnitude p, a term x becomes the integer q nearest to `x * (127 / p)`,
ties to even, and the scale is `p * (1 / 127)`. A block with a non-finite term has the scale NaN.
A *remainder* is the integer nearest to `fma(x, 127 / p, -q)` times a fixed factor.
"""

from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.headroom import update_peaks
from soapstone.kernels.int8.layout import LEFT_HEADER_BYTES, LINE_TERMS, MAX_BLOCK_LENGTH
from soapstone.kernels.int8.rotation import SIGNS, finish_rotation
from soapstone.kernels.jit.compiler import inline_function, unspecialized_function
from soapstone.kernels.rowwise.elements import load_elements
from soapstone.kernels.simd.int8 import (
    LEFT_OFFSET,
    TILE_ROWS,
    add_byte_products,
    interleave_words,
    transform_lanes,
)
from soapstone.kernels.simd.tile import TILE_COLUMNS

PANEL_ROW_BYTES = 4 * TILE_COLUMNS

STRIP_BYTES = 64 * (MAX_BLOCK_LENGTH + 5)
"""A *strip* is a block of 16 columns, as one float32 vector for each term. The padding keeps the
same term of adjacent strips in different cache sets."""

LEFT_REMAINDER_FACTOR = 254
RIGHT_REMAINDER_FACTOR = 14

ZERO_LEFT_WORD = int(np.full(4, LEFT_OFFSET, np.uint8).view(np.int32)[0])

_MIN_PEAK_BITS = int(np.float32(2.0**-100).view(np.int32))
_ROUNDING_BIAS = 1.5 * 2.0**23 + 128
"""A sum with this is rounded to an integer, and has that integer plus 128 in its low byte."""

_SIGN_BITS = -0x7F7F7F80
_LEFT_SIGN_BITS = _SIGN_BITS ^ ZERO_LEFT_WORD
_PREFETCH_ROWS = 12


@inline_function
def _compute_scales(peaks: Any) -> tuple[Any, Any]:
    """Return the scales and their inverses for the result of `update_peaks`."""
    magnitudes = simd.bitcast(np.float32, simd.maximum(peaks, _MIN_PEAK_BITS))
    return magnitudes * (1 / 127) + (magnitudes - magnitudes), 127.0 / magnitudes


@inline_function
def _round_terms(values: Any, factors: Any) -> Any:
    return simd.bitcast(np.int32, simd.fma(values, factors, _ROUNDING_BIAS))


@inline_function
def _compute_errors(values: Any, inverses: Any) -> Any:
    return simd.fma(values, inverses, _ROUNDING_BIAS - simd.fma(values, inverses, _ROUNDING_BIAS))


@inline_function
def _store_left_bytes(address: int, rounded: Any) -> None:
    simd.store(address, simd.convert(np.uint8, rounded) ^ (128 - LEFT_OFFSET))


@unspecialized_function
def quantize_row(
    target: int, line_bytes: int, source: tuple[int, int], length: int, buffer: int, is_wide: bool
) -> None:
    """Rotate and quantize `length` consecutive terms to one row of a left block.

    `source` is a result of `elements.get_row`. `target` is the address of the row's first 16 bytes,
    and `line_bytes` the distance to the next 16: 64 inside a block. With `is_wide`, the next row
    gets the remainders. `buffer` has room for the padded terms in float32.
    """
    vector_count = (length + LANE_COUNT - 1) >> 4
    signs = simd.get_address(SIGNS)
    for term in range(0, length, LANE_COUNT):
        values = load_elements(source, term, length) * simd.load(np.float32, signs + 4 * term)
        simd.store(buffer + 4 * term, transform_lanes(values))
    finish_rotation(buffer, vector_count, 1)
    peaks = simd.broadcast(np.int32, 0)
    for index in range(vector_count):
        peaks = update_peaks(peaks, simd.load(np.float32, buffer + 64 * index))
    scales, inverses = _compute_scales(simd.broadcast(np.int32, simd.max_lanes(peaks)))
    simd.store(target, scales[0])
    for index in range(vector_count):
        values = simd.load(np.float32, buffer + 64 * index)
        _store_left_bytes(target + line_bytes * (index + 1), _round_terms(values, inverses))
    for index in range(vector_count * is_wide):
        errors = _compute_errors(simd.load(np.float32, buffer + 64 * index), inverses)
        address = target + line_bytes * (index + 1) + LINE_TERMS
        _store_left_bytes(address, _round_terms(errors, LEFT_REMAINDER_FACTOR))


@unspecialized_function
def load_strips(
    strips: int, source: tuple[int, int], stride: int, length: int, column_count: int
) -> None:
    """Fill consecutive strips from `length` rows that are `stride` bytes apart, and pad them."""
    address, element_bytes = source
    for term in range(length):
        for offset in range(0, element_bytes * column_count, 64):
            simd.prefetch(address + _PREFETCH_ROWS * stride + offset)
        for column in range(0, column_count, LANE_COUNT):
            values = load_elements((address, element_bytes), column, column_count)
            simd.store(strips + (column >> 4) * STRIP_BYTES + 64 * term, values)
        address += stride
    for term in range(length, (length + LINE_TERMS - 1) & -LINE_TERMS):
        for column in range(0, column_count, LANE_COUNT):
            zeros = simd.broadcast(np.float32, 0)
            simd.store(strips + (column >> 4) * STRIP_BYTES + 64 * term, zeros)


@unspecialized_function
def _find_strip_peaks(strip: int, length: int) -> Any:
    even_peaks = simd.broadcast(np.int32, 0)
    odd_peaks = even_peaks
    for address in range(strip, strip + 64 * length, 128):
        even_peaks = update_peaks(even_peaks, simd.load(np.float32, address))
        odd_peaks = update_peaks(odd_peaks, simd.load(np.float32, address + 64))
    return simd.maximum(even_peaks, odd_peaks)


@inline_function
def _quantize_words(address: int, inverses: Any) -> Any:
    """Return the words of 4 terms of a strip, with 128 added to each byte."""
    first = _round_terms(simd.load(np.float32, address), inverses)
    second = _round_terms(simd.load(np.float32, address + 64), inverses)
    third = _round_terms(simd.load(np.float32, address + 128), inverses)
    fourth = _round_terms(simd.load(np.float32, address + 192), inverses)
    return ((first | (second << 8)) & 0xFFFF) | (third << 16) | (fourth << 24)


@unspecialized_function
def quantize_left_strip(target: int, strip: int, length: int) -> None:
    """Quantize a rotated strip of `length` padded terms to 4 consecutive left blocks."""
    scales, inverses = _compute_scales(_find_strip_peaks(strip, length))
    block_bytes = TILE_ROWS * (LEFT_HEADER_BYTES + length)
    for column in range(LANE_COUNT):
        simd.store(target + (column >> 2) * block_bytes + 16 * (column & 3), scales[column])
    for address in range(strip, strip + 64 * length, 64 * LINE_TERMS):
        target += 64
        words = (
            _quantize_words(address, inverses) ^ _LEFT_SIGN_BITS,
            _quantize_words(address + 256, inverses) ^ _LEFT_SIGN_BITS,
            _quantize_words(address + 512, inverses) ^ _LEFT_SIGN_BITS,
            _quantize_words(address + 768, inverses) ^ _LEFT_SIGN_BITS,
        )
        store_left_lines(target, block_bytes, words)


@inline_function
def store_left_lines(target: int, block_bytes: int, words: Any) -> None:
    """Store 4 consecutive words of 16 rows, as one line of each of 4 consecutive left blocks."""
    even = interleave_words(words[0], words[2])
    odd = interleave_words(words[1], words[3])
    lines = interleave_words(even[0], odd[0]) + interleave_words(even[1], odd[1])
    for index in range(4):
        simd.store(target + index * block_bytes, lines[index])


@unspecialized_function
def quantize_right_strip(target: int, strip: int, length: int, hadamard_size: int) -> Any:
    """Quantize a rotated strip to the 16 columns of a right block whose scales are at `target`.

    Return the `inverses` for `quantize_strip_remainders`.
    """
    scales, inverses = _compute_scales(_find_strip_peaks(strip, length))
    simd.store(target, scales * (1 / hadamard_size))
    offsets = simd.broadcast(np.int32, ZERO_LEFT_WORD)
    sums = simd.broadcast(np.int32, 0)
    for row in range(length >> 2):
        words = _quantize_words(strip + 256 * row, inverses) ^ _SIGN_BITS
        simd.store(target + (2 + row) * PANEL_ROW_BYTES, words)
        sums = add_byte_products(sums, offsets, words)
    simd.store(target + PANEL_ROW_BYTES, -sums)
    return inverses


@unspecialized_function
def quantize_strip_remainders(target: int, strip: int, length: int, inverses: Any) -> None:
    """Write the remainders of `quantize_right_strip`, as signed 4-bit integers."""
    for row in range(length >> 3):
        words = simd.broadcast(np.int32, 0)
        for term in range(8):
            errors = _compute_errors(simd.load(np.float32, strip + 64 * (8 * row + term)), inverses)
            remainders = _round_terms(errors, RIGHT_REMAINDER_FACTOR) & 15
            words |= remainders << (8 * (term & 3) + (term & 4))
        simd.store(target + row * PANEL_ROW_BYTES, words)
