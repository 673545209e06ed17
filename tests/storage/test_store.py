"""Writing, reading, fencing, deleting and reopening, through real sockets and files."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from soapstone.protocol.checkpoint import StateKey
from soapstone.spec.errors import InputError
from soapstone.storage import messages
from soapstone.storage.client import StateReader
from soapstone.storage.errors import ChunksUnavailableError, StoreWriteError
from soapstone.transport.connection import open_connection
from tests.support.stores import (
    JOB_ID,
    SECRET,
    TIMEOUT_SECONDS,
    ServedStore,
    assert_readable,
    build_location,
    build_retain,
    compute_digest,
    generate_states,
    write_states,
)

KEY = StateKey(1, 1)


def test_each_holder_alone_reproduces_the_state_after_a_restart(open_store, states):
    stores = [open_store("a", 1), open_store("b", 1)]
    assert write_states(stores, KEY, states) == (compute_digest(states, 1), ("a", "b"))
    for name in "ab":
        store = open_store(name)
        assert store.get_holdings() == {KEY: [0, 1, 2, 7]}
        assert store.store.list_job_ids() == (JOB_ID,)
        assert_readable([store], KEY, states)


@pytest.mark.parametrize("deleted", [".", "jobs", f"jobs/{JOB_ID}/record"])
def test_a_fence_recovers_from_a_deletion_under_the_open_store(open_store, states, deleted):
    store = open_store("a", 2)
    write_states([store], StateKey(1, 2), states)
    path = store.directory / deleted
    expected = {}
    if path.is_dir():
        shutil.rmtree(path)
    else:
        path.unlink()
        expected = {StateKey(1, 2): sorted(states)}
    assert store.apply_fence(1).store_generation == 2
    assert store.apply_fence(3).store_generation == 3
    assert store.get_holdings() == expected
    write_states([store], StateKey(2, 3), states)
    store = open_store("a")
    assert store.apply_fence(2).store_generation == 3
    assert_readable([store], StateKey(2, 3), states)


@pytest.mark.parametrize("element_count", [1024, (4 << 20) // 12, (4 << 20) // 12 - 2, 1 << 20])
def test_chunks_that_end_at_block_and_buffer_boundaries(open_store, element_count):
    states = generate_states({3: element_count})
    write_states([open_store("a", 1)], KEY, states)
    assert_readable([open_store("a")], KEY, states)


def test_worker_without_chunks_needs_no_store():
    assert write_states([], KEY, {}) == ("0" * 32, ())


def test_reads_of_parts_give_the_state_digest(open_store, states):
    store = open_store("a", 1)
    write_states([store], KEY, states)
    with StateReader(build_location([store], KEY, states), SECRET) as reader:
        for number, state in states.items():
            region = SimpleNamespace(element_count=len(state.weights))
            chunk = SimpleNamespace(number=number, region=region)
            assert np.array_equal(reader.read_weights(chunk), state.weights)
            for name, expected in state._asdict().items():
                assert np.array_equal(reader.read_part(chunk, name), expected)
    assert reader.compute_digest() == compute_digest(states, 1)


def test_concurrent_owners_and_readers(open_store):
    stores = [open_store(name, 1) for name in "abc"]

    def write_and_read(index):
        states = generate_states({index: 500_000, index + 100: 17}, seed=index)
        pair = [stores[index % 3], stores[(index + 1) % 3]]
        write_states(pair, KEY, states)
        assert_readable(pair, KEY, states)

    with ThreadPoolExecutor(12) as executor:
        list(executor.map(write_and_read, range(12)))
    assert [len(store.get_holdings()[KEY]) for store in stores] == [16, 16, 16]


def test_acknowledgement_follows_fsync_of_file_and_directory(open_store, states, monkeypatch):
    store = open_store("a", 1)
    synced = []
    fsync = os.fsync

    def record_fsync(descriptor):
        fsync(descriptor)
        synced.append((Path(f"/proc/self/fd/{descriptor}").readlink().name, store.get_holdings()))

    monkeypatch.setattr(os, "fsync", record_fsync)
    write_states([store], KEY, states)
    assert synced == [("1-1-1.partial", {}), (JOB_ID, {})]


@pytest.mark.parametrize("fenced_generation", [None, 1, 3])
def test_other_generations_cannot_write(open_store, states, fenced_generation):
    open_store("a", fenced_generation)
    store = open_store("a")
    with pytest.raises(StoreWriteError, match=f"fenced at generation {fenced_generation or 0}"):
        write_states([store], StateKey(1, 2), states)
    assert store.list_files("1-*") == []


def test_fence_during_a_write_prevents_its_acknowledgement(open_store, states, monkeypatch):
    store = open_store("a", 1)
    fsync = os.fsync

    def fence_and_fsync(descriptor):
        assert store.apply_fence(2).holdings == ()
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", fence_and_fsync)
    with pytest.raises(StoreWriteError, match="fenced at generation 2"):
        write_states([store], KEY, states)
    assert store.get_holdings() == {} and store.list_files("1-*") == []


def test_stale_fence_reports_the_newer_generation(open_store):
    inventory = open_store("a", 5).apply_fence(4)
    assert (inventory.generation, inventory.store_generation) == (4, 5)


def test_retain_deletes_only_obsolete_files_and_survives_a_restart(open_store, states):
    store = open_store("a", 1)
    for step in range(1, 5):
        write_states([store], StateKey(step, 1), states)
    retain = build_retain(1, StateKey(3, 1), pinned=(KEY,))
    store.store.apply_retain(retain)
    store.apply_fence(2)
    store.store.apply_retain(build_retain(1, StateKey(4, 1)))
    store = open_store("a")
    assert [path.name[0] for path in store.list_files()] == ["1", "3", "4"]
    assert store.apply_fence(2).confirmed == retain.confirmed
    with pytest.raises(ChunksUnavailableError, match="chunks 0-2, 7 of step 2"):
        assert_readable([store], StateKey(2, 1), states)


def test_delete_job_removes_everything(open_store, states):
    store = open_store("a", 1)
    write_states([store], KEY, states)
    store.store.delete_job(JOB_ID)
    assert store.store.list_job_ids() == () and not list((store.directory / "jobs").iterdir())


def test_bytes_that_do_not_match_the_digest_are_not_stored(open_store):
    store = open_store("a", 1)
    connection = open_connection(store.address, SECRET, messages.STORE_LABEL, TIMEOUT_SECONDS)
    with closing(connection):
        connection.send(messages.WriteSegment(JOB_ID, KEY, (messages.NewLink(0, 12),)))
        connection.send_buffers([bytes(12)])
        connection.send(messages.SegmentEnd("1" * 32))
        assert "do not match" in connection.receive(messages.Failure).reason
    assert store.list_files("1-*") == []


def test_other_secret_cannot_read(open_store, states):
    store = open_store("a", 1)
    write_states([store], KEY, states)
    reader = StateReader(build_location([store], KEY, states), "other")
    with reader, pytest.raises(ChunksUnavailableError, match="different cluster secret"):
        reader.read_states(states)


def test_identity_stays_with_the_directory(open_store):
    identity = open_store("a").store.identity
    assert open_store("a").store.identity == identity
    assert open_store("b").store.identity.disk_id != identity.disk_id


def test_directory_is_locked(open_store):
    with pytest.raises(InputError, match="in use by another process"):
        ServedStore(open_store("a").directory)


def test_other_storage_version_is_refused_untouched(open_store, states):
    store = open_store("a", 1)
    write_states([store], KEY, states)
    path = store.directory / "identity.json"
    path.write_text('{"storage_version": 99}')
    with pytest.raises(InputError, match="storage_version is 99"):
        open_store("a")
    assert "99" in path.read_text() and len(store.list_files()) == 1
