"""Gradients of vector parameters: a float32 sum over each token block, added in fixed point.

Each column's sum takes the block's rows in order. A work item is a strip of columns of a range of
blocks, so that a thread mostly reads the rows that it wrote in the preceding kernel.
"""

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.checksums import add_checksum_terms, get_accumulator_checksum
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.headroom import compute_headroom_mask, update_peaks
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    Int64Array,
    Int64Matrix,
    inline_function,
    native_function,
)
from soapstone.kernels.rowwise.elements import (
    EncodedMatrix,
    describe_matrix,
    get_row,
    load_elements,
    prefetch_elements,
)
from soapstone.kernels.rowwise.rows import get_vector
from soapstone.kernels.simd import system
from soapstone.kernels.threadpool.pool import get_thread_count, kernel

_MAX_STRIP_COLUMNS = 4096
_MIN_ITEM_ELEMENTS = 8192
_PREFETCH_COLUMNS = 1024
"""The prefetch distance, in elements of the strip."""


@native_function
def round_block_sums(
    totals: int, integers: int, width: int, limit: float, checksum: Int64Array
) -> int:
    """Add a block's float32 `totals` to `integers` in fixed point; return the headroom mask.

    The totals become +0. `checksum` is that of the accumulator which `publish_sums` updates.
    """
    peaks = simd.broadcast(np.int32, 0)
    lane_sums = simd.broadcast(np.int64, 0)
    for column in range(0, width, LANE_COUNT):
        total = simd.load(np.float32, totals + 4 * column)
        simd.store(totals + 4 * column, simd.broadcast(np.float32, 0.0))
        lane_sums += simd.accumulate_fixed_point(
            integers + 8 * column, total, limit, width - column
        )
        peaks = update_peaks(peaks, total)
    add_checksum_terms(checksum, 0, lane_sums)
    return compute_headroom_mask(peaks, limit)


@inline_function
def clear_sums(address: int, width: int) -> tuple[int, int]:
    """Return the zeroed `totals` and `integers`, which take 12 bytes for each padded column."""
    total_bytes = 4 * LANE_COUNT * -(-width // LANE_COUNT)
    for offset in range(0, 3 * total_bytes, 4 * LANE_COUNT):
        simd.store(address + offset, simd.broadcast(np.float32, 0.0))
    return address, address + total_bytes


@inline_function
def publish_sums(sums: Int64Array, start: int, integers: int, width: int) -> None:
    """Add `width` `integers` to the accumulator `sums` from `start` on, atomically."""
    for column in range(width):
        integer = simd.load_scalar(np.int64, integers + 8 * column)
        system.atomic_add(simd.get_address(sums) + 8 * (start + column), integer)


@kernel
def _accumulate_strip(
    item: int,
    scratch: int,
    sums: Int64Array,
    checksum: Int64Array,
    gradient: EncodedMatrix,
    source: EncodedMatrix,
    statistics: Float32Matrix,
    is_weighted: bool,
    boundaries: Int64Array,
    limit: float,
    strip_columns: int,
    item_blocks: int,
) -> int:
    block_range, strip = divmod(item, -(-len(sums) // strip_columns))
    start = strip * strip_columns
    first_block = block_range * item_blocks
    width = min(strip_columns, len(sums) - start)
    rows_ahead = _PREFETCH_COLUMNS // width + 1
    totals, integers = clear_sums(scratch, width)
    mask = 0
    for block in range(first_block, min(first_block + item_blocks, len(boundaries) - 1)):
        for row in range(boundaries[block], boundaries[block + 1]):
            gradient_row = get_row(gradient, row, start)
            source_row = get_row(source, row, start)
            for column in range(0, width, LANE_COUNT):
                prefetch_elements(gradient, row + rows_ahead, start + column)
                prefetch_elements(source, row + rows_ahead, start + column)
                total = simd.load(np.float32, totals + 4 * column)
                terms = load_elements(gradient_row, column, width)
                if is_weighted:
                    centered = load_elements(source_row, column, width) - statistics[row, 0]
                    total = simd.fma(terms, centered * statistics[row, 1], total)
                else:
                    total += terms
                simd.store(totals + 4 * column, total)
        mask |= round_block_sums(totals, integers, width, limit, checksum)
    publish_sums(sums, start, integers, width)
    return mask


def check_blocks(boundaries: Int64Array, row_count: int) -> None:
    """Raise ValueError unless the token blocks cover `row_count` rows."""
    if boundaries[0] != 0 or boundaries[-1] != row_count:
        raise ValueError(f"boundaries={boundaries.tolist()} do not cover {row_count} rows")


def accumulate_column_sums(
    sums: Int64Matrix,
    gradient: Float32Matrix,
    boundaries: Int64Array,
    limit: float,
    normalization: tuple[Float32Matrix, Float32Matrix] | None = None,
) -> int:
    """Add the column sums of each block of `gradient` to `sums`; return the headroom mask.

    With `normalization` = (source, statistics), each element is first multiplied by
    `(source - mean) * scale`, where a row of `statistics` is (mean, scale).
    """
    row_count, column_count = gradient.shape
    check_blocks(boundaries, row_count)
    item_count = max(1, min(get_thread_count(), gradient.size // _MIN_ITEM_ELEMENTS))
    block_count = max(1, len(boundaries) - 1)
    item_blocks = -(-block_count // item_count)
    range_count = -(-block_count // item_blocks)
    strip_count = item_count // range_count
    strip_vectors = -(-column_count // (LANE_COUNT * strip_count))
    strip_columns = min(_MAX_STRIP_COLUMNS, LANE_COUNT * strip_vectors)
    source, statistics = normalization or (gradient, np.empty((0, 2), np.float32))
    return _accumulate_strip.run(
        range_count * -(-column_count // strip_columns),
        get_vector(sums, column_count),
        get_accumulator_checksum(sums),
        describe_matrix(gradient),
        describe_matrix(source),
        statistics,
        normalization is not None,
        boundaries,
        limit,
        strip_columns,
        item_blocks,
    )
