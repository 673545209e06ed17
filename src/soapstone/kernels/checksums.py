"""Additive checksums, which kernels compute from the values in their registers.

That of an accumulator is the sum of its integers, so the checksum of a sum is the sum of the
checksums. That of float32 values is the sum of `bits[i] * (2 * i + 1)` in row-major order, which
any one or two flipped bits change. Both are int64s that wrap.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Annotated, Any

import numpy as np
from numba import types
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    Int32Matrix,
    Int64Array,
    Int64Matrix,
    inline_function,
)
from soapstone.kernels.rowwise.rows import load_columns
from soapstone.kernels.simd import system
from soapstone.kernels.simd.bfloat16 import round_to_bfloat16
from soapstone.kernels.simd.widening import multiply_widening
from soapstone.kernels.threadpool.pool import kernel

_ITEM_ELEMENTS = 16384
_BFloat16Array = Annotated[NDArray[np.uint16], types.uint16[::1]]

TrackedAccumulators = Sequence[tuple[Int64Matrix, Int64Array]]
_tracked: ContextVar[TrackedAccumulators] = ContextVar("tracked_accumulators", default=())


@contextmanager
def track_accumulators(pairs: TrackedAccumulators) -> Iterator[None]:
    """Make the body's kernel calls add to `checksum[0]` all that they add to `accumulator`.

    That holds for each (accumulator, checksum) of `pairs`, and for calls that are only recorded.
    """
    token = _tracked.set(pairs)
    try:
        yield
    finally:
        _tracked.reset(token)


def get_accumulator_checksum(accumulator: Int64Matrix | Int32Matrix) -> Int64Array:
    """Return the checksum that a kernel must update when it adds to `accumulator`."""
    for matrix, checksum in _tracked.get():
        if np.may_share_memory(matrix, accumulator):
            return checksum
    return np.zeros(1, np.int64)


def compute_integer_checksum(accumulator: Int64Matrix) -> int:
    """Return the checksum of the present content of `accumulator`. Any thread may call this."""
    return int(accumulator.sum())


@inline_function
def get_checksum_terms(values: Any, index: int, count: int) -> Any:
    """Return the int64 terms of the first `count` float32 `values`, from element `index` on."""
    lanes = simd.get_lane_indices(np.uint32)
    factors = simd.select(lanes < count, lanes * 2 + (2 * index + 1), 0)
    return multiply_widening(simd.bitcast(np.uint32, values), factors)


@inline_function
def sum_row_terms(address: int, byte_count: int, index: int, prefetch_offset: int = 0) -> Any:
    """Return the int64 terms of the bytes at `address`, as 32-bit words from number `index` on.

    An incomplete last word is padded with zeros. Each load prefetches `prefetch_offset` ahead.
    """
    terms = simd.broadcast(np.int64, 0)
    factors = simd.get_lane_indices(np.uint32) * 2 + (2 * index + 1)
    stop = address + (byte_count & -4 * LANE_COUNT)
    while address < stop:
        simd.prefetch(address + prefetch_offset)
        terms += multiply_widening(simd.load(np.uint32, address), factors)
        factors += 2 * LANE_COUNT
        address += 4 * LANE_COUNT
    remainder = byte_count % (4 * LANE_COUNT)
    if remainder:
        words = simd.load_masked(np.uint32, stop, remainder >> 2)
        is_last = simd.get_lane_indices(np.int32) == remainder >> 2
        for offset in range(remainder & -4, remainder):
            bits = np.int64(simd.load_scalar(np.uint8, stop + offset)) << 8 * (offset & 3)
            words = simd.select(is_last, words | bits, words)
        terms += multiply_widening(words, factors)
    return terms


@inline_function
def add_checksum_terms(checksums: Int64Array, index: int, terms: Any) -> None:
    """Add the int64 vector `terms` to `checksums[index]`, which other threads add to as well."""
    system.atomic_add(simd.get_address(checksums) + 8 * index, simd.sum_lanes(terms))


@kernel
def _add_elements(
    item: int, scratch: int, checksum: Int64Array, matrix: Float32Matrix, is_rounded: bool
) -> None:
    terms = simd.broadcast(np.int64, 0)
    width = matrix.shape[1]
    start = item * _ITEM_ELEMENTS
    stop = min(start + _ITEM_ELEMENTS, matrix.size)
    for row in range(start // width, (stop + width - 1) // width):
        address = simd.get_row_address(matrix, row)
        column_stop = min(stop - row * width, width)
        for column in range(max(start - row * width, 0), column_stop, LANE_COUNT):
            values = load_columns(address, column, column_stop)
            if is_rounded:
                values = round_to_bfloat16(values)
            terms += get_checksum_terms(values, row * width + column, column_stop - column)
    add_checksum_terms(checksum, 0, terms)


@kernel
def _add_bfloat16_elements(
    item: int, scratch: int, checksum: Int64Array, values: _BFloat16Array
) -> None:
    terms = simd.broadcast(np.int64, 0)
    stop = min((item + 1) * _ITEM_ELEMENTS, len(values))
    for index in range(item * _ITEM_ELEMENTS, stop, LANE_COUNT):
        halves = simd.load_masked(np.uint16, simd.get_address(values) + 2 * index, stop - index)
        terms += get_checksum_terms(simd.convert(np.uint32, halves) << 16, index, stop - index)
    add_checksum_terms(checksum, 0, terms)


def _build_call(checksum: Int64Array, values: Any, is_rounded: bool) -> tuple[Any, tuple[Any, ...]]:
    """Return a kernel and its arguments. bfloat16 `values` count as the equal float32s."""
    item_count = -(-values.size // _ITEM_ELEMENTS)
    if values.dtype == np.uint16:
        return _add_bfloat16_elements, (item_count, checksum, values.ravel())
    matrix = values.reshape(1, -1) if values.flags.c_contiguous else values
    return _add_elements, (item_count, checksum, matrix, is_rounded)


def add_checksum(checksum: Int64Array, values: Float32Matrix, *, is_rounded: bool = False) -> None:
    """Add `compute_checksum` of the vector or matrix `values` to `checksum[0]`, on the pool."""
    elements, arguments = _build_call(checksum, values, is_rounded)
    elements.run(*arguments)


def compute_checksum(values: Float32Matrix, *, is_rounded: bool = False) -> int:
    """Return the checksum of `values`, or of their nearest bfloat16s. Any thread may call this."""
    checksum = np.zeros(1, np.int64)
    elements, arguments = _build_call(checksum, values, is_rounded)
    elements.run_serial(*arguments)
    return int(checksum[0])
