"""The gradients of the experts' matrices in int8.

A gradient block (`spans.py`) gets the bits of `int8.accumulation.accumulate_quantized_product`.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import (
    LANE_COUNT,
    MAX_GRADIENT_BLOCK_ROWS,
    SCRATCH_BYTES_PER_THREAD,
)
from soapstone.kernels.dithering import (
    accumulate_dithered,
    add_target_checksum,
    build_target,
    prefetch_target,
)
from soapstone.kernels.experts import items as item_table
from soapstone.kernels.experts.slots import (
    ENTRY_BYTES,
    Rows,
    get_entry_address,
    list_rows,
    load_values,
)
from soapstone.kernels.experts.spans import (
    ROW_KEYS,
    Cell,
    Span,
    build_span_table,
    cut_range,
    locate_cell,
    plan_gradients,
    read_span,
)
from soapstone.kernels.gradient_rounding import GradientRounding
from soapstone.kernels.int8.layout import LEFT_HEADER_BYTES, LINE_TERMS
from soapstone.kernels.int8.quantization import (
    PANEL_ROW_BYTES,
    quantize_left_strip,
    quantize_right_strip,
)
from soapstone.kernels.int8.rotation import start_column_rotation
from soapstone.kernels.jit.compiler import Int64Array, Int64Matrix, unspecialized_function
from soapstone.kernels.simd import system
from soapstone.kernels.simd.int8 import TILE_ROWS
from soapstone.kernels.simd.packed_tile import multiply_tile
from soapstone.kernels.simd.tile import TILE_COLUMNS, store_tile
from soapstone.kernels.threadpool.pool import kernel

_CELL_ROWS = 1536
_CELL_COLUMNS = 2048
_MAX_COLUMN_BYTES = 2304
"""The most bytes of all packed blocks for one row or column of a cell."""

_CACHED_RIGHT_BYTES = 576 * 1024
_STRIP_GROUP_COLUMNS = 4 * LANE_COUNT
# Byte offsets in a thread's scratch memory. An entry of the block list is a length and a key.
_BLOCKS = ENTRY_BYTES * MAX_GRADIENT_BLOCK_ROWS
_RESULT = _BLOCKS + 16 * (_MAX_COLUMN_BYTES // (LEFT_HEADER_BYTES + LINE_TERMS))
_STRIPS = _RESULT + LANE_COUNT * PANEL_ROW_BYTES
_PACKED = _STRIPS + 4 * _STRIP_GROUP_COLUMNS * (MAX_GRADIENT_BLOCK_ROWS + 1)


@unspecialized_function
def _quantize_block(
    scratch: int, target: int, column_bytes: int, source: Rows, shape: Any, is_left: bool
) -> None:
    """Quantize the listed rows. `shape` is their count, first column and column count."""
    system.prevent_inlining()
    row_count, start, column_count = shape
    length = (row_count + LINE_TERMS - 1) & -LINE_TERMS
    strip_bytes = 64 * (length + 1)
    element_bytes = 2 if source.is_narrow else 4
    group_bytes = element_bytes * _STRIP_GROUP_COLUMNS
    for first in range(0, column_count, _STRIP_GROUP_COLUMNS):
        for row in range(length):
            address = get_entry_address(source, scratch, min(row, row_count - 1))
            address += element_bytes * (start + first)
            for offset in range(0, group_bytes, 64):
                simd.prefetch(address + group_bytes + offset)
            stop = (column_count - first) * (row < row_count)
            for index in range(_STRIP_GROUP_COLUMNS // LANE_COUNT):
                values = load_values(address, LANE_COUNT * index, stop, source.is_narrow)
                simd.store(scratch + _STRIPS + index * strip_bytes + 64 * row, values)
        for column in range(first, min(first + _STRIP_GROUP_COLUMNS, column_count), LANE_COUNT):
            strip = scratch + _STRIPS + (column - first) // LANE_COUNT * strip_bytes
            start_column_rotation(strip, length)
            if is_left:
                quantize_left_strip(target + column * column_bytes, strip, length)
            else:
                offset = column % TILE_COLUMNS
                panel = target + (column - offset) * column_bytes
                quantize_right_strip(panel + 4 * offset, strip, length, LINE_TERMS)


@unspecialized_function
def _accumulate_strip(
    scratch: int, target: Any, left: int, right: int, block_count: int, part: Cell, upcoming: Any
) -> tuple[int, int]:
    """Add all blocks to 16 rows of one panel; return the headroom mask and the checksum.

    `upcoming` has the next part's row and column, and a later operand's address and prefetch step.
    """
    system.prevent_inlining()
    next_row, next_column, next_left, step = upcoming
    mask = 0
    checksum = 0
    prefetched_rows = 0
    share = -(-LANE_COUNT // (block_count * LANE_COUNT // TILE_ROWS))
    for block in range(block_count):
        length = simd.load_scalar(np.int64, scratch + _BLOCKS + 16 * block)
        for row in range(0, part.row_count, TILE_ROWS):
            count = min(share, LANE_COUNT - prefetched_rows)
            prefetch_target(target, next_row + prefetched_rows, count, next_column, TILE_COLUMNS)
            prefetched_rows += count
            rows = left + row * (LEFT_HEADER_BYTES + length)
            tile = multiply_tile(rows, right, length, next_left, step)
            store_tile(scratch + _RESULT + row * PANEL_ROW_BYTES, PANEL_ROW_BYTES, tile)
            next_left += step * (length // LINE_TERMS + 1)
        key = simd.load_scalar(np.int64, scratch + _BLOCKS + 16 * block + 8)
        block_mask, block_checksum = accumulate_dithered(
            target, scratch + _RESULT, PANEL_ROW_BYTES, part[0], part[1], part[2], part[3], key
        )
        mask |= block_mask
        checksum += block_checksum
        left += LANE_COUNT * (LEFT_HEADER_BYTES + length)
        right += TILE_COLUMNS * (LEFT_HEADER_BYTES + length)
    return mask, checksum


@unspecialized_function
def _accumulate_cell(
    scratch: int, target: Any, cell: Cell, layout: Any, block_count: int, used_bytes: int
) -> int:
    """Add the packed blocks to `cell` of the accumulator; return the headroom mask."""
    system.prevent_inlining()
    right, column_bytes = layout
    panel_count = -(-cell.column_count // TILE_COLUMNS)
    group_count = -(-panel_count // (_CACHED_RIGHT_BYTES // (TILE_COLUMNS * used_bytes)))
    mask = 0
    checksum = 0
    for group in range(group_count):
        start, column_count = cut_range(cell.column_count, TILE_COLUMNS, group, group_count)
        step = -(-64 // -(-column_count // TILE_COLUMNS))
        for row in range(0, cell.row_count, LANE_COUNT):
            left = scratch + _PACKED + row * column_bytes
            next_left = left + LANE_COUNT * column_bytes
            for column in range(start, start + column_count, TILE_COLUMNS):
                counts = cell.row_count - row, start + column_count - column
                part = Cell(
                    cell.row + row,
                    min(LANE_COUNT, counts[0]),
                    cell.column + column,
                    min(TILE_COLUMNS, counts[1]),
                )
                upcoming = part.row, part.column + TILE_COLUMNS, next_left, step
                if counts[1] <= TILE_COLUMNS:
                    upcoming = part.row + LANE_COUNT, cell.column + start, next_left, step
                part_mask, part_checksum = _accumulate_strip(
                    scratch,
                    target,
                    left,
                    right + column * column_bytes,
                    block_count,
                    part,
                    upcoming,
                )
                next_left += step * (used_bytes // TILE_ROWS)
                mask |= part_mask
                checksum += part_checksum
    add_target_checksum(target, checksum)
    return mask


@kernel
def _accumulate_item(
    item: int,
    scratch: int,
    items: Int64Matrix,
    spans: Int64Matrix,
    target: Int64Array,
    first_expert: int,
    expert_rows: int,
    column_count: int,
    block_rows: int,
) -> int:
    if items[item, item_table.ROW_COUNT] == 0:
        return 0
    expert = items[item, item_table.EXPERT]
    shapes = (expert_rows, column_count), (_CELL_ROWS, _CELL_COLUMNS), LANE_COUNT
    mask = 0
    for cell_index in range(locate_cell(items[item], 0, *shapes)[1]):
        cell = locate_cell(items[item], cell_index, *shapes)[0]
        if cell.row_count == 0 or cell.column_count == 0:
            continue
        sums = Cell((expert - first_expert) * expert_rows + cell.row, cell[1], cell[2], cell[3])
        left_count = -(-cell.row_count // LANE_COUNT) * LANE_COUNT
        right_count = -(-cell.column_count // TILE_COLUMNS) * TILE_COLUMNS
        column_bytes = (SCRATCH_BYTES_PER_THREAD - _PACKED) // (left_count + right_count)
        column_bytes = min(column_bytes & -LINE_TERMS, _MAX_COLUMN_BYTES)
        right = scratch + _PACKED + left_count * column_bytes
        layout = right, column_bytes
        block_count = 0
        used_bytes = 0
        for span in range(len(spans)):
            routes, slots, hidden = read_span(spans[span])
            token = 0
            while True:
                row_count, token = list_rows(scratch, routes, expert, token, block_rows)
                if row_count == 0:
                    break
                length = (row_count + LINE_TERMS - 1) & -LINE_TERMS
                if used_bytes + LEFT_HEADER_BYTES + length > column_bytes:
                    mask |= _accumulate_cell(scratch, target, sums, layout, block_count, used_bytes)
                    block_count = 0
                    used_bytes = 0
                address = scratch + _PACKED + LANE_COUNT * used_bytes
                shape = row_count, cell.row, cell.row_count
                _quantize_block(scratch, address, column_bytes, slots, shape, True)
                address = right + TILE_COLUMNS * used_bytes
                shape = row_count, cell.column, cell.column_count
                _quantize_block(scratch, address, column_bytes, hidden, shape, False)
                key_address = spans[span, ROW_KEYS] + 8 * simd.load_scalar(np.int64, scratch)
                entry = scratch + _BLOCKS + 16 * block_count
                simd.store(entry, length)
                simd.store(entry + 8, simd.load_scalar(np.int64, key_address))
                block_count += 1
                used_bytes += LEFT_HEADER_BYTES + length
        if block_count:
            mask |= _accumulate_cell(scratch, target, sums, layout, block_count, used_bytes)
    return mask


def accumulate_quantized_experts(
    sums: NDArray[Any],
    spans: Sequence[Span],
    experts: range,
    origin: tuple[int, int],
    block_rows: int,
    rounding: GradientRounding,
) -> int:
    """Like `accumulate_experts`, in int8. Each block's dither has the key of its first token."""
    items = plan_gradients(spans, experts)
    return _accumulate_item.run_in_order(
        len(items),
        items,
        build_span_table(spans, origin, is_narrow=True),
        build_target(sums, rounding),
        experts.start,
        len(sums) // len(experts),
        sums.shape[1],
        block_rows,
    )
