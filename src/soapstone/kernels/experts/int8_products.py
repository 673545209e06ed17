"""The int8 product of each routed row and its expert's packed matrix.

A row gets the bits of `int8.multiplication.multiply_packed`. A token's hidden row is quantized once
for all of its experts.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT, SCRATCH_BYTES_PER_THREAD, SLOT_ALIGNMENT
from soapstone.kernels.experts import items as item_table
from soapstone.kernels.experts.slots import (
    ENTRY_BYTES,
    ExpertShard,
    RouteFields,
    Routes,
    RowFields,
    Rows,
    describe_hidden,
    get_entry_address,
    write_slot,
)
from soapstone.kernels.int8.layout import (
    LEFT_HEADER_BYTES,
    LENGTH,
    LEVEL,
    LINE_TERMS,
    MAX_BLOCK_LENGTH,
    PADDED_LENGTH,
    POSITION,
    RIGHT_HEADER_BYTES,
    START,
    count_packed_bytes,
)
from soapstone.kernels.int8.packed_weights import PackedWeights
from soapstone.kernels.int8.panel import (
    Band,
    Output,
    Stack,
    get_left_row,
    get_level,
    multiply_panel,
)
from soapstone.kernels.int8.partition import ROW_BUFFER_BYTES
from soapstone.kernels.int8.quantization import PANEL_ROW_BYTES, quantize_row
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    Int64Matrix,
    UInt8Array,
    UInt8Matrix,
    inline_function,
    native_function,
)
from soapstone.kernels.rowwise.elements import (
    EncodedMatrix,
    describe_matrix,
    get_row,
    store_elements,
)
from soapstone.kernels.rowwise.rows import count_row_items, get_item_rows
from soapstone.kernels.simd import system
from soapstone.kernels.simd.int8 import TILE_ROWS
from soapstone.kernels.simd.streaming import copy_quarter, fence_stores
from soapstone.kernels.simd.tile import TILE_COLUMNS
from soapstone.kernels.threadpool.pool import kernel

MAX_ITEM_ROWS = 320

_GROUP_BYTES = 4 * (LEFT_HEADER_BYTES + MAX_BLOCK_LENGTH)
"""The most bytes of a left row that are gathered at once."""

_PREFETCH_ROWS = 2
# Byte offsets in a thread's scratch memory. The stacks follow the left operand.
_ENTRIES = ROW_BUFFER_BYTES
_WIDE_ROWS = _ENTRIES + ENTRY_BYTES * MAX_ITEM_ROWS
_LEFT = _WIDE_ROWS + 8 * MAX_ITEM_ROWS


@inline_function
def _get_left_offset(blocks: Any, block: int) -> int:
    return blocks[block, POSITION] + LEFT_HEADER_BYTES * block


@kernel
def _quantize_tokens(
    item: int, scratch: int, quantized: Float32Matrix, source: EncodedMatrix, blocks: Int64Matrix
) -> None:
    for token in get_item_rows(item, quantized.shape):
        for block in range(len(blocks)):
            target = simd.get_row_address(quantized, token) + _get_left_offset(blocks, block)
            terms = get_row(source, token, blocks[block, START])
            quantize_row(target, LINE_TERMS, terms, blocks[block, LENGTH], scratch, False)


@native_function
def _list_wide_rows(scratch: int, row_count: int, are_wide: Any) -> Band:
    count = 0
    for row in range(row_count if len(are_wide) else 0):
        if are_wide[simd.load_scalar(np.int64, scratch + _ENTRIES + ENTRY_BYTES * row)]:
            simd.store(scratch + _WIDE_ROWS + 8 * count, row)
            count += 1
    tile_count = -(-row_count // TILE_ROWS)
    return Band(0, row_count, tile_count, 0, count, TILE_ROWS * (tile_count + (count + 1) // 2))


@native_function
def _gather_left(
    scratch: int, left: Rows, quantized: Rows, band: Band, blocks: Any, group: range
) -> None:
    """Fill the left operand for the blocks `group`. Hidden rows are copied from `quantized`."""
    system.prevent_inlining()
    entries = scratch + _ENTRIES
    element_bytes = 2 if left.is_narrow else 4
    for index in range(band.row_count + band.wide_count):
        is_wide = index >= band.row_count
        row = index
        left_row = index
        if is_wide:
            row = simd.load_scalar(np.int64, scratch + _WIDE_ROWS + 8 * (index - band.row_count))
            left_row = TILE_ROWS * band.tile_count + 2 * (index - band.row_count)
        is_copied = left.slot_bytes == 0 and not is_wide
        rows = quantized if is_copied else left
        source = get_entry_address(rows, entries, row)
        later = get_entry_address(rows, entries, min(row + _PREFETCH_ROWS, band.row_count - 1))
        operand = scratch + _LEFT
        for block in group:
            length = blocks[block, PADDED_LENGTH]
            target = get_left_row(operand, length, left_row)
            if is_copied:
                start = _get_left_offset(blocks, block)
                for offset in range(0, LEFT_HEADER_BYTES + length, LINE_TERMS):
                    if offset & 63 == 0:
                        simd.prefetch(later + start + offset)
                    copy_quarter(target + 4 * offset, source + start + offset)
            else:
                start = element_bytes * blocks[block, START]
                for offset in range(0, element_bytes * length, 64):
                    simd.prefetch(later + start + offset)
                terms = source + start, element_bytes
                quantize_row(target, 64, terms, blocks[block, LENGTH], scratch, is_wide)
            operand += band.left_row_count * (LEFT_HEADER_BYTES + length)


@inline_function
def _write_columns(slot: int, source: int, column: int, columns: range, width: int) -> None:
    """Write those of `columns` that a panel's row has, which starts at `column`, to a slot."""
    if (
        TILE_COLUMNS % SLOT_ALIGNMENT == 0
        and columns.start <= column <= columns.stop - TILE_COLUMNS
    ):
        write_slot(slot + 2 * column, source, TILE_COLUMNS, True)
    else:
        stop = min(column + TILE_COLUMNS, columns.stop)
        for index in range(max(column, columns.start), stop, LANE_COUNT):
            values = simd.load_masked(np.float32, source + 4 * (index - column), stop - index)
            store_elements((slot, 2), index, stop, values)
    if columns.stop == width <= column + TILE_COLUMNS:
        for index in range(width, (width + SLOT_ALIGNMENT - 1) & -SLOT_ALIGNMENT):
            simd.store(slot + 2 * index, np.uint16(0))


@kernel
def _multiply_item(
    item: int,
    scratch: int,
    items: Int64Matrix,
    route_fields: RouteFields,
    output_fields: RowFields,
    left_fields: RowFields,
    quantized_fields: RowFields,
    words: UInt8Matrix,
    remainders: UInt8Matrix,
    blocks: Int64Matrix,
    are_wide: UInt8Array,
    width: int,
    stack_depth: int,
) -> None:
    routes = Routes(*route_fields)
    left = Rows(*left_fields)
    entries = scratch + _ENTRIES
    row_count, start, stop = item_table.list_item_rows(entries, routes, items[item], width)
    if start == stop:
        return
    band = _list_wide_rows(scratch, row_count, are_wide)
    # The experts are stacked along the panels' columns, or else along their blocks.
    expert = items[item, item_table.EXPERT] - routes.first_expert
    first_column = 0 if left.slot_bytes else expert * width
    skipped_count = expert if left.slot_bytes else 0
    term_count = blocks[-1, POSITION] + blocks[-1, PADDED_LENGTH]
    level_bytes = (TILE_ROWS * band.tile_count + band.wide_count) * PANEL_ROW_BYTES
    stacks = _LEFT + band.left_row_count * _GROUP_BYTES
    # With several groups of blocks, each panel of a segment keeps its partial sums.
    has_groups = term_count + LEFT_HEADER_BYTES * len(blocks) > _GROUP_BYTES
    stack_stride = stack_depth * level_bytes * has_groups
    segment_panels = (SCRATCH_BYTES_PER_THREAD - stacks) // max(stack_stride, 1)
    stop_panel = -(-(first_column + stop) // TILE_COLUMNS)
    for first_panel in range((first_column + start) // TILE_COLUMNS, stop_panel, segment_panels):
        group = range(0)
        while group.stop < len(blocks):
            group = _find_group(blocks, group.stop)
            _gather_left(scratch, left, Rows(*quantized_fields), band, blocks, group)
            for panel in range(first_panel, min(first_panel + segment_panels, stop_panel)):
                address = scratch + stacks + (panel - first_panel) * stack_stride
                stack = Stack(address, address, stack_depth, level_bytes, scratch)
                position = TILE_COLUMNS * (
                    skipped_count * term_count + blocks[group.start, POSITION]
                )
                header_bytes = RIGHT_HEADER_BYTES * (skipped_count * len(blocks) + group.start)
                right = (
                    simd.get_row_address(words, panel) + position + TILE_COLUMNS * header_bytes,
                    simd.get_row_address(remainders, panel) + position // 2,
                )
                members = blocks[group.start : group.stop]
                multiply_panel(
                    Output(0, 0, 0, 0), scratch + _LEFT, right, members, band, stack, False
                )
                if group.stop == len(blocks):
                    columns = panel * TILE_COLUMNS - first_column, range(start, stop), width
                    _write_panel(scratch, Rows(*output_fields), get_level(stack, 0), band, columns)
    fence_stores()


@native_function
def _find_group(blocks: Any, first: int) -> range:
    """Return the blocks from `first` on that fit `_GROUP_BYTES`."""
    stop = first + 1
    limit = _get_left_offset(blocks, first) + _GROUP_BYTES - LEFT_HEADER_BYTES
    while stop < len(blocks):
        if _get_left_offset(blocks, stop) + blocks[stop, PADDED_LENGTH] > limit:
            break
        stop += 1
    return range(first, stop)


@native_function
def _write_panel(scratch: int, output: Rows, sums: int, band: Band, columns: Any) -> None:
    wide_index = 0
    for row in range(band.row_count):
        source_row = row
        wide_row = simd.load_scalar(np.int64, scratch + _WIDE_ROWS + 8 * wide_index)
        if wide_index < band.wide_count and wide_row == row:
            source_row = TILE_ROWS * band.tile_count + wide_index
            wide_index += 1
        slot = get_entry_address(output, scratch + _ENTRIES, row)
        _write_columns(slot, sums + source_row * PANEL_ROW_BYTES, *columns)


def plan_packed_products(shard: ExpertShard, all_blocks: list[Int64Matrix]) -> Int64Matrix:
    """Return the work items of the products of `shard` whose sums have `all_blocks`."""
    depth = max(map(_get_stack_depth, all_blocks))
    wide_row_bytes = 3 * _GROUP_BYTES + 2 * depth * PANEL_ROW_BYTES
    max_rows = min(MAX_ITEM_ROWS, (SCRATCH_BYTES_PER_THREAD - _LEFT) // wide_row_bytes & -TILE_ROWS)
    return item_table.plan_items([shard.routes], shard.experts, max_rows, TILE_ROWS)


def _get_stack_depth(blocks: Int64Matrix) -> int:
    return int(blocks[:, LEVEL].max()) + 1


def multiply_packed_experts(
    output: Float32Matrix,
    left: NDArray[Any],
    weights: PackedWeights,
    blocks: Int64Matrix,
    shard: ExpertShard,
    items: Int64Matrix,
    are_wide: UInt8Array,
    quantized: Float32Matrix | None,
) -> None:
    """Write the product of each row of `shard` and its expert's matrix to its slot of `output`.

    With the work array `quantized`, `left` has hidden rows, and otherwise slots. `blocks` are those
    of one sum. `are_wide` marks the tokens that also multiply the remainders, or is empty.
    """
    if quantized is None:
        right = weights.summed_rows
        width = len(right.free)
        left_fields = quantized_fields = shard.describe_slots(left, is_narrow=True)
    else:
        right = weights.summed_columns
        width = len(right.free) // len(shard.experts)
        left_fields = describe_hidden(left)
        quantized_fields = describe_hidden(quantized)
        assert quantized[0].nbytes >= count_packed_bytes(blocks, LEFT_HEADER_BYTES)
        _quantize_tokens.run(count_row_items(quantized), quantized, describe_matrix(left), blocks)
    _multiply_item.run_in_order(
        len(items),
        items,
        shard.describe_routes(),
        shard.describe_slots(output, is_narrow=True),
        left_fields,
        quantized_fields,
        *right.get_panels(TILE_COLUMNS),
        blocks,
        are_wide,
        width,
        _get_stack_depth(blocks),
    )
