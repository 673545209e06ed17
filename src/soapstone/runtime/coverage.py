"""Which token blocks a gradient sum includes. An order-free sum could count one twice."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from soapstone.data.schedule import SampleId
from soapstone.graph.batch import MicroBatch, hash_tokens

_HASH_MASK = (1 << 64) - 1


class Coverage(NamedTuple):
    """A multiset of token blocks, as its size and the sum of its members' hashes modulo 2^64."""

    block_count: int = 0
    block_hash: int = 0

    def add(self, other: "Coverage", multiplicity: int = 1) -> "Coverage":
        """Return the union with `multiplicity` copies of `other`."""
        block_hash = (self.block_hash + multiplicity * other.block_hash) & _HASH_MASK
        return Coverage(self.block_count + multiplicity * other.block_count, block_hash)


def get_step_coverage(
    sample_ids: Sequence[SampleId], lengths: Sequence[int], token_block: int
) -> Coverage:
    """Return the blocks of the samples with `lengths` input tokens."""
    counts = -(-np.array(lengths, np.int64) // token_block)
    keys = np.array([(sample.epoch_key, sample.index) for sample in sample_ids], np.int64)
    epochs, indices = np.repeat(keys.reshape(-1, 2), counts, axis=0).T
    block_indices = np.arange(len(epochs)) - np.repeat(np.cumsum(counts) - counts, counts)
    hashes = hash_tokens(epochs, indices, block_indices * token_block)
    return Coverage(len(hashes), int(hashes.sum()))


class BatchCoverage:
    """The coverage of any rows of one micro-batch, from the tokens that were really read."""

    def __init__(self, batch: MicroBatch) -> None:
        self._batch, starts = batch, batch.block_boundaries[:-1]
        identities = (batch.epochs[starts], batch.sample_indices[starts], batch.positions[starts])
        self._hash_sums = [0, *np.cumsum(hash_tokens(*identities)).tolist()]

    def get_coverage(self, tokens: range) -> Coverage:
        """Return the blocks in the budget rows `tokens`."""
        first, last = self._batch.get_block(tokens.start), self._batch.get_block(tokens.stop)
        return Coverage(last - first, (self._hash_sums[last] - self._hash_sums[first]) & _HASH_MASK)
