"""Times each kernel between a gradient's accumulator and its stored link, on cold memory.

    python -m benchmarks.owner_path --threads 4 [--dithered]

Kernels that run on one thread in a worker are timed on one thread. The bound of each is the time
that an in-place scaling on as many threads takes for the same amount of memory.
"""

import argparse
import statistics
import time
from collections import defaultdict
from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels.checksums import compute_checksum
from soapstone.kernels.constants import get_max_packed_bytes
from soapstone.kernels.integers import add_packed_integers, pack_integers
from soapstone.kernels.rowwise.adamw import Coefficients, apply_adamw, convert_fixed_point
from soapstone.kernels.rowwise.elementwise import scale_matrix
from soapstone.kernels.rowwise.narrowing import convert_matrix
from soapstone.kernels.threadpool import pool
from soapstone.kernels.threadpool.launch_stream import LaunchStream
from soapstone.optimizer.state import hash_chunk

SHAPE = (118, 2048)
"""A chunk of the 1.1B model."""

SIZE = SHAPE[0] * SHAPE[1]
COEFFICIENTS = Coefficients(1.0, 0.9, 0.1, 0.95, 0.05, 0.999, 1e-3, 1.0, 1e-8)


class Stage(NamedTuple):
    """`run(chunk index)` touches `element_bytes` of cold memory for each element."""

    name: str
    element_bytes: int
    is_serial: bool
    run: Any


def allocate_chunks(count, dtype, array_count=1):
    memory = pool.allocate_huge_pages(count * array_count * SIZE * np.dtype(dtype).itemsize)
    memory.fill(0)
    return memory.view(dtype).reshape(count, array_count, SIZE)


def list_stages(chunk_count, is_dithered):
    dtype = np.dtype(np.int32 if is_dithered else np.int64)
    sums = allocate_chunks(chunk_count, dtype).reshape(chunk_count, *SHAPE)
    arrays = allocate_chunks(chunk_count, np.float32, 4)
    integers = np.random.default_rng(0).standard_t(4, SHAPE) * (90 if is_dithered else 2e7)
    buffer = np.empty(get_max_packed_bytes(*SHAPE), np.uint8)
    packed = buffer[: pack_integers(buffer, integers.astype(dtype))].copy()
    halves = np.empty(SHAPE, np.uint16)
    options = {}
    log_stages = []

    def convert_sums(index):
        convert_fixed_point(arrays[index, 3], sums[index].ravel(), 1e-12)

    if is_dithered:
        from soapstone.kernels.rowwise.dithered_sums import convert_dithered_sums
        from soapstone.storage.packed_gradient import count_link_bytes, encode_link

        options["row_codes"] = np.zeros(SHAPE[0], np.uint16)
        grid = options["row_codes"], np.full(256, 2.0**-26, np.float32), 1, 0, np.zeros(2, np.int64)
        link_bytes = {}

        def convert_sums(index):
            convert_dithered_sums(arrays[index, 3], sums[index].ravel(), *grid)

        log_stages = [
            Stage(
                "log size",
                4,
                True,
                lambda i: link_bytes.update({i: count_link_bytes(arrays[i, 3])}),
            ),
            Stage("log packing", 4, True, lambda i: list(encode_link(arrays[i, 3], link_bytes[i]))),
        ]

    def scale_arrays(index):
        scale_matrix(arrays[index].reshape(-1, SHAPE[1]), arrays[index].reshape(-1, SHAPE[1]), 1.0)

    def update_chunk(index, is_dry_run=False):
        apply_adamw(*arrays[index], COEFFICIENTS, is_dry_run=is_dry_run, **options)

    return [
        Stage("bound", 16, False, scale_arrays),
        Stage("serial bound", 16, True, scale_arrays),
        Stage(
            "unpack and add",
            dtype.itemsize,
            True,
            lambda i: add_packed_integers(sums[i], packed),
        ),
        Stage("pack", dtype.itemsize, True, lambda i: pack_integers(buffer, sums[i])),
        Stage(
            "unpack and add",
            dtype.itemsize,
            True,
            lambda i: add_packed_integers(sums[i], packed),
        ),
        Stage("convert", dtype.itemsize + 4, False, convert_sums),
        Stage("AdamW, dry run", 16, False, lambda i: update_chunk(i, is_dry_run=True)),
        Stage("AdamW", 16, False, update_chunk),
        Stage("narrow", 4, True, lambda i: convert_matrix(halves, arrays[i, 0].reshape(SHAPE))),
        Stage("digest", 12, True, lambda i: hash_chunk(i, 1, arrays[i, :3])),
        Stage("verify", 16, True, lambda i: list(map(compute_checksum, arrays[i]))),
        *log_stages,
    ]


def time_stage(stage, chunk_count):
    """Return the nanoseconds for each element."""
    stream = LaunchStream()
    start_time = time.perf_counter()
    for index in range(chunk_count):
        with pool.use_calling_thread() if stage.is_serial else stream.capture_launches():
            stage.run(index)
    stream.finish_launches()
    return (time.perf_counter() - start_time) * 1e9 / (chunk_count * SIZE)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--chunks", type=int, default=200)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--dithered", action="store_true")
    arguments = parser.parse_args()
    pool.start_threads(arguments.threads)
    stages = list_stages(arguments.chunks, arguments.dithered)
    samples = defaultdict(list)
    for _ in range(arguments.rounds + 1):
        for stage in stages:
            samples[stage.name].append(time_stage(stage, arguments.chunks))
    medians = {name: statistics.median(values[1:]) for name, values in samples.items()}
    for name, element_bytes, is_serial, _ in {stage.name: stage for stage in stages}.values():
        bound = medians["serial bound" if is_serial else "bound"] * element_bytes / 16
        print(
            f"{name:16} {1 if is_serial else arguments.threads} threads {medians[name]:6.3f} ns"
            f" {element_bytes / medians[name]:6.1f} GB/s {bound / medians[name]:5.0%} of the bound"
        )


if __name__ == "__main__":
    main()
