"""A tensor split over nodes of unequal speed, in which fast ranks compute several shards."""

from msgspec.structs import replace

from soapstone.planner.problem import Problem
from soapstone.planner.search.enumeration import Candidate, Enumerator
from soapstone.planner.search.styles import Style

_SHARD_COUNTS = (4, 8)
"""Dimensions are halved recursively, so only powers of two give shards of equal size."""

_MAX_TIME_RATIO = 0.85
"""More shards cost more partial sums, which a smaller gain does not cover (journal/search.md)."""


def list_unequal_variants(
    problem: Problem, enumerator: Enumerator, tensor: Candidate
) -> list[Candidate]:
    """Return variants of the `tensor` baseline that give each rank shards by its speed.

    The estimator takes all ranks to be as slow as the slowest, so only the simulator ranks these.
    """
    (stage,), tokens = tensor.strategy.stages, tensor.strategy.micro_batch_tokens
    speeds = [problem.hardware.get_gflops(node) for node in stage.replicas[0]]
    variants, best_ratio = [], 1.0
    for shard_count in (count for count in _SHARD_COUNTS if count > stage.width):
        ends = sorted(
            (count / speed, rank)
            for rank, speed in enumerate(speeds)
            for count in range(1, shard_count + 1)
        )[:shard_count]
        ratio = ends[-1][0] / shard_count * stage.width * min(speeds)
        if ratio < _MAX_TIME_RATIO * best_ratio:
            ranks = sorted((rank for _, rank in ends), key=lambda rank: (-speeds[rank], rank))
            splits = tuple(
                replace(split, ranks=tuple(ranks[shard] for shard in split.ranks))
                for split in enumerator.builder.get_splits(Style(1, shard_count), tokens)
            )
            strategy = replace(tensor.strategy, stages=(replace(stage, splits=splits),))
            variants.append(Candidate(tensor.cost * ratio, strategy, tensor.estimate))
            best_ratio = ratio
    return variants
