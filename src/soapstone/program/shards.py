"""The shards into which a split cuts an operator."""

from itertools import pairwise, product
from typing import NamedTuple

from soapstone.graph.operator import Operator, Shard
from soapstone.spec.job import Job
from soapstone.spec.plan import Split

MAX_TILE_COUNT = 256
"""Estimates and lowering take a time that is quadratic in the tiles of a micro-batch."""


class TokenBudget:
    """The rows of a micro-batch, and where they can be cut.

    With samples of one length, cuts are at the known token-block boundaries. With variable
    lengths they are nominal: each moves to the next boundary of the actual micro-batch, so a
    buffer needs up to `token_block - 1` more rows than its region.
    """

    def __init__(self, job: Job, tokens: int) -> None:
        self.tokens = tokens
        is_fixed = job.data.packing == "concatenate"
        self._block_tokens = block = job.token_block
        # Blocks start anew after this many rows.
        self._period_tokens = job.data.sequence_length if is_fixed else block
        self._period_blocks = -(-self._period_tokens // block)
        self._slack_rows = 0 if is_fixed else block - 1
        self.max_degree = self._count_blocks(tokens)

    def cut(self, rows: range, degree: int) -> list[range]:
        """Return `rows` in at most `degree` ranges of nearly equal block counts."""
        first = self._count_blocks(rows.start)
        count = self._count_blocks(rows.stop) - first
        degree = min(degree, count)
        cuts = [self._get_row(first + count * index // degree) for index in range(degree + 1)]
        return [range(start, stop) for start, stop in pairwise(cuts)]

    def get_capacity(self, row_start: int, row_stop: int) -> int:
        """Return the most actual rows that the budget rows `row_start` to `row_stop` can have."""
        return min(row_stop + self._slack_rows, self.tokens) - row_start

    def _count_blocks(self, row_stop: int) -> int:
        period_count, offset = divmod(row_stop, self._period_tokens)
        return period_count * self._period_blocks + -(-offset // self._block_tokens)

    def _get_row(self, block_index: int) -> int:
        period_count, offset = divmod(block_index, self._period_blocks)
        return min(self.tokens, period_count * self._period_tokens + offset * self._block_tokens)


class PlacedShard(NamedTuple):
    """A shard and the rank that runs it."""

    shard: Shard
    rank: int


def list_tiles(
    operator: Operator, split: Split, budget: TokenBudget, defers_sums: bool = False
) -> list[list[PlacedShard]]:
    """Return the operator's shards in groups that run one after the other.

    There is one group unless the operator has `tile_tokens`.
    """
    degrees = split.feature_degrees or (1,) * len(operator.dimensions)
    cuts = [d.cut(degree) for d, degree in zip(operator.dimensions, degrees, strict=True)]
    token_ranges = budget.cut(range(budget.tokens), split.token_degree)
    shards = product(token_ranges, product(*cuts))
    tiles: list[list[PlacedShard]] = []
    tile_tokens = max(operator.tile_tokens or budget.tokens, -(-budget.tokens // MAX_TILE_COUNT))
    for (tokens, features), rank in zip(shards, split.ranks, strict=True):
        tile_count = -(-len(tokens) // tile_tokens)
        for index, rows in enumerate(budget.cut(tokens, tile_count)):
            if index == len(tiles):
                tiles.append([])
            tiles[index].append(
                PlacedShard(Shard(rows, budget.tokens, features, defers_sums), rank)
            )
    return tiles
