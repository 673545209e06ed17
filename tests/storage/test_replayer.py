"""A holder replays every extended chain before its owner reports the step."""

import os
import threading
from multiprocessing.connection import wait

import numpy as np
import pytest

from soapstone.protocol.checkpoint import StateKey
from soapstone.spec.errors import CorruptionError
from soapstone.storage import replayer
from soapstone.storage.client import StateReader
from soapstone.storage.errors import StoreWriteError
from soapstone.storage.replayer import serve_replays
from soapstone.storage.writer import AppliedGradient
from tests.support.commands import wait_until
from tests.support.store_operations import use_replayer
from tests.support.stores import (
    SECRET,
    TIMEOUT_SECONDS,
    LoggedTraining,
    build_location,
    flip_bit,
    generate_states,
    write_states,
)


@pytest.fixture
def stores(open_store):
    return [open_store(name, 1) for name in "ab"]


def count_links(store, key, number):
    return len(store.store.find_chain("job-1", key, number))


def test_a_log_that_replays_to_another_digest_is_not_acknowledged(stores, states):
    write_states(stores, StateKey(1, 1), states)
    gradients = {1: AppliedGradient(np.ones(1000, np.float32), (0.5,) * 9)}
    with pytest.raises(
        CorruptionError, match="chunk 1 at step 2 replays to another state on node b"
    ):
        write_states(stores, StateKey(2, 1), states, gradients=gradients, replaying_holder="b")


def test_correct_logs_stay_chains_and_the_child_ends_with_its_writer(stores, states):
    threads = use_replayer(stores[1], serve_replays)
    training = LoggedTraining(states)
    training.write_chains(stores, 3)
    key = training.write_step(stores, snapshots=[1], replaying_holder="b")
    assert [count_links(stores[1], key, number) for number in states] == [4, 1, 4, 4]
    (thread,) = threads
    wait_until(lambda: not thread.is_alive())


def test_a_wrong_log_is_found_after_a_broken_chain_in_a_later_batch(stores):
    use_replayer(stores[1], serve_replays)
    states = generate_states(dict.fromkeys(range(40), 10))
    write_states(stores, StateKey(1, 1), states, groups=[[17], [n for n in states if n != 17]])
    flip_bit(stores[1].list_files()[0], 3)
    unchanged = AppliedGradient(np.zeros(10, np.float32), (1, 1, 0, 1, 0, 1, 0, 0, 1))
    gradients = dict.fromkeys(states, unchanged)
    gradients[35] = AppliedGradient(np.ones(10, np.float32), (0.5,) * 9)
    with pytest.raises(CorruptionError, match="chunk 35 at step 2 replays to another state"):
        write_states(stores, StateKey(2, 1), states, gradients=gradients, replaying_holder="b")


def test_a_corrupt_earlier_link_is_replaced_by_a_snapshot(stores, states):
    use_replayer(stores[1], serve_replays)
    training = LoggedTraining(states)
    training.write_chains(stores, 2)
    flip_bit(stores[1].list_files()[0], 3)
    key = training.write_step(stores, replaying_holder="b")
    assert [count_links(stores[1], key, number) for number in states] == [1, 3, 3, 3]
    training.assert_readable(stores[1:], key)


def test_snapshots_are_stored_if_the_child_keeps_ending(stores, states):
    threads = use_replayer(stores[1], lambda connection: None)
    training = LoggedTraining(states)
    training.write_chains(stores, 1)
    key = training.write_step(stores, replaying_holder="b")
    assert {count_links(store, key, number) for store in stores for number in states} == {1}
    assert len(threads) == 2


def test_a_child_that_hangs_fails_its_holder(stores, states):
    use_replayer(stores[1], lambda connection: connection.socket.recv(1))
    training = LoggedTraining(states)
    training.write_chains(stores, 1)
    stores[1].store.disk.timeout_seconds = 0.3
    with pytest.raises(StoreWriteError, match="replays redo logs hangs"):
        training.write_step(stores, replaying_holder="b")


def test_a_replay_outlasts_the_timeout_while_its_reads_progress(stores, monkeypatch):
    """Each read takes one interval of the store's wait, and the timeout is ten intervals."""
    use_replayer(stores[1], serve_replays)
    training = LoggedTraining(generate_states({0: 1}))
    training.write_chains(stores, 30)
    read_permits = threading.Semaphore(0)
    is_reading = threading.Event()
    preadv = os.preadv

    def read_slowly(*arguments):
        is_reading.set()
        read_permits.acquire(timeout=TIMEOUT_SECONDS)
        return preadv(*arguments)

    def wait_for_one_read(sockets, _):
        while not (ready := wait(sockets, 0.001)) and not is_reading.is_set():
            pass
        if not ready:
            is_reading.clear()
            read_permits.release()
        return ready

    monkeypatch.setattr("soapstone.storage.keepalive.KEEPALIVE_SECONDS", 0.0)
    monkeypatch.setattr(os, "preadv", read_slowly)
    monkeypatch.setattr(replayer, "wait", wait_for_one_read)
    monkeypatch.setattr(replayer, "KEEPALIVE_SECONDS", stores[1].store.disk.timeout_seconds / 10)
    key = training.write_step(stores, replaying_holder="b")
    assert count_links(stores[1], key, 0) == 31


def test_a_reader_hears_from_a_store_that_checks_a_long_chain(stores, monkeypatch):
    monkeypatch.setattr("soapstone.storage.keepalive.KEEPALIVE_SECONDS", 0.0)
    monkeypatch.setattr(replayer, "KEEPALIVE_SECONDS", TIMEOUT_SECONDS)  # None for the start.
    states = generate_states({0: 1})
    key = LoggedTraining(states).write_chains(stores, 30)
    counts = []
    for checks_replay in (False, True):
        location = build_location(stores, key, states)
        with StateReader(location, SECRET, TIMEOUT_SECONDS, checks_replay) as reader:
            reader.read_states(states)
        counts.append(reader.progress_count)
    assert counts[1] - counts[0] >= 30
