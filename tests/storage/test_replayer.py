"""A holder replays every extended chain before its owner reports the step."""

import socket
import threading
from contextlib import closing, contextmanager

import numpy as np
import pytest

from soapstone.protocol.checkpoint import StateKey
from soapstone.spec.errors import CorruptionError
from soapstone.storage.errors import StoreWriteError
from soapstone.storage.replayer import serve_replays
from soapstone.storage.server import StoreServer
from soapstone.storage.writer import AppliedGradient
from soapstone.transport.address import get_listener_address, open_listener
from soapstone.transport.connection import Connection
from tests.support.commands import wait_until
from tests.support.stores import SECRET, LoggedTraining, flip_bit, write_states


@pytest.fixture
def stores(open_store):
    return [open_store(name, 1) for name in "ab"]


def use_replayer(store, run_child):
    """Run `run_child` on a thread in place of each child process. Return the list of threads."""
    threads = []

    @contextmanager
    def start_child():
        parent, child = map(Connection, socket.socketpair())

        def run_and_close():
            with closing(child):
                run_child(child)

        threads.append(threading.Thread(target=run_and_close))
        threads[-1].start()
        with closing(parent):
            yield parent

    listener = open_listener("127.0.0.1")
    store.server.close()
    store.address = get_listener_address(listener)
    store.server = StoreServer(store.store, listener, SECRET, start_child)
    return threads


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
