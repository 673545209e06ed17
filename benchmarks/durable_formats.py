"""Full state against the redo log: one owner stores real AdamW steps in two store processes.

    python -m benchmarks.durable_formats --directory DIR

Formats alternate. Each run stores a full snapshot and then `--steps` steps, of which only those
after the first `interval` are timed, and reads the last one back from one store.
"""

import argparse
import json
import multiprocessing
import statistics
import tempfile
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil

from benchmarks.chunk_store import JOB_ID, SECRET, retain_step, serve_store
from soapstone.kernels.rowwise.adamw import Coefficients, apply_adamw
from soapstone.kernels.threadpool import pool
from soapstone.optimizer.state import ChunkState
from soapstone.protocol.checkpoint import ChunkShard, StateKey, StateLocation
from soapstone.spec.job import Checkpoint
from soapstone.storage.client import StateReader
from soapstone.storage.concurrent_writer import ConcurrentWriter
from soapstone.storage.snapshots import SnapshotSchedule
from soapstone.storage.writer import AppliedGradient, StateWriter

CHUNK_ELEMENTS = 1 << 18
COEFFICIENTS = Coefficients(1.0, 0.9, 0.1, 0.95, 0.05, 0.99997, 3e-4, 1.0, 1e-8)
ENDLESS_JOB = SimpleNamespace(start_step=0, last_step=10**9, checkpoint=Checkpoint())


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--directory", type=Path, required=True)
    add("--parameters", type=int, default=135_000_000)
    add("--intervals", type=int, nargs="+", default=[1, 4, 8])
    add("--steps", type=int, default=4, help="timed steps of each run")
    add("--repeats", type=int, default=3)
    add("--threads", type=int, default=4)
    add("--streams", type=int, default=1)
    add("--packed", action="store_true", help="gradients of 10 bits, as in int8")
    return parser.parse_args()


def start_stores(stack, directory):
    """Return the pipes and the addresses of two store processes, which end with `stack`."""
    context = multiprocessing.get_context("spawn")
    pipes = []
    holders = {}
    for name in ("first", "second"):
        pipe, child_pipe = context.Pipe()
        process = context.Process(target=serve_store, args=(directory / name, child_pipe))
        process.start()
        stack.callback(process.join)
        stack.callback(pipe.send, None)
        pipes.append(pipe)
        holders[name] = pipe.recv()
    return pipes, holders


def measure_replay_seconds():
    """Return the CPU seconds of the stores' child processes."""
    replayers = [child for store in psutil.Process().children() for child in store.children()]
    return sum(sum(replayer.cpu_times()[:2]) for replayer in replayers)


def measure_run(options, interval, states, gradients, directory, stack):
    pipes, holders = start_stores(stack, directory)
    schedule = SnapshotSchedule(ENDLESS_JOB, 1, interval, dict.fromkeys(states, 1))
    create_writer = partial(StateWriter, JOB_ID, states, holders, SECRET, replaying_holder="second")
    writer = ConcurrentWriter(create_writer, states, options.streams)
    stack.callback(writer.close)
    samples = []
    peak_bytes = 0
    store_seconds = 0.0
    for step in range(1, interval + options.steps + 1):
        for number, state in states.items():
            apply_adamw(*state, gradients[number].values, COEFFICIENTS)
        logged = {number: gradients[number] for number in schedule.list_logged_chunks(step)}
        for number in schedule.list_derived_chunks(step):
            logged[number] = gradients[number]._replace(ends_chain=True)
        start = time.perf_counter()
        owner_start = time.process_time()
        digest, _ = writer.write_state(StateKey(step, 1), logged, schedule.groups)
        seconds = time.perf_counter() - start
        owner_seconds = time.process_time() - owner_start
        sizes = {path.name: path.stat().st_size for path in directory.glob("first/**/*.segment")}
        peak_bytes = max(peak_bytes, sum(sizes.values()))
        store_start = store_seconds
        store_seconds = retain_step(pipes, step) + measure_replay_seconds()
        written_gb = sum(size for name, size in sizes.items() if name.startswith(f"{step}-")) / 1e9
        cpu_seconds = owner_seconds, store_seconds - store_start
        samples.append((seconds, *cpu_seconds, written_gb, writer.sent_bytes / 1e9))
    shards = (ChunkShard(((0, len(states)),), ("first",)),)
    location = StateLocation(job_id=JOB_ID, key=StateKey(step, 1), shards=shards, stores=holders)
    start = time.perf_counter()
    with StateReader(location, SECRET) as reader:
        reader.read_states(states)
    read_seconds = time.perf_counter() - start
    assert reader.compute_digest() == digest
    names = ("write_seconds", "owner_cpu_seconds", "stores_cpu_seconds", "written_gb_per_copy")
    medians = map(statistics.median, zip(*samples[interval:], strict=True))
    figures = dict(zip((*names, "sent_gb"), medians, strict=True))
    return figures | {"peak_gb_per_copy": peak_bytes / 1e9, "read_seconds": read_seconds}


def main() -> None:
    options = parse_arguments()
    pool.start_threads(options.threads)
    shape = (options.parameters // CHUNK_ELEMENTS, 4, CHUNK_ELEMENTS)
    memory = pool.allocate_huge_pages(4 * int(np.prod(shape))).view(np.float32).reshape(shape)
    np.random.default_rng(0).random(dtype=np.float32, out=memory)
    for index, arrays in enumerate(memory):
        if options.packed:
            np.rint(1000 * arrays[3] - 500, out=arrays[3])
        else:
            arrays[3] = np.random.default_rng(index).standard_normal(CHUNK_ELEMENTS)
    states = {number: ChunkState(*arrays[:3]) for number, arrays in enumerate(memory)}
    gradients = {n: AppliedGradient(arrays[3], COEFFICIENTS) for n, arrays in enumerate(memory)}
    for interval in options.intervals * options.repeats:
        with tempfile.TemporaryDirectory(dir=options.directory) as name, ExitStack() as stack:
            figures = measure_run(options, interval, states, gradients, Path(name), stack)
        rounded = {key: round(value, 2) for key, value in figures.items()}
        print(json.dumps({"interval": interval} | rounded), flush=True)


if __name__ == "__main__":
    main()
