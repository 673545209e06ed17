"""One register tile of a matrix product: its FMA chains, its stack and its epilogues."""

from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.compiler import inline_function, native_function
from soapstone.kernels.matmul_packing import PANEL_ROW_BYTES, Region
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
from soapstone.kernels.simd.tile import HAS_BFLOAT16_PAIRS, TILE_BYTES, TILE_COLUMNS, TILE_ROWS


@inline_function
def _run_chain(
    tile: Any, operands: Any, word_count: int, prefetch_list: Any, bfloat16: bool
) -> tuple[Any, int]:
    """Add `word_count` outer products to `tile`; return it and the prefetch list's new cursor."""
    left, left_stride, right = operands
    cursor, list_end = prefetch_list
    stop = left + 4 * word_count
    while left + 16 <= stop:
        simd.prefetch(simd.load_scalar(np.int64, cursor))
        simd.prefetch(simd.load_scalar(np.int64, cursor + 8))
        cursor = min(cursor + 16, list_end)
        tile = tiles.update_tile(tile, left, left_stride, right, 4, bfloat16)
        left, right = left + 16, right + 4 * PANEL_ROW_BYTES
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


@native_function
def multiply_tile(
    scratch: int,
    steps: Any,
    left: Any,
    panel: int,
    block_stack: int,
    output: Region,
    list_end: int,
    options: Any,
) -> bool:
    """Run one group's steps for one tile of the output."""
    system.prevent_inlining()
    left_address, left_stride, is_left_packed = left
    accumulate, limit, bfloat16 = options
    local_stack, cursor = scratch + LOCAL_STACK, scratch + PREFETCH_LIST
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
        if bfloat16 and HAS_BFLOAT16_PAIRS:
            tile, cursor = _run_chain(tile, operands, word_count, (cursor, list_end), True)
        else:
            tile, cursor = _run_chain(tile, operands, word_count, (cursor, list_end), False)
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
    return is_flagged
