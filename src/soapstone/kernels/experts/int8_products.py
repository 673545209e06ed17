"""Grouped products in int8, with the blocks and the tile of `int8/products.py`.

Each sum is one leaf. A work item quantizes its band of left rows once, and then keeps one block of
one panel of the weights in the L1 cache for the whole band, while it prefetches the next one.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT, SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.experts.assignments import ItemShape, build_assignments, get_item
from soapstone.kernels.experts.layout import ProductLayout, get_prepared_bytes, get_product_layout
from soapstone.kernels.experts.operands import (
    ROW,
    claim_slot_checksums,
    describe_rows,
    get_element_bytes,
    get_entry_address,
    get_slot_offset,
    prefetch_entry,
    round_up,
)
from soapstone.kernels.experts.products import check_product
from soapstone.kernels.fused_checksums import add_output_checksum
from soapstone.kernels.int8 import blocks
from soapstone.kernels.int8.kernel import load_row_scales
from soapstone.kernels.int8.layout import HEADER_BYTES, MAX_BLOCK_LENGTH
from soapstone.kernels.int8.output import add_terms, write_row
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    FloatMatrix,
    Int32Matrix,
    Int64Matrix,
    UInt8Array,
    inline_function,
    unspecialized_function,
)
from soapstone.kernels.matmul.packing import PANEL_ROW_BYTES
from soapstone.kernels.rowwise.rows import is_bfloat16
from soapstone.kernels.simd import int8, system
from soapstone.kernels.simd import tile as tiles
from soapstone.kernels.simd.tile import TILE_BYTES, TILE_COLUMNS, TILE_ROWS
from soapstone.kernels.threadpool.pool import kernel

_ROW_UNIT = 4 * TILE_ROWS
"""Blocks with a multiple of this many rows and scales are aligned to cache lines."""

_MIN_BAND_ROWS = 8 * _ROW_UNIT
_MAX_BAND_ROWS = 20 * _ROW_UNIT
_BAND_BYTES = 2**19
"""The quantized rows that stay in the L2 cache."""

_ITEM_COLUMNS = 128
_PREFETCH_ROWS = 4

# Byte offsets in a thread's scratch memory. Each pair has a float32 sum for each tile of a panel.
_OUTPUT_TERMS = 0
_BUFFER = _OUTPUT_TERMS + 128
_BLOCK = _BUFFER + max(blocks.PANEL_BUFFER_BYTES, blocks.COLUMN_BUFFER_BYTES)
_SUMS = _BLOCK + TILE_COLUMNS * (MAX_BLOCK_LENGTH + HEADER_BYTES)
_SUM_BYTES = _MAX_BAND_ROWS * PANEL_ROW_BYTES
_LEFT = _SUMS + 2 * _SUM_BYTES

_NO_BYTES = np.empty(0, np.uint8)


def prepare_weights(target: UInt8Array, weights: FloatMatrix, expert_count: int) -> None:
    """Write the quantized copy of `weights`, which has `get_prepared_bytes`."""
    _check_prepared(target, weights, expert_count)
    for sums_hidden in (True, False):
        layout = get_product_layout(weights.shape, expert_count, sums_hidden=sums_hidden)
        item_count = expert_count * -(-layout.column_count // _ITEM_COLUMNS)
        _prepare_panels.run(item_count, target, weights, sums_hidden, *layout)


def _check_prepared(prepared: UInt8Array, weights: FloatMatrix, expert_count: int) -> None:
    if len(prepared) < (size_bytes := get_prepared_bytes(weights.shape, expert_count)):
        raise ValueError(f"the quantized copy needs {size_bytes} bytes, got {len(prepared)}")


def multiply_slots_int8(
    output: FloatMatrix,
    gates: Float32Matrix,
    slot_count: int,
    pairs: Sequence[tuple[FloatMatrix, FloatMatrix]],
    *,
    transpose_weights: bool,
    prepared: Sequence[UInt8Array] = (),
    skipped_rows: NDArray[np.bool_] | None = None,
) -> None:
    """Write the used slots of `output` as in `multiply_slots`, except in `skipped_rows`.

    With two pairs, a slot is the sum of both products. `prepared` is empty, or has the result of
    `prepare_weights` for each pair, which changes no bit.
    """
    check_product(output, gates, slot_count, pairs, transpose_weights)
    (first_left, first_weights) = pairs[0]
    (last_left, last_weights) = pairs[-1]
    expert_count = gates.shape[1]
    for copy in prepared:
        _check_prepared(copy, first_weights, expert_count)
    layout = get_product_layout(first_weights.shape, expert_count, sums_hidden=transpose_weights)
    unit_bytes = _ROW_UNIT * len(pairs) * layout.column_bytes
    max_rows = (SCRATCH_BYTES_PER_THREAD - _LEFT) // unit_bytes * _ROW_UNIT
    if not max_rows:
        raise ValueError(
            f"a sum of {layout.sum_length} terms does not fit a thread's scratch memory"
        )
    band_rows = max(_MIN_BAND_ROWS, _BAND_BYTES // unit_bytes * _ROW_UNIT)
    band_rows = min(band_rows, _MAX_BAND_ROWS, max_rows)
    shape = ItemShape(0, expert_count, band_rows, layout.column_count, _ITEM_COLUMNS)
    entries, items = build_assignments([gates], slot_count, shape, skipped_rows)
    left_slot_count = None if transpose_weights else slot_count
    _multiply_band.run_in_order(
        len(items),
        entries,
        items,
        describe_rows([output], slot_count),
        claim_slot_checksums(output, slot_count),
        output.shape[1] * output.itemsize // 4,
        len(pairs),
        describe_rows([first_left], left_slot_count),
        first_weights,
        prepared[0] if prepared else _NO_BYTES,
        describe_rows([last_left], left_slot_count),
        last_weights,
        prepared[-1] if prepared else _NO_BYTES,
        transpose_weights,
        *layout,
    )


@inline_function
def _get_block_length(layout: ProductLayout, start: int) -> int:
    return min(MAX_BLOCK_LENGTH, layout.sum_length - start)


@inline_function
def _locate_block(
    prepared: int, layout: ProductLayout, expert: int, column: int, start: int
) -> int:
    """Return the address of the block of the terms from `start` on, of the panel of `column`."""
    panel = prepared + layout.start + expert * layout.expert_bytes + column * layout.column_bytes
    return panel + start // MAX_BLOCK_LENGTH * TILE_COLUMNS * (MAX_BLOCK_LENGTH + HEADER_BYTES)


@unspecialized_function
def _quantize_block(
    scratch: int,
    target: int,
    weights: FloatMatrix,
    sums_hidden: bool,
    layout: ProductLayout,
    position: tuple[int, int, int],
) -> None:
    """Write the block that `position`, the last arguments of `_locate_block`, identifies."""
    system.prevent_inlining()
    expert, first_column, start = position
    stride, element_bytes = weights.strides
    length = _get_block_length(layout, start)
    buffer = scratch + _BUFFER
    for index in range(0, min(TILE_COLUMNS, layout.column_count - first_column), LANE_COUNT):
        column = first_column + index
        count = layout.column_count - column
        if sums_hidden:
            source = simd.get_row_address(weights, expert * layout.column_count + column)
            source += start * element_bytes
            arguments = source, stride, count, length, is_bfloat16(weights), buffer
            blocks.pack_rows(target + 4 * index, *arguments)
        else:
            source = simd.get_row_address(weights, expert * layout.sum_length + start)
            source += column * element_bytes
            blocks.rotate_columns(buffer, source, stride, (0, length), count, is_bfloat16(weights))
            blocks.pack_columns(target + 4 * index, buffer, length)


@kernel
def _prepare_panels(
    item: int,
    scratch: int,
    prepared: UInt8Array,
    weights: FloatMatrix,
    sums_hidden: bool,
    sum_length: int,
    column_count: int,
    column_bytes: int,
    expert_bytes: int,
    first_byte: int,
) -> None:
    layout = ProductLayout(sum_length, column_count, column_bytes, expert_bytes, first_byte)
    expert, part = divmod(item, -(-column_count // _ITEM_COLUMNS))
    stop_column = min((part + 1) * _ITEM_COLUMNS, column_count)
    for start in range(0, sum_length, MAX_BLOCK_LENGTH):
        for column in range(part * _ITEM_COLUMNS, stop_column, TILE_COLUMNS):
            target = _locate_block(simd.get_address(prepared), layout, expert, column, start)
            _quantize_block(scratch, target, weights, sums_hidden, layout, (expert, column, start))


class _LeftBlock(NamedTuple):
    """A block of a band's quantized rows, `row_bytes` apart, and their consecutive scales."""

    rows: int
    row_bytes: int
    scales: int


@inline_function
def _locate_left(
    scratch: int, layout: ProductLayout, row_count: int, pair: int, start: int
) -> _LeftBlock:
    padded_count = round_up(row_count, _ROW_UNIT)
    offset = pair * layout.column_bytes + start + start // MAX_BLOCK_LENGTH * HEADER_BYTES
    rows = scratch + _LEFT + offset * padded_count
    row_bytes = blocks.get_padded_length(_get_block_length(layout, start))
    return _LeftBlock(rows, row_bytes, rows + padded_count * row_bytes)


@unspecialized_function
def _quantize_left(
    scratch: int, layout: ProductLayout, left: Int64Matrix, entries: Int32Matrix, pair: int
) -> None:
    system.prevent_inlining()
    is_narrow = get_element_bytes(left) == 2
    for index in range(len(entries)):
        for start in range(0, layout.sum_length, MAX_BLOCK_LENGTH):
            length = _get_block_length(layout, start)
            prefetch_entry(left, entries, index + _PREFETCH_ROWS, range(start, start + length))
            block = _locate_left(scratch, layout, len(entries), pair, start)
            source = get_entry_address(left, entries, index, start)
            target = block.rows + index * block.row_bytes
            scale = blocks.quantize_row(target, source, length, is_narrow, scratch + _BUFFER)
            simd.store(block.scales + 4 * index, scale)


@inline_function
def list_tile_rows(first: int, stride: int) -> tuple[int, ...]:
    """Return the addresses of the left rows of a tile."""
    return (
        first,
        first + stride,
        first + 2 * stride,
        first + 3 * stride,
        first + 4 * stride,
        first + 5 * stride,
    )


class _Step(NamedTuple):
    """The product of a band and one block of a panel, and the address of the block after it."""

    left: _LeftBlock
    right: int
    next_right: int
    length: int
    sums: int
    is_resumed: bool
    row_words: int
    output_terms: int


@inline_function
def _write_tile(
    step: _Step, output: Int64Matrix, entries: Int32Matrix, row: int, columns: range
) -> None:
    """Write the first tile of `step.sums` to the entries from `row` on, and sum its terms."""
    terms = simd.broadcast(np.int64, 0)
    for index in range(row, min(row + TILE_ROWS, len(entries))):
        target = get_entry_address(output, entries, index, columns.start), get_element_bytes(output)
        word = entries[index, ROW] * step.row_words
        word += get_slot_offset(output, entries, index, columns.start) >> 2
        source = step.sums + (index - row) * PANEL_ROW_BYTES
        terms += write_row(target, source, len(columns), word, step.output_terms)
    add_terms(step.output_terms, terms)


@unspecialized_function
def _run_step(
    step: _Step, output: Int64Matrix, entries: Int32Matrix, columns: range, addends: int
) -> None:
    """Update each tile of `step.sums`. Write `columns`, if any, plus the tiles at `addends`."""
    system.prevent_inlining()
    word_count = (step.length + 3) >> 2
    iteration_count = -(-word_count // int8.ITERATION_WORDS)
    tile_count = -(-len(entries) // TILE_ROWS)
    block_bytes = TILE_COLUMNS * (MAX_BLOCK_LENGTH + HEADER_BYTES)
    advance = min(128, -(-block_bytes // (tile_count * iteration_count)))
    next_right = step.next_right
    for row in range(0, len(entries), TILE_ROWS):
        for index in range(row, row + TILE_ROWS * (len(columns) > 0)):
            prefetch_entry(output, entries, index, columns)
        rows = list_tile_rows(step.left.rows + row * step.left.row_bytes, step.left.row_bytes)
        prefetches = next_right, advance, next_right + (advance >> 1), advance
        next_right += advance * iteration_count
        tile = int8.multiply_block(rows, step.right, word_count, prefetches)
        scales = load_row_scales(step.left.scales + 4 * row)
        offset = row // TILE_ROWS * TILE_BYTES
        if step.is_resumed:
            tile = int8.add_scaled_tile(tile, scales, step.sums + offset)
        else:
            tile = int8.scale_tile(tile, scales)
        if addends:
            tile = tiles.add_tile(addends + offset, tile)
        if len(columns):
            offset = 0  # The first tile's sums are no longer needed, and stay in the L1 cache.
        tiles.store_tile(step.sums + offset, PANEL_ROW_BYTES, tile)
        if len(columns):
            _write_tile(step, output, entries, row, columns)


@kernel
def _multiply_band(
    item: int,
    scratch: int,
    all_entries: Int32Matrix,
    items: Int64Matrix,
    output: Int64Matrix,
    checksums: Int64Matrix,
    row_words: int,
    pair_count: int,
    first_left: Int64Matrix,
    first_weights: FloatMatrix,
    first_prepared: UInt8Array,
    last_left: Int64Matrix,
    last_weights: FloatMatrix,
    last_prepared: UInt8Array,
    sums_hidden: bool,
    sum_length: int,
    column_count: int,
    column_bytes: int,
    expert_bytes: int,
    first_byte: int,
) -> None:
    expert, entries, first_column, stop_column = get_item(items, all_entries, item)
    if not len(entries):
        return
    layout = ProductLayout(sum_length, column_count, column_bytes, expert_bytes, first_byte)
    copies = simd.get_address(first_prepared), simd.get_address(last_prepared)
    for pair in range(pair_count):
        _quantize_left(scratch, layout, last_left if pair else first_left, entries, pair)
    terms = scratch + _OUTPUT_TERMS
    simd.store(terms, simd.broadcast(np.int64, 0))
    for column in range(first_column, stop_column, TILE_COLUMNS):
        stop = min(column + TILE_COLUMNS, stop_column)
        for pair in range(pair_count):
            for start in range(0, sum_length, MAX_BLOCK_LENGTH):
                length = _get_block_length(layout, start)
                is_pair_end = start + length == sum_length
                is_end = is_pair_end and pair == pair_count - 1
                right = next_right = scratch + _BLOCK
                if len(first_prepared):
                    right = _locate_block(copies[pair], layout, expert, column, start)
                    next_copy = copies[(pair + is_pair_end) % pair_count]
                    position = column + TILE_COLUMNS * is_end, (start + length) % sum_length
                    next_right = _locate_block(next_copy, layout, expert, *position)
                else:
                    weights = last_weights if pair else first_weights
                    block = expert, column, start
                    _quantize_block(scratch, right, weights, sums_hidden, layout, block)
                left = _locate_left(scratch, layout, len(entries), pair, start)
                sums = scratch + _SUMS + pair * _SUM_BYTES
                step = _Step(left, right, next_right, length, sums, start > 0, row_words, terms)
                addends = scratch + _SUMS if is_end and pair else 0
                _run_step(step, output, entries, range(column, stop if is_end else column), addends)
    add_output_checksum(checksums, scratch, simd.sum_lanes(simd.load(np.int64, terms)))
