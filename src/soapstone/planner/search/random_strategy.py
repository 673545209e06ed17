"""Random strategies from the whole space, for tests of the runtime and the simulator."""

from itertools import pairwise
from math import prod
from random import Random
from typing import get_args

from soapstone.graph.graph import Graph
from soapstone.graph.operator import Operator
from soapstone.program.shards import TokenBudget
from soapstone.spec.job import Job
from soapstone.spec.plan import ExchangeName, Split, Stage, Strategy

_MAX_WIDTH = 8


def draw_strategy(job: Job, graph: Graph, node_count: int, random: Random) -> Strategy:
    """Return a valid strategy. Any option can take any value, whatever its neighbors have."""
    longest = job.data.max_sample_tokens
    tokens = longest * random.randint(1, min(4, job.global_batch_size))
    if job.data.packing == "document":
        tokens += random.choice([0, random.randrange(longest)])
    operator_count = len(graph.operators)
    block_count = TokenBudget(job, tokens).max_degree
    stage_count = random.randint(1, min(operator_count, node_count + 2, 12))
    cuts = [0, *sorted(random.sample(range(1, operator_count), stage_count - 1)), operator_count]
    stages = []
    unused = random.sample(range(node_count), node_count)
    for start, stop in pairwise(cuts):
        width = random.randint(1, min(node_count, _MAX_WIDTH))
        replica_count = random.randint(1, node_count // width)
        others = random.sample(range(node_count), node_count)
        nodes = list(dict.fromkeys(unused + others))[: width * replica_count]
        unused = unused[len(nodes) :]
        recompute_probability = random.choice([0.0, 0.3, 1.0])
        stages.append(
            Stage(
                tuple(
                    draw_split(operator, width, block_count, recompute_probability, random)
                    for operator in graph.operators[start:stop]
                ),
                tuple(tuple(nodes[i : i + width]) for i in range(0, len(nodes), width)),
                resident_weights=random.random() < 0.5,
                resident_accumulators=random.random() < 0.5,
                defer_weight_gradients=random.random() < 0.5,
            )
        )
    exchange = random.choice(get_args(ExchangeName))
    racks = tuple(random.choices(range(random.randint(2, 3)), k=node_count))
    hosts = tuple(random.choices(range(2), k=node_count))
    has_hosts = exchange == "host" or (exchange == "rack" and random.random() < 0.5)
    return Strategy(
        tuple(stages),
        tokens,
        exchange,
        racks if exchange == "rack" else (),
        hosts if has_hosts else (),
        pack_gradients=random.random() < 0.7,
    )


def draw_split(
    operator: Operator, width: int, block_count: int, recompute_probability: float, random: Random
) -> Split:
    """Return any degrees for `operator`, on distinct or repeated ranks below `width`."""
    limits = [block_count, *(dimension.max_degree for dimension in operator.dimensions)]
    degrees = [1] * len(limits)
    max_shard_count = width + random.choice([0, 0, 1, width + 1])
    for axis in random.sample(range(len(limits)), len(limits)):
        degrees[axis] = random.randint(1, min(limits[axis], max_shard_count // prod(degrees)))
    shard_count = prod(degrees)
    if shard_count <= width and random.random() < 0.75:
        ranks = random.sample(range(width), shard_count)
    else:
        ranks = random.choices(range(width), k=shard_count)
    recompute = operator.output is not None and random.random() < recompute_probability
    feature_degrees = tuple(degrees[1:]) if shard_count > degrees[0] else ()
    return Split(degrees[0], feature_degrees, tuple(ranks), recompute)
