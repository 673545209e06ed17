"""Adds the gradient of one token block to an accumulator, rounded with a dither.

An element x adds the nearest integer to `fma(d, 2 ** -32, x * scale)`. The int32 d is a linear
function of the parameter's row and column, with random coefficients for each block. So d is uniform
and pairwise independent, the rounding is unbiased, and zero adds zero. An int32 sum may wrap: only
the complete sum is tested (journal/narrow-gradients.md).
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.checksums import get_accumulator_checksum
from soapstone.kernels.constants import FIXED_POINT_BITS, LANE_COUNT
from soapstone.kernels.gradient_rounding import INT32_LIMIT, ROW_CODE_COUNT, GradientRounding
from soapstone.kernels.headroom import compute_peak_mask, update_peaks
from soapstone.kernels.jit.compiler import Int64Array, inline_function, unspecialized_function
from soapstone.kernels.random import derive_key
from soapstone.kernels.rowwise.rows import load_columns
from soapstone.kernels.simd import system
from soapstone.kernels.simd.tile import TILE_COLUMNS

(
    _ADDRESS,
    _STRIDE,
    _ELEMENT_BYTES,
    _CHECKSUM,
    _ROW_CODES,
    _SCALES,
    _FIRST_ROW,
    _FIRST_COLUMN,
    _KEY,
    _LIMIT,
) = range(10)

_STEP_MULTIPLIER = 0x2545F4914F6CDD1D


def build_target(sums: NDArray[Any], rounding: GradientRounding) -> Int64Array:
    """Return the kernel argument that describes the int32 or int64 matrix `sums`.

    It holds addresses, so `sums` and the arrays of `rounding` must outlive the launch.
    """
    row_codes = rounding.row_codes
    scales = rounding.scales
    has_unit_stride = sums.strides[1] == sums.itemsize or sums.shape[1] == 1
    if sums.dtype not in (np.int32, np.int64) or not has_unit_stride:
        raise ValueError(
            f"sums must be int32 or int64 with unit column stride, got {sums.dtype} with strides "
            f"{sums.strides}"
        )
    if row_codes.nbytes != 2 * len(sums) or scales.nbytes != 4 * ROW_CODE_COUNT:
        raise ValueError(
            f"expected {len(sums)} uint16 row_codes and {ROW_CODE_COUNT} float32 scales, got "
            f"{len(row_codes)} of {row_codes.dtype} and {len(scales)} of {scales.dtype}"
        )
    fields = (
        sums.ctypes.data,
        sums.strides[0],
        sums.itemsize,
        get_accumulator_checksum(sums).ctypes.data,
        row_codes.ctypes.data,
        scales.ctypes.data,
        rounding.first_row,
        rounding.first_column,
        rounding.key,
        INT32_LIMIT if sums.dtype == np.int32 else int(rounding.limit),
    )
    return np.array(fields, np.int64)


@inline_function
def add_target_checksum(target: Int64Array, checksum: int) -> None:
    """Add checksums from `accumulate_dithered` to that of `target`. Any thread may call this."""
    system.atomic_add(target[_CHECKSUM], checksum)


@inline_function
def prefetch_target(
    target: Int64Array, row: int, row_count: int, column: int, column_count: int
) -> None:
    """Start to load the sums that `accumulate_dithered` changes for the same rectangle."""
    stride = target[_STRIDE]
    address = target[_ADDRESS] + row * stride + column * target[_ELEMENT_BYTES]
    for index in range(row_count):
        for offset in range(0, column_count * target[_ELEMENT_BYTES], 64):
            simd.prefetch_for_write(address + index * stride + offset)


class Dither(NamedTuple):
    """The dither of an element is `offset + row_step * row + column_step * column`, as an int32."""

    offset: int
    row_step: int
    column_step: int


@inline_function
def derive_dither(key: int, index: int, first_row: int, first_column: int) -> Dither:
    """Return dither `index` of the stream `key`, counted from `first_row` and `first_column`."""
    bits = derive_key(key, index)
    row_step = bits >> 32
    column_step = bits * _STEP_MULTIPLIER >> 32
    return Dither(bits + row_step * first_row + column_step * first_column, row_step, column_step)


@inline_function
def add_dither(values: Any, dither: Dither, row: int, column: int) -> Any:
    """Return `values`, which start at `column` of `row`, plus uniform values of -0.5 to 0.5."""
    column_bits = (simd.get_lane_indices(np.int32) + column) * dither.column_step
    bits = column_bits + (dither.offset + dither.row_step * row)
    return simd.fma(simd.convert(np.float32, bits), 2.0**-32, values)


class _Tile(NamedTuple):
    """The arguments of `accumulate_dithered`, for up to `TILE_COLUMNS` columns."""

    target: int
    source: int
    source_stride: int
    row: int
    row_count: int
    column: int
    block_key: int


@inline_function
def _get_field(tile: _Tile, index: int) -> Any:
    return simd.load_scalar(np.int64, tile.target + 8 * index)


@inline_function
def _derive_tile_dither(tile: _Tile) -> Any:
    first_row = _get_field(tile, _FIRST_ROW) + tile.row
    first_column = _get_field(tile, _FIRST_COLUMN) + tile.column
    return derive_dither(_get_field(tile, _KEY), tile.block_key, first_row, first_column)


@inline_function
def _locate_sums(tile: _Tile, element_bytes: int) -> tuple[int, int]:
    """Return the address of the tile's first sum, and the stride of its rows."""
    stride = _get_field(tile, _STRIDE)
    return _get_field(tile, _ADDRESS) + tile.row * stride + tile.column * element_bytes, stride


@inline_function
def _load_scale(tile: _Tile, row: int) -> Any:
    code = simd.load_scalar(np.uint8, _get_field(tile, _ROW_CODES) + 2 * (tile.row + row))
    return simd.load_scalar(np.float32, _get_field(tile, _SCALES) + 4 * np.int64(code))


@inline_function
def _reduce_results(tile: _Tile, peaks: Any, lane_sums: Any) -> tuple[int, int]:
    limit = np.float64(_get_field(tile, _LIMIT))
    return compute_peak_mask(simd.max_lanes(peaks), limit), simd.sum_lanes(lane_sums)


@inline_function
def _accumulate_whole_tile(dtype: Any, element_bytes: int, tile: _Tile) -> Any:
    """Add `TILE_COLUMNS` columns. The result is right if all values are below `INT32_LIMIT`."""
    sums, stride = _locate_sums(tile, element_bytes)
    source = tile.source
    dither = _derive_tile_dither(tile)
    peaks = simd.broadcast(np.int32, 0)
    lane_sums = simd.broadcast(np.int64, 0)
    for row in range(tile.row_count):
        scale = _load_scale(tile, row)
        row_sums = simd.broadcast(np.int32, 0)  # Four values below the limit fit.
        for column in range(0, TILE_COLUMNS, LANE_COUNT):
            values = simd.load(np.float32, source + 4 * column) * scale
            peaks = update_peaks(peaks, values)
            integers = simd.convert(np.int32, add_dither(values, dither, row, column))
            address = sums + element_bytes * column
            simd.store(address, simd.load(dtype, address) + simd.convert(dtype, integers))
            row_sums += integers
        lane_sums += simd.convert(np.int64, row_sums)
        source += tile.source_stride
        sums += stride
    return _reduce_results(tile, peaks, lane_sums)


@inline_function
def _is_below_int32_limit(tile: _Tile) -> bool:
    peaks = simd.broadcast(np.int32, 0)
    for row in range(tile.row_count):
        source = tile.source + row * tile.source_stride
        row_peaks = simd.broadcast(np.int32, 0)
        for offset in range(0, 4 * TILE_COLUMNS, 4 * LANE_COUNT):
            row_peaks = update_peaks(row_peaks, simd.load(np.float32, source + offset))
        peaks = update_peaks(peaks, simd.bitcast(np.float32, row_peaks) * _load_scale(tile, row))
    return not simd.any_lane(~(simd.bitcast(np.float32, peaks) < INT32_LIMIT))


@unspecialized_function
def _accumulate_any_tile(tile: _Tile, column_count: int) -> Any:
    """Add any number of columns of any magnitude to sums of either type."""
    system.prevent_inlining()
    element_bytes = _get_field(tile, _ELEMENT_BYTES)
    limit = np.float64(_get_field(tile, _LIMIT))
    sums, stride = _locate_sums(tile, element_bytes)
    dither = _derive_tile_dither(tile)
    peaks = simd.broadcast(np.int32, 0)
    lane_sums = simd.broadcast(np.int64, 0)
    for row in range(tile.row_count):
        source = tile.source + row * tile.source_stride
        for column in range(0, column_count, LANE_COUNT):
            address = sums + row * stride + element_bytes * column
            count = column_count - column
            values = load_columns(source, column, column_count) * _load_scale(tile, row)
            peaks = update_peaks(peaks, values)
            dithered = add_dither(values, dither, row, column)
            if element_bytes == 8:
                unscaled = dithered * 0.5**FIXED_POINT_BITS
                lane_sums += simd.accumulate_fixed_point(address, unscaled, limit, count)
            else:
                integers = simd.convert(np.int32, dithered)
                total = simd.load_masked(np.int32, address, count) + integers
                simd.store_masked(address, total, count)
                lane_sums += simd.convert(np.int64, integers)
    return _reduce_results(tile, peaks, lane_sums)


@unspecialized_function
def _accumulate_int32_tile(tile: _Tile) -> Any:
    system.prevent_inlining()
    return _accumulate_whole_tile(np.int32, 4, tile)


@unspecialized_function
def _accumulate_int64_tile(tile: _Tile) -> Any:
    system.prevent_inlining()
    if _is_below_int32_limit(tile):  # AVX2 converts to int32 only.
        return _accumulate_whole_tile(np.int64, 8, tile)
    return _accumulate_any_tile(tile, TILE_COLUMNS)


@inline_function
def accumulate_dithered(
    target: Int64Array,
    source: int,
    source_stride: int,
    row: int,
    row_count: int,
    column: int,
    column_count: int,
    block_key: int,
) -> tuple[int, int]:
    """Add float32 values, in rows `source_stride` bytes apart, to a rectangle of `target`.

    Return the headroom mask and the sum of the added integers, for `add_target_checksum`. No other
    thread may change the rectangle meanwhile. After an overflow, the sums are meaningless.
    """
    headroom_mask = 0
    checksum = 0
    while column_count > 0:
        tile = _Tile(
            simd.get_address(target), source, source_stride, row, row_count, column, block_key
        )
        if column_count < TILE_COLUMNS:
            tile_mask, tile_sum = _accumulate_any_tile(tile, column_count)
        elif target[_ELEMENT_BYTES] == 4:
            tile_mask, tile_sum = _accumulate_int32_tile(tile)
        else:
            tile_mask, tile_sum = _accumulate_int64_tile(tile)
        headroom_mask |= tile_mask
        checksum += tile_sum
        source += 4 * TILE_COLUMNS
        column += TILE_COLUMNS
        column_count -= TILE_COLUMNS
    return headroom_mask, checksum
