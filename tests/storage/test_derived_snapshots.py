"""A partner that gets only gradients stores the same snapshots as one that gets their bytes."""

import errno
import os

import numpy as np
import pytest

from soapstone.protocol.checkpoint import StateKey
from soapstone.spec.errors import CorruptionError
from soapstone.storage import replayer
from soapstone.storage.errors import StoreWriteError
from soapstone.storage.replayer import serve_replays
from soapstone.storage.segment import SegmentWriter
from soapstone.storage.writer import AppliedGradient, StateWriter
from soapstone.transport.connection import Connection
from tests.support.store_operations import use_replayer
from tests.support.stores import (
    JOB_ID,
    SECRET,
    TIMEOUT_SECONDS,
    LoggedTraining,
    compute_digest,
    flip_bit,
    generate_states,
    write_states,
)

GROUPS = [[0, 1], [2, 3]]
IDENTITY_COEFFICIENTS = (1, 1, 0, 1, 0, 1, 0, 0, 1)


@pytest.fixture
def stores(open_store):
    stores = [open_store(name, 1) for name in "ab"]
    use_replayer(stores[1], serve_replays)
    return stores


@pytest.fixture
def training(stores):
    """Chains of three links, in one file for each step."""
    training = LoggedTraining(generate_states({0: 300_000, 1: 7, 2: 1000, 3: 64}))
    training.write_chains(stores, 3)
    return training


def end_first_chains(training, stores):
    return training.write_step(stores, derived=GROUPS[0], groups=GROUPS, replaying_holder="b")


def read_files(store, key):
    paths = [path for path in store.list_files() if path.name.startswith(f"{key.step}-")]
    return sorted(path.read_bytes() for path in paths)


def assert_snapshots(training, stores, key):
    """Assert that each store has snapshots of the first group, and no gradients beside them."""
    for store in stores:
        assert [len(store.store.find_chain(JOB_ID, key, n)) for n in range(4)] == [1, 1, 4, 4]
        assert not store.store.find_log_segments(JOB_ID, key, GROUPS[0])
        training.assert_readable([store], key)


def test_both_holders_have_equal_files(training, stores):
    key = end_first_chains(training, stores)
    assert_snapshots(training, stores, key)
    assert read_files(stores[0], key) == read_files(stores[1], key)


def test_the_partner_gets_no_snapshot(training, stores):
    states = training.history[-1]
    holders = {store.name: store.address for store in stores}
    writer = StateWriter(JOB_ID, states, holders, SECRET, TIMEOUT_SECONDS, replaying_holder="b")
    gradients = {
        number: AppliedGradient(np.zeros_like(state.weights), IDENTITY_COEFFICIENTS, 1.0, True)
        for number, state in states.items()
    }
    earlier_bytes = stores[1].store.disk.transferred_bytes
    result = writer.write_state(StateKey(4, 1), gradients)
    writer.close()
    assert result == (compute_digest(states, 4), ("a", "b"))
    state_bytes = sum(array.nbytes for state in states.values() for array in state)
    assert 0 < writer.sent_bytes < 0.01 * state_bytes
    assert stores[1].store.disk.transferred_bytes - earlier_bytes < 1.01 * state_bytes


def test_a_single_holder_gets_the_snapshots(training, stores):
    key = training.write_step(stores[1:], derived=GROUPS[0], groups=GROUPS, replaying_holder="b")
    assert_snapshots(training, stores[1:], key)


def test_the_owner_sends_the_snapshots_if_an_earlier_link_is_corrupt(training, stores):
    flip_bit(stores[1].list_files()[0], 3)
    assert_snapshots(training, stores, end_first_chains(training, stores))


def test_the_owner_sends_the_snapshots_if_a_chain_is_known_to_be_broken(training, stores):
    flip_bit(stores[1].list_files()[0], 3)
    store = stores[1].store
    assert not store.reader.verify_chunk(store.find_chain(JOB_ID, StateKey(1, 1), 0)[0])
    assert_snapshots(training, stores, end_first_chains(training, stores))


@pytest.mark.parametrize("fault", ["flipped bit", "exit"])
def test_the_owner_sends_the_snapshots_if_a_replayed_state_does_not_arrive(
    training, stores, monkeypatch, fault
):
    send_buffers = Connection.send_buffers

    def send_state(connection, buffers):
        if connection.ciphers is None:  # Only the replayer's connection has none.
            if fault == "exit":
                connection.interrupt()
            buffers[1].view(np.uint8)[0] ^= 1
        send_buffers(connection, buffers)

    monkeypatch.setattr(Connection, "send_buffers", send_state)
    assert_snapshots(training, stores, end_first_chains(training, stores))


def test_a_gradient_that_replays_to_another_state_is_not_acknowledged(training, stores):
    gradients = {1: AppliedGradient(np.ones(7, np.float32), (0.5,) * 9, ends_chain=True)}
    with pytest.raises(CorruptionError, match="chunk 1 at step 4 replays to another state"):
        write_states(
            stores, StateKey(4, 1), training.history[-1], gradients=gradients, replaying_holder="b"
        )
    assert not stores[1].store.find_chain(JOB_ID, StateKey(4, 1), 1)


def test_a_full_disk_acknowledges_nothing_and_requires_space_for_all_snapshots(
    training, stores, monkeypatch
):
    expected_sizes = []
    append_snapshot = replayer.append_snapshot

    def fail_flush():
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def append_to_full_disk(writer: SegmentWriter, *arguments):
        writer._before_write = fail_flush
        expected_sizes.append(writer._expected_bytes)
        return append_snapshot(writer, *arguments)

    monkeypatch.setattr(replayer, "append_snapshot", append_to_full_disk)
    with pytest.raises(StoreWriteError, match=r"node b .* No space left"):
        end_first_chains(training, stores)
    assert expected_sizes[0] == 12 * 300_007


def test_a_child_that_hangs_within_a_state_fails_its_holder(training, stores, monkeypatch):
    send_buffers = Connection.send_buffers

    def send_nothing(connection, buffers):
        if connection.ciphers is None:
            connection.socket.recv(1)
        send_buffers(connection, buffers)

    monkeypatch.setattr(Connection, "send_buffers", send_nothing)
    stores[1].store.disk.timeout_seconds = 0.3
    with pytest.raises(StoreWriteError, match="replays redo logs hangs"):
        end_first_chains(training, stores)
