"""The forward pass, with both products in int16 words.

Score panels have one column per query. The logarithm of a value's peak is added to its scores, so
one maximum for each query and key tile both stabilizes the softmax and scales the weights for
quantization. No scale is shared between queries, or depends on a masked key.

Values have the 8 bits of the backward pass, in which a weight's gradient must cancel the delta.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.attention.dropout import (
    STREAM_BYTES,
    WeightDropout,
    get_dropped_queries,
    store_streams,
)
from soapstone.kernels.attention.integer import heads
from soapstone.kernels.attention.integer.panels import (
    BYTE_LIMIT,
    ROUNDING_SHIFTER,
    add_product,
    invert_row,
    scale_row,
    store_product,
)
from soapstone.kernels.attention.integer.prefetching import clear_queue, enqueue_tile
from soapstone.kernels.attention.tiles import (
    LOWEST_SCORE,
    PANEL_ROW_BYTES,
    SCORE_BYTES,
    TILE_SIZE,
    VECTOR_BYTES,
    fill_vectors,
)
from soapstone.kernels.elementary import LOG2_E, approximate_exp2, exp2, log
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    Int64Array,
    Int64Matrix,
    inline_function,
    native_function,
)
from soapstone.kernels.rowwise.elements import EncodedMatrix, get_shape
from soapstone.kernels.simd.words import pack_words
from soapstone.kernels.threadpool.pool import kernel

_WEIGHT_LIMIT = 16384.0

_MAX_EXCESS = 16.0
"""A query's reference exponent is raised only if a tile's maximum exceeds it by more than this."""


class _Keys(NamedTuple):
    """The addresses of one key tile's operands, and of scores, which their weights overwrite."""

    key_peaks: int
    value_logs: int
    value_inverses: int
    row_scales: int
    keys: int
    values: int
    scores: int


class _Queries(NamedTuple):
    """The addresses of the state of 64 queries. Sums and outputs are over 2 ** `references`."""

    scales: int
    references: int
    sums: int
    streams: int
    words: int
    outputs: int


@inline_function
def get_query_bytes(panel_count: int) -> int:
    """Return the size of the state of 64 queries, which exceeds that of a key tile's operands."""
    return 4 * PANEL_ROW_BYTES + STREAM_BYTES + panel_count * 3 * SCORE_BYTES // 2


@inline_function
def _get_keys(stage: heads.Stage) -> _Keys:
    start = stage.stop
    keys = start + 4 * PANEL_ROW_BYTES
    return _Keys(
        start,
        start + PANEL_ROW_BYTES,
        start + 2 * PANEL_ROW_BYTES,
        start + 3 * PANEL_ROW_BYTES,
        keys,
        keys + stage.panel_count * SCORE_BYTES // 2,
        stage.values,
    )


@inline_function
def _get_queries(stage: heads.Stage, index: int) -> _Queries:
    scales = stage.stop + (index + 1) * get_query_bytes(stage.panel_count)
    references = scales + PANEL_ROW_BYTES
    sums = references + PANEL_ROW_BYTES
    streams = sums + PANEL_ROW_BYTES
    words = streams + STREAM_BYTES
    outputs = words + PANEL_ROW_BYTES + stage.panel_count * SCORE_BYTES // 2
    return _Queries(scales, references, sums, streams, words, outputs)


@native_function
def _load_keys(
    stage: heads.Stage, key: heads.HeadRows, value: heads.HeadRows, row: int, stop: int
) -> None:
    tile = _get_keys(stage)
    heads.load_head(stage, key, row, stop)
    scale_row(tile.key_peaks, stage.peaks, 1.0)
    heads.pack_left_features(stage, tile.keys, heads.get_score_limit(stage.head_size), 0, 2)
    heads.load_head(stage, value, row, stop)
    heads.pack_right_tokens(stage, tile.values, BYTE_LIMIT, False, 1, 2)
    invert_row(tile.value_inverses, stage.peaks, 1.0)
    for column in range(0, PANEL_ROW_BYTES, VECTOR_BYTES):
        peaks = simd.load(np.float32, stage.peaks + column)
        simd.store(tile.value_logs + column, log(peaks) * LOG2_E)


@native_function
def _scale_outputs(outputs: int, panel_count: int, first_row: int, factors: Any) -> None:
    """Multiply each of 16 rows of a head tile by its lane of `factors`, and turn -0 into +0."""
    for panel in range(panel_count):
        for lane in range(simd.LANE_COUNT):
            row = outputs + panel * SCORE_BYTES + (first_row + lane) * PANEL_ROW_BYTES
            for address in range(row, row + PANEL_ROW_BYTES, VECTOR_BYTES):
                simd.store(address, simd.fma(simd.load(np.float32, address), factors[lane], 0.0))


@inline_function
def _convert_scores(
    tile: _Keys, scales: Any, column: int, key_count: int, distance: int, window: int
) -> Any:
    """Convert the sums of 16 queries to exponents, and return their maxima.

    `distance` is the row of the first query minus that of the first key.
    """
    maxima = simd.broadcast(np.float32, LOWEST_SCORE)
    has_mask = distance < key_count - 1 or distance + simd.LANE_COUNT > window
    for key in range(key_count):
        address = tile.scores + key * PANEL_ROW_BYTES + column
        scores = simd.convert(np.float32, simd.load(np.int32, address)) * scales
        key_peak = simd.load_scalar(np.float32, tile.key_peaks + 4 * key)
        scores = simd.fma(scores, key_peak, simd.load_scalar(np.float32, tile.value_logs + 4 * key))
        if has_mask:
            distances = simd.get_lane_indices(np.uint32) + (distance - key)
            scores = simd.select(distances < window, scores, -math.inf)
        simd.store(address, scores)
        maxima = simd.maximum(maxima, scores)
    return maxima


@inline_function
def _compute_weights(
    tile: _Keys, column: int, key: int, maxima: Any, sums: Any, dropout: tuple[int, int, int]
) -> Any:
    """Return one key's quantized weights, and `sums` plus its terms of the denominators.

    `dropout` is (the queries' streams, the first key's position, threshold).
    """
    scores = simd.load(np.float32, tile.scores + key * PANEL_ROW_BYTES + column)
    weights = approximate_exp2(scores - maxima)
    sums = simd.fma(weights, simd.load_scalar(np.float32, tile.value_inverses + 4 * key), sums)
    streams, key_position, threshold = dropout
    if threshold:
        mask = get_dropped_queries(streams + column, key_position + key, threshold)
        weights = simd.select(mask, 0.0, weights)
    return simd.fma(weights, _WEIGHT_LIMIT, ROUNDING_SHIFTER), sums


@native_function
def _attend_tile(
    stage: heads.Stage, index: int, keys: tuple[int, int, int], window: int, drop_threshold: int
) -> None:
    """Add the loaded keys to the state of the query tile `index`.

    `keys` is (even count, first position, distance to the first query).
    """
    key_count, key_position, distance = keys
    tile = _get_keys(stage)
    queries = _get_queries(stage, index)
    dropout = queries.streams, key_position, drop_threshold
    word_count = heads.count_feature_words(stage, 2)
    left = tile.keys, 4 * word_count, 4
    store_product(tile.scores, left, queries.words, (key_count, word_count), 2, stage.queue)
    for query in range(0, TILE_SIZE, simd.LANE_COUNT):
        column = 4 * query
        scales = simd.load(np.float32, queries.scales + column)
        maxima = _convert_scores(tile, scales, column, key_count, distance + query, window)
        references = simd.load(np.float32, queries.references + column)
        sums = simd.load(np.float32, queries.sums + column)
        is_raised = maxima > references + _MAX_EXCESS
        if simd.any_lane(is_raised):
            raised = simd.select(is_raised, maxima, references)
            corrections = exp2(references - raised)
            if simd.any_lane(references > LOWEST_SCORE):
                _scale_outputs(queries.outputs, stage.panel_count, query, corrections)
            sums *= corrections
            references = raised
            simd.store(queries.references + column, references)
        even_sums = simd.broadcast(np.float32, 0.0)
        odd_sums = simd.broadcast(np.float32, 0.0)
        for key in range(0, key_count, 2):
            even, even_sums = _compute_weights(tile, column, key, maxima, even_sums, dropout)
            odd, odd_sums = _compute_weights(tile, column, key + 1, maxima, odd_sums, dropout)
            simd.store(tile.scores + key * (PANEL_ROW_BYTES // 2) + column, pack_words((even, odd)))
        scales = exp2(maxima - references)
        simd.store(queries.sums + column, simd.fma(even_sums + odd_sums, scales, sums))
        simd.store(tile.row_scales + column, scales)
    for panel in range(stage.panel_count):
        outputs = queries.outputs + panel * SCORE_BYTES
        values = tile.values + panel * heads.get_right_bytes(2)
        weights = tile.scores, 4, PANEL_ROW_BYTES
        shape = TILE_SIZE, key_count // 2
        add_product(outputs, weights, values, shape, tile.row_scales, 2, stage.queue)


@native_function
def _finish_queries(queries: _Queries, panel_count: int, kept_factor: float) -> None:
    """Divide the outputs by the sums, and replace the sums by log2(sum of 2 ** score)."""
    numerator = kept_factor / (_WEIGHT_LIMIT * BYTE_LIMIT)
    for query in range(0, TILE_SIZE, simd.LANE_COUNT):
        sums = simd.load(np.float32, queries.sums + 4 * query)
        _scale_outputs(queries.outputs, panel_count, query, numerator / sums)
        references = simd.load(np.float32, queries.references + 4 * query)
        simd.store(queries.sums + 4 * query, simd.fma(log(sums), LOG2_E, references))


@kernel
def attend_query_block(
    item: int,
    scratch: int,
    blocks: Int64Matrix,
    item_heads: int,
    group_heads: int,
    first_row: int,
    window: int,
    scale: float,
    token_keys: Int64Array,
    first_head: int,
    drop_threshold: int,
    kept_factor: float,
    query: EncodedMatrix,
    key: EncodedMatrix,
    value: EncodedMatrix,
    output: EncodedMatrix,
    log_sums: Float32Matrix,
) -> None:
    """Compute `item_heads` heads of one group for a block: (document start, first query, stop)."""
    head_count = log_sums.shape[1]
    head_size = get_shape(output)[1] // head_count
    block, start_head = divmod(item * item_heads, head_count)
    # Rows are relative to `first_row` from here on, so keys of earlier shards have negative rows.
    document_start = blocks[block, 0] - first_row
    start = blocks[block, 1] - first_row
    stop = blocks[block, 2] - first_row
    tile_count = -(-(stop - start) // TILE_SIZE) * item_heads
    stage = heads.build_stage(scratch, head_size)
    dropout = WeightDropout(token_keys, first_head, drop_threshold, kept_factor)
    limit = heads.get_score_limit(head_size)
    key_head = heads.get_head(key, start_head // group_heads * head_size)
    value_head = heads.get_head(value, start_head // group_heads * head_size)
    first_key = (
        document_start + max(0, start - window + 1 - document_start) // TILE_SIZE * TILE_SIZE
    )
    key_stop = first_row + stop

    # A query tile is loaded and stored between the products of others, which prefetch for it.
    for key_row in range(first_key, stop, TILE_SIZE):
        clear_queue(stage.queue)
        _load_keys(stage, key_head, value_head, first_row + key_row, key_stop)
        for index in range(tile_count):
            queries = _get_queries(stage, index)
            row = start + index // item_heads * TILE_SIZE
            head = start_head + index % item_heads
            row_count = min(TILE_SIZE, stop - row)
            if key_row == first_key:
                heads.load_head(stage, heads.get_head(query, head * head_size), row, stop)
                heads.pack_right_features(stage, queries.words, limit, False, 2)
                scale_row(queries.scales, stage.peaks, scale * LOG2_E / (limit * limit))
                store_streams(queries.streams, dropout, row, row_count, head)
                fill_vectors(queries.references, PANEL_ROW_BYTES, LOWEST_SCORE)
                fill_vectors(queries.sums, PANEL_ROW_BYTES, 0.0)
                fill_vectors(queries.outputs, stage.panel_count * SCORE_BYTES, 0.0)
                next_tile, next_head = divmod(index + 1, item_heads)
                upcoming = heads.get_head(query, (start_head + next_head) * head_size)
                enqueue_tile(stage.queue, upcoming, start + next_tile * TILE_SIZE, stop, head_size)
            if index == max(0, tile_count - 2):
                next_key = first_row + key_row + TILE_SIZE
                enqueue_tile(stage.queue, key_head, next_key, key_stop, head_size)
                enqueue_tile(stage.queue, value_head, next_key, key_stop, head_size)
            remaining_keys = row + row_count - key_row
            if remaining_keys <= 0 or row - key_row >= window + TILE_SIZE - 1:
                continue
            target = heads.get_head(output, head * head_size)
            if remaining_keys <= TILE_SIZE:
                enqueue_tile(stage.queue, target, row, stop, head_size)
            count = min(TILE_SIZE, remaining_keys + remaining_keys % 2)
            keys = count, key_row - document_start, row - key_row
            _attend_tile(stage, index, keys, window, drop_threshold)
            if remaining_keys <= TILE_SIZE:
                _finish_queries(queries, stage.panel_count, kept_factor)
                heads.transfer_head(queries.outputs, target, row, stop, head_size, True)
                for offset in range(row_count):
                    log_sum = simd.load_scalar(np.float32, queries.sums + 4 * offset)
                    log_sums[row + offset, head] = log_sum
