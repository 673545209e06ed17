"""One tile of the backward pass: the scores again in int16 words, and four 8-bit products.

Score panels have one column per key. Tiles of queries and of keys count from the document's start.
In a sum over tokens, the peaks of the head tile are folded into the weights or score gradients,
which then get one scale for each row of the result and each tile. A score gradient is multiplied by
the peaks of both its query and its key, so that one panel serves the sums in both directions.
"""

import math
from typing import NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.attention.dropout import (
    STREAM_BYTES,
    get_dropped_keys,
)
from soapstone.kernels.attention.integer import heads, panels
from soapstone.kernels.attention.integer.panels import BYTE_BIAS, BYTE_LIMIT, BYTE_TERMS
from soapstone.kernels.attention.tiles import (
    PANEL_ROW_BYTES,
    SCORE_BYTES,
    TILE_SIZE,
    VECTOR_BYTES,
    Rows,
    fill_vectors,
    skip_rows,
)
from soapstone.kernels.elementary import LOG2_E, approximate_exp2, log
from soapstone.kernels.jit.compiler import (
    inline_function,
    native_function,
    unspecialized_function,
)

_WEIGHT_LIMIT = 255.0
_MIN_PANEL_PEAK = 2.0**-110


class _Queries(NamedTuple):
    """The addresses of one query tile's operands. `gradients` are those of the queries."""

    scales: int
    gradient_scales: int
    log_sums: int
    deltas: int
    streams: int
    left_queries: int
    left_output_gradients: int
    right_queries: int
    right_output_gradients: int
    gradients: int


class _Keys(NamedTuple):
    """The addresses of one key tile's operands, in the order of their use."""

    key_peaks: int
    value_scales: int
    gradient_scales: int
    transposed_keys: int
    transposed_values: int
    right_keys: int


@inline_function
def get_operand_bytes(panel_count: int) -> int:
    """Return the size of a key tile's operands. A query tile's state is less than 3 times that."""
    panel_bytes = 3 * PANEL_ROW_BYTES + SCORE_BYTES // 2 + 2 * SCORE_BYTES // BYTE_TERMS
    return 3 * PANEL_ROW_BYTES + panel_count * panel_bytes


@inline_function
def get_queries(stage: heads.Stage) -> _Queries:
    """Return the query tile, which follows `stage`."""
    start = stage.stop
    words = start + 4 * PANEL_ROW_BYTES + STREAM_BYTES
    byte_words = words + stage.panel_count * SCORE_BYTES // 2
    operand_bytes = stage.panel_count * heads.get_right_bytes(BYTE_TERMS)
    return _Queries(
        start,
        start + PANEL_ROW_BYTES,
        start + 2 * PANEL_ROW_BYTES,
        start + 3 * PANEL_ROW_BYTES,
        start + 4 * PANEL_ROW_BYTES,
        words,
        byte_words,
        byte_words + operand_bytes,
        byte_words + 2 * operand_bytes,
        byte_words + 3 * operand_bytes,
    )


@inline_function
def _get_keys(stage: heads.Stage, index: int) -> _Keys:
    start = stage.stop + (index + 3) * get_operand_bytes(stage.panel_count)
    words = start + 3 * PANEL_ROW_BYTES
    byte_words = words + stage.panel_count * heads.get_right_bytes(2)
    operand_bytes = stage.panel_count * heads.get_right_bytes(BYTE_TERMS)
    return _Keys(
        start,
        start + PANEL_ROW_BYTES,
        start + 2 * PANEL_ROW_BYTES,
        words,
        byte_words,
        byte_words + operand_bytes,
    )


@inline_function
def _get_gradient_factor(limit: float) -> float:
    """Return the scale of a query's or key's gradient, for a panel peak equal to its own peak."""
    return limit * limit / (LOG2_E * BYTE_LIMIT * BYTE_LIMIT)


@native_function
def load_keys(
    stage: heads.Stage,
    index: int,
    sources: tuple[heads.HeadRows, heads.HeadRows],
    rows: tuple[int, int],
    kept_factor: float,
) -> None:
    """Quantize the key tile `index`. `rows` is its first row, and the stop of all rows."""
    keys = _get_keys(stage, index)
    limit = heads.get_score_limit(stage.head_size)
    heads.load_head(stage, sources[0], *rows)
    panels.scale_row(keys.key_peaks, stage.peaks, 1.0)
    panels.invert_row(keys.gradient_scales, stage.peaks, _get_gradient_factor(limit))
    heads.pack_right_features(stage, keys.transposed_keys, limit, False, 2)
    heads.pack_right_tokens(stage, keys.right_keys, BYTE_LIMIT, True, simd.LANE_COUNT, BYTE_TERMS)
    heads.load_head(stage, sources[1], *rows)
    panels.scale_row(keys.value_scales, stage.peaks, kept_factor / (BYTE_LIMIT * BYTE_LIMIT))
    heads.pack_right_features(stage, keys.transposed_values, BYTE_LIMIT, True, BYTE_TERMS)


@native_function
def load_queries(
    stage: heads.Stage,
    sources: tuple[heads.HeadRows, heads.HeadRows],
    statistics: tuple[Rows, Rows],
    rows: tuple[int, int],
    scale: float,
) -> None:
    """Quantize queries and output gradients. The peaks of the latter go into the statistics."""
    queries = get_queries(stage)
    row, stop = rows
    fill_vectors(queries.log_sums, PANEL_ROW_BYTES, math.inf)
    fill_vectors(queries.deltas, PANEL_ROW_BYTES, 0.0)
    for index in range(max(0, -row), min(TILE_SIZE, stop - row)):
        log_sum = simd.load_scalar(np.float32, skip_rows(statistics[0], row + index)[0])
        delta = simd.load_scalar(np.float32, skip_rows(statistics[1], row + index)[0])
        simd.store(queries.log_sums + 4 * index, log_sum)
        simd.store(queries.deltas + 4 * index, delta)
    limit = heads.get_score_limit(stage.head_size)
    heads.load_head(stage, sources[0], row, stop)
    panels.scale_row(queries.scales, stage.peaks, scale * LOG2_E / (limit * limit))
    panels.invert_row(queries.gradient_scales, stage.peaks, _get_gradient_factor(limit))
    heads.pack_left_features(stage, queries.left_queries, limit, 0, 2)
    heads.pack_right_tokens(stage, queries.right_queries, BYTE_LIMIT, True, 1, BYTE_TERMS)
    heads.load_head(stage, sources[1], row, stop)
    left = queries.left_output_gradients
    heads.pack_left_features(stage, left, BYTE_LIMIT, BYTE_BIAS, BYTE_TERMS)
    heads.pack_right_tokens(stage, queries.right_output_gradients, BYTE_LIMIT, False, 1, BYTE_TERMS)
    for column in range(0, PANEL_ROW_BYTES, VECTOR_BYTES):
        peaks = simd.load(np.float32, stage.peaks + column)
        log_sums = simd.load(np.float32, queries.log_sums + column)
        simd.store(queries.log_sums + column, simd.fma(log(peaks), -LOG2_E, log_sums))
        simd.store(queries.deltas + column, simd.load(np.float32, queries.deltas + column) / peaks)


@native_function
def _differentiate_softmax(
    stage: heads.Stage, index: int, distance: int, window: int, dropout: tuple[int, int]
) -> None:
    """Replace the stage's two panels of sums by the weights and the score gradients.

    Their column peaks go to `stage.factors` and `stage.peaks`, and the row peaks of the gradients
    to `stage.peak_buffer`. `dropout` is (the first key's position, threshold).
    """
    queries = get_queries(stage)
    keys = _get_keys(stage, index)
    key_position, threshold = dropout
    fill_vectors(stage.peak_buffer, TILE_SIZE * VECTOR_BYTES, 0.0)
    for key in range(0, TILE_SIZE, simd.LANE_COUNT):
        key_peaks = simd.load(np.float32, keys.key_peaks + 4 * key)
        value_scales = simd.load(np.float32, keys.value_scales + 4 * key)
        weight_peaks = simd.broadcast(np.uint32, 0)
        gradient_peaks = simd.broadcast(np.uint32, 0)
        has_mask = distance - key < simd.LANE_COUNT or distance - key + TILE_SIZE > window
        for query in range(TILE_SIZE):
            address = stage.values + query * PANEL_ROW_BYTES + 4 * key
            scales = key_peaks * simd.load_scalar(np.float32, queries.scales + 4 * query)
            log_sum = simd.load_scalar(np.float32, queries.log_sums + 4 * query)
            scores = simd.convert(np.float32, simd.load(np.int32, address))
            weights = approximate_exp2(simd.fma(scores, scales, -log_sum))
            if has_mask:
                distances = (distance - key + query) - simd.get_lane_indices(np.uint32)
                weights = simd.select(distances < window, weights, 0.0)
            kept_weights = weights
            gradients = simd.convert(np.float32, simd.load(np.int32, address + SCORE_BYTES))
            if threshold:
                mask = get_dropped_keys(queries.streams + 4 * query, key_position + key, threshold)
                kept_weights = simd.select(mask, 0.0, weights)
                gradients = simd.select(mask, 0.0, gradients)
            delta = simd.load_scalar(np.float32, queries.deltas + 4 * query)
            gradients = simd.fma(gradients, value_scales, -delta) * scales * weights
            simd.store(address, kept_weights)
            simd.store(address + SCORE_BYTES, gradients)
            weight_peaks = simd.maximum(weight_peaks, simd.bitcast(np.uint32, kept_weights))
            bits = panels.get_magnitude_bits(gradients)
            gradient_peaks = simd.maximum(gradient_peaks, bits)
            row_peaks = stage.peak_buffer + query * VECTOR_BYTES
            simd.store(row_peaks, simd.maximum(simd.load(np.uint32, row_peaks), bits))
        simd.store(stage.factors + 4 * key, panels.bound_peaks(weight_peaks, _MIN_PANEL_PEAK))
        simd.store(stage.peaks + 4 * key, panels.bound_peaks(gradient_peaks, _MIN_PANEL_PEAK))


@unspecialized_function
def _add_gradients(
    stage: heads.Stage, target: int, left: panels.Left, right: int, row_scales: int
) -> None:
    for panel in range(stage.panel_count):
        operand = right + panel * heads.get_right_bytes(BYTE_TERMS)
        shape = TILE_SIZE, TILE_SIZE // BYTE_TERMS
        gradients = target + panel * SCORE_BYTES
        panels.add_product(gradients, left, operand, shape, row_scales, BYTE_TERMS, stage.queue)


@native_function
def _convert_peaks(stage: heads.Stage, gradient_scales: int) -> None:
    """Write the quantization factors for `stage.peaks`, and replace those by the sums' scales."""
    for column in range(0, PANEL_ROW_BYTES, VECTOR_BYTES):
        peaks = simd.load(np.float32, stage.peaks + column)
        simd.store(stage.factors + column, BYTE_LIMIT / peaks)
        simd.store(stage.peaks + column, peaks * simd.load(np.float32, gradient_scales + column))


@native_function
def differentiate_tile(
    stage: heads.Stage,
    index: int,
    terms: int,
    distance: int,
    window: int,
    dropout: tuple[int, int],
    kept_factor: float,
    has_own_queries: bool,
    has_own_keys: bool,
) -> None:
    """Add the terms of the loaded queries and the key tile `index`, `distance` rows before them.

    `terms` is the address of two head tiles: the gradients of the values, and of the keys.
    """
    queries = get_queries(stage)
    keys = _get_keys(stage, index)
    weights = stage.values
    gradients = weights + SCORE_BYTES
    word_count = heads.count_feature_words(stage, 2)
    left = queries.left_queries, 4 * word_count, 4
    panels.store_product(
        weights, left, keys.transposed_keys, (TILE_SIZE, word_count), 2, stage.queue
    )
    shape = TILE_SIZE, heads.count_feature_words(stage, BYTE_TERMS)
    left = queries.left_output_gradients, 4 * shape[1], 4
    panels.store_product(gradients, left, keys.transposed_values, shape, BYTE_TERMS, stage.queue)
    _differentiate_softmax(stage, index, distance, window, dropout)

    # Each quantized panel overwrites the start of the weights.
    if has_own_keys:
        transposed = weights, 4, PANEL_ROW_BYTES
        factors = stage.peak_buffer + TILE_SIZE * VECTOR_BYTES
        panels.invert_row(factors, stage.factors, _WEIGHT_LIMIT)
        panels.scale_row(stage.factors, stage.factors, kept_factor / (_WEIGHT_LIMIT * BYTE_LIMIT))
        panels.pack_left_rows(weights, weights, factors, 0)
        right = queries.right_output_gradients
        _add_gradients(stage, terms, transposed, right, stage.factors)
        _convert_peaks(stage, keys.gradient_scales)
        panels.pack_left_rows(weights, gradients, stage.factors, BYTE_BIAS)
        key_terms = terms + stage.panel_count * SCORE_BYTES
        _add_gradients(stage, key_terms, transposed, queries.right_queries, stage.peaks)
    if has_own_queries:
        stride = PANEL_ROW_BYTES // BYTE_TERMS
        panels.reduce_row_peaks(stage.peaks, stage.peak_buffer, _MIN_PANEL_PEAK)
        _convert_peaks(stage, queries.gradient_scales)
        panels.pack_columns((weights, stride), gradients, stage.factors, BYTE_BIAS, BYTE_TERMS)
        _add_gradients(stage, queries.gradients, (weights, stride, 4), keys.right_keys, stage.peaks)
