"""Grouped products in float32 and bfloat16: each used slot times the matrix of its own expert.

A weight matrix has `width` consecutive rows for each expert, and the hidden dimension as its
columns. Chains and trees are those of `matmul/products.py`, whose tiles do the work. A *phase* of
a work item is one group of steps of a block of columns. Beside the products of a strip, a thread
packs a share of the next phase's weights, and prefetches the next strip's rows.
"""

import functools
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.experts.assignments import ItemShape, build_assignments, get_item
from soapstone.kernels.experts.operands import (
    add_entry_checksums,
    check_shape,
    claim_slot_checksums,
    copy_elements,
    describe_rows,
    get_element_bytes,
    get_entry_address,
    round_up,
)
from soapstone.kernels.experts.packing import FREE_SCRATCH, PATCH_LIST, pack_entry
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    FloatMatrix,
    Int32Matrix,
    Int64Array,
    Int64Matrix,
    inline_function,
    unspecialized_function,
)
from soapstone.kernels.matmul import partition, schedule
from soapstone.kernels.matmul.packing import (
    PANEL_ROW_BYTES,
    Block,
    Operand,
    StridedRows,
    count_source_rows,
    list_patches,
    list_prefetches,
    run_patches,
    start_patch_list,
)
from soapstone.kernels.matmul.partition import PACKED_LEFT_STRIDE, PACKED_RIGHT_BYTES, STRIP_ROWS
from soapstone.kernels.matmul.tile import Stacks, multiply_strip
from soapstone.kernels.simd.tile import TILE_BYTES, TILE_COLUMNS, TILE_ROWS
from soapstone.kernels.threadpool.pool import kernel
from soapstone.spec.precision import Precision

_MAX_BAND_ROWS = 16 * STRIP_ROWS
_MAX_BLOCK_COLUMNS = 256
_MAX_BLOCK_STACK_BYTES = 2**19
"""Partial sums beyond this size would evict the packed weights from the L2 cache."""

# Byte offsets in a thread's scratch memory.
_RESULT_STRIDE = 4 * _MAX_BLOCK_COLUMNS
_RESULT = FREE_SCRATCH
_BLOCK_STACK = _RESULT + STRIP_ROWS * _RESULT_STRIDE

# Columns of the source table: the operand pair that a step multiplies, and its first index there.
_PAIR, _SOURCE_START = range(2)


def multiply_slots(
    output: FloatMatrix,
    gates: Float32Matrix,
    slot_count: int,
    pairs: Sequence[tuple[FloatMatrix, FloatMatrix]],
    tree: tuple[Int64Array, Int64Array],
    *,
    transpose_weights: bool,
    precision: Precision = Precision.FLOAT32,
    skipped_rows: NDArray[np.bool_] | None = None,
) -> None:
    """Write the used slots of `output`, from one or two `pairs` of a left operand and weights.

    With `transpose_weights`, a left operand has the hidden features of each token, which are
    summed. Otherwise it is a slot matrix, whose slots' columns are summed. `tree` has the
    boundaries and merge counts of that sum. With two pairs, a leaf is the sum of both chains.
    The rows that `skipped_rows` flags stay as they are.
    """
    sum_length, column_count = check_product(output, gates, slot_count, pairs, transpose_weights)
    (first_left, first_weights) = pairs[0]
    (last_left, last_weights) = pairs[-1]
    expert_count = gates.shape[1]
    if first_weights.dtype == np.uint16 and precision != Precision.BFLOAT16:
        raise TypeError(f"bfloat16 weights need precision bf16, got {precision}")
    if tree[0][-1] != sum_length:
        raise ValueError(f"boundaries end at {tree[0][-1]}, but the sum has {sum_length} terms")
    order, sources = _build_schedule(tree[0].tobytes(), tree[1].tobytes(), len(pairs), precision)
    band_rows, block_columns = _choose_block_shape(order.group_words, order.block_stack_depth)
    shape = ItemShape(0, expert_count, band_rows, column_count, block_columns)
    left_slot_count = None if transpose_weights else slot_count
    entries, items = build_assignments([gates], slot_count, shape, skipped_rows)
    _multiply_band.run_in_order(
        len(items),
        entries,
        items,
        describe_rows([output], slot_count),
        claim_slot_checksums(output, slot_count),
        describe_rows([first_left], left_slot_count),
        first_weights,
        describe_rows([last_left], left_slot_count),
        last_weights,
        len(first_weights) // expert_count,
        transpose_weights,
        precision == Precision.BFLOAT16,
        *order,
        sources,
        block_columns,
    )


def check_product(
    output: FloatMatrix,
    gates: Float32Matrix,
    slot_count: int,
    pairs: Sequence[tuple[FloatMatrix, FloatMatrix]],
    transpose_weights: bool,
) -> tuple[int, int]:
    """Return the terms of a slot's sum and its columns. Raise ValueError for unequal shapes."""
    row_count, expert_count = gates.shape
    width = len(pairs[0][1]) // expert_count
    hidden_size = pairs[0][1].shape[1]
    sum_length, column_count = (hidden_size, width) if transpose_weights else (width, hidden_size)
    check_shape("output", output, (row_count, slot_count * column_count))
    for left, weights in pairs:
        check_shape(
            "left", left, (row_count, sum_length * (1 if transpose_weights else slot_count))
        )
        check_shape("weights", weights, (expert_count * width, hidden_size))
    return sum_length, column_count


def _choose_block_shape(group_words: int, stack_depth: int) -> tuple[int, int]:
    """Return the most rows and columns of a phase whose weights and partial sums fit."""
    strip_bytes = STRIP_ROWS // TILE_ROWS * max(1, stack_depth) * TILE_BYTES
    panel_count = min(
        _MAX_BLOCK_COLUMNS // TILE_COLUMNS,
        PACKED_RIGHT_BYTES // (group_words * PANEL_ROW_BYTES),
        (SCRATCH_BYTES_PER_THREAD - _BLOCK_STACK) // strip_bytes,
    )
    strip_count = max(1, _MAX_BLOCK_STACK_BYTES // (panel_count * strip_bytes))
    return strip_count * STRIP_ROWS if stack_depth else _MAX_BAND_ROWS, panel_count * TILE_COLUMNS


@functools.lru_cache(maxsize=256)
def _build_schedule(
    boundaries: bytes, merge_counts: bytes, pair_count: int, precision: Precision
) -> tuple[schedule.SumSchedule, Int64Matrix]:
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


class _Band(NamedTuple):
    """What the phases of a work item share. `lefts` and `weights` have a member for each pair."""

    scratch: int
    entries: Any
    lefts: Any
    weights: Any
    transpose_weights: bool
    bfloat16: bool
    steps: Any
    sources: Any
    panel_bytes: int


@unspecialized_function
def _list_weights(end: int, band: _Band, target: int, phase: Block, rows: range) -> int:
    """Append the share of the weights of `phase` that `rows` have of the band's entries."""
    for step in range(phase.first_step, phase.stop_step):
        weights = band.weights[band.sources[step, _PAIR]]
        shift = band.sources[step, _SOURCE_START] - band.steps[step, schedule.START]
        operand = Operand(
            simd.get_address(weights) + shift * weights.strides[1 if band.transpose_weights else 0],
            weights.strides[0],
            weights.shape[0] if band.transpose_weights else weights.shape[1],
            band.transpose_weights,
            True,
            band.bfloat16,
            band.panel_bytes,
            band.scratch + partition.EDGE_BUFFER,
            weights.strides[1],
        )
        block = Block(phase.first_index, phase.index_count, step, step + 1)
        count = count_source_rows(operand, block, band.steps)
        share = count * rows.start // len(band.entries), count * rows.stop // len(band.entries)
        end = list_patches(end, target, operand, block, band.steps, share)
    return end


@inline_function
def _get_step_columns(band: _Band, step: int) -> range:
    start = band.sources[step, _SOURCE_START]
    return range(start, start + band.steps[step, schedule.STOP] - band.steps[step, schedule.START])


@inline_function
def _list_left_rows(end: int, band: _Band, phase: Block, first: int) -> int:
    """Append prefetches of the strip of `phase` that starts with the entry `first`."""
    for index in range(first, min(first + STRIP_ROWS, len(band.entries))):
        for step in range(phase.first_step, phase.stop_step):
            left = band.lefts[band.sources[step, _PAIR]]
            columns = _get_step_columns(band, step)
            address = get_entry_address(left, band.entries, index, columns.start)
            if end < band.scratch + FREE_SCRATCH - PACKED_RIGHT_BYTES // 7:
                byte_count = len(columns) * get_element_bytes(left)
                end = list_prefetches(end, address, byte_count, band.bfloat16)
    return end


@inline_function
def _pack_strip(band: _Band, phase: Block, strip: range) -> None:
    for index in strip:
        row = band.scratch + partition.PACKED_LEFT + (index - strip.start) * PACKED_LEFT_STRIDE
        for step in range(phase.first_step, phase.stop_step):
            source = band.lefts[band.sources[step, _PAIR]], band.entries, index
            target = row + 4 * band.steps[step, schedule.WORD_START]
            pack_entry(band.scratch, target, source, _get_step_columns(band, step), band.bfloat16)


@inline_function
def _get_phase(groups: Int64Matrix, columns: range, phase: int) -> Block:
    """Return the columns and steps of `phase`. There are no steps after the last one."""
    block, group = divmod(phase, len(groups))
    column = columns.start + block * columns.step
    first_step = groups[group, schedule.FIRST_STEP]
    stop_step = groups[group, schedule.STOP_STEP] if column < columns.stop else first_step
    return Block(column, min(columns.step, columns.stop - column), first_step, stop_step)


@kernel
def _multiply_band(
    item: int,
    scratch: int,
    all_entries: Int32Matrix,
    items: Int64Matrix,
    output: Int64Matrix,
    checksums: Int64Matrix,
    first_left: Int64Matrix,
    first_weights: FloatMatrix,
    last_left: Int64Matrix,
    last_weights: FloatMatrix,
    width: int,
    transpose_weights: bool,
    bfloat16: bool,
    steps: Int64Matrix,
    groups: Int64Matrix,
    group_words: int,
    stack_depth: int,
    sources: Int64Matrix,
    block_columns: int,
) -> None:
    expert, entries, first_column, stop_column = get_item(items, all_entries, item)
    if not len(entries):
        return
    rows = slice(expert * width, (expert + 1) * width)
    operands = (first_left, last_left), (first_weights[rows], last_weights[rows])
    panel_bytes = group_words * PANEL_ROW_BYTES
    band = _Band(
        scratch, entries, *operands, transpose_weights, bfloat16, steps, sources, panel_bytes
    )
    columns = range(first_column, stop_column, block_columns)
    element_bytes = get_element_bytes(output)
    start = scratch + PATCH_LIST
    buffer = scratch + partition.PACKED_RIGHT
    spare_buffer = buffer + PACKED_RIGHT_BYTES
    phase = _get_phase(groups, columns, 0)
    end = _list_left_rows(start_patch_list(start), band, phase, 0)
    run_patches(start, _list_weights(end, band, buffer, phase, range(len(entries))), bfloat16)
    for number in range(len(columns) * len(groups)):
        group = groups[number % len(groups)]
        next_phase = _get_phase(groups, columns, number + 1)
        block = range(phase.first_index, phase.first_index + phase.index_count)
        panel_count = -(-phase.index_count // TILE_COLUMNS)
        for first in range(0, len(entries), STRIP_ROWS):
            strip = range(first, min(first + STRIP_ROWS, len(entries)))
            outputs = range(first, strip.stop if group[schedule.HAS_OUTPUT] else first)
            _pack_strip(band, phase, strip)
            end = start_patch_list(start)
            for index in outputs:
                address = get_entry_address(output, entries, index, phase.first_index)
                end = list_prefetches(end, address, element_bytes * len(block), bfloat16)
            if strip.stop < len(entries):
                end = _list_left_rows(end, band, phase, strip.stop)
            else:
                end = _list_left_rows(end, band, next_phase, 0)
            end = _list_weights(end, band, spare_buffer, next_phase, strip)
            stack_stride = stack_depth * TILE_BYTES
            stacks = Stacks(
                scratch + _BLOCK_STACK + first // TILE_ROWS * panel_count * stack_stride,
                stack_stride,
                group[schedule.FIRST_LEVEL] * TILE_BYTES,
                group[schedule.STOP_LEVEL] * TILE_BYTES,
            )
            result_shape = round_up(len(strip), TILE_ROWS), panel_count * PANEL_ROW_BYTES
            multiply_strip(
                scratch,
                steps[phase.first_step : phase.stop_step],
                scratch + partition.PACKED_LEFT,
                StridedRows(buffer, panel_bytes, panel_count, 0),
                stacks,
                StridedRows(scratch + _RESULT, _RESULT_STRIDE, *result_shape),
                np.bool_(False),
                (start, end),
                (np.bool_(False), np.float64(0), bfloat16, np.int64(0)),
                (np.int64(0), np.int64(0)),
            )
            for index in outputs:
                result = scratch + _RESULT + (index - first) * _RESULT_STRIDE
                address = get_entry_address(output, entries, index, block.start)
                copy_elements((address, element_bytes), (result, 4), len(block))
            add_entry_checksums(checksums, scratch, output, entries[first : outputs.stop], block)
        buffer, spare_buffer = spare_buffer, buffer
        phase = next_phase
