"""The conversion of fixed-point gradients, and the AdamW update."""

from typing import Annotated, Any, NamedTuple

import numpy as np
from numba import types
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.checksums import add_checksum_terms, get_checksum_terms
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.gradient_rounding import ROW_CODE_FACTOR
from soapstone.kernels.jit.compiler import (
    Float32Array,
    Float32Matrix,
    Float64Array,
    Int64Array,
    inline_function,
)
from soapstone.kernels.rowwise.rows import load_columns, store_columns
from soapstone.kernels.simd import system
from soapstone.kernels.threadpool.pool import kernel

_SEGMENT_ELEMENTS = 4096
"""The elements of one work item. The order of the sum of squares depends on this number."""

_UPDATE_ITEM_ELEMENTS = 8192
_PREFETCH_BYTES = 1024

UPDATE_CHECKSUM_COUNT = 8
"""The weights, both moments and the gradient as an update read them, then the first three's new
values, and the row codes."""

RowCodeArray = Annotated[NDArray[np.uint16], types.uint16[::1]]
NO_ROW_CODES = np.empty(0, np.uint16)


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


def _get_common_length(*arrays: np.ndarray) -> int:
    lengths = [len(array) for array in arrays]
    if min(lengths) != max(lengths):
        raise ValueError(f"expected arrays of one length, got lengths {lengths}")
    return lengths[0]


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
    segment_count = -(-_get_common_length(gradient, accumulator) // _SEGMENT_ELEMENTS)
    square_sums = np.empty(segment_count, np.float64)
    _convert_segment.run(len(square_sums), gradient, accumulator, square_sums, checksums, scale)
    return square_sums


@inline_function
def _load_ahead(array: Float32Array, index: int, stop: int) -> Any:
    simd.prefetch(simd.get_address(array) + 4 * index + _PREFETCH_BYTES)
    return load_columns(simd.get_address(array), index, stop)


@inline_function
def _get_row_code(second_sums: Any, row_length: int) -> Any:
    mean = simd.sum_lanes(second_sums) / np.float32(row_length)
    return np.uint16((simd.bitcast(np.int32, mean) >> 23 & 0xFF) * ROW_CODE_FACTOR)


@kernel
def _write_row_code(
    row: int, scratch: int, row_codes: RowCodeArray, second_moment: Float32Matrix
) -> None:
    width = second_moment.shape[1]
    second_sums = simd.broadcast(np.float32, 0.0)
    for column in range(0, width, LANE_COUNT):
        second_sums += load_columns(simd.get_row_address(second_moment, row), column, width)
    row_codes[row] = _get_row_code(second_sums, width)


def compute_row_codes(row_codes: RowCodeArray, second_moment: Float32Array) -> None:
    """Write the `row_codes` that the update wrote whose result was `second_moment`."""
    if len(row_codes):
        _write_row_code.run(len(row_codes), row_codes, second_moment.reshape(len(row_codes), -1))


@kernel
def _update_rows(
    item: int,
    scratch: int,
    weights: Float32Array,
    first_moment: Float32Array,
    second_moment: Float32Array,
    gradient: Float32Array,
    checksums: Int64Array,
    row_codes: RowCodeArray,
    row_length: int,
    item_elements: int,
    is_dry_run: bool,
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
        item_count = (len(gradient) + item_elements - 1) // item_elements
        item = (item + item_count // 2) % item_count
    item_stop = min((item + 1) * item_elements, len(gradient))
    # A product with zero is NaN exactly if its other factor is not finite.
    zeros = simd.broadcast(np.float32, 0.0)
    weight_terms = first_terms = second_terms = gradient_terms = simd.broadcast(np.int64, 0)
    new_weight_terms = new_first_terms = new_second_terms = simd.broadcast(np.int64, 0)
    code_checksum = 0
    for start in range(item * item_elements, item_stop, row_length):
        stop = min(start + row_length, item_stop)
        second_sums = simd.broadcast(np.float32, 0.0)
        for index in range(start, stop, LANE_COUNT):
            mean = _load_ahead(gradient, index, stop)
            first = _load_ahead(first_moment, index, stop)
            second = _load_ahead(second_moment, index, stop)
            values = _load_ahead(weights, index, stop)
            weight_terms += get_checksum_terms(values, index, stop - index)
            first_terms += get_checksum_terms(first, index, stop - index)
            second_terms += get_checksum_terms(second, index, stop - index)
            gradient_terms += get_checksum_terms(mean, index, stop - index)
            clipped = mean * gradient_scale
            first = simd.fma(clipped, first_rate, first * first_decay)
            second = simd.fma(clipped * second_rate, clipped, second * second_decay)
            direction = first / simd.fma(simd.sqrt(second), root_scale, epsilon)
            values = simd.fma(direction, -step_size, values * weight_scale)
            if not is_dry_run:
                store_columns(simd.get_address(first_moment), index, stop, first)
                store_columns(simd.get_address(second_moment), index, stop, second)
                store_columns(simd.get_address(weights), index, stop, values)
            new_weight_terms += get_checksum_terms(values, index, stop - index)
            new_first_terms += get_checksum_terms(first, index, stop - index)
            new_second_terms += get_checksum_terms(second, index, stop - index)
            zeros = simd.fma(values * 0.0, second, zeros)  # `first` is finite if `values` is.
            second_sums += second
        if len(row_codes):
            code = _get_row_code(second_sums, row_length)
            code_checksum += code * (2 * start + 1)
            if not is_dry_run:
                row_codes[start // row_length] = code
    add_checksum_terms(checksums, 0, weight_terms)
    add_checksum_terms(checksums, 1, first_terms)
    add_checksum_terms(checksums, 2, second_terms)
    add_checksum_terms(checksums, 3, gradient_terms)
    add_checksum_terms(checksums, 4, new_weight_terms)
    add_checksum_terms(checksums, 5, new_first_terms)
    add_checksum_terms(checksums, 6, new_second_terms)
    system.atomic_add(simd.get_address(checksums) + 8 * 7, code_checksum)
    return simd.any_lane(zeros != 0.0)


def apply_adamw(
    weights: Float32Array,
    first_moment: Float32Array,
    second_moment: Float32Array,
    gradient: Float32Array,
    coefficients: Coefficients,
    checksums: Int64Array | None = None,
    row_codes: RowCodeArray = NO_ROW_CODES,
    *,
    is_dry_run: bool = False,
) -> int:
    """Update `weights` and both moments in place, with the formulas of `Coefficients`.

    Return 1 if a new weight or moment is not finite, and otherwise 0. The `UPDATE_CHECKSUM_COUNT`
    checksums are added to `checksums`. Unless it is empty, `row_codes` receives the code of each
    row's new second moment. A dry run changes only the checksums, and gives each work item to
    another thread than an update does.
    """
    arrays = (weights, first_moment, second_moment, gradient)
    element_count = _get_common_length(*arrays)
    row_length = _SEGMENT_ELEMENTS
    if len(row_codes):
        row_length = gradient.reshape(len(row_codes), -1).shape[1]
    item_elements = row_length * max(1, _UPDATE_ITEM_ELEMENTS // row_length)
    return _update_rows.run(
        -(-element_count // item_elements),
        *arrays,
        _check_checksums(checksums, UPDATE_CHECKSUM_COUNT),
        row_codes,
        row_length,
        item_elements,
        is_dry_run,
        *coefficients,
    )
