"""Time and CPU per byte of storing one owner's state in two store processes, and of reading it.

python benchmarks/chunk_store.py DIRECTORY
"""

import multiprocessing
import statistics
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from soapstone.optimizer.state import ChunkState
from soapstone.protocol.checkpoint import (
    CheckpointMetadata,
    ChunkShard,
    HistoryRow,
    StateKey,
    StateLocation,
)
from soapstone.protocol.messages import Fence, Retain
from soapstone.spec.metrics import StepMetrics
from soapstone.storage.client import StateReader
from soapstone.storage.server import StoreServer
from soapstone.storage.store import ChunkStore
from soapstone.storage.writer import StateWriter
from soapstone.transport.address import get_listener_address, open_listener

JOB_ID = "benchmark"
SECRET = "secret"
# Chunk count, elements in a chunk, steps. The last is a node's share of 1.1B parameters on 8.
CASES = [(16, 2048, 300), (64, 1 << 16, 30), (512, 1 << 18, 5)]


def serve_store(directory, pipe):
    """Apply each Retain from `pipe`, and answer with this process's CPU seconds."""
    store = ChunkStore(directory, directory.name, 60, print)
    store.apply_fence(Fence(job_id=JOB_ID, generation=1))
    listener = open_listener("127.0.0.1")
    StoreServer(store, listener, SECRET)
    pipe.send(get_listener_address(listener))
    for retain in iter(pipe.recv, None):
        store.apply_retain(retain)
        pipe.send(time.process_time())


def retain_step(pipes, step):
    row = HistoryRow(
        metrics=StepMetrics(step, 0, 0, 0, 0),
        digest="",
        generation=1,
        node_count=2,
        committed_at=0,
        step_seconds=0,
    )
    confirmed = CheckpointMetadata(key=StateKey(step, 1), chunk_count=0, job_hash="", row=row)
    for pipe in pipes:
        pipe.send(Retain(job_id=JOB_ID, generation=1, confirmed=confirmed))
    return sum(pipe.recv() for pipe in pipes)


def measure_case(pipes, holders, chunk_count, element_count, steps):
    memory = np.random.default_rng(0).random((chunk_count, 3, element_count), np.float32)
    states = {number: ChunkState(*arrays) for number, arrays in enumerate(memory)}
    writer = StateWriter(JOB_ID, states, holders, SECRET)
    write_seconds = []
    retain_seconds = []
    store_start = retain_step(pipes, steps[0] - 1)
    owner_start = time.process_time()
    for step in steps:
        start = time.perf_counter()
        digest, _ = writer.write_state(StateKey(step, 1), {})
        write_seconds.append(time.perf_counter() - start)
        store_stop = retain_step(pipes, step)
        retain_seconds.append(time.perf_counter() - start - write_seconds[-1])
    written_gb = 2 * len(steps) * memory.nbytes / 1e9
    owner_seconds = time.process_time() - owner_start
    median = statistics.median(write_seconds)
    shards = (ChunkShard(((0, chunk_count),), tuple(holders)),)
    location = StateLocation(job_id=JOB_ID, key=StateKey(step, 1), shards=shards, stores=holders)
    start = time.perf_counter()
    with StateReader(location, SECRET) as reader:
        reader.read_states(states)
    read_seconds = time.perf_counter() - start
    assert reader.compute_digest() == digest
    print(
        f"{memory.nbytes / 1e6:7.1f} MB: write {median * 1e3:.2f} ms"
        f" (worst {max(write_seconds) * 1e3:.2f}), {2 * memory.nbytes / median / 1e9:.2f} GB/s"
        f" to disk; CPU s/GB written: owner {owner_seconds / written_gb:.3f},"
        f" store {(store_stop - store_start) / written_gb:.3f};"
        f" retain {statistics.median(retain_seconds) * 1e3:.2f} ms;"
        f" read {memory.nbytes / read_seconds / 1e9:.2f} GB/s"
    )


def main():
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory:
        pipes = []
        holders = {}
        first_step = 1
        for name in ("first", "second"):
            pipe, child_pipe = multiprocessing.Pipe()
            arguments = (Path(directory, name), child_pipe)
            multiprocessing.Process(target=serve_store, args=arguments, daemon=True).start()
            pipes.append(pipe)
            holders[name] = pipe.recv()
        for chunk_count, element_count, step_count in CASES:
            steps = range(first_step, first_step + step_count)
            measure_case(pipes, holders, chunk_count, element_count, steps)
            first_step += step_count


if __name__ == "__main__":
    main()
