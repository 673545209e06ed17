"""Conversion between float32 and the 2-byte bfloat16 values that nodes send each other.

Rounding is that of the products' operands, and rounding twice equals rounding once.
"""

from typing import Annotated

import numpy as np
from numba import types
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.compiler import Float32Matrix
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
    copy_matrix(source, target, is_serial=is_serial)


def get_upper_half(matrix: Float32Matrix) -> BFloat16Matrix:
    """Return the second half of the memory of a contiguous `matrix`, with the same shape."""
    return matrix.view(np.uint16).reshape(2, *matrix.shape)[1]
