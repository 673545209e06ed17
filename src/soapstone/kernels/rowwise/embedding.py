"""The look-up of table rows by index, and its gradient."""

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.checksums import add_checksum_terms, get_accumulator_checksum
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.headroom import compute_headroom_mask, update_peaks
from soapstone.kernels.jit.compiler import Float32Matrix, FloatMatrix, Int64Array, Int64Matrix
from soapstone.kernels.rowwise.rows import (
    count_row_items,
    get_item_rows,
    load_values,
    store_values,
)
from soapstone.kernels.threadpool.pool import get_thread_count, kernel


@kernel
def _gather_rows(
    item: int,
    scratch: int,
    output: FloatMatrix,
    table: FloatMatrix,
    indices: Int64Array,
    first_index: int,
) -> None:
    width = output.shape[1]
    for row in get_item_rows(item, output.shape):
        table_row = indices[row] - first_index
        for column in range(0, width, LANE_COUNT):
            # The addition turns -0 and denormals into +0, as other shards' zeros would.
            values = simd.broadcast(np.float32, 0.0)
            if 0 <= table_row < table.shape[0]:
                values += load_values(table, table_row, column)
            store_values(output, row, column, values)


@kernel
def _accumulate_rows(
    item: int,
    scratch: int,
    sums: Int64Matrix,
    checksum: Int64Array,
    gradient: FloatMatrix,
    indices: Int64Array,
    first_index: int,
    limit: float,
    has_padding: bool,
    padding_index: int,
    item_count: int,
) -> int:
    width = gradient.shape[1]
    peaks = simd.broadcast(np.int32, 0)
    lane_sums = simd.broadcast(np.int64, 0)
    for row in range(len(indices)):
        table_row = indices[row] - first_index
        if table_row & (item_count - 1) != item or not 0 <= table_row < sums.shape[0]:
            continue
        if has_padding and indices[row] == padding_index:
            continue
        for column in range(0, width, LANE_COUNT):
            values = load_values(gradient, row, column)
            address = simd.get_row_address(sums, table_row) + 8 * column
            lane_sums += simd.accumulate_fixed_point(address, values, limit, width - column)
            peaks = update_peaks(peaks, values)
    add_checksum_terms(checksum, 0, lane_sums)
    return compute_headroom_mask(peaks, limit)


def _check_shapes(tokens: Float32Matrix, indices: Int64Array, table_width: int) -> None:
    if tokens.shape != (len(indices), table_width):
        raise ValueError(
            f"expected {len(indices)} rows of {table_width} columns, got shape {tokens.shape}"
        )


def gather_rows(
    output: FloatMatrix, table: FloatMatrix, indices: Int64Array, first_index: int
) -> None:
    """Write row `indices[i] - first_index` of `table` to `output[i]`, or +0 if there is none."""
    _check_shapes(output, indices, table.shape[1])
    _gather_rows.run(count_row_items(output), output, table, indices, first_index)


def accumulate_rows(
    sums: Int64Matrix,
    gradient: Float32Matrix,
    indices: Int64Array,
    first_index: int,
    limit: float,
    padding_index: int | None = None,
) -> int:
    """Add `gradient[i]` in fixed point to row `indices[i] - first_index` of `sums`, if it exists.

    Tokens with `padding_index` are skipped. Return the headroom mask for `limit`.
    """
    _check_shapes(gradient, indices, sums.shape[1])
    # Each item owns the rows of one residue modulo a power of two, so no two write the same row.
    item_count = 1 << (min(2 * get_thread_count() - 1, count_row_items(gradient)) - 1).bit_length()
    padding = (padding_index is not None, padding_index or 0)
    checksum = get_accumulator_checksum(sums)
    return _accumulate_rows.run(
        item_count, sums, checksum, gradient, indices, first_index, limit, *padding, item_count
    )
