"""Dropout of attention weights, keyed by the query's identity, the head and the key's position."""

from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.attention.tiles import PANEL_ROW_BYTES
from soapstone.kernels.jit.compiler import Int64Array, inline_function, native_function
from soapstone.kernels.random import derive_key, generate_lane_bits, get_drop_threshold
from soapstone.kernels.threadpool.pool import kernel

STREAM_BYTES = 2 * PANEL_ROW_BYTES
"""The random keys of a tile's queries take two panel rows: their low halves, then their high."""


class WeightDropout(NamedTuple):
    """The random key of each query row, the drop threshold, and the factor of the kept weights.

    `first_head` is the model's index of the arrays' head 0. A `threshold` of 0 keeps every weight,
    and `token_keys` is then not read.
    """

    token_keys: Int64Array
    first_head: int
    threshold: int
    factor: float


NO_DROPOUT = WeightDropout(np.zeros(0, np.int64), 0, 0, 1.0)


def build_dropout(
    probability: float,
    key: int,
    first_head: int,
    epochs: Int64Array,
    samples: Int64Array,
    positions: Int64Array,
) -> WeightDropout:
    """Return the dropout of the stream `key` for rows with these epochs, samples and positions."""
    token_keys = np.empty_like(positions)
    _derive_token_keys.run_serial(1, token_keys, key, epochs, samples, positions)
    threshold = get_drop_threshold(probability)
    return WeightDropout(token_keys, first_head, threshold, 1 / (1 - probability))


@kernel
def _derive_token_keys(
    item: int,
    scratch: int,
    token_keys: Int64Array,
    key: int,
    epochs: Int64Array,
    samples: Int64Array,
    positions: Int64Array,
) -> None:
    for row in range(len(token_keys)):
        sample_key = derive_key(derive_key(key, epochs[row]), samples[row])
        token_keys[row] = derive_key(sample_key, positions[row])


@native_function
def store_streams(streams: int, dropout: WeightDropout, row: int, count: int, head: int) -> None:
    """Write the random keys of `head` for `count` queries from `row` on, if there is dropout."""
    for index in range(count if dropout.threshold else 0):
        key = derive_key(dropout.token_keys[row + index], dropout.first_head + head)
        simd.store(streams + 4 * index, np.uint32(key))
        simd.store(streams + PANEL_ROW_BYTES + 4 * index, np.uint32(key >> 32))


@inline_function
def get_dropped_queries(streams: int, key_position: int, threshold: int) -> Any:
    """Return the mask of those 16 queries at `streams` that drop the key at `key_position`."""
    low = simd.load(np.uint32, streams)
    high = simd.load(np.uint32, streams + PANEL_ROW_BYTES)
    return generate_lane_bits(low, high, key_position) < threshold


@inline_function
def get_dropped_keys(streams: int, key_position: int, threshold: int) -> Any:
    """Return the mask of those 16 keys from `key_position` that the query at `streams` drops."""
    low = simd.load_scalar(np.uint32, streams)
    high = simd.load_scalar(np.uint32, streams + PANEL_ROW_BYTES)
    positions = simd.get_lane_indices(np.uint32) + key_position
    return generate_lane_bits(low, high, positions) < threshold
