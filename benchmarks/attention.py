"""Time attention and the loss's row passes: `python benchmarks/attention.py --threads 4`.

Attention's FLOPs count only unmasked query-key pairs: 2 products forward and 5 backward.
"""

import argparse
import os
import statistics
import time
from collections.abc import Callable
from functools import partial

import numpy as np

from soapstone.graph.batch import MicroBatch, PassContext, Sample
from soapstone.graph.dimension import build_dimension, build_head_dimension
from soapstone.graph.operator import Matrix, Operator
from soapstone.graph.operators.attention import Attention
from soapstone.graph.operators.cross_entropy import LinearCrossEntropy
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.kernels.peak import measure_fma_peak
from soapstone.kernels.threadpool import pool
from soapstone.spec.mode import Mode
from soapstone.spec.precision import Precision

# Name: (sample lengths, groups, heads per group, head size, sliding window, dropout).
ATTENTION_SHAPES = {
    "135M, 2048": ([2048], 3, 3, 64, None, 0.0),
    "135M, 4 x 512": ([512] * 4, 3, 3, 64, None, 0.0),
    "135M, documents": ([1310, 47, 402, 9, 1825, 215, 288], 3, 3, 64, None, 0.0),
    "1.1B, 2048": ([2048], 4, 8, 64, None, 0.0),
    "7B, 2048": ([2048], 8, 4, 128, None, 0.0),
    "one group, 16384": ([16384], 1, 2, 128, None, 0.0),
    "window 1024, 8192": ([8192], 2, 4, 128, 1024, 0.0),
    "GPT-2, 2 x 1024, dropout": ([1024] * 2, 12, 1, 64, None, 0.1),
}
LOSS_SHAPES = ((49152, 576), (32000, 2048), (151936, 896))


def allocate_matrix(row_count: int, column_count: int) -> Matrix:
    """Return random values in huge pages, as in a worker's arena."""
    matrix = pool.allocate_huge_pages(4 * row_count * column_count).view(np.float32)
    np.random.default_rng(row_count + column_count).standard_normal(out=matrix, dtype=np.float32)
    return matrix.reshape(row_count, column_count)


def bind_passes(operator: Operator, lengths: list[int]) -> list[Callable[[], None]]:
    """Return the passes of the whole operator, bound to generated arrays."""
    batch = MicroBatch(
        [Sample(0, i, np.arange(length + 1)) for i, length in enumerate(lengths)], 256
    )
    passes = operator.list_passes(operator.get_whole_shard(batch.row_count))
    tensors = {access.tensor for work in passes for access in work.reads + work.writes}
    arrays = {tensor: allocate_matrix(batch.row_count, tensor.features.size) for tensor in tensors}
    weights = [allocate_matrix(*p.region[1::2]) for p in operator.parameters]
    for weight in weights:
        weight *= 0.02
    sums = [pool.allocate_huge_pages(8 * w.size).view(np.int64).reshape(w.shape) for w in weights]
    return [
        partial(
            work.run,
            PassContext(batch, 0, Mode.TRAINING, 2.0**55),
            *(arrays[read.tensor] for read in work.reads),
            *weights[: len(work.weights)],
            *(arrays[write.tensor] for write in work.writes),
            *sums[: len(work.accumulators)],
        )
        for work in passes
    ]


def measure_seconds(passes: list[Callable[[], None]], repeat_count: int) -> list[float]:
    """Return the median time of each pass, after one untimed run."""
    timings: list[list[float]] = [[] for _ in passes]
    for _ in range(repeat_count + 1):
        for run, seconds in zip(passes, timings, strict=True):
            start = time.perf_counter()
            run()
            seconds.append(time.perf_counter() - start)
    return [statistics.median(seconds[1:]) for seconds in timings]


def report_attention(repeat_count: int, precision: Precision) -> None:
    """Print the rate of each direction for each shape, and its share of the float32 peak."""
    for name, (lengths, groups, heads, size, window, dropout) in ATTENTION_SHAPES.items():
        query = Tensor("query", build_head_dimension("query", groups, heads, size))
        keys = build_head_dimension("key", groups, 1, size)
        operator = Attention(
            name,
            *(query, Tensor("key", keys), Tensor("value", keys)),
            head_size=size,
            sliding_window=window,
            dropout=dropout,
            scale=size**-0.5,
            mean_sample_tokens=lengths[0],
            precision=precision,
            is_compensated=precision == Precision.INT8,
        )
        peaks: list[float] = []
        passes = [*bind_passes(operator, lengths), partial(record_peak, peaks)]
        forward, deltas, gradients, _ = measure_seconds(passes, repeat_count)
        pair_count = sum(np.minimum(np.arange(n) + 1, window or n).sum() for n in lengths)
        gflop = 2e-9 * pair_count * query.features.size
        peak = statistics.median(peaks)
        rates = 2 * gflop / forward, 5 * gflop / (deltas + gradients)
        forward_text, backward_text = (f"{rate:5.0f} GFLOP/s ({rate / peak:.0%})" for rate in rates)
        print(f"{name:26} forward {forward_text}, backward {backward_text}, FMA peak {peak:.0f}")


def record_peak(peaks: list[float]) -> None:
    """Append the present FMA peak, which varies on a shared machine."""
    peaks.append(measure_fma_peak(0.02))


def report_loss(repeat_count: int, tile_tokens: int | None) -> None:
    """Print the time of the three products and of the row passes for one tile of tokens."""
    for vocabulary_size, hidden_size in LOSS_SHAPES:
        source = Tensor("source", build_dimension("hidden", hidden_size, 256))
        vocabulary = build_dimension("vocabulary", vocabulary_size, 256)
        weight = Parameter("weight", vocabulary, source.features, 0.0, 0.02)
        operator = LinearCrossEntropy(
            "loss", source, weight, token_block=256, precision=Precision.FLOAT32
        )
        row_count = tile_tokens or operator.tile_tokens or 0
        seconds = measure_seconds(bind_passes(operator, [row_count]), repeat_count)
        row_seconds = sum(seconds[1:-2])
        logit_count = row_count * vocabulary_size
        gflops = 6e-9 * logit_count * hidden_size / sum(seconds) / pool.get_thread_count()
        print(
            f"loss {row_count} x {vocabulary_size} x {hidden_size}: {1e3 * sum(seconds):.1f} ms, "
            f"{gflops:.0f} GFLOP/s per thread; row passes {1e3 * row_seconds:.1f} ms, "
            f"{8e-9 * logit_count / row_seconds:.0f} GB/s for one read and one write"
        )


def main() -> None:
    """Run the benchmarks that the command line selects."""
    cores = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--threads", type=int, default=len(cores))
    parser.add_argument("--repeats", type=int, default=7)
    parser.add_argument("--only", choices=["attention", "loss"])
    parser.add_argument("--tile-tokens", type=int, help="tokens per tile of the loss")
    parser.add_argument(
        "--precision", type=Precision, choices=list(Precision), default="fp32", help="for attention"
    )
    arguments = parser.parse_args()
    pool.start_threads(arguments.threads, cores)
    os.sched_setaffinity(0, cores[:1])
    if arguments.only != "loss":
        report_attention(arguments.repeats, arguments.precision)
    if arguments.only != "attention":
        report_loss(arguments.repeats, arguments.tile_tokens)


if __name__ == "__main__":
    main()
