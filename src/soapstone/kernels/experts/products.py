"""Grouped products: each used slot is multiplied with the matrix of its own expert.

A weight matrix has `width` consecutive rows for each expert, and the hidden dimension as its
columns. Chains and trees are those of `matmul/products.py`, whose packing and tiles do the work.
Rows are gathered into scratch memory just before they are packed.
"""

import functools
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.checksums import get_accumulator_checksum
from soapstone.kernels.constants import EXPERT_BLOCK_ROWS, LANE_COUNT, SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.experts.slots import (
    build_assignments,
    clear_unused_slots,
    copy_columns,
)
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    Int32Array,
    Int64Array,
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
    list_patches,
    run_patches,
    start_patch_list,
)
from soapstone.kernels.matmul.partition import STRIP_ROWS
from soapstone.kernels.matmul.tile import Stacks, multiply_strip
from soapstone.kernels.simd import system
from soapstone.kernels.simd.tile import TILE_BYTES, TILE_COLUMNS, TILE_ROWS
from soapstone.kernels.threadpool.pool import kernel
from soapstone.spec.precision import Precision

# A work item is a band of rows by a block of columns of one expert's output. No size alters a bit.
_BAND_ROWS = 5 * STRIP_ROWS
_ACCUMULATOR_BAND_ROWS = 4 * STRIP_ROWS
_BLOCK_COLUMNS = 256

# Byte offsets in a thread's scratch memory, after those of `partition`.
_GATHERED_ROWS = 16
_GATHERED_STRIDE = 4 * (schedule.MAX_STEP_LENGTH + LANE_COUNT)
_GATHERED = partition.BLOCK_STACK
_RESULT_STRIDE = 4 * _BLOCK_COLUMNS
_RESULT = _GATHERED + _GATHERED_ROWS * _GATHERED_STRIDE
_BLOCK_STACK = _RESULT + STRIP_ROWS * _RESULT_STRIDE

# Columns of the source table: the operand pair that a step multiplies, and its first index there.
_PAIR, _SOURCE_START = range(2)


def multiply_slots(
    output: Float32Matrix,
    gates: Float32Matrix,
    slot_count: int,
    pairs: Sequence[tuple[Float32Matrix, Float32Matrix]],
    tree: tuple[Int64Array, Int64Array],
    *,
    transpose_weights: bool,
    precision: Precision = Precision.FLOAT32,
) -> None:
    """Write the slot matrix `output`, from one or two `pairs` of a left operand and weights.

    With `transpose_weights`, a left operand has the hidden features of each token, which are
    summed. Otherwise it is a slot matrix, whose slots' columns are summed. `tree` has the
    boundaries and merge counts of that sum. With two pairs, a leaf is the sum of both chains.
    """
    (first_left, first_weights), (last_left, last_weights) = pairs[0], pairs[-1]
    row_count, expert_count = gates.shape
    width = len(first_weights) // expert_count
    hidden_size = first_weights.shape[1]
    sum_length, column_count = (hidden_size, width) if transpose_weights else (width, hidden_size)
    left_shape = (row_count, sum_length * (1 if transpose_weights else slot_count))
    _check_shape("output", output, (row_count, slot_count * column_count))
    for left, weights in pairs:
        _check_shape("left", left, left_shape)
        _check_shape("weights", weights, (expert_count * width, hidden_size))
    if tree[0][-1] != sum_length:
        raise ValueError(f"boundaries end at {tree[0][-1]}, but the sum has {sum_length} terms")
    order, sources = _build_schedule(tree[0].tobytes(), tree[1].tobytes(), len(pairs), precision)
    stack_bytes = _BAND_ROWS // TILE_ROWS * max(1, order.block_stack_depth) * TILE_BYTES
    max_panel_count = (SCRATCH_BYTES_PER_THREAD - _BLOCK_STACK) // stack_bytes
    block_columns = min(_BLOCK_COLUMNS, max_panel_count * TILE_COLUMNS)
    max_entry_count = row_count * slot_count
    max_band_count = max_entry_count // _BAND_ROWS + min(expert_count, max_entry_count)
    clear_unused_slots(output, gates, slot_count)
    _multiply_band.run(
        max_band_count * -(-column_count // block_columns),
        output,
        first_left,
        first_weights,
        last_left,
        last_weights,
        *build_assignments(gates, slot_count),
        transpose_weights,
        precision == Precision.BFLOAT16,
        *order,
        sources,
        block_columns,
    )


def accumulate_slot_products(
    accumulator: Int64Matrix,
    gates: Float32Matrix,
    slot_count: int,
    slots: Float32Matrix,
    right: Float32Matrix,
    block_boundaries: Int64Array,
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
    width = slots.shape[1] // slot_count
    _check_shape("slots", slots, (len(gates), slot_count * width))
    _check_shape("right", right, (len(gates), accumulator.shape[1]))
    stop_row = first_row + len(accumulator)
    if stop_row > gates.shape[1] * width or block_boundaries[-1] != len(gates):
        raise ValueError(
            f"{len(gates)} tokens and {gates.shape[1]} experts of width {width} do not match rows "
            f"{first_row} to {stop_row} and block_boundaries={block_boundaries.tolist()}"
        )
    bands = _list_accumulator_bands(first_row, stop_row, width)
    return _accumulate_band.run(
        len(bands) * -(-accumulator.shape[1] // _BLOCK_COLUMNS),
        accumulator,
        get_accumulator_checksum(accumulator),
        slots,
        right,
        *build_assignments(gates, slot_count),
        bands,
        block_boundaries,
        limit,
        precision == Precision.BFLOAT16,
        _list_block_steps(precision),
    )


def _check_shape(name: str, matrix: Float32Matrix, shape: tuple[int, int]) -> None:
    if matrix.shape != shape:
        raise ValueError(f"{name} has shape {matrix.shape}, expected {shape}")


@functools.lru_cache(maxsize=256)
def _build_schedule(
    boundaries: bytes, merge_counts: bytes, pair_count: int, precision: Precision
) -> tuple[schedule.Schedule, Int64Matrix]:
    """Return the schedule of a sum that takes each leaf of each pair in turn, and its sources."""
    cuts = np.frombuffer(boundaries, np.int64)
    chain_cuts = np.cumsum([0, *np.repeat(np.diff(cuts), pair_count)])
    merges = np.zeros((len(cuts) - 1, pair_count), np.int64)
    merges[:, 1:] = 1
    merges[:, -1] += np.frombuffer(merge_counts, np.int64)
    order = schedule.build_schedule(chain_cuts.tobytes(), merges.tobytes(), precision)
    starts = order.steps[:, schedule.START]
    chains = np.searchsorted(chain_cuts, starts, side="right") - 1
    leaves, pair_indices = np.divmod(chains, pair_count)
    return order, np.stack([pair_indices, cuts[leaves] + starts - chain_cuts[chains]], axis=1)


@functools.cache
def _list_block_steps(precision: Precision) -> Int64Matrix:
    """Return the step table whose row n is one chain of n terms, added to the output."""
    lengths = range(EXPERT_BLOCK_ROWS + 1)
    longest = schedule.build_schedule(np.array([0, lengths[-1]]).tobytes(), None, precision)
    steps = np.repeat(longest.steps, len(lengths), axis=0)
    steps[:, schedule.STOP] = lengths
    steps[:, schedule.WORD_COUNT] = [schedule.count_words(length, precision) for length in lengths]
    return steps


@functools.lru_cache(maxsize=256)
def _list_accumulator_bands(first_row: int, stop_row: int, width: int) -> Int64Matrix:
    """Return each band's expert, first column of the slot, first accumulator row and row count."""
    bands = []
    row = first_row
    while row < stop_row:
        expert, column = divmod(row, width)
        row_count = min(_ACCUMULATOR_BAND_ROWS, width - column, stop_row - row)
        bands.append((expert, column, row - first_row, row_count))
        row += row_count
    return np.array(bands, np.int64)


class _Rows(NamedTuple):
    """The addresses of `Assignments.entries` in a matrix. `slot_bytes` is 0 if it has no slots."""

    address: int
    stride: int
    slot_bytes: int
    slot_count: int


@inline_function
def _get_entry_address(rows: _Rows, entry: int) -> int:
    row, slot = divmod(entry, rows.slot_count)
    return rows.address + row * rows.stride + slot * rows.slot_bytes


@inline_function
def _pack_rows(
    scratch: int, target: int, operand: Operand, block: Block, steps: Any, rows: tuple[int, int]
) -> None:
    start = scratch + partition.PATCH_LIST
    end = list_patches(start_patch_list(start), target, operand, block, steps, rows)
    run_patches(start, end, operand.bfloat16)


@native_function
def _gather_and_pack(
    scratch: int,
    target: int,
    operand: Operand,
    block: Block,
    steps: Any,
    source: _Rows,
    entries: Any,
) -> None:
    """Pack the one step of `block`, from the rows `entries` of `source`.

    These rows take the place of the address and the stride of `operand`.
    """
    system.prevent_inlining()
    start = steps[block.first_step, schedule.START]
    length = steps[block.first_step, schedule.STOP] - start
    column_count = length if operand.is_sum_contiguous else block.index_count
    for first in range(0, len(entries), _GATHERED_ROWS):
        for index in range(first, min(first + _GATHERED_ROWS, len(entries))):
            row = scratch + _GATHERED + (index - first) * _GATHERED_STRIDE
            copy_columns(row, _get_entry_address(source, entries[index]), column_count)
        origin = scratch + _GATHERED - first * _GATHERED_STRIDE - 4 * start
        gathered = Operand(origin, _GATHERED_STRIDE, *operand[2:])
        _pack_rows(scratch, target, gathered, block, steps, (first, first + _GATHERED_ROWS))


@inline_function
def _round_up(value: int, unit: int) -> int:
    return -(-value // unit) * unit


@inline_function
def _describe_gathered(
    scratch: int, is_sum_contiguous: bool, is_right: bool, bfloat16: bool, panel_bytes: int
) -> Operand:
    """Return an operand for `_gather_and_pack`. Values beyond its free indices reach no result."""
    edge = scratch + partition.EDGE_BUFFER
    return Operand(0, 0, _BLOCK_COLUMNS, is_sum_contiguous, is_right, bfloat16, panel_bytes, edge)


@inline_function
def _locate_band(starts: Int64Array, band: int) -> tuple[int, int, int]:
    """Return the expert of `band`, and its range of entries, which is empty after the last band."""
    for expert in range(len(starts) - 1):
        entry_count = starts[expert + 1] - starts[expert]
        band_count = -(-entry_count // _BAND_ROWS)
        if band < band_count:
            row_count = _round_up(-(-entry_count // band_count), TILE_ROWS)
            first = starts[expert] + band * row_count
            return expert, first, min(first + row_count, starts[expert + 1])
        band -= band_count
    return 0, 0, 0


@kernel
def _multiply_band(
    item: int,
    scratch: int,
    output: Float32Matrix,
    first_left: Float32Matrix,
    first_weights: Float32Matrix,
    last_left: Float32Matrix,
    last_weights: Float32Matrix,
    entries: Int32Array,
    starts: Int64Array,
    slot_count: int,
    transpose_weights: bool,
    bfloat16: bool,
    steps: Int64Matrix,
    groups: Int64Matrix,
    group_words: int,
    stack_depth: int,
    sources: Int64Matrix,
    block_columns: int,
) -> None:
    slot_columns = output.shape[1] // slot_count
    band, column_block = divmod(item, -(-slot_columns // block_columns))
    expert, first_entry, stop_entry = _locate_band(starts, band)
    if first_entry >= stop_entry:
        return
    width = len(first_weights) // (len(starts) - 1)
    first_column = column_block * block_columns
    column_count = min(block_columns, slot_columns - first_column)
    panel_count = -(-column_count // TILE_COLUMNS)
    panel_bytes = group_words * PANEL_ROW_BYTES
    panels = Region(scratch + partition.PACKED_RIGHT, panel_bytes, panel_count, 0)
    packed_left = scratch + partition.PACKED_LEFT
    left_operand = _describe_gathered(scratch, True, False, bfloat16, 0)
    targets = _Rows(
        simd.get_address(output) + 4 * first_column, output.strides[0], 4 * slot_columns, slot_count
    )
    for group in groups:
        group_steps = range(group[schedule.FIRST_STEP], group[schedule.STOP_STEP])
        for step in group_steps:
            weights = last_weights if sources[step, _PAIR] else first_weights
            shift = sources[step, _SOURCE_START] - steps[step, schedule.START]
            address = simd.get_row_address(weights, expert * width)
            address += shift * (4 if transpose_weights else weights.strides[0])
            flags = transpose_weights, True, bfloat16
            edge = scratch + partition.EDGE_BUFFER
            operand = Operand(address, weights.strides[0], slot_columns, *flags, panel_bytes, edge)
            block = Block(first_column, column_count, step, step + 1)
            all_rows = np.int64(0), np.int64(schedule.MAX_STEP_LENGTH)
            _pack_rows(scratch, panels.address, operand, block, steps, all_rows)
        for first in range(first_entry, stop_entry, STRIP_ROWS):
            strip = entries[first : min(first + STRIP_ROWS, stop_entry)]
            for step in group_steps:
                left = last_left if sources[step, _PAIR] else first_left
                source = _Rows(
                    simd.get_address(left) + 4 * sources[step, _SOURCE_START],
                    left.strides[0],
                    0 if transpose_weights else 4 * width,
                    slot_count,
                )
                block = Block(0, len(strip), step, step + 1)
                _gather_and_pack(scratch, packed_left, left_operand, block, steps, source, strip)
            stack_stride = stack_depth * TILE_BYTES
            first_tile = (first - first_entry) // TILE_ROWS * panel_count
            stacks = Stacks(
                scratch + _BLOCK_STACK + first_tile * stack_stride,
                stack_stride,
                group[schedule.FIRST_LEVEL] * TILE_BYTES,
                group[schedule.STOP_LEVEL] * TILE_BYTES,
            )
            result = Region(
                scratch + _RESULT,
                _RESULT_STRIDE,
                _round_up(len(strip), TILE_ROWS),
                panel_count * PANEL_ROW_BYTES,
            )
            multiply_strip(
                scratch,
                steps[group_steps.start : group_steps.stop],
                packed_left,
                panels,
                stacks,
                result,
                np.bool_(False),
                (scratch, scratch),
                (np.bool_(False), np.float64(0), bfloat16, np.int64(0)),
            )
            for index in range(len(strip) if group[schedule.HAS_OUTPUT] else 0):
                target = _get_entry_address(targets, strip[index])
                copy_columns(target, result.address + index * result.stride, column_count)


@inline_function
def _find_block_stop(
    entries: Int32Array, first: int, stop: int, slot_count: int, block_boundaries: Int64Array
) -> int:
    """Return the end of the chain that starts at the entry `first`, which is at most `stop`."""
    token_block = np.searchsorted(block_boundaries, entries[first] // slot_count, side="right")
    stop = min(stop, first + EXPERT_BLOCK_ROWS)
    return first + np.searchsorted(entries[first:stop], block_boundaries[token_block] * slot_count)


@kernel
def _accumulate_band(
    item: int,
    scratch: int,
    accumulator: Int64Matrix,
    checksum: Int64Array,
    slots: Float32Matrix,
    right: Float32Matrix,
    entries: Int32Array,
    starts: Int64Array,
    slot_count: int,
    bands: Int64Matrix,
    block_boundaries: Int64Array,
    limit: float,
    bfloat16: bool,
    steps: Int64Matrix,
) -> int:
    """Add all of an expert's chains to one rectangle, which stays in the cache meanwhile."""
    band, column_block = divmod(item, -(-accumulator.shape[1] // _BLOCK_COLUMNS))
    expert, slot_column, first_row, row_count = bands[band]
    first_column = column_block * _BLOCK_COLUMNS
    column_count = min(_BLOCK_COLUMNS, accumulator.shape[1] - first_column)
    right_rows = _Rows(simd.get_address(right) + 4 * first_column, right.strides[0], 0, slot_count)
    packed_left = scratch + partition.PACKED_LEFT
    left_operand = _describe_gathered(scratch, False, False, bfloat16, 0)
    headroom_mask = 0
    first = starts[expert]
    while first < starts[expert + 1]:
        stop = _find_block_stop(entries, first, starts[expert + 1], slot_count, block_boundaries)
        chain = entries[first:stop]
        step = len(chain)
        panel_bytes = _round_up(steps[step, schedule.WORD_COUNT], LANE_COUNT) * PANEL_ROW_BYTES
        panels = Region(
            scratch + partition.PACKED_RIGHT, panel_bytes, -(-column_count // TILE_COLUMNS), 0
        )
        operand = _describe_gathered(scratch, False, True, bfloat16, panel_bytes)
        block = Block(0, column_count, step, step + 1)
        _gather_and_pack(scratch, panels.address, operand, block, steps, right_rows, chain)
        for row in range(0, row_count, STRIP_ROWS):
            source = _Rows(
                simd.get_address(slots) + 4 * (slot_column + row),
                slots.strides[0],
                4 * slots.shape[1] // slot_count,
                slot_count,
            )
            block = Block(0, min(STRIP_ROWS, row_count - row), step, step + 1)
            _gather_and_pack(scratch, packed_left, left_operand, block, steps, source, chain)
            output = Region(
                simd.get_row_address(accumulator, first_row + row) + 8 * first_column,
                accumulator.strides[0],
                block.index_count,
                8 * column_count,
            )
            strip_mask, strip_checksum = multiply_strip(
                scratch,
                steps[step : step + 1],
                packed_left,
                panels,
                Stacks(scratch, 0, 0, 0),
                output,
                np.bool_(True),
                (scratch, scratch),
                (np.bool_(True), limit, bfloat16, np.int64(0)),
            )
            headroom_mask |= strip_mask
            system.atomic_add(simd.get_address(checksum), strip_checksum)
        first = stop
    return headroom_mask
