"""The one kernel behind all matrix products: packing, the register tile, the stack and epilogues.

A work item is a rectangle of the output. For each block of its columns and each group of steps, it
packs the right operand into the L2 cache and sweeps strips of the left operand over it. While a
tile multiplies, it prefetches a queue of addresses: its own output and its share of the next
operands to be packed.
"""

from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels import matmul_schedule as layout
from soapstone.kernels import simd
from soapstone.kernels.compiler import (
    Float32Matrix,
    Int64Array,
    Int64Matrix,
    inline_function,
    native_function,
)
from soapstone.kernels.matmul_schedule import (
    DESTINATION,
    IS_RESUMED,
    LEVEL,
    LOCAL_LEVEL,
    MERGE_COUNT,
    START,
    STOP,
    STRIP_ROWS,
    WORD_COUNT,
    WORD_START,
)
from soapstone.kernels.pool import kernel
from soapstone.kernels.simd import tile as tiles
from soapstone.kernels.simd.tile import HAS_BFLOAT16_PAIRS, TILE_BYTES, TILE_COLUMNS, TILE_ROWS

_PANEL_ROW_BYTES = 4 * TILE_COLUMNS
_PACKED_LEFT_STRIDE = 4 * (layout.MAX_GROUP_WORDS + 16)


class _Operand(NamedTuple):
    """A float32 matrix indexed by an output index and the summed index, with strides in bytes."""

    address: int
    stride: int
    is_sum_contiguous: bool


class _Region(NamedTuple):
    """Rows of memory: of an operand to prefetch, or of the output."""

    address: int
    stride: int
    row_count: int
    row_bytes: int


@inline_function
def _get_region(operand: _Operand, index: int, count: int, start: int, stop: int) -> _Region:
    """Return the memory of `count` output indices from `index`, and summed indices start..stop."""
    address, stride, is_sum_contiguous = operand
    if is_sum_contiguous:
        return _Region(address + index * stride + 4 * start, stride, count, 4 * (stop - start))
    return _Region(address + start * stride + 4 * index, stride, stop - start, 4 * count)


@native_function
def _pack_region(target: int, size: int, region: _Region, operand: _Operand, flags: Any) -> None:
    """Pack one step of the right operand into panels of `size` bytes, or of the left into rows."""
    is_right, bfloat16 = flags
    is_contiguous = operand.is_sum_contiguous
    shift = 1 if bfloat16 and HAS_BFLOAT16_PAIRS else 0
    stride, column_count = region.stride, region.row_bytes // 4
    pitch = _PANEL_ROW_BYTES if is_right else size
    for row in range(0, region.row_count, 16 if is_contiguous else 16 << shift):
        for column in range(0, column_count, 16 << shift if is_contiguous else 16):
            index, word = (row, column >> shift) if is_contiguous else (column, row >> shift)
            if is_right:
                offset = index // TILE_COLUMNS * size + word * pitch + 4 * (index % TILE_COLUMNS)
            else:
                offset = index * pitch + 4 * word
            block, source = target + offset, region.address + row * stride + 4 * column
            rows, columns = region.row_count - row, column_count - column
            transpose = is_contiguous == is_right
            if not bfloat16 and transpose:
                tiles.pack_block(block, pitch, source, stride, rows, columns, True, True, False)
            elif not bfloat16:
                tiles.pack_block(block, pitch, source, stride, rows, columns, True, False, False)
            elif is_contiguous and transpose:
                tiles.pack_block(block, pitch, source, stride, rows, columns, True, True, True)
            elif is_contiguous:
                tiles.pack_block(block, pitch, source, stride, rows, columns, True, False, True)
            elif transpose:
                tiles.pack_block(block, pitch, source, stride, rows, columns, False, True, True)
            else:
                tiles.pack_block(block, pitch, source, stride, rows, columns, False, False, True)


@inline_function
def _enqueue_rows(end: int, limit: int, region: _Region, first_row: int, row_count: int) -> int:
    """Append the cache lines of some rows of `region` to the queue; return its new end."""
    offsets = simd.get_lane_indices(np.int64) * 64
    for row in range(first_row, min(first_row + row_count, region.row_count)):
        address = region.address + row * region.stride
        line, stop = address & -64, address + region.row_bytes
        while line < stop and end < limit:
            simd.store(end, offsets + line)
            end += 8 * min(16, (stop - line + 63) >> 6)
            line += 1024
    return end


@inline_function
def _prefetch_queued(cursor: int, end: int) -> int:
    """Prefetch two addresses of the queue and return the next cursor."""
    simd.prefetch(simd.load_scalar(np.int64, cursor))
    simd.prefetch(simd.load_scalar(np.int64, cursor + 8))
    return min(cursor + 16, end)


@inline_function
def _write_output(output: _Region, source: int, accumulate: bool, limit: float) -> bool:
    """Copy a stored tile to the output, or add it in fixed point; return the overflow flag."""
    is_flagged = False
    column_count = output.row_bytes >> (3 if accumulate else 2)
    for row in range(output.row_count):
        address = output.address + row * output.stride
        for column in range(0, TILE_COLUMNS, 16):
            values = simd.load(np.float32, source + row * _PANEL_ROW_BYTES + 4 * column)
            count = column_count - column
            if accumulate:
                is_flagged |= simd.accumulate_fixed_point(
                    address + 8 * column, values, limit, count
                )
            else:
                simd.store_masked(address + 4 * column, values, count)
    return is_flagged


@inline_function
def _run_steps(
    scratch: int,
    steps: Any,
    left: Any,
    panel: int,
    block_stack: int,
    output: _Region,
    queue_end: int,
    options: Any,
) -> bool:
    """Run one group's steps for one tile of the output."""
    left_address, left_stride, is_left_packed = left
    accumulate, limit, bfloat16 = options
    local_stack, cursor = scratch + layout.LOCAL_STACK, scratch + layout.PREFETCH_QUEUE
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
        right = panel + steps[index, WORD_START] * _PANEL_ROW_BYTES
        stop = words + 4 * steps[index, WORD_COUNT]
        if bfloat16 and HAS_BFLOAT16_PAIRS:
            while words + 16 <= stop:
                cursor = _prefetch_queued(_prefetch_queued(cursor, queue_end), queue_end)
                tile = tiles.update_tile(tile, words, left_stride, right, 4, True)
                words, right = words + 16, right + 4 * _PANEL_ROW_BYTES
            while words < stop:
                tile = tiles.update_tile(tile, words, left_stride, right, 1, True)
                words, right = words + 4, right + _PANEL_ROW_BYTES
        else:
            while words + 16 <= stop:
                cursor = _prefetch_queued(cursor, queue_end)
                tile = tiles.update_tile(tile, words, left_stride, right, 4, False)
                words, right = words + 16, right + 4 * _PANEL_ROW_BYTES
            while words < stop:
                tile = tiles.update_tile(tile, words, left_stride, right, 1, False)
                words, right = words + 4, right + _PANEL_ROW_BYTES
        while top > level:
            top -= 1
            stack = block_stack if top < local_level else local_stack
            tile = tiles.add_tile(stack + top * TILE_BYTES, tile)
        destination = steps[index, DESTINATION]
        stack = block_stack if destination == layout.TO_BLOCK_STACK else local_stack
        is_whole = output.row_count == TILE_ROWS and output.row_bytes == _PANEL_ROW_BYTES
        if destination == layout.TO_OUTPUT and is_whole and not accumulate:
            tiles.store_tile(output.address, output.stride, tile)
        else:
            tiles.store_tile(stack + level * TILE_BYTES, _PANEL_ROW_BYTES, tile)
            if destination == layout.TO_OUTPUT:
                is_flagged |= _write_output(output, stack + level * TILE_BYTES, accumulate, limit)
    return is_flagged


@inline_function
def _pack_group(
    target: int, size: int, operand: _Operand, index: int, count: int, steps: Any, flags: Any
) -> None:
    word_bytes = _PANEL_ROW_BYTES if flags[0] else 4
    for step in range(len(steps)):
        region = _get_region(operand, index, count, steps[step, START], steps[step, STOP])
        _pack_region(target + word_bytes * steps[step, WORD_START], size, region, operand, flags)


@inline_function
def _get_part(count: int, unit: int, part: int, part_count: int) -> tuple[int, int]:
    """Return the bounds of one of `part_count` near-equal parts, cut at multiples of `unit`."""
    unit_count = (count + unit - 1) // unit
    stop = unit_count * (part + 1) // part_count * unit
    return unit_count * part // part_count * unit, min(stop, count)


@kernel
def multiply_item(
    item: int,
    scratch: int,
    output_address: int,
    output_stride: int,
    row_count: int,
    column_count: int,
    left_matrix: Float32Matrix,
    right_matrix: Float32Matrix,
    transpose_right: bool,
    accumulate: bool,
    limit: float,
    bfloat16: bool,
    all_steps: Int64Matrix,
    groups: Int64Array,
    group_words: int,
    stack_depth: int,
    row_parts: int,
    column_parts: int,
    block_panels: int,
) -> bool:
    """Compute one rectangle of the output. With `accumulate`, the left operand is transposed."""
    left = _Operand(simd.get_address(left_matrix), left_matrix.strides[0], not accumulate)
    right = _Operand(simd.get_address(right_matrix), right_matrix.strides[0], transpose_right)
    first_row, last_row = _get_part(row_count, TILE_ROWS, item % row_parts, row_parts)
    first_column, last_column = _get_part(
        column_count, TILE_COLUMNS, item // row_parts, column_parts
    )
    item_width = last_column - first_column
    block_count = -(-item_width // (block_panels * TILE_COLUMNS))
    element_bytes = 8 if accumulate else 4
    panel_bytes = group_words * _PANEL_ROW_BYTES
    group_count = len(groups) - 1
    queue = scratch + layout.PREFETCH_QUEUE
    queue_limit = queue + layout.PREFETCH_QUEUE_BYTES
    is_flagged = False
    for index in range(block_count * group_count):
        block, group = divmod(index, group_count)
        steps = all_steps[groups[group] : groups[group + 1]]
        start, stop = _get_part(item_width, TILE_COLUMNS, block, block_count)
        column, width = first_column + start, stop - start
        _pack_group(scratch, panel_bytes, right, column, width, steps, (True, bfloat16))

        next_block, next_group = divmod(index + 1, group_count)
        next_start = all_steps[groups[next_group], START]
        next_stop = all_steps[groups[next_group + 1] - 1, STOP]
        start, stop = _get_part(item_width, TILE_COLUMNS, next_block, block_count)
        count = max(stop - start, 0)
        next_right = _get_region(right, first_column + start, count, next_start, next_stop)
        panel_count = -(-width // TILE_COLUMNS)
        tile_count = panel_count * -(-(last_row - first_row) // TILE_ROWS)
        right_share = -(-next_right.row_count // tile_count)
        stack_start, stack_stop = stack_depth, 0
        for step in range(len(steps)):
            level = steps[step, LEVEL]
            stack_start = min(stack_start, level)
            stack_stop = max(
                stack_stop, steps[step, LOCAL_LEVEL] * (level < steps[step, LOCAL_LEVEL])
            )
            if steps[step, DESTINATION] == layout.TO_BLOCK_STACK:
                stack_stop = max(stack_stop, level + 1)
        has_output = accumulate or group == group_count - 1
        tile_index = 0
        for strip in range(first_row, last_row, STRIP_ROWS):
            strip_rows = min(STRIP_ROWS, last_row - strip)
            is_left_packed = accumulate or bfloat16 or strip_rows % TILE_ROWS != 0
            if is_left_packed:
                strip_address, left_stride = scratch + layout.PACKED_LEFT, _PACKED_LEFT_STRIDE
                flags = (False, bfloat16)
                _pack_group(strip_address, left_stride, left, strip, strip_rows, steps, flags)
            else:
                strip_address, left_stride = left.address + strip * left.stride, left.stride
            if strip + STRIP_ROWS < last_row:
                count = min(STRIP_ROWS, last_row - strip - STRIP_ROWS)
                start, stop = steps[0, START], steps[len(steps) - 1, STOP]
                next_left = _get_region(left, strip + STRIP_ROWS, count, start, stop)
            else:
                count = min(STRIP_ROWS, last_row - first_row)
                next_left = _get_region(left, first_row, count, next_start, next_stop)
            left_share = -(-next_left.row_count // (panel_count * -(-strip_rows // TILE_ROWS)))
            left_row = 0
            for row in range(0, strip_rows, TILE_ROWS):
                for panel in range(panel_count):
                    output = _Region(
                        output_address
                        + (strip + row) * output_stride
                        + (column + panel * TILE_COLUMNS) * element_bytes,
                        output_stride,
                        min(TILE_ROWS, strip_rows - row),
                        min(TILE_COLUMNS, width - panel * TILE_COLUMNS) * element_bytes,
                    )
                    tile_slot = (strip + row - first_row) // TILE_ROWS * panel_count + panel
                    stack = scratch + layout.BLOCK_STACK + tile_slot * stack_depth * TILE_BYTES
                    stack_bytes = (stack_stop - stack_start) * TILE_BYTES
                    used = _Region(stack + stack_start * TILE_BYTES, 0, 1, stack_bytes)
                    end = _enqueue_rows(queue, queue_limit, used, 0, 1)
                    end = _enqueue_rows(end, queue_limit, output, 0, TILE_ROWS * has_output)
                    end = _enqueue_rows(end, queue_limit, next_left, left_row, left_share)
                    end = _enqueue_rows(
                        end, queue_limit, next_right, tile_index * right_share, right_share
                    )
                    simd.store(end, simd.broadcast(np.int64, queue))
                    is_flagged |= _run_steps(
                        scratch,
                        steps,
                        (strip_address + row * left_stride, left_stride, is_left_packed),
                        scratch + panel * panel_bytes,
                        stack,
                        output,
                        end,
                        (accumulate, limit, bfloat16),
                    )
                    left_row += left_share
                    tile_index += 1
    return is_flagged
