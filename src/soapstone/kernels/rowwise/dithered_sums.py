"""Converts the complete sums of a dithered gradient to its float32 mean."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.bit_planes import PREFETCH_BYTES
from soapstone.kernels.checksums import add_checksum_terms, get_checksum_terms
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.dithering import add_dither, derive_dither
from soapstone.kernels.gradient_rounding import INT32_LIMIT
from soapstone.kernels.headroom import compute_peak_mask, update_peaks
from soapstone.kernels.jit.compiler import (
    Float32Array,
    Float32Matrix,
    Float64Array,
    Int32Matrix,
    Int64Array,
    inline_function,
)
from soapstone.kernels.rowwise.adamw import RowCodeArray
from soapstone.kernels.rowwise.rows import count_row_items, get_item_rows, store_columns
from soapstone.kernels.threadpool.pool import kernel


@inline_function
def _take_sums(dtype: Any, address: int, count: int) -> tuple[Any, Any]:
    """Zero up to 16 of `count` integers, and return them as float32 and as int64."""
    simd.prefetch_for_write(address + PREFETCH_BYTES)
    if count >= LANE_COUNT:
        integers = simd.load(dtype, address)
        simd.store(address, simd.broadcast(dtype, 0))
    else:
        integers = simd.load_masked(dtype, address, count)
        simd.store_masked(address, simd.broadcast(dtype, 0), count)
    return simd.convert(np.float32, integers), simd.convert(np.int64, integers)


@kernel
def _convert_rows(
    item: int,
    scratch: int,
    gradient: Float32Matrix,
    words: Int32Matrix,
    square_sums: Float64Array,
    checksums: Int64Array,
    row_codes: RowCodeArray,
    units: Float32Array,
    dropped_bits: int,
    key: int,
) -> int:
    width = gradient.shape[1]
    is_wide = words.shape[1] > width
    squares = simd.broadcast(np.float64, 0.0)
    peaks = simd.broadcast(np.int32, 0)
    integer_terms = simd.broadcast(np.int64, 0)
    gradient_terms = simd.broadcast(np.int64, 0)
    dither = derive_dither(key, 0, 0, 0)
    factor = 1.0 / (1 << dropped_bits)
    for row in get_item_rows(item, gradient.shape):
        unit = units[row_codes[row] & 0xFF] * (1 << dropped_bits)
        source = simd.get_row_address(words, row)
        for column in range(0, width, LANE_COUNT):
            if is_wide:
                multiples, integers = _take_sums(np.int64, source + 8 * column, width - column)
            else:
                multiples, integers = _take_sums(np.int32, source + 4 * column, width - column)
                peaks = update_peaks(peaks, multiples)
            if dropped_bits:
                multiples = simd.round_even(add_dither(multiples * factor, dither, row, column))
            values = simd.fma(multiples, unit, 0.0)  # The addition turns -0 into +0.
            store_columns(simd.get_row_address(gradient, row), column, width, values)
            wide_values = simd.convert(np.float64, values)
            squares = simd.fma(wide_values, wide_values, squares)
            integer_terms += integers
            gradient_terms += get_checksum_terms(values, row * width + column, width - column)
    square_sums[item] = simd.sum_lanes(squares)
    add_checksum_terms(checksums, 0, integer_terms)
    add_checksum_terms(checksums, 1, gradient_terms)
    return compute_peak_mask(simd.max_lanes(peaks), float(INT32_LIMIT))


def convert_dithered_sums(
    gradient: Float32Array,
    accumulator: NDArray[Any],
    row_codes: RowCodeArray,
    units: Float32Array,
    dropped_bits: int,
    key: int,
    checksums: Int64Array,
) -> tuple[Float64Array, int]:
    """Write each row of the flat `accumulator`, times its unit, to `gradient`, and zero it.

    The lowest `dropped_bits` bits of each sum are rounded off with the dither of `key`. Return the
    sums of squares of groups of rows, and the headroom mask of int32 sums. The checksums of the
    integers that were read and of the gradient that was written are added to the two `checksums`.
    """
    matrix = gradient.reshape(len(row_codes), -1)
    sums = accumulator.reshape(len(row_codes), -1)
    square_sums = np.empty(count_row_items(matrix, sums), np.float64)
    arrays = matrix, sums.view(np.int32), square_sums, checksums, row_codes, units
    return square_sums, _convert_rows.run(len(square_sums), *arrays, dropped_bits, key)
