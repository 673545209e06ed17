"""Time the three matrix products of each linear layer of a model against the FMA peak.

Weights and accumulators rotate through a buffer much larger than the caches, as in training.
Run it on idle cores: `taskset -c 0-7 python benchmarks/matmul.py --threads 1 8`.
"""

import argparse
import itertools
import os
import statistics
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from soapstone.kernels.int8.layout import GradientRounding
from soapstone.kernels.int8.products import accumulate_int8, multiply_int8
from soapstone.kernels.matmul.products import accumulate_product, multiply
from soapstone.kernels.peak import measure_fma_peak
from soapstone.kernels.threadpool import pool
from soapstone.spec.precision import Precision

COLD_BYTES = 2**31
BLOCK_LENGTH = 512


class Layer(NamedTuple):
    """A linear layer, the longest leaves of its two dimensions, and its count in the model."""

    name: str
    input_features: int
    output_features: int
    input_leaf: int
    output_leaf: int
    count: int


def list_layers(
    hidden: int, key: int, inner: int, vocabulary: int, depth: int, head_size: int = 64
) -> list[Layer]:
    """Return the linear layers of a Llama model. The last one is the head."""
    return [
        Layer("query", hidden, hidden, BLOCK_LENGTH, head_size, depth),
        Layer("key, value", hidden, key, BLOCK_LENGTH, head_size, 2 * depth),
        Layer("attention output", hidden, hidden, head_size, BLOCK_LENGTH, depth),
        Layer("gate, up", hidden, inner, BLOCK_LENGTH, BLOCK_LENGTH, 2 * depth),
        Layer("down", inner, hidden, BLOCK_LENGTH, BLOCK_LENGTH, depth),
        Layer("head", hidden, vocabulary, BLOCK_LENGTH, BLOCK_LENGTH, 1),
    ]


MODELS = {
    "135m": list_layers(576, 192, 1536, 49152, 30),
    "1b": list_layers(2048, 256, 5632, 32000, 22),
    "30b": list_layers(6656, 6656, 17920, 32000, 56, 128),
}


def build_tree(length: int, leaf_length: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the boundaries and merge counts of `length` halved at multiples of 64."""
    if length <= leaf_length:
        return np.array([0, length]), np.array([0])
    middle = length // 128 * 64
    low, low_merges = build_tree(middle, leaf_length)
    high, high_merges = build_tree(length - middle, leaf_length)
    high_merges[-1] += 1
    return np.concatenate([low, high[1:] + middle]), np.concatenate([low_merges, high_merges])


def create_values(count: int) -> np.ndarray:
    """Return random float32 values on huge pages."""
    values = pool.allocate_huge_pages(4 * count).view(np.float32)
    pattern = np.random.default_rng(0).standard_normal(2**20, np.float32)
    for start in range(0, count, len(pattern)):
        values[start : start + len(pattern)] = pattern[: count - start]
    return values


def narrow_values(values: np.ndarray) -> np.ndarray:
    """Return the upper halves of float32 `values`, on huge pages."""
    halves = pool.allocate_huge_pages(2 * len(values)).view(np.uint16)
    halves[:] = values.view(np.uint16)[1::2]
    return halves


def rotate_matrices(memory: np.ndarray, shape: tuple[int, int]) -> Iterator[np.ndarray]:
    """Cycle through the disjoint matrices that fit in `memory`."""
    size = shape[0] * shape[1]
    return itertools.cycle(memory[: len(memory) // size * size].reshape(-1, *shape))


def create_int8_products(
    layer: Layer, row_count: int, memory: list[np.ndarray]
) -> list[Callable[[], object]]:
    """Return the products of `create_products` in int8, with operands stored as bfloat16."""
    shape = layer.output_features, layer.input_features
    weights = rotate_matrices(memory[0], shape)
    accumulators = rotate_matrices(memory[1].view(np.int32), shape)
    outputs, inputs, new_outputs, new_inputs = (
        narrow_values(create_values(row_count * width)).reshape(row_count, width)
        for width in shape * 2
    )
    input_tree = build_tree(layer.input_features, layer.input_leaf)
    output_tree = build_tree(layer.output_features, layer.output_leaf)
    blocks = np.array([*range(0, row_count, BLOCK_LENGTH), row_count])
    multipliers = np.ones(layer.output_features, np.float32)
    rounding = GradientRounding(multipliers, 1.0, blocks[:-1], 0, 0, 2**16, 2.0**50)
    return [
        lambda: multiply_int8(
            new_outputs,
            inputs,
            next(weights),
            *input_tree,
            transpose_right=True,
            wide_rows=blocks[:-1],
        ),
        lambda: multiply_int8(
            new_inputs, outputs, next(weights), *output_tree, transpose_right=False
        ),
        lambda: accumulate_int8(next(accumulators), outputs, inputs, blocks, rounding),
    ]


def create_products(
    layer: Layer, row_count: int, memory: list[np.ndarray], precision: Precision
) -> list[Callable[[], object]]:
    """Return the forward, input-gradient and weight-gradient products of `layer`."""
    if precision == Precision.INT8:
        return create_int8_products(layer, row_count, memory)
    shape = layer.output_features, layer.input_features
    weights = rotate_matrices(memory[0], shape)
    accumulators = rotate_matrices(memory[1].view(np.int64), shape)
    outputs, inputs, new_outputs, new_inputs = (
        create_values(row_count * width).reshape(row_count, width) for width in shape * 2
    )
    input_tree = build_tree(layer.input_features, layer.input_leaf)
    output_tree = build_tree(layer.output_features, layer.output_leaf)
    blocks = np.array([*range(0, row_count, BLOCK_LENGTH), row_count])
    return [
        lambda: multiply(
            new_outputs,
            inputs,
            next(weights),
            *input_tree,
            transpose_right=True,
            precision=precision,
        ),
        lambda: multiply(
            new_inputs,
            outputs,
            next(weights),
            *output_tree,
            transpose_right=False,
            precision=precision,
        ),
        lambda: accumulate_product(
            next(accumulators), outputs, inputs, blocks, 2.0**50, precision=precision
        ),
    ]


def measure_product(
    product: Callable[[], object], flop_count: int, options: argparse.Namespace
) -> tuple[float, float]:
    """Return the median share of the peak, and the median peak in GFLOP/s.

    The product and the peak alternate, because the clock rate of a shared machine drifts.
    """
    shares = []
    peaks = []
    deadline = time.perf_counter() + options.seconds
    while len(shares) < 3 or time.perf_counter() < deadline:
        peaks.append(measure_fma_peak(0.002, precision=options.precision))
        call_count = 0
        start = time.perf_counter()
        while (seconds := time.perf_counter() - start) < 0.005:
            product()
            call_count += 1
        shares.append(call_count * flop_count / seconds / 1e9 / peaks[-1])
    return statistics.median(shares), statistics.median(peaks)


def report_model(
    model: str, row_count: int, memory: list[np.ndarray], options: argparse.Namespace
) -> None:
    """Print each product's share of the peak, and the share of a whole training step's products."""
    total_flops = 0
    total_cost = np.zeros(3)
    peaks = []
    for layer in MODELS[model]:
        flop_count = 2 * row_count * layer.input_features * layer.output_features
        products = create_products(layer, row_count, memory, options.precision)
        results = np.array([measure_product(product, flop_count, options) for product in products])
        total_flops += layer.count * flop_count
        total_cost += layer.count * flop_count / results[:, 0]
        peaks += list(results[:, 1])
        if options.layers:
            print(f"  {layer.name:18}", *(f"{share:7.1%}" for share in results[:, 0]))
    forward, input_gradient, weight_gradient = total_flops / total_cost
    print(
        f"{model:>4}, {row_count:4} rows, {pool.get_thread_count():2} threads,",
        f"peak {statistics.median(peaks):4.0f} GFLOP/s: forward {forward:.1%},",
        f"input gradient {input_gradient:.1%}, weight gradient {weight_gradient:.1%},",
        f"all {3 * total_flops / total_cost.sum():.1%}",
    )


def main() -> None:
    """Parse the command line and print one line for each model, row count and thread count."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--threads", type=int, nargs="+", default=[1, len(os.sched_getaffinity(0))])
    parser.add_argument("--rows", type=int, nargs="+", default=[512, 2048])
    parser.add_argument("--models", nargs="+", choices=MODELS, default=["135m", "1b"])
    parser.add_argument("--seconds", type=float, default=0.1, help="minimum time per product")
    parser.add_argument("--precision", type=Precision, choices=list(Precision), default="fp32")
    parser.add_argument("--layers", action="store_true", help="print every layer too")
    options = parser.parse_args()
    memory = [create_values(COLD_BYTES // 4) for _ in range(2)]
    if options.precision == Precision.INT8:
        memory[0] = narrow_values(memory[0])
    for thread_count in options.threads:
        pool.start_threads(thread_count, sorted(os.sched_getaffinity(0)))
        for model, row_count in itertools.product(options.models, options.rows):
            report_model(model, row_count, memory, options)


if __name__ == "__main__":
    main()
