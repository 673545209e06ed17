"""Divides the experts' rows into work items of falling size. No choice alters a bit.

Launches are recorded before the routing exists. So the table has room for any routing, and a kernel
fills it.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.experts.slots import Routes, list_rows
from soapstone.kernels.jit.compiler import Float32Matrix, Int64Array, Int64Matrix, native_function
from soapstone.kernels.threadpool.pool import get_thread_count, kernel

# Columns of the item table. An item computes part PART_INDEX of PART_COUNT, a power of two, of the
# output for the expert's rows from FIRST_ROW on. An unused item has a ROW_COUNT of 0.
EXPERT, FIRST_ROW, ROW_COUNT, PART_INDEX, PART_COUNT = range(5)

BLOCK_COLUMNS = 64
"""The parts of a product start at multiples of this."""

_SKIPPED_ROWS = 128
_MAX_ITEMS_PER_THREAD = 8
"""No expert is cut into parts that are smaller than a thread's share over this number."""


@kernel
def _fill_items(
    item: int,
    scratch: int,
    items: Int64Matrix,
    loads: Int64Array,
    sources: Int64Matrix,
    top_k: int,
    first_expert: int,
    max_rows: int,
    row_unit: int,
    thread_count: int,
) -> None:
    total = 0
    for source in range(len(sources)):
        for token in range(sources[source, 2]):
            route = sources[source, 0] + token * sources[source, 1]
            for index in range(top_k):
                offset = simd.load_scalar(np.float32, route + 4 * index) - first_expert
                if 0 <= offset < len(loads):
                    loads[int(offset)] += 1
                    total += 1
    remaining = total
    item_count = 0
    while remaining:
        expert = 0
        for index in range(len(loads)):
            if loads[index] > loads[expert]:
                expert = index
        load = loads[expert]
        chunk_count = -(-load // max_rows)
        chunk_rows = -(-load // (chunk_count * row_unit)) * row_unit
        target_rows = max(remaining, total // _MAX_ITEMS_PER_THREAD) // thread_count + 1
        for row in range(0, load, chunk_rows):
            row_count = min(chunk_rows, load - row)
            part_count = 1
            while part_count * target_rows < row_count:
                part_count *= 2
            for part_index in range(part_count):
                items[item_count, EXPERT] = first_expert + expert
                items[item_count, FIRST_ROW] = row
                items[item_count, ROW_COUNT] = row_count
                items[item_count, PART_INDEX] = part_index
                items[item_count, PART_COUNT] = part_count
                item_count += 1
        remaining -= load
        loads[expert] = 0


@native_function
def list_item_rows(entries: int, routes: Routes, item: Any, width: int) -> tuple[int, int, int]:
    """List the rows of `item`; return their count, and its range of the `width` output columns."""
    token = 0
    expert = item[EXPERT]
    for skipped_count in range(item[FIRST_ROW], 0, -_SKIPPED_ROWS):
        token = list_rows(entries, routes, expert, token, min(skipped_count, _SKIPPED_ROWS))[1]
    row_count = list_rows(entries, routes, expert, token, item[ROW_COUNT])[0]
    if row_count == 0:
        return 0, 0, 0
    block_count = -(-width // BLOCK_COLUMNS)
    first_block = block_count * item[PART_INDEX] // item[PART_COUNT]
    stop_block = block_count * (item[PART_INDEX] + 1) // item[PART_COUNT]
    return row_count, first_block * BLOCK_COLUMNS, min(stop_block * BLOCK_COLUMNS, width)


def plan_items(
    routes: Sequence[Float32Matrix], experts: range, max_rows: int, row_unit: int
) -> Int64Matrix:
    """Return the item table for the rows of `experts` in all `routes`, busiest expert first.

    An item has at most `max_rows` rows. It and each FIRST_ROW are multiples of `row_unit`.
    """
    top_k = routes[0].shape[1] // 2
    sources = np.array([(r.ctypes.data, r.strides[0], len(r)) for r in routes], np.int64)
    thread_count = get_thread_count()
    chunk_count = len(experts) + top_k * sum(map(len, routes)) // max_rows
    items = np.zeros((chunk_count + 2 * _MAX_ITEMS_PER_THREAD * thread_count, 5), np.int64)
    loads = np.zeros(len(experts), np.int64)
    _fill_items.run_in_order(
        1, items, loads, sources, top_k, experts.start, max_rows, row_unit, thread_count
    )
    return items
