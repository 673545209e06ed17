"""Tiled causal attention over the samples of a micro-batch: its entry points and work items.

Key and value arrays start at row 0 of the micro-batch; all others start at `problem.rows.start`.
The size of a work item depends on the thread count, but no result does.
"""

from collections.abc import Iterator
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.attention.backward import differentiate_key_block
from soapstone.kernels.attention.compensation import NO_RESIDUALS, compute_compensated_delta
from soapstone.kernels.attention.dropout import NO_DROPOUT, WeightDropout
from soapstone.kernels.attention.forward import attend_query_block
from soapstone.kernels.attention.tiles import SCORE_BYTES, TILE_SIZE, get_head_stride, get_rows
from soapstone.kernels.constants import SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.fused_checksums import add_checksums_after, claim_checksums
from soapstone.kernels.jit.compiler import Float32Matrix, FloatMatrix, Int64Array, Int64Matrix
from soapstone.kernels.rowwise.combine import combine_tree
from soapstone.kernels.rowwise.rows import count_row_items, get_item_rows, load_values_before
from soapstone.kernels.simd.bfloat16 import round_to_bfloat16
from soapstone.kernels.threadpool.pool import get_thread_count, kernel
from soapstone.spec.precision import Precision

_MAX_BLOCK_BYTES = 850 * 2**10
_MIN_ITEMS_PER_THREAD = 4


class AttentionProblem(NamedTuple):
    """The `rows` of a micro-batch whose outputs and gradients are computed, and the settings."""

    sample_boundaries: Int64Array
    rows: range
    head_size: int
    scale: float
    sliding_window: int | None
    dropout: WeightDropout = NO_DROPOUT
    precision: Precision = Precision.FLOAT32
    is_compensated: bool = False

    @property
    def window(self) -> int:
        """The largest number of keys of a query."""
        row_count = int(self.sample_boundaries[-1])
        return min(self.sliding_window or row_count, row_count)


def compute_attention(
    problem: AttentionProblem,
    query: FloatMatrix,
    key: FloatMatrix,
    value: FloatMatrix,
    output: FloatMatrix,
    log_sums: Float32Matrix,
    residuals: Float32Matrix = NO_RESIDUALS,
) -> None:
    """Write `output`, and for each head the base-2 logarithm of the softmax's denominator.

    `residuals` must be given if and only if `problem.is_compensated`.
    """
    head_count = log_sums.shape[1]
    block_size = _choose_block_size(problem, head_count, tiles_per_panel=2, cached_tiles=2)
    blocks = _list_query_blocks(tuple(problem.sample_boundaries.tolist()), problem.rows, block_size)
    settings = (
        problem.rows.start,
        problem.window,
        problem.scale,
        problem.precision != Precision.FLOAT32,
        *problem.dropout,
    )
    arrays = (query, key, value, output, log_sums, residuals)
    checksums = _claim_head_checksums(problem, output), claim_checksums(residuals)
    item_count = len(blocks) * head_count
    attend_query_block.run_in_order(item_count, blocks, *checksums, *settings, *arrays)


def compute_deltas(
    output: FloatMatrix,
    gradient: FloatMatrix,
    deltas: Float32Matrix,
    residuals: Float32Matrix = NO_RESIDUALS,
    *,
    precision: Precision = Precision.FLOAT32,
) -> None:
    """Write the dot product of `output` and its `gradient` for each row and head."""
    bfloat16 = precision != Precision.FLOAT32
    arrays = output, gradient, deltas, residuals
    item_count = count_row_items(output, gradient)
    _compute_delta_rows.run(item_count, claim_checksums(*arrays), *arrays, bfloat16)


def compute_attention_gradients(
    problem: AttentionProblem, merge_counts: Int64Array, *arrays: FloatMatrix
) -> None:
    """Write the gradients of the query, key and value rows `problem.rows`.

    `arrays` are query, key, value, output gradient, log sums and deltas, then the three gradients.
    The query-side inputs extend to the end of the last sample. `merge_counts` is the sum tree over
    the heads of one key-value group. If it has several leaves, `arrays` ends with two work arrays
    of the query gradient's shape, for each head's term in the key and value gradients. A bfloat16
    query gradient needs one more after those.
    """
    head_count = arrays[4].shape[1]
    group_heads = len(merge_counts)
    gradients = arrays[7:9]
    terms = arrays[9:11] if group_heads > 1 else gradients
    is_int8 = problem.precision == Precision.INT8
    block_size = _choose_block_size(problem, head_count, 5, cached_tiles=3 if is_int8 else 5)
    boundaries = tuple(problem.sample_boundaries.tolist())
    blocks = _list_key_blocks(boundaries, problem.rows, problem.window, block_size)
    progress = np.zeros((len(blocks) * head_count, 16), np.int64)  # Two cache lines per item.
    settings = (
        problem.rows.start,
        problem.window,
        problem.scale,
        problem.precision != Precision.FLOAT32,
        *problem.dropout,
    )
    query, key, value, output_gradient, _, _, query_gradient = arrays[:7]
    own_queries = (query, output_gradient) if len(query) == len(problem.rows) else ()
    own_keys = (key, value) if len(key) == len(problem.rows) else ()
    checksums = (
        _claim_head_checksums(problem, query_gradient, *own_queries),
        _claim_head_checksums(problem, *own_keys),
        _claim_head_checksums(problem, *terms),
    )
    partial_gradient = query_gradient if query_gradient.dtype == np.float32 else arrays[-1]
    arguments = (
        blocks,
        progress,
        *checksums,
        is_int8,
        problem.is_compensated,
        *settings,
        *arrays[:7],
        partial_gradient,
        *terms,
    )
    differentiate_key_block.run_in_order(len(progress), *arguments)
    if group_heads > 1:
        for gradient, head_terms in zip(gradients, terms, strict=True):
            width = gradient.shape[1]
            sources = [head_terms[:, i * width : (i + 1) * width] for i in range(group_heads)]
            combine_tree(gradient, sources, merge_counts, "sum")


def _claim_head_checksums(problem: AttentionProblem, *operands: FloatMatrix) -> Int64Matrix:
    """Claim those of `operands` in which each head consists of whole 32-bit words."""
    return claim_checksums(*(o for o in operands if o.itemsize * problem.head_size % 4 == 0))


def _choose_block_size(
    problem: AttentionProblem, head_count: int, tiles_per_panel: int, cached_tiles: int
) -> int:
    """Return the most rows per item that leave enough items and keep an item's tiles in cache.

    Each panel has `tiles_per_panel` head tiles, and accesses as many bytes as `cached_tiles` have.
    """
    tile_bytes = TILE_SIZE * get_head_stride.py_func(problem.head_size)
    # All panels of an item share up to 5 head tiles, 3 score tiles and a few rows.
    if (5 + tiles_per_panel) * tile_bytes + 3.25 * SCORE_BYTES > SCRATCH_BYTES_PER_THREAD:
        raise ValueError(f"head_size={problem.head_size} exceeds the scratch memory of a thread")
    min_item_count = _MIN_ITEMS_PER_THREAD * get_thread_count()
    tile_count = len(problem.rows) * head_count // (TILE_SIZE * min_item_count)
    return TILE_SIZE * max(1, min(tile_count, _MAX_BLOCK_BYTES // (cached_tiles * tile_bytes)))


def _list_samples(boundaries: tuple[int, ...], rows: range) -> Iterator[tuple[range, range]]:
    """Yield the rows of each sample that intersects `rows`, and that intersection."""
    for start, stop in pairwise(boundaries):
        if own_rows := range(max(start, rows.start), min(stop, rows.stop)):
            yield range(start, stop), own_rows


def _cut_rows(start: int, stop: int, block_size: int) -> list[tuple[int, int]]:
    return list(pairwise([*range(start, stop, block_size), stop]))


@lru_cache(maxsize=64)
def _list_query_blocks(boundaries: tuple[int, ...], rows: range, block_size: int) -> Int64Matrix:
    """Return the blocks of `attend_query_block`, with the most expensive first."""
    blocks = [
        (sample.start, start, stop)
        for sample, own_rows in _list_samples(boundaries, rows)
        for start, stop in _cut_rows(own_rows.start, own_rows.stop, block_size)
    ]
    blocks.sort(key=lambda block: (block[2] - block[1]) * (block[0] - block[2]))
    return np.array(blocks, np.int64).reshape(-1, 3)


@lru_cache(maxsize=64)
def _list_key_blocks(
    boundaries: tuple[int, ...], rows: range, window: int, block_size: int
) -> Int64Matrix:
    """Return the blocks of `differentiate_key_block`, farthest from their sample's end first.

    Blocks start at multiples of `TILE_SIZE` in their sample.
    """
    blocks = []
    for sample, own_rows in _list_samples(boundaries, rows):
        first_key = max(sample.start, own_rows.start - window + 1)
        first_key -= (first_key - sample.start) % TILE_SIZE
        own_start = own_rows.start - (own_rows.start - sample.start) % TILE_SIZE
        earlier_keys = _cut_rows(first_key, own_start, block_size)
        stored_stop = own_rows.start
        for start, stop in earlier_keys + _cut_rows(own_start, own_rows.stop, block_size):
            last_row = own_rows.stop if start < own_start else sample.stop
            query_stop = min(last_row, stop - 1 + window)
            blocks.append(
                (start - sample.stop, start, stop, query_stop, stored_stop, start - sample.start)
            )
            stored_stop = query_stop
    blocks.sort()
    indices = {block[2]: index for index, block in enumerate(blocks)}
    # The first block of a sample has no stored rows to wait for, so any index serves.
    table = [(*block[1:], indices.get(block[1], 0)) for block in blocks]
    return np.array(table, np.int64).reshape(-1, 6)


@kernel
def _compute_delta_rows(
    item: int,
    scratch: int,
    checksums: Int64Matrix,
    output: FloatMatrix,
    gradient: FloatMatrix,
    deltas: Float32Matrix,
    residuals: Float32Matrix,
    bfloat16: bool,
) -> None:
    head_size = output.shape[1] // deltas.shape[1]
    rows = get_item_rows(item, output.shape)
    for row in rows:
        for head in range(deltas.shape[1]):
            start = head * head_size
            if len(residuals):
                address = get_rows(residuals, row, head * ((head_size + 3) >> 2)).address
                deltas[row, head] = compute_compensated_delta(
                    get_rows(output, row, start), address, get_rows(gradient, row, start), head_size
                )
                continue
            stop = (head + 1) * head_size
            sums = simd.broadcast(np.float32, 0.0)
            for column in range(start, stop, simd.LANE_COUNT):
                outputs = load_values_before(output, row, column, stop)
                gradients = load_values_before(gradient, row, column, stop)
                gradients = round_to_bfloat16(gradients) if bfloat16 else gradients
                sums = simd.fma(outputs, gradients, sums)
            deltas[row, head] = simd.sum_lanes(sums)
    add_checksums_after(checksums, scratch, rows)
