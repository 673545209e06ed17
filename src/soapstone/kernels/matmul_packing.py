"""Prefetching and packing of the operands of a matrix product, a few source rows at a time."""

from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.compiler import inline_function, native_function
from soapstone.kernels.matmul_partition import PACKED_LEFT_STRIDE
from soapstone.kernels.matmul_schedule import START, STOP, WORD_START
from soapstone.kernels.simd import system
from soapstone.kernels.simd.bfloat16 import HAS_BFLOAT16_PAIRS
from soapstone.kernels.simd.tile import TILE_COLUMNS, pack_block

PANEL_ROW_BYTES = 4 * TILE_COLUMNS


class Region(NamedTuple):
    """Rows of memory, `stride` bytes apart."""

    address: int
    stride: int
    row_count: int
    row_bytes: int


class Operand(NamedTuple):
    """A float32 matrix with a summed and a free index, and how it is packed.

    The right operand is packed into panels of `TILE_COLUMNS` free indices, `panel_bytes` apart,
    with a row per word. The left operand is packed with a row of words per free index.
    """

    address: int
    stride: int
    is_sum_contiguous: bool
    is_right: bool
    bfloat16: bool
    panel_bytes: int
    edge_buffer: int


class Block(NamedTuple):
    """The part of an operand that the steps `first_step`..`stop_step` multiply."""

    region: Region
    first_step: int
    stop_step: int


@inline_function
def get_region(operand: Operand, index: int, count: int, start: int, stop: int) -> Region:
    """Return the memory of `count` free indices from `index` and the summed indices start..stop."""
    address, stride = operand.address, operand.stride
    if operand.is_sum_contiguous:
        return Region(address + index * stride + 4 * start, stride, count, 4 * (stop - start))
    return Region(address + start * stride + 4 * index, stride, stop - start, 4 * count)


@inline_function
def _pad_block(buffer: int, source: int, stride: int, row_count: int, column_count: int) -> None:
    """Copy an incomplete block to 32 x 32 values at `buffer`, padded with zeros."""
    for offset in range(0, 32 * 128, 64):
        simd.store(buffer + offset, simd.broadcast(np.float32, 0))
    # A load with no active lane is slow on an unmapped page, so the loops skip such loads.
    for row in range(min(row_count, 32)):
        for column in range(0, min(column_count, 32), 16):
            address = source + row * stride + 4 * column
            values = simd.load_masked(np.float32, address, column_count - column)
            simd.store(buffer + 128 * row + 4 * column, values)


@inline_function
def _pack_band(target: int, band: Region, operand: Operand, is_cold: bool) -> None:
    """Pack the first 16 rows of `band`, or 32 if they form bfloat16 pairs."""
    is_contiguous, is_right, bfloat16 = (
        operand.is_sum_contiguous,
        operand.is_right,
        operand.bfloat16,
    )
    pitch = PANEL_ROW_BYTES if is_right else PACKED_LEFT_STRIDE
    has_pairs = bfloat16 and HAS_BFLOAT16_PAIRS
    height = 32 if has_pairs and not is_contiguous else 16
    width = 32 if has_pairs and is_contiguous else 16
    transpose = is_contiguous == is_right
    column_count = band.row_bytes >> 2
    for column in range(0, column_count, width):
        if is_contiguous:
            block = target + (column >> has_pairs) * (pitch if is_right else 4)
        elif is_right:
            block = target + column // TILE_COLUMNS * operand.panel_bytes
            block += 4 * (column % TILE_COLUMNS)
        else:
            block = target + column * pitch
        source, stride = band.address + 4 * column, band.stride
        if is_cold:
            for row in range(height, min(2 * height, band.row_count)):
                simd.prefetch(source + row * stride + 60)
                simd.prefetch(source + row * stride + 4 * width - 4)
        if band.row_count < height or column_count - column < width:
            _pad_block(operand.edge_buffer, source, stride, band.row_count, column_count - column)
            source, stride = operand.edge_buffer, 128
        addresses = block, pitch, source, stride
        if not bfloat16 and transpose:
            pack_block(addresses, True, True, False)
        elif not bfloat16:
            pack_block(addresses, True, False, False)
        elif is_contiguous and transpose:
            pack_block(addresses, True, True, True)
        elif is_contiguous:
            pack_block(addresses, True, False, True)
        elif transpose:
            pack_block(addresses, False, True, True)
        else:
            pack_block(addresses, False, False, True)


@native_function
def pack_rows(
    target: int, operand: Operand, block: Block, steps: Any, first_row: int, stop_row: int
) -> None:
    """Pack the bands of `block` whose last source row is in `first_row`..`stop_row`."""
    system.prevent_inlining()
    address, stride, row_count, row_bytes = block.region
    is_cold = stop_row - first_row > row_count // 2  # Too many rows to have been prefetched.
    word_bytes = PANEL_ROW_BYTES if operand.is_right else 4
    is_contiguous = operand.is_sum_contiguous
    shift = 1 if operand.bfloat16 and HAS_BFLOAT16_PAIRS and not is_contiguous else 0
    band_rows, origin = 16 << shift, steps[block.first_step, START]
    for step in range(block.first_step, block.stop_step):
        start, stop = steps[step, START] - origin, steps[step, STOP] - origin
        top, bottom = (0, row_count) if is_contiguous else (start, stop)
        if first_row >= bottom:
            continue
        row = top + (max(first_row - top, 0) & -band_rows)
        while row < bottom and min(row + band_rows, bottom) <= stop_row:
            band = Region(address + row * stride, stride, bottom - row, row_bytes)
            offset = steps[step, WORD_START] * word_bytes
            if not is_contiguous:
                offset += ((row - top) >> shift) * word_bytes
            else:
                band = Region(band.address + 4 * start, stride, band.row_count, 4 * (stop - start))
                if operand.is_right:
                    offset += row // TILE_COLUMNS * operand.panel_bytes + 4 * (row % TILE_COLUMNS)
                else:
                    offset += row * PACKED_LEFT_STRIDE
            _pack_band(target + offset, band, operand, is_cold)
            row += band_rows


@inline_function
def list_cache_lines(end: int, limit: int, region: Region, first_row: int, stop_row: int) -> int:
    """Append the lines of some rows of `region` to the list at `end`; return the list's new end."""
    offsets = simd.get_lane_indices(np.int64) * 64
    for row in range(first_row, min(stop_row, region.row_count)):
        address = region.address + row * region.stride
        line, stop = address & -64, address + region.row_bytes
        while line < stop and end < limit:
            simd.store(end, offsets + line)
            end += 8 * min(16, (stop - line + 63) >> 6)
            line += 1024
    return end


@inline_function
def prefetch_output(region: Region) -> None:
    """Start to load all lines of `region` for writing."""
    for row in range(region.row_count):
        for offset in range(0, region.row_bytes, 64):
            simd.prefetch_for_write(region.address + row * region.stride + offset)
