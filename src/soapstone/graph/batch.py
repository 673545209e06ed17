"""The tokens of one micro-batch, and the context in which passes run on them."""

import copy
from bisect import bisect_left
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.encoding import Encoding
from soapstone.graph.operator import ParameterShard
from soapstone.graph.tensor import Parameter
from soapstone.kernels.constants import OVERFLOW_MASK
from soapstone.kernels.gradient_rounding import GradientRounding

Indices = NDArray[np.int64]


def hash_tokens(epochs: Indices, sample_indices: Indices, positions: Indices) -> NDArray[np.uint64]:
    """Return a hash of the identity of each token. The dither of int8 jobs depends on it."""
    hashes = np.zeros(len(epochs), np.uint64)
    for word in (epochs, sample_indices, positions):
        hashes += word.astype(np.uint64) + np.uint64(1)
        for _ in range(2):
            hashes *= np.uint64(0x9E3779B97F4A7C15)
            hashes ^= hashes >> np.uint64(29)
    return hashes


class MicroBatch:
    """Whole samples, one after the other, with one row per input token.

    Regions address rows of the plan's token budget. `get_row` maps those to actual rows, which
    are always token-block boundaries.

    The model sees documents: attention stays within `document_boundaries`, and position embeddings
    use `document_positions`. Token blocks and random streams use the `positions` in a sample.
    """

    def __init__(
        self,
        samples: Sequence[tuple[int, int, NDArray[np.integer]]],
        token_block: int,
        document_starts: Sequence[Indices] = (),
        loss_masks: Sequence[NDArray[np.bool_]] = (),
    ) -> None:
        """Build from (epoch, sample index, tokens) triples; n + 1 tokens give n rows.

        `document_starts` has the positions at which further documents start in each sample.
        Without it, each sample is one document. `loss_masks` has whether each target of each
        sample counts in the loss. Without it, all do.
        """
        lengths = [len(tokens) - 1 for _, _, tokens in samples]
        self.inputs: Indices = np.concatenate([s[2][:-1] for s in samples]).astype(np.int64)
        self.targets: Indices = np.concatenate([s[2][1:] for s in samples]).astype(np.int64)
        self.positions: Indices = np.concatenate([np.arange(length) for length in lengths])
        self.epochs: Indices = np.repeat([epoch for epoch, _, _ in samples], lengths)
        self.sample_indices: Indices = np.repeat([index for _, index, _ in samples], lengths)
        self.sample_boundaries: Indices = np.cumsum([0, *lengths])
        self.row_count = len(self.inputs)
        self.loss_mask = np.concatenate(loss_masks or [np.ones(self.row_count, np.bool_)])
        start_rows = map(np.add, self.sample_boundaries, document_starts)
        boundaries = np.unique(np.concatenate([self.sample_boundaries, *start_rows]))
        first_rows = np.repeat(boundaries[:-1], np.diff(boundaries))
        self.document_boundaries: Indices = boundaries
        self.document_positions: Indices = np.arange(self.row_count) - first_rows
        block_starts = np.flatnonzero(self.positions % token_block == 0)
        self.block_boundaries: Indices = np.append(block_starts, self.row_count)
        self._boundary_list: list[int] = self.block_boundaries.tolist()

    @cached_property
    def row_keys(self) -> Indices:
        """The key of the dither of a gradient block that starts at each row."""
        return hash_tokens(self.epochs, self.sample_indices, self.positions).view(np.int64)

    @cached_property
    def _mixed_rows(self) -> Indices:
        rows = np.arange(self.row_count)
        first_rows = rows - self.document_positions
        is_repeat = self.inputs == self.inputs[first_rows]
        is_wide = np.maximum.accumulate(np.where(is_repeat, -1, rows)) < first_rows
        return np.append(0, np.cumsum(1 + is_wide))

    def get_mixed_rows(self, rows: slice) -> Indices:
        """Return the row of a buffer in `Encoding.MIXED` for each of `rows`, and for their end."""
        return self._mixed_rows[rows.start : rows.stop + 1]

    def get_stored_row(self, row: int, encoding: Encoding) -> int:
        """Return how many rows of a buffer in `encoding` the first `row` actual rows take."""
        return int(self._mixed_rows[row]) if encoding == Encoding.MIXED else row

    def list_wide_rows(self, tokens: range) -> Indices:
        """Return the wide rows within `get_rows(tokens)`, relative to its first row.

        They are each document's first token and its immediate repeats. Trained models have very
        large activations there, so int8 jobs keep more bits of them.
        """
        return np.flatnonzero(np.diff(self.get_mixed_rows(self.get_rows(tokens))) > 1)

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
    kernels to `headroom_mask` (`kernels/headroom.py`). `graph/operators/routing.py` adds the
    tokens' fixed-point balancing losses, and each expert's number of tokens as one digit.
    """

    loss_sum: int = 0
    headroom_mask: int = 0
    has_non_finite_loss: bool = False
    balancing_loss_sum: int = 0
    expert_load_digits: int = 0

    @property
    def overflow(self) -> bool:
        """Whether a loss or gradient was not finite, or a gradient reached the block limit."""
        return bool(self.headroom_mask & OVERFLOW_MASK)

    def add_results(self, other: "PassResults") -> None:
        """Include the results of `other`."""
        self.loss_sum += other.loss_sum
        self.headroom_mask |= other.headroom_mask
        self.has_non_finite_loss |= other.has_non_finite_loss
        self.balancing_loss_sum += other.balancing_loss_sum
        self.expert_load_digits += other.expert_load_digits


class GradientGrid(NamedTuple):
    """The units of one step's dithered gradients, for each code in `row_codes`.

    A token block's gradient times `scales[code]` is rounded to an integer, and the sum of those
    integers times `units[code]` is the mean gradient. The sum's lowest `dropped_bits` bits are
    noise, and are rounded off with the dither of `key`.
    """

    row_codes: Mapping[Parameter, NDArray[np.uint16]]
    scales: NDArray[np.float32]
    units: NDArray[np.float32]
    dropped_bits: int = 0
    key: int = 0


@dataclass
class PassContext(PassResults):
    """What a pass needs besides its arrays, and the results of the passes so far.

    `block_limit` bounds the magnitude of one token block's fixed-point gradient. The logit gradient
    is multiplied by `gradient_scale`. Only dithered gradients need `gradient_grid`.
    `target_fraction` of the step's tokens count in the loss.
    """

    batch: MicroBatch
    seed: int
    training: bool
    block_limit: float
    gradient_scale: float = 1.0
    gradient_grid: GradientGrid | None = None
    target_fraction: float = 1.0

    def get_rounding(self, operator_name: str, shard: ParameterShard) -> GradientRounding:
        """Return how an operator rounds the gradient of `shard`, whose format is dithered."""
        from soapstone.kernels.random import derive_stream_key

        assert self.gradient_grid is not None
        region = shard.region
        return GradientRounding(
            self.gradient_grid.row_codes[shard.parameter][region.row_start : region.row_stop],
            self.gradient_grid.scales,
            region.row_start,
            region.column_start,
            derive_stream_key(self.seed, f"{operator_name}/{shard.parameter.name}/dither"),
            self.block_limit,
        )


def get_block_limit(block_count: int, max_use_count: int) -> float:
    """Return the limit that keeps a sum in int64, for up to `max_use_count` uses of a parameter."""
    use_bits = max(1, (max_use_count - 1).bit_length())
    return 2.0 ** (63 - use_bits - block_count.bit_length())
