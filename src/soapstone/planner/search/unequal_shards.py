"""A tensor split over a few nodes of unequal speed, in which fast ranks compute several shards."""

from collections.abc import Iterator

from msgspec.structs import replace

from soapstone.planner.problem import Problem
from soapstone.planner.search.styles import build_tensor_splits
from soapstone.spec.plan import Stage, Strategy

_SHARD_COUNTS = (4, 8)
"""Dimensions are halved recursively, so only powers of two give shards of equal size."""


def list_unequal_strategies(problem: Problem) -> Iterator[Strategy]:
    """Yield one replica of all nodes, with shards by speed, if that beats equal shards."""
    speeds = problem.hardware.speeds.tolist()
    tokens = problem.job.max_sample_tokens
    block_count = problem.get_costs(tokens).budget.max_degree
    for count in (count for count in _SHARD_COUNTS if count > len(speeds)):
        ends = sorted(
            (n / speed, rank) for rank, speed in enumerate(speeds) for n in range(1, count + 1)
        )
        if ends[count - 1][0] / count < 1 / (len(speeds) * min(speeds)):
            ranks = sorted((rank for _, rank in ends[:count]), key=lambda r: (-speeds[r], r))
            splits = tuple(
                replace(split, ranks=tuple(ranks[shard] for shard in split.ranks))
                for split in build_tensor_splits(problem.structure, count, block_count)
            )
            yield Strategy((Stage(splits, (tuple(range(len(speeds))),)),), tokens)
