"""The layout of values that belong to one token and one of its experts.

`gates` has a row for each token and a column for each expert of a shard. A token selects the
experts whose gates are not zero. A *slot matrix* has a row for each token too, cut into
`slot_count` slots of equal width. Slot i belongs to the token's i-th selected expert, in index
order, and the remaining slots are +0. So the layout of a row depends on no other row.
"""

from typing import NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    Int32Array,
    Int64Array,
    inline_function,
    native_function,
)
from soapstone.kernels.rowwise.combine import merge_segments
from soapstone.kernels.rowwise.rows import (
    count_row_items,
    get_item_rows,
    load_columns,
    store_columns,
)
from soapstone.kernels.threadpool import pool
from soapstone.kernels.threadpool.pool import kernel

_SEGMENT_COLUMNS = 4096
_MAX_TREE_DEPTH = 64


class Assignments(NamedTuple):
    """The used slots, as `row * slot_count + slot`, sorted by expert and then by row.

    Those of expert e are `entries[starts[e] : starts[e + 1]]`.
    """

    entries: Int32Array
    starts: Int64Array
    slot_count: int


def build_assignments(gates: Float32Matrix, slot_count: int) -> Assignments:
    """Return the table that a kernel fills from `gates`. Only later kernels may read it."""
    row_count, expert_count = gates.shape
    assignments = Assignments(
        np.empty(row_count * slot_count, np.int32), np.empty(expert_count + 1, np.int64), slot_count
    )
    _sort_assignments.run_on(pool.get_pool(), 1, (gates, *assignments))
    return assignments


def clear_unused_slots(slots: Float32Matrix, gates: Float32Matrix, slot_count: int) -> None:
    """Write +0 to the slots that belong to no expert."""
    _clear_rows.run(count_row_items(gates), slots, gates, slot_count)


def sum_slots(
    output: Float32Matrix, slots: Float32Matrix, gates: Float32Matrix, merge_counts: Int64Array
) -> None:
    """Write the sum of each token's slots, up the tree whose leaves are the experts.

    An expert that is not selected counts as -0, which changes no sum, not even one of -0.
    """
    _sum_rows.run(count_row_items(output), output, slots, gates, merge_counts)


@native_function
def list_selected_experts(target: int, gates: Float32Matrix, row: int, slot_count: int) -> int:
    """Store the indices of the experts of `row` at `target`, as int64, and return their number.

    It is at most `slot_count`, so a corrupt gate cannot lead to an access outside a slot matrix.
    """
    address = simd.get_row_address(gates, row)
    count = 0
    for column in range(0, gates.shape[1], LANE_COUNT):
        bits = np.int64(simd.pack_mask(load_columns(address, column, gates.shape[1]) != 0.0))
        while bits and count < slot_count:
            lane = (simd.bitcast(np.int32, np.float32(bits & -bits)) >> 23) - 127
            simd.store(target + 8 * count, np.int64(column + lane))
            count += 1
            bits &= bits - 1
    return count


@inline_function
def get_selected_expert(indices: int, slot: int) -> int:
    """Return the expert of `slot`, from the result of `list_selected_experts` at `indices`."""
    return simd.load_scalar(np.int64, indices + 8 * slot)


@inline_function
def fill_columns(address: int, start: int, stop: int, value: float) -> None:
    """Write `value` to the columns `start` to `stop` of the row at `address`."""
    for column in range(start, stop, LANE_COUNT):
        store_columns(address, column, stop, simd.broadcast(np.float32, value))


@inline_function
def copy_columns(target: int, source: int, column_count: int) -> None:
    """Copy `column_count` floats from the address `source` to the address `target`."""
    for column in range(0, column_count, LANE_COUNT):
        store_columns(target, column, column_count, load_columns(source, column, column_count))


@kernel
def _sort_assignments(
    item: int,
    scratch: int,
    gates: Float32Matrix,
    entries: Int32Array,
    starts: Int64Array,
    slot_count: int,
) -> None:
    """Run a counting sort, in which `starts[e + 1]` is the next entry of expert e."""
    for expert in range(len(starts)):
        starts[expert] = 0
    for row in range(len(gates)):
        for slot in range(list_selected_experts(scratch, gates, row, slot_count)):
            starts[get_selected_expert(scratch, slot) + 1] += 1
    total = 0
    for expert in range(1, len(starts)):
        count = starts[expert]
        starts[expert] = total
        total += count
    for row in range(len(gates)):
        for slot in range(list_selected_experts(scratch, gates, row, slot_count)):
            expert = get_selected_expert(scratch, slot)
            entries[starts[expert + 1]] = row * slot_count + slot
            starts[expert + 1] += 1


@kernel
def _clear_rows(
    item: int, scratch: int, slots: Float32Matrix, gates: Float32Matrix, slot_count: int
) -> None:
    width = slots.shape[1] // slot_count
    for row in get_item_rows(item, gates.shape):
        used_count = list_selected_experts(scratch, gates, row, slot_count)
        fill_columns(simd.get_row_address(slots, row), used_count * width, slots.shape[1], 0.0)


@inline_function
def _sum_segment(
    scratch: int,
    indices: int,
    used_count: int,
    slots: tuple[int, int],
    width: int,
    merge_counts: Int64Array,
) -> int:
    """Return the address of the sum of `width` columns of the used slots, or 0 if there is none.

    `slots` has the address of these columns in the first slot, and the bytes of a slot. `scratch`
    holds a stack of addresses, with 0 for an empty subtree, and then a segment for each of the
    stack's subtrees that are not empty.
    """
    depth = 0
    sum_count = 0
    slot = 0
    for expert in range(len(merge_counts)):
        top = 0
        if slot < used_count and get_selected_expert(indices, slot) == expert:
            top = slots[0] + slot * slots[1]
            slot += 1
            sum_count += 1
        for _ in range(merge_counts[expert]):
            depth -= 1
            left = simd.load_scalar(np.int64, scratch + 8 * depth)
            if left and top:
                sum_count -= 1
                target = scratch + 8 * _MAX_TREE_DEPTH + 4 * _SEGMENT_COLUMNS * (sum_count - 1)
                merge_segments(target, left, top, width, False)
                top = target
            elif left:
                top = left
        simd.store(scratch + 8 * depth, top)
        depth += 1
    return simd.load_scalar(np.int64, scratch)


@kernel
def _sum_rows(
    item: int,
    scratch: int,
    output: Float32Matrix,
    slots: Float32Matrix,
    gates: Float32Matrix,
    merge_counts: Int64Array,
) -> None:
    column_count = output.shape[1]
    indices = scratch + (8 + 4 * _SEGMENT_COLUMNS) * _MAX_TREE_DEPTH
    for row in get_item_rows(item, output.shape):
        used_count = list_selected_experts(indices, gates, row, slots.shape[1] // column_count)
        for start in range(0, column_count, _SEGMENT_COLUMNS):
            width = min(_SEGMENT_COLUMNS, column_count - start)
            layout = simd.get_row_address(slots, row) + 4 * start, 4 * column_count
            total = _sum_segment(scratch, indices, used_count, layout, width, merge_counts)
            target = simd.get_row_address(output, row) + 4 * start
            if total:
                copy_columns(target, total, width)
            else:
                fill_columns(target, 0, width, -0.0)
