"""The backward pass of RMSNorm and LayerNorm.

A parameter's gradient sums the rows of a token block in order. If whole blocks keep enough threads
busy, the pass over the rows computes the weight's sums too. Otherwise a second pass does.
"""

from collections.abc import Sequence

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.checksums import get_accumulator_checksum
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.compiler import (
    Float32Array,
    Float32Matrix,
    Int64Array,
    Int64Matrix,
)
from soapstone.kernels.rowwise import norm
from soapstone.kernels.rowwise.column_sums import (
    accumulate_column_sums,
    check_blocks,
    clear_sums,
    publish_sums,
    round_block_sums,
)
from soapstone.kernels.rowwise.elements import (
    EncodedMatrix,
    describe_matrix,
    get_row,
    get_shape,
    load_elements,
    prefetch_elements,
    store_elements,
)
from soapstone.kernels.rowwise.norm import RowSums, SumTree
from soapstone.kernels.rowwise.rows import (
    count_row_items,
    get_item_rows,
    get_vector,
    load_columns,
)
from soapstone.kernels.threadpool.pool import get_thread_count, kernel

_MIN_FUSED_UTILIZATION = 0.65


@kernel
def _differentiate_rows(
    item: int,
    scratch: int,
    source_gradient: EncodedMatrix,
    gradient: EncodedMatrix,
    source: EncodedMatrix,
    statistics: Float32Matrix,
    weight: Float32Array,
    is_centered: bool,
    has_unit_offset: bool,
    leaf_boundaries: Int64Array,
    merge_counts: Int64Array,
    epsilon: np.float32,
    row_sums: Float32Matrix,
    summed_width: int,
    sums: Int64Array,
    checksum: Int64Array,
    boundaries: Int64Array,
    limit: float,
    item_blocks: int,
    is_fused: bool,
) -> int:
    width = get_shape(source)[1]
    tree = leaf_boundaries, merge_counts
    block = item * item_blocks
    rows = get_item_rows(item, get_shape(source))
    if is_fused:
        rows = range(boundaries[block], boundaries[min(block + item_blocks, len(boundaries) - 1)])
    totals, integers = clear_sums(norm.get_buffer(scratch, 2, width), width * is_fused)
    mask = 0
    for row in rows:
        gradient_row = get_row(gradient, row, 0)
        weighted = norm.multiply_gradient(gradient_row, weight, has_unit_offset, scratch)
        address = norm.widen_row(source, row, scratch)
        if summed_width:
            centered = address
            mean = np.float32(0.0)
            scale = norm.compute_scale(row_sums[row, 0], summed_width, epsilon)
            product_mean = row_sums[row, 1] / np.float32(summed_width)
        else:
            centered, mean, scale = norm.compute_statistics(
                address, width, is_centered, tree, epsilon, scratch
            )
            product_mean = norm.sum_row(weighted, centered, True, tree, scratch) / np.float32(width)
        statistics[row, 0] = mean
        statistics[row, 1] = scale
        slope = product_mean * scale * scale
        offset = np.float32(0.0)
        if is_centered:
            offset = norm.sum_row(weighted, weighted, False, tree, scratch) / np.float32(width)
        for column in range(0, width, LANE_COUNT):
            prefetch_elements(source, row + 1, column)
            prefetch_elements(gradient, row + 1, column)
            values = load_columns(centered, column, width)
            if is_fused:
                terms = load_elements(gradient_row, column, width)
                total = simd.load(np.float32, totals + 4 * column)
                simd.store(totals + 4 * column, simd.fma(terms, values * scale, total))
            terms = simd.load(np.float32, weighted + 4 * column) - offset
            result = simd.fma(values, -slope, terms) * scale
            store_elements(get_row(source_gradient, row, 0), column, width, result)
        if is_fused and row + 1 == boundaries[block + 1]:
            mask |= round_block_sums(totals, integers, width, limit, checksum)
            block += 1
    publish_sums(sums, 0, integers, width * is_fused)
    return mask


def compute_norm_gradients(
    source_gradient: Float32Matrix,
    sums: Sequence[Int64Matrix],
    gradient: Float32Matrix,
    source: Float32Matrix,
    weight: Float32Matrix,
    tree: SumTree,
    epsilon: float,
    boundaries: Int64Array,
    limit: float,
    row_sums: RowSums | None = None,
    *,
    has_unit_offset: bool = False,
) -> int:
    """Write `source_gradient` and add to `sums`; return the headroom mask.

    `sums` holds the accumulators of (weight,) for RMSNorm, or of (weight, bias) for LayerNorm.
    `source_gradient` must not share memory with `gradient` or `source`.
    """
    row_count, width = source.shape
    norm.check_tree(tree, width)
    check_blocks(boundaries, row_count)
    is_centered = len(sums) == 2
    statistics = np.empty((row_count, 2), np.float32)
    row_item_count = count_row_items(source_gradient, gradient, source)
    thread_count = min(get_thread_count(), row_item_count)
    item_blocks = -(-(len(boundaries) - 1) // thread_count)
    item_rows = np.diff(boundaries[:-1:item_blocks], append=row_count)
    is_fused = row_count >= _MIN_FUSED_UTILIZATION * thread_count * int(item_rows.max())
    mask = _differentiate_rows.run(
        len(item_rows) if is_fused else row_item_count,
        *map(describe_matrix, (source_gradient, gradient, source)),
        *(statistics, get_vector(weight, width), is_centered, has_unit_offset, *tree, epsilon),
        *(row_sums or norm.NO_ROW_SUMS),
        *(get_vector(sums[0], width), get_accumulator_checksum(sums[0]), boundaries, limit),
        *(item_blocks, is_fused),
    )
    if not is_fused:
        mask = accumulate_column_sums(sums[0], gradient, boundaries, limit, (source, statistics))
    if is_centered:
        mask |= accumulate_column_sums(sums[1], gradient, boundaries, limit)
    return mask
