"""Time the passes of one layer's experts, with even or skewed routing, in core-µs a token.

Run it from the repository's root on idle cores:
`taskset -c 0-7 python -m benchmarks.experts benchmarks/models/sparse_1b.json --skew 1.6`.
A skew of 1.6 gives the busiest of 128 experts about 11 times the mean load in each sample.
"""

import argparse
import json
import os
import statistics
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

import numpy as np

from soapstone.graph.batch import PassContext
from soapstone.graph.dimension import build_dimension, build_expert_dimension
from soapstone.graph.encoding import BFLOAT16, FLOAT32
from soapstone.graph.grid import GradientGrid
from soapstone.graph.operator import ParameterShard
from soapstone.graph.operators.experts import Experts, ExpertWeights
from soapstone.graph.operators.int8_experts import Int8Experts
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.kernels import peak
from soapstone.kernels.experts.int8_products import prepare_weights
from soapstone.kernels.experts.layout import get_prepared_bytes
from soapstone.kernels.threadpool import pool
from soapstone.spec.mode import Mode
from soapstone.spec.precision import Precision
from tests.support.sharding import build_batch


def build_operator(config, precision, sample_tokens):
    """Return the `Experts` of a qwen3_moe or olmoe `config`."""
    hidden = build_dimension("hidden", config["hidden_size"], 512)
    expert_count = config["num_experts"]
    width = config.get("moe_intermediate_size") or config["intermediate_size"]
    rows = build_expert_dimension("experts", expert_count, width, 512)
    is_int8 = precision == Precision.INT8
    return (Int8Experts if is_int8 else Experts)(
        "experts",
        Tensor("source", hidden, encoding=BFLOAT16 if is_int8 else FLOAT32),
        Tensor("gates", build_dimension("logits", expert_count, 512)),
        ExpertWeights(
            *(Parameter(name, rows, hidden, 0, 0, is_int8) for name in ExpertWeights._fields)
        ),
        top_k=config["num_experts_per_tok"],
        function="silu",
        token_block=sample_tokens,
        precision=precision,
    )


def draw_gates(config, options, generator):
    """Return gates whose experts have popularities of deviation `--skew`, partly by sample."""
    shape = options.tokens // options.sample_tokens, options.sample_tokens, config["num_experts"]
    popularity = np.random.default_rng(0).normal(size=shape[2]) * 0.8
    popularity = popularity + generator.normal(size=(shape[0], 1, shape[2])) * 0.6
    scores = (generator.gumbel(size=shape) + options.skew * popularity).reshape(-1, shape[2])
    top_k = config["num_experts_per_tok"]
    return (scores >= np.sort(scores)[:, -top_k, None]) / np.float32(top_k)


def allocate_matrix(row_count, column_count, dtype):
    """Return random values on huge pages, as float32 or in the upper half of their bits."""
    size = row_count * column_count
    matrix = pool.allocate_huge_pages(size * np.dtype(dtype).itemsize).view(dtype)
    values = np.random.default_rng(0).normal(0, 0.02, 1_000_003).astype(np.float32)
    if dtype == np.uint16:
        values = (values.view(np.uint32) >> 16).astype(np.uint16)
    for start in range(0, size, len(values)):
        matrix[start : start + len(values)] = values[: size - start]
    return matrix.reshape(row_count, column_count)


def list_calls(config, options):
    """Return the name, FLOPs and function of each call for `--micro-batches` micro-batches."""
    length = options.sample_tokens
    operator = build_operator(config, options.precision, length)
    passes = operator.list_passes(operator.get_whole_shard(options.tokens))
    batch = build_batch([length] * (options.tokens // length), length)
    context = PassContext(batch, 0, Mode.TRAINING, 2.0**55)
    shape = operator.weights.gate.rows.size, config["hidden_size"]
    encodings = operator.read_encodings
    weights = {p: allocate_matrix(*shape, encodings[p].dtype) for p in operator.weights}
    sums = {p: allocate_matrix(*shape, p.accumulator_encoding.dtype) for p in operator.weights}
    multipliers = dict.fromkeys(operator.weights, np.full(shape[0], 1024, np.float32))
    context.grid = GradientGrid(multipliers, dict.fromkeys(operator.weights, 1), 4096)
    for weight in operator.weights if options.precision == Precision.INT8 else ():
        copy = pool.allocate_huge_pages(get_prepared_bytes(shape, operator.expert_count))
        prepare_weights(copy, weights[weight], operator.expert_count)
        context.prepared[ParameterShard(weight, weight.region)] = copy
    tensors = {access.tensor for work in passes for access in (*work.reads, *work.writes)}
    generator = np.random.default_rng(1)
    slots = []
    for _ in range(options.micro_batches):
        slots.append(
            {t: allocate_matrix(options.tokens, t.features.size, t.encoding.dtype) for t in tensors}
        )
        slots[-1][operator.inputs[1]][:] = draw_gates(config, options, generator)
    calls = []
    for work in passes:
        name = f"{work.phase.name.lower()} {work.cost.kind}"
        flops = work.cost.flops * (work.cost.kind != "rowwise")
        reads = [(context, *(slot[read.tensor] for read in work.reads)) for slot in slots]
        accumulators = [sums[shard.parameter] for shard in work.accumulators]
        if work.run_many:
            calls.append((name, flops * len(slots), partial(work.run_many, reads, *accumulators)))
            continue
        for slot, arguments in zip(slots, reads, strict=True):
            arrays = [weights[shard.parameter] for shard in work.weights]
            arrays += [slot[write.tensor] for write in work.writes]
            calls.append((name, flops, partial(work.run, *arguments, *arrays, *accumulators)))
    return calls


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path, help="the config.json of a qwen3_moe or olmoe model")
    parser.add_argument("--precision", type=Precision, default=Precision.BFLOAT16)
    parser.add_argument("--tokens", type=int, default=2048, help="per micro-batch")
    parser.add_argument("--sample-tokens", type=int, default=2048)
    parser.add_argument("--micro-batches", type=int, default=1, help="per weight gradient")
    parser.add_argument("--skew", type=float, default=1.6)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    pool.start_threads(len(cores), cores)
    calls = list_calls(json.loads(options.model.read_text()), options)
    seconds = defaultdict(lambda: np.zeros(options.rounds + 1))
    flops = defaultdict(float)
    for index in range(options.rounds + 1):
        for name, call_flops, call in calls:
            start = time.perf_counter()
            call()
            seconds[name][index] += time.perf_counter() - start
            flops[name] += call_flops * (index == 0)
    peak_flops = 1e9 * peak.measure_fma_peak(0.2)
    factor = 1e6 * len(cores) / (options.tokens * options.micro_batches)
    medians = {name: statistics.median(times[1:]) for name, times in seconds.items()}
    for name, median in medians.items():
        share = f", {flops[name] / median / peak_flops:.0%} of peak" if flops[name] else ""
        print(f"{factor * median:7.1f} {name}{share}")
    core_gflops = peak_flops / len(cores) / 1e9
    print(
        f"{factor * sum(medians.values()):7.1f} in all; FMA peak {core_gflops:.0f} GFLOP/s a core"
    )


if __name__ == "__main__":
    main()
