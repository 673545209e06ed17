"""The sample order: a keyed permutation of the sample indices for each epoch, with no table."""

from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

_ROUND_COUNT = 12
_MIN_HALF_BITS = 3


def list_sample_ids(seed: int, sample_count: int, positions: range) -> list[tuple[int, int]]:
    """Return the (epoch, sample index) at each of the consecutive `positions` of the order."""
    sample_ids: list[tuple[int, int]] = []
    for epoch in range(positions.start // sample_count, -(-positions.stop // sample_count)):
        start = max(positions.start - epoch * sample_count, 0)
        stop = min(positions.stop - epoch * sample_count, sample_count)
        indices = _permute(np.arange(start, stop, dtype=np.uint64), sample_count, seed, epoch)
        sample_ids += [(epoch, index) for index in indices.tolist()]
    return sample_ids


def _permute(values: NDArray[Any], count: int, seed: int, epoch: int) -> NDArray[Any]:
    """Apply a Feistel network in place, repeatedly to values that land outside `range(count)`."""
    half_bits = np.uint64(max(_MIN_HALF_BITS, ((count - 1).bit_length() + 1) // 2))
    mask = np.uint64((1 << half_bits) - 1)
    keys = [xxhash.xxh3_64_intdigest(f"{seed}/{epoch}/{n}".encode()) for n in range(_ROUND_COUNT)]
    pending = np.arange(len(values))
    while len(pending):
        left, right = values[pending] >> half_bits, values[pending] & mask
        for key in keys:
            left, right = right, (left + _mix_bits(right ^ np.uint64(key))) & mask
        values[pending] = left << half_bits | right
        pending = pending[values[pending] >= count]
    return values


def _mix_bits(values: NDArray[Any]) -> NDArray[Any]:
    """Return the SplitMix64 finalizer of `values`."""
    values = (values ^ values >> 30) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ values >> 27) * np.uint64(0x94D049BB133111EB)
    return values ^ values >> 31
