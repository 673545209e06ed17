"""The conversion of fixed-point gradients, and the AdamW update."""

from typing import NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.compiler import Float32Array, Float64Array, Int64Array
from soapstone.kernels.rowwise.rows import load_columns, store_columns
from soapstone.kernels.threadpool.pool import kernel

_SEGMENT_ELEMENTS = 4096
"""The elements of one work item. The order of the sum of squares depends on this number."""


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


@kernel
def _convert_segment(
    item: int,
    scratch: int,
    gradient: Float32Array,
    accumulator: Int64Array,
    square_sums: Float64Array,
    scale: float,
) -> None:
    start = item * _SEGMENT_ELEMENTS
    stop = min(start + _SEGMENT_ELEMENTS, len(gradient))
    squares, zeros = simd.broadcast(np.float64, 0.0), simd.broadcast(np.int64, 0)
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
    square_sums[item] = simd.sum_lanes(squares)


def convert_fixed_point(
    gradient: Float32Array, accumulator: Int64Array, scale: float
) -> Float64Array:
    """Write `accumulator * scale` to `gradient`, and zero `accumulator`.

    Return the float64 sum of squares of each segment of `gradient`.
    """
    square_sums = np.empty(_count_segments(gradient, accumulator), np.float64)
    _convert_segment.run(len(square_sums), gradient, accumulator, square_sums, scale)
    return square_sums


@kernel
def _update_segment(
    item: int,
    scratch: int,
    weights: Float32Array,
    first_moment: Float32Array,
    second_moment: Float32Array,
    gradient: Float32Array,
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
    start = item * _SEGMENT_ELEMENTS
    stop = min(start + _SEGMENT_ELEMENTS, len(gradient))
    # A product with zero is NaN exactly if its other factor is not finite.
    zeros = simd.broadcast(np.float32, 0.0)
    for index in range(start, stop, LANE_COUNT):
        clipped = load_columns(simd.get_address(gradient), index, stop) * gradient_scale
        first = load_columns(simd.get_address(first_moment), index, stop)
        second = load_columns(simd.get_address(second_moment), index, stop)
        values = load_columns(simd.get_address(weights), index, stop)
        first = simd.fma(clipped, first_rate, first * first_decay)
        second = simd.fma(clipped * second_rate, clipped, second * second_decay)
        direction = first / simd.fma(simd.sqrt(second), root_scale, epsilon)
        values = simd.fma(direction, -step_size, values * weight_scale)
        store_columns(simd.get_address(first_moment), index, stop, first)
        store_columns(simd.get_address(second_moment), index, stop, second)
        store_columns(simd.get_address(weights), index, stop, values)
        zeros = simd.fma(values * 0.0, second, zeros)  # `first` is finite if `values` is.
    return simd.any_lane(zeros != 0.0)


def apply_adamw(
    weights: Float32Array,
    first_moment: Float32Array,
    second_moment: Float32Array,
    gradient: Float32Array,
    coefficients: Coefficients,
) -> int:
    """Update `weights` and both moments in place, with the formulas of `Coefficients`.

    Return 1 if a new weight or moment is not finite, and otherwise 0.
    """
    arrays = (weights, first_moment, second_moment, gradient)
    return _update_segment.run(_count_segments(*arrays), *arrays, *coefficients)
