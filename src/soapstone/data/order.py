"""Keyed permutations of any size, with no table."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

Positions = NDArray[np.int64]

_ROUND_COUNT = 12
_MIN_HALF_BITS = 3


class Permutation(NamedTuple):
    """Permutes the values from `start` to `stop` according to `key`, and keeps all others."""

    key: str
    start: int
    stop: int


def apply_permutations(requests: Sequence[tuple[Permutation, Positions]]) -> None:
    """Apply each permutation to its array, in place. All share the fixed cost of NumPy's calls."""
    if not requests:
        return
    rows: dict[Permutation, int] = {}
    row_indices = [rows.setdefault(permutation, len(rows)) for permutation, _ in requests]
    lengths = [len(array) for _, array in requests]
    table = np.array([_derive_parameters(permutation) for permutation in rows], np.uint64)
    values = np.concatenate([array for _, array in requests]).astype(np.uint64)
    _permute_values(values, table.T.copy(), np.repeat(row_indices, lengths))
    offset = 0
    for _, array in requests:
        array[:] = values[offset : offset + len(array)]
        offset += len(array)


def _derive_parameters(permutation: Permutation) -> list[int]:
    key, start, stop = permutation
    half_bits = max(_MIN_HALF_BITS, ((stop - start - 1).bit_length() + 1) // 2)
    round_keys = [xxhash.xxh3_64_intdigest(f"{key}/{n}".encode()) for n in range(_ROUND_COUNT)]
    return [start, stop, half_bits, *round_keys]


def _permute_values(values: NDArray[Any], parameters: NDArray[Any], columns: Positions) -> None:
    """Apply a Feistel network in place, repeatedly to values that land outside their range.

    `columns` has each value's column of `parameters`.
    """
    starts, stops, half_bit_counts, *round_keys = parameters
    pending = np.flatnonzero((starts[columns] <= values) & (values < stops[columns]))
    while len(pending):
        selected = columns[pending]
        half_bits = half_bit_counts[selected]
        mask = (np.uint64(1) << half_bits) - np.uint64(1)
        offsets = values[pending] - starts[selected]
        left = offsets >> half_bits
        right = offsets & mask
        for keys in round_keys:
            left, right = right, (left + _mix_bits(right ^ keys[selected])) & mask
        values[pending] = (left << half_bits | right) + starts[selected]
        pending = pending[values[pending] >= stops[selected]]


def _mix_bits(values: NDArray[Any]) -> NDArray[Any]:
    """Return the SplitMix64 finalizer of `values`."""
    values = (values ^ values >> 30) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ values >> 27) * np.uint64(0x94D049BB133111EB)
    return values ^ values >> 31
