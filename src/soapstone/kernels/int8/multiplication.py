"""The product of an activation or a gradient with packed weights.

A *wide* row also multiplies both operands' remainders, which gives it about the precision of
bfloat16. Every row's result depends on that row alone.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT, SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.int8.layout import (
    LEFT_HEADER_BYTES,
    LENGTH,
    PADDED_LENGTH,
    POSITION,
    RIGHT_HEADER_BYTES,
    START,
    SumTree,
    build_blocks,
)
from soapstone.kernels.int8.packed_weights import PackedOperand
from soapstone.kernels.int8.pairs import pair_row
from soapstone.kernels.int8.panel import (
    Band,
    Output,
    Stack,
    get_left_row,
    get_level,
    multiply_panel,
)
from soapstone.kernels.int8.partition import ROW_BUFFER_BYTES, build_partition
from soapstone.kernels.int8.quantization import PANEL_ROW_BYTES, quantize_row
from soapstone.kernels.jit.compiler import (
    Int64Array,
    Int64Matrix,
    UInt8Matrix,
    inline_function,
    native_function,
)
from soapstone.kernels.rowwise.elements import (
    EncodedMatrix,
    describe_matrix,
    get_row,
    get_shape,
    store_elements,
)
from soapstone.kernels.simd import system
from soapstone.kernels.simd.int8 import TILE_ROWS
from soapstone.kernels.simd.tile import TILE_COLUMNS
from soapstone.kernels.threadpool import pool

NO_WIDE_ROWS = np.empty(0, np.int64)


def multiply_packed(
    output: NDArray[Any],
    left: NDArray[Any],
    right: PackedOperand,
    tree: SumTree,
    wide_rows: Int64Array = NO_WIDE_ROWS,
) -> None:
    """Set `output` to the product of `left` and `right`, whose summed indices have `tree`.

    `output` and `left` are float32 or bfloat16. `wide_rows` are increasing row indices.
    """
    blocks = build_blocks(tree, right.term_bytes)
    sum_length = blocks[-1, START] + blocks[-1, LENGTH]
    is_consistent = output.shape == (len(left), len(right.free))
    if not (is_consistent and left.shape[1] == len(right.summed) == sum_length):
        raise ValueError(
            f"cannot multiply {left.shape} by {len(right.summed), len(right.free)} into "
            f"{output.shape} with a tree of {sum_length} terms"
        )
    if len(wide_rows) and not len(right.remainders):
        raise ValueError(f"got {len(wide_rows)} wide_rows, but right has no remainders")
    if not output.size:
        return
    threads = pool.get_pool()
    panel_count = -(-right.free.stop // TILE_COLUMNS) - right.free.start // TILE_COLUMNS
    partition = build_partition(
        tree, right.term_bytes, len(left), panel_count, len(wide_rows), threads.thread_count
    )
    band_items = -(-panel_count // partition.item_panels)
    arguments = (
        describe_matrix(output),
        describe_matrix(left),
        *right.get_panels(TILE_COLUMNS),
        right.free.start,
        right.term_bytes == 2,
        blocks,
        wide_rows,
        *partition,
        band_items,
        np.zeros(threads.thread_count, np.int64),
        threads.scratch,
    )
    _multiply_item.run_on(threads, -(-len(left) // partition.band_rows) * band_items, arguments)


@inline_function
def _count_rows_below(rows: Int64Array, limit: int) -> int:
    low = 0
    high = len(rows)
    while low < high:
        middle = (low + high) >> 1
        if rows[middle] < limit:
            low = middle + 1
        else:
            high = middle
    return low


@inline_function
def _describe_band(first_row: int, stop_row: int, wide_rows: Int64Array) -> Band:
    first_index = _count_rows_below(wide_rows, first_row)
    wide_count = _count_rows_below(wide_rows, stop_row) - first_index
    row_count = stop_row - first_row
    tile_count = (row_count + TILE_ROWS - 1) // TILE_ROWS
    left_row_count = TILE_ROWS * (tile_count + (wide_count + 1) // 2)
    return Band(first_row, row_count, tile_count, first_index, wide_count, left_row_count)


@native_function
def _quantize_band(
    scratch: int,
    source: EncodedMatrix,
    band: Band,
    blocks: Int64Matrix,
    wide_rows: Int64Array,
    is_paired: bool,
) -> None:
    system.prevent_inlining()
    for index in range(band.row_count + band.wide_count):
        is_wide = index >= band.row_count
        row = band.first_row + index
        left_row = index
        if is_wide:
            row = wide_rows[band.first_wide_index + index - band.row_count]
            left_row = TILE_ROWS * band.tile_count + 2 * (index - band.row_count)
        left = scratch + ROW_BUFFER_BYTES
        for block in range(len(blocks)):
            length = blocks[block, PADDED_LENGTH]
            terms = get_row(source, row, blocks[block, START])
            for offset in range(0, length * terms[1], 64):
                simd.prefetch(terms[0] + source[0].strides[0] + offset)
            target = get_left_row(left, length, left_row)
            if is_paired:
                pair_row(target, terms, blocks[block, LENGTH])
            else:
                quantize_row(target, 64, terms, blocks[block, LENGTH], scratch, is_wide)
            left += band.left_row_count * (LEFT_HEADER_BYTES + length)


@native_function
def _write_row(output: EncodedMatrix, row: int, column: int, source: int) -> None:
    """Write the part of a stack's row that lies inside `output`. `column` may be negative."""
    system.prevent_inlining()
    first_column = max(column, 0)
    count = min(column + TILE_COLUMNS, get_shape(output)[1]) - first_column
    for offset in range(0, count, LANE_COUNT):
        address = source + 4 * (first_column - column + offset)
        values = simd.load_masked(np.float32, address, count - offset)
        store_elements(get_row(output, row, first_column), offset, count, values)


@pool.kernel
def _multiply_item(
    item: int,
    scratch: int,
    output: EncodedMatrix,
    source: EncodedMatrix,
    words: UInt8Matrix,
    remainders: UInt8Matrix,
    first_column: int,
    is_paired: bool,
    blocks: Int64Matrix,
    wide_rows: Int64Array,
    groups: Int64Array,
    band_rows: int,
    item_panels: int,
    shared_depth: int,
    level_bytes: int,
    local_stack_offset: int,
    shared_stack_offset: int,
    band_items: int,
    quantized_stop_rows: Int64Array,
    first_scratch: int,
) -> None:
    """`quantized_stop_rows` has the end of the band that each thread's scratch memory holds."""
    row_count, column_count = get_shape(output)
    band_index, part = divmod(item, band_items)
    stop_row = min((band_index + 1) * band_rows, row_count)
    band = _describe_band(band_index * band_rows, stop_row, wide_rows)
    first_panel = first_column // TILE_COLUMNS + part * item_panels
    stop_panel = min(first_panel + item_panels, -(-(first_column + column_count) // TILE_COLUMNS))
    thread = (scratch - first_scratch) // SCRATCH_BYTES_PER_THREAD
    for group in range(len(groups) - 1):
        group_blocks = blocks[groups[group] : groups[group + 1]]
        if shared_depth or quantized_stop_rows[thread] != stop_row:
            _quantize_band(scratch, source, band, group_blocks, wide_rows, is_paired)
            quantized_stop_rows[thread] = stop_row
        for panel in range(first_panel, stop_panel):
            shared = shared_stack_offset + (panel - first_panel) * shared_depth * level_bytes
            stack = Stack(
                scratch + shared, scratch + local_stack_offset, shared_depth, level_bytes, scratch
            )
            column = panel * TILE_COLUMNS - first_column
            written_rows = 0
            if group == len(groups) - 2 and 0 <= column <= column_count - TILE_COLUMNS:
                written_rows = band.row_count & -TILE_ROWS
            address, element_bytes = get_row(output, band.first_row, column)
            target = Output(address, element_bytes, output[0].strides[0], written_rows // TILE_ROWS)
            position = TILE_COLUMNS * group_blocks[0, POSITION]
            header_bytes = TILE_COLUMNS * RIGHT_HEADER_BYTES * groups[group]
            right = (
                simd.get_row_address(words, panel) + position + header_bytes,
                simd.get_row_address(remainders, panel) + position // 2,
            )
            left = scratch + ROW_BUFFER_BYTES
            multiply_panel(target, left, right, group_blocks, band, stack, is_paired)
            if group == len(groups) - 2:
                sums = get_level(stack, 0)
                for row in range(written_rows, band.row_count):
                    _write_row(output, band.first_row + row, column, sums + row * PANEL_ROW_BYTES)
                sums += band.tile_count * TILE_ROWS * PANEL_ROW_BYTES
                for index in range(band.wide_count):
                    row = wide_rows[band.first_wide_index + index]
                    _write_row(output, row, column, sums + index * PANEL_ROW_BYTES)
