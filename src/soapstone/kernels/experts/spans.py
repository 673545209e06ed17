"""What the experts' weight gradients share in all precisions.

A *span* is a run of tokens that the job defines. A *gradient block* is a run of one expert's rows
within one span. A call takes any number of spans, and adds many of their blocks while a tile of the
accumulator is in the cache.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels.experts import items as item_table
from soapstone.kernels.experts.slots import ExpertShard, Routes, Rows, describe_hidden
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    Int64Array,
    Int64Matrix,
    inline_function,
    unspecialized_function,
)
from soapstone.kernels.simd.tile import TILE_COLUMNS

ROW_KEYS = 14
"""The last column of the span table, after the fields of the routes and of both operands."""


class Span(NamedTuple):
    """The rows of one span: their routes, slots, hidden features and dither keys."""

    shard: ExpertShard
    slots: Float32Matrix
    hidden: NDArray[Any]
    row_keys: Int64Array


class Cell(NamedTuple):
    """A rectangle of a matrix."""

    row: int
    row_count: int
    column: int
    column_count: int


def plan_gradients(spans: Sequence[Span], experts: range) -> Int64Matrix:
    """Return the work items that add all rows of `experts` in `spans`."""
    routes = [span.shard.routes for span in spans]
    return item_table.plan_items(routes, experts, sum(matrix.size for matrix in routes), 1)


def build_span_table(
    spans: Sequence[Span], origin: tuple[int, int], *, is_narrow: bool
) -> Int64Matrix:
    """Return the table of `spans`. `origin` has the first feature of a slot and a hidden row."""
    rows = []
    for shard, slots, hidden, row_keys in spans:
        address, *slot_fields = shard.describe_slots(slots, is_narrow=is_narrow)
        address += origin[0] * (2 if is_narrow else 4)
        operands = address, *slot_fields, *describe_hidden(hidden[:, origin[1] :])
        rows.append((*shard.describe_routes(), *operands, row_keys.ctypes.data))
    return np.array(rows, np.int64)


@inline_function
def read_span(span: Any) -> tuple[Routes, Rows, Rows]:
    """Return the routes, the slots and the hidden rows of a row of the span table."""
    return (
        Routes(span[0], span[1], span[2], span[3], span[4], span[5]),
        Rows(span[6], span[7], span[8], span[9]),
        Rows(span[10], span[11], span[12], span[13]),
    )


@unspecialized_function
def cut_range(length: int, unit: int, index: int, count: int) -> tuple[int, int]:
    """Return the start and length of part `index` of `count`, cut at multiples of `unit`."""
    unit_count = -(-length // unit)
    start = min(unit_count * index // count * unit, length)
    return start, min(unit_count * (index + 1) // count * unit, length) - start


@unspecialized_function
def locate_cell(
    item: Any, index: int, shape: Any, max_shape: Any, row_unit: int
) -> tuple[Cell, int]:
    """Return cell `index` of the part that `item` has of a matrix, and the number of its cells."""
    row_parts = -(-shape[0] // max_shape[0])
    column_parts = -(-shape[1] // max_shape[1])
    while row_parts * column_parts % item[item_table.PART_COUNT]:
        if shape[0] * column_parts > shape[1] * row_parts:
            row_parts *= 2
        else:
            column_parts *= 2
    cell_count = row_parts * column_parts // item[item_table.PART_COUNT]
    row_index, column_index = divmod(item[item_table.PART_INDEX] * cell_count + index, column_parts)
    row, row_count = cut_range(shape[0], row_unit, row_index, row_parts)
    column, column_count = cut_range(shape[1], TILE_COLUMNS, column_index, column_parts)
    return Cell(row, row_count, column, column_count), cell_count
