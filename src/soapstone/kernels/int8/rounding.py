"""The dithered rounding of a token block's weight gradient into int32 sums.

An element's dither is uniform in [-0.5, 0.5). It combines random bits of its row with those of its
column, so any two elements' dithers are independent, and a tile needs few hashes.
"""

from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.headroom import compute_headroom_mask, update_peaks
from soapstone.kernels.jit.compiler import inline_function
from soapstone.kernels.matmul.packing import PANEL_ROW_BYTES, Region
from soapstone.kernels.random import generate_bits
from soapstone.kernels.rowwise.rows import load_columns
from soapstone.kernels.simd import system
from soapstone.kernels.simd.tile import TILE_COLUMNS

MAX_TERM = 2**24
"""The largest limit that has an effect. It is exact in float32, and a tile's sum fits int32."""

_ONE_BITS = 0x3F800000
_INFINITY_BITS = 0x7F800000


class Rounding(NamedTuple):
    """The fields of `layout.GradientRounding` in a kernel, with the addresses of its arrays."""

    multipliers: int
    factor: np.float32
    block_keys: int
    first_row: int
    first_column: int
    limit: np.float32
    block_limit: float


@inline_function
def get_row_bits(key: int, first_row: int) -> Any:
    """Return the random bits of 16 rows from `first_row` on, as float32 values in [1, 2)."""
    rows = simd.get_lane_indices(np.uint32) + first_row
    return (generate_bits(key, rows << 1) >> 9) | _ONE_BITS


@inline_function
def get_column_bits(key: int, first_column: int) -> Any:
    """Return the random mantissa bits of 16 columns from `first_column` on."""
    columns = simd.get_lane_indices(np.uint32) + first_column
    return generate_bits(key, (columns << 1) | 1) >> 9


@inline_function
def _add_dither(values: Any, multiplier: Any, bits: Any) -> Any:
    return simd.fma(values, multiplier, simd.bitcast(np.float32, bits) - 1.5)


@inline_function
def add_vector(
    address: int, count: int, values: Any, multiplier: Any, bits: Any, limit: Any
) -> Any:
    """Add the first `count` rounded `values` to the int32s at `address`; return those integers.

    `bits` is the XOR of the row's and the columns' bits. A value that is not finite adds zero.
    """
    scaled = _add_dither(values, multiplier, bits)
    integers = simd.convert(np.int32, simd.maximum(simd.minimum(scaled, limit), -limit))
    integers = simd.select(simd.bitcast(np.int32, abs(values)) < _INFINITY_BITS, integers, 0)
    if count >= LANE_COUNT:
        simd.store(address, simd.load(np.int32, address) + integers)
        return integers
    simd.store_masked(address, simd.load_masked(np.int32, address, count) + integers, count)
    return simd.select(simd.get_lane_indices(np.int32) < count, integers, 0)


@inline_function
def clear_totals(totals: int) -> None:
    """Initialize the 192 bytes at `totals`, which hold the peaks and the sums of added values."""
    simd.store(totals, simd.broadcast(np.int32, 0))
    simd.store(totals + 64, simd.broadcast(np.int64, 0))


@inline_function
def update_totals(totals: int, peaks: Any, lane_sums: Any) -> None:
    """Add the result of `update_peaks`, and a vector of added integers, to `totals`."""
    simd.store(totals, simd.maximum(simd.load(np.int32, totals), peaks))
    simd.store(totals + 64, simd.load(np.int64, totals + 64) + simd.convert(np.int64, lane_sums))


@inline_function
def flush_totals(totals: int, checksum_address: int, block_limit: float) -> int:
    """Add the sum of `totals` to the accumulator's checksum, and return the headroom mask."""
    system.atomic_add(checksum_address, simd.sum_lanes(simd.load(np.int64, totals + 64)))
    return compute_headroom_mask(simd.load(np.int32, totals), block_limit)


@inline_function
def _add_row(
    address: int, count: int, source: int, multiplier: Any, bits: tuple[Any, int], limit: Any
) -> tuple[Any, Any]:
    """Add a row of a stored tile; return its peaks and the sums of its integers in each lane.

    `bits` holds the row's bits and the address of the columns'.
    """
    peaks = lane_sums = simd.broadcast(np.int32, 0)
    if count == TILE_COLUMNS:
        for offset in range(0, PANEL_ROW_BYTES, 64):
            peaks = update_peaks(peaks, simd.load(np.float32, source + offset))
        # Nearly every row is finite and within the limit, which saves a third of the instructions.
        if not simd.any_lane(
            ~(simd.bitcast(np.float32, peaks) * multiplier < limit - np.float32(1))
        ):
            for offset in range(0, PANEL_ROW_BYTES, 64):
                values = simd.load(np.float32, source + offset)
                element_bits = simd.load(np.uint32, bits[1] + offset) ^ bits[0]
                integers = simd.convert(np.int32, _add_dither(values, multiplier, element_bits))
                simd.store(address + offset, simd.load(np.int32, address + offset) + integers)
                lane_sums += integers
            return peaks, lane_sums
    for offset in range(0, 4 * count, 64):
        lane_count = count - (offset >> 2)
        values = load_columns(source + offset, 0, lane_count)
        element_bits = simd.load(np.uint32, bits[1] + offset) ^ bits[0]
        lane_sums += add_vector(
            address + offset, lane_count, values, multiplier, element_bits, limit
        )
        peaks = update_peaks(peaks, values)
    return peaks, lane_sums


@inline_function
def add_tile(
    output: Region, tile: int, rounding: Rounding, row: int, bits: tuple[int, int], totals: int
) -> None:
    """Round the stored `tile` and add it to `output`, which starts in the accumulator's `row`.

    `bits` holds the addresses of the `get_row_bits` and the `get_column_bits` of the tile.
    """
    peaks = lane_sums = simd.broadcast(np.int32, 0)
    for index in range(output.row_count):
        multiplier = simd.load_scalar(np.float32, rounding.multipliers + 4 * (row + index))
        row_peaks, row_sums = _add_row(
            output.address + index * output.stride,
            output.row_bytes >> 2,
            tile + index * PANEL_ROW_BYTES,
            multiplier * rounding.factor,
            (simd.load_scalar(np.uint32, bits[0] + 4 * index), bits[1]),
            rounding.limit,
        )
        peaks = simd.maximum(peaks, row_peaks)
        lane_sums += row_sums
    update_totals(totals, peaks, lane_sums)
