"""The product of each routed row and its expert's matrix, in float32 or bfloat16.

A row gets the bits of `matmul.products.multiply`. A work item gathers rows of one expert, which
stay in the cache, and streams the weights past them: the tiles pack the next block as they run.
"""

from typing import Any

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT, SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.experts import items as item_table
from soapstone.kernels.experts.items import BLOCK_COLUMNS, list_item_rows
from soapstone.kernels.experts.slots import (
    ENTRY_BYTES,
    ExpertShard,
    RouteFields,
    Routes,
    RowFields,
    Rows,
    describe_hidden,
    get_entry_address,
    load_values,
    write_slot,
)
from soapstone.kernels.int8.layout import SumTree
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    Int64Matrix,
    inline_function,
    native_function,
)
from soapstone.kernels.matmul import partition, schedule
from soapstone.kernels.matmul.packing import (
    PANEL_ROW_BYTES,
    Block,
    Operand,
    Region,
    count_source_rows,
    list_patches,
    run_patches,
    start_patch_list,
)
from soapstone.kernels.matmul.partition import PACKED_LEFT_STRIDE
from soapstone.kernels.matmul.tile import Stacks, multiply_strip
from soapstone.kernels.simd.bfloat16 import HAS_BFLOAT16_PAIRS, round_to_bfloat16
from soapstone.kernels.simd.streaming import fence_stores, narrow_vectors, swap_lane_pairs
from soapstone.kernels.simd.tile import TILE_BYTES, TILE_COLUMNS, TILE_ROWS
from soapstone.kernels.threadpool.pool import kernel

MAX_ITEM_ROWS = 288

_PREFETCH_ROWS = 2
_RESULT_STRIDE = 4 * BLOCK_COLUMNS
# Byte offsets in a thread's scratch memory, after those that the tiles and the packers use.
_ENTRIES = partition.BLOCK_STACK
_RESULT = _ENTRIES + ENTRY_BYTES * MAX_ITEM_ROWS
_LEFT = _RESULT + _RESULT_STRIDE * MAX_ITEM_ROWS
_STACKS = _LEFT + PACKED_LEFT_STRIDE * MAX_ITEM_ROWS


@native_function
def _gather_left(scratch: int, left: Rows, row_count: int, steps: Any, bfloat16: bool) -> None:
    """Pack the columns of `steps` of the listed rows as a left operand."""
    element_bytes = 2 if left.is_narrow else 4
    for row in range(row_count):
        source = get_entry_address(left, scratch + _ENTRIES, row)
        later_row = min(row + _PREFETCH_ROWS, row_count - 1)
        later_source = get_entry_address(left, scratch + _ENTRIES, later_row)
        for step in range(len(steps)):
            target = scratch + _LEFT + row * PACKED_LEFT_STRIDE
            target += 4 * steps[step, schedule.WORD_START]
            stop = steps[step, schedule.STOP]
            column = steps[step, schedule.START]
            while column < stop:
                simd.prefetch(later_source + element_bytes * column)
                words = load_values(source, column, stop, left.is_narrow)
                column += LANE_COUNT
                if bfloat16 and HAS_BFLOAT16_PAIRS:
                    simd.prefetch(later_source + element_bytes * column)
                    words = narrow_vectors(words, load_values(source, column, stop, left.is_narrow))
                    column += LANE_COUNT
                elif bfloat16:
                    words = swap_lane_pairs(round_to_bfloat16(words))
                simd.store(target, words)
                target += 64


@inline_function
def _list_block(start: int, buffer: int, right: Operand, block: Block, steps: Any) -> int:
    """List the patches that pack `block` into `buffer`; return the list's end."""
    rows = 0 * start, count_source_rows(right, block, steps)
    return list_patches(start_patch_list(start), buffer, right, block, steps, rows)


@inline_function
def _locate_block(index: int, start: int, stop: int, groups: Any) -> tuple[int, Block]:
    """Return the group and the operand of block `index` of the columns `start` to `stop`."""
    group, offset = divmod(index, -(-(stop - start) // BLOCK_COLUMNS))
    column = start + offset * BLOCK_COLUMNS
    bounds = groups[group, schedule.FIRST_STEP], groups[group, schedule.STOP_STEP]
    return group, Block(column, min(BLOCK_COLUMNS, stop - column), bounds[0], bounds[1])


@kernel
def _multiply_item(
    item: int,
    scratch: int,
    items: Int64Matrix,
    route_fields: RouteFields,
    output_fields: RowFields,
    left_fields: RowFields,
    weights: Float32Matrix,
    expert_rows: int,
    transpose: bool,
    bfloat16: bool,
    steps: Int64Matrix,
    groups: Int64Matrix,
    group_words: int,
    stack_depth: int,
) -> None:
    routes = Routes(*route_fields)
    width = expert_rows if transpose else weights.shape[1]
    entries = scratch + _ENTRIES
    row_count, first_column, stop_column = list_item_rows(entries, routes, items[item], width)
    if row_count == 0:
        return
    left = Rows(*left_fields)
    output = Rows(*output_fields)
    matrix_row = (items[item, item_table.EXPERT] - routes.first_expert) * expert_rows
    panel_bytes = group_words * PANEL_ROW_BYTES
    right = Operand(
        simd.get_row_address(weights, matrix_row),
        weights.strides[0],
        width,
        transpose,
        True,
        bfloat16,
        panel_bytes,
        scratch + partition.EDGE_BUFFER,
    )
    # The partial sums of a segment's columns wait on the stacks for the next group of steps.
    column_stack_bytes = 4 * stack_depth * -(-row_count // TILE_ROWS) * TILE_ROWS
    segment_columns = (SCRATCH_BYTES_PER_THREAD - _STACKS) // max(column_stack_bytes, 1)
    segment_columns -= segment_columns % BLOCK_COLUMNS
    patches = scratch + partition.PATCH_LIST
    for start in range(first_column, stop_column, segment_columns):
        stop = min(start + segment_columns, stop_column)
        block_count = len(groups) * -(-(stop - start) // BLOCK_COLUMNS)
        buffer = scratch + partition.PACKED_RIGHT
        spare_buffer = buffer + partition.PACKED_RIGHT_BYTES // 2
        for index in range(-1, block_count):
            buffer, spare_buffer = spare_buffer, buffer
            end = patches
            if index + 1 < block_count:
                upcoming = _locate_block(index + 1, start, stop, groups)[1]
                end = _list_block(patches, spare_buffer, right, upcoming, steps)
            if index < 0:
                run_patches(patches, end, bfloat16)
                continue
            group, (column, column_count, first_step, stop_step) = _locate_block(
                index, start, stop, groups
            )
            if column == start:
                _gather_left(scratch, left, row_count, steps[first_step:stop_step], bfloat16)
            multiply_strip(
                scratch,
                steps[first_step:stop_step],
                scratch + _LEFT,
                Region(buffer, panel_bytes, -(-column_count // TILE_COLUMNS), 0),
                Stacks(
                    scratch + _STACKS + (column - start) * column_stack_bytes,
                    stack_depth * TILE_BYTES,
                    groups[group, schedule.FIRST_LEVEL] * TILE_BYTES,
                    groups[group, schedule.STOP_LEVEL] * TILE_BYTES,
                ),
                Region(scratch + _RESULT, _RESULT_STRIDE, row_count, 4 * column_count),
                False,
                (patches, end),
                (False, 0.0, bfloat16, 0),
            )
            for row in range(row_count * groups[group, schedule.HAS_OUTPUT]):
                target = get_entry_address(output, entries, row) + column * (2 if bfloat16 else 4)
                write_slot(target, scratch + _RESULT + row * _RESULT_STRIDE, column_count, bfloat16)
    fence_stores()


def plan_products(shard: ExpertShard) -> Int64Matrix:
    """Return the work items of any product of the rows of `shard`."""
    return item_table.plan_items([shard.routes], shard.experts, MAX_ITEM_ROWS, TILE_ROWS)


def multiply_experts(
    output: Float32Matrix,
    left: Float32Matrix,
    weights: Float32Matrix,
    tree: SumTree,
    shard: ExpertShard,
    items: Int64Matrix,
    *,
    from_hidden: bool,
    bfloat16: bool,
) -> None:
    """Write the product of each row of `shard` and its expert's matrix to its slot of `output`.

    `weights` stacks the matrices, whose columns are the hidden features. With `from_hidden`, `left`
    has one float32 row for each token and the sum runs over those columns. Otherwise it has slots.
    With `bfloat16`, slots are bfloat16.
    """
    _multiply_item.run_in_order(
        len(items),
        items,
        shard.describe_routes(),
        shard.describe_slots(output, is_narrow=bfloat16),
        describe_hidden(left) if from_hidden else shard.describe_slots(left, is_narrow=bfloat16),
        weights,
        len(weights) // len(shard.experts),
        from_hidden,
        bfloat16,
        *schedule.build_schedule(*tree, bfloat16),
    )
