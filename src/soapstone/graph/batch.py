"""The tokens of one micro-batch, and the context in which passes run on them."""

import copy
from bisect import bisect_left
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import xxhash
from numpy.typing import NDArray

from soapstone.graph.tensor import Parameter
from soapstone.kernels.constants import OVERFLOW_MASK

Indices = NDArray[np.int64]


class MicroBatch:
    """Whole samples, one after the other, with one row per input token.

    Regions address rows of the plan's token budget. `get_row` maps those to actual rows, which
    are always token-block boundaries.
    """

    def __init__(
        self, samples: Sequence[tuple[int, int, NDArray[np.integer]]], token_block: int
    ) -> None:
        """Build from (epoch, sample index, tokens) triples; n + 1 tokens give n rows."""
        lengths = [len(tokens) - 1 for _, _, tokens in samples]
        self.inputs: Indices = np.concatenate([s[2][:-1] for s in samples]).astype(np.int64)
        self.targets: Indices = np.concatenate([s[2][1:] for s in samples]).astype(np.int64)
        self.positions: Indices = np.concatenate([np.arange(length) for length in lengths])
        self.epochs: Indices = np.repeat([epoch for epoch, _, _ in samples], lengths)
        self.sample_indices: Indices = np.repeat([index for _, index, _ in samples], lengths)
        self.sample_boundaries: Indices = np.cumsum([0, *lengths])
        self.row_count = len(self.inputs)
        block_starts = np.flatnonzero(self.positions % token_block == 0)
        self.block_boundaries: Indices = np.append(block_starts, self.row_count)
        self._boundary_list: list[int] = self.block_boundaries.tolist()

    def compute_checksum(self) -> int:
        """Return a hash of all arrays."""
        hasher = xxhash.xxh3_64()
        for values in vars(self).values():
            hasher.update(np.asarray(values).data)
        return hasher.intdigest()

    def cut_blocks(self, rows: range) -> "MicroBatch":
        """Return the same tokens, with further block boundaries at both ends of `rows`.

        That changes sums over tokens, and no other result.
        """
        batch = copy.copy(self)
        batch._boundary_list = sorted({*self._boundary_list, rows.start, rows.stop})
        batch.block_boundaries = np.array(batch._boundary_list, np.int64)
        return batch

    def get_row(self, budget_row: int) -> int:
        """Return the first token-block boundary at or after `budget_row`, or `row_count`."""
        return self._boundary_list[self.get_block(budget_row)]

    def get_rows(self, tokens: range) -> slice:
        """Return the actual rows of the budget rows `tokens`."""
        return slice(self.get_row(tokens.start), self.get_row(tokens.stop))

    def get_block_boundaries(self, tokens: range) -> Indices:
        """Return the block boundaries within `get_rows(tokens)`, relative to its first row."""
        first, last = self.get_block(tokens.start), self.get_block(tokens.stop)
        return self.block_boundaries[first : last + 1] - self._boundary_list[first]

    def get_block(self, budget_row: int) -> int:
        """Return the index of `get_row(budget_row)` in `block_boundaries`."""
        return bisect_left(self._boundary_list, min(budget_row, self.row_count))


@dataclass(kw_only=True)
class PassResults:
    """The scalars that passes report.

    They add their blocks' fixed-point losses to `loss_sum`, and the results of their accumulating
    kernels to `headroom_mask` (`kernels/headroom.py`). In a refinement of a step,
    `large_parameters` have too little headroom for a further one, and with `has_failed_refinement`
    a gradient that was to be refined has overflowed.
    """

    loss_sum: int = 0
    headroom_mask: int = 0
    has_non_finite_loss: bool = False
    large_parameters: frozenset[Parameter] = frozenset()
    has_failed_refinement: bool = False

    @property
    def overflow(self) -> bool:
        """Whether a loss or gradient was not finite, or a gradient reached the block limit."""
        return bool(self.headroom_mask & OVERFLOW_MASK)

    def add_results(self, other: "PassResults") -> None:
        """Include the results of `other`."""
        self.loss_sum += other.loss_sum
        self.headroom_mask |= other.headroom_mask
        self.has_non_finite_loss |= other.has_non_finite_loss
        self.large_parameters |= other.large_parameters
        self.has_failed_refinement |= other.has_failed_refinement


@dataclass
class PassContext(PassResults):
    """What a pass needs besides its arrays, and the results of the passes so far.

    `block_limit` bounds the magnitude of one token block's fixed-point gradient. The logit gradient
    is multiplied by `gradient_scale`.
    """

    batch: MicroBatch
    seed: int
    training: bool
    block_limit: float
    gradient_scale: float = 1.0


def get_block_limit(block_count: int, max_use_count: int) -> float:
    """Return the limit that keeps a sum in int64, for up to `max_use_count` uses of a parameter."""
    use_bits = max(1, (max_use_count - 1).bit_length())
    return 2.0 ** (63 - use_bits - block_count.bit_length())
