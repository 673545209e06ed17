"""The float32 and bfloat16 products of attention's backward pass, after that of the scores.

A query's gradient is one FMA chain over its keys, first to last. One head's term in a key's or
value's gradient is one FMA chain over its queries, last to first. Masked pairs add zero, so no bit
depends on the tiling.
"""

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.attention.backward_tiles import (
    QueryOperands,
    TilePair,
    Tiles,
    differentiate_softmax,
    multiply_by_panel,
    pack_panels,
)
from soapstone.kernels.attention.dropout import WeightDropout
from soapstone.kernels.attention.tiles import (
    PANEL_ROW_BYTES,
    TILE_SIZE,
    ArrayRows,
    Rows,
    multiply_tiles,
    pair_columns,
    pair_rows,
    read_rows,
    skip_array_rows,
    skip_rows,
)
from soapstone.kernels.jit.compiler import inline_function, native_function


@inline_function
def load_keys(
    tiles: Tiles, keys: ArrayRows, values: ArrayRows, key_count: int, scale: float
) -> None:
    """Write `tiles.keys` and `tiles.transposed_values`."""
    size = tiles.head_size
    target = (tiles.keys, tiles.stride)
    read_rows(target, keys, (key_count, size), 1.0)
    for row in range(0, key_count * tiles.bfloat16, TILE_SIZE):
        pair_rows(skip_rows(target, row), min(TILE_SIZE, key_count - row), size)
    # A weight's gradient nearly cancels the delta, so values must round as in the forward pass.
    pack_panels(tiles, tiles.transposed_values, values, key_count, 1.0 if tiles.bfloat16 else scale)


@inline_function
def _reverse_rows(rows: Rows, row_count: int) -> Rows:
    return skip_rows(rows, row_count - 1)[0], -rows[1]


@inline_function
def _pair_both_ways(target: int, source: Rows, row_count: int, column_count: int) -> None:
    """Write the words of `source` for a sum over columns, then convert it for one over queries."""
    pair_columns((target, source[1]), source, row_count, column_count)
    pair_rows(_reverse_rows(source, row_count), row_count, column_count)


@inline_function
def load_queries(tiles: Tiles, queries: ArrayRows, output_gradients: ArrayRows, count: int) -> None:
    """Copy `count` rows of `queries` and `output_gradients`."""
    size = tiles.head_size
    stride = tiles.stride
    read_rows((tiles.queries, stride), queries, (count, size), 1.0)
    read_rows((tiles.output_gradients, stride), output_gradients, (count, size), 1.0)
    if tiles.bfloat16:
        _pair_both_ways(tiles.paired_queries, (tiles.queries, stride), count, size)
        _pair_both_ways(
            tiles.paired_output_gradients, (tiles.output_gradients, stride), count, size
        )


@native_function
def _differentiate_scores(
    tiles: Tiles, pair: TilePair, factor: float, dropout: WeightDropout
) -> None:
    """Replace the scores by the weights, and the weights' gradients by those of the scores."""
    for query in range(pair.query_count):
        for key in range(0, TILE_SIZE, simd.LANE_COUNT):
            offset = query * PANEL_ROW_BYTES + 4 * key
            gradients = simd.load(np.float32, tiles.score_gradients + offset)
            results = differentiate_softmax(
                tiles, query, key, pair.position, gradients, factor, dropout
            )
            simd.store(tiles.weights + offset, results[0])
            simd.store(tiles.score_gradients + offset, results[1])


@inline_function
def _add_to_panel(
    tiles: Tiles, panel: int, left: int, scores: int, query_count: int, upcoming: ArrayRows
) -> None:
    """Add the product of the transposed head tile `left` and `scores`, last query first."""
    operand = _reverse_rows((left, tiles.stride), query_count)[0], 4
    right = _reverse_rows((scores, PANEL_ROW_BYTES), query_count)
    target = (panel, PANEL_ROW_BYTES)
    shape = (tiles.head_size, query_count)
    multiply_tiles(
        target, operand, -tiles.stride, right, shape, True, 0, upcoming, 1, tiles.bfloat16
    )


@inline_function
def _add_query_gradients(
    tiles: Tiles, keys: int, shape: tuple[int, int], upcoming: ArrayRows
) -> None:
    gradients = (tiles.paired_score_gradients, PANEL_ROW_BYTES)
    width = tiles.head_size
    for column in range(0, 4 * tiles.head_size, PANEL_ROW_BYTES):
        target = tiles.query_gradients + column, tiles.stride
        right = keys + column, tiles.stride
        multiply_tiles(target, gradients, 4, right, shape, True, 0, upcoming, width, tiles.bfloat16)
        width = 0


@inline_function
def add_gradient_terms(
    tiles: Tiles, operands: QueryOperands, pair: TilePair, scale: float, dropout: WeightDropout
) -> None:
    """Add the terms of `pair`, whose masked scores are in `tiles.weights`, to the gradients."""
    weights = tiles.weights
    gradients = tiles.score_gradients
    query_count = pair.query_count
    offset = pair.offset
    ahead = pair.upcoming_row
    panel = tiles.transposed_values + offset
    upcoming = skip_array_rows(operands.output_gradients, ahead)
    multiply_by_panel(tiles, gradients, tiles.paired_output_gradients, panel, query_count, upcoming)
    _differentiate_scores(tiles, pair, scale if tiles.bfloat16 else 1.0, dropout)
    if tiles.bfloat16:
        paired = tiles.paired_score_gradients
        rows = (weights, PANEL_ROW_BYTES)
        _pair_both_ways(paired, (gradients, PANEL_ROW_BYTES), query_count, pair.key_count)
        pair_rows(_reverse_rows(rows, query_count), query_count, pair.key_count)
    upcoming = skip_array_rows(operands.partial_gradients, ahead)
    _add_query_gradients(tiles, tiles.keys + offset, (pair.own_count, pair.key_count), upcoming)
    if pair.has_own_keys:
        panel = tiles.value_gradients + offset
        upcoming = skip_array_rows(operands.log_sums, ahead)
        _add_to_panel(tiles, panel, tiles.output_gradients, weights, query_count, upcoming)
        panel = tiles.key_gradients + offset
        upcoming = skip_array_rows(operands.deltas, ahead)
        _add_to_panel(tiles, panel, tiles.queries, gradients, query_count, upcoming)
