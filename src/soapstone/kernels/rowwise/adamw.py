"""The conversion of fixed-point gradients, and the AdamW update."""

from typing import NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.checksums import add_checksum_terms, get_checksum_terms
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.deltas import compute_symbols, store_lanes
from soapstone.kernels.jit.compiler import (
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
    UInt8Array,
)
from soapstone.kernels.rowwise.rows import load_columns, store_columns
from soapstone.kernels.threadpool.pool import kernel

_SEGMENT_ELEMENTS = 4096
"""The elements of one work item. The order of the sum of squares depends on this number."""

_NO_SYMBOLS = np.empty(0, np.uint8)

UPDATE_CHECKSUM_COUNT = 7
"""The weights, both moments and the gradient as an update read them, then the first three's new
values."""


class Coefficients(NamedTuple):
    """The scalars of an update, each of which is rounded to float32 once.

    g = gradient * gradient_scale
    m = m * first_decay + g * first_rate
    v = v * second_decay + g * second_rate * g
    w = w * weight_scale - step_size * m / (sqrt(v) * root_scale + epsilon)
    """

    gradient_scale: float
    first_decay: float
    first_rate: float
    second_decay: float
    second_rate: float
    weight_scale: float
    step_size: float
    root_scale: float
    epsilon: float


def _count_segments(*arrays: np.ndarray) -> int:
    lengths = [len(array) for array in arrays]
    if min(lengths) != max(lengths):
        raise ValueError(f"expected arrays of one length, got lengths {lengths}")
    return -(-lengths[0] // _SEGMENT_ELEMENTS)


def _check_checksums(checksums: Int64Array | None, count: int) -> Int64Array:
    if checksums is not None and len(checksums) != count:
        raise ValueError(f"expected {count} checksums, got {len(checksums)}")
    return np.zeros(count, np.int64) if checksums is None else checksums


@kernel
def _convert_segment(
    item: int,
    scratch: int,
    gradient: Float32Array,
    accumulator: Int64Array,
    square_sums: Float64Array,
    checksums: Int64Array,
    scale: float,
) -> None:
    start = item * _SEGMENT_ELEMENTS
    stop = min(start + _SEGMENT_ELEMENTS, len(gradient))
    squares = simd.broadcast(np.float64, 0.0)
    zeros = simd.broadcast(np.int64, 0)
    integer_terms = gradient_terms = zeros
    for index in range(start, stop, LANE_COUNT):
        address = simd.get_address(accumulator) + 8 * index
        if index + LANE_COUNT <= stop:
            integers = simd.load(np.int64, address)
            simd.store(address, zeros)
        else:
            integers = simd.load_masked(np.int64, address, stop - index)
            simd.store_masked(address, zeros, stop - index)
        values = simd.convert(np.float32, simd.convert(np.float64, integers) * scale)
        store_columns(simd.get_address(gradient), index, stop, values)
        wide_values = simd.convert(np.float64, values)
        squares = simd.fma(wide_values, wide_values, squares)
        integer_terms += integers
        gradient_terms += get_checksum_terms(values, index, stop - index)
    square_sums[item] = simd.sum_lanes(squares)
    add_checksum_terms(checksums, 0, integer_terms)
    add_checksum_terms(checksums, 1, gradient_terms)


@kernel
def _convert_grid_segment(
    item: int,
    scratch: int,
    gradient: Float32Array,
    accumulator: Int32Array,
    multipliers: Float32Array,
    square_sums: Float64Array,
    checksums: Int64Array,
    scale: float,
) -> None:
    start = item * _SEGMENT_ELEMENTS
    stop = min(start + _SEGMENT_ELEMENTS, len(gradient))
    width = len(gradient) // len(multipliers)
    squares = simd.broadcast(np.float64, 0.0)
    zeros = simd.broadcast(np.float32, 0.0)
    integer_terms = gradient_terms = simd.broadcast(np.int64, 0)
    for row in range(start // width, (stop + width - 1) // width):
        row_scale = scale / np.float64(multipliers[row])
        row_stop = min(stop, (row + 1) * width)
        for index in range(max(start, row * width), row_stop, LANE_COUNT):
            words = load_columns(simd.get_address(accumulator), index, row_stop)
            store_columns(simd.get_address(accumulator), index, row_stop, zeros)
            integers = simd.bitcast(np.int32, words)
            values = simd.convert(np.float32, simd.convert(np.float64, integers) * row_scale)
            store_columns(simd.get_address(gradient), index, row_stop, values)
            wide_values = simd.convert(np.float64, values)
            squares = simd.fma(wide_values, wide_values, squares)
            integer_terms += simd.convert(np.int64, integers)
            gradient_terms += get_checksum_terms(values, index, row_stop - index)
    square_sums[item] = simd.sum_lanes(squares)
    add_checksum_terms(checksums, 0, integer_terms)
    add_checksum_terms(checksums, 1, gradient_terms)


def convert_grid_sums(
    gradient: Float32Array,
    accumulator: Int32Array,
    multipliers: Float32Array,
    scale: float,
    checksums: Int64Array | None = None,
) -> Float64Array:
    """Like `convert_fixed_point`, for a matrix whose rows are also divided by `multipliers`."""
    checksums = _check_checksums(checksums, 2)
    if len(gradient) % len(multipliers):
        raise ValueError(f"{len(gradient)} elements are not {len(multipliers)} whole rows")
    square_sums = np.empty(_count_segments(gradient, accumulator), np.float64)
    arrays = (gradient, accumulator, multipliers, square_sums, checksums)
    _convert_grid_segment.run(len(square_sums), *arrays, scale)
    return square_sums


def convert_fixed_point(
    gradient: Float32Array,
    accumulator: Int64Array,
    scale: float,
    checksums: Int64Array | None = None,
) -> Float64Array:
    """Write `accumulator * scale` to `gradient`, and zero `accumulator`.

    Return the float64 sum of squares of each segment of `gradient`. The checksums of the integers
    that were read and of the gradient that was written are added to the two `checksums`.
    """
    checksums = _check_checksums(checksums, 2)
    square_sums = np.empty(_count_segments(gradient, accumulator), np.float64)
    _convert_segment.run(len(square_sums), gradient, accumulator, square_sums, checksums, scale)
    return square_sums


@kernel
def _sum_segment_squares(
    item: int, scratch: int, values: Float32Array, square_sums: Float64Array
) -> None:
    start = item * _SEGMENT_ELEMENTS
    stop = min(start + _SEGMENT_ELEMENTS, len(values))
    squares = simd.broadcast(np.float64, 0.0)
    for index in range(start, stop, LANE_COUNT):
        wide_values = simd.convert(np.float64, load_columns(simd.get_address(values), index, stop))
        squares = simd.fma(wide_values, wide_values, squares)
    square_sums[item] = simd.sum_lanes(squares)


def sum_squares(values: Float32Array) -> Float64Array:
    """Return the float64 sum of squares of each segment of `values`."""
    square_sums = np.empty(_count_segments(values), np.float64)
    _sum_segment_squares.run(len(square_sums), values, square_sums)
    return square_sums


@kernel
def _update_segment(
    item: int,
    scratch: int,
    weights: Float32Array,
    first_moment: Float32Array,
    second_moment: Float32Array,
    gradient: Float32Array,
    checksums: Int64Array,
    is_dry_run: bool,
    symbols: UInt8Array,
    is_rounded: bool,
    gradient_scale: np.float32,
    first_decay: np.float32,
    first_rate: np.float32,
    second_decay: np.float32,
    second_rate: np.float32,
    weight_scale: np.float32,
    step_size: np.float32,
    root_scale: np.float32,
    epsilon: np.float32,
) -> bool:
    if is_dry_run:
        segment_count = (len(gradient) + _SEGMENT_ELEMENTS - 1) // _SEGMENT_ELEMENTS
        item = (item + segment_count // 2) % segment_count
    start = item * _SEGMENT_ELEMENTS
    stop = min(start + _SEGMENT_ELEMENTS, len(gradient))
    # A product with zero is NaN exactly if its other factor is not finite.
    zeros = simd.broadcast(np.float32, 0.0)
    weight_terms = first_terms = second_terms = gradient_terms = simd.broadcast(np.int64, 0)
    new_weight_terms = new_first_terms = new_second_terms = simd.broadcast(np.int64, 0)
    for index in range(start, stop, LANE_COUNT):
        mean = load_columns(simd.get_address(gradient), index, stop)
        first = load_columns(simd.get_address(first_moment), index, stop)
        second = load_columns(simd.get_address(second_moment), index, stop)
        values = load_columns(simd.get_address(weights), index, stop)
        weight_terms += get_checksum_terms(values, index, stop - index)
        first_terms += get_checksum_terms(first, index, stop - index)
        second_terms += get_checksum_terms(second, index, stop - index)
        gradient_terms += get_checksum_terms(mean, index, stop - index)
        clipped = mean * gradient_scale
        first = simd.fma(clipped, first_rate, first * first_decay)
        second = simd.fma(clipped * second_rate, clipped, second * second_decay)
        direction = first / simd.fma(simd.sqrt(second), root_scale, epsilon)
        old_values = values
        values = simd.fma(direction, -step_size, values * weight_scale)
        if len(symbols):
            vector = compute_symbols(old_values, values, is_rounded)
            store_lanes(simd.get_address(symbols) + index, vector, stop - index)
        if not is_dry_run:
            store_columns(simd.get_address(first_moment), index, stop, first)
            store_columns(simd.get_address(second_moment), index, stop, second)
            store_columns(simd.get_address(weights), index, stop, values)
        new_weight_terms += get_checksum_terms(values, index, stop - index)
        new_first_terms += get_checksum_terms(first, index, stop - index)
        new_second_terms += get_checksum_terms(second, index, stop - index)
        zeros = simd.fma(values * 0.0, second, zeros)  # `first` is finite if `values` is.
    add_checksum_terms(checksums, 0, weight_terms)
    add_checksum_terms(checksums, 1, first_terms)
    add_checksum_terms(checksums, 2, second_terms)
    add_checksum_terms(checksums, 3, gradient_terms)
    add_checksum_terms(checksums, 4, new_weight_terms)
    add_checksum_terms(checksums, 5, new_first_terms)
    add_checksum_terms(checksums, 6, new_second_terms)
    return simd.any_lane(zeros != 0.0)


def apply_adamw(
    weights: Float32Array,
    first_moment: Float32Array,
    second_moment: Float32Array,
    gradient: Float32Array,
    coefficients: Coefficients,
    checksums: Int64Array | None = None,
    *,
    is_dry_run: bool = False,
    symbols: UInt8Array | None = None,
    is_rounded: bool = False,
) -> int:
    """Update `weights` and both moments in place, with the formulas of `Coefficients`.

    Return 1 if a new weight or moment is not finite, and otherwise 0. The `UPDATE_CHECKSUM_COUNT`
    checksums are added to `checksums`. A dry run changes nothing else, and gives each segment to
    another thread than an update does. `symbols` receives the result of `deltas.compute_symbols`.
    """
    arrays = (weights, first_moment, second_moment, gradient)
    segment_count = _count_segments(*arrays, weights if symbols is None else symbols)
    options = (_check_checksums(checksums, UPDATE_CHECKSUM_COUNT), is_dry_run)
    deltas = (_NO_SYMBOLS if symbols is None else symbols, is_rounded)
    return _update_segment.run(segment_count, *arrays, *options, *deltas, *coefficients)
