"""The layout of values that belong to one token and one of its experts.

`gates` has a row for each token and a column for each expert of a shard. A token selects the
experts whose gates are not zero. A *slot matrix* has a row for each token too, cut into
`slot_count` slots of equal width. Slot i belongs to the token's i-th selected expert, in index
order, and the remaining slots are +0. So the layout of a row depends on no other row.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.experts.operands import (
    copy_elements,
    describe_operands,
    fill_elements,
    get_row,
)
from soapstone.kernels.fused_checksums import add_checksums_after, claim_checksums
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    Int64Array,
    Int64Matrix,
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
from soapstone.kernels.threadpool.pool import kernel

_SEGMENT_COLUMNS = 1024
_MAX_TREE_DEPTH = 64


def clear_unused_slots(slots: NDArray[Any], gates: Float32Matrix, slot_count: int) -> None:
    """Write +0 to the slots that belong to no expert."""
    width = slots.shape[1] // slot_count
    _clear_rows.run(count_row_items(gates), describe_operands(slots), width, gates, slot_count)


def sum_slots(
    output: NDArray[Any], slots: NDArray[Any], gates: Float32Matrix, merge_counts: Int64Array
) -> None:
    """Write the sum of each token's slots, up the tree whose leaves are the experts.

    An expert that is not selected counts as -0, which changes no sum, not even one of -0.
    """
    sizes = output.shape[1], slots.shape[1] // output.shape[1]
    operands = describe_operands(output, slots), claim_checksums(output, slots)
    _sum_rows.run(count_row_items(output), *operands, *sizes, gates, merge_counts)


@inline_function
def list_selected_experts(target: int, gates: Float32Matrix, row: int, slot_count: int) -> int:
    """Return `list_row_experts` of `row`."""
    return list_row_experts(target, simd.get_row_address(gates, row), gates.shape[1], slot_count)


@native_function
def list_row_experts(target: int, address: int, expert_count: int, slot_count: int) -> int:
    """Store the experts of the gates at `address` as int64 at `target`, and return their number.

    It is at most `slot_count`, so a corrupt gate cannot lead to an access outside a slot matrix.
    """
    count = 0
    for column in range(0, expert_count, LANE_COUNT):
        bits = np.int64(simd.pack_mask(load_columns(address, column, expert_count) != 0.0))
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
def _clear_rows(
    item: int, scratch: int, slots: Int64Matrix, width: int, gates: Float32Matrix, slot_count: int
) -> None:
    for row in get_item_rows(item, gates.shape):
        used_count = list_selected_experts(scratch, gates, row, slot_count)
        fill_elements(get_row(slots, 0, row), used_count * width, slot_count * width, 0.0)


@inline_function
def _sum_segment(
    scratch: int,
    indices: int,
    used_count: int,
    slots: tuple[int, int, int],
    width: int,
    merge_counts: Int64Array,
) -> int:
    """Return the address of the sum of `width` columns of the used slots, or 0 if there is none.

    `slots` has the address of these columns in the first slot, and the bytes of a slot and of an
    element. `scratch` holds a stack of addresses, with 0 for an empty subtree, and then a segment
    for each of the stack's subtrees that are not empty.
    """
    depth = 0
    sum_count = 0
    slot = 0
    for expert in range(len(merge_counts)):
        top = 0
        if slot < used_count and get_selected_expert(indices, slot) == expert:
            top = slots[0] + slot * slots[1]
            if slots[2] != 4:
                target = scratch + 8 * _MAX_TREE_DEPTH + 4 * _SEGMENT_COLUMNS * sum_count
                copy_elements((target, 4), (top, slots[2]), width)
                top = target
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
    operands: Int64Matrix,
    checksums: Int64Matrix,
    column_count: int,
    slot_count: int,
    gates: Float32Matrix,
    merge_counts: Int64Array,
) -> None:
    indices = scratch + (8 + 4 * _SEGMENT_COLUMNS) * _MAX_TREE_DEPTH
    for row in get_item_rows(item, (len(gates), column_count)):
        used_count = list_selected_experts(indices, gates, row, slot_count)
        output, output_bytes = get_row(operands, 0, row)
        slots, slot_bytes = get_row(operands, 1, row)
        for start in range(0, column_count, _SEGMENT_COLUMNS):
            width = min(_SEGMENT_COLUMNS, column_count - start)
            layout = slots + slot_bytes * start, slot_bytes * column_count, slot_bytes
            total = _sum_segment(scratch, indices, used_count, layout, width, merge_counts)
            target = output + output_bytes * start, output_bytes
            if total:
                copy_elements(target, (total, 4), width)
            else:
                fill_elements(target, 0, width, -0.0)
        add_checksums_after(checksums, scratch, range(row, row + 1))
