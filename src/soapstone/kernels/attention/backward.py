"""The backward pass of attention: five tile products for each query tile and key tile.

A work item is a block of keys for one head, in panels with one column per key. It continues the
query gradients that the sample's previous block stored, and waits for each tile of them. Items
start in order (`run_in_order`), so the awaited item is always running or finished.
"""

from soapstone.kernels import simd
from soapstone.kernels.attention import backward_float, backward_int8
from soapstone.kernels.attention.backward_tiles import (
    QueryOperands,
    TilePair,
    Tiles,
    divide_scratch,
    load_statistics,
    multiply_by_panel,
    pack_panels,
    unpack_panels,
)
from soapstone.kernels.attention.dropout import WeightDropout, store_streams
from soapstone.kernels.attention.tiles import (
    TILE_SIZE,
    fill_vectors,
    get_rows,
    mask_scores,
    read_rows,
    skip_array_rows,
    skip_rows,
    write_rows,
)
from soapstone.kernels.elementary import LOG2_E
from soapstone.kernels.fused_checksums import add_column_checksums
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    FloatMatrix,
    Int64Array,
    Int64Matrix,
    inline_function,
    native_function,
)
from soapstone.kernels.simd import system
from soapstone.kernels.threadpool.pool import kernel

_PAUSE_ROUNDS = 200
_READER_COUNT_OFFSET = 64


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
    tiles: Tiles,
    operands: QueryOperands,
    queries: tuple[int, int, int],
    keys: tuple[int, int, int],
    window: int,
    scale: float,
    is_int8: bool,
    dropout: WeightDropout,
) -> None:
    """Add the terms of the loaded queries and the block's keys to all three gradients.

    `queries` is (row, count, count of own rows), and `keys` is (row, count, first position).
    """
    (row, query_count, own_count) = queries
    (key_row, key_count, key_position) = keys
    for key in range(0, min(key_count, row + query_count - key_row), TILE_SIZE):
        count = min(TILE_SIZE, key_count - key)
        distance = row - key_row - key
        if distance - (count - 1) >= window:
            continue
        offset = key * tiles.stride
        # Each product of the last panel prefetches one operand of the next query tile.
        is_last = key + count >= min(key_count, row + query_count - key_row)
        ahead = row - TILE_SIZE if is_last else row
        panel = tiles.transposed_keys + offset
        upcoming = skip_array_rows(operands.queries, ahead)
        multiply_by_panel(tiles, tiles.weights, tiles.paired_queries, panel, query_count, upcoming)
        mask_scores(tiles.weights, query_count, distance - window + 1, window)
        position = key_position + key
        has_own_keys = key_row + key_count > 0
        pair = TilePair(
            query_count, own_count, ahead, offset, count, position, has_own_keys, is_last
        )
        if is_int8:
            backward_int8.add_gradient_terms(tiles, operands, pair, scale, dropout)
        else:
            backward_float.add_gradient_terms(tiles, operands, pair, scale, dropout)


@kernel
def differentiate_key_block(
    item: int,
    scratch: int,
    blocks: Int64Matrix,
    progress: Int64Matrix,
    query_checksums: Int64Matrix,
    key_checksums: Int64Matrix,
    term_checksums: Int64Matrix,
    is_int8: bool,
    is_compensated: bool,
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
    output_gradient: FloatMatrix,
    log_sums: Float32Matrix,
    deltas: Float32Matrix,
    query_gradient: FloatMatrix,
    partial_gradient: Float32Matrix,
    key_terms: FloatMatrix,
    value_terms: FloatMatrix,
) -> None:
    """Process one head of a block of keys. The terms' columns are (head in group, group, feature).

    A block is (first key, key stop, query stop, stored stop, first key's position, previous block).
    The previous block stores the query gradients of the rows below the stored stop in
    `partial_gradient`, which may be `query_gradient`. Column 0 of
    `progress` has, for each item, the distance from its last stored row to the end of the shard.
    The row of a group's first head also counts the heads that have read the block.
    """
    head_count = log_sums.shape[1]
    own_stop = len(query_gradient)
    block = item // head_count
    head = item % head_count
    size = query.shape[1] // head_count
    group_heads = query.shape[1] // key.shape[1]
    column = head * size
    # Rows are relative to `first_row` from here on, so keys of earlier shards have negative rows.
    key_row = blocks[block, 0] - first_row
    key_count = blocks[block, 1] - blocks[block, 0]
    query_stop = blocks[block, 2] - first_row
    stored_stop = blocks[block, 3] - first_row
    previous_progress = simd.get_row_address(progress, blocks[block, 5] * head_count + head)
    dropout = WeightDropout(token_keys, first_head, drop_threshold, kept_factor)
    tiles = divide_scratch(scratch, size, key_count, bfloat16)
    key_column = head // group_heads * size
    operands = QueryOperands(
        get_rows(query, 0, column),
        get_rows(output_gradient, 0, column),
        get_rows(partial_gradient, 0, column),
        get_rows(log_sums, 0, head),
        get_rows(deltas, 0, head),
    )

    key_rows = range(blocks[block, 0], blocks[block, 1])
    keys = get_rows(key, key_rows.start, key_column)
    values = get_rows(value, key_rows.start, key_column)
    pack_panels(tiles, tiles.transposed_keys, keys, key_count, scale * LOG2_E)
    if is_int8:
        first_value = skip_array_rows(values, -blocks[block, 4])
        backward_int8.load_first_value(tiles, first_value, is_compensated)
        backward_int8.load_keys(tiles, keys, values, key_count)
    else:
        backward_float.load_keys(tiles, keys, values, key_count, scale)
    reader_count = simd.get_row_address(progress, item - head % group_heads) + _READER_COUNT_OFFSET
    if system.atomic_add(reader_count, 1) == group_heads - 1:
        columns = range(key_column, key_column + size)
        add_column_checksums(key_checksums, scratch, key_rows, columns)
    fill_vectors(tiles.key_gradients, 2 * (tiles.value_gradients - tiles.key_gradients), 0.0)

    buffer = (tiles.query_gradients, tiles.stride)
    columns = range(column, column + size)
    stop = query_stop
    while stop > max(0, key_row):
        row = max(0, stop - 1 - (stop - 1 - key_row) % TILE_SIZE)
        count = stop - row
        stored = skip_array_rows(operands.partial_gradients, row)
        own_count = max(0, min(count, own_stop - row))
        stored_count = max(0, min(own_count, stored_stop - row))
        queries = skip_array_rows(operands.queries, row)
        gradients = skip_array_rows(operands.output_gradients, row)
        if is_int8:
            backward_int8.load_queries(tiles, queries, gradients, count)
        else:
            backward_float.load_queries(tiles, queries, gradients, count)
        load_statistics(tiles, operands, row, count, scale)
        store_streams(tiles.streams, dropout, row, count, head)
        if stored_count:
            _wait_for_progress(previous_progress, own_stop - row)
            read_rows(buffer, stored, (stored_count, size), 1.0)
        new_bytes = (own_count - stored_count) * tiles.stride
        fill_vectors(skip_rows(buffer, stored_count)[0], new_bytes, 0.0)
        ranges = (row, count, own_count), (key_row, key_count, blocks[block, 4])
        _process_query_tile(tiles, operands, ranges[0], ranges[1], window, scale, is_int8, dropout)
        if row < key_row + key_count:  # No later block reads these queries.
            write_rows(get_rows(query_gradient, row, column), buffer, (own_count, size))
            add_column_checksums(query_checksums, scratch, range(row, row + own_count), columns)
        elif own_count:
            write_rows(stored, buffer, (own_count, size))
            system.atomic_exchange(simd.get_row_address(progress, item), own_stop - row)
        stop = row

    if key_row + key_count > 0:
        own_keys = range(max(0, -key_row), key_count)
        column = head % group_heads * key.shape[1] + key_column
        unpack_panels(tiles, get_rows(key_terms, key_row, column), tiles.key_gradients, own_keys)
        target = get_rows(value_terms, key_row, column)
        unpack_panels(tiles, target, tiles.value_gradients, own_keys)
        rows = range(max(0, key_row), key_row + key_count)
        add_column_checksums(term_checksums, scratch, rows, range(column, column + size))
