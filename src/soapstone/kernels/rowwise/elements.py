"""Vector access to matrices that are either float32 or bfloat16, for kernels that take both.

Such a kernel has an `EncodedMatrix` parameter, for which the caller passes
`describe_matrix(array)`.
"""

from typing import Annotated, Any

import numpy as np
from numba import types
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.compiler import inline_function
from soapstone.kernels.rowwise.rows import load_columns, store_columns
from soapstone.kernels.simd.bfloat16 import narrow_to_bfloat16

EncodedMatrix = Annotated[
    tuple[NDArray[np.uint8], int], types.Tuple((types.uint8[:, :], types.int64))
]
"""The bytes of a matrix, and the size of an element: 4 for float32, or 2 for bfloat16."""


def describe_matrix(matrix: NDArray[Any]) -> EncodedMatrix:
    """Return the kernel argument for a float32 `matrix`, or for the uint16 bits of bfloat16s."""
    if matrix.dtype not in (np.float32, np.uint16) or matrix.ndim != 2:
        raise TypeError(
            f"expected a float32 or uint16 matrix, got {matrix.dtype} with shape {matrix.shape}"
        )
    return matrix.view(np.uint8), matrix.itemsize


@inline_function
def get_shape(matrix: EncodedMatrix) -> tuple[int, int]:
    """Return the numbers of rows and columns."""
    return matrix[0].shape[0], matrix[0].shape[1] >> (matrix[1] >> 1)


@inline_function
def get_row(matrix: EncodedMatrix, row: int, first_column: int) -> tuple[int, int]:
    """Return the address of an element and its size, for `load_elements` and `store_elements`."""
    return simd.get_row_address(matrix[0], row) + matrix[1] * first_column, matrix[1]


@inline_function
def load_elements(row: tuple[int, int], column: int, column_stop: int) -> Any:
    """Load 16 columns of `row` as float32. Those from `column_stop` on are +0."""
    address, element_bytes = row
    if element_bytes == 4:
        return load_columns(address, column, column_stop)
    if column + LANE_COUNT <= column_stop:
        halves = simd.load(np.uint16, address + 2 * column)
    else:
        halves = simd.load_masked(np.uint16, address + 2 * column, column_stop - column)
    return simd.bitcast(np.float32, simd.convert(np.uint32, halves) << 16)


@inline_function
def store_elements(row: tuple[int, int], column: int, column_stop: int, values: Any) -> None:
    """Store float32 `values` in 16 columns of `row`, except those from `column_stop` on."""
    address, element_bytes = row
    if element_bytes == 4:
        store_columns(address, column, column_stop, values)
    elif column + LANE_COUNT <= column_stop:
        simd.store(address + 2 * column, narrow_to_bfloat16(values))
    else:
        simd.store_masked(address + 2 * column, narrow_to_bfloat16(values), column_stop - column)


@inline_function
def prefetch_elements(matrix: EncodedMatrix, row: int, column: int) -> None:
    """Start to load the cache line of an element, which may lie outside `matrix`."""
    simd.prefetch(get_row(matrix, row, column)[0])
