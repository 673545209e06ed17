"""RMSNorm of each head by itself, with one weight for all heads.

The weight's gradient is rounded to fixed point for each token block and head, so that it does not
depend on which heads a shard or a work item has.
"""

from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.checksums import add_checksum_terms, get_accumulator_checksum
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.fused_checksums import (
    add_checksums_after,
    add_checksums_before,
    claim_checksums,
)
from soapstone.kernels.headroom import compute_headroom_mask, update_peaks
from soapstone.kernels.jit.compiler import (
    Float32Array,
    Float32Matrix,
    FloatMatrix,
    Int64Array,
    Int64Matrix,
    inline_function,
)
from soapstone.kernels.rowwise.norm import compute_scale, load_weights
from soapstone.kernels.rowwise.rows import (
    count_prefetched_rows,
    count_row_items,
    get_item_rows,
    get_vector,
    load_values_before,
    prefetch_values,
    store_values_before,
)
from soapstone.kernels.simd import system
from soapstone.kernels.threadpool.pool import get_thread_count, kernel

_MAX_ITEM_COLUMNS = 16384
"""Bounds the scratch memory for a work item's column sums."""

_NO_SUMS = np.empty(0, np.int64)


@inline_function
def _compute_head_scale(
    source: FloatMatrix, row: int, start: int, size: int, epsilon: np.float32
) -> Any:
    """Return 1 / sqrt(mean square + `epsilon`) of `size` values of `row` from column `start` on."""
    squares = simd.broadcast(np.float32, 0.0)
    for column in range(start, start + size, LANE_COUNT):
        values = load_values_before(source, row, column, start + size)
        squares = simd.fma(values, values, squares)
    return compute_scale(simd.sum_lanes(squares), size, epsilon)


@kernel
def _normalize_rows(
    item: int,
    scratch: int,
    checksums: Int64Matrix,
    output: FloatMatrix,
    source: FloatMatrix,
    weight: Float32Array,
    has_unit_offset: bool,
    epsilon: np.float32,
) -> None:
    size = len(weight)
    rows = get_item_rows(item, source.shape)
    add_checksums_before(checksums, scratch, rows)
    for row in rows:
        for start in range(0, source.shape[1], size):
            scale = _compute_head_scale(source, row, start, size, epsilon)
            stop = start + size
            for column in range(start, stop, LANE_COUNT):
                prefetch_values(source, row + 1, column)
                values = load_values_before(source, row, column, stop) * scale
                values *= load_weights(weight, column - start, has_unit_offset)
                store_values_before(output, row, column, stop, values)
    add_checksums_after(checksums, scratch, rows)


@kernel
def _differentiate_block(
    item: int,
    scratch: int,
    source_gradient: FloatMatrix,
    sums: Int64Array,
    checksum: Int64Array,
    gradient: FloatMatrix,
    source: FloatMatrix,
    weight: Float32Array,
    has_unit_offset: bool,
    epsilon: np.float32,
    boundaries: Int64Array,
    limit: float,
    item_heads: int,
) -> int:
    size = len(weight)
    padded_size = LANE_COUNT * ((size + LANE_COUNT - 1) // LANE_COUNT)
    block, strip = divmod(item, -(-source.shape[1] // (item_heads * size)))
    first_head = strip * item_heads
    head_count = min(item_heads, source.shape[1] // size - first_head)
    rows_ahead = count_prefetched_rows(head_count * size)
    totals = scratch + 8 * padded_size  # The integer sums come first.
    for column in range(0, (2 + head_count) * padded_size, LANE_COUNT):
        simd.store(scratch + 4 * column, simd.broadcast(np.float32, 0.0))
    for row in range(boundaries[block], boundaries[block + 1]):
        for index in range(head_count):
            start = size * (first_head + index)
            stop = start + size
            products = simd.broadcast(np.float32, 0.0)
            for column in range(start, stop, LANE_COUNT):
                terms = load_values_before(gradient, row, column, stop)
                terms *= load_weights(weight, column - start, has_unit_offset)
                products = simd.fma(terms, load_values_before(source, row, column, stop), products)
            scale = _compute_head_scale(source, row, start, size, epsilon)
            slope = simd.sum_lanes(products) / np.float32(size) * scale * scale
            for column in range(start, stop, LANE_COUNT):
                prefetch_values(source, row + rows_ahead, column)
                prefetch_values(gradient, row + rows_ahead, column)
                prefetch_values(source_gradient, row + rows_ahead, column)
                values = load_values_before(source, row, column, stop)
                terms = load_values_before(gradient, row, column, stop)
                address = totals + 4 * (index * padded_size + column - start)
                simd.store(address, simd.fma(terms, values * scale, simd.load(np.float32, address)))
                terms *= load_weights(weight, column - start, has_unit_offset)
                results = simd.fma(values, -slope, terms) * scale
                store_values_before(source_gradient, row, column, stop, results)
    if not len(sums):
        return 0
    peaks = simd.broadcast(np.int32, 0)
    lane_sums = simd.broadcast(np.int64, 0)
    for index in range(head_count):
        for column in range(0, size, LANE_COUNT):
            total = simd.load(np.float32, totals + 4 * (index * padded_size + column))
            address = scratch + 8 * column
            lane_sums += simd.accumulate_fixed_point(address, total, limit, size - column)
            peaks = update_peaks(peaks, total)
    for column in range(size):
        integer = simd.load_scalar(np.int64, scratch + 8 * column)
        system.atomic_add(simd.get_address(sums) + 8 * column, integer)
    add_checksum_terms(checksum, 0, lane_sums)
    return compute_headroom_mask(peaks, limit)


def _count_heads(source: FloatMatrix, head_size: int) -> int:
    if source.shape[1] % head_size or head_size > _MAX_ITEM_COLUMNS:
        raise ValueError(
            f"head_size={head_size} does not divide {source.shape[1]} columns, "
            f"or exceeds {_MAX_ITEM_COLUMNS}"
        )
    return source.shape[1] // head_size


def normalize_heads(
    output: FloatMatrix,
    source: FloatMatrix,
    weight: Float32Matrix,
    epsilon: float,
    *,
    has_unit_offset: bool = False,
) -> None:
    """Write the norm of each `len(weight)` columns of `source` to `output`, which may be it."""
    _count_heads(source, len(weight))
    vector = get_vector(weight, len(weight))
    item_count = count_row_items(output, source)
    checksums = claim_checksums(output, source)
    _normalize_rows.run(item_count, checksums, output, source, vector, has_unit_offset, epsilon)


def compute_head_norm_gradients(
    source_gradient: FloatMatrix,
    sums: Int64Matrix | None,
    gradient: FloatMatrix,
    source: FloatMatrix,
    weight: Float32Matrix,
    epsilon: float,
    boundaries: Int64Array,
    limit: float,
    *,
    has_unit_offset: bool = False,
) -> int:
    """Write `source_gradient` and add to the weight's `sums`, if any; return the headroom mask.

    `limit` bounds the term of one token block and head. `source_gradient` may replace an operand.
    """
    head_size = len(weight)
    head_count = _count_heads(source, head_size)
    item_count = min(get_thread_count(), count_row_items(source_gradient, gradient, source))
    block_count = len(boundaries) - 1
    strip_count = -(-item_count // block_count)
    item_heads = min(-(-head_count // strip_count), _MAX_ITEM_COLUMNS // head_size)
    return _differentiate_block.run(
        block_count * -(-head_count // item_heads),
        source_gradient,
        _NO_SUMS if sums is None else get_vector(sums, head_size),
        _NO_SUMS if sums is None else get_accumulator_checksum(sums),
        gradient,
        source,
        get_vector(weight, head_size),
        has_unit_offset,
        epsilon,
        boundaries,
        limit,
        item_heads,
    )
