"""Conversion between float32 and the 2-byte bfloat16 values that nodes send each other.

Rounding is that of the products' operands, and rounding twice equals rounding once.
"""

from typing import Annotated

import numpy as np
from numba import types
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.fused_checksums import (
    add_checksums_after,
    add_checksums_before,
    claim_checksums,
)
from soapstone.kernels.jit.compiler import Float32Matrix, Int64Matrix
from soapstone.kernels.rowwise.rows import (
    count_row_items,
    get_item_rows,
    load_columns,
    store_columns,
)
from soapstone.kernels.simd.bfloat16 import round_to_bfloat16
from soapstone.kernels.threadpool.pool import kernel

BFloat16Matrix = Annotated[NDArray[np.uint16], types.uint16[:, :]]


@kernel
def _narrow_rows(
    item: int, scratch: int, checksums: Int64Matrix, target: BFloat16Matrix, source: Float32Matrix
) -> None:
    width = source.shape[1]
    rows = get_item_rows(item, source.shape)
    add_checksums_before(checksums, scratch, rows)
    for row in rows:
        for column in range(0, width, LANE_COUNT):
            values = load_columns(simd.get_row_address(source, row), column, width)
            halves = simd.convert(
                np.uint16, simd.bitcast(np.uint32, round_to_bfloat16(values)) >> 16
            )
            address = simd.get_row_address(target, row) + 2 * column
            if column + LANE_COUNT <= width:
                simd.store(address, halves)
            else:
                simd.store_masked(address, halves, width - column)
    add_checksums_after(checksums, scratch, rows)


@kernel
def _widen_rows(
    item: int, scratch: int, checksums: Int64Matrix, target: Float32Matrix, source: BFloat16Matrix
) -> None:
    width = source.shape[1]
    rows = get_item_rows(item, source.shape)
    add_checksums_before(checksums, scratch, rows)
    for row in rows:
        for column in range(0, width, LANE_COUNT):
            address = simd.get_row_address(source, row) + 2 * column
            if column + LANE_COUNT <= width:
                halves = simd.load(np.uint16, address)
            else:
                halves = simd.load_masked(np.uint16, address, width - column)
            values = simd.bitcast(np.float32, simd.convert(np.uint32, halves) << 16)
            store_columns(simd.get_row_address(target, row), column, width, values)
    add_checksums_after(checksums, scratch, rows)


@kernel
def _round_rows(item: int, scratch: int, matrix: Float32Matrix) -> None:
    width = matrix.shape[1]
    for row in get_item_rows(item, matrix.shape):
        address = simd.get_row_address(matrix, row)
        for column in range(0, width, LANE_COUNT):
            values = round_to_bfloat16(load_columns(address, column, width))
            store_columns(address, column, width, values)


def round_matrix(matrix: Float32Matrix) -> None:
    """Replace each value of `matrix` by the nearest bfloat16 value."""
    _round_rows.run(count_row_items(matrix), matrix)


def convert_matrix(
    target: BFloat16Matrix | Float32Matrix,
    source: BFloat16Matrix | Float32Matrix,
    *,
    is_serial: bool = False,
) -> None:
    """Write `source` to `target`, which has the other type.

    With `is_serial` any thread may call this, and `source` may be `get_upper_half(target)`.
    """
    rows = _narrow_rows if target.dtype == np.uint16 else _widen_rows
    run = rows.run_serial if is_serial else rows.run
    run(count_row_items(target, source), claim_checksums(target, source), target, source)


def get_upper_half(matrix: Float32Matrix) -> BFloat16Matrix:
    """Return the second half of the memory of a contiguous `matrix`, with the same shape."""
    return matrix.view(np.uint16).reshape(2, *matrix.shape)[1]
