"""Time the kernels that compute checksums against those of a checkout without them.

    taskset -c 0 python -m benchmarks.fused_checksums OTHER_CHECKOUT/src

The differences are smaller than a machine's drift. So one process for each version makes single
calls in turn, on the 1.1B model's largest layer matrix, and this prints the ratios of the pairs.
"""

import argparse
import multiprocessing
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path

import numpy as np

from soapstone.spec.precision import Precision

SHAPE = (5632, 2048)
TOKEN_COUNT = 512
KERNEL_NAMES = ("fp32 accumulation", "bf16 accumulation", "bf16 product", "conversion", "AdamW")


@cache
def build_calls() -> dict:
    """Return a function for each of `KERNEL_NAMES`, whose arrays exceed the caches."""
    from soapstone.kernels.matmul.products import accumulate_product, multiply
    from soapstone.kernels.rowwise.adamw import Coefficients, apply_adamw
    from soapstone.kernels.threadpool.pool import allocate_huge_pages
    from soapstone.optimizer.adamw import convert_gradients

    def allocate_array(shape, dtype=np.float32):
        values = np.random.default_rng(0).random(shape, np.float32).astype(dtype)
        array = allocate_huge_pages(values.nbytes).view(dtype).reshape(shape)
        array[:] = values
        return array

    left, right = (allocate_array((TOKEN_COUNT, size)) for size in SHAPE)
    sums = allocate_array(SHAPE, np.int64)
    state = allocate_array((4, sums.size))
    accumulate = partial(accumulate_product, sums, left, right, np.array([0, TOKEN_COUNT]), 2.0**50)
    tree = np.arange(0, SHAPE[1] + 1, 512), np.array([0, 1, 0, 2])
    operands = allocate_array(left.shape), right, allocate_array(SHAPE)
    calls = [
        accumulate,
        partial(accumulate, precision=Precision.BFLOAT16),
        partial(multiply, *operands, *tree, transpose_right=True, precision=Precision.BFLOAT16),
        partial(convert_gradients, [(allocate_array(sums.size), sums.reshape(-1))], 1),
        partial(apply_adamw, *state, Coefficients(1, 0.9, 0.1, 0.95, 0.05, 0.99, 1e-3, 1, 1e-8)),
    ]
    return dict(zip(KERNEL_NAMES, calls, strict=True))


def prepend_source_directory(directory: Path) -> None:
    sys.path.insert(0, str(directory))


def time_kernel(name: str) -> float:
    """Return the nanoseconds of one call for each parameter."""
    call = build_calls()[name]
    start_time = time.perf_counter_ns()
    call()
    return (time.perf_counter_ns() - start_time) / np.prod(SHAPE)


def main() -> None:
    """Print each kernel's median times, and the median ratio with its 95% bootstrap interval."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("other_source", type=Path)
    parser.add_argument("--pairs", type=int, default=300)
    options = parser.parse_args()
    context = multiprocessing.get_context("spawn")
    processes = [
        ProcessPoolExecutor(1, context, prepend_source_directory, (directory,))
        for directory in (options.other_source, Path(__file__).parent.parent / "src")
    ]
    for name in KERNEL_NAMES:
        times = np.zeros((2, options.pairs))
        for pair in range(options.pairs):
            for version in (pair % 2, 1 - pair % 2):
                times[version, pair] = processes[version].submit(time_kernel, name).result()
        ratios = times[1] / times[0]
        medians = np.median(np.random.default_rng(0).choice(ratios, (1000, len(ratios))), axis=1)
        low, high = np.percentile(medians, [2.5, 97.5])
        print(
            f"{name}: {np.median(times[0]):.3f} to {np.median(times[1]):.3f} ns a parameter,",
            f"ratio {np.median(ratios):.3f} ({low:.3f} to {high:.3f})",
        )


if __name__ == "__main__":
    main()
