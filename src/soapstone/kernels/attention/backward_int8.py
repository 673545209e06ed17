"""The int8 products of attention's backward pass, after the bfloat16 product of the scores.

Queries, keys, values and output gradients have a scale for each token and head. In a sum over
tokens, those scales are folded into the weights or the scores' gradients, which then get a scale
for each token of the result and each tile. Tiles start at multiples of `TILE_SIZE` in their sample,
and masked pairs are zero, so no scale depends on a cut. docs/arithmetic.md defines the bits.

A value that resembles its sample's first one is *centered*: only the difference is quantized, and
the product of the output gradient and the first value is added in float32.

A *left* operand has rows of bytes. A *right* one consists of the blocks of `multiply_block`.
"""

from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.attention.backward_tiles import (
    QueryOperands,
    TilePair,
    Tiles,
    differentiate_softmax,
)
from soapstone.kernels.attention.compensation import load_head_values, quantize_values
from soapstone.kernels.attention.dropout import WeightDropout
from soapstone.kernels.attention.tiles import (
    PANEL_ROW_BYTES,
    TILE_SIZE,
    VECTOR_BYTES,
    ArrayRows,
    Rows,
    fill_vectors,
    load_array_values,
    pair_columns,
    prefetch_four_rows,
    skip_array_rows,
    skip_rows,
)
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.headroom import update_peaks
from soapstone.kernels.int8.blocks import (
    get_initial_peaks,
    get_scale,
    pack_word,
    round_product,
    write_start_values,
)
from soapstone.kernels.jit.compiler import inline_function, native_function, unspecialized_function
from soapstone.kernels.simd import system
from soapstone.kernels.simd.bfloat16 import round_to_bfloat16
from soapstone.kernels.simd.int8 import (
    HEADER_WORDS,
    LEFT_OFFSET,
    concatenate_low_bytes,
    multiply_block,
)
from soapstone.kernels.simd.tile import TILE_COLUMNS, TILE_ROWS, TILE_VECTORS

_BLOCK_ROW_BYTES = 4 * TILE_COLUMNS
_TILE_WORDS = TILE_SIZE // 4

# The *factors* of a tile's tokens are their multipliers, and then their scales.
_SCALES = 4 * TILE_SIZE
_FACTOR_BYTES = 2 * _SCALES

# The factors of a key tile are followed by 1.0 for each centered value and 0.0 for each other.
# Those of a block's first tile are then followed by the sample's first value.
_CENTER_FLAGS = _FACTOR_BYTES
_FIRST_VALUE = _CENTER_FLAGS + 4 * TILE_SIZE


class _Buffers(NamedTuple):
    """The addresses that replace the `paired_` tiles of output gradients and of score gradients.

    `width` is the head size, rounded up to a multiple of `TILE_SIZE`. `peaks` has a vector for each
    token, and the `transposed_` operands have a row for each feature.
    """

    width: int
    output_gradients: int
    transposed_output_gradients: int
    transposed_queries: int
    gradient_factors: int
    query_factors: int
    score_factors: int
    ones: int
    first_value_products: int
    peaks: int
    weight_blocks: int
    score_blocks: int


@inline_function
def _get_buffers(tiles: Tiles) -> _Buffers:
    width = (tiles.stride - VECTOR_BYTES) >> 2
    first = tiles.paired_output_gradients
    size = TILE_SIZE * width
    factors = first + 3 * size
    peaks = tiles.paired_score_gradients
    blocks = peaks + TILE_SIZE * VECTOR_BYTES
    return _Buffers(
        width,
        first,
        first + size,
        first + 2 * size,
        factors,
        factors + _FACTOR_BYTES,
        factors + 2 * _FACTOR_BYTES,
        factors + 3 * _FACTOR_BYTES,
        factors + 4 * _FACTOR_BYTES,
        peaks,
        blocks,
        _get_block(blocks, TILE_SIZE, _TILE_WORDS),
    )


@inline_function
def _get_block(right: int, column: int, word_count: int) -> int:
    """Return the address of `column` in the header of a right operand with `word_count` words."""
    panel_bytes = (HEADER_WORDS + word_count) * _BLOCK_ROW_BYTES
    return right + column // TILE_COLUMNS * panel_bytes + 4 * (column % TILE_COLUMNS)


@inline_function
def _get_key_factors(tiles: Tiles, offset: int) -> int:
    return _get_block(tiles.keys + offset, _get_buffers(tiles).width, _TILE_WORDS)


@inline_function
def _load_factor(factors: int, row: int) -> Any:
    return simd.load_scalar(np.float32, factors + 4 * row)


@native_function
def _compute_factors(factors: int, peaks: int) -> None:
    """Write the factors of the tokens from their vectors of `peaks`, which this overwrites."""
    for row in range(0, TILE_SIZE, LANE_COUNT):
        address = peaks + row * VECTOR_BYTES
        simd.transpose_tile(address, VECTOR_BYTES, address, VECTOR_BYTES, LANE_COUNT, LANE_COUNT)
        largest = get_initial_peaks()
        for lane in range(LANE_COUNT):
            largest = simd.maximum(simd.load(np.int32, address + lane * VECTOR_BYTES), largest)
        magnitudes = simd.bitcast(np.float32, largest)
        simd.store(factors + 4 * row, 127.0 / magnitudes)
        simd.store(factors + _SCALES + 4 * row, get_scale(magnitudes))


@unspecialized_function
def _load_tokens(tiles: Tiles, tile: int, factors: int, source: ArrayRows, count: int) -> None:
    """Write `count` rows of `source`, rounded and padded with zeros, and their `factors`."""
    buffers = _get_buffers(tiles)
    size = tiles.head_size
    for row in range(TILE_SIZE):
        peaks = get_initial_peaks()
        for column in range(0, buffers.width, LANE_COUNT):
            values = simd.broadcast(np.float32, 0.0)
            if row < count and column < size:
                values = load_array_values(source, row, column, size)
                values = values if source.value_bytes == 2 else round_to_bfloat16(values)
            simd.store(tile + row * tiles.stride + 4 * column, values)
            peaks = update_peaks(peaks, values)
        simd.store(buffers.peaks + row * VECTOR_BYTES, peaks)
    _compute_factors(factors, buffers.peaks)


@inline_function
def _round_along(source: int, lane_factors: int, index: int, multiplier: Any, offset: int) -> Any:
    values = simd.load(np.float32, source + index * VECTOR_BYTES)
    values *= simd.load(np.float32, lane_factors + index * VECTOR_BYTES)
    return round_product(values, multiplier, offset)


@unspecialized_function
def _pack_along(target: Rows, source: Rows, factors: int, lane_factors: int, offset: int) -> None:
    """Write 64 x 64 values times `lane_factors` as rows of bytes, with their rows' `factors`."""
    for row in range(TILE_SIZE):
        address = skip_rows(source, row)[0]
        multiplier = _load_factor(factors, row)
        integers = (
            _round_along(address, lane_factors, 0, multiplier, offset),
            _round_along(address, lane_factors, 1, multiplier, offset),
            _round_along(address, lane_factors, 2, multiplier, offset),
            _round_along(address, lane_factors, 3, multiplier, offset),
        )
        simd.store(skip_rows(target, row)[0], concatenate_low_bytes(integers))


@inline_function
def _round_across(source: Rows, row: int, factors: int, multipliers: Any, offset: int) -> Any:
    values = simd.load(np.float32, skip_rows(source, row)[0])
    factor = _load_factor(factors, row)
    if multipliers is None:
        return round_product(values, factor, offset)
    return round_product(values * factor, multipliers, offset)


@inline_function
def _pack_across(
    target: Rows, source: Rows, word_count: int, factors: int, multipliers: Any, offset: int
) -> None:
    """Write a row of words for each 4 rows of 16 values, times their rows' entries of `factors`.

    `multipliers` has a further factor for each column, or is None.
    """
    for word in range(word_count):
        integers = (
            _round_across(source, 4 * word, factors, multipliers, offset),
            _round_across(source, 4 * word + 1, factors, multipliers, offset),
            _round_across(source, 4 * word + 2, factors, multipliers, offset),
            _round_across(source, 4 * word + 3, factors, multipliers, offset),
        )
        simd.store(skip_rows(target, word)[0], pack_word(integers))


@inline_function
def _get_words(block: int) -> Rows:
    return block + HEADER_WORDS * _BLOCK_ROW_BYTES, _BLOCK_ROW_BYTES


@inline_function
def _write_header(block: int, scales: Any, word_count: int) -> None:
    simd.store(block, scales)
    write_start_values(block, word_count)


@inline_function
def load_first_value(tiles: Tiles, value: ArrayRows, is_compensated: bool) -> None:
    """Copy the sample's first `value`. Without `is_compensated` write zeros, which center none."""
    target = _get_key_factors(tiles, 0) + _FIRST_VALUE
    size = tiles.head_size if is_compensated else 0
    for column in range(0, tiles.head_size, LANE_COUNT):
        simd.store(target + 4 * column, load_head_values(value, column, size))


@native_function
def _center_values(tiles: Tiles, factors: int, flags: int) -> None:
    """Subtract the first value from each loaded one whose peak that lowers, and set its flag."""
    peak_rows = _get_buffers(tiles).peaks
    first_value = _get_key_factors(tiles, 0) + _FIRST_VALUE
    offsets = range(0, 4 * tiles.head_size, VECTOR_BYTES)
    for row in range(TILE_SIZE):
        address = tiles.queries + row * tiles.stride
        peaks = centered_peaks = get_initial_peaks()
        for offset in offsets:
            values = simd.load(np.float32, address + offset)
            peaks = update_peaks(peaks, values)
            differences = values - simd.load(np.float32, first_value + offset)
            centered_peaks = update_peaks(centered_peaks, differences)
        is_centered = simd.max_lanes(centered_peaks) < simd.max_lanes(peaks)
        simd.store(flags + 4 * row, np.float32(is_centered))
        simd.store(peak_rows + row * VECTOR_BYTES, centered_peaks if is_centered else peaks)
        if is_centered:
            for offset in offsets:
                values = simd.load(np.float32, address + offset)
                simd.store(address + offset, values - simd.load(np.float32, first_value + offset))
    _compute_factors(factors, peak_rows)


@native_function
def _multiply_first_value(tiles: Tiles, count: int) -> None:
    """Write the dot products of the first value and the integers of `count` output gradients."""
    buffers = _get_buffers(tiles)
    first_value = _get_key_factors(tiles, 0) + _FIRST_VALUE
    for row in range(count):
        multiplier = _load_factor(buffers.gradient_factors, row)
        sums = simd.broadcast(np.float32, 0.0)
        for offset in range(0, 4 * tiles.head_size, VECTOR_BYTES):
            gradients = simd.load(np.float32, tiles.queries + row * tiles.stride + offset)
            values = simd.load(np.float32, first_value + offset)
            sums = simd.fma(values, quantize_values(gradients, multiplier), sums)
        simd.store(buffers.first_value_products + 4 * row, simd.sum_lanes(sums))


@inline_function
def load_keys(tiles: Tiles, keys: ArrayRows, values: ArrayRows, key_count: int) -> None:
    """Write the right operands `tiles.keys`, followed by their factors, and the values'."""
    buffers = _get_buffers(tiles)
    tile = tiles.queries
    stride = tiles.stride
    width = buffers.width
    ones = simd.broadcast(np.float32, 1.0)
    fill_vectors(buffers.ones, PANEL_ROW_BYTES, 1.0)
    for key in range(0, key_count, TILE_SIZE):
        offset = key * stride
        factors = _get_key_factors(tiles, key * stride)
        _load_tokens(tiles, tile, factors, skip_array_rows(keys, key), key_count - key)
        for column in range(0, width, LANE_COUNT):
            block = _get_block(tiles.keys + offset, column, _TILE_WORDS)
            source = tile + 4 * column, stride
            _pack_across(_get_words(block), source, _TILE_WORDS, factors, None, 0)
            _write_header(block, ones, _TILE_WORDS)
        factors = buffers.score_factors
        rows = (tiles.weights, VECTOR_BYTES)
        _load_tokens(tiles, tile, factors, skip_array_rows(values, key), key_count - key)
        _center_values(tiles, factors, _get_key_factors(tiles, offset) + _CENTER_FLAGS)
        for column in range(0, width, TILE_SIZE):
            _pack_along(rows, (tile + 4 * column, stride), factors, buffers.ones, 0)
            for row in range(0, TILE_SIZE, LANE_COUNT):
                block = _get_block(tiles.transposed_values + offset, row, width >> 2)
                target = skip_rows(_get_words(block), column >> 2)
                _transpose_words(target, skip_rows(rows, row))
        for row in range(0, TILE_SIZE, LANE_COUNT):
            block = _get_block(tiles.transposed_values + offset, row, width >> 2)
            _write_header(block, simd.load(np.float32, factors + _SCALES + 4 * row), width >> 2)


@unspecialized_function
def _transpose_words(target: Rows, source: Rows) -> None:
    simd.transpose_tile(target[0], target[1], source[0], source[1], LANE_COUNT, LANE_COUNT)


@native_function
def _pack_transposed(tiles: Tiles, target: int, tile: int, factors: int) -> None:
    """Write the loaded tokens at `tile` as a left operand with a row for each feature."""
    words = tiles.weights, VECTOR_BYTES
    for column in range(0, tiles.head_size, LANE_COUNT):
        source = tile + 4 * column, tiles.stride
        _pack_across(words, source, _TILE_WORDS, factors, None, LEFT_OFFSET)
        _transpose_words((target + column * TILE_SIZE, TILE_SIZE), words)


@inline_function
def load_queries(tiles: Tiles, queries: ArrayRows, output_gradients: ArrayRows, count: int) -> None:
    """Quantize `count` rows of `queries` and `output_gradients`, and pair the queries."""
    buffers = _get_buffers(tiles)
    tile = tiles.queries
    stride = tiles.stride
    _load_tokens(tiles, tile, buffers.query_factors, queries, count)
    pair_columns((tiles.paired_queries, stride), (tile, stride), count, tiles.head_size)
    _pack_transposed(tiles, buffers.transposed_queries, tile, buffers.query_factors)
    factors = buffers.gradient_factors
    _load_tokens(tiles, tile, factors, output_gradients, count)
    _multiply_first_value(tiles, count)
    _pack_transposed(tiles, buffers.transposed_output_gradients, tile, factors)
    for column in range(0, buffers.width, TILE_SIZE):
        target = buffers.output_gradients + column, buffers.width
        _pack_along(target, (tile + 4 * column, stride), factors, buffers.ones, LEFT_OFFSET)


@inline_function
def _store_rows(target: Rows, tile: Any, row_count: int, scales: int, step: int) -> None:
    for row in range(TILE_ROWS):
        if row < row_count:
            scale = _load_factor(scales, row * step) if scales else np.float32(1.0)
            for index in range(TILE_VECTORS):
                address = skip_rows(target, row)[0] + index * VECTOR_BYTES
                values = tile[row * TILE_VECTORS + index]
                if scales:
                    values = simd.fma(values, scale, simd.load(np.float32, address))
                simd.store(address, values)


@unspecialized_function
def _multiply_bytes(
    target: Rows,
    left: Rows,
    right: int,
    shape: tuple[int, int, int],
    word_count: int,
    scales: tuple[int, int],
) -> None:
    """Write a product with `shape` = (rows, columns, words) to `target`, or add it.

    `right` has space for `word_count` words. `scales` is the address of the factors with which the
    rows are added, or 0, and the number of factors from one row to the next.
    """
    system.prevent_inlining()
    stride = left[1]
    for column in range(0, shape[1], TILE_COLUMNS):
        block = _get_block(right, column, word_count)
        for row in range(0, shape[0], TILE_ROWS):
            first = skip_rows(left, row)[0]
            last = first + 5 * stride
            rows = first, first + stride, first + 2 * stride, last - 2 * stride, last - stride, last
            tile = multiply_block(rows, block, shape[2], (block, 0, block, 0))
            output = skip_rows(target, row)[0] + 4 * column, target[1]
            if scales[0]:
                address = scales[0] + 4 * row * scales[1]
                _store_rows(output, tile, shape[0] - row, address, scales[1])
            else:
                _store_rows(output, tile, shape[0] - row, 0, 0)


@inline_function
def _pack_columns(block: int, source: int, word_count: int, scales: int, peaks: Any) -> None:
    """Write 16 columns of a score tile, times their rows' `scales`, to a right `block`."""
    magnitudes = simd.bitcast(np.float32, peaks)
    rows = (source, PANEL_ROW_BYTES)
    _pack_across(_get_words(block), rows, word_count, scales, 127.0 / magnitudes, 0)
    _write_header(block, get_scale(magnitudes), word_count)


@inline_function
def _prefetch_queries(operands: QueryOperands, row: int, head_size: int) -> None:
    """Start to load four rows of the operands that the product of the scores does not prefetch."""
    prefetch_four_rows(skip_array_rows(operands.output_gradients, row), head_size)
    prefetch_four_rows(skip_array_rows(operands.partial_gradients, row), head_size)
    prefetch_four_rows(skip_array_rows(operands.log_sums, row), 1)
    prefetch_four_rows(skip_array_rows(operands.deltas, row), 1)


class _ScoreRow(NamedTuple):
    """The row `query` of a score tile, and the address of its keys' scales.

    `factors` are the output gradient's scale, that times the softmax's, and the query's scale.
    """

    tiles: Tiles
    query: int
    position: int
    factors: tuple[Any, Any, Any]
    first_value_product: Any
    key_scales: int
    dropout: WeightDropout


@inline_function
def _differentiate_vector(row: _ScoreRow, key: int, column_peaks: Any, row_peaks: Any) -> Any:
    """Replace 16 scores from `key` on, and return the updated `column_peaks` and `row_peaks`.

    The columns have peaks of the weights and of the scores' gradients.
    """
    tiles, query, position, factors, first_value_product, key_scales, dropout = row
    gradient_scale, factor, query_scale = factors
    offset = query * PANEL_ROW_BYTES + 4 * key
    flags = simd.load(np.float32, key_scales - _SCALES + _CENTER_FLAGS + 4 * key)
    sums = simd.load(np.float32, tiles.score_gradients + offset)
    sums = simd.fma(flags, first_value_product, sums)
    weights, gradients = differentiate_softmax(tiles, query, key, position, sums, factor, dropout)
    simd.store(tiles.weights + offset, weights)
    simd.store(tiles.score_gradients + offset, gradients)
    weight_peaks = update_peaks(column_peaks[0], weights * gradient_scale)
    score_peaks = update_peaks(column_peaks[1], gradients * query_scale)
    row_peaks = update_peaks(row_peaks, gradients * simd.load(np.float32, key_scales + 4 * key))
    return (weight_peaks, score_peaks), row_peaks


@native_function
def _quantize_scores(
    tiles: Tiles, operands: QueryOperands, pair: TilePair, scale: float, dropout: WeightDropout
) -> None:
    """Differentiate the softmax, and write both right operands and the peaks of the rows."""
    buffers = _get_buffers(tiles)
    gradient_scales = buffers.gradient_factors + _SCALES
    query_scales = buffers.query_factors + _SCALES
    row_count = -(-pair.query_count // LANE_COUNT) * LANE_COUNT
    padding = pair.query_count * PANEL_ROW_BYTES
    fill_vectors(tiles.weights + padding, row_count * PANEL_ROW_BYTES - padding, 0.0)
    fill_vectors(tiles.score_gradients + padding, row_count * PANEL_ROW_BYTES - padding, 0.0)
    padding = pair.query_count * VECTOR_BYTES
    fill_vectors(buffers.peaks + padding, TILE_SIZE * VECTOR_BYTES - padding, 0.0)
    key_scales = _get_key_factors(tiles, pair.offset) + _SCALES
    first = second = third = fourth = get_initial_peaks(), get_initial_peaks()
    for query in range(pair.query_count):
        if pair.is_last and query % 4 == 0:
            _prefetch_queries(operands, pair.upcoming_row + query, tiles.head_size)
        gradient_scale = _load_factor(gradient_scales, query)
        factors = (
            gradient_scale,
            gradient_scale * np.float32(scale),
            _load_factor(query_scales, query),
        )
        product = _load_factor(buffers.first_value_products, query)
        row = _ScoreRow(tiles, query, pair.position, factors, product, key_scales, dropout)
        # One vector's chain of operations takes 55 cycles, so the four of a row must overlap.
        first, peaks = _differentiate_vector(row, 0, first, simd.broadcast(np.int32, 0))
        second, peaks = _differentiate_vector(row, LANE_COUNT, second, peaks)
        third, peaks = _differentiate_vector(row, 2 * LANE_COUNT, third, peaks)
        fourth, peaks = _differentiate_vector(row, 3 * LANE_COUNT, fourth, peaks)
        simd.store(buffers.peaks + query * VECTOR_BYTES, peaks)
    for key in range(0, TILE_SIZE * pair.has_own_keys, LANE_COUNT):
        weight_peaks, score_peaks = (first, second, third, fourth)[key // LANE_COUNT]
        block = _get_block(buffers.weight_blocks, key, _TILE_WORDS)
        source = tiles.weights + 4 * key
        _pack_columns(block, source, row_count >> 2, gradient_scales, weight_peaks)
        block = _get_block(buffers.score_blocks, key, _TILE_WORDS)
        source = tiles.score_gradients + 4 * key
        _pack_columns(block, source, row_count >> 2, query_scales, score_peaks)


@inline_function
def add_gradient_terms(
    tiles: Tiles, operands: QueryOperands, pair: TilePair, scale: float, dropout: WeightDropout
) -> None:
    """Add the terms of `pair`, whose masked scores are in `tiles.weights`, to the gradients."""
    buffers = _get_buffers(tiles)
    size = tiles.head_size
    offset = pair.offset
    gradients = tiles.score_gradients, PANEL_ROW_BYTES
    left = (buffers.output_gradients, buffers.width)
    right = tiles.transposed_values + offset
    shape = pair.query_count, TILE_SIZE, (size + 3) >> 2
    _multiply_bytes(gradients, left, right, shape, buffers.width >> 2, (0, 0))
    _quantize_scores(tiles, operands, pair, scale, dropout)
    if pair.own_count:
        left = (tiles.weights, TILE_SIZE)
        factors = buffers.score_factors
        key_scales = _get_key_factors(tiles, offset) + _SCALES
        _compute_factors(factors, buffers.peaks)
        _pack_along(left, gradients, factors, key_scales, LEFT_OFFSET)
        target = (tiles.query_gradients, tiles.stride)
        shape = (pair.own_count, size, _TILE_WORDS)
        scales = factors + _SCALES, 1
        _multiply_bytes(target, left, tiles.keys + offset, shape, _TILE_WORDS, scales)
    if pair.has_own_keys:
        shape = (size, TILE_SIZE, (pair.query_count + 3) >> 2)
        scales = (buffers.ones, 0)
        target = tiles.value_gradients + offset, PANEL_ROW_BYTES
        left = buffers.transposed_output_gradients, TILE_SIZE
        _multiply_bytes(target, left, buffers.weight_blocks, shape, _TILE_WORDS, scales)
        target = tiles.key_gradients + offset, PANEL_ROW_BYTES
        left = buffers.transposed_queries, TILE_SIZE
        _multiply_bytes(target, left, buffers.score_blocks, shape, _TILE_WORDS, scales)
