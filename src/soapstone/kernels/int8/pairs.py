"""The packers of bfloat16 operands, in which a word is a pair of terms (`layout.py`).

After the +0 that completes an odd length, a left block is padded with -0 and a right one with +0.
Their product, -0, changes no sum. Headers are not used.
"""

from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.int8.layout import LEFT_HEADER_BYTES
from soapstone.kernels.int8.quantization import PANEL_ROW_BYTES, store_left_lines
from soapstone.kernels.jit.compiler import inline_function, unspecialized_function
from soapstone.kernels.rowwise.elements import load_elements
from soapstone.kernels.simd.bfloat16 import narrow_to_bfloat16, pair_vectors
from soapstone.kernels.simd.int8 import TILE_ROWS
from soapstone.kernels.simd.packed_tile import store_halves

_PREFETCH_ROWS = 16
_NEGATIVE_ZEROS = -0x7FFF8000


@inline_function
def pair_row(target: int, source: tuple[int, int], length: int) -> None:
    """Round `length` consecutive terms to the row of a left block that starts at `target`."""
    whole_length = length & -LANE_COUNT
    for term in range(0, whole_length, LANE_COUNT):
        values = load_elements(source, term, term + LANE_COUNT)
        store_halves(target + 64 + 8 * term, 64, narrow_to_bfloat16(values))
    if whole_length < length:
        is_term = simd.get_lane_indices(np.int32) < ((length + 1) & -2) - whole_length
        values = simd.select(is_term, load_elements(source, whole_length, length), -0.0)
        store_halves(target + 64 + 8 * whole_length, 64, narrow_to_bfloat16(values))


@inline_function
def _load_pairs(source: Any, term: int, column: int, padding: int) -> Any:
    """Return the words of 16 columns of the rows `term` and `term` + 1."""
    address, element_bytes, stride, length, column_count = source
    address += term * stride
    simd.prefetch(address + _PREFETCH_ROWS * stride + element_bytes * column)
    simd.prefetch(address + (_PREFETCH_ROWS + 1) * stride + element_bytes * column)
    if term >= length:
        return simd.broadcast(np.int32, padding)
    odd = simd.broadcast(np.float32, 0)
    if term + 1 < length:
        odd = load_elements((address + stride, element_bytes), column, column_count)
    even = load_elements((address, element_bytes), column, column_count)
    return simd.bitcast(np.int32, pair_vectors(odd, even))


@unspecialized_function
def pair_left_columns(target: int, source: Any, block_bytes: int) -> None:
    """Round each 4 columns to a left block.

    `source` has the address, the element size, the stride, and the numbers of rows and columns.
    """
    for term in range(0, block_bytes >> 1, 8):
        for column in range(0, source[4], LANE_COUNT):
            words = (
                _load_pairs(source, term, column, _NEGATIVE_ZEROS),
                _load_pairs(source, term + 2, column, _NEGATIVE_ZEROS),
                _load_pairs(source, term + 4, column, _NEGATIVE_ZEROS),
                _load_pairs(source, term + 6, column, _NEGATIVE_ZEROS),
            )
            row_bytes = LEFT_HEADER_BYTES + block_bytes
            line = target + column * row_bytes + 64 + 8 * term
            store_left_lines(line, TILE_ROWS * row_bytes, words)


@unspecialized_function
def pair_right_columns(targets: int, source: Any, block_bytes: int) -> None:
    """Like `pair_left_columns`. The int64s at `targets` are where each 16 columns' block starts."""
    for term in range(0, block_bytes >> 1, 2):
        for column in range(0, source[4], LANE_COUNT):
            target = simd.load_scalar(np.int64, targets + (column >> 1))
            address = target + (2 + (term >> 1)) * PANEL_ROW_BYTES
            simd.store(address, _load_pairs(source, term, column, 0))


@unspecialized_function
def pair_right_strip(target: int, strip: int, block_bytes: int) -> None:
    """Write a padded strip to the 16 columns of a right block that start at `target`."""
    for row in range(block_bytes >> 2):
        even = simd.load(np.float32, strip + 128 * row)
        odd = simd.load(np.float32, strip + 128 * row + 64)
        simd.store(target + (2 + row) * PANEL_ROW_BYTES, pair_vectors(odd, even))
