"""Copies and sums of matrices, each of which is float32 or bfloat16."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.compiler import Int64Array
from soapstone.kernels.rowwise.elements import (
    EncodedMatrix,
    describe_matrix,
    get_row,
    get_shape,
    load_elements,
    store_elements,
)
from soapstone.kernels.rowwise.rows import count_row_items, get_item_rows
from soapstone.kernels.simd.bfloat16 import round_to_bfloat16
from soapstone.kernels.threadpool.pool import kernel

_NO_MIXED_ROWS = np.empty(0, np.int64)


@kernel
def _copy_rows(
    item: int,
    scratch: int,
    source: EncodedMatrix,
    first: EncodedMatrix,
    second: EncodedMatrix,
    has_second: bool,
) -> None:
    width = get_shape(source)[1]
    for row in get_item_rows(item, get_shape(source)):
        for column in range(0, width, LANE_COUNT):
            values = load_elements(get_row(source, row, 0), column, width)
            store_elements(get_row(first, row, 0), column, width, values)
            if has_second:
                store_elements(get_row(second, row, 0), column, width, values)


def copy_matrix(
    source: NDArray[Any],
    first: NDArray[Any],
    second: NDArray[Any] | None = None,
    *,
    is_serial: bool = False,
) -> None:
    """Copy `source` to `first`, and to `second` if it is given.

    With `is_serial` any thread may call this, and the elements are copied in order.
    """
    matrices = source, first, first if second is None else second
    run = _copy_rows.run_serial if is_serial else _copy_rows.run
    run(count_row_items(*matrices), *map(describe_matrix, matrices), second is not None)


@kernel
def _add_rows(
    item: int,
    scratch: int,
    output: EncodedMatrix,
    left: EncodedMatrix,
    right: EncodedMatrix,
    mixed_rows: Int64Array,
) -> None:
    width = get_shape(output)[1]
    for row in get_item_rows(item, get_shape(output)):
        is_rounded = len(mixed_rows) > 0 and mixed_rows[row + 1] == mixed_rows[row] + 1
        for column in range(0, width, LANE_COUNT):
            total = load_elements(get_row(left, row, 0), column, width)
            total += load_elements(get_row(right, row, 0), column, width)
            if is_rounded:
                total = round_to_bfloat16(total)
            store_elements(get_row(output, row, 0), column, width, total)


def add_matrices(
    output: NDArray[Any],
    left: NDArray[Any],
    right: NDArray[Any],
    mixed_rows: Int64Array = _NO_MIXED_ROWS,
) -> None:
    """Write `left + right` to `output`, which may be either of them.

    With `mixed_rows` (`narrowing.py`), the sums of all but the wide rows are rounded to bfloat16.
    """
    if len(mixed_rows) not in (0, len(output) + 1):
        raise ValueError(f"expected {len(output) + 1} mixed_rows, got {len(mixed_rows)}")
    matrices = output, left, right
    _add_rows.run(count_row_items(*matrices), *map(describe_matrix, matrices), mixed_rows)


@kernel
def _scale_rows(
    item: int, scratch: int, output: EncodedMatrix, source: EncodedMatrix, factor: float
) -> None:
    width = get_shape(output)[1]
    for row in get_item_rows(item, get_shape(output)):
        for column in range(0, width, LANE_COUNT):
            values = load_elements(get_row(source, row, 0), column, width)
            store_elements(get_row(output, row, 0), column, width, values * factor)


def scale_matrix(output: NDArray[Any], source: NDArray[Any], factor: float) -> None:
    """Write `source` times the float32 nearest to `factor` to `output`, which may be `source`."""
    matrices = output, source
    _scale_rows.run(count_row_items(*matrices), *map(describe_matrix, matrices), factor)
