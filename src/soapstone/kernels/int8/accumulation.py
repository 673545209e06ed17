"""The weight gradient: products over token blocks, each added to an integer accumulator.

A launch first quantizes its right operand, with all threads, into the upper part of their scratch
memory. A product whose right operand does not fit there takes several launches.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT, SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.dithering import (
    add_target_checksum,
    build_target,
)
from soapstone.kernels.gradient_rounding import GradientRounding
from soapstone.kernels.int8.gradient_blocks import (
    accumulate_block,
    accumulate_pair_block,
    add_fixed_point_checksum,
    build_fixed_point_target,
)
from soapstone.kernels.int8.layout import (
    LEFT_HEADER_BYTES,
    LENGTH,
    LINE_TERMS,
    MAX_BLOCK_LENGTH,
    PADDED_LENGTH,
    POSITION,
    RIGHT_HEADER_BYTES,
    START,
    build_blocks,
    build_sum_tree,
    count_packed_bytes,
)
from soapstone.kernels.int8.pairs import pair_left_columns, pair_right_columns
from soapstone.kernels.int8.partition import choose_band_rows, count_item_panels
from soapstone.kernels.int8.quantization import (
    STRIP_BYTES,
    load_strips,
    quantize_left_strip,
    quantize_right_strip,
)
from soapstone.kernels.int8.rotation import start_column_rotation
from soapstone.kernels.jit.compiler import Int64Array, Int64Matrix, inline_function, native_function
from soapstone.kernels.rowwise.elements import EncodedMatrix, describe_matrix, get_row, get_shape
from soapstone.kernels.simd import system
from soapstone.kernels.simd.bfloat16 import HAS_BFLOAT16_PAIRS
from soapstone.kernels.simd.tile import TILE_COLUMNS
from soapstone.kernels.threadpool import pool

_STRIP_GROUP_COLUMNS = 8 * LANE_COUNT
"""The columns that are loaded into strips at once."""

_MIN_PAIRED_SIZE = 1024
_MAX_ROW_BYTES = 8 * (LEFT_HEADER_BYTES + MAX_BLOCK_LENGTH)

# Scratch memory holds strips, then a band's left operand, then panels of the right operand.
_LEFT_OFFSET_BYTES = _STRIP_GROUP_COLUMNS // LANE_COUNT * STRIP_BYTES
_PANELS_OFFSET_BYTES = 1152 << 10
_PANELS_BYTES = SCRATCH_BYTES_PER_THREAD - _PANELS_OFFSET_BYTES


# The counters of a launch. The end of the band that each thread has quantized follows them.
_NEXT_GROUP, _FINISHED_GROUPS, _STOP_ROWS = 0, 8, 16


def accumulate_quantized_product(
    sums: NDArray[Any],
    left: NDArray[Any],
    right: NDArray[Any],
    block_boundaries: Int64Array,
    row_keys: Int64Array,
    rounding: GradientRounding,
) -> int:
    """Add `left[block].T @ right[block]` to `sums` for each block, and return the headroom mask.

    The operands are float32 or bfloat16. Each block's dither has the key of its first row.
    """
    if len(row_keys) != len(left):
        raise ValueError(f"got {len(row_keys)} row_keys for {len(left)} rows")
    target = build_target(sums, rounding)
    return _run_launches(target, sums, left, right, block_boundaries, row_keys, 1)


def can_pair(sums: Int64Matrix, block_boundaries: Int64Array) -> bool:
    """Return whether `accumulate_paired_product` applies, and is faster than `accumulate_product`.

    The latter hides its packing, which matters more for few rows of `sums` or few tokens.
    """
    is_large = min(len(sums), block_boundaries[-1]) >= _MIN_PAIRED_SIZE
    return HAS_BFLOAT16_PAIRS and is_large and np.diff(block_boundaries).max() <= MAX_BLOCK_LENGTH


def accumulate_paired_product(
    sums: Int64Matrix,
    left: NDArray[Any],
    right: NDArray[Any],
    block_boundaries: Int64Array,
    limit: float,
) -> int:
    """Return the result of `products.accumulate_product` with `bfloat16`, with the same bits.

    This needs `HAS_BFLOAT16_PAIRS`, and blocks of at most `MAX_BLOCK_LENGTH` rows.
    """
    target = build_fixed_point_target(sums, limit)
    return _run_launches(target, sums, left, right, block_boundaries, np.empty(0, np.int64), 2)


def _run_launches(
    target: Int64Array,
    sums: NDArray[Any],
    left: NDArray[Any],
    right: NDArray[Any],
    block_boundaries: Int64Array,
    row_keys: Int64Array,
    term_bytes: int,
) -> int:
    has_rows = len(left) == len(right) == block_boundaries[-1]
    if not has_rows or sums.shape != (left.shape[1], right.shape[1]):
        raise ValueError(
            f"cannot add the product of {left.shape} and {right.shape} to {sums.shape}, with "
            f"blocks up to row {block_boundaries[-1]}"
        )
    threads = pool.get_pool()
    thread_count = threads.thread_count
    no_merges = np.zeros(len(block_boundaries) - 1, np.int64)
    all_blocks = build_blocks(build_sum_tree(block_boundaries, no_merges), term_bytes)
    mask = 0
    for columns, blocks in _iterate_launches(all_blocks, right.shape[1], thread_count):
        row_bytes = count_packed_bytes(blocks, LEFT_HEADER_BYTES)
        band_rows = choose_band_rows((len(sums), len(columns)), row_bytes, LANE_COUNT, thread_count)
        item_columns = TILE_COLUMNS * count_item_panels(band_rows, row_bytes)
        arguments = (
            target,
            describe_matrix(left),
            describe_matrix(right[:, columns.start : columns.stop]),
            columns.start,
            blocks,
            row_keys,
            term_bytes == 2,
            band_rows,
            item_columns,
            np.zeros(_STOP_ROWS + thread_count, np.int64),
            threads.scratch,
        )
        item_count = -(-len(sums) // band_rows) * -(-len(columns) // item_columns)
        mask |= _accumulate_item.run_on(threads, item_count, arguments)
    return mask


def _iterate_launches(
    blocks: Int64Matrix, column_count: int, thread_count: int
) -> Iterator[tuple[range, Int64Matrix]]:
    """Yield the columns and the blocks of launches of similar size whose panels fit."""
    block_bytes = LEFT_HEADER_BYTES + int(blocks[:, PADDED_LENGTH].max(initial=0))
    max_panels = _PANELS_BYTES // (TILE_COLUMNS * block_bytes)
    max_columns = thread_count * max_panels * TILE_COLUMNS
    ends = np.append(0, np.cumsum(blocks[:, PADDED_LENGTH] + LEFT_HEADER_BYTES))
    for column in range(0, column_count, max_columns):
        columns = range(column, min(column + max_columns, column_count))
        thread_columns = -(-len(columns) // (thread_count * TILE_COLUMNS)) * TILE_COLUMNS
        max_bytes = min(_PANELS_BYTES // thread_columns, _MAX_ROW_BYTES)
        start = 0
        while start < len(blocks):
            remaining_bytes = ends[-1] - ends[start]
            even_bytes = remaining_bytes / -(-remaining_bytes // max_bytes)
            stop = int(np.searchsorted(ends, ends[start] + even_bytes))
            stop -= bool(ends[stop] - ends[start] > max_bytes)
            yield columns, blocks[start:stop]
            start = stop


class _Panels(NamedTuple):
    """Where the panels of the right operand are: each in the next thread's scratch memory."""

    first_address: int
    thread_count: int
    panel_bytes: int


@inline_function
def _get_panel(panels: _Panels, column: int) -> int:
    slot, thread = divmod(column // TILE_COLUMNS, panels.thread_count)
    return panels.first_address + thread * SCRATCH_BYTES_PER_THREAD + slot * panels.panel_bytes


@inline_function
def _get_block_offset(blocks: Int64Matrix, block: int, header_bytes: int) -> int:
    return blocks[block, POSITION] - blocks[0, POSITION] + header_bytes * block


@native_function
def _quantize_right(
    scratch: int,
    source: EncodedMatrix,
    blocks: Int64Matrix,
    panels: _Panels,
    counters: int,
    is_paired: bool,
) -> None:
    """Quantize groups of strips until none is left, and wait for those of other threads."""
    system.prevent_inlining()
    column_count = get_shape(source)[1]
    block_groups = -(-column_count // _STRIP_GROUP_COLUMNS)
    group_count = block_groups * len(blocks)
    while system.atomic_load(counters + 8 * _FINISHED_GROUPS) < group_count:
        group = system.atomic_add(counters + 8 * _NEXT_GROUP, 1)
        if group >= group_count:
            system.yield_cpu()
            continue
        block, part = divmod(group, block_groups)
        first = part * _STRIP_GROUP_COLUMNS
        count = min(_STRIP_GROUP_COLUMNS, column_count - first)
        length = blocks[block, PADDED_LENGTH]
        terms = get_row(source, blocks[block, START], first)
        stride = source[0].strides[0]
        offset = TILE_COLUMNS * _get_block_offset(blocks, block, RIGHT_HEADER_BYTES)
        if not is_paired:
            load_strips(scratch, terms, stride, blocks[block, LENGTH], count)
        for index, column in enumerate(range(first, first + count, LANE_COUNT)):
            target = _get_panel(panels, column) + offset + 4 * (column % TILE_COLUMNS)
            if is_paired:
                simd.store(scratch + 8 * index, target)
            else:
                start_column_rotation(scratch + index * STRIP_BYTES, length)
                quantize_right_strip(target, scratch + index * STRIP_BYTES, length, LINE_TERMS)
        if HAS_BFLOAT16_PAIRS and is_paired:
            pair_right_columns(scratch, (*terms, stride, blocks[block, LENGTH], count), length)
        system.atomic_add(counters + 8 * _FINISHED_GROUPS, 1)


@native_function
def _quantize_left(
    scratch: int, source: EncodedMatrix, blocks: Int64Matrix, rows: range, is_paired: bool
) -> None:
    system.prevent_inlining()
    target = scratch + _LEFT_OFFSET_BYTES
    for block in range(len(blocks)):
        length = blocks[block, PADDED_LENGTH]
        stride = source[0].strides[0]
        if HAS_BFLOAT16_PAIRS and is_paired:
            terms = get_row(source, blocks[block, START], rows.start)
            pair_left_columns(target, (*terms, stride, blocks[block, LENGTH], len(rows)), length)
            target += ((len(rows) + LANE_COUNT - 1) & -LANE_COUNT) * (LEFT_HEADER_BYTES + length)
            continue
        for first in range(rows.start, rows.stop, _STRIP_GROUP_COLUMNS):
            count = min(_STRIP_GROUP_COLUMNS, rows.stop - first)
            terms = get_row(source, blocks[block, START], first)
            load_strips(scratch, terms, stride, blocks[block, LENGTH], count)
            for index in range(-(-count // LANE_COUNT)):
                start_column_rotation(scratch + index * STRIP_BYTES, length)
                quantize_left_strip(target, scratch + index * STRIP_BYTES, length)
                target += LANE_COUNT * (LEFT_HEADER_BYTES + length)


@pool.kernel
def _accumulate_item(
    item: int,
    scratch: int,
    target: Int64Array,
    left_source: EncodedMatrix,
    right_source: EncodedMatrix,
    first_column: int,
    blocks: Int64Matrix,
    row_keys: Int64Array,
    is_paired: bool,
    band_rows: int,
    item_columns: int,
    counters: Int64Array,
    first_scratch: int,
) -> int:
    column_count = get_shape(right_source)[1]
    band, part = divmod(item, -(-column_count // item_columns))
    rows = range(band * band_rows, min((band + 1) * band_rows, get_shape(left_source)[1]))
    last = len(blocks) - 1
    column_bytes = _get_block_offset(blocks, last, RIGHT_HEADER_BYTES)
    column_bytes += RIGHT_HEADER_BYTES + blocks[last, PADDED_LENGTH]
    first_address = first_scratch + _PANELS_OFFSET_BYTES
    panels = _Panels(first_address, len(counters) - _STOP_ROWS, TILE_COLUMNS * column_bytes)
    thread = (scratch - first_scratch) // SCRATCH_BYTES_PER_THREAD
    if counters[_STOP_ROWS + thread] != rows.stop:
        _quantize_right(
            scratch, right_source, blocks, panels, simd.get_address(counters), is_paired
        )
        _quantize_left(scratch, left_source, blocks, rows, is_paired)
        counters[_STOP_ROWS + thread] = rows.stop
    mask = 0
    checksum = 0
    stop_column = min((part + 1) * item_columns, column_count)
    for column in range(part * item_columns, stop_column, TILE_COLUMNS):
        columns = range(
            first_column + column, first_column + min(column + TILE_COLUMNS, stop_column)
        )
        left = scratch + _LEFT_OFFSET_BYTES
        right = _get_panel(panels, column)
        for block in range(len(blocks)):
            length = blocks[block, PADDED_LENGTH]
            upcoming = right + TILE_COLUMNS * (RIGHT_HEADER_BYTES + length)
            if block == last:
                upcoming = _get_panel(panels, column + TILE_COLUMNS)
            operands = left, right, upcoming
            if HAS_BFLOAT16_PAIRS and is_paired:
                result = accumulate_pair_block(target, scratch, operands, length, rows, columns)
            else:
                key = row_keys[blocks[block, START]]
                result = accumulate_block(target, scratch, operands, length, rows, columns, key)
            block_mask, block_checksum = result
            mask |= block_mask
            checksum += block_checksum
            left += ((len(rows) + LANE_COUNT - 1) & -LANE_COUNT) * (LEFT_HEADER_BYTES + length)
            right = upcoming
    if is_paired:
        add_fixed_point_checksum(target, checksum)
    else:
        add_target_checksum(target, checksum)
    return mask
