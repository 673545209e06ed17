"""The work items of the backward pass: a block of keys, for a subtree of one group's heads.

Items continue each other's query gradients as those of the floating-point pass do. The block that
holds a query's own key completes its gradient. The heads' terms of the key and value gradients
combine on a stack in scratch memory.
"""

from soapstone.kernels import simd
from soapstone.kernels.attention.backward import wait_for_progress
from soapstone.kernels.attention.dropout import WeightDropout, store_streams
from soapstone.kernels.attention.integer import heads, tile_gradients
from soapstone.kernels.attention.integer.prefetching import clear_queue, enqueue_tile
from soapstone.kernels.attention.tiles import (
    SCORE_BYTES,
    TILE_SIZE,
    add_vectors,
    fill_vectors,
    get_rows,
)
from soapstone.kernels.jit.compiler import Float32Matrix, Int64Array, Int64Matrix
from soapstone.kernels.rowwise.elements import EncodedMatrix, get_shape
from soapstone.kernels.simd import system
from soapstone.kernels.threadpool.pool import kernel


@kernel
def differentiate_key_block(
    item: int,
    scratch: int,
    blocks: Int64Matrix,
    progress: Int64Matrix,
    merge_counts: Int64Array,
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
    output_gradient: EncodedMatrix,
    log_sums: Float32Matrix,
    deltas: Float32Matrix,
    query_gradient: EncodedMatrix,
    key_terms: EncodedMatrix,
    value_terms: EncodedMatrix,
    partial_gradient: EncodedMatrix,
) -> None:
    """Process the heads of the subtree `merge_counts` for a block that starts on a tile boundary.

    `blocks` and `progress` are those of the floating-point kernel of this name. The terms' columns
    are (subtree in group, group, feature). `partial_gradient` is float32.
    """
    head_count = log_sums.shape[1]
    own_stop, column_count = get_shape(query_gradient)
    head_size = column_count // head_count
    block, start_head = divmod(item * len(merge_counts), head_count)
    group, head_in_group = divmod(start_head, group_heads)
    # Rows are relative to `first_row` from here on, so keys of earlier shards have negative rows.
    key_row = blocks[block, 0] - first_row
    key_stop = blocks[block, 1] - first_row
    query_stop = blocks[block, 2] - first_row
    stored_stop = min(own_stop, blocks[block, 3] - first_row)
    last_row = query_stop - 1 - (query_stop - 1 - key_row) % TILE_SIZE
    row_bound = max(key_row - 1, -TILE_SIZE)
    tile_count = -(-(key_stop - key_row) // TILE_SIZE)
    dropout = WeightDropout(token_keys, first_head, drop_threshold, kept_factor)
    stage = heads.build_stage(scratch, head_size)
    queries = tile_gradients.get_queries(stage)
    tile_bytes = stage.panel_count * SCORE_BYTES
    entry_bytes = 2 * tile_count * tile_bytes
    stack = stage.stop + (tile_count + 3) * tile_gradients.get_operand_bytes(stage.panel_count)
    stack_top = stack

    sources = heads.get_head(key, group * head_size), heads.get_head(value, group * head_size)
    for index in range(tile_count):
        rows = blocks[block, 0] + index * TILE_SIZE, blocks[block, 1]
        tile_gradients.load_keys(stage, index, sources, rows, kept_factor)

    for head in range(start_head, start_head + len(merge_counts)):
        column = head * head_size
        sources = heads.get_head(query, column), heads.get_head(output_gradient, column)
        statistics = get_rows(log_sums, 0, head), get_rows(deltas, 0, head)
        partial = heads.get_head(partial_gradient, column)
        fill_vectors(stack_top, entry_bytes, 0.0)
        for row in range(last_row, row_bound, -TILE_SIZE):
            start = max(row, 0)
            stop = min(row + TILE_SIZE, query_stop)
            tile_gradients.load_queries(stage, sources, statistics, (row, stop), scale)
            store_streams(queries.streams + 4 * (start - row), dropout, start, stop - start, head)
            if stored_stop < stop:
                fill_vectors(queries.gradients, tile_bytes, 0.0)
            if stored_stop > start:
                counter = simd.get_row_address(progress, blocks[block, 5] * head_count + head)
                wait_for_progress(counter, own_stop - row)
                heads.transfer_head(queries.gradients, partial, row, stored_stop, head_size, False)

            target = heads.get_head(query_gradient, column) if row < key_stop else partial
            is_last_row = row - TILE_SIZE <= row_bound
            next_row = last_row if is_last_row else row - TILE_SIZE
            next_column = column + head_size * is_last_row
            clear_queue(stage.queue)
            enqueue_tile(stage.queue, target, row, own_stop, head_size)
            for matrix, matrix_stop in (
                (query, query_stop),
                (output_gradient, query_stop),
                (partial_gradient, stored_stop),
            ):
                upcoming = heads.get_head(matrix, next_column)
                enqueue_tile(stage.queue, upcoming, next_row, matrix_stop, head_size)

            for index in range(tile_count):
                distance = row - key_row - index * TILE_SIZE
                if 0 <= distance < window + TILE_SIZE - 1:
                    tile_gradients.differentiate_tile(
                        stage,
                        index,
                        stack_top + 2 * index * tile_bytes,
                        distance,
                        window,
                        (blocks[block, 4] + index * TILE_SIZE, drop_threshold),
                        kept_factor,
                        row < own_stop,
                        key_stop > 0,
                    )
            if row < own_stop:
                stop = min(stop, own_stop)
                heads.transfer_head(queries.gradients, target, row, stop, head_size, True)
                counter = simd.get_row_address(progress, block * head_count + head)
                system.atomic_exchange(counter, own_stop - row)
        for _ in range(merge_counts[head - start_head]):
            stack_top -= entry_bytes
            add_vectors(stack_top, stack_top + entry_bytes, entry_bytes)
        stack_top += entry_bytes

    column = head_in_group // len(merge_counts) * get_shape(key)[1] + group * head_size
    for index in range(2 * tile_count):
        target = heads.get_head(key_terms if index % 2 else value_terms, column)
        row = key_row + index // 2 * TILE_SIZE
        heads.transfer_head(stack + index * tile_bytes, target, row, key_stop, head_size, True)
