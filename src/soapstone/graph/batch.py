"""The tokens of one micro-batch, and the context in which passes run on them."""

import copy
from bisect import bisect_left
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from soapstone.graph.grid import GradientGrid, GridShift
from soapstone.graph.operator import ParameterShard
from soapstone.graph.tensor import Parameter
from soapstone.graph.totals import Total
from soapstone.kernels.constants import OVERFLOW_MASK
from soapstone.kernels.int8.layout import GradientRounding
from soapstone.spec.mode import Mode

Indices = NDArray[np.int64]

_KEY_STRIDE = 0x2545F4914F6CDD1D
"""The difference between the keys of consecutive tokens. It changes both 32-bit halves."""


class Sample(NamedTuple):
    """The inputs of a sample, followed by its last target.

    `token_mask` has one element for each of `tokens`, which is false if predicting that token is no
    part of the loss. None masks no token. `document_starts` are the ascending positions, from 1 on,
    at which `tokens` begin another document. Such a token is no target, and sees no earlier one.
    """

    epoch: int
    sample_index: int
    tokens: NDArray[np.integer]
    token_mask: NDArray[np.bool_] | None = None
    document_starts: Indices | None = None

    def compute_key(self) -> int:
        """Return a signed 64-bit hash of `epoch` and `sample_index`."""
        digest = xxhash.xxh3_64_digest(f"{self.epoch}/{self.sample_index}".encode())
        return int.from_bytes(digest, "big", signed=True)

    def count_targets(self) -> int:
        """Return the number of tokens that are part of the loss."""
        mask = np.ones(len(self.tokens), bool) if self.token_mask is None else self.token_mask
        starts = np.empty(0, np.int64) if self.document_starts is None else self.document_starts
        return int(np.count_nonzero(mask[1:]) - np.count_nonzero(mask.take(starts, mode="clip")))

    def compute_checksum(self) -> int:
        """Return a hash of all arrays."""
        hasher = xxhash.xxh3_64(self.tokens.data)
        for values in (self.token_mask, self.document_starts):
            if values is not None:
                hasher.update(values.data)
        return hasher.intdigest()


class MicroBatch:
    """Whole samples, one after the other, with one row per input token.

    Regions address rows of the plan's token budget. `get_row` maps those to actual rows, which
    are always token-block boundaries. `loss_mask` is 1 in the rows whose target counts, else 0.

    `positions` count from the start of a sample, and identify a token. The model instead sees
    `document_positions`, which start again at each of `document_boundaries`. `token_keys` are
    hashes of each token's epoch, sample and position. `leading_rows` have the first token of each
    document, and the copies of it that follow directly.
    """

    def __init__(self, samples: Sequence[Sample], token_block: int) -> None:
        """Build from `samples`, in which n + 1 tokens give n rows."""
        lengths = [len(sample.tokens) - 1 for sample in samples]
        masks = [
            np.ones(length, bool) if sample.token_mask is None else sample.token_mask[1:]
            for sample, length in zip(samples, lengths, strict=True)
        ]
        self.inputs: Indices = np.concatenate([s.tokens[:-1] for s in samples]).astype(np.int64)
        self.targets: Indices = np.concatenate([s.tokens[1:] for s in samples]).astype(np.int64)
        self.loss_mask: Indices = np.concatenate(masks).astype(np.int64)
        self.positions: Indices = np.concatenate([np.arange(length) for length in lengths])
        self.epochs: Indices = np.repeat([sample.epoch for sample in samples], lengths)
        self.sample_indices: Indices = np.repeat([s.sample_index for s in samples], lengths)
        self.sample_boundaries: Indices = np.cumsum([0, *lengths])
        self.row_count = len(self.inputs)
        is_first = self.positions == 0
        for sample, (first_row, stop_row) in zip(
            samples, pairwise(self.sample_boundaries), strict=True
        ):
            if sample.document_starts is not None:
                rows = first_row + sample.document_starts
                self.loss_mask[rows - 1] = 0
                is_first[rows[rows < stop_row]] = True
        self.document_boundaries: Indices = np.append(np.flatnonzero(is_first), self.row_count)
        first_rows = np.repeat(self.document_boundaries[:-1], np.diff(self.document_boundaries))
        self.document_positions: Indices = np.arange(self.row_count) - first_rows
        change_counts = np.cumsum(self.inputs != self.inputs[first_rows])
        self.leading_rows: Indices = np.flatnonzero(change_counts == change_counts[first_rows])
        sample_keys = np.array([sample.compute_key() for sample in samples], np.int64)
        self.token_keys: Indices = np.repeat(sample_keys, lengths) + self.positions * _KEY_STRIDE
        block_starts = np.flatnonzero(self.positions % token_block == 0)
        self.block_boundaries: Indices = np.append(block_starts, self.row_count)
        self._boundary_list: list[int] = self.block_boundaries.tolist()
        self._exact_rows: tuple[int, ...] = ()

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

    def add_exact_rows(self, budget_rows: tuple[int, ...]) -> "MicroBatch":
        """Return the same tokens and blocks, for which `get_row` does not move `budget_rows`."""
        batch = copy.copy(self)
        batch._exact_rows = budget_rows
        return batch

    def get_row(self, budget_row: int) -> int:
        """Return the first token-block boundary at or after `budget_row`, or `row_count`."""
        if budget_row in self._exact_rows:
            return min(budget_row, self.row_count)
        return self._boundary_list[self.get_block(budget_row)]

    def get_rows(self, tokens: range) -> slice:
        """Return the actual rows of the budget rows `tokens`."""
        return slice(self.get_row(tokens.start), self.get_row(tokens.stop))

    def get_block_boundaries(self, tokens: range) -> Indices:
        """Return the block boundaries within `get_rows(tokens)`, relative to its first row."""
        first = self.get_block(tokens.start)
        last = self.get_block(tokens.stop)
        return self.block_boundaries[first : last + 1] - self._boundary_list[first]

    def get_leading_rows(self, tokens: range) -> Indices:
        """Return the `leading_rows` within `get_rows(tokens)`, relative to its first row."""
        rows = self.get_rows(tokens)
        first, stop = self.leading_rows.searchsorted((rows.start, rows.stop))
        return self.leading_rows[first:stop] - rows.start

    def find_padding_rows(
        self, tokens: range, padding_index: int, min_run_length: int | None = None
    ) -> Indices:
        """Return the rows of padding within `get_rows(tokens)`, relative to its first row.

        Each ends a run of padding that starts its document, or has at least `min_run_length` rows.
        """
        is_padding = self.inputs == padding_index
        if not is_padding[self.get_rows(tokens)].any():
            return np.empty(0, np.int64)
        rows = np.arange(self.row_count)
        run_lengths = rows - np.maximum.accumulate(np.where(is_padding, -1, rows))
        min_lengths = np.minimum(self.document_positions + 1, min_run_length or self.row_count)
        return np.flatnonzero((run_lengths >= min_lengths)[self.get_rows(tokens)])

    def get_block_keys(self, tokens: range) -> Indices:
        """Return the key of the first token of each block within `get_rows(tokens)`."""
        first = self.get_block(tokens.start)
        stop = self.get_block(tokens.stop)
        return self.token_keys[self.block_boundaries[first:stop]]

    def get_block(self, budget_row: int) -> int:
        """Return the index of `get_row(budget_row)` in `block_boundaries`."""
        return bisect_left(self._boundary_list, min(budget_row, self.row_count))


@dataclass(kw_only=True)
class PassResults:
    """The scalars that passes report.

    They add to the `totals` that their operators declare, and include the results of their
    accumulating kernels in `headroom_mask` (`kernels/headroom.py`). In a refinement of a step,
    `large_parameters` have too little headroom for a further one, and with `has_failed_refinement`
    a gradient that was to be refined has overflowed.
    """

    totals: dict[Total, list[int]] = field(default_factory=dict)
    headroom_mask: int = 0
    has_non_finite_loss: bool = False
    large_parameters: frozenset[Parameter] = frozenset()
    has_failed_refinement: bool = False

    @property
    def overflow(self) -> bool:
        """Whether a loss or gradient was not finite, or a gradient reached the block limit."""
        return bool(self.headroom_mask & OVERFLOW_MASK)

    def get_total(self, total: Total) -> list[int]:
        """Return the sums of `total` so far."""
        return self.totals.get(total) or [0] * total.size

    def add_total(self, total: Total, terms: Iterable[int]) -> None:
        """Add one of `terms` to each sum of `total`. Passes call this in `pool.submit_launch`."""
        pairs = zip(self.get_total(total), terms, strict=True)
        self.totals[total] = [value + int(term) for value, term in pairs]

    def add_results(self, other: "PassResults") -> None:
        """Include the results of `other`."""
        for total, terms in other.totals.items():
            self.add_total(total, terms)
        self.headroom_mask |= other.headroom_mask
        self.has_non_finite_loss |= other.has_non_finite_loss
        self.large_parameters |= other.large_parameters
        self.has_failed_refinement |= other.has_failed_refinement


@dataclass
class PassContext(PassResults):
    """What a pass needs besides its arrays, and the results of the passes so far.

    `block_limit` bounds the magnitude of one token block's fixed-point gradient. The logit gradient
    is multiplied by `gradient_scale`. Only the gradients of quantized parameters need `grid`.
    `prepared` may have quantized copies of this step's weights, which change no bit.
    """

    batch: MicroBatch
    seed: int
    mode: Mode
    block_limit: float
    gradient_scale: float = 1.0
    grid: GradientGrid | None = None
    embedding_factor: float = 1.0
    prepared: Mapping[ParameterShard, NDArray[np.uint8]] = field(default_factory=dict)

    def build_rounding(
        self, operator_name: str, shard: ParameterShard, tokens: range, term_count: int = 1
    ) -> GradientRounding:
        """Return how each block of `tokens` adds `term_count` terms to the quantized `shard`."""
        from soapstone.kernels.random import derive_stream_key

        assert self.grid is not None
        parameter, region = shard
        key = derive_stream_key(self.seed, f"{operator_name}/{parameter.name}")
        shift = self.grid.shifts.get(parameter) or GridShift(self.grid.grid_bits)
        rounding = GradientRounding(
            multipliers=self.grid.multipliers[parameter][region.row_start : region.row_stop],
            factor=2.0**-shift.bits / self.gradient_scale,
            block_keys=self.batch.get_block_keys(tokens) ^ key,
            first_row=region.row_start,
            first_column=region.column_start,
            limit=self.grid.get_term_limit(parameter, term_count),
            block_limit=self.block_limit,
            max_multiplier=2.0**-shift.min_spacing_bits / self.gradient_scale,
        )
        counts = self.grid.clamped_counts
        return rounding if counts is None else rounding._replace(clamped_counts=counts[parameter])


def get_block_limit(block_count: int, max_use_count: int) -> float:
    """Return the limit that keeps a sum in int64, for up to `max_use_count` uses of a parameter."""
    use_bits = max(1, (max_use_count - 1).bit_length())
    return 2.0 ** (63 - use_bits - block_count.bit_length())
