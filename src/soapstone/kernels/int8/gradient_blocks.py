"""Adds one token block's product of a band and a panel to an accumulator."""

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.checksums import get_accumulator_checksum
from soapstone.kernels.constants import OVERFLOW_MASK
from soapstone.kernels.dithering import (
    accumulate_dithered,
    prefetch_target,
)
from soapstone.kernels.headroom import compute_headroom_mask
from soapstone.kernels.int8.layout import (
    LEFT_HEADER_BYTES,
    LINE_TERMS,
)
from soapstone.kernels.int8.quantization import (
    PANEL_ROW_BYTES,
)
from soapstone.kernels.jit.compiler import Int64Array, Int64Matrix, inline_function, native_function
from soapstone.kernels.matmul.packing import Region
from soapstone.kernels.matmul.tile import prefetch_output, write_output
from soapstone.kernels.simd import system
from soapstone.kernels.simd.int8 import TILE_ROWS
from soapstone.kernels.simd.packed_tile import multiply_pair_tile, multiply_tile
from soapstone.kernels.simd.tile import TILE_COLUMNS, accumulate_tile, get_tile_peaks, store_tile

# The fields of a fixed-point target. The limit is stored as the bits of a float64.
_ADDRESS, _STRIDE, _CHECKSUM, _LIMIT = range(4)


def build_fixed_point_target(sums: Int64Matrix, limit: float) -> Int64Array:
    """Return the `target` of `accumulate_pair_block`. `sums` must outlive the launch."""
    checksum = get_accumulator_checksum(sums)
    fields = (
        sums.ctypes.data,
        sums.strides[0],
        checksum.ctypes.data,
        np.float64(limit).view(np.int64),
    )
    return np.array(fields, np.int64)


@inline_function
def add_fixed_point_checksum(target: Int64Array, checksum: int) -> None:
    """Add checksums from `accumulate_pair_block` to that of `target`."""
    system.atomic_add(target[_CHECKSUM], checksum)


@native_function
def accumulate_block(
    target: Int64Array,
    scratch: int,
    operands: tuple[int, int, int],
    length: int,
    rows: range,
    columns: range,
    key: int,
) -> tuple[int, int]:
    """Add one block's product for a band and a panel; return the headroom mask and the checksum."""
    system.prevent_inlining()
    left, right, upcoming = operands
    tile_count = -(-len(rows) // TILE_ROWS)
    upcoming_step = min(LINE_TERMS * TILE_COLUMNS // tile_count + 1, 64)
    column_count = len(columns)
    mask = 0
    checksum = 0
    for row in range(rows.start, rows.stop, TILE_ROWS):
        row_count = min(TILE_ROWS, rows.stop - row)
        prefetch_target(target, row, row_count, columns.start, column_count)
        tile = multiply_tile(left, right, length, upcoming, upcoming_step)
        store_tile(scratch, PANEL_ROW_BYTES, tile)
        tile_mask, tile_checksum = accumulate_dithered(
            target, scratch, PANEL_ROW_BYTES, row, row_count, columns.start, column_count, key
        )
        mask |= tile_mask
        checksum += tile_checksum
        left += TILE_ROWS * (LEFT_HEADER_BYTES + length)
        upcoming += upcoming_step * (length >> 4)
    return mask, checksum


@native_function
def accumulate_pair_block(
    target: Int64Array,
    scratch: int,
    operands: tuple[int, int, int],
    length: int,
    rows: range,
    columns: range,
) -> tuple[int, int]:
    """Like `accumulate_block`, for bfloat16 operands and a fixed-point target."""
    system.prevent_inlining()
    left, right, upcoming = operands
    upcoming_step = min(LINE_TERMS * TILE_COLUMNS // -(-len(rows) // TILE_ROWS) + 1, 64)
    stride = target[_STRIDE]
    limit = simd.bitcast(np.float64, target[_LIMIT])
    mask = 0
    checksum = 0
    for row in range(rows.start, rows.stop, TILE_ROWS):
        address = target[_ADDRESS] + row * stride + 8 * columns.start
        sums = Region(address, stride, min(TILE_ROWS, rows.stop - row), 8 * len(columns))
        prefetch_output(sums)
        tile = multiply_pair_tile(left, right, length, upcoming, upcoming_step)
        tile_mask = compute_headroom_mask(get_tile_peaks(tile), limit)
        is_whole = sums.row_count == TILE_ROWS and len(columns) == TILE_COLUMNS
        if is_whole and tile_mask != OVERFLOW_MASK:
            checksum += simd.sum_lanes(accumulate_tile(address, stride, tile))
        else:
            store_tile(scratch, PANEL_ROW_BYTES, tile)
            tile_mask, tile_checksum = write_output(sums, scratch, True, limit)
            checksum += tile_checksum
        mask |= tile_mask
        left += TILE_ROWS * (LEFT_HEADER_BYTES + length)
        upcoming += upcoming_step * (length >> 4)
    return mask, checksum
