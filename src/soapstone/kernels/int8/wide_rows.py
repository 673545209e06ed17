"""The product of one row and 16 columns of a block, with both operands' remainders."""

from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.int8.layout import LINE_TERMS
from soapstone.kernels.int8.quantization import (
    LEFT_REMAINDER_FACTOR,
    PANEL_ROW_BYTES,
    RIGHT_REMAINDER_FACTOR,
    ZERO_LEFT_WORD,
)
from soapstone.kernels.jit.compiler import inline_function
from soapstone.kernels.simd.int8 import add_byte_products

_HIGH_NIBBLES = -0x0F0F0F10


@inline_function
def _add_word(sums: Any, left: int, right: int, nibbles: Any) -> Any:
    """The high 4 bits of the bytes of `nibbles` are the remainders of the words at `right`."""
    factors = simd.broadcast(np.int32, simd.load_scalar(np.int32, left))
    left_remainders = simd.broadcast(np.int32, simd.load_scalar(np.int32, left + LINE_TERMS))
    words = simd.load(np.int32, right)
    right_remainders = nibbles & _HIGH_NIBBLES
    offsets = simd.broadcast(np.int32, ZERO_LEFT_WORD)
    return (
        add_byte_products(sums[0], factors, words),
        add_byte_products(sums[1], left_remainders, words),
        add_byte_products(sums[2], factors, right_remainders),
        add_byte_products(sums[3], offsets, right_remainders),
    )


@inline_function
def multiply_wide_row(left: int, right: int, remainders: int, length: int) -> Any:
    """Return the scaled sums of a row from `quantize_row` with `is_wide`, for `length` terms.

    The products with the left remainders are added first, then those with the right ones.
    """
    initial_sums = simd.load(np.int32, right + PANEL_ROW_BYTES)
    zeros = simd.broadcast(np.int32, 0)
    even = initial_sums, initial_sums, zeros, zeros
    odd = zeros, zeros, zeros, zeros
    for row in range(length >> 3):
        factors = left + 64 * ((row >> 1) + 1) + 8 * (row & 1)
        words = right + (2 + 2 * row) * PANEL_ROW_BYTES
        nibbles = simd.load(np.int32, remainders + row * PANEL_ROW_BYTES)
        simd.prefetch(remainders + (row + (length >> 3)) * PANEL_ROW_BYTES)
        even = _add_word(even, factors, words, nibbles << 4)
        odd = _add_word(odd, factors + 4, words + PANEL_ROW_BYTES, nibbles)
    total = simd.convert(np.float32, even[0] + odd[0])
    left_sums = simd.convert(np.float32, even[1] + odd[1])
    right_sums = simd.convert(np.float32, (even[2] + odd[2] - even[3] - odd[3]) >> 4)
    total = simd.fma(left_sums, 1 / LEFT_REMAINDER_FACTOR, total)
    total = simd.fma(right_sums, 1 / RIGHT_REMAINDER_FACTOR, total)
    return total * simd.load(np.float32, right) * simd.load_scalar(np.float32, left)
