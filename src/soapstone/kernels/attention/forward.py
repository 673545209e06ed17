"""The forward pass of attention: an online softmax over key tiles, in base 2.

Panels have one column per query, so the softmax needs no operation across lanes. A key tile that is
masked for a query leaves that query's state unchanged, so tiles can be skipped or shortened and
queries can be grouped in any way without changing a bit.
"""

from typing import NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.attention.compensation import write_residuals
from soapstone.kernels.attention.dropout import (
    STREAM_BYTES,
    WeightDropout,
    get_dropped_queries,
    store_streams,
)
from soapstone.kernels.attention.tiles import (
    PANEL_ROW_BYTES,
    SCORE_BYTES,
    TILE_SIZE,
    VECTOR_BYTES,
    fill_vectors,
    get_head_stride,
    get_rows,
    load_row,
    mask_scores,
    multiply_tiles,
    pair_columns,
    pair_rows,
    read_rows,
    skip_array_rows,
    skip_rows,
    transpose_rows,
    write_rows,
)
from soapstone.kernels.elementary import LOG2_E, exp2, log
from soapstone.kernels.fused_checksums import add_column_checksums
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    FloatMatrix,
    Int64Array,
    Int64Matrix,
    inline_function,
    native_function,
)
from soapstone.kernels.simd.bfloat16 import round_to_bfloat16
from soapstone.kernels.threadpool.pool import kernel

# Finite, so that a query whose keys were all masked so far has no NaN in score - maximum.
_INITIAL_MAXIMUM = float(np.finfo(np.float32).min)


class _Panel(NamedTuple):
    """The addresses of the state of `TILE_SIZE` queries."""

    maxima: int
    sums: int
    streams: int
    queries: int
    outputs: int


@inline_function
def _get_panel(address: int, index: int, head_size: int) -> _Panel:
    panel_bytes = -(-head_size // simd.LANE_COUNT) * simd.LANE_COUNT * PANEL_ROW_BYTES
    maxima = address + index * (2 * PANEL_ROW_BYTES + STREAM_BYTES + 2 * panel_bytes)
    streams = maxima + 2 * PANEL_ROW_BYTES
    queries = streams + STREAM_BYTES
    return _Panel(maxima, maxima + PANEL_ROW_BYTES, streams, queries, queries + panel_bytes)


@native_function
def _update_softmax(
    panel: _Panel, scores: int, key_count: int, corrections: int, is_compensated: bool
) -> None:
    """Replace scores by 2 ** (score - new maximum), and write the outputs' `corrections`.

    With `is_compensated`, the denominator sums the rounded weights that multiply the values.
    """
    maxima = load_row(panel.maxima)
    for key in range(key_count):
        row = load_row(scores + key * PANEL_ROW_BYTES)
        maxima = (
            simd.maximum(maxima[0], row[0]),
            simd.maximum(maxima[1], row[1]),
            simd.maximum(maxima[2], row[2]),
            simd.maximum(maxima[3], row[3]),
        )
    for column in range(0, PANEL_ROW_BYTES, VECTOR_BYTES):
        previous = simd.load(np.float32, panel.maxima + column)
        maximum = maxima[column // VECTOR_BYTES]
        simd.store(panel.maxima + column, maximum)
        addresses = range(scores + column, scores + key_count * PANEL_ROW_BYTES, PANEL_ROW_BYTES)
        total = simd.broadcast(np.float32, 0.0)
        for address in addresses:
            weights = exp2(simd.load(np.float32, address) - maximum)
            weights = round_to_bfloat16(weights) if is_compensated else weights
            simd.store(address, weights)
            total += weights
        correction = exp2(previous - maximum)
        sums = simd.load(np.float32, panel.sums + column)
        simd.store(panel.sums + column, simd.fma(sums, correction, total))
        simd.store(corrections + column, correction)


@native_function
def _drop_weights(
    panel: _Panel, scores: int, key_count: int, key_position: int, dropout: WeightDropout
) -> None:
    for column in range(0, PANEL_ROW_BYTES, VECTOR_BYTES):
        for key in range(key_count):
            address = scores + key * PANEL_ROW_BYTES + column
            mask = get_dropped_queries(
                panel.streams + column, key_position + key, dropout.threshold
            )
            weights = simd.load(np.float32, address) * dropout.factor
            simd.store(address, simd.select(mask, 0.0, weights))


@native_function
def _finish_softmax(panel: _Panel, head_size: int) -> None:
    """Divide the outputs by the sums, and replace the sums by log2(sum of 2 ** score)."""
    for column in range(0, PANEL_ROW_BYTES, VECTOR_BYTES):
        sums = simd.load(np.float32, panel.sums + column)
        for feature in range(head_size):
            address = panel.outputs + feature * PANEL_ROW_BYTES + column
            simd.store(address, simd.load(np.float32, address) / sums)
        maxima = simd.load(np.float32, panel.maxima + column)
        simd.store(panel.sums + column, simd.fma(log(sums), LOG2_E, maxima))


@kernel
def attend_query_block(
    item: int,
    scratch: int,
    blocks: Int64Matrix,
    checksums: Int64Matrix,
    residual_checksums: Int64Matrix,
    first_row: int,
    window: int,
    scale: float,
    bfloat16: bool,
    token_keys: Int64Array,
    first_head: int,
    drop_threshold: int,
    kept_factor: float,
    query: FloatMatrix,
    key: FloatMatrix,
    value: FloatMatrix,
    output: FloatMatrix,
    log_sums: Float32Matrix,
    residuals: Float32Matrix,
) -> None:
    """Compute one head of a block, which is (the sample's first row, first query, query stop)."""
    head_count = log_sums.shape[1]
    head_size = query.shape[1] // head_count
    block = item // head_count
    head = item % head_count
    key_column = head // (query.shape[1] // key.shape[1]) * head_size
    sample_start = blocks[block, 0]
    start = blocks[block, 1]
    stop = blocks[block, 2]
    stride = get_head_stride(head_size)
    scores = scratch
    corrections = scores + SCORE_BYTES
    weights = (scores, PANEL_ROW_BYTES)
    keys = (corrections + PANEL_ROW_BYTES, stride)
    values = skip_rows(keys, TILE_SIZE)
    panels = skip_rows(keys, 2 * TILE_SIZE)[0]
    dropout = WeightDropout(token_keys, first_head, drop_threshold, kept_factor)

    for row in range(start, stop, TILE_SIZE):
        panel = _get_panel(panels, (row - start) // TILE_SIZE, head_size)
        source = get_rows(query, row - first_row, head * head_size)
        query_count = min(TILE_SIZE, stop - row)
        read_rows(keys, source, (query_count, head_size), 1.0)
        transpose_rows((panel.queries, PANEL_ROW_BYTES), keys, query_count, head_size)
        if bfloat16:
            pair_rows((panel.queries, PANEL_ROW_BYTES), head_size, TILE_SIZE)
        store_streams(panel.streams, dropout, row - first_row, query_count, head)
        fill_vectors(panel.maxima, PANEL_ROW_BYTES, _INITIAL_MAXIMUM)
        fill_vectors(panel.sums, PANEL_ROW_BYTES, 0.0)
        fill_vectors(panel.outputs, head_size * PANEL_ROW_BYTES, 0.0)

    skipped_tiles = max(0, start - window + 1 - sample_start) // TILE_SIZE
    for key_row in range(sample_start + skipped_tiles * TILE_SIZE, stop, TILE_SIZE):
        key_count = min(TILE_SIZE, stop - key_row)
        key_rows = get_rows(key, key_row, key_column)
        value_rows = get_rows(value, key_row, key_column)
        read_rows(keys, key_rows, (key_count, head_size), scale * LOG2_E)
        read_rows(values, value_rows, (key_count, head_size), 1.0)
        if bfloat16:
            pair_columns(keys, keys, key_count, head_size)
            pair_rows(values, key_count, head_size)
        upcoming_width = head_size  # The first panel prefetches the next key tile.
        for row in range(start, min(stop, key_row + key_count - 1 + window), TILE_SIZE):
            count = min(key_count, row + TILE_SIZE - key_row)
            if count <= 0:
                continue
            panel = _get_panel(panels, (row - start) // TILE_SIZE, head_size)
            queries = (panel.queries, PANEL_ROW_BYTES)
            outputs = (panel.outputs, PANEL_ROW_BYTES)
            shape = (count, head_size)
            upcoming = skip_array_rows(key_rows, TILE_SIZE)
            multiply_tiles(
                weights, keys, 4, queries, shape, False, 0, upcoming, upcoming_width, bfloat16
            )
            mask_scores(scores, count, key_row - row, window)
            _update_softmax(panel, scores, count, corrections, len(residuals) > 0)
            if drop_threshold:
                _drop_weights(panel, scores, count, key_row - sample_start, dropout)
            if bfloat16:
                pair_rows(weights, count, TILE_SIZE)
            shape = (head_size, count)
            upcoming = skip_array_rows(value_rows, TILE_SIZE)
            left = values[0], 4
            multiply_tiles(
                outputs,
                left,
                stride,
                weights,
                shape,
                True,
                corrections,
                upcoming,
                upcoming_width,
                bfloat16,
            )
            upcoming_width = 0

    for row in range(start, stop, TILE_SIZE):
        panel = _get_panel(panels, (row - start) // TILE_SIZE, head_size)
        query_count = min(TILE_SIZE, stop - row)
        _finish_softmax(panel, head_size)
        transpose_rows(keys, (panel.outputs, PANEL_ROW_BYTES), head_size, query_count)
        target = get_rows(output, row - first_row, head * head_size)
        write_rows(target, keys, (query_count, head_size))
        rows = range(row - first_row, row - first_row + query_count)
        columns = range(head * head_size, (head + 1) * head_size)
        add_column_checksums(checksums, scratch, rows, columns)
        if len(residuals):
            word_count = residuals.shape[1] // head_count
            words = range(head * word_count, (head + 1) * word_count)
            target = get_rows(residuals, rows.start, words.start)
            write_residuals(target, keys, (query_count, head_size))
            add_column_checksums(residual_checksums, scratch, rows, words)
        for index in range(query_count):
            log_sum = simd.load_scalar(np.float32, panel.sums + 4 * index)
            log_sums[row - first_row + index, head] = log_sum
