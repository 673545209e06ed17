"""Gradients of vector parameters: a float32 sum over each token block, added in fixed point.

Each column's sum takes the block's rows in order. Work items are strips of columns.
"""

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.compiler import Float32Matrix, Int64Array, Int64Matrix
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.pool import get_thread_count, kernel
from soapstone.kernels.rows import get_vector, load_columns

_MAX_STRIP_COLUMNS = 4096
_MIN_ITEM_ELEMENTS = 8192
_PREFETCH_COLUMNS = 1024
"""The prefetch distance, in elements of the strip."""


@kernel
def _accumulate_strip(
    item: int,
    scratch: int,
    sums: Int64Array,
    gradient: Float32Matrix,
    source: Float32Matrix,
    statistics: Float32Matrix,
    is_weighted: bool,
    boundaries: Int64Array,
    limit: float,
    strip_columns: int,
) -> bool:
    start = item * strip_columns
    width = min(strip_columns, len(sums) - start)
    overflow, rows_ahead = False, _PREFETCH_COLUMNS // width + 1
    for block in range(len(boundaries) - 1):
        for column in range(0, width, LANE_COUNT):
            simd.store(scratch + 4 * column, simd.broadcast(np.float32, 0.0))
        for row in range(boundaries[block], boundaries[block + 1]):
            gradient_row = simd.get_row_address(gradient, row) + 4 * start
            source_row = simd.get_row_address(source, row) + 4 * start
            for column in range(0, width, LANE_COUNT):
                simd.prefetch(gradient_row + rows_ahead * gradient.strides[0] + 4 * column)
                simd.prefetch(source_row + rows_ahead * source.strides[0] + 4 * column)
                total = simd.load(np.float32, scratch + 4 * column)
                terms = load_columns(gradient_row, column, width)
                if is_weighted:
                    centered = load_columns(source_row, column, width) - statistics[row, 0]
                    total = simd.fma(terms, centered * statistics[row, 1], total)
                else:
                    total += terms
                simd.store(scratch + 4 * column, total)
        for column in range(0, width, LANE_COUNT):
            total = simd.load(np.float32, scratch + 4 * column)
            address = simd.get_address(sums) + 8 * (start + column)
            overflow |= simd.accumulate_fixed_point(address, total, limit, width - column)
    return overflow


def accumulate_column_sums(
    sums: Int64Matrix,
    gradient: Float32Matrix,
    boundaries: Int64Array,
    limit: float,
    normalization: tuple[Float32Matrix, Float32Matrix] | None = None,
) -> bool:
    """Add the column sums of each block of `gradient` to `sums`; return whether one overflowed.

    With `normalization` = (source, statistics), each element is first multiplied by
    `(source - mean) * scale`, where a row of `statistics` is (mean, scale).
    """
    row_count, column_count = gradient.shape
    if boundaries[0] != 0 or boundaries[-1] != row_count:
        raise ValueError(f"boundaries={boundaries.tolist()} do not cover {row_count} rows")
    strip_count = max(1, min(get_thread_count(), gradient.size // _MIN_ITEM_ELEMENTS))
    strip_vectors = -(-column_count // (LANE_COUNT * strip_count))
    strip_columns = min(_MAX_STRIP_COLUMNS, LANE_COUNT * strip_vectors)
    return _accumulate_strip.run(
        -(-column_count // strip_columns),
        get_vector(sums, column_count),
        gradient,
        *(normalization or (gradient, gradient)),
        normalization is not None,
        boundaries,
        limit,
        strip_columns,
    )
