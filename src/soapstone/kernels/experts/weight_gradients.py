"""The gradients of the experts' matrices, in float32 or bfloat16.

A gradient block (`spans.py`) gets the bits of `matmul.products.accumulate_product`.
Both operands are packed with a row of words for each row, or pair of rows, so none is transposed.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.checksums import get_accumulator_checksum
from soapstone.kernels.constants import LANE_COUNT, MAX_GRADIENT_BLOCK_ROWS, OVERFLOW_MASK
from soapstone.kernels.experts import items as item_table
from soapstone.kernels.experts.slots import (
    ENTRY_BYTES,
    Rows,
    get_entry_address,
    list_rows,
    load_values,
)
from soapstone.kernels.experts.spans import (
    Span,
    build_span_table,
    cut_range,
    locate_cell,
    plan_gradients,
    read_span,
)
from soapstone.kernels.headroom import compute_headroom_mask
from soapstone.kernels.jit.compiler import (
    Int64Array,
    Int64Matrix,
    inline_function,
    unspecialized_function,
)
from soapstone.kernels.matmul.packing import PANEL_ROW_BYTES, Region
from soapstone.kernels.matmul.tile import write_output
from soapstone.kernels.simd import system
from soapstone.kernels.simd import tile as tiles
from soapstone.kernels.simd.bfloat16 import HAS_BFLOAT16_PAIRS, pair_vectors, round_to_bfloat16
from soapstone.kernels.simd.tile import TILE_BYTES, TILE_COLUMNS, TILE_ROWS
from soapstone.kernels.threadpool.pool import kernel

LEFT_PANEL_COLUMNS = 48
"""A multiple of TILE_ROWS and LANE_COUNT."""

_MAX_WORDS = MAX_GRADIENT_BLOCK_ROWS
_CELL_ROWS = 768
_CELL_COLUMNS = 1024
_CACHED_RIGHT_BYTES = 512 * 1024
_PREFETCH_ROWS = 4
_LEFT_ROW_BYTES = 4 * LEFT_PANEL_COLUMNS
_LEFT_PANEL_BYTES = (_MAX_WORDS + 1) * _LEFT_ROW_BYTES
_RIGHT_PANEL_BYTES = (_MAX_WORDS + 1) * PANEL_ROW_BYTES
# Byte offsets in a thread's scratch memory.
_WORD_COUNTS = ENTRY_BYTES * MAX_GRADIENT_BLOCK_ROWS
_EDGE_TILE = _WORD_COUNTS + 8 * _MAX_WORDS
_PACKED_LEFT = _EDGE_TILE + TILE_BYTES
_PACKED_RIGHT = _PACKED_LEFT + _CELL_ROWS // LEFT_PANEL_COLUMNS * _LEFT_PANEL_BYTES


@unspecialized_function
def _pack_block(
    panels: Region, source: Rows, entries: int, row_count: int, columns: Any, bfloat16: bool
) -> None:
    """Pack the range `columns` of the listed rows into `panels`, whose rows are the panels."""
    system.prevent_inlining()
    start, stop = columns
    element_bytes = 2 if source.is_narrow else 4
    is_paired = bfloat16 and HAS_BFLOAT16_PAIRS
    for row in range(0, row_count, 2):
        even_row = get_entry_address(source, entries, row)
        odd_row = get_entry_address(source, entries, min(row + 1, row_count - 1))
        odd_stop = stop * (row + 1 < row_count)
        later_even = get_entry_address(source, entries, min(row + _PREFETCH_ROWS, row_count - 1))
        later_odd = get_entry_address(source, entries, min(row + _PREFETCH_ROWS + 1, row_count - 1))
        panel = panels.address + (row >> is_paired) * panels.row_bytes
        offset = 0
        for column in range(start, stop, LANE_COUNT):
            simd.prefetch(later_even + element_bytes * column)
            simd.prefetch(later_odd + element_bytes * column)
            simd.prefetch_for_write(panel + offset + 2 * panels.row_bytes)
            even = load_values(even_row, column, stop, source.is_narrow)
            odd = load_values(odd_row, column, odd_stop, source.is_narrow)
            if not bfloat16:
                simd.store(panel + offset, even)
                simd.store(panel + offset + panels.row_bytes, odd)
            elif HAS_BFLOAT16_PAIRS:
                simd.store(panel + offset, pair_vectors(odd, even))
            else:
                simd.store(panel + offset, round_to_bfloat16(odd))
                simd.store(panel + offset + panels.row_bytes, round_to_bfloat16(even))
            offset += 64
            if offset == panels.row_bytes:
                panel += panels.stride
                offset = 0


@inline_function
def _multiply_block(left: int, right: int, word_count: int, bfloat16: bool) -> Any:
    tile = tiles.get_zero_tile()
    stop = right + word_count * PANEL_ROW_BYTES
    while right < stop:
        tile = tiles.update_tile(tile, left, 4, right, 1, bfloat16)
        left += _LEFT_ROW_BYTES
        right += PANEL_ROW_BYTES
    return tile


@unspecialized_function
def _accumulate_tile(
    scratch: int, output: Region, left: int, right: int, block_count: int, options: Any
) -> tuple[int, int]:
    """Add the packed blocks to one tile; return the headroom mask and the checksum."""
    system.prevent_inlining()
    limit, bfloat16 = options
    is_whole = output.row_count == TILE_ROWS and output.row_bytes == 8 * TILE_COLUMNS
    headroom_mask = 0
    checksum = 0
    for block in range(block_count):
        word_count = simd.load_scalar(np.int64, scratch + _WORD_COUNTS + 8 * block)
        if bfloat16 and HAS_BFLOAT16_PAIRS:
            tile = _multiply_block(left, right, word_count, True)
        else:
            tile = _multiply_block(left, right, word_count, False)
        left += word_count * _LEFT_ROW_BYTES
        right += word_count * PANEL_ROW_BYTES
        mask = compute_headroom_mask(tiles.get_tile_peaks(tile), limit)
        if is_whole and mask != OVERFLOW_MASK:
            checksum += simd.sum_lanes(tiles.accumulate_tile(output.address, output.stride, tile))
        else:
            tiles.store_tile(scratch + _EDGE_TILE, PANEL_ROW_BYTES, tile)
            mask, tile_checksum = write_output(output, scratch + _EDGE_TILE, True, limit)
            checksum += tile_checksum
        headroom_mask |= mask
    return headroom_mask, checksum


@unspecialized_function
def _accumulate_cell(
    scratch: int, output: Region, block_count: int, word_count: int, checksum: Any, options: Any
) -> int:
    """Add the packed blocks to all tiles of `output`; return the headroom mask."""
    system.prevent_inlining()
    tile_row_bytes = 8 * TILE_COLUMNS
    panel_count = -(-output.row_bytes // tile_row_bytes)
    group_count = -(-panel_count // (_CACHED_RIGHT_BYTES // (word_count * PANEL_ROW_BYTES)))
    headroom_mask = 0
    total = 0
    for group in range(group_count):
        first_panel, group_panels = cut_range(panel_count, 1, group, group_count)
        share_bytes = -(-word_count * 4 * TILE_ROWS // (64 * group_panels)) * 64
        next_left = 0
        for row in range(0, output.row_count, TILE_ROWS):
            left_panel, left_column = divmod(row, LEFT_PANEL_COLUMNS)
            left = scratch + _PACKED_LEFT + left_panel * _LEFT_PANEL_BYTES + 4 * left_column
            if left_column == 0:
                next_left = left + _LEFT_PANEL_BYTES
            for panel in range(first_panel, first_panel + group_panels):
                address = output.address + row * output.stride + panel * tile_row_bytes
                next_tile = address + tile_row_bytes
                if panel == first_panel + group_panels - 1:
                    next_tile += TILE_ROWS * output.stride - group_panels * tile_row_bytes
                for tile_row in range(TILE_ROWS):
                    for offset in range(0, tile_row_bytes, 64):
                        simd.prefetch_for_write(next_tile + tile_row * output.stride + offset)
                for offset in range(0, share_bytes, 64):
                    simd.prefetch(next_left + offset)
                next_left += share_bytes
                row_bytes = min(tile_row_bytes, output.row_bytes - panel * tile_row_bytes)
                row_count = min(TILE_ROWS, output.row_count - row)
                mask, tile_checksum = _accumulate_tile(
                    scratch,
                    Region(address, output.stride, row_count, row_bytes),
                    left,
                    scratch + _PACKED_RIGHT + panel * _RIGHT_PANEL_BYTES,
                    block_count,
                    options,
                )
                headroom_mask |= mask
                total += tile_checksum
    system.atomic_add(simd.get_address(checksum), total)
    return headroom_mask


@kernel
def _accumulate_item(
    item: int,
    scratch: int,
    items: Int64Matrix,
    spans: Int64Matrix,
    sums: Int64Matrix,
    checksum: Int64Array,
    first_expert: int,
    expert_rows: int,
    block_rows: int,
    limit: float,
    bfloat16: bool,
) -> int:
    if items[item, item_table.ROW_COUNT] == 0:
        return 0
    expert = items[item, item_table.EXPERT]
    shapes = (expert_rows, sums.shape[1]), (_CELL_ROWS, _CELL_COLUMNS), TILE_ROWS
    options = limit, bfloat16
    mask = 0
    for cell_index in range(locate_cell(items[item], 0, *shapes)[1]):
        cell = locate_cell(items[item], cell_index, *shapes)[0]
        if cell.row_count == 0 or cell.column_count == 0:
            continue
        address = simd.get_row_address(sums, (expert - first_expert) * expert_rows + cell.row)
        address += 8 * cell.column
        output = Region(address, sums.strides[0], cell.row_count, 8 * cell.column_count)
        block_count = 0
        word = 0
        for span in range(len(spans)):
            routes, slots, hidden = read_span(spans[span])
            token = 0
            while True:
                row_count, token = list_rows(scratch, routes, expert, token, block_rows)
                if row_count == 0:
                    break
                word_count = row_count
                if bfloat16:
                    word_count = (row_count + 1) // 2 * (1 if HAS_BFLOAT16_PAIRS else 2)
                if word + word_count > _MAX_WORDS:
                    mask |= _accumulate_cell(scratch, output, block_count, word, checksum, options)
                    block_count = 0
                    word = 0
                target = scratch + _PACKED_LEFT + word * _LEFT_ROW_BYTES
                panels = Region(target, _LEFT_PANEL_BYTES, 0, _LEFT_ROW_BYTES)
                columns = cell.row, cell.row + cell.row_count
                _pack_block(panels, slots, scratch, row_count, columns, bfloat16)
                target = scratch + _PACKED_RIGHT + word * PANEL_ROW_BYTES
                panels = Region(target, _RIGHT_PANEL_BYTES, 0, PANEL_ROW_BYTES)
                columns = cell.column, cell.column + cell.column_count
                _pack_block(panels, hidden, scratch, row_count, columns, bfloat16)
                simd.store(scratch + _WORD_COUNTS + 8 * block_count, word_count)
                block_count += 1
                word += word_count
        if block_count:
            mask |= _accumulate_cell(scratch, output, block_count, word, checksum, options)
    return mask


def accumulate_experts(
    sums: Int64Matrix,
    spans: Sequence[Span],
    experts: range,
    origin: tuple[int, int],
    block_rows: int,
    limit: float,
    *,
    bfloat16: bool,
) -> int:
    """Add `slots[block].T @ hidden[block]` in fixed point; return the headroom mask.

    `sums` stacks the same rectangle, whose first row and column are `origin`, of each of `experts`.
    A block has up to `block_rows` rows. With `bfloat16`, slots are bfloat16.
    """
    items = plan_gradients(spans, experts)
    return _accumulate_item.run_in_order(
        len(items),
        items,
        build_span_table(spans, origin, is_narrow=bfloat16),
        sums,
        get_accumulator_checksum(sums),
        experts.start,
        len(sums) // len(experts),
        block_rows,
        limit,
        bfloat16,
    )
