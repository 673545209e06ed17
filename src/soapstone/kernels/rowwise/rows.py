"""Work items that consist of whole rows, and vector access to the columns of a row."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.compiler import FloatMatrix, inline_function
from soapstone.kernels.simd.bfloat16 import narrow_to_bfloat16

_ITEM_ELEMENTS = 8192
_PREFETCH_ELEMENTS = 1024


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


@inline_function
def load_bfloat16_columns(address: int, column: int, column_stop: int) -> Any:
    """Load 16 columns of a bfloat16 row as float32. Those from `column_stop` on are +0."""
    if column + LANE_COUNT <= column_stop:
        halves = simd.load(np.uint16, address + 2 * column)
    else:
        halves = simd.load_masked(np.uint16, address + 2 * column, column_stop - column)
    return simd.bitcast(np.float32, simd.convert(np.uint32, halves) << 16)


@inline_function
def store_bfloat16_columns(address: int, column: int, column_stop: int, values: Any) -> None:
    """Store 16 columns rounded to bfloat16, except those from `column_stop` on."""
    if column + LANE_COUNT <= column_stop:
        simd.store(address + 2 * column, narrow_to_bfloat16(values))
    else:
        simd.store_masked(address + 2 * column, narrow_to_bfloat16(values), column_stop - column)


@inline_function
def load_elements(row: tuple[int, int], column: int, column_stop: int) -> Any:
    """Return `load_columns` of a `row`, which is an address and the bytes of an element."""
    address, element_bytes = row
    if element_bytes == 4:
        return load_columns(address, column, column_stop)
    return load_bfloat16_columns(address, column, column_stop)


@inline_function
def store_elements(row: tuple[int, int], column: int, column_stop: int, values: Any) -> None:
    """Store 16 columns of a `row`, which is an address and the bytes of an element."""
    address, element_bytes = row
    if element_bytes == 4:
        store_columns(address, column, column_stop, values)
    else:
        store_bfloat16_columns(address, column, column_stop, values)


@inline_function
def is_bfloat16(matrix: FloatMatrix) -> bool:
    """Return whether the elements of `matrix` are bfloat16, not float32."""
    return matrix.strides[1] == 2


@inline_function
def load_values_before(matrix: FloatMatrix, row: int, column: int, column_stop: int) -> Any:
    """Load 16 values of `matrix` as float32. Those from `column_stop` on are +0."""
    if is_bfloat16(matrix):
        return load_bfloat16_columns(simd.get_row_address(matrix, row), column, column_stop)
    return load_columns(simd.get_row_address(matrix, row), column, column_stop)


@inline_function
def store_values_before(
    matrix: FloatMatrix, row: int, column: int, column_stop: int, values: Any
) -> None:
    """Store 16 float32 values in `matrix`, rounded to its type, up to `column_stop`."""
    if is_bfloat16(matrix):
        store_bfloat16_columns(simd.get_row_address(matrix, row), column, column_stop, values)
    else:
        store_columns(simd.get_row_address(matrix, row), column, column_stop, values)


@inline_function
def load_values(matrix: FloatMatrix, row: int, column: int) -> Any:
    """Load 16 values of `matrix` as float32. Those beyond its last column are +0."""
    return load_values_before(matrix, row, column, matrix.shape[1])


@inline_function
def store_values(matrix: FloatMatrix, row: int, column: int, values: Any) -> None:
    """Store 16 float32 values in `matrix`, rounded to its type, up to its last column."""
    store_values_before(matrix, row, column, matrix.shape[1], values)


class Position(NamedTuple):
    """The up to 16 columns of `row` from `column` on, before `column_stop`, in any matrix.

    `element_bytes` is that of all matrices, or 0 if they may differ.
    """

    row: int
    column: int
    column_stop: int
    element_bytes: Any


@inline_function
def _locate_row(matrix: FloatMatrix, position: Position) -> tuple[int, int]:
    element_bytes = position.element_bytes if position.element_bytes else matrix.strides[1]
    return simd.get_row_address(matrix, position.row), element_bytes


@inline_function
def load_position(matrix: FloatMatrix, position: Position) -> Any:
    """Return `load_values_before` at `position`."""
    return load_elements(_locate_row(matrix, position), position.column, position.column_stop)


@inline_function
def store_position(matrix: FloatMatrix, position: Position, values: Any) -> None:
    """Run `store_values_before` at `position`."""
    store_elements(_locate_row(matrix, position), position.column, position.column_stop, values)


def define_elementwise_loop(run_vector: Any) -> Any:
    """Return `run_rows(rows, matrices, options)`, which calls `run_vector` at each `Position`.

    `run_vector` takes that position, `matrices` (a tuple of one shape) and `options`. Matrices of
    one type with whole vectors get a loop without branches, which is 10 to 25% faster.
    """

    @inline_function
    def run_whole_vectors(rows: range, matrices: Any, options: Any, element_bytes: int) -> None:
        for row in rows:
            for column in range(0, matrices[0].shape[1], LANE_COUNT):
                position = Position(row, column, column + LANE_COUNT, np.int64(element_bytes))
                run_vector(position, matrices, options)

    @inline_function
    def run_rows(rows: range, matrices: Any, options: Any) -> None:
        width = matrices[0].shape[1]
        element_bytes = 0 if width % LANE_COUNT else matrices[0].strides[1]
        for matrix in matrices:
            element_bytes *= matrix.strides[1] == element_bytes
        if element_bytes == 2:
            run_whole_vectors(rows, matrices, options, 2)
        elif element_bytes == 4:
            run_whole_vectors(rows, matrices, options, 4)
        else:
            for row in rows:
                for column in range(0, width, LANE_COUNT):
                    run_vector(Position(row, column, width, np.int64(0)), matrices, options)

    return run_rows


@inline_function
def count_prefetched_rows(width: int) -> int:
    """Return by how many rows to prefetch ahead in a strip of `width` columns."""
    return _PREFETCH_ELEMENTS // width + 1


@inline_function
def prefetch_values(matrix: FloatMatrix, row: int, column: int) -> None:
    """Prefetch the element of `matrix` at `row` and `column`, which need not exist."""
    simd.prefetch(simd.get_row_address(matrix, row) + matrix.strides[1] * column)


@inline_function
def widen_row(matrix: FloatMatrix, row: int, buffer: int) -> int:
    """Return the address of a row of `matrix` in float32: its own, or a copy at `buffer`."""
    if not is_bfloat16(matrix):
        return simd.get_row_address(matrix, row)
    for column in range(0, matrix.shape[1], LANE_COUNT):
        simd.store(buffer + 4 * column, load_values(matrix, row, column))
    return buffer
