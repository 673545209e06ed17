"""Work items that consist of whole rows, and vector access to the columns of a float32 row."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.compiler import inline_function

_ITEM_ELEMENTS = 8192


def count_row_items(*matrices: NDArray[Any]) -> int:
    """Return the number of work items that cover the rows of `matrices`, which have one shape."""
    shape = matrices[0].shape
    for matrix in matrices:
        if matrix.shape != shape:
            raise ValueError(f"expected matrices of one shape, got {shape} and {matrix.shape}")
    return -(-shape[0] // -(-_ITEM_ELEMENTS // shape[1]))


def get_vector(parameter: NDArray[Any], size: int) -> NDArray[Any]:
    """Return the 1-D view of a vector parameter or accumulator of shape (`size`, 1)."""
    if parameter.shape != (size, 1):
        raise ValueError(f"expected a vector of shape ({size}, 1), got {parameter.shape}")
    return parameter[:, 0]


@inline_function
def get_item_rows(item: int, shape: tuple[int, ...]) -> range:
    """Return the rows of work item `item`, as counted by `count_row_items`."""
    item_row_count = (_ITEM_ELEMENTS + shape[1] - 1) // shape[1]
    return range(item * item_row_count, min((item + 1) * item_row_count, shape[0]))


# AVX2's masked instructions are slow, so full vectors take a branch of their own.


@inline_function
def load_columns(address: int, column: int, column_stop: int) -> Any:
    """Load 16 columns of the row at `address`. Those from `column_stop` on are +0."""
    if column + LANE_COUNT <= column_stop:
        return simd.load(np.float32, address + 4 * column)
    return simd.load_masked(np.float32, address + 4 * column, column_stop - column)


@inline_function
def store_columns(address: int, column: int, column_stop: int, values: Any) -> None:
    """Store 16 columns of the row at `address`, except those from `column_stop` on."""
    if column + LANE_COUNT <= column_stop:
        simd.store(address + 4 * column, values)
    else:
        simd.store_masked(address + 4 * column, values, column_stop - column)
