"""The dithered rounding of a token block's weight gradient into int32 sums.

An element's dither is uniform in [-0.5, 0.5). It combines random bits of its row with those of its
column, so any two elements' dithers are independent, and a tile needs few hashes.
"""

from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.headroom import compute_headroom_mask, update_peaks
from soapstone.kernels.int8.layout import EXPONENT_COUNT
from soapstone.kernels.jit.compiler import inline_function, unspecialized_function
from soapstone.kernels.matmul.packing import PANEL_ROW_BYTES, StridedRows
from soapstone.kernels.random import generate_bits
from soapstone.kernels.rowwise.rows import load_columns
from soapstone.kernels.simd import system
from soapstone.kernels.simd.tile import TILE_ROWS, TILE_VECTORS, store_tile

MAX_TERM = 2**24
"""The largest limit that has an effect. It is exact in float32, and a tile's sum fits int32."""

_COUNTS_OFFSET = 192
TOTALS_BYTES = _COUNTS_OFFSET + 8 * EXPONENT_COUNT
"""The peaks, the sums and the clamped counts of added values. For `add_tile`, a tile follows."""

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
    max_multiplier: np.float32
    clamped_counts: int


@inline_function
def build_rounding(
    multipliers: Any, factor: Any, block_keys: Any, origin: Any, limits: Any, clamped_counts: Any
) -> Rounding:
    """Return a kernel's arguments as a `Rounding`. `origin` and `limits` are tuples of fields."""
    return Rounding(
        simd.get_address(multipliers),
        factor,
        simd.get_address(block_keys),
        origin[0],
        origin[1],
        limits[0],
        limits[1],
        limits[2],
        simd.get_address(clamped_counts),
    )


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
def _count_clamped(totals: int, exponents: Any) -> None:
    """Count the nonzero lanes of `exponents`."""
    for lane in range(LANE_COUNT):
        address = totals + _COUNTS_OFFSET + 8 * np.int64(exponents[lane])
        simd.store(address, simd.load_scalar(np.int64, address) + (exponents[lane] > 0))


@inline_function
def _add_vector(
    address: int, count: int, values: Any, multiplier: Any, bits: Any, limit: Any, totals: int
) -> Any:
    """Add the first `count` rounded `values` to the int32s at `address`; return those integers.

    `bits` is the XOR of the row's and the columns' bits. A value that is not finite adds zero.
    The other lanes of `values` must be zero.
    """
    scaled = _add_dither(values, multiplier, bits)
    magnitudes = simd.bitcast(np.int32, abs(values))
    if simd.any_lane(abs(scaled) > limit):
        _count_clamped(totals, simd.select(abs(scaled) > limit, magnitudes >> 23, 0))
    integers = simd.convert(np.int32, simd.maximum(simd.minimum(scaled, limit), -limit))
    integers = simd.select(magnitudes < _INFINITY_BITS, integers, 0)
    if count >= LANE_COUNT:
        simd.store(address, simd.load(np.int32, address) + integers)
        return integers
    simd.store_masked(address, simd.load_masked(np.int32, address, count) + integers, count)
    return simd.select(simd.get_lane_indices(np.int32) < count, integers, 0)


@inline_function
def clear_totals(totals: int) -> None:
    """Initialize the `TOTALS_BYTES` at `totals`."""
    simd.store(totals, simd.broadcast(np.int32, 0))
    for offset in range(64, TOTALS_BYTES, 8 * LANE_COUNT):
        simd.store(totals + offset, simd.broadcast(np.int64, 0))


@inline_function
def _update_totals(totals: int, peaks: Any, lane_sums: Any) -> None:
    """Add the result of `update_peaks`, and a vector of added integers, to `totals`."""
    simd.store(totals, simd.maximum(simd.load(np.int32, totals), peaks))
    simd.store(totals + 64, simd.load(np.int64, totals + 64) + simd.convert(np.int64, lane_sums))


@inline_function
def flush_totals(totals: int, checksum_address: int, rounding: Rounding) -> int:
    """Add `totals` to the accumulator's checksum and the counts, and return the headroom mask."""
    for offset in range(0, 8 * EXPONENT_COUNT, 8):
        count = simd.load_scalar(np.int64, totals + _COUNTS_OFFSET + offset)
        if count > 0:
            system.atomic_add(rounding.clamped_counts + offset, count)
    system.atomic_add(checksum_address, simd.sum_lanes(simd.load(np.int64, totals + 64)))
    return compute_headroom_mask(simd.load(np.int32, totals), rounding.block_limit)


@inline_function
def _load_multiplier(rounding: Rounding, row: int) -> Any:
    multiplier = simd.load_scalar(np.float32, rounding.multipliers + 4 * row) * rounding.factor
    return min(multiplier, rounding.max_multiplier)


@inline_function
def add_row(
    accumulator: Any, row: int, columns: range, sums: int, key: int, rounding: Rounding, totals: int
) -> None:
    """Round the float32 vectors at `sums` with the dither of `key`, and add them to `columns`."""
    row_bits = get_row_bits(key, rounding.first_row + row)[0]
    multiplier = _load_multiplier(rounding, row)
    for column in range(columns.start, columns.stop, LANE_COUNT):
        values = simd.load(np.float32, sums + 4 * (column - columns.start))
        bits = get_column_bits(key, rounding.first_column + column) ^ row_bits
        address = simd.get_row_address(accumulator, row) + 4 * column
        count = columns.stop - column
        integers = _add_vector(address, count, values, multiplier, bits, rounding.limit, totals)
        _update_totals(totals, update_peaks(simd.broadcast(np.int32, 0), values), integers)


@inline_function
def _load_bits(bits: tuple[int, int], row: int, column: int) -> Any:
    return simd.load(np.uint32, bits[1] + 4 * column) ^ simd.load_scalar(
        np.uint32, bits[0] + 4 * row
    )


@unspecialized_function
def _add_stored_tile(
    output: StridedRows, tile: int, rounding: Rounding, row: int, bits: tuple[int, int], totals: int
) -> None:
    system.prevent_inlining()
    peaks = lane_sums = simd.broadcast(np.int32, 0)
    for index in range(output.row_count):
        multiplier = _load_multiplier(rounding, row + index)
        for column in range(0, output.row_bytes >> 2, LANE_COUNT):
            values = load_columns(tile + index * PANEL_ROW_BYTES, column, output.row_bytes >> 2)
            address = output.address + index * output.stride + 4 * column
            count = (output.row_bytes >> 2) - column
            element_bits = _load_bits(bits, index, column)
            lane_sums += _add_vector(
                address, count, values, multiplier, element_bits, rounding.limit, totals
            )
            peaks = update_peaks(peaks, values)
    _update_totals(totals, peaks, lane_sums)


@inline_function
def _find_peaks(tile: Any, rounding: Rounding, row: int) -> tuple[Any, Any]:
    """Return the peaks of `tile`, and those of its values times their rows' multipliers."""
    peaks = scaled_peaks = simd.broadcast(np.int32, 0)
    for index in range(TILE_ROWS):
        row_peaks = simd.broadcast(np.int32, 0)
        for vector in range(TILE_VECTORS):
            row_peaks = update_peaks(row_peaks, tile[index * TILE_VECTORS + vector])
        peaks = simd.maximum(peaks, row_peaks)
        scaled = simd.bitcast(np.float32, row_peaks) * _load_multiplier(rounding, row + index)
        scaled_peaks = update_peaks(scaled_peaks, scaled)
    return peaks, scaled_peaks


@inline_function
def add_tile(
    output: StridedRows, tile: Any, rounding: Rounding, row: int, bits: tuple[int, int], totals: int
) -> None:
    """Round `tile` and add it to `output`, which starts in the accumulator's `row`.

    `bits` holds the addresses of the `get_row_bits` and the `get_column_bits` of the tile.
    """
    if output.row_count == TILE_ROWS and output.row_bytes == PANEL_ROW_BYTES:
        peaks, scaled_peaks = _find_peaks(tile, rounding, row)
        # Nearly every tile is finite and within the limit, so it needs no clamp.
        if not simd.any_lane(
            ~(simd.bitcast(np.float32, scaled_peaks) < rounding.limit - np.float32(1))
        ):
            lane_sums = simd.broadcast(np.int32, 0)
            for index in range(TILE_ROWS):
                multiplier = _load_multiplier(rounding, row + index)
                for vector in range(TILE_VECTORS):
                    values = tile[index * TILE_VECTORS + vector]
                    element_bits = _load_bits(bits, index, vector * LANE_COUNT)
                    integers = simd.convert(np.int32, _add_dither(values, multiplier, element_bits))
                    address = output.address + index * output.stride + 64 * vector
                    simd.store(address, simd.load(np.int32, address) + integers)
                    lane_sums += integers
            _update_totals(totals, peaks, lane_sums)
            return
    store_tile(totals + TOTALS_BYTES, PANEL_ROW_BYTES, tile)
    _add_stored_tile(output, totals + TOTALS_BYTES, rounding, row, bits, totals)
