"""The conversion of fixed-point gradients, and the AdamW update, for many chunks in one launch."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.array_tables import (
    Entry,
    build_table,
    check_arrays,
    count_items,
    get_array_address,
    get_shape,
    locate_elements,
)
from soapstone.kernels.checksums import get_checksum_terms
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.deltas import get_upper_halves, load_lanes, store_lanes
from soapstone.kernels.jit.compiler import (
    Float32Array,
    Float32Matrix,
    Float64Array,
    Int64Array,
    Int64Matrix,
    inline_function,
)
from soapstone.kernels.rowwise.rows import load_columns, store_columns
from soapstone.kernels.simd import system
from soapstone.kernels.threadpool.pool import kernel

_SEGMENT_ELEMENTS = 4096
"""The elements of one partial sum of squares, which divide those of a work item."""

_NO_PREVIOUS = np.empty(0, np.uint16)
_NO_MULTIPLIERS = np.empty(0, np.float32)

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


class Conversion(NamedTuple):
    """Set `gradient` to `accumulator * scale`, and zero `accumulator`.

    Each row of an int32 accumulator is also divided by its entry of `multipliers`. The two
    `checksums` add those of the integers that were read and of the gradient that was written.
    """

    gradient: Float32Array
    accumulator: NDArray[Any]
    scale: float
    multipliers: Float32Array = _NO_MULTIPLIERS
    checksums: Int64Array | None = None


class ChunkUpdate(NamedTuple):
    """Update `arrays`, which are the weights, both moments and the gradient, in place.

    `checksums` add the `UPDATE_CHECKSUM_COUNT` checksums. `previous` receives the old weights'
    `deltas.get_upper_halves` with `is_rounded`.
    """

    arrays: Sequence[Float32Array]
    coefficients: Coefficients
    checksums: Int64Array | None = None
    previous: NDArray[np.uint16] | None = None
    is_rounded: bool = False


def _check_checksums(checksums: Int64Array | None, count: int) -> Int64Array:
    if checksums is not None and (len(checksums), checksums.dtype) != (count, np.int64):
        raise ValueError(f"expected {count} int64 checksums, got {checksums!r}")
    return np.zeros(count, np.int64) if checksums is None else checksums


def _allocate_square_sums(values: Float32Array) -> Float64Array:
    return np.empty(-(-len(values) // _SEGMENT_ELEMENTS), np.float64)


@inline_function
def _add_checksums(address: int, terms: Any) -> None:
    """Add each int64 vector of the tuple `terms` to its checksum, from `address` on."""
    for index in range(len(terms)):
        system.atomic_add(address + 8 * index, simd.sum_lanes(terms[index]))


@inline_function
def _convert_run(
    gradient: int, accumulator: int, is_wide: bool, elements: range, scale: float, totals: Any
) -> Any:
    """Return `totals`, the squares and the terms of both checksums, after `elements`."""
    squares, integer_terms, gradient_terms = totals
    stop = elements.stop
    for index in range(elements.start, stop, LANE_COUNT):
        if not is_wide:
            words = simd.bitcast(np.int32, load_columns(accumulator, index, stop))
            store_columns(accumulator, index, stop, simd.broadcast(np.float32, 0.0))
            integers = simd.convert(np.int64, words)
            wide_integers = simd.convert(np.float64, words)
        else:
            integers = load_lanes(np.int64, accumulator + 8 * index, stop - index)
            store_lanes(accumulator + 8 * index, simd.broadcast(np.int64, 0), stop - index)
            wide_integers = simd.convert(np.float64, integers)
        values = simd.convert(np.float32, wide_integers * scale)
        store_columns(gradient, index, stop, values)
        wide_values = simd.convert(np.float64, values)
        squares = simd.fma(wide_values, wide_values, squares)
        integer_terms += integers
        gradient_terms += get_checksum_terms(values, index, stop - index)
    return squares, integer_terms, gradient_terms


@kernel
def _convert_elements(
    item: int, scratch: int, table: Int64Matrix, scales: Float64Array, row_counts: Int64Array
) -> None:
    """Convert the item's sums to gradients. `row_counts` is 0 for entries without multipliers."""
    index, first, last = locate_elements(table, item)
    gradient = get_array_address(table, index, 0)
    accumulator = get_array_address(table, index, 1)
    width = get_shape(table, index)[1] // max(1, row_counts[index])
    integer_terms = gradient_terms = simd.broadcast(np.int64, 0)
    for start in range(first, last, _SEGMENT_ELEMENTS):
        stop = min(start + _SEGMENT_ELEMENTS, last)
        totals = simd.broadcast(np.float64, 0.0), integer_terms, gradient_terms
        if not row_counts[index]:
            totals = _convert_run(
                gradient, accumulator, True, range(start, stop), scales[index], totals
            )
        else:
            for row in range(start // width, (stop + width - 1) // width):
                multiplier = simd.load_scalar(np.float32, get_array_address(table, index, 2, row))
                scale = scales[index] / np.float64(multiplier)
                elements = range(max(start, row * width), min(stop, (row + 1) * width))
                totals = _convert_run(gradient, accumulator, False, elements, scale, totals)
        squares, integer_terms, gradient_terms = totals
        square_sum = get_array_address(table, index, 3, start // _SEGMENT_ELEMENTS)
        simd.store(square_sum, simd.sum_lanes(squares))
    _add_checksums(get_array_address(table, index, 4), (integer_terms, gradient_terms))


def convert_sums(conversions: Sequence[Conversion]) -> list[Float64Array]:
    """Return the float64 sum of squares of each segment of each gradient, and run `conversions`."""
    entries = []
    for gradient, accumulator, _, multipliers, checksums in conversions:
        check_arrays(
            (gradient, accumulator), (np.float32, np.int32 if len(multipliers) else np.int64)
        )
        if len(multipliers) and len(gradient) % len(multipliers):
            raise ValueError(f"{len(gradient)} elements are not {len(multipliers)} whole rows")
        outputs = _allocate_square_sums(gradient), _check_checksums(checksums, 2)
        entries.append((gradient, accumulator, multipliers, *outputs))
    scales = np.array([item.scale for item in conversions], np.float64)
    row_counts = np.array([len(item.multipliers) for item in conversions], np.int64)
    _convert_elements.run(*build_table(entries), scales, row_counts)
    return [entry[3] for entry in entries]


@kernel
def _sum_segment_squares(item: int, scratch: int, table: Int64Matrix) -> None:
    index, first, last = locate_elements(table, item)
    for start in range(first, last, _SEGMENT_ELEMENTS):
        stop = min(start + _SEGMENT_ELEMENTS, last)
        squares = simd.broadcast(np.float64, 0.0)
        for column in range(start, stop, LANE_COUNT):
            values = load_columns(get_array_address(table, index, 0), column, stop)
            wide_values = simd.convert(np.float64, values)
            squares = simd.fma(wide_values, wide_values, squares)
        square_sum = get_array_address(table, index, 1, start // _SEGMENT_ELEMENTS)
        simd.store(square_sum, simd.sum_lanes(squares))


def sum_squares(arrays: Sequence[Float32Array]) -> list[Float64Array]:
    """Return the float64 sum of squares of each segment of each of `arrays`."""
    entries = [(values, _allocate_square_sums(values)) for values in arrays]
    _sum_segment_squares.run(*build_table(entries))
    return [square_sums for _, square_sums in entries]


@kernel
def _update_elements(
    item: int, scratch: int, table: Int64Matrix, scalars: Float32Matrix, is_dry_run: bool
) -> bool:
    """Apply AdamW to the item's elements, and return whether a result is not finite.

    A row of `scalars` has the `Coefficients`, whether there is `previous`, and `is_rounded`.
    """
    if is_dry_run:
        item = (item + count_items(table) // 2) % count_items(table)
    entry, start, stop = locate_elements(table, item)
    weights = get_array_address(table, entry, 0)
    first_moment = get_array_address(table, entry, 1)
    second_moment = get_array_address(table, entry, 2)
    gradient = get_array_address(table, entry, 3)
    previous = get_array_address(table, entry, 5)
    (
        gradient_scale,
        first_decay,
        first_rate,
        second_decay,
        second_rate,
        weight_scale,
        step_size,
        root_scale,
        epsilon,
        has_previous,
        is_rounded,
    ) = scalars[entry]
    # A product with zero is NaN exactly if its other factor is not finite.
    zeros = simd.broadcast(np.float32, 0.0)
    weight_terms = first_terms = second_terms = gradient_terms = simd.broadcast(np.int64, 0)
    new_weight_terms = new_first_terms = new_second_terms = simd.broadcast(np.int64, 0)
    for index in range(start, stop, LANE_COUNT):
        mean = load_columns(gradient, index, stop)
        first = load_columns(first_moment, index, stop)
        second = load_columns(second_moment, index, stop)
        values = load_columns(weights, index, stop)
        weight_terms += get_checksum_terms(values, index, stop - index)
        first_terms += get_checksum_terms(first, index, stop - index)
        second_terms += get_checksum_terms(second, index, stop - index)
        gradient_terms += get_checksum_terms(mean, index, stop - index)
        clipped = mean * gradient_scale
        first = simd.fma(clipped, first_rate, first * first_decay)
        second = simd.fma(clipped * second_rate, clipped, second * second_decay)
        direction = first / simd.fma(simd.sqrt(second), root_scale, epsilon)
        if has_previous:
            halves = simd.convert(np.uint16, get_upper_halves(values, is_rounded != 0))
            store_lanes(previous + 2 * index, halves, stop - index)
        values = simd.fma(direction, -step_size, values * weight_scale)
        if not is_dry_run:
            store_columns(first_moment, index, stop, first)
            store_columns(second_moment, index, stop, second)
            store_columns(weights, index, stop, values)
        new_weight_terms += get_checksum_terms(values, index, stop - index)
        new_first_terms += get_checksum_terms(first, index, stop - index)
        new_second_terms += get_checksum_terms(second, index, stop - index)
        zeros = simd.fma(values * 0.0, second, zeros)  # `first` is finite if `values` is.
    read_terms = weight_terms, first_terms, second_terms, gradient_terms
    written_terms = new_weight_terms, new_first_terms, new_second_terms
    _add_checksums(get_array_address(table, entry, 4), read_terms + written_terms)
    return simd.any_lane(zeros != 0.0)


def apply_updates(updates: Sequence[ChunkUpdate], *, is_dry_run: bool = False) -> int:
    """Return 1 if a new weight or moment of `updates` is not finite, and otherwise 0.

    A dry run changes only the checksums, and gives each work item to another thread than the same
    `updates` otherwise do.
    """
    entries: list[Entry] = []
    scalars = []
    for arrays, coefficients, checksums, previous, is_rounded in updates:
        check_arrays(arrays, [np.float32] * 4)
        if previous is not None:
            check_arrays((arrays[0], previous), (np.float32, np.uint16))
        checksums = _check_checksums(checksums, UPDATE_CHECKSUM_COUNT)
        entries.append((*arrays, checksums, _NO_PREVIOUS if previous is None else previous))
        scalars.append((*coefficients, previous is not None, is_rounded))
    with np.errstate(over="ignore"):  # An infinite coefficient gives a state that is not finite.
        return _update_elements.run(
            *build_table(entries), np.array(scalars, np.float32), is_dry_run
        )


def apply_adamw(
    weights: Float32Array,
    first_moment: Float32Array,
    second_moment: Float32Array,
    gradient: Float32Array,
    coefficients: Coefficients,
) -> int:
    """Return the result of `apply_updates` for one chunk."""
    arrays = weights, first_moment, second_moment, gradient
    return apply_updates([ChunkUpdate(arrays, coefficients)])
