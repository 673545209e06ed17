"""The weight gradients of experts in float32 and bfloat16, for several micro-batches at once.

A work item packs each of its operands once. It adds a group of chains to a tile of the
accumulator while that is in the cache, so a call with more micro-batches moves fewer bytes a token.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.checksums import get_accumulator_checksum
from soapstone.kernels.constants import EXPERT_BLOCK_ROWS
from soapstone.kernels.experts import chains
from soapstone.kernels.experts.assignments import ItemShape, build_assignments, get_item, get_share
from soapstone.kernels.experts.operands import (
    ROW,
    check_shape,
    describe_rows,
)
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    Int32Matrix,
    Int64Array,
    Int64Matrix,
    inline_function,
)
from soapstone.kernels.matmul.tile import TILE_LOCKS
from soapstone.kernels.simd import system
from soapstone.kernels.threadpool.pool import kernel
from soapstone.spec.precision import Precision

_ITEM_COLUMN_UNIT = 128
_MIN_SHARE_ROWS = 2 * EXPERT_BLOCK_ROWS


class GradientOperands(NamedTuple):
    """The gates, the slot matrix, the other operand and the token blocks of one micro-batch."""

    gates: Float32Matrix
    slots: NDArray[Any]
    right: NDArray[Any]
    block_boundaries: Int64Array


class KernelOperands(NamedTuple):
    """The first arguments of a weight gradient's kernel. Rows count through all micro-batches."""

    entries: Int32Matrix
    items: Int64Matrix
    slots: Int64Matrix
    right: Int64Matrix
    block_boundaries: Int64Array
    width: int
    first_row: int
    tile_locks: int


def prepare_operands(
    accumulator: NDArray[Any],
    batches: Sequence[GradientOperands],
    slot_count: int,
    first_row: int,
    skipped_rows: NDArray[np.bool_] | None = None,
) -> KernelOperands:
    """Return the operands of `batches` after checking their shapes, and launch their sort."""
    gates, slots, rights, _ = zip(*batches, strict=True)
    width = slots[0].shape[1] // slot_count
    row_count, column_count = accumulator.shape
    boundaries = [np.zeros(1, np.int64)]
    for batch in batches:
        token_count, expert_count = batch.gates.shape
        check_shape("slots", batch.slots, (token_count, slot_count * width))
        check_shape("right", batch.right, (token_count, column_count))
        if (
            first_row + row_count > expert_count * width
            or batch.block_boundaries[-1] != token_count
        ):
            raise ValueError(
                f"{token_count} tokens and {expert_count} experts of width {width} do not match "
                f"{row_count} rows from {first_row} on and the boundaries {batch.block_boundaries}"
            )
        boundaries.append(boundaries[-1][-1] + batch.block_boundaries[1:])
    experts = first_row // width, -(-(first_row + row_count) // width)
    max_rows = max(1, boundaries[-1][-1])
    shape = ItemShape(*experts, max_rows, column_count, _ITEM_COLUMN_UNIT, _MIN_SHARE_ROWS)
    return KernelOperands(
        *build_assignments(gates, slot_count, shape, skipped_rows),
        describe_rows(slots, slot_count),
        describe_rows(rights, None),
        np.concatenate(boundaries),
        width,
        first_row,
        TILE_LOCKS.ctypes.data,
    )


def accumulate_slot_products(
    accumulator: Int64Matrix,
    batches: Sequence[GradientOperands],
    slot_count: int,
    limit: float,
    *,
    first_row: int = 0,
    precision: Precision = Precision.FLOAT32,
) -> int:
    """Add each expert's `slots.T @ right` in fixed point, and return the headroom mask.

    `accumulator` has the rows from `first_row` on of the weight gradient, and the columns of
    `right`. Each run of up to EXPERT_BLOCK_ROWS of an expert's tokens in one token block is one
    chain, which is rounded as in `accumulate_product`, against `limit`.
    """
    operands = prepare_operands(accumulator, batches, slot_count, first_row)
    return _accumulate_expert.run_in_order(
        len(operands.items),
        *operands,
        accumulator,
        get_accumulator_checksum(accumulator),
        limit,
        precision == Precision.BFLOAT16,
    )


@inline_function
def _find_chain_start(entries: Int32Matrix, index: int, boundaries: Int64Array) -> int:
    """Return the first entry of the chain that has the entry `index`, which may be the end."""
    if index == len(entries):
        return index
    first_row = boundaries[np.searchsorted(boundaries, entries[index, ROW], side="right") - 1]
    first = index
    while first and entries[first - 1, ROW] >= first_row:
        first -= 1
    return index - (index - first) % EXPERT_BLOCK_ROWS


@inline_function
def locate_share(entries: Int32Matrix, share: tuple[int, int], boundaries: Int64Array) -> range:
    """Return the whole chains of an expert's `entries` for a result of `get_share`."""
    index, count = share
    start = _find_chain_start(entries, len(entries) * index // count, boundaries)
    return range(start, _find_chain_start(entries, len(entries) * (index + 1) // count, boundaries))


@inline_function
def rotate_blocks(columns: range, share: tuple[int, int], index: int) -> int:
    """Return the `index`th of `columns` for `share`. Shares then rarely wait for a tile's lock."""
    return columns.start + (index + share[0]) % len(columns) * columns.step


@kernel
def _accumulate_expert(
    item: int,
    scratch: int,
    all_entries: Int32Matrix,
    items: Int64Matrix,
    slots: Int64Matrix,
    right: Int64Matrix,
    block_boundaries: Int64Array,
    width: int,
    first_row: int,
    tile_locks: int,
    accumulator: Int64Matrix,
    checksum: Int64Array,
    limit: float,
    bfloat16: bool,
) -> int:
    expert, entries, first_column, stop_column = get_item(items, all_entries, item)
    share = get_share(items, item)
    own = locate_share(entries, share, block_boundaries)
    entries = entries[own.start : own.stop]
    locks = tile_locks * (share[1] > 1)
    origin = expert * width - first_row
    stop_row = min(origin + width, len(accumulator))
    headroom_mask = 0
    total = 0
    while len(entries):
        group = chains.cut_group(scratch, entries, block_boundaries, bfloat16)
        blocks = range(first_column, stop_column, chains.count_block_columns(group))
        for band in range(max(origin, 0), stop_row, chains.BAND_ROWS):
            band_stop = min(band + chains.BAND_ROWS, stop_row)
            chains.pack_group(group, slots, range(band - origin, band_stop - origin), False)
            for index in range(len(blocks)):
                column = rotate_blocks(blocks, share, index)
                columns = range(column, min(column + blocks.step, stop_column))
                chains.pack_group(group, right, columns, True)
                sums = accumulator[band:band_stop, columns.start : columns.stop]
                block_mask, block_checksum = chains.add_group(group, sums, limit, locks)
                headroom_mask |= block_mask
                total += block_checksum
        entries = entries[len(group.entries) :]
    if total:
        system.atomic_add(simd.get_address(checksum), total)
    return headroom_mask
