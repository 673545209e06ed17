"""Chunk stores on loopback, and generated states for them."""

import time

import numpy as np

from soapstone.optimizer.state import ChunkState, format_digest, hash_chunk
from soapstone.protocol.checkpoint import Checkpoint, HistoryRow, Shard, StateLocation
from soapstone.protocol.messages import Fence, Retain
from soapstone.protocol.ranges import build_ranges, iterate_chunks
from soapstone.spec.metrics import StepMetrics
from soapstone.storage.client import StateReader
from soapstone.storage.server import StoreServer
from soapstone.storage.store import ChunkStore
from soapstone.storage.writer import StateWriter
from soapstone.transport.address import get_listener_address, open_listener

JOB_ID = "job-1"
SECRET = "secret"
TIMEOUT_SECONDS = 120


class ServedStore:
    """A store named after its directory, with a server. `losses` collects its ChunksLost."""

    def __init__(self, directory, timeout_seconds=TIMEOUT_SECONDS):
        self.directory, self.name, self.losses = directory, directory.name, []
        self.store = ChunkStore(directory, self.name, timeout_seconds, self.losses.append)
        listener = open_listener("127.0.0.1")
        self.address = get_listener_address(listener)
        self._server = StoreServer(self.store, listener, SECRET)

    def close(self):
        self._server.close()
        self.store.close()

    def apply_fence(self, generation):
        return self.store.apply_fence(Fence(job_id=JOB_ID, generation=generation))

    def get_holdings(self):
        """Return the listed chunk numbers by key, from a fence that is always stale."""
        holdings = self.apply_fence(-1).holdings
        return {holding.key: list(iterate_chunks(holding.chunks)) for holding in holdings}

    def list_files(self, pattern="*.segment"):
        return sorted((self.directory / "jobs" / JOB_ID).glob(pattern))


def generate_states(element_counts, seed=0):
    """Return random states by chunk number, for `element_counts` by chunk number."""
    generator = np.random.default_rng(seed)
    return {
        number: ChunkState(*generator.random((3, count), np.float32))
        for number, count in element_counts.items()
    }


def compute_digest(states, step):
    return format_digest(sum(hash_chunk(number, step, state) for number, state in states.items()))


def build_retain(generation, key, pinned=()):
    row = HistoryRow(
        metrics=StepMetrics(key.step, 2.5, 1.0, 3e-4, 100),
        digest="0" * 32,
        generation=key.generation,
        node_count=2,
        committed_at=1.0,
        step_seconds=1.0,
    )
    confirmed = Checkpoint(key=key, chunk_count=4, job_hash="hash", row=row)
    return Retain(job_id=JOB_ID, generation=generation, confirmed=confirmed, pinned=pinned)


def build_location(stores, key, numbers):
    shard = Shard(build_ranges(numbers), tuple(store.name for store in stores))
    addresses = {store.name: store.address for store in stores}
    return StateLocation(job_id=JOB_ID, key=key, shards=(shard,), stores=addresses)


def write_states(stores, key, states, timeout_seconds=TIMEOUT_SECONDS):
    holders = {store.name: store.address for store in stores}
    writer = StateWriter(JOB_ID, states, holders, SECRET, timeout_seconds)
    try:
        return writer.write_state(key)
    finally:
        writer.close()


def assert_readable(stores, key, states):
    """Assert that reading from `stores` gives the bytes and the digest of `states`."""
    targets = {n: ChunkState(*np.zeros_like(state)) for n, state in states.items()}
    with StateReader(build_location(stores, key, states), SECRET, TIMEOUT_SECONDS) as reader:
        reader.read_states(targets)
    assert all(np.array_equal(targets[number], states[number]) for number in states)
    assert reader.compute_digest() == compute_digest(states, key.step)


def flip_bit(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))


def wait_until(predicate):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(0.01)
