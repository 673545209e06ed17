"""Measure a node's stand-alone rate: its tokens/s without traffic, optimizer or commit.

cluster_efficiency.py runs one such process on the CPUs of each node. The engine trains
`--layer-count` layers and the same fraction of the head's vocabulary, so the whole model is a
multiple of that work, and a node of any size has the memory for it.

The process prints an empty line when it is warm, and starts to measure after a line on standard
input. It prints a JSON list of tokens/s, by rising micro-batch size, and then computes until it is
ended, so that slower nodes are measured under the same load.
"""

import argparse
import gc
import json
import os
import select
import sys
import tempfile
import time
from collections.abc import Generator, Iterator
from contextlib import closing
from pathlib import Path

from benchmarks.step import create_engine, create_job, start_pool

MICRO_BATCH_TOKENS = (512, 1024, 2048)
THREADS_PER_SIZE_FACTOR = 4
"""A node with k times these threads tries k times those sizes, as the planner would."""

STEP_TOKENS = 4096
SPARSE_STEP_TOKENS = 65536
SPARSE_SLOT_COUNT = 8
"""Experts need long steps to repay their weights' quantization, and slots to gather gradients."""

MAX_STEP_COUNT = 400
THREAD_EXIT_SECONDS = 1.0
"""The threads of a closed engine refer to its arena until they exit."""

VOCABULARY_ALIGNMENT = 64
EXPERT_COUNT_KEYS = ("num_experts", "num_local_experts")


def write_reduced_config(options: argparse.Namespace, path: Path) -> float:
    """Write the reduced model's config to `path`, and return the whole model's work over its."""
    config = json.loads(options.config.read_text())
    factor = max(1.0, config["num_hidden_layers"] / options.layer_count)
    block_count = max(1, round(config["vocab_size"] / factor / VOCABULARY_ALIGNMENT))
    config = {key: value for key, value in config.items() if not key.endswith("_token_id")}
    config["num_hidden_layers"] = round(config["num_hidden_layers"] / factor)
    config["vocab_size"] = block_count * VOCABULARY_ALIGNMENT
    path.write_text(json.dumps(config))
    return factor


def iterate_token_seconds(options: argparse.Namespace, path: Path, tokens: int) -> Iterator[float]:
    """Yield the time of the tasks for each token, step after step, in micro-batches of `tokens`."""
    is_sparse = not json.loads(path.read_text()).keys().isdisjoint(EXPERT_COUNT_KEYS)
    settings = argparse.Namespace(
        model=path,
        layers=None,
        vocabulary_size=None,
        slots=SPARSE_SLOT_COUNT if is_sparse else 1,
        sequence_length=options.sequence_length,
        precision=options.precision,
        tokens=tokens,
        micro_batches=max(1, (SPARSE_STEP_TOKENS if is_sparse else STEP_TOKENS) // tokens),
        steps=MAX_STEP_COUNT,
    )
    job = create_job(settings, path.with_name("tokens.bin"))
    while True:
        with closing(create_engine(job, settings)) as engine:
            for step in range(1, MAX_STEP_COUNT):
                engine.run_step(step)
                yield engine.work.busy_seconds / (settings.micro_batches * tokens)


def measure_rate(steps: Iterator[float], seconds: float) -> float:
    """Return the tokens/s of those `steps` that begin within `seconds`."""
    deadline = time.monotonic() + seconds
    samples = [next(steps)]
    while time.monotonic() < deadline:
        samples.append(next(steps))
    return len(samples) / sum(samples)


def release_engine(steps: Generator) -> None:
    """Close the engine of `steps` and free its arena, because a one-core node cannot hold two."""
    steps.close()
    time.sleep(THREAD_EXIT_SECONDS)
    gc.collect()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path)
    parser.add_argument("--sequence-length", type=int, default=512)
    parser.add_argument("--precision", default="fp32")
    parser.add_argument("--layer-count", type=int, default=2)
    parser.add_argument("--seconds", type=float, default=5.0, help="for each micro-batch size")
    parser.add_argument("--directory", type=Path, help="for temporary files")
    options = parser.parse_args()
    length = options.sequence_length
    size_factor = max(1, len(os.sched_getaffinity(0)) // THREADS_PER_SIZE_FACTOR)
    sizes = [length * max(1, size_factor * tokens // length) for tokens in MICRO_BATCH_TOKENS]
    start_pool()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        path = Path(directory, "config.json")
        factor = write_reduced_config(options, path)
        steps = iterate_token_seconds(options, path, sizes[0])
        next(steps)
        print(flush=True)
        sys.stdin.readline()
        rates = []
        for tokens in sizes:
            if rates:
                release_engine(steps)
                steps = iterate_token_seconds(options, path, tokens)
            rates.append(measure_rate(steps, options.seconds) / factor)
        print(json.dumps(rates), flush=True)
        while not select.select([sys.stdin], [], [], 0)[0]:
            next(steps)


if __name__ == "__main__":
    main()
