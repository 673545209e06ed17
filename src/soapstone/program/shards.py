"""The shards into which a split cuts an operator."""

from itertools import pairwise, product
from typing import NamedTuple

from soapstone.graph.operator import Operator, Shard
from soapstone.spec.job import Job
from soapstone.spec.plan import Split


class TokenBudget:
    """The rows of a micro-batch, and where they can be cut.

    With samples of one length, cuts are at the known token-block boundaries. With variable
    lengths they are nominal: each moves to the next boundary of the actual micro-batch, so a
    buffer needs up to `token_block - 1` more rows than its region.
    """

    def __init__(self, job: Job, tokens: int) -> None:
        self.tokens = tokens
        length, block = job.data.sequence_length, job.token_block
        if job.data.packing == "concatenate":
            starts = range(0, tokens, length)
            self._cuts = [start + offset for start in starts for offset in range(0, length, block)]
            self._slack_rows = 0
        else:
            self._cuts = list(range(0, tokens, block))
            self._slack_rows = block - 1
        self._indices = {row: index for index, row in enumerate([*self._cuts, tokens])}
        self.max_degree = len(self._cuts)
        self._cuts.append(tokens)

    def cut(self, rows: range, degree: int) -> list[range]:
        """Return `rows` in at most `degree` ranges of nearly equal block counts."""
        first = self._indices[rows.start]
        count = self._indices[rows.stop] - first
        degree = min(degree, count)
        cuts = [self._cuts[first + count * index // degree] for index in range(degree + 1)]
        return [range(start, stop) for start, stop in pairwise(cuts)]

    def get_capacity(self, row_start: int, row_stop: int) -> int:
        """Return the most actual rows that the budget rows `row_start` to `row_stop` can have."""
        return min(row_stop + self._slack_rows, self.tokens) - row_start


class PlacedShard(NamedTuple):
    """A shard and the rank that runs it."""

    shard: Shard
    rank: int


def list_tiles(operator: Operator, split: Split, budget: TokenBudget) -> list[list[PlacedShard]]:
    """Return the operator's shards in groups that run one after the other.

    There is one group unless the operator has `tile_tokens`.
    """
    degrees = split.feature_degrees or (1,) * len(operator.dimensions)
    cuts = [d.cut(degree) for d, degree in zip(operator.dimensions, degrees, strict=True)]
    token_ranges = budget.cut(range(budget.tokens), split.token_degree)
    shards = product(token_ranges, product(*cuts))
    tiles: list[list[PlacedShard]] = []
    for (tokens, features), rank in zip(shards, split.ranks, strict=True):
        tile_count = -(-len(tokens) // (operator.tile_tokens or len(tokens)))
        for index, rows in enumerate(budget.cut(tokens, tile_count)):
            if index == len(tiles):
                tiles.append([])
            tiles[index].append(PlacedShard(Shard(rows, budget.tokens, features), rank))
    return tiles
