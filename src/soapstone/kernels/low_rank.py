"""Lossless packing of an int64 matrix as factors of a low rank and a small integer residual.

The weight gradient of an expert with n tokens has rank n, apart from its rounding errors. Row k of
`factors` has one column and then one row of the matrix, after k steps of Gaussian elimination. The
*prediction* sums their outer products, each over its column's largest magnitude, as one FMA chain.
It has the same bits on any CPU, so any factors restore the matrix, and only the size depends on
their quality. All functions run on the calling thread (journal/low-rank-gradients.md).
"""

from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT, SCRATCH_BYTES_PER_THREAD, get_max_packed_bytes
from soapstone.kernels.deltas import load_lanes, store_lanes
from soapstone.kernels.integers import Packing, pack_blocks
from soapstone.kernels.jit.compiler import (
    Int32Matrix,
    Int64Array,
    Int64Matrix,
    UInt8Array,
    inline_function,
)
from soapstone.kernels.threadpool.pool import kernel

_TILE_ROWS = 4
_TILE_COLUMNS = 2 * LANE_COUNT
_STRIP_ROWS = 16
_GROUP_SIZE = 8
_MAX_MAGNITUDE = 2.0**30

_MAX_RANK = 128
_MAX_FACTOR_FRACTION = 0.35
"""Factors with more elements than this part of the matrix's save less time than they take."""

_MIN_RANK_LIMIT = 16
"""A matrix that cannot have this rank is too small to repay the calls."""

_FIRST_FACTOR = 1024
"""The offset of the float32 factors in a thread's scratch memory, after that of `pack_blocks`."""


class _Factors(NamedTuple):
    """Float32 factors, `stride` bytes apart. Each has its column at `left`, its row at `right`."""

    left: int
    right: int
    stride: int


@inline_function
def _locate_factors(scratch: int, shape: tuple[int, int]) -> _Factors:
    """An odd number of cache lines for each factor keeps them in different cache sets."""
    left_bytes = 4 * LANE_COUNT * ((shape[0] + LANE_COUNT - 1) // LANE_COUNT)
    stride = (left_bytes + 4 * shape[1]) | 4 * LANE_COUNT
    return _Factors(scratch + _FIRST_FACTOR, scratch + _FIRST_FACTOR + left_bytes, stride)


@inline_function
def _subtract_terms(
    vector: int, count: int, first_vector: int, first_scalar: int, term_count: int, stride: int
) -> None:
    for first in range(0, count, LANE_COUNT):
        values = simd.load(np.float32, vector + 4 * first)
        for term in range(term_count):
            scalar = simd.load_scalar(np.float32, first_scalar + term * stride)
            terms = simd.load(np.float32, first_vector + term * stride + 4 * first)
            values = simd.fma(terms, -scalar, values)
        simd.store(vector + 4 * first, values)


@inline_function
def _eliminate_terms(
    vector: int, count: int, first_vector: int, first_scalar: int, rank: int, stride: int
) -> tuple[int, float]:
    """Subtract `rank` scaled vectors from `vector`, and round it. Return its largest magnitude."""
    grouped_rank = rank - rank % _GROUP_SIZE
    for term in range(0, grouped_rank * stride, _GROUP_SIZE * stride):
        _subtract_terms(
            vector, count, first_vector + term, first_scalar + term, _GROUP_SIZE, stride
        )
    for term in range(grouped_rank * stride, rank * stride, stride):
        _subtract_terms(vector, count, first_vector + term, first_scalar + term, 1, stride)
    maxima = simd.broadcast(np.float32, 0.0)
    indices = simd.broadcast(np.int32, 0)
    for first in range(0, count, LANE_COUNT):
        values = simd.round_even(simd.load(np.float32, vector + 4 * first))
        simd.store(vector + 4 * first, values)
        indices = simd.select(
            abs(values) > maxima, simd.get_lane_indices(np.int32) + first, indices
        )
        maxima = simd.maximum(abs(values), maxima)
    maximum = simd.max_lanes(maxima)
    index: Any = np.int64(simd.max_lanes(simd.select(maxima == maximum, indices, 0)))
    return index, maximum


@inline_function
def _compute_column(
    matrix: Int64Matrix, floats: _Factors, rank: int, column: int
) -> tuple[int, float]:
    """Write what `rank` factors leave of `column` as the next. Return as `_eliminate_terms`."""
    target = floats.left + rank * floats.stride
    simd.store(target + floats.right - floats.left - 4 * LANE_COUNT, simd.broadcast(np.int32, 0))
    for row in range(matrix.shape[0]):
        simd.store(target + 4 * row, np.float32(matrix[row, column]))
    scalars = floats.right + 4 * column
    return _eliminate_terms(target, matrix.shape[0], floats.left, scalars, rank, floats.stride)


@inline_function
def _compute_row(matrix: Int64Matrix, floats: _Factors, rank: int, row: int) -> tuple[int, float]:
    """Write what `rank` factors leave of `row` as the next. Return as `_eliminate_terms`."""
    target = floats.right + rank * floats.stride
    for column in range(0, matrix.shape[1], LANE_COUNT):
        values = simd.load(np.int64, simd.get_row_address(matrix, row) + 8 * column)
        simd.store(target + 4 * column, simd.convert(np.float32, values))
    scalars = floats.left + 4 * row
    return _eliminate_terms(target, matrix.shape[1], floats.right, scalars, rank, floats.stride)


@inline_function
def _load_factor(factor: int, floats: _Factors, index: int, shape: tuple[int, int]) -> None:
    """Convert the int32 values at `factor` to entry `index` of `floats`."""
    row_count, column_count = shape
    maxima = simd.broadcast(np.float32, 1.0)
    for row in range(0, row_count, LANE_COUNT):
        values = simd.convert(np.float32, load_lanes(np.int32, factor + 4 * row, row_count - row))
        maxima = simd.maximum(abs(values), maxima)
    inverse = np.float32(1.0) / simd.max_lanes(maxima)
    for row in range(0, row_count, LANE_COUNT):
        values = simd.convert(np.float32, load_lanes(np.int32, factor + 4 * row, row_count - row))
        simd.store(floats.left + index * floats.stride + 4 * row, values * inverse)
    for column in range(0, column_count, LANE_COUNT):
        values = simd.convert(np.float32, simd.load(np.int32, factor + 4 * (row_count + column)))
        simd.store(floats.right + index * floats.stride + 4 * column, values)


@inline_function
def _store_integers(target: int, source: int, count: int, sign: float) -> None:
    for first in range(0, count, LANE_COUNT):
        values = simd.convert(np.int32, simd.load(np.float32, source + 4 * first) * sign)
        store_lanes(target + 4 * first, values, count - first)


@kernel
def _find_factors(
    item: int, scratch: int, factors: Int32Matrix, matrix: Int64Matrix, is_probe: bool
) -> int:
    """Return how many `factors` leave only rounding errors, or 0 if all but one do not."""
    floats = _locate_factors(scratch, matrix.shape)
    row_count, column_count = matrix.shape
    noise = 1.0
    for rank in range(len(factors)):
        row, pivot = _compute_column(matrix, floats, rank, rank)
        if not is_probe:  # A pivot that is large in its row too saves a bit of each residual.
            column, _ = _compute_row(matrix, floats, rank, row)
            row, pivot = _compute_column(matrix, floats, rank, column)
        _, maximum = _compute_row(matrix, floats, rank, row)
        noise = max(noise, maximum * 2.0**-22)
        if not max(pivot, maximum) < _MAX_MAGNITUDE:
            return 0
        if maximum <= noise * (16 + 4 * rank):
            return rank
        left = floats.left + rank * floats.stride
        sign = 1.0 if simd.load_scalar(np.float32, left + 4 * row) > 0 else -1.0
        factor = simd.get_row_address(factors, rank)
        _store_integers(factor, left, row_count, sign)
        _store_integers(
            factor + 4 * row_count, floats.right + rank * floats.stride, column_count, 1.0
        )
        _load_factor(factor, floats, rank, matrix.shape)
    return 0


@inline_function
def _add_terms(sums: tuple[Any, Any], address: int, first: Any, second: Any) -> tuple[Any, Any]:
    scalar = simd.load_scalar(np.float32, address)
    return simd.fma(first, scalar, sums[0]), simd.fma(second, scalar, sums[1])


@inline_function
def _round_prediction(sums: Any) -> Any:
    clamped = simd.maximum(simd.minimum(sums, _MAX_MAGNITUDE), -_MAX_MAGNITUDE)
    return simd.convert(np.int64, simd.convert(np.int32, clamped))


@inline_function
def _combine_strip(
    target: Int64Matrix, source: Int64Matrix, floats: _Factors, rank: int, first_row: int, sign: int
) -> Any:
    """Set `target` to `source` plus `sign` times the prediction's rows from `first_row` on.

    Return lanes whose sum is that of `source`.
    """
    checksums = simd.broadcast(np.int64, 0)
    zeros = simd.broadcast(np.float32, 0.0)
    for column in range(0, source.shape[1], _TILE_COLUMNS):
        for row in range(0, len(source), _TILE_ROWS):
            tile = (zeros, zeros), (zeros, zeros), (zeros, zeros), (zeros, zeros)
            for term in range(rank - 1, -1, -1):
                left = floats.left + term * floats.stride + 4 * (first_row + row)
                right = floats.right + term * floats.stride + 4 * column
                first = simd.load(np.float32, right)
                second = simd.load(np.float32, right + 4 * LANE_COUNT)
                tile = (
                    _add_terms(tile[0], left, first, second),
                    _add_terms(tile[1], left + 4, first, second),
                    _add_terms(tile[2], left + 8, first, second),
                    _add_terms(tile[3], left + 12, first, second),
                )
            for index in range(min(_TILE_ROWS, len(source) - row)):
                for half in range(2):
                    offset = 8 * (column + LANE_COUNT * half)
                    values = simd.load(np.int64, simd.get_row_address(source, row + index) + offset)
                    checksums += values
                    prediction = _round_prediction(tile[index][half])
                    values = values + prediction if sign > 0 else values - prediction
                    simd.store(simd.get_row_address(target, row + index) + offset, values)
    return checksums


@inline_function
def _load_factors(scratch: int, factors: Int32Matrix, shape: tuple[int, int]) -> _Factors:
    floats = _locate_factors(scratch, shape)
    for index in range(len(factors)):
        _load_factor(simd.get_row_address(factors, index), floats, index, shape)
    return floats


@kernel
def _pack_residual(
    item: int,
    scratch: int,
    packed: UInt8Array,
    matrix: Int64Matrix,
    factors: Int32Matrix,
    strip: Int64Matrix,
    strip_bytes: int,
    results: Int64Array,
) -> bool:
    """Return whether less than `strip_bytes` of `packed` were left for a strip."""
    floats = _load_factors(scratch, factors, matrix.shape)
    for row in range(0, len(matrix), _STRIP_ROWS):
        if results[0] + strip_bytes > len(packed):
            return True
        source = matrix[row : row + _STRIP_ROWS]
        results[1] += simd.sum_lanes(_combine_strip(strip, source, floats, len(factors), row, -1))
        residual = strip[: len(source)]
        results[0] += pack_blocks(scratch, packed[results[0] :], residual, np.uint64, 8, False)[0]
    return False


@kernel
def _add_prediction(item: int, scratch: int, matrix: Int64Matrix, factors: Int32Matrix) -> None:
    floats = _load_factors(scratch, factors, matrix.shape)
    for row in range(0, len(matrix), _STRIP_ROWS):
        strip = matrix[row : row + _STRIP_ROWS]
        _combine_strip(strip, strip, floats, len(factors), row, 1)


def get_max_rank(row_count: int, column_count: int) -> int:
    """Return the most factors that a matrix of this shape gets."""
    length = row_count + column_count
    fitting_count = (SCRATCH_BYTES_PER_THREAD - _FIRST_FACTOR) // (4 * length + 8 * LANE_COUNT)
    rank = int(_MAX_FACTOR_FRACTION * row_count * column_count / length)
    rank = min(rank, _MAX_RANK, fitting_count - 1)
    return rank if rank >= _MIN_RANK_LIMIT and not column_count % _TILE_COLUMNS else 0


def find_factors(matrix: Int64Matrix) -> Int32Matrix | None:
    """Return the factors of `matrix`, or None if it is zero or its rank is not low.

    A corner that is slightly larger than the rank limit shows that at less cost.
    """
    if not (max_rank := get_max_rank(*matrix.shape)):
        return None
    size = (max_rank + LANE_COUNT + 4) // LANE_COUNT * LANE_COUNT
    factors = np.empty((max_rank + 1, sum(matrix.shape)), np.int32)
    if not _find_factors.run_serial(1, factors, matrix[:size, :size], True):
        return None
    rank = _find_factors.run_serial(1, factors, matrix, False)
    return factors[:rank] if rank else None


def pack_residual(packed: UInt8Array, matrix: Int64Matrix, factors: Int32Matrix) -> Packing | None:
    """Write `matrix` minus the prediction of `factors` in the format of `pack_integers`.

    The checksum is that of `matrix`, which stays unchanged. Return None if `packed` is too small.
    """
    _check_factors(matrix, factors)
    strip = np.empty((_STRIP_ROWS, matrix.shape[1]), np.int64)
    results = np.zeros(len(Packing._fields), np.int64)
    arguments = packed, matrix, factors, strip, get_max_packed_bytes(*strip.shape), results
    return None if _pack_residual.run_serial(1, *arguments) else Packing(*results.tolist())


def add_prediction(matrix: Int64Matrix, factors: Int32Matrix) -> None:
    """Add what `pack_residual` subtracted for `factors` to `matrix`."""
    _check_factors(matrix, factors)
    _add_prediction.run_serial(1, matrix, factors)


def _check_factors(matrix: Int64Matrix, factors: Int32Matrix) -> None:
    max_rank = get_max_rank(*matrix.shape)
    if not 0 < len(factors) <= max_rank or factors.shape[1] != sum(matrix.shape):
        raise ValueError(
            f"factors have shape {factors.shape}, expected 1 to {max_rank} rows of "
            f"{sum(matrix.shape)} for a matrix of shape {matrix.shape}"
        )
