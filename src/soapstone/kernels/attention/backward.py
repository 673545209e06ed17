"""The backward pass of attention: five tile products for each query tile and key tile.

A query's gradient is one FMA chain over its keys, first to last. One head's term in a key's or
value's gradient is one FMA chain over its queries, last to first. Masked pairs add zero, so no bit
depends on the tiling.

A work item is a block of keys for one head, in panels with one column per key. It continues the
query gradients that the sample's previous block stored, and waits for each tile of them. Items
start in order (`run_in_order`), so the awaited item is always running or finished.
"""

from typing import NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.attention.dropout import (
    STREAM_BYTES,
    WeightDropout,
    get_dropped_keys,
    store_streams,
)
from soapstone.kernels.attention.tiles import (
    PANEL_ROW_BYTES,
    SCORE_BYTES,
    TILE_SIZE,
    VECTOR_BYTES,
    Rows,
    copy_rows,
    fill_vectors,
    get_head_stride,
    get_rows,
    mask_scores,
    multiply_tiles,
    pair_columns,
    pair_rows,
    skip_rows,
    transpose_rows,
)
from soapstone.kernels.elementary import LOG2_E, exp2
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    Int64Array,
    Int64Matrix,
    inline_function,
    native_function,
)
from soapstone.kernels.simd import system
from soapstone.kernels.threadpool.pool import kernel

_PAUSE_ROUNDS = 200


class _QueryOperands(NamedTuple):
    """One head of the arrays that have a row for each query."""

    queries: Rows
    output_gradients: Rows
    query_gradients: Rows
    log_sums: Rows
    deltas: Rows


class _Tiles(NamedTuple):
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


@inline_function
def _divide_scratch(address: int, head_size: int, key_count: int, bfloat16: bool) -> _Tiles:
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
    return _Tiles(*(scores + query_tiles + paired + key_blocks))


@native_function
def _pack_panels(tiles: _Tiles, target: int, source: Rows, key_count: int, factor: float) -> None:
    """Write `source` times `factor` to the panels at `target`. Overwrites the query tile."""
    buffer = tiles.queries, tiles.stride
    for key in range(0, key_count, TILE_SIZE):
        count, panel = min(TILE_SIZE, key_count - key), target + key * tiles.stride
        copy_rows(buffer, skip_rows(source, key), count, tiles.head_size, factor)
        transpose_rows((panel, PANEL_ROW_BYTES), buffer, count, tiles.head_size)
        if tiles.bfloat16:
            pair_rows((panel, PANEL_ROW_BYTES), tiles.head_size, TILE_SIZE)


@native_function
def _unpack_panels(tiles: _Tiles, target: Rows, source: int, key_count: int) -> None:
    """Write the panels at `source` to `target`. Overwrites the query tile."""
    buffer = tiles.queries, tiles.stride
    for key in range(0, key_count, TILE_SIZE):
        count, panel = min(TILE_SIZE, key_count - key), source + key * tiles.stride
        transpose_rows(buffer, (panel, PANEL_ROW_BYTES), tiles.head_size, count)
        copy_rows(skip_rows(target, key), buffer, count, tiles.head_size, 1.0)


@inline_function
def _reverse_rows(rows: Rows, row_count: int) -> Rows:
    return skip_rows(rows, row_count - 1)[0], -rows[1]


@inline_function
def _pair_both_ways(target: int, source: Rows, row_count: int, column_count: int) -> None:
    """Write the words of `source` for a sum over columns, then convert it for one over queries."""
    pair_columns((target, source[1]), source, row_count, column_count)
    pair_rows(_reverse_rows(source, row_count), row_count, column_count)


@inline_function
def _load_queries(
    tiles: _Tiles, operands: _QueryOperands, row: int, count: int, scale: float
) -> None:
    """Copy the queries, output gradients, log sums and scaled deltas of `count` rows."""
    size, stride = tiles.head_size, tiles.stride
    copy_rows((tiles.queries, stride), skip_rows(operands.queries, row), count, size, 1.0)
    gradients = skip_rows(operands.output_gradients, row)
    copy_rows((tiles.output_gradients, stride), gradients, count, size, 1.0)
    if tiles.bfloat16:
        _pair_both_ways(tiles.paired_queries, (tiles.queries, stride), count, size)
        _pair_both_ways(
            tiles.paired_output_gradients, (tiles.output_gradients, stride), count, size
        )
    for index in range(count):
        log_sum = simd.load_scalar(np.float32, skip_rows(operands.log_sums, row + index)[0])
        delta = simd.load_scalar(np.float32, skip_rows(operands.deltas, row + index)[0])
        simd.store(tiles.statistics + 4 * index, log_sum)
        simd.store(tiles.statistics + PANEL_ROW_BYTES + 4 * index, delta * np.float32(scale))


@native_function
def _differentiate_softmax(
    tiles: _Tiles, query_count: int, key_position: int, factor: float, dropout: WeightDropout
) -> None:
    """Replace the scores by the weights, and the weights' gradients by those of the scores.

    `factor` is the part of the scale that the transposed values do not include.
    """
    for query in range(query_count):
        log_sum = simd.load_scalar(np.float32, tiles.statistics + 4 * query)
        delta = simd.load_scalar(np.float32, tiles.statistics + PANEL_ROW_BYTES + 4 * query)
        for column in range(0, PANEL_ROW_BYTES, VECTOR_BYTES):
            offset = query * PANEL_ROW_BYTES + column
            kept_weights = weights = exp2(simd.load(np.float32, tiles.weights + offset) - log_sum)
            gradients = simd.load(np.float32, tiles.score_gradients + offset)
            if dropout.threshold:
                streams, position = tiles.streams + 4 * query, key_position + column // 4
                mask = get_dropped_keys(streams, position, dropout.threshold)
                kept_weights = simd.select(mask, 0.0, weights * dropout.factor)
                gradients = simd.select(mask, 0.0, gradients * dropout.factor)
            simd.store(tiles.weights + offset, kept_weights)
            simd.store(
                tiles.score_gradients + offset, weights * simd.fma(gradients, factor, -delta)
            )


@inline_function
def _multiply_by_panel(
    tiles: _Tiles, target: int, left: int, panel: int, query_count: int, upcoming: Rows
) -> None:
    """Write the product of the head tile `left` and a panel of transposed keys or values."""
    scores, right = (target, PANEL_ROW_BYTES), (panel, PANEL_ROW_BYTES)
    shape, operand = (query_count, tiles.head_size), (left, tiles.stride)
    multiply_tiles(
        scores, operand, 4, right, shape, False, upcoming, 4 * tiles.head_size, tiles.bfloat16
    )


@inline_function
def _add_to_panel(
    tiles: _Tiles, panel: int, left: int, scores: int, query_count: int, upcoming: Rows
) -> None:
    """Add the product of the transposed head tile `left` and `scores`, last query first."""
    operand = _reverse_rows((left, tiles.stride), query_count)[0], 4
    right = _reverse_rows((scores, PANEL_ROW_BYTES), query_count)
    target, shape = (panel, PANEL_ROW_BYTES), (tiles.head_size, query_count)
    multiply_tiles(target, operand, -tiles.stride, right, shape, True, upcoming, 4, tiles.bfloat16)


@inline_function
def _add_query_gradients(tiles: _Tiles, keys: int, shape: tuple[int, int], upcoming: Rows) -> None:
    gradients, row_bytes = (tiles.paired_score_gradients, PANEL_ROW_BYTES), 4 * tiles.head_size
    for column in range(0, row_bytes, PANEL_ROW_BYTES):
        target = tiles.query_gradients + column, tiles.stride
        right = keys + column, tiles.stride
        multiply_tiles(
            target, gradients, 4, right, shape, True, upcoming, row_bytes, tiles.bfloat16
        )
        row_bytes = 0


@inline_function
def _wait_for_progress(address: int, minimum: int) -> None:
    round_index = 0
    while system.atomic_load(address) < minimum:
        round_index += 1
        if round_index < _PAUSE_ROUNDS:
            system.pause_cpu()
        else:
            system.yield_cpu()


@native_function
def _process_query_tile(
    tiles: _Tiles,
    operands: _QueryOperands,
    queries: tuple[int, int, int],
    keys: tuple[int, int, int],
    window: int,
    factor: float,
    dropout: WeightDropout,
) -> None:
    """Add the terms of the loaded queries and the block's keys to all three gradients.

    `queries` is (row, count, count of own rows), and `keys` is (row, count, first position).
    """
    (row, query_count, own_count), (key_row, key_count, key_position) = queries, keys
    weights, gradients = tiles.weights, tiles.score_gradients
    for key in range(0, min(key_count, row + query_count - key_row), TILE_SIZE):
        count, distance = min(TILE_SIZE, key_count - key), row - key_row - key
        if distance - (count - 1) >= window:
            continue
        offset = key * tiles.stride
        # Each product of the last panel prefetches one operand of the next query tile.
        ahead = row - TILE_SIZE if key + count == key_count else row
        panel, upcoming = tiles.transposed_keys + offset, skip_rows(operands.queries, ahead)
        _multiply_by_panel(tiles, weights, tiles.paired_queries, panel, query_count, upcoming)
        mask_scores(weights, query_count, distance - window + 1, window)
        panel = tiles.transposed_values + offset
        upcoming = skip_rows(operands.output_gradients, ahead)
        _multiply_by_panel(
            tiles, gradients, tiles.paired_output_gradients, panel, query_count, upcoming
        )
        _differentiate_softmax(tiles, query_count, key_position + key, factor, dropout)
        if tiles.bfloat16:
            paired, rows = tiles.paired_score_gradients, (weights, PANEL_ROW_BYTES)
            _pair_both_ways(paired, (gradients, PANEL_ROW_BYTES), query_count, count)
            pair_rows(_reverse_rows(rows, query_count), query_count, count)
        upcoming = skip_rows(operands.query_gradients, ahead)
        _add_query_gradients(tiles, tiles.keys + offset, (own_count, count), upcoming)
        if key_row >= 0:
            panel, upcoming = tiles.value_gradients + offset, skip_rows(operands.log_sums, ahead)
            _add_to_panel(tiles, panel, tiles.output_gradients, weights, query_count, upcoming)
            panel, upcoming = tiles.key_gradients + offset, skip_rows(operands.deltas, ahead)
            _add_to_panel(tiles, panel, tiles.queries, gradients, query_count, upcoming)


@kernel
def differentiate_key_block(
    item: int,
    scratch: int,
    blocks: Int64Matrix,
    progress: Int64Matrix,
    first_row: int,
    window: int,
    scale: float,
    bfloat16: bool,
    token_keys: Int64Array,
    first_head: int,
    drop_threshold: int,
    kept_factor: float,
    query: Float32Matrix,
    key: Float32Matrix,
    value: Float32Matrix,
    output_gradient: Float32Matrix,
    log_sums: Float32Matrix,
    deltas: Float32Matrix,
    query_gradient: Float32Matrix,
    key_terms: Float32Matrix,
    value_terms: Float32Matrix,
) -> None:
    """Process one head of a block of keys. The terms' columns are (head in group, group, feature).

    A block is (first key, key stop, query stop, stored stop, first key's position, previous block).
    The previous block stores the query gradients of the rows below the stored stop. Column 0 of
    `progress` has, for each item, the distance from its last stored row to the end of the shard.
    """
    head_count, own_stop = log_sums.shape[1], len(query_gradient)
    block, head, size = item // head_count, item % head_count, query.shape[1] // head_count
    group_heads, column = query.shape[1] // key.shape[1], head * size
    # Rows are relative to `first_row` from here on, so keys of earlier shards have negative rows.
    key_row, key_count = blocks[block, 0] - first_row, blocks[block, 1] - blocks[block, 0]
    query_stop, stored_stop = blocks[block, 2] - first_row, blocks[block, 3] - first_row
    previous_progress = simd.get_row_address(progress, blocks[block, 5] * head_count + head)
    dropout = WeightDropout(token_keys, first_head, drop_threshold, kept_factor)
    tiles = _divide_scratch(scratch, size, key_count, bfloat16)
    key_column = head // group_heads * size
    operands = _QueryOperands(
        get_rows(query, 0, column),
        get_rows(output_gradient, 0, column),
        get_rows(query_gradient, 0, column),
        get_rows(log_sums, 0, head),
        get_rows(deltas, 0, head),
    )

    source = get_rows(key, blocks[block, 0], key_column)
    copy_rows((tiles.keys, tiles.stride), source, key_count, size, 1.0)
    for row in range(0, key_count * bfloat16, TILE_SIZE):
        pair_rows(skip_rows((tiles.keys, tiles.stride), row), min(TILE_SIZE, key_count - row), size)
    _pack_panels(tiles, tiles.transposed_keys, source, key_count, scale * LOG2_E)
    source = get_rows(value, blocks[block, 0], key_column)
    # A weight's gradient nearly cancels the delta, so values must round as in the forward pass.
    value_factor, factor = (1.0, scale) if bfloat16 else (scale, 1.0)
    _pack_panels(tiles, tiles.transposed_values, source, key_count, value_factor)
    fill_vectors(tiles.key_gradients, 2 * (tiles.value_gradients - tiles.key_gradients), 0.0)

    start, buffer = max(0, key_row), (tiles.query_gradients, tiles.stride)
    for row in range(query_stop - 1 - (query_stop - 1 - start) % TILE_SIZE, start - 1, -TILE_SIZE):
        count, stored = min(TILE_SIZE, query_stop - row), skip_rows(operands.query_gradients, row)
        own_count = max(0, min(count, own_stop - row))
        stored_count = max(0, min(own_count, stored_stop - row))
        _load_queries(tiles, operands, row, count, scale)
        store_streams(tiles.streams, dropout, row, count, head)
        if stored_count:
            _wait_for_progress(previous_progress, own_stop - row)
            copy_rows(buffer, stored, stored_count, size, 1.0)
        new_bytes = (own_count - stored_count) * tiles.stride
        fill_vectors(skip_rows(buffer, stored_count)[0], new_bytes, 0.0)
        keys = key_row, key_count, blocks[block, 4]
        _process_query_tile(tiles, operands, (row, count, own_count), keys, window, factor, dropout)
        if own_count:
            copy_rows(stored, buffer, own_count, size, 1.0)
            system.atomic_exchange(simd.get_row_address(progress, item), own_stop - row)

    if key_row >= 0:
        column = head % group_heads * key.shape[1] + key_column
        _unpack_panels(tiles, get_rows(key_terms, key_row, column), tiles.key_gradients, key_count)
        target = get_rows(value_terms, key_row, column)
        _unpack_panels(tiles, target, tiles.value_gradients, key_count)
