"""The product of one band of rows and one panel of columns, merged up the sum tree."""

from typing import NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.int8.layout import (
    LEFT_HEADER_BYTES,
    LEVEL,
    LINE_TERMS,
    MERGE_COUNT,
    PADDED_LENGTH,
    POSITION,
    RIGHT_HEADER_BYTES,
)
from soapstone.kernels.int8.partition import MAX_RUN_BYTES
from soapstone.kernels.int8.quantization import PANEL_ROW_BYTES
from soapstone.kernels.int8.wide_rows import multiply_wide_row
from soapstone.kernels.jit.compiler import (
    Int64Matrix,
    inline_function,
    native_function,
)
from soapstone.kernels.simd import system
from soapstone.kernels.simd.bfloat16 import HAS_BFLOAT16_PAIRS
from soapstone.kernels.simd.int8 import TILE_ROWS
from soapstone.kernels.simd.packed_tile import multiply_pair_tile, multiply_tile
from soapstone.kernels.simd.tile import TILE_COLUMNS, add_tile, store_bfloat16_tile, store_tile

_TILE_BYTES = TILE_ROWS * PANEL_ROW_BYTES


class Band(NamedTuple):
    """The rows of an item. Its quantized wide rows follow the `tile_count` tiles of all rows."""

    first_row: int
    row_count: int
    tile_count: int
    first_wide_index: int
    wide_count: int
    left_row_count: int


class Stack(NamedTuple):
    """The partial sums of a band and a panel. Each level has its tiles, then its wide rows.

    `run_sums` has room for one tile of each level.
    """

    shared: int
    local: int
    shared_depth: int
    level_bytes: int
    run_sums: int


class Output(NamedTuple):
    """Where the first `tile_count` complete tiles of a band go. The others stay on the stack."""

    address: int
    element_bytes: int
    stride: int
    tile_count: int


@inline_function
def get_level(stack: Stack, level: int) -> int:
    """Return the address of one level of `stack`."""
    return (stack.shared if level < stack.shared_depth else stack.local) + level * stack.level_bytes


@inline_function
def get_left_row(left: int, length: int, row: int) -> int:
    """Return the address of `row` in the left blocks at `left`, which have `length` terms."""
    return left + (row & -TILE_ROWS) * (LEFT_HEADER_BYTES + length) + LINE_TERMS * (row & 3)


@inline_function
def _find_run_stop(blocks: Int64Matrix, first: int) -> int:
    """Return the end of the longest run from block `first` on whose products merge to one sum."""
    level = blocks[first, LEVEL] + blocks[first, MERGE_COUNT]
    limit = blocks[first, POSITION] + MAX_RUN_BYTES
    stop = first + 1
    for index in range(first + 1, len(blocks)):
        end = blocks[index, POSITION] + blocks[index, PADDED_LENGTH]
        if end > limit or blocks[index - 1, LEVEL] < level:
            break
        if blocks[index, LEVEL] <= level:
            stop = index + 1
    return stop


@native_function
def _multiply_run(
    output: Output,
    left: int,
    right: int,
    run: Int64Matrix,
    band: Band,
    stack: Stack,
    is_paired: bool,
) -> None:
    system.prevent_inlining()
    address, element_bytes, stride, output_tile_count = output
    last = len(run) - 1
    first_level = run[0, LEVEL] + run[0, MERGE_COUNT]
    run_bytes = run[last, POSITION] + run[last, PADDED_LENGTH] - run[0, POSITION]
    upcoming = right + TILE_COLUMNS * (RIGHT_HEADER_BYTES * len(run) + run_bytes)
    upcoming_step = min(20 * TILE_COLUMNS // band.tile_count + 1, 64)
    for index in range(band.tile_count):
        if index < output_tile_count:
            for row in range(TILE_ROWS):
                for offset in range(0, element_bytes * TILE_COLUMNS, 64):
                    simd.prefetch_for_write(address + row * stride + offset)
        left_block = left
        right_block = right
        for block in range(len(run)):
            length = run[block, PADDED_LENGTH]
            level = run[block, LEVEL]
            rows = left_block + index * TILE_ROWS * (LEFT_HEADER_BYTES + length)
            if HAS_BFLOAT16_PAIRS and is_paired:
                tile = multiply_pair_tile(rows, right_block, length, upcoming, upcoming_step)
            else:
                tile = multiply_tile(rows, right_block, length, upcoming, upcoming_step)
            merged_level = level + run[block, MERGE_COUNT]
            while merged_level > level:
                merged_level -= 1
                sums = stack.run_sums + merged_level * _TILE_BYTES
                if merged_level < first_level:
                    sums = get_level(stack, merged_level) + index * _TILE_BYTES
                tile = add_tile(sums, tile)
            if block < last:
                store_tile(stack.run_sums + level * _TILE_BYTES, PANEL_ROW_BYTES, tile)
            elif index >= output_tile_count:
                store_tile(get_level(stack, level) + index * _TILE_BYTES, PANEL_ROW_BYTES, tile)
            elif element_bytes == 4:
                store_tile(address, stride, tile)
            else:
                store_bfloat16_tile(address, stride, tile)
            left_block += band.left_row_count * (LEFT_HEADER_BYTES + length)
            right_block += TILE_COLUMNS * (RIGHT_HEADER_BYTES + length)
            upcoming += upcoming_step * (length >> 4)
        address += TILE_ROWS * stride


@inline_function
def multiply_panel(
    output: Output,
    left: int,
    right: tuple[int, int],
    blocks: Int64Matrix,
    band: Band,
    stack: Stack,
    is_paired: bool,
) -> None:
    """Multiply and merge consecutive `blocks` of a band and a panel.

    `right` has the addresses of the first block's words and remainders.
    """
    words, remainders = right
    first = 0
    while first < len(blocks):
        stop = _find_run_stop(blocks, first)
        tile_count = output.tile_count * (stop == len(blocks))
        target = Output(output.address, output.element_bytes, output.stride, tile_count)
        _multiply_run(target, left, words, blocks[first:stop], band, stack, is_paired)
        for index in range(first, stop):
            length = blocks[index, PADDED_LENGTH]
            if band.wide_count:
                block = length, blocks[index, LEVEL], blocks[index, MERGE_COUNT]
                _multiply_wide_rows(left, words, remainders, block, band, stack)
            left += band.left_row_count * (LEFT_HEADER_BYTES + length)
            words += TILE_COLUMNS * (RIGHT_HEADER_BYTES + length)
            remainders += TILE_COLUMNS // 2 * length
        first = stop


@native_function
def _multiply_wide_rows(
    left: int, right: int, remainders: int, block: tuple[int, int, int], band: Band, stack: Stack
) -> None:
    system.prevent_inlining()
    length, level, merge_count = block
    for index in range(band.wide_count):
        row = get_left_row(left, length, TILE_ROWS * band.tile_count + 2 * index)
        for offset in range(0, PANEL_ROW_BYTES, 64):
            values = multiply_wide_row(row, right + offset, remainders + offset, length)
            position = band.tile_count * _TILE_BYTES + index * PANEL_ROW_BYTES + offset
            for merged_level in range(level + merge_count - 1, level - 1, -1):
                values += simd.load(np.float32, get_level(stack, merged_level) + position)
            simd.store(get_level(stack, level) + position, values)
