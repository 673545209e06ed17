"""The division of a step's samples into micro-batches."""

import heapq
from collections.abc import Sequence

import numpy as np

from soapstone.graph.graph import Graph
from soapstone.spec.job import Job


def get_token_dtype(job: Job) -> np.dtype[np.unsignedinteger]:
    """Return the type in which workers send and hold the token ids of a step."""
    return np.dtype(np.uint16 if job.data.vocabulary_size <= 1 << 16 else np.uint32)


def get_attention_tokens(job: Job, graph: Graph) -> float:
    """Return the sample length at which attention has as many FLOPs as all other operators."""
    tokens = job.data.max_sample_tokens
    passes = (p for op in graph.operators for p in op.list_passes(op.get_whole_shard(tokens)))
    flops = {True: 1.0, False: 1.0}
    for work in passes:
        flops[work.cost.kind == "attention"] += work.cost.flops
    return job.data.mean_sample_tokens * flops[False] / flops[True]


def get_sample_cost(length: float, attention_tokens: float) -> float:
    """Return the work of a sample of `length` tokens, in tokens without attention."""
    return length * (1 + length / attention_tokens)


def pack_samples(
    lengths: Sequence[int], token_budget: int, micro_batch_count: int, attention_tokens: float
) -> list[list[int]]:
    """Return the sample positions of each micro-batch, balanced by cost within `token_budget`.

    The count is the smallest multiple of `micro_batch_count` that was found to fit, and some
    micro-batches may be empty.
    """
    if max(lengths, default=0) > token_budget:
        raise ValueError(f"a sample of {max(lengths)} tokens exceeds token_budget={token_budget}")
    longest_first = sorted(range(len(lengths)), key=lambda position: -lengths[position])
    round_count = max(1, -(-sum(lengths) // (token_budget * micro_batch_count)))
    while True:
        batches: list[list[int]] = [[] for _ in range(round_count * micro_batch_count)]
        loads = [(0.0, index, 0) for index in range(len(batches))]
        for position in longest_first:
            length = lengths[position]
            full = []
            while loads and loads[0][2] + length > token_budget:
                full.append(heapq.heappop(loads))
            if not loads:
                break
            cost, index, tokens = loads[0]
            cost += get_sample_cost(length, attention_tokens)
            heapq.heapreplace(loads, (cost, index, tokens + length))
            batches[index].append(position)
            for load in full:
                heapq.heappush(loads, load)
        else:
            return batches
        round_count += 1
