"""Which token blocks a gradient sum includes. An order-free sum could count one twice."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.data.schedule import SampleId
from soapstone.graph.batch import Indices, MicroBatch

_HASH_MASK = (1 << 64) - 1


class Coverage(NamedTuple):
    """A multiset of token blocks, as its size and the sum of its members' hashes modulo 2^64."""

    block_count: int = 0
    block_hash: int = 0

    def add(self, other: "Coverage", multiplicity: int = 1) -> "Coverage":
        """Return the union with `multiplicity` copies of `other`."""
        block_hash = (self.block_hash + multiplicity * other.block_hash) & _HASH_MASK
        return Coverage(self.block_count + multiplicity * other.block_count, block_hash)


def _hash_blocks(epochs: Indices, indices: Indices, positions: Indices) -> NDArray[np.uint64]:
    hashes = np.zeros(len(epochs), np.uint64)
    for word in (epochs, indices, positions):
        hashes += word.astype(np.uint64) + np.uint64(1)
        for _ in range(2):
            hashes *= np.uint64(0x9E3779B97F4A7C15)
            hashes ^= hashes >> np.uint64(29)
    return hashes


def get_step_coverage(
    sample_ids: Sequence[SampleId], lengths: Sequence[int], token_block: int
) -> Coverage:
    """Return the blocks of the samples with `lengths` input tokens."""
    counts = -(-np.array(lengths, np.int64) // token_block)
    keys = np.array([(sample.epoch_key, sample.index) for sample in sample_ids], np.int64)
    epochs, indices = np.repeat(keys.reshape(-1, 2), counts, axis=0).T
    block_indices = np.arange(len(epochs)) - np.repeat(np.cumsum(counts) - counts, counts)
    hashes = _hash_blocks(epochs, indices, block_indices * token_block)
    return Coverage(len(hashes), int(hashes.sum()))


class BatchCoverage:
    """The coverage of any rows of one micro-batch, from the tokens that were really read."""

    def __init__(self, batch: MicroBatch) -> None:
        self._batch = batch
        starts = batch.block_boundaries[:-1]
        identities = (batch.epochs[starts], batch.sample_indices[starts], batch.positions[starts])
        self._hash_sums = [0, *np.cumsum(_hash_blocks(*identities)).tolist()]

    def get_coverage(self, tokens: range) -> Coverage:
        """Return the blocks in the budget rows `tokens`."""
        first = self._batch.get_block(tokens.start)
        last = self._batch.get_block(tokens.stop)
        return Coverage(last - first, (self._hash_sums[last] - self._hash_sums[first]) & _HASH_MASK)
