"""Conversion between float32 and the narrower encodings in which nodes store and send values.

Rounding is that of the products' operands, and rounding twice equals rounding once.

The *mixed* encoding is a contiguous uint16 matrix. Row i of the values takes its rows
`mixed_rows[i]..mixed_rows[i + 1]`, counted from `mixed_rows[0]`: one as bfloat16, or two as
float32.
"""

from typing import Annotated, Any

import numpy as np
from numba import types
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.compiler import Float32Matrix, Int64Array
from soapstone.kernels.rowwise.elements import load_elements, store_elements
from soapstone.kernels.rowwise.elementwise import copy_matrix
from soapstone.kernels.rowwise.rows import (
    count_row_items,
    get_item_rows,
    load_columns,
    store_columns,
)
from soapstone.kernels.simd.bfloat16 import round_to_bfloat16
from soapstone.kernels.threadpool.pool import kernel

BFloat16Matrix = Annotated[NDArray[np.uint16], types.uint16[:, :]]


def convert_matrix(
    target: BFloat16Matrix | Float32Matrix,
    source: BFloat16Matrix | Float32Matrix,
    *,
    is_serial: bool = False,
) -> None:
    """Write `source` to `target`.

    With `is_serial` any thread may call this, and `source` may be `get_upper_half(target)`.
    """
    copy_matrix(source, target, is_serial=is_serial)


def get_upper_half(matrix: Float32Matrix) -> BFloat16Matrix:
    """Return the second half of the memory of a contiguous `matrix`, with the same shape."""
    return matrix.view(np.uint16).reshape(2, *matrix.shape)[1]


@kernel
def _round_rows(item: int, scratch: int, matrix: Float32Matrix) -> None:
    width = matrix.shape[1]
    for row in get_item_rows(item, matrix.shape):
        address = simd.get_row_address(matrix, row)
        for column in range(0, width, LANE_COUNT):
            values = load_columns(address, column, width)
            store_columns(address, column, width, round_to_bfloat16(values))


def round_matrix(matrix: Float32Matrix) -> None:
    """Replace each element by the nearest bfloat16 value."""
    _round_rows.run(count_row_items(matrix), matrix)


@kernel
def _convert_mixed_rows(
    item: int,
    scratch: int,
    values: Float32Matrix,
    mixed: BFloat16Matrix,
    mixed_rows: Int64Array,
    writes_mixed: bool,
) -> None:
    width = values.shape[1]
    for row in get_item_rows(item, values.shape):
        address = simd.get_row_address(mixed, mixed_rows[row] - mixed_rows[0])
        mixed_row = address, 2 * (mixed_rows[row + 1] - mixed_rows[row])
        plain_row = simd.get_row_address(values, row), np.int64(4)
        source, target = (plain_row, mixed_row) if writes_mixed else (mixed_row, plain_row)
        for column in range(0, width, LANE_COUNT):
            store_elements(target, column, width, load_elements(source, column, width))


def convert_mixed(target: NDArray[Any], source: NDArray[Any], mixed_rows: Int64Array) -> None:
    """Write `source` to `target`. One of them is float32, and the other has the mixed encoding."""
    writes_mixed = target.dtype == np.uint16
    values, mixed = (source, target) if writes_mixed else (target, source)
    shape = int(mixed_rows[-1] - mixed_rows[0]), values.shape[1]
    if len(mixed_rows) != len(values) + 1 or mixed.shape != shape or not mixed.flags.c_contiguous:
        raise ValueError(
            f"expected {len(mixed_rows) - 1} rows of values and a contiguous mixed matrix of shape "
            f"{shape}, got {values.shape} and {mixed.shape} with strides {mixed.strides}"
        )
    _convert_mixed_rows.run(count_row_items(values), values, mixed, mixed_rows, writes_mixed)
