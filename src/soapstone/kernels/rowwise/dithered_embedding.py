"""The dithered gradient of an embedding.

A token block's tokens with one index are summed in float32, in order, and rounded once. Rounding
each token would multiply the variance of a frequent token's error by its count.
"""

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.dithering import accumulate_dithered, add_target_checksum
from soapstone.kernels.jit.compiler import Float32Matrix, Int64Array
from soapstone.kernels.rowwise.rows import load_columns
from soapstone.kernels.threadpool.pool import kernel

_ITEM_TOKENS = 16


@kernel
def _accumulate_tokens(
    item: int,
    scratch: int,
    target: Int64Array,
    gradient: Float32Matrix,
    table_rows: Int64Array,
    block_keys: Int64Array,
    order: Int64Array,
) -> int:
    """An item takes the table rows whose first token is among its part of `order`."""
    width = gradient.shape[1]
    index = item * _ITEM_TOKENS
    last_row = table_rows[order[min(index + _ITEM_TOKENS, len(order)) - 1]]
    while 0 < index < len(order) and table_rows[order[index]] == table_rows[order[index - 1]]:
        if table_rows[order[index]] == last_row:
            return 0
        index += 1
    headroom_mask = 0
    checksum = 0
    while index < len(order) and table_rows[order[index]] <= last_row:
        row = table_rows[order[index]]
        key = block_keys[order[index]]
        for column in range(0, width, LANE_COUNT):
            simd.store(scratch + 4 * column, simd.broadcast(np.float32, 0.0))
        for token in order[index:]:
            if table_rows[token] != row or block_keys[token] != key:
                break
            for column in range(0, width, LANE_COUNT):
                total = simd.load(np.float32, scratch + 4 * column)
                total += load_columns(simd.get_row_address(gradient, token), column, width)
                simd.store(scratch + 4 * column, total)
            index += 1
        row_mask, row_checksum = accumulate_dithered(target, scratch, 0, row, 1, 0, width, key)
        headroom_mask |= row_mask
        checksum += row_checksum
    add_target_checksum(target, checksum)
    return headroom_mask


def accumulate_dithered_rows(
    target: Int64Array,
    gradient: Float32Matrix,
    indices: Int64Array,
    held_indices: range,
    block_keys: Int64Array,
    padding_index: int | None = None,
) -> int:
    """Add `gradient[i]` to the row for `indices[i]` of `target`, which has `held_indices`.

    `block_keys[i]` is the key of token i's block. Tokens with `padding_index` are skipped. Return
    the headroom mask.
    """
    if not len(gradient) == len(indices) == len(block_keys):
        raise ValueError(
            f"got {len(gradient)} rows, {len(indices)} indices and {len(block_keys)} block_keys"
        )
    is_held = (indices >= held_indices.start) & (indices < held_indices.stop)
    tokens = np.flatnonzero(is_held & (indices != padding_index))
    order = tokens[np.argsort(indices[tokens], kind="stable")]
    table_rows = indices - held_indices.start
    item_count = -(-len(order) // _ITEM_TOKENS)
    return _accumulate_tokens.run(item_count, target, gradient, table_rows, block_keys, order)
