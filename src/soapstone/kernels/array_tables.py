"""One launch for the arrays of many chunks (journal/many-threads.md).

Many threads process a chunk faster than Python launches a kernel for it. So a kernel gets a
table, whose *entries* each have the same number of arrays. A work item is a range of the elements
of one entry, in row-major order.

    _scale_elements.run(*build_table(entries), factor)      # In the wrapper.

    index, start, stop = locate_elements(table, item)       # In the kernel.
    address = get_array_address(table, index, 0)
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels.jit.compiler import Int64Matrix, inline_function
from soapstone.kernels.threadpool.launch_stream import LaunchStream
from soapstone.kernels.threadpool.pool import get_thread_count

ITEM_ELEMENTS = 16384

_LAUNCH_ELEMENTS_PER_THREAD = 64 * ITEM_ELEMENTS
"""A launch takes about 1 ms. A longer one would delay the results of its first entries."""

# Columns of a table. The fields from _ADDRESS on repeat for each array of an entry.
_FIRST_ITEM, _ELEMENT_COUNT, _WIDTH, _ADDRESS, _STRIDE, _ITEM_BYTES = range(6)
_ARRAY_FIELD_COUNT = 3

Entry = Sequence[NDArray[Any]]
"""Vectors or matrices with unit column stride. The first one determines the work items."""

_T = TypeVar("_T")
_R = TypeVar("_R")


class _Table(np.ndarray[Any, Any]):
    """A table that keeps the arrays of its `entries` alive, for as long as a launch has it."""

    entries: Sequence[Entry]


def group_entries(entries: Iterable[_T], count_elements: Callable[[_T], int]) -> Iterator[list[_T]]:
    """Yield consecutive `entries` in groups that are large enough to amortize a launch."""
    min_count = _LAUNCH_ELEMENTS_PER_THREAD * get_thread_count()
    group = []
    element_count = 0
    for entry in entries:
        group.append(entry)
        element_count += count_elements(entry)
        if element_count >= min_count:
            yield group
            group = []
            element_count = 0
    if group:
        yield group


def run_groups(
    run_group: Callable[[list[_T]], Iterable[_R] | None],
    entries: Iterable[_T],
    count_elements: Callable[[_T], int],
) -> list[_R]:
    """Return the concatenated results of `run_group` on each of `group_entries`.

    The next group is prepared while the launches of `run_group` run.
    """
    stream = LaunchStream()
    results = []
    for group in group_entries(entries, count_elements):
        with stream.capture_launches():
            results.append(run_group(group))
    stream.finish_launches()
    return [value for values in results if values is not None for value in values]


def check_arrays(arrays: Entry, dtypes: Sequence[Any]) -> None:
    """Raise ValueError unless `arrays` have one shape, and TypeError unless they have `dtypes`."""
    if any(array.shape != arrays[0].shape for array in arrays):
        raise ValueError(f"expected arrays of one shape, got {[array.shape for array in arrays]}")
    if any(array.dtype != dtype for array, dtype in zip(arrays, dtypes, strict=True)):
        raise TypeError(f"expected the types {dtypes}, got {[array.dtype for array in arrays]}")


def build_table(entries: Sequence[Entry]) -> tuple[int, Int64Matrix]:
    """Return the item count and the table of `entries`."""
    rows = []
    item_count = 0
    for arrays in entries:
        row = [item_count, arrays[0].size, arrays[0].shape[-1]]
        for array in arrays:
            strides = array.strides
            if strides[-1] != array.itemsize and array.shape[-1] > 1:
                raise TypeError(f"arrays must have unit column stride, got strides {strides}")
            row += array.ctypes.data, strides[0], array.itemsize
        rows.append(row)
        item_count += -(-arrays[0].size // ITEM_ELEMENTS)
    table = np.array(rows, np.int64, ndmin=2).view(_Table)
    table.entries = entries
    return item_count, table


@inline_function
def count_items(table: Int64Matrix) -> int:
    """Return the number of work items of `table`."""
    last = len(table) - 1
    return table[last, _FIRST_ITEM] - (-table[last, _ELEMENT_COUNT] // ITEM_ELEMENTS)


@inline_function
def locate_elements(table: Int64Matrix, item: int) -> tuple[int, int, int]:
    """Return the index of the entry of work item `item`, and its first and its stop element."""
    low = 0
    high = len(table)
    while high - low > 1:
        middle = (low + high) >> 1
        if table[middle, _FIRST_ITEM] <= item:
            low = middle
        else:
            high = middle
    start = (item - table[low, _FIRST_ITEM]) * ITEM_ELEMENTS
    return low, start, min(start + ITEM_ELEMENTS, table[low, _ELEMENT_COUNT])


@inline_function
def get_shape(table: Int64Matrix, index: int) -> tuple[int, int]:
    """Return the rows and the columns of the first array of the entry `index`."""
    return table[index, _ELEMENT_COUNT] // table[index, _WIDTH], table[index, _WIDTH]


@inline_function
def get_array_address(table: Int64Matrix, index: int, operand: int, row: int = 0) -> int:
    """Return the address of `row` of the array `operand` of the entry `index`."""
    offset = operand * _ARRAY_FIELD_COUNT
    return table[index, _ADDRESS + offset] + row * table[index, _STRIDE + offset]


@inline_function
def get_item_bytes(table: Int64Matrix, index: int, operand: int) -> int:
    """Return the size of an element of the array `operand` of the entry `index`."""
    return table[index, _ITEM_BYTES + operand * _ARRAY_FIELD_COUNT]
