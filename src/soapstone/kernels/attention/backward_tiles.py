"""The scratch memory of attention's backward pass, and the steps that all precisions share."""

from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.attention.dropout import STREAM_BYTES, WeightDropout, get_dropped_keys
from soapstone.kernels.attention.tiles import (
    PANEL_ROW_BYTES,
    SCORE_BYTES,
    TILE_SIZE,
    ArrayRows,
    get_head_stride,
    multiply_tiles,
    pair_rows,
    read_rows,
    skip_array_rows,
    skip_rows,
    transpose_rows,
    write_rows,
)
from soapstone.kernels.elementary import exp2
from soapstone.kernels.jit.compiler import inline_function, native_function


class QueryOperands(NamedTuple):
    """One head of the arrays that have a row for each query."""

    queries: ArrayRows
    output_gradients: ArrayRows
    partial_gradients: ArrayRows
    log_sums: ArrayRows
    deltas: ArrayRows


class Tiles(NamedTuple):
    """An item's scratch memory. `stride` is the row stride of a head tile.

    With `bfloat16`, the `paired_` tiles have words along their rows, and the tiles that they come
    from along their columns. Otherwise they are those tiles.

    The last five fields are for the whole block: the tile of key `k` is `k * stride` bytes further.
    """

    head_size: int
    stride: int
    bfloat16: bool
    weights: int
    score_gradients: int
    statistics: int
    streams: int
    queries: int
    output_gradients: int
    query_gradients: int
    paired_score_gradients: int
    paired_queries: int
    paired_output_gradients: int
    keys: int
    transposed_keys: int
    transposed_values: int
    key_gradients: int
    value_gradients: int


class TilePair(NamedTuple):
    """The loaded queries, of which `own_count` need a gradient, and the key tile at `offset`.

    `upcoming_row` starts the query tile to prefetch. `position` is that of the first key.
    `is_last` says that the queries have no further key tile in this block.
    """

    query_count: int
    own_count: int
    upcoming_row: int
    offset: int
    key_count: int
    position: int
    has_own_keys: bool
    is_last: bool


@inline_function
def divide_scratch(address: int, head_size: int, key_count: int, bfloat16: bool) -> Tiles:
    """Return the tiles of a block of `key_count` keys in the scratch memory at `address`."""
    stride = get_head_stride(head_size)
    tile_bytes = TILE_SIZE * stride
    size = -(-key_count // TILE_SIZE) * tile_bytes
    statistics = address + 3 * SCORE_BYTES
    streams = statistics + 2 * PANEL_ROW_BYTES
    queries = streams + STREAM_BYTES
    keys = queries + 5 * tile_bytes
    scores = (head_size, stride, bfloat16, address, address + SCORE_BYTES, statistics, streams)
    query_tiles = (queries, queries + tile_bytes, queries + 2 * tile_bytes)
    key_blocks = (keys, keys + size, keys + 2 * size, keys + 3 * size, keys + 4 * size)
    paired_queries = queries + 3 * tile_bytes * bfloat16
    paired = (address + SCORE_BYTES * (1 + bfloat16), paired_queries, paired_queries + tile_bytes)
    return Tiles(*(scores + query_tiles + paired + key_blocks))


@native_function
def pack_panels(
    tiles: Tiles, target: int, source: ArrayRows, key_count: int, factor: float
) -> None:
    """Write `source` times `factor` to the panels at `target`. Overwrites the query tile."""
    buffer = tiles.queries, tiles.stride
    for key in range(0, key_count, TILE_SIZE):
        count = min(TILE_SIZE, key_count - key)
        panel = target + key * tiles.stride
        read_rows(buffer, skip_array_rows(source, key), (count, tiles.head_size), factor)
        transpose_rows((panel, PANEL_ROW_BYTES), buffer, count, tiles.head_size)
        if tiles.bfloat16:
            pair_rows((panel, PANEL_ROW_BYTES), tiles.head_size, TILE_SIZE)


@native_function
def unpack_panels(tiles: Tiles, target: ArrayRows, source: int, keys: range) -> None:
    """Write `keys` of the panels at `source` to those rows of `target`. Overwrites the query tile.

    `keys` starts in the first panel.
    """
    buffer = tiles.queries, tiles.stride
    for key in range(0, keys.stop, TILE_SIZE):
        count = min(TILE_SIZE, keys.stop - key)
        panel = source + key * tiles.stride
        transpose_rows(buffer, (panel, PANEL_ROW_BYTES), tiles.head_size, count)
        skipped_count = max(0, keys.start - key)
        rows = skip_array_rows(target, key + skipped_count)
        shape = (count - skipped_count, tiles.head_size)
        write_rows(rows, skip_rows(buffer, skipped_count), shape)


@inline_function
def load_statistics(
    tiles: Tiles, operands: QueryOperands, row: int, count: int, scale: float
) -> None:
    """Copy the log sums and the scaled deltas of `count` rows."""
    for index in range(count):
        log_sum = simd.load_scalar(np.float32, skip_array_rows(operands.log_sums, row + index)[0])
        delta = simd.load_scalar(np.float32, skip_array_rows(operands.deltas, row + index)[0])
        simd.store(tiles.statistics + 4 * index, log_sum)
        simd.store(tiles.statistics + PANEL_ROW_BYTES + 4 * index, delta * np.float32(scale))


@inline_function
def multiply_by_panel(
    tiles: Tiles, target: int, left: int, panel: int, query_count: int, upcoming: ArrayRows
) -> None:
    """Write the product of the head tile `left` and a panel of transposed keys or values."""
    scores = (target, PANEL_ROW_BYTES)
    right = (panel, PANEL_ROW_BYTES)
    shape = (query_count, tiles.head_size)
    operand = (left, tiles.stride)
    multiply_tiles(
        scores, operand, 4, right, shape, False, 0, upcoming, tiles.head_size, tiles.bfloat16
    )


@inline_function
def differentiate_softmax(
    tiles: Tiles,
    query: int,
    key: int,
    position: int,
    gradients: Any,
    factor: Any,
    dropout: WeightDropout,
) -> tuple[Any, Any]:
    """Return the kept weights and the scores' gradients of `query` and 16 keys from `key` on.

    `position` is that of the tile's first key. `factor` is the part of the scale that the weights'
    `gradients` do not include.
    """
    log_sum = simd.load_scalar(np.float32, tiles.statistics + 4 * query)
    delta = simd.load_scalar(np.float32, tiles.statistics + PANEL_ROW_BYTES + 4 * query)
    offset = query * PANEL_ROW_BYTES + 4 * key
    kept_weights = weights = exp2(simd.load(np.float32, tiles.weights + offset) - log_sum)
    if dropout.threshold:
        mask = get_dropped_keys(tiles.streams + 4 * query, position + key, dropout.threshold)
        kept_weights = simd.select(mask, 0.0, weights * dropout.factor)
        gradients = simd.select(mask, 0.0, gradients * dropout.factor)
    return kept_weights, weights * simd.fma(gradients, factor, -delta)
