"""Loading, quantizing and storing one head of 64 tokens.

A *head tile* is one panel for each 64 features, with a row for each token. Missing rows and
features are zero. A token's scale is its *peak*: its largest magnitude in this head.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.attention.integer.panels import (
    PEAK_BUFFER_BYTES,
    get_magnitude_bits,
    invert_row,
    pack_columns,
    pack_right_rows,
    reduce_row_peaks,
    store_initial_sums,
)
from soapstone.kernels.attention.integer.prefetching import QUEUE_BYTES
from soapstone.kernels.attention.tiles import (
    PANEL_ROW_BYTES,
    SCORE_BYTES,
    TILE_SIZE,
    VECTOR_BYTES,
)
from soapstone.kernels.jit.compiler import inline_function, unspecialized_function
from soapstone.kernels.rowwise.elements import EncodedMatrix, get_row, load_elements, store_elements
from soapstone.kernels.simd.bfloat16 import round_to_bfloat16

MIN_PEAK = 2.0**-40

_PREFETCH_ROWS = 8

HeadRows = tuple[int, int, int]
"""One head of a matrix: its address, row stride and element size in bytes."""


class Stage(NamedTuple):
    """The scratch memory in which one head tile is quantized. It ends at `stop`."""

    head_size: int
    panel_count: int
    queue: int
    peaks: int
    factors: int
    peak_buffer: int
    values: int
    words: int
    stop: int


@inline_function
def count_panels(head_size: int) -> int:
    """Return the number of panels of a head tile."""
    return -(-head_size // TILE_SIZE)


@inline_function
def get_score_limit(head_size: int) -> float:
    """Return the largest quantized query or key for which a score fits in int32."""
    return float(int(math.sqrt((2**31 - 1) // (count_panels(head_size) * TILE_SIZE))))


@inline_function
def build_stage(address: int, head_size: int) -> Stage:
    """Return the stage that starts at `address`."""
    panel_count = count_panels(head_size)
    peaks = address + QUEUE_BYTES
    factors = peaks + PANEL_ROW_BYTES
    peak_buffer = factors + PANEL_ROW_BYTES
    values = peak_buffer + PEAK_BUFFER_BYTES
    words = values + panel_count * SCORE_BYTES
    stop = words + panel_count * SCORE_BYTES
    return Stage(head_size, panel_count, address, peaks, factors, peak_buffer, values, words, stop)


@inline_function
def get_head(matrix: EncodedMatrix, first_column: int) -> HeadRows:
    """Return the head of `matrix` that starts at `first_column`."""
    return get_row(matrix, 0, first_column)[0], matrix[0].strides[0], matrix[1]


@inline_function
def load_features(row: tuple[int, int], feature: int, head_size: int) -> Any:
    """Like `load_elements`, with float32 values rounded to bfloat16."""
    values = load_elements(row, feature, head_size)
    return round_to_bfloat16(values) if row[1] == 4 else values


@unspecialized_function
def load_head(stage: Stage, source: HeadRows, row: int, stop: int) -> None:
    """Stage the 64 rows from `row` on, with their peaks. Only rows from 0 to `stop` are read."""
    start, stride, element_bytes = source
    for index in range(TILE_SIZE):
        address = start + (row + index) * stride
        size = stage.head_size if 0 <= row + index < stop else 0
        for offset in range(0, size * element_bytes, VECTOR_BYTES):
            simd.prefetch(address + _PREFETCH_ROWS * stride + offset)
        bits = simd.broadcast(np.uint32, 0)
        for panel in range(stage.panel_count):
            target = stage.values + panel * SCORE_BYTES + index * PANEL_ROW_BYTES
            for column in range(0, TILE_SIZE, simd.LANE_COUNT):
                values = load_features((address, element_bytes), panel * TILE_SIZE + column, size)
                simd.store(target + 4 * column, values)
                bits = simd.maximum(bits, get_magnitude_bits(values))
        simd.store(stage.peak_buffer + index * VECTOR_BYTES, bits)
    reduce_row_peaks(stage.peaks, stage.peak_buffer, MIN_PEAK)


@inline_function
def count_feature_words(stage: Stage, term_count: int) -> int:
    """Return the number of words in a sum over features."""
    return stage.panel_count * TILE_SIZE // term_count


@unspecialized_function
def pack_left_features(stage: Stage, target: int, limit: float, bias: int, term_count: int) -> None:
    """Write the staged tile as the left operand of a sum over features, with contiguous rows."""
    invert_row(stage.factors, stage.peaks, limit)
    panel_bytes = PANEL_ROW_BYTES // term_count
    for panel in range(stage.panel_count):
        rows = target + panel * panel_bytes, stage.panel_count * panel_bytes
        pack_columns(rows, stage.values + panel * SCORE_BYTES, stage.factors, bias, term_count)


@unspecialized_function
def pack_right_features(
    stage: Stage, target: int, limit: float, is_left_biased: bool, term_count: int
) -> None:
    """Write the staged tile as the right operand of a sum over features."""
    pack_left_features(stage, stage.words, limit, 0, term_count)
    word_count = count_feature_words(stage, term_count)
    for token in range(0, TILE_SIZE, simd.LANE_COUNT):
        for word in range(0, word_count, simd.LANE_COUNT):
            source = stage.words + 4 * (token * word_count + word)
            block = target + (word + 1) * PANEL_ROW_BYTES + 4 * token
            simd.transpose_tile(block, PANEL_ROW_BYTES, source, 4 * word_count, 16, 16)
    store_initial_sums(target, word_count * is_left_biased)


@inline_function
def get_right_bytes(term_count: int) -> int:
    """Return the size of the right operand of a sum of 64 terms."""
    return PANEL_ROW_BYTES + SCORE_BYTES // term_count


@unspecialized_function
def pack_right_tokens(
    stage: Stage, target: int, limit: float, is_left_biased: bool, row_step: int, term_count: int
) -> None:
    """Write each panel of the staged tile as the right operand of a sum over tokens."""
    invert_row(stage.factors, stage.peaks, limit)
    for panel in range(stage.panel_count):
        right = target + panel * get_right_bytes(term_count)
        source = stage.values + panel * SCORE_BYTES
        pack_right_rows(right, source, stage.factors, row_step, term_count)
        store_initial_sums(right, TILE_SIZE // term_count * is_left_biased)


@unspecialized_function
def transfer_head(
    tile: int, head: HeadRows, row: int, stop: int, head_size: int, is_store: bool
) -> None:
    """Copy between a head tile and those of the 64 rows from `row` on that are in [0, `stop`)."""
    start, stride, element_bytes = head
    for index in range(max(row, 0), min(row + TILE_SIZE, stop)):
        elements = start + index * stride, element_bytes
        for feature in range(0, head_size, simd.LANE_COUNT):
            column = feature % TILE_SIZE
            address = tile + (feature - column + index - row) * PANEL_ROW_BYTES + 4 * column
            simd.prefetch_for_write(elements[0] + _PREFETCH_ROWS * stride + feature * element_bytes)
            if is_store:
                store_elements(elements, feature, head_size, simd.load(np.float32, address))
            else:
                simd.store(address, load_elements(elements, feature, head_size))
