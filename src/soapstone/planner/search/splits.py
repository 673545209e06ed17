"""The splits that the search considers for one operator."""

from collections.abc import Iterator
from itertools import product
from math import prod

import numpy as np

from soapstone.graph.dimension import Dimension
from soapstone.graph.operator import Operator
from soapstone.spec.plan import Split


def spread_ranks(degree: int, width: int) -> tuple[int, ...]:
    """Return the ranks of `degree` shards, at even distances below `width`."""
    return tuple(index * width // degree for index in range(degree))


def list_splits(operator: Operator, width: int, block_count: int) -> list[Split]:
    """Return the grids of `width` ranks that cut the tokens and at most one other dimension.

    If no such grid uses all ranks, also return those that cut two other dimensions.
    """
    degree = min(width, block_count)
    splits = [Split(degree, (), spread_ranks(degree, width))]
    divisors = [count for count in range(2, width + 1) if width % count == 0]
    for column_count, (axis, dimension) in product(divisors, enumerate(operator.dimensions)):
        row_count = width // column_count
        for columns in _list_columns(dimension, column_count) if row_count <= block_count else ():
            degrees = [1] * len(operator.dimensions)
            degrees[axis] = len(columns)
            ranks = (row * column_count + column for row in range(row_count) for column in columns)
            splits.append(Split(row_count, tuple(degrees), tuple(ranks)))
    if len(operator.dimensions) == 2 and all(len(set(split.ranks)) < width for split in splits):
        choices = ([n for n in divisors if n <= d.max_degree] for d in operator.dimensions)
        pairs = (pair for pair in product(*choices) if prod(pair) == width)
        splits += [Split(1, pair, tuple(range(width))) for pair in pairs]
    return list(dict.fromkeys(splits))


def _list_columns(dimension: Dimension, rank_count: int) -> Iterator[tuple[int, ...]]:
    """Yield the rank of each subtree: one for each rank, and more if that is more even."""
    least_load = np.inf
    for factor in (1, 2, 4) if dimension.max_degree > 1 else ():
        parts = dimension.cut(min(factor * rank_count, dimension.max_degree))
        columns = spread_ranks(len(parts), rank_count)
        if len(parts) > rank_count:
            columns = tuple((p.start + p.stop) * rank_count // (2 * dimension.size) for p in parts)
        if (load := np.bincount(columns, [part.size for part in parts]).max()) < 0.9 * least_load:
            least_load = load
            yield columns
