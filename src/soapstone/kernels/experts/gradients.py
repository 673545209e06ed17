"""The weight gradients of experts in float32 and bfloat16, for several micro-batches at once.

A work item packs each of its operands once. It adds a *group* of chains to a strip of the
accumulator while that is in the cache, so a call with more micro-batches moves fewer bytes a token.
"""

import functools
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.checksums import get_accumulator_checksum
from soapstone.kernels.constants import EXPERT_BLOCK_ROWS, LANE_COUNT
from soapstone.kernels.experts.assignments import ItemShape, build_assignments, get_item, get_share
from soapstone.kernels.experts.operands import (
    ROW,
    check_shape,
    describe_rows,
    find_chain_stop,
    round_up,
)
from soapstone.kernels.experts.packing import FREE_SCRATCH, PATCH_LIST, pack_chain
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    Int32Matrix,
    Int64Array,
    Int64Matrix,
    inline_function,
)
from soapstone.kernels.matmul import partition, schedule
from soapstone.kernels.matmul.packing import (
    PANEL_ROW_BYTES,
    PATCH_BYTES,
    Operand,
    StridedRows,
    list_prefetches,
    start_patch_list,
)
from soapstone.kernels.matmul.partition import PACKED_LEFT_STRIDE
from soapstone.kernels.matmul.tile import TILE_LOCKS, Stacks, multiply_strip
from soapstone.kernels.simd import system
from soapstone.kernels.simd.tile import TILE_COLUMNS, TILE_ROWS
from soapstone.kernels.threadpool.pool import kernel
from soapstone.spec.precision import Precision

_BAND_ROWS = 768
_STRIP_ROWS = 4 * TILE_ROWS
_BLOCK_COLUMNS = 256
_GROUP_WORDS = 512
_MIN_SHARE_ROWS = 2 * EXPERT_BLOCK_ROWS

# Byte offsets in a thread's scratch memory. The first holds the lengths of a group's chains.
_CHAIN_LENGTHS = FREE_SCRATCH
_PACKED_LEFT = _CHAIN_LENGTHS + 8 * _GROUP_WORDS // LANE_COUNT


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
    shape = ItemShape(*experts, max_rows, column_count, _BLOCK_COLUMNS // 2, _MIN_SHARE_ROWS)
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
        _list_block_steps(precision),
    )


@functools.cache
def _list_block_steps(precision: Precision) -> Int64Matrix:
    """Return the step table whose row n is one chain of n terms, added to the output."""
    lengths = range(EXPERT_BLOCK_ROWS + 1)
    longest = schedule.build_schedule(np.array([0, lengths[-1]]).tobytes(), None, precision)
    steps = np.repeat(longest.steps, len(lengths), axis=0)
    steps[:, schedule.STOP] = lengths
    steps[:, schedule.WORD_COUNT] = [schedule.count_words(length, precision) for length in lengths]
    return steps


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


class _Group(NamedTuple):
    """The `chain_count` chains of an expert's `entries`, which take `word_count` padded words."""

    scratch: int
    entries: Any
    chain_count: int
    word_count: int
    steps: Any
    bfloat16: bool


@inline_function
def _count_padded_words(steps: Int64Matrix, length: int) -> int:
    return round_up(steps[length, schedule.WORD_COUNT], LANE_COUNT)


@inline_function
def _get_chain_length(group: _Group, chain: int) -> int:
    return simd.load_scalar(np.int64, group.scratch + _CHAIN_LENGTHS + 8 * chain)


@inline_function
def _cut_group(
    scratch: int, entries: Int32Matrix, boundaries: Int64Array, steps: Int64Matrix, bfloat16: bool
) -> _Group:
    """Return the first chains of `entries` that fit the packing buffers."""
    first = 0
    chain_count = 0
    word_count = 0
    while first < len(entries):
        length = find_chain_stop(entries, first, boundaries, EXPERT_BLOCK_ROWS) - first
        if word_count + _count_padded_words(steps, length) > _GROUP_WORDS:
            break
        simd.store(scratch + _CHAIN_LENGTHS + 8 * chain_count, length)
        first += length
        chain_count += 1
        word_count += _count_padded_words(steps, length)
    return _Group(scratch, entries[:first], chain_count, word_count, steps, bfloat16)


@inline_function
def _pack_group(
    group: _Group, target: int, rows: Int64Matrix, columns: range, is_right: bool
) -> None:
    edge = group.scratch + partition.EDGE_BUFFER
    panel_bytes = group.word_count * PANEL_ROW_BYTES
    operand = Operand(0, 0, 0, False, is_right, group.bfloat16, panel_bytes, edge, 4)
    first = 0
    for index in range(group.chain_count):
        chain = range(first, first + _get_chain_length(group, index))
        pack_chain(group.scratch, target, operand, group.steps, rows, group.entries, chain, columns)
        target += _count_padded_words(group.steps, len(chain)) * (
            PANEL_ROW_BYTES if is_right else 4
        )
        first = chain.stop


@inline_function
def _list_strip(group: _Group, left: int, output: StridedRows) -> int:
    """List prefetches of the packed rows at `left` and of `output`, and return the list's end."""
    end = start_patch_list(group.scratch + PATCH_LIST)
    for row in range(output.row_count):
        address = output.address + row * output.stride
        end = list_prefetches(end, address, output.row_bytes, group.bfloat16)
        address = left + row * PACKED_LEFT_STRIDE
        end = list_prefetches(end, address, 4 * group.word_count, group.bfloat16)
    return end


@inline_function
def _add_strip(
    group: _Group, left: int, output: StridedRows, list_end: int, limit: float, tile_locks: int
) -> tuple[int, int]:
    """Add all chains to `output`, each beside its share of the list. Return as `multiply_strip`."""
    start = group.scratch + PATCH_LIST
    patch_count = (list_end - start) // PATCH_BYTES
    panel_count = -(-output.row_bytes // (8 * TILE_COLUMNS))
    headroom_mask = 0
    checksum = 0
    word = 0
    for chain in range(group.chain_count):
        length = _get_chain_length(group, chain)
        stop_word = word + _count_padded_words(group.steps, length)
        end = group.scratch + PATCH_LIST + patch_count * stop_word // group.word_count * PATCH_BYTES
        right = group.scratch + partition.PACKED_RIGHT + word * PANEL_ROW_BYTES
        chain_mask, chain_checksum = multiply_strip(
            group.scratch,
            group.steps[length : length + 1],
            left + 4 * word,
            StridedRows(right, group.word_count * PANEL_ROW_BYTES, panel_count, 0),
            Stacks(group.scratch, 0, 0, 0),
            output,
            np.bool_(False),
            (start, end),
            (np.bool_(True), limit, group.bfloat16, tile_locks),
            (np.int64(0), np.int64(0)),
        )
        headroom_mask |= chain_mask
        checksum += chain_checksum
        word = stop_word
        start = end
    return headroom_mask, checksum


@inline_function
def _get_strip(sums: Int64Matrix, row: int, column: int) -> StridedRows:
    """Return the strip of `sums` from `row` and `column` on. It is empty after the last block."""
    row_bytes = 8 * max(0, min(_BLOCK_COLUMNS, sums.shape[1] - column))
    address = simd.get_row_address(sums, row) + 8 * column
    return StridedRows(address, sums.strides[0], min(_STRIP_ROWS, len(sums) - row), row_bytes)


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
    steps: Int64Matrix,
) -> int:
    expert, entries, first_column, stop_column = get_item(items, all_entries, item)
    share = get_share(items, item)
    own = locate_share(entries, share, block_boundaries)
    entries = entries[own.start : own.stop]
    locks = tile_locks * (share[1] > 1)
    blocks = range(0, stop_column - first_column, _BLOCK_COLUMNS)
    origin = expert * width - first_row
    stop_row = min(origin + width, len(accumulator))
    left = scratch + _PACKED_LEFT
    headroom_mask = 0
    total = 0
    while len(entries):
        group = _cut_group(scratch, entries, block_boundaries, steps, bfloat16)
        for band in range(max(origin, 0), stop_row, _BAND_ROWS):
            sums = accumulator[band : min(band + _BAND_ROWS, stop_row), first_column:stop_column]
            _pack_group(group, left, slots, range(band - origin, band - origin + len(sums)), False)
            for index in range(len(blocks)):
                column = rotate_blocks(blocks, share, index)
                start = first_column + column
                columns = range(start, min(start + _BLOCK_COLUMNS, stop_column))
                _pack_group(group, scratch + partition.PACKED_RIGHT, right, columns, True)
                for row in range(0, len(sums), _STRIP_ROWS):
                    next_row = row + _STRIP_ROWS if row + _STRIP_ROWS < len(sums) else 0
                    next_index = index + (not next_row)
                    next_column = rotate_blocks(blocks, share, next_index)
                    next_column += sums.shape[1] * (next_index == len(blocks))
                    upcoming = _get_strip(sums, next_row, next_column)
                    end = _list_strip(group, left + next_row * PACKED_LEFT_STRIDE, upcoming)
                    strip = left + row * PACKED_LEFT_STRIDE, _get_strip(sums, row, column)
                    strip_mask, strip_checksum = _add_strip(group, *strip, end, limit, locks)
                    headroom_mask |= strip_mask
                    total += strip_checksum
        entries = entries[len(group.entries) :]
    if total:
        system.atomic_add(simd.get_address(checksum), total)
    return headroom_mask
