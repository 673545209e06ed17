"""The backward pass of attention: five tile products for each query tile and key tile.

A query's gradient is one FMA chain over its keys, and one head's term in a key's or value's
gradient is one FMA chain over its queries. Masked pairs add zero, so no bit depends on the tiling.

A work item is a block of keys of one key-value group, in panels with one column per key. It
continues the query gradients that the previous block of the sample stored, and waits for each tile
of them. The pool starts items in order, so the awaited item is always running or finished.
"""

from typing import NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.attention_dropout import (
    STREAM_BYTES,
    WeightDropout,
    get_dropped_keys,
    store_streams,
)
from soapstone.kernels.attention_tiles import (
    PANEL_ROW_BYTES,
    SCORE_BYTES,
    TILE_SIZE,
    VECTOR_BYTES,
    copy_rows,
    fill_vectors,
    get_element_address,
    get_head_stride,
    mask_scores,
    multiply_tiles,
    transpose_rows,
)
from soapstone.kernels.compiler import (
    Float32Matrix,
    Int64Array,
    Int64Matrix,
    inline_function,
    native_function,
)
from soapstone.kernels.elementary import LOG2_E, exp2
from soapstone.kernels.pool import kernel
from soapstone.kernels.simd import system

_PAUSE_ROUNDS = 200


class _Scratch(NamedTuple):
    """The addresses of an item's tiles. Key panel i is `i * tile_bytes` after the first.

    `stack` holds the pending subtrees of the sum over heads. An entry is the key gradient's panels,
    then the value gradient's.
    """

    head_size: int
    stride: int
    tile_bytes: int
    block_bytes: int
    weights: int
    score_gradients: int
    statistics: int
    streams: int
    queries: int
    output_gradients: int
    query_gradients: int
    keys: int
    transposed_keys: int
    transposed_values: int
    stack: int


@inline_function
def _divide_scratch(address: int, head_size: int, key_count: int) -> _Scratch:
    stride = get_head_stride(head_size)
    tile_bytes = TILE_SIZE * stride
    block_bytes = -(-key_count // TILE_SIZE) * tile_bytes
    statistics = address + 2 * SCORE_BYTES
    streams = statistics + 2 * PANEL_ROW_BYTES
    queries = streams + STREAM_BYTES
    keys = queries + 3 * tile_bytes
    sizes = (head_size, stride, tile_bytes, block_bytes)
    scores = (address, address + SCORE_BYTES, statistics, streams)
    query_tiles = (queries, queries + tile_bytes, queries + 2 * tile_bytes)
    key_blocks = (keys, keys + block_bytes, keys + 2 * block_bytes, keys + 3 * block_bytes)
    return _Scratch(*(sizes + scores + query_tiles + key_blocks))


@native_function
def _pack_transposed(
    tiles: _Scratch, target: int, source: tuple[int, int], key_count: int, factor: float
) -> None:
    """Write `source` times `factor` to consecutive panels. Overwrites the query tile."""
    buffer = tiles.queries, tiles.stride
    for key in range(0, key_count, TILE_SIZE):
        count, panel = min(TILE_SIZE, key_count - key), target + key * tiles.stride
        copy_rows(buffer, (source[0] + key * source[1], source[1]), count, tiles.head_size, factor)
        transpose_rows((panel, PANEL_ROW_BYTES), buffer, count, tiles.head_size)


@native_function
def _unpack_transposed(
    tiles: _Scratch, target: tuple[int, int], source: int, key_count: int
) -> None:
    """Write consecutive panels to the rows of `target`. Overwrites the query tile."""
    buffer = tiles.queries, tiles.stride
    for key in range(0, key_count, TILE_SIZE):
        count, panel = min(TILE_SIZE, key_count - key), source + key * tiles.stride
        transpose_rows(buffer, (panel, PANEL_ROW_BYTES), tiles.head_size, count)
        copy_rows((target[0] + key * target[1], target[1]), buffer, count, tiles.head_size, 1.0)


@native_function
def _differentiate_softmax(
    tiles: _Scratch, query_count: int, key_position: int, dropout: WeightDropout
) -> None:
    """Replace the scores by their softmax, and the softmax's gradient by that of the scores."""
    for query in range(query_count):
        log_sum = simd.load_scalar(np.float32, tiles.statistics + 4 * query)
        delta = simd.load_scalar(np.float32, tiles.statistics + PANEL_ROW_BYTES + 4 * query)
        for column in range(0, PANEL_ROW_BYTES, VECTOR_BYTES):
            offset = query * PANEL_ROW_BYTES + column
            weights = exp2(simd.load(np.float32, tiles.weights + offset) - log_sum)
            gradients = simd.load(np.float32, tiles.score_gradients + offset)
            kept_weights = weights
            if dropout.threshold:
                streams, position = tiles.streams + 4 * query, key_position + column // 4
                mask = get_dropped_keys(streams, position, dropout.threshold)
                kept_weights = simd.select(mask, 0.0, weights * dropout.factor)
                gradients = simd.select(mask, 0.0, gradients * dropout.factor)
            simd.store(tiles.weights + offset, kept_weights)
            simd.store(tiles.score_gradients + offset, weights * (gradients - delta))


@inline_function
def _compute_scores(
    tiles: _Scratch, panel: int, query_count: int, distance: int, window: int
) -> None:
    """Compute the scores and the weights' gradients. `distance` is query row minus key row."""
    size, stride = tiles.head_size, tiles.stride
    weights, gradients = (tiles.weights, PANEL_ROW_BYTES), (tiles.score_gradients, PANEL_ROW_BYTES)
    keys = tiles.transposed_keys + panel, PANEL_ROW_BYTES
    values = tiles.transposed_values + panel, PANEL_ROW_BYTES
    multiply_tiles(weights, (tiles.queries, stride, 4), keys, query_count, size, False)
    mask_scores(tiles.weights, query_count, distance - window + 1, window)
    multiply_tiles(gradients, (tiles.output_gradients, stride, 4), values, query_count, size, False)


@inline_function
def _add_key_gradients(tiles: _Scratch, panel_address: int, query_count: int) -> None:
    size, stride = tiles.head_size, tiles.stride
    weights, gradients = (tiles.weights, PANEL_ROW_BYTES), (tiles.score_gradients, PANEL_ROW_BYTES)
    keys = panel_address, PANEL_ROW_BYTES
    values = panel_address + tiles.block_bytes, PANEL_ROW_BYTES
    multiply_tiles(values, (tiles.output_gradients, 4, stride), weights, size, query_count, True)
    multiply_tiles(keys, (tiles.queries, 4, stride), gradients, size, query_count, True)


@inline_function
def _add_query_gradients(tiles: _Scratch, panel: int, query_count: int, key_count: int) -> None:
    gradients = tiles.score_gradients, PANEL_ROW_BYTES, 4
    for column in range(0, 4 * tiles.head_size, PANEL_ROW_BYTES):
        target = tiles.query_gradients + column, tiles.stride
        keys = tiles.keys + panel + column, tiles.stride
        multiply_tiles(target, gradients, keys, query_count, key_count, True)


@inline_function
def _merge_entries(left: int, entry_bytes: int) -> None:
    """Add the stack entry after `left` to it."""
    for address in range(left, left + entry_bytes, VECTOR_BYTES):
        right = simd.load(np.float32, address + entry_bytes)
        simd.store(address, simd.load(np.float32, address) + right)


@inline_function
def _wait_for_progress(address: int, minimum: int) -> None:
    round_index = 0
    while system.atomic_load(address) < minimum:
        round_index += 1
        if round_index < _PAUSE_ROUNDS:
            system.pause_cpu()
        else:
            system.yield_cpu()


@kernel
def differentiate_key_block(
    item: int,
    scratch: int,
    blocks: Int64Matrix,
    progress: Int64Matrix,
    merge_counts: Int64Array,
    first_row: int,
    window: int,
    scale: float,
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
    key_gradient: Float32Matrix,
    value_gradient: Float32Matrix,
) -> None:
    """Process one group of a block of keys.

    A block is (first key, key stop, query stop, stored stop, first key's position, previous block).
    The previous block stores the query gradients of the rows below the stored stop. Column 0 of
    `progress` has, for each item, head * row count + the number of rows that it has stored.
    """
    group_heads, size = len(merge_counts), query.shape[1] // log_sums.shape[1]
    group_count, own_stop = key.shape[1] // size, len(query_gradient)
    block, group = item // group_count, item % group_count
    # Rows are relative to `first_row` from here on, so keys of earlier shards have negative rows.
    key_start, key_count = blocks[block, 0] - first_row, blocks[block, 1] - blocks[block, 0]
    query_stop, stored_stop = blocks[block, 2] - first_row, blocks[block, 3] - first_row
    previous_progress = simd.get_row_address(progress, blocks[block, 5] * group_count + group)
    key_position = blocks[block, 4]
    dropout = WeightDropout(token_keys, first_head, drop_threshold, kept_factor)
    tiles = _divide_scratch(scratch, size, key_count)
    stride, entry_bytes, entry = tiles.stride, 2 * tiles.block_bytes, tiles.stack

    source = get_element_address(key, blocks[block, 0], group * size), key.strides[0]
    copy_rows((tiles.keys, stride), source, key_count, size, 1.0)
    _pack_transposed(tiles, tiles.transposed_keys, source, key_count, scale * LOG2_E)
    source = get_element_address(value, blocks[block, 0], group * size), value.strides[0]
    _pack_transposed(tiles, tiles.transposed_values, source, key_count, scale)

    for head in range(group * group_heads, (group + 1) * group_heads):
        fill_vectors(entry, entry_bytes, 0.0)
        for row in range(max(0, key_start), query_stop, TILE_SIZE):
            query_count = min(TILE_SIZE, query_stop - row)
            own_count = max(0, min(query_count, own_stop - row))
            stored_count = max(0, min(own_count, stored_stop - row))
            source = get_element_address(query, row, head * size), query.strides[0]
            copy_rows((tiles.queries, stride), source, query_count, size, 1.0)
            address = get_element_address(output_gradient, row, head * size)
            source = address, output_gradient.strides[0]
            copy_rows((tiles.output_gradients, stride), source, query_count, size, 1.0)
            store_streams(tiles.streams, dropout, row, query_count, head)
            for index in range(query_count):
                address = tiles.statistics + 4 * index
                simd.store(address, log_sums[row + index, head])
                simd.store(address + PANEL_ROW_BYTES, deltas[row + index, head] * np.float32(scale))
            address = get_element_address(query_gradient, row, head * size)
            stored = address, query_gradient.strides[0]
            if stored_count:
                _wait_for_progress(previous_progress, head * own_stop + row + stored_count)
                copy_rows((tiles.query_gradients, stride), stored, stored_count, size, 1.0)
            address = tiles.query_gradients + stored_count * stride
            fill_vectors(address, (own_count - stored_count) * stride, 0.0)

            for offset in range(0, min(key_count, row + query_count - key_start), TILE_SIZE):
                count, distance = min(TILE_SIZE, key_count - offset), row - key_start - offset
                if distance - (count - 1) < window:
                    _compute_scores(tiles, offset * stride, query_count, distance, window)
                    _differentiate_softmax(tiles, query_count, key_position + offset, dropout)
                    _add_query_gradients(tiles, offset * stride, own_count, count)
                    if key_start >= 0:
                        _add_key_gradients(tiles, entry + offset * stride, query_count)

            if own_count:
                copy_rows(stored, (tiles.query_gradients, stride), own_count, size, 1.0)
                own_progress = simd.get_row_address(progress, item)
                system.atomic_exchange(own_progress, head * own_stop + row + own_count)
        for _ in range(merge_counts[head % group_heads]):
            entry -= entry_bytes
            _merge_entries(entry, entry_bytes)
        entry += entry_bytes

    if key_start >= 0:
        target = get_element_address(key_gradient, key_start, group * size), key_gradient.strides[0]
        _unpack_transposed(tiles, target, tiles.stack, key_count)
        address = get_element_address(value_gradient, key_start, group * size)
        target = address, value_gradient.strides[0]
        _unpack_transposed(tiles, target, tiles.stack + tiles.block_bytes, key_count)
