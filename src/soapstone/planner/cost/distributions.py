"""Which ranks have which regions of a tensor, and the cost of changing that."""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from soapstone.graph.dimension import TreePath
from soapstone.graph.operator import Access
from soapstone.graph.tensor import Region
from soapstone.planner.cost.hardware import Indices

_CACHE_SIZE = 1 << 16


@dataclass(frozen=True, eq=False)
class Distribution:
    """`regions[i]` is on `ranks[i]`. The rank with the most has `element_count` elements."""

    ranks: Indices
    regions: Indices
    is_partial: bool
    element_count: float


class Redistribution(NamedTuple):
    """The elements and messages of the busiest direction of any rank, and the sum of all ranks."""

    element_count: float
    message_count: float
    total_element_count: float
    total_message_count: float


def get_distribution(accesses: Iterable[tuple[int, Access]]) -> Distribution:
    """Return the distribution of the (rank, access) pairs. Equal ones are usually one object."""
    pieces: dict[tuple[int, Region, TreePath], None] = {}
    for rank, (_, region, path, *_) in accesses:
        while path and (sibling := (rank, region, (*path[:-1], 1 - path[-1]))) in pieces:
            del pieces[sibling]  # Lowering adds siblings on one rank before it sends them.
            path = path[:-1]
        pieces[rank, region, path] = None
    is_partial = any(path for _, _, path in pieces)
    return _build_distribution(tuple(piece[:2] for piece in pieces), is_partial)


@lru_cache(_CACHE_SIZE)
def _build_distribution(pieces: tuple[tuple[int, Region], ...], is_partial: bool) -> Distribution:
    ranks = np.array([rank for rank, _ in pieces])
    counts = np.bincount(ranks, [region.element_count for _, region in pieces])
    regions = np.array([region for _, region in pieces])
    return Distribution(ranks, regions, is_partial, float(counts.max()))


@lru_cache(_CACHE_SIZE)
def measure_redistribution(
    written: Distribution, read: Distribution, is_same_replica: bool = True
) -> Redistribution:
    """Return the transfers that lowering derives for reading `read` after writing `written`."""
    sources = written.regions[:, None]
    starts = np.maximum(sources[..., ::2], read.regions[:, ::2])
    extents = (np.minimum(sources[..., 1::2], read.regions[:, 1::2]) - starts).clip(0)
    counts = extents[..., 0] * extents[..., 1]
    if is_same_replica:
        counts *= written.ranks[:, None] != read.ranks
    if not counts.any():
        return Redistribution(0, 0, 0, 0)
    ends = (read.ranks, 0), (written.ranks, 1)
    busiest = [
        max(np.bincount(ranks, values.sum(axis=axis)).max() for ranks, axis in ends)
        for values in (counts, counts > 0)
    ]
    return Redistribution(*map(float, (*busiest, counts.sum(), np.count_nonzero(counts))))
