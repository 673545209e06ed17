"""The training state of one chunk, and the digest of all chunks."""

import struct
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray


class ChunkState(NamedTuple):
    """The weights and Adam moments of one chunk, as flat contiguous arrays."""

    weights: NDArray[np.float32]
    first_moment: NDArray[np.float32]
    second_moment: NDArray[np.float32]

    def is_finite(self) -> bool:
        """Return whether all weights and moments are finite."""
        return all(np.isfinite(array).all() for array in self)


def hash_chunk(chunk_number: int, step: int, buffers: Iterable[Any]) -> int:
    """Return the XXH3-128 hash of a chunk's number, step and state.

    `buffers` are contiguous objects with the buffer protocol. Together they hold the weights, the
    first moment and the second moment, in that order; how they are split does not matter.
    """
    hasher = xxhash.xxh3_128(struct.pack("<QQ", chunk_number, step))
    for buffer in buffers:
        hasher.update(buffer)
    return hasher.intdigest()


def format_digest(hash_sum: int) -> str:
    """Return the digest of the state whose chunk hashes add up to `hash_sum`: 32 hex digits."""
    return f"{hash_sum % (1 << 128):032x}"


def sum_digests(partial_digests: Iterable[str]) -> str:
    """Return the digest of a state from those of its disjoint parts."""
    return format_digest(sum(int(digest, 16) for digest in partial_digests))
