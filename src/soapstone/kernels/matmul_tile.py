"""A row of register tiles of a matrix product: FMA chains, stacks, prefetches and epilogues."""

from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.compiler import inline_function, native_function
from soapstone.kernels.matmul_packing import PANEL_ROW_BYTES, Region, prefetch_output
from soapstone.kernels.matmul_partition import LOCAL_STACK, PREFETCH_LIST
from soapstone.kernels.matmul_schedule import (
    DESTINATION,
    IS_RESUMED,
    LEVEL,
    LOCAL_LEVEL,
    MERGE_COUNT,
    START,
    TO_BLOCK_STACK,
    TO_OUTPUT,
    WORD_COUNT,
    WORD_START,
)
from soapstone.kernels.simd import system
from soapstone.kernels.simd import tile as tiles
from soapstone.kernels.simd.bfloat16 import HAS_BFLOAT16_PAIRS
from soapstone.kernels.simd.tile import TILE_BYTES, TILE_COLUMNS, TILE_ROWS

_ITERATION_WORDS = 4 if tiles.HAS_WIDE_VECTORS else 8
"""The words of one iteration of the inner loop, which takes 48 cycles either way."""

_FRACTION_BITS = 8
"""A cursor is an address in the prefetch list, in fixed point. It advances every iteration."""


@inline_function
def _run_chain(
    tile: Any, operands: Any, word_count: int, prefetch_list: Any, bfloat16: bool
) -> tuple[Any, int]:
    """Add `word_count` outer products to `tile`; return it and the prefetch list's new cursor."""
    left, left_stride, right = operands
    cursor, increment, last_cursor = prefetch_list
    stop = left + 4 * word_count
    for _ in range(word_count // _ITERATION_WORDS):
        entry = (cursor >> _FRACTION_BITS) & -8
        simd.prefetch(simd.load_scalar(np.int64, entry))
        simd.prefetch(simd.load_scalar(np.int64, entry + 8))
        cursor = min(cursor + increment, last_cursor)
        tile = tiles.update_tile(tile, left, left_stride, right, _ITERATION_WORDS, bfloat16)
        left, right = left + 4 * _ITERATION_WORDS, right + _ITERATION_WORDS * PANEL_ROW_BYTES
    while left < stop:
        tile = tiles.update_tile(tile, left, left_stride, right, 1, bfloat16)
        left, right = left + 4, right + PANEL_ROW_BYTES
    return tile, cursor


@inline_function
def _write_output(output: Region, source: int, accumulate: bool, limit: float) -> bool:
    """Copy a stored tile to the output, or add it in fixed point; return the overflow flag."""
    is_flagged = False
    column_count = output.row_bytes >> (3 if accumulate else 2)
    for row in range(output.row_count):
        address = output.address + row * output.stride
        for column in range(0, TILE_COLUMNS, 16):
            values = simd.load(np.float32, source + row * PANEL_ROW_BYTES + 4 * column)
            count = column_count - column
            if accumulate:
                is_flagged |= simd.accumulate_fixed_point(
                    address + 8 * column, values, limit, count
                )
            else:
                simd.store_masked(address + 4 * column, values, count)
    return is_flagged


@inline_function
def _multiply_tile(
    local_stack: int,
    steps: Any,
    left: Any,
    panel: int,
    block_stack: int,
    output: Region,
    prefetch_list: Any,
    options: Any,
) -> tuple[bool, int]:
    """Run one group's steps for one tile; return the overflow flag and the new cursor."""
    left_address, left_stride, is_left_packed = left
    accumulate, limit, bfloat16 = options
    cursor, increment, last_cursor = prefetch_list
    is_whole = output.row_count == TILE_ROWS and output.row_bytes == PANEL_ROW_BYTES << accumulate
    is_flagged = False
    for index in range(len(steps)):
        level, local_level = steps[index, LEVEL], steps[index, LOCAL_LEVEL]
        top = level + steps[index, MERGE_COUNT]
        if steps[index, IS_RESUMED]:
            stack = block_stack if top < local_level else local_stack
            tile = tiles.load_tile(stack + top * TILE_BYTES)
        else:
            tile = tiles.get_zero_tile()
        words = left_address + 4 * steps[index, WORD_START if is_left_packed else START]
        operands = words, left_stride, panel + steps[index, WORD_START] * PANEL_ROW_BYTES
        word_count = steps[index, WORD_COUNT]
        prefetch_list = cursor, increment, last_cursor
        if bfloat16 and HAS_BFLOAT16_PAIRS:
            tile, cursor = _run_chain(tile, operands, word_count, prefetch_list, True)
        else:
            tile, cursor = _run_chain(tile, operands, word_count, prefetch_list, False)
        while top > level:
            top -= 1
            stack = block_stack if top < local_level else local_stack
            tile = tiles.add_tile(stack + top * TILE_BYTES, tile)
        destination = steps[index, DESTINATION]
        stack = block_stack if destination == TO_BLOCK_STACK else local_stack
        if destination == TO_OUTPUT and is_whole and accumulate:
            is_flagged |= tiles.accumulate_tile(output.address, output.stride, tile, limit)
        elif destination == TO_OUTPUT and is_whole:
            tiles.store_tile(output.address, output.stride, tile)
        else:
            tiles.store_tile(stack + level * TILE_BYTES, PANEL_ROW_BYTES, tile)
            if destination == TO_OUTPUT:
                is_flagged |= _write_output(output, stack + level * TILE_BYTES, accumulate, limit)
    return is_flagged, cursor


@native_function
def multiply_tile_row(
    scratch: int,
    steps: Any,
    left: Any,
    panels: Region,
    stacks: Region,
    output: Region,
    has_output: bool,
    list_end: int,
    options: Any,
) -> bool:
    """Run one group's steps for adjacent tiles, each with one row of `panels` and of `stacks`.

    The prefetch list is spread over the first 3/4 of the time, at up to 2 lines per iteration.
    """
    system.prevent_inlining()
    list_start, last_step = scratch + PREFETCH_LIST, len(steps) - 1
    word_count = panels.row_count * (steps[last_step, WORD_START] + steps[last_step, WORD_COUNT])
    iteration_count = 3 * word_count // (4 * _ITERATION_WORDS) + 1
    increment = ((list_end - list_start) << _FRACTION_BITS) // iteration_count
    increment = min(increment, 16 << _FRACTION_BITS)
    cursor, row_bytes = list_start << _FRACTION_BITS, PANEL_ROW_BYTES << options[0]
    is_flagged = False
    for index in range(panels.row_count):
        offset = index * row_bytes
        tile_bytes = min(row_bytes, output.row_bytes - offset)
        tile_output = Region(output.address + offset, output.stride, output.row_count, tile_bytes)
        if has_output:
            prefetch_output(tile_output)
        flag, cursor = _multiply_tile(
            scratch + LOCAL_STACK,
            steps,
            left,
            panels.address + index * panels.stride,
            stacks.address + index * stacks.stride,
            tile_output,
            (cursor, increment, list_end << _FRACTION_BITS),
            options,
        )
        is_flagged |= flag
    return is_flagged
