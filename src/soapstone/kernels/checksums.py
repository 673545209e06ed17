"""Additive checksums, which kernels compute from the values in their registers.

That of an accumulator is the sum of its integers, so the checksum of a sum is the sum of the
checksums. That of float32 values is the sum of `bits[i] * (2 * i + 1)` in row-major order, which
any one or two flipped bits change. Both are int64s that wrap.
"""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from itertools import starmap
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.array_tables import (
    Entry,
    build_table,
    check_arrays,
    get_array_address,
    get_item_bytes,
    get_shape,
    locate_elements,
    run_groups,
)
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    Int32Matrix,
    Int64Array,
    Int64Matrix,
    inline_function,
)
from soapstone.kernels.rowwise.rows import load_elements, store_elements
from soapstone.kernels.simd import system
from soapstone.kernels.simd.bfloat16 import round_to_bfloat16
from soapstone.kernels.simd.widening import multiply_widening
from soapstone.kernels.threadpool.pool import kernel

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
    item: int,
    scratch: int,
    table: Int64Matrix,
    checksums: Int64Array,
    is_rounded: bool,
    copies: bool,
) -> None:
    index, start, stop = locate_elements(table, item)
    _, width = get_shape(table, index)
    terms = simd.broadcast(np.int64, 0)
    for row in range(start // width, (stop + width - 1) // width):
        source = get_array_address(table, index, 0, row), get_item_bytes(table, index, 0)
        target = get_array_address(table, index, copies, row), get_item_bytes(table, index, copies)
        column_stop = min(stop - row * width, width)
        for column in range(max(start - row * width, 0), column_stop, LANE_COUNT):
            values = load_elements(source, column, column_stop)
            if copies:
                store_elements(target, column, column_stop, values)
            if is_rounded:
                values = round_to_bfloat16(values)
            terms += get_checksum_terms(values, row * width + column, column_stop - column)
    add_checksum_terms(checksums, index, terms)


def _build_entry(*arrays: NDArray[Any]) -> Entry:
    """Return `arrays` as an entry of `_add_elements`, with rows that are as long as possible."""
    check_arrays(arrays, [np.uint16 if a.itemsize == 2 else np.float32 for a in arrays])
    is_contiguous = all(array.flags.c_contiguous for array in arrays)
    return [array.reshape(-1) for array in arrays] if is_contiguous else arrays


def _sum_entries(entries: Iterable[Entry], is_rounded: bool, copies: bool) -> list[int]:
    def sum_group(group: list[Entry]) -> Int64Array:
        checksums = np.zeros(len(group), np.int64)
        _add_elements.run(*build_table(group), checksums, is_rounded, copies)
        return checksums

    return list(map(int, run_groups(sum_group, entries, lambda entry: entry[0].size)))


def compute_checksums(arrays: Iterable[NDArray[Any]]) -> list[int]:
    """Return `compute_checksum` of each of `arrays`. This uses the thread pool."""
    return _sum_entries(map(_build_entry, arrays), False, False)


def compute_checksums_serially(arrays: Iterable[NDArray[Any]]) -> list[int]:
    """Return `compute_checksum` of each of `arrays`, from one launch. Any thread may call this."""
    entries = list(map(_build_entry, arrays))
    checksums = np.zeros(len(entries), np.int64)
    _add_elements.run_serial(*build_table(entries), checksums, False, False)
    return list(map(int, checksums))


def copy_with_checksums(pairs: Sequence[tuple[Float32Matrix, NDArray[Any]]]) -> list[int]:
    """Return the checksum that each target must have, and copy its source to it, on the pool.

    The targets of the (source, target) `pairs` are all float32 or all bfloat16.
    """
    is_rounded = any(target.dtype == np.uint16 for _, target in pairs)
    return _sum_entries(starmap(_build_entry, pairs), is_rounded, True)


def add_checksum(checksum: Int64Array, values: NDArray[Any]) -> None:
    """Add `compute_checksum` of `values` to `checksum[0]`, in a launch that may be recorded."""
    _add_elements.run(*build_table([_build_entry(values)]), checksum, False, False)


def compute_checksum(values: NDArray[Any], *, is_rounded: bool = False) -> int:
    """Return the checksum of the vector or matrix `values`, or of their nearest bfloat16s.

    bfloat16 `values` count as the equal float32s. Any thread may call this.
    """
    checksum = np.zeros(1, np.int64)
    is_rounded &= values.dtype == np.float32
    _add_elements.run_serial(*build_table([_build_entry(values)]), checksum, is_rounded, False)
    return int(checksum[0])
