"""Chunk stores on loopback, and generated states for them."""

import copy
import os

import numpy as np

from soapstone.kernels.rowwise.adamw import Coefficients, apply_adamw
from soapstone.optimizer.state import ChunkState, format_digest, hash_chunk
from soapstone.protocol.checkpoint import (
    CheckpointMetadata,
    ChunkShard,
    HistoryRow,
    StateKey,
    StateLocation,
)
from soapstone.protocol.messages import CopyChunks, Fence, Retain
from soapstone.protocol.ranges import build_ranges, iterate_chunks
from soapstone.spec.metrics import StepMetrics
from soapstone.storage.client import StateReader
from soapstone.storage.server import StoreServer
from soapstone.storage.store import ChunkStore
from soapstone.storage.writer import AppliedGradient, StateWriter
from soapstone.transport.address import get_listener_address, open_listener
from tests.support import commands

JOB_ID = "job-1"
SECRET = "secret"
TIMEOUT_SECONDS = 120


class ServedStore:
    """A store named after its directory, with a server. `losses` collects its ChunksLost."""

    def __init__(self, directory, timeout_seconds=TIMEOUT_SECONDS):
        self.directory = directory
        self.name = directory.name
        self.losses = []
        self.store = ChunkStore(directory, self.name, timeout_seconds, self.losses.append)
        listener = open_listener("127.0.0.1")
        self.address = get_listener_address(listener)
        self.server = StoreServer(self.store, listener, SECRET)

    def close(self):
        self.server.close()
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
    confirmed = CheckpointMetadata(key=key, chunk_count=4, job_hash="hash", row=row)
    return Retain(job_id=JOB_ID, generation=generation, confirmed=confirmed, pinned=pinned)


def build_location(stores, key, numbers):
    shard = ChunkShard(build_ranges(numbers), tuple(store.name for store in stores))
    addresses = {store.name: store.address for store in stores}
    return StateLocation(job_id=JOB_ID, key=key, shards=(shard,), stores=addresses)


def build_copy(sources, key, numbers, generation=2):
    source = build_location(sources, key, numbers)
    return CopyChunks(job_id=JOB_ID, generation=generation, copy_id=9, source=source)


def write_states(
    stores,
    key,
    states,
    timeout_seconds=TIMEOUT_SECONDS,
    gradients=None,
    base_key=None,
    groups=(),
    replaying_holder=None,
):
    holders = {store.name: store.address for store in stores}
    writer = StateWriter(
        JOB_ID,
        states,
        holders,
        SECRET,
        timeout_seconds,
        base_key,
        replaying_holder=replaying_holder,
    )
    try:
        return writer.write_state(key, gradients or {}, groups)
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


def fail_call(monkeypatch, name, error_number, skip_count=0):
    """Make `os.<name>` raise `error_number` after `skip_count` calls."""
    function = getattr(os, name)
    calls = iter(range(skip_count))

    def call_or_fail(*arguments):
        if next(calls, None) is None:
            raise OSError(error_number, os.strerror(error_number))
        return function(*arguments)

    monkeypatch.setattr(os, name, call_or_fail)


def wait_until(condition):
    return commands.wait_until(condition, TIMEOUT_SECONDS)


class LoggedTraining:
    """Random AdamW steps on a copy of `states`. `history[step]` is the state after that step."""

    def __init__(self, states):
        self.history = [copy.deepcopy(states)]

    def write_step(self, stores, snapshots=(), generation=1, derived=(), **options):
        """Store the next step, as a gradient for each chunk except `snapshots`. Return its key.

        The gradients of the chunks `derived` end their chains.
        """
        states = copy.deepcopy(self.history[-1])
        step = len(self.history)
        generator = np.random.default_rng(step)
        gradients = {}
        coefficients = Coefficients(0.7, 0.9, 0.1, 0.95, 0.05, 0.999, 0.01 / step, 1.1, 1e-8)
        for number, state in states.items():
            values = generator.standard_normal(len(state.weights), np.float32)
            values = np.ldexp(values, generator.integers(-30, 10, len(values)))  # None packs.
            apply_adamw(*state, values, coefficients)
            if number not in snapshots:
                gradients[number] = AppliedGradient(values, coefficients, 1.0, number in derived)
        key = StateKey(step, generation)
        digest, _ = write_states(stores, key, states, gradients=gradients, **options)
        assert digest == compute_digest(states, step)
        self.history.append(states)
        return key

    def write_chains(self, stores, link_count):
        """Store a full snapshot and `link_count - 1` steps of gradients. Return the last key."""
        key = self.write_step(stores, snapshots=self.history[0])
        for _ in range(link_count - 1):
            key = self.write_step(stores)
        return key

    def assert_readable(self, stores, key):
        assert_readable(stores, key, self.history[key.step])
