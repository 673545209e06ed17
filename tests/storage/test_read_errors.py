"""Disks that fail reads, chains that fail replay, and readers that stop receiving."""

import errno
import os
import threading
from contextlib import ExitStack, closing
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.messages import ChunksFound, Holding
from soapstone.protocol.ranges import build_ranges
from soapstone.spec.store_buffers import READ_BUFFER_COUNT
from soapstone.storage.client import StateReader
from soapstone.storage.copying import copy_chunks
from soapstone.storage.errors import ChunksUnavailableError, StoreError
from soapstone.storage.messages import STORE_LABEL, ChunkStart, ReadChunks
from soapstone.storage.read_monitor import ReadMonitor
from soapstone.storage.writer import AppliedGradient
from soapstone.transport.connection import open_connection
from tests.support.stores import (
    JOB_ID,
    SECRET,
    TIMEOUT_SECONDS,
    LoggedTraining,
    assert_readable,
    build_copy,
    build_location,
    fail_call,
    flip_bit,
    generate_states,
    write_states,
)

KEY = StateKey(1, 1)


def test_a_disk_that_fails_every_read_has_no_copies_until_it_recovers(
    open_store, states, monkeypatch
):
    served = open_store("a", 1)
    write_states([served], KEY, states)
    monitor = ReadMonitor(served.store)
    with monkeypatch.context() as patch:
        fail_call(patch, "preadv", errno.EIO)
        for _ in range(30):
            monitor.check_reads()
            served.store.disk.check_health()
            assert "Input/output error" in served.store.disk.get_error()
            assert served.get_holdings() == {}
    assert len(served.losses) == len(states)
    assert served.store.take_found_chunks() == []
    monitor.check_reads()
    assert served.store.disk.get_error() is None
    expected = ChunksFound(job_id=JOB_ID, holdings=(Holding(KEY, build_ranges(states)),))
    assert served.store.take_found_chunks() == [expected]
    assert_readable([served], KEY, states)


def test_one_unreadable_file_does_not_fail_the_disk(open_store, states, monkeypatch):
    source = open_store("a", 1)
    served = open_store("b", 1)
    write_states([source, served], KEY, states)
    bad_inode = served.list_files()[0].stat().st_ino
    preadv = os.preadv

    def read_or_fail(descriptor, *arguments):
        if os.fstat(descriptor).st_ino == bad_inode:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return preadv(descriptor, *arguments)

    monkeypatch.setattr(os, "preadv", read_or_fail)
    monitor = ReadMonitor(served.store)
    monitor.check_reads()
    assert served.get_holdings() == {}
    assert served.store.disk.get_error() is None
    copy_chunks(served.store, build_copy([source], KEY, states, 1), SECRET, threading.Event())
    monitor.check_reads()
    assert served.store.reader.count_unreadable() == 0
    assert_readable([served], KEY, states)


def test_an_index_that_is_unreadable_at_start_up_is_read_later(open_store, states, monkeypatch):
    write_states([open_store("a", 1)], KEY, states)
    open_path = Path.open

    def open_or_fail(path, *arguments, **keywords):
        if path.suffix == ".segment":
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return open_path(path, *arguments, **keywords)

    with monkeypatch.context() as patch:
        patch.setattr(Path, "open", open_or_fail)
        served = open_store("a")
        assert served.get_holdings() == {}
    ReadMonitor(served.store).check_reads()
    assert served.store.take_found_chunks()
    assert_readable([served], KEY, states)


def test_a_copy_that_cannot_be_read_back_fails(open_store, states, monkeypatch):
    source = open_store("a", 1)
    target = open_store("b", 1)
    states = {1: states[1]}
    write_states([source], KEY, states)
    fail_call(monkeypatch, "preadv", errno.EIO, skip_count=1)
    with pytest.raises(StoreError, match="cannot be read back"):
        copy_chunks(target.store, build_copy([source], KEY, states, 1), SECRET, threading.Event())
    assert target.get_holdings() == {}


def write_wrong_log(stores, states):
    """Store three steps. In the second, the gradient of chunk 1 is not the one that was applied."""
    training = LoggedTraining(states)
    training.write_chains(stores, 1)
    training.write_step([])
    gradients = {1: AppliedGradient(np.ones(1000, np.float32), (0.5,) * 9)}
    write_states(stores, StateKey(2, 1), training.history[2], gradients=gradients)
    return training, training.write_step(stores)


@pytest.mark.process
def test_chains_that_fail_replay_are_no_copies_even_after_a_restart(open_store, states):
    stores = [open_store("a", 1), open_store("b", 1)]
    training, key = write_wrong_log(stores, states)
    with pytest.raises(ChunksUnavailableError, match="chunks 1 of step 3"):
        training.assert_readable(stores, key)
    expected = {KEY: [0, 1, 2, 7], StateKey(2, 1): [0, 2, 7], key: [0, 2, 7]}
    for served in stores:
        assert [loss.holding.key.step for loss in served.losses] == [2, 3]
        assert all(loss.has_failed_replay for loss in served.losses)
        assert all(map(served.store.reader.verify_chunk, served.store.list_chunks()))
        assert served.get_holdings() == expected
        assert open_store(served.name).get_holdings() == expected


@pytest.mark.process
def test_a_chain_that_fails_replay_is_not_copied(open_store, states):
    source = open_store("a", 1)
    target = open_store("b", 1)
    _, key = write_wrong_log([source], states)
    request = replace(build_copy([source], key, [1], 1), checks_replay=True)
    with pytest.raises(ChunksUnavailableError):
        copy_chunks(target.store, request, SECRET, threading.Event())
    assert target.get_holdings() == {}
    assert 1 not in source.get_holdings()[key]


@pytest.mark.process
def test_a_readers_report_alone_drops_no_chain(open_store, states):
    served = open_store("a", 1)
    training = LoggedTraining(states)
    key = training.write_chains([served], 3)
    location = build_location([served], key, states)
    with StateReader(location, SECRET, TIMEOUT_SECONDS, checks_replay=True) as reader:
        reader.read_states(states)
    assert served.losses == []
    training.assert_readable([served], key)


def test_readers_that_stop_receiving_delay_no_other_reader(open_store):
    served = open_store("a", 1)
    states = generate_states({0: 4 << 20})  # Its reply exceeds the socket buffers.
    write_states([served], KEY, states)
    with ExitStack() as stack:
        for _ in range(2 * READ_BUFFER_COUNT):
            connection = open_connection(served.address, SECRET, STORE_LABEL, TIMEOUT_SECONDS)
            stack.enter_context(closing(connection))
            connection.send(ReadChunks(JOB_ID, KEY, (0,)))
            connection.receive(ChunkStart)
            connection.receive_into(bytearray(1))
        assert_readable([served], KEY, states)


@pytest.mark.parametrize("is_transient", [False, True])
def test_a_corrupt_chunk_is_listed_after_a_restart_only_once_a_read_has_passed(
    open_store, states, is_transient
):
    served = open_store("a", 1)
    write_states([served], KEY, {1: states[1]})
    (path,) = served.list_files()
    flip_bit(path, 0)
    assert not served.store.reader.verify_chunk(*served.store.list_chunks())
    if is_transient:
        flip_bit(path, 0)
    served = open_store("a")
    assert bool(served.get_holdings()) == is_transient
