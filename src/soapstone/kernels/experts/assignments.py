"""The used slots in the order of their experts, and the work items of a grouped product.

Kernels fill both tables from the gates, so only later kernels may read them, and the entries only
until the next product. No choice of items alters a bit.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import EXPERT_ENTRY_BYTES
from soapstone.kernels.experts.operands import BATCH, ROW, SLOT
from soapstone.kernels.experts.slots import get_selected_expert, list_row_experts
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    Int32Matrix,
    Int64Array,
    Int64Matrix,
    UInt8Array,
    inline_function,
)
from soapstone.kernels.threadpool import pool
from soapstone.kernels.threadpool.pool import kernel
from soapstone.kernels.workspace import reserve_workspace

_MIN_PIECE_ROWS = 128
_MAX_PIECE_COUNT = 64
_MAX_ITEMS_PER_THREAD = 8
_FIXED_COST_ROWS = 24
"""Fetching an expert's weights or sums takes as long as the products of this many rows."""


class ItemShape(NamedTuple):
    """Limits of the work items, which cover `column_count` columns of some experts' products.

    An item has at most `max_rows` entries, and a multiple of `column_unit` columns. With
    `min_share_rows`, several items may have the same ones, and each takes a share of at least about
    that many entries.
    """

    first_expert: int
    stop_expert: int
    max_rows: int
    column_count: int
    column_unit: int
    min_share_rows: int = 0


class Assignments(NamedTuple):
    """The used slots, sorted by expert and then by row, and the items that cover them.

    An item is an expert, a range of entries, a range of columns, its share's index and the number
    of shares. The last ones are empty.
    """

    entries: Int32Matrix
    items: Int64Matrix


def build_assignments(
    gates: Sequence[Float32Matrix],
    slot_count: int,
    shape: ItemShape,
    skipped_rows: NDArray[np.bool_] | None = None,
) -> Assignments:
    """Return the tables for the micro-batches `gates`, without the rows that `skipped_rows` flags.

    Items shrink towards the end, so run them in order.
    """
    row_count = sum(map(len, gates))
    piece_rows = max(_MIN_PIECE_ROWS, -(-row_count // _MAX_PIECE_COUNT))
    pieces = []
    first_row = 0
    for batch, matrix in enumerate(gates):
        address = matrix.ctypes.data - first_row * matrix.strides[0]
        stop_row = first_row + len(matrix)
        for row in range(first_row, stop_row, piece_rows):
            pieces.append((address, matrix.strides[0], row, min(row + piece_rows, stop_row), batch))
        first_row = stop_row
    thread_count = pool.get_thread_count()
    is_skipped = np.zeros(row_count, np.bool_) if skipped_rows is None else skipped_rows
    entry_count = (row_count - int(np.count_nonzero(is_skipped))) * slot_count
    band_count = entry_count // shape.max_rows + shape.stop_expert - shape.first_expert
    assignments = Assignments(
        np.ndarray((entry_count, 3), np.int32, reserve_workspace(EXPERT_ENTRY_BYTES * entry_count)),
        np.empty(
            (min(band_count, entry_count) + _MAX_ITEMS_PER_THREAD * thread_count, 7), np.int64
        ),
    )
    counts = np.empty((len(pieces), gates[0].shape[1]), np.int32)
    arguments = (
        np.array(pieces, np.int64).reshape(-1, 5),
        is_skipped.view(np.uint8),
        counts,
        slot_count,
    )
    _count_piece.run_on(pool.get_pool(), len(pieces), (*arguments, assignments.entries))
    limits = np.array(shape, np.int64)
    _sort_piece.run(len(pieces) + 1, *arguments, *assignments, limits, thread_count)
    return assignments


@inline_function
def get_item(items: Int64Matrix, entries: Int32Matrix, item: int) -> tuple[int, Any, int, int]:
    """Return the expert, the entries, the first column and the stop column of `item`."""
    return items[item, 0], entries[items[item, 1] : items[item, 2]], items[item, 3], items[item, 4]


@inline_function
def get_share(items: Int64Matrix, item: int) -> tuple[int, int]:
    """Return the index of the share of `item`, and the number of shares of its entries."""
    return items[item, 5], items[item, 6]


@inline_function
def _write_item(items: Int64Matrix, item: int, fields: tuple[int, ...]) -> None:
    for index in range(len(fields)):
        items[item, index] = fields[index]


@kernel
def _count_piece(
    item: int,
    scratch: int,
    pieces: Int64Matrix,
    is_skipped: UInt8Array,
    counts: Int32Matrix,
    slot_count: int,
    entries: Int32Matrix,
) -> None:
    address, stride, first_row, stop_row, _ = pieces[item]
    # If a gate flips before the sort, an entry that it leaves unwritten must still be a valid slot.
    for entry in range(
        len(entries) * item // len(pieces), len(entries) * (item + 1) // len(pieces)
    ):
        entries[entry, ROW] = entries[entry, SLOT] = entries[entry, BATCH] = 0
    for expert in range(counts.shape[1]):
        counts[item, expert] = 0
    for row in range(first_row, stop_row):
        if is_skipped[row]:
            continue
        gates = address + row * stride
        for slot in range(list_row_experts(scratch, gates, counts.shape[1], slot_count)):
            counts[item, get_selected_expert(scratch, slot)] += 1


@inline_function
def _list_first_entries(target: int, counts: Int32Matrix, piece: int) -> None:
    """Store the first entry of each expert in `piece` as int64, and then the number of entries."""
    total = 0
    for expert in range(counts.shape[1]):
        for index in range(len(counts)):
            if index == piece:
                simd.store(target + 8 * expert, total)
            total += counts[index, expert]
    simd.store(target + 8 * counts.shape[1], total)


@inline_function
def _get_entry_range(starts: int, expert: int) -> tuple[int, int]:
    address = starts + 8 * expert
    return simd.load_scalar(np.int64, address), simd.load_scalar(np.int64, address + 8)


@inline_function
def _list_items(items: Int64Matrix, starts: int, shape: ItemShape, thread_count: int) -> None:
    """Cut each band of entries into parts of at most 2/3 of a thread's share of the rest."""
    remaining_cost = 0
    for expert in range(shape.first_expert, shape.stop_expert):
        first, stop = _get_entry_range(starts, expert)
        remaining_cost += stop - first + _FIXED_COST_ROWS * -((first - stop) // shape.max_rows)
    min_cost = remaining_cost // (_MAX_ITEMS_PER_THREAD * thread_count) + 1
    unit_count = -(-shape.column_count // shape.column_unit)
    item = 0
    for expert in range(shape.first_expert, shape.stop_expert):
        first, stop = _get_entry_range(starts, expert)
        for band_count in range(-((first - stop) // shape.max_rows), 0, -1):
            band_stop = first - (first - stop) // band_count
            cost = band_stop - first + _FIXED_COST_ROWS
            max_cost = max(min_cost, 2 * remaining_cost // (3 * thread_count))
            item_count = -(-cost // max_cost) if thread_count > 1 else 1
            # Each part of the columns packs the left operand again, which shares avoid.
            max_shares = (band_stop - first) // shape.min_share_rows if shape.min_share_rows else 1
            share_count = max(1, min(item_count, max_shares))
            part_count = min(unit_count, item_count // share_count)
            for part in range(part_count):
                column = part * unit_count // part_count * shape.column_unit
                stop_column = (part + 1) * unit_count // part_count * shape.column_unit
                columns = column, min(stop_column, shape.column_count)
                for share in range(share_count):
                    fields = expert, first, band_stop, *columns, share, share_count
                    _write_item(items, item, fields)
                    item += 1
            remaining_cost -= cost
            first = band_stop
    for index in range(item, len(items)):
        _write_item(items, index, (0, 0, 0, 0, 0, 0, 1))


@kernel
def _sort_piece(
    item: int,
    scratch: int,
    pieces: Int64Matrix,
    is_skipped: UInt8Array,
    counts: Int32Matrix,
    slot_count: int,
    entries: Int32Matrix,
    items: Int64Matrix,
    limits: Int64Array,
    thread_count: int,
) -> None:
    """Write the entries of a piece. The item after the last piece writes the work items."""
    starts = scratch + 8 * slot_count
    _list_first_entries(starts, counts, item % max(1, len(pieces)))
    if item == len(pieces):
        shape = ItemShape(limits[0], limits[1], limits[2], limits[3], limits[4], limits[5])
        _list_items(items, starts, shape, thread_count)
        return
    address, stride, first_row, stop_row, batch = pieces[item]
    for row in range(first_row, stop_row):
        if is_skipped[row]:
            continue
        gates = address + row * stride
        for slot in range(list_row_experts(scratch, gates, counts.shape[1], slot_count)):
            cursor = starts + 8 * get_selected_expert(scratch, slot)
            # The gates have been counted already, but a bit of them can flip in between.
            entry = min(simd.load_scalar(np.int64, cursor), len(entries) - 1)
            entries[entry, ROW] = row
            entries[entry, SLOT] = slot
            entries[entry, BATCH] = batch
            simd.store(cursor, entry + 1)
