"""The combination of partial values along a sum tree."""

from collections.abc import Sequence
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.compiler import Int64Array, Int64Matrix, inline_function
from soapstone.kernels.rowwise.elements import (
    EncodedMatrix,
    describe_matrix,
    get_row,
    get_shape,
    load_elements,
    store_elements,
)
from soapstone.kernels.rowwise.elementwise import add_matrices, copy_matrix
from soapstone.kernels.rowwise.rows import (
    count_row_items,
    get_item_rows,
)
from soapstone.kernels.threadpool.pool import kernel

MAX_SOURCES = 1024

# Scratch memory holds a stack of addresses and element sizes, then a row segment for each entry.
_SEGMENT_COLUMNS = 512
_SEGMENTS_OFFSET = 16 * MAX_SOURCES


@inline_function
def _merge_segments(target: Any, left: Any, right: Any, width: int, is_maximum: bool) -> None:
    for column in range(0, width, LANE_COUNT):
        first = load_elements(left, column, width)
        second = load_elements(right, column, width)
        if is_maximum:
            merged = simd.select(first != first, first, simd.maximum(first, second))
        else:
            merged = first + second
        store_elements(target, column, width, merged)


@kernel
def _combine_rows(
    item: int,
    scratch: int,
    output: EncodedMatrix,
    layouts: Int64Matrix,
    merge_counts: Int64Array,
    is_maximum: bool,
) -> None:
    for row in get_item_rows(item, get_shape(output)):
        for start in range(0, get_shape(output)[1], _SEGMENT_COLUMNS):
            width = min(_SEGMENT_COLUMNS, get_shape(output)[1] - start)
            depth = 0
            for source in range(len(merge_counts)):
                element_bytes = layouts[source, 2]
                address = layouts[source, 0] + row * layouts[source, 1] + element_bytes * start
                top = address, element_bytes
                for _ in range(merge_counts[source]):
                    depth -= 1
                    target = scratch + _SEGMENTS_OFFSET + 4 * _SEGMENT_COLUMNS * depth, np.int64(4)
                    if depth == 0 and source == len(merge_counts) - 1:
                        target = get_row(output, row, start)
                    entry = scratch + 16 * depth
                    left = simd.load_scalar(np.int64, entry), simd.load_scalar(np.int64, entry + 8)
                    _merge_segments(target, left, top, width, is_maximum)
                    top = target
                simd.store(scratch + 16 * depth, top[0])
                simd.store(scratch + 16 * depth + 8, top[1])
                depth += 1


def _check_tree(source_count: int, merge_counts: list[int]) -> None:
    depth = 0
    for count in merge_counts:
        depth += 1 - count
        if depth < 1 or count < 0:
            raise ValueError(f"merge_counts={merge_counts} merges values that do not exist")
    if depth != 1 or not len(merge_counts) == source_count <= MAX_SOURCES:
        raise ValueError(
            f"merge_counts={merge_counts} is not one tree over {source_count} sources, "
            f"or there are more than {MAX_SOURCES}"
        )


def _get_layout(source: NDArray[Any]) -> tuple[int, int, int]:
    memory, element_bytes = describe_matrix(source)
    return memory.ctypes.data, memory.strides[0], element_bytes


def combine_tree(
    output: NDArray[Any],
    sources: Sequence[NDArray[Any]],
    merge_counts: Int64Array,
    reduction: Literal["sum", "max"],
) -> None:
    """Write the sum or maximum of `sources` to `output`, which may be one of them.

    Sources are pushed on a stack in order, and `merge_counts[i]` merges of the two top entries
    follow source i. A maximum with NaN is NaN. Any of the matrices may be bfloat16.
    """
    _check_tree(len(sources), merge_counts.tolist())
    if len(sources) == 1:
        copy_matrix(sources[0], output)
    elif len(sources) == 2 and reduction == "sum":
        add_matrices(output, sources[0], sources[1])
    else:
        item_count = count_row_items(output, *sources)
        layouts = np.array([_get_layout(source) for source in sources], np.int64)
        _combine_rows.run(
            item_count, describe_matrix(output), layouts, merge_counts, reduction == "max"
        )
