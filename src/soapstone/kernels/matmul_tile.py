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
def _prefetch_listed(cursor: int, end: int) -> int:
    """Prefetch two addresses of the list and return the next cursor."""
    simd.prefetch(simd.load_scalar(np.int64, cursor))
    simd.prefetch(simd.load_scalar(np.int64, cursor + 8))
    return min(cursor + 16, end)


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
        right = panel + steps[index, WORD_START] * PANEL_ROW_BYTES
        stop = words + 4 * steps[index, WORD_COUNT]
        if bfloat16 and HAS_BFLOAT16_PAIRS:
            while words + 16 <= stop:
                cursor = _prefetch_listed(_prefetch_listed(cursor, list_end), list_end)
                tile = tiles.update_tile(tile, words, left_stride, right, 4, True)
                words, right = words + 16, right + 4 * PANEL_ROW_BYTES
            while words < stop:
                tile = tiles.update_tile(tile, words, left_stride, right, 1, True)
                words, right = words + 4, right + PANEL_ROW_BYTES
        else:
            while words + 16 <= stop:
                cursor = _prefetch_listed(cursor, list_end)
                tile = tiles.update_tile(tile, words, left_stride, right, 4, False)
                words, right = words + 16, right + 4 * PANEL_ROW_BYTES
            while words < stop:
                tile = tiles.update_tile(tile, words, left_stride, right, 1, False)
                words, right = words + 4, right + PANEL_ROW_BYTES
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
