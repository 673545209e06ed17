"""Corrupt files, and full, failing and stuck disks."""

import errno
import os
import random
import shutil
import threading
from contextlib import closing
from types import SimpleNamespace

import pytest

from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.messages import ChunksLost, Holding
from soapstone.storage.disk import BLOCK_BYTES
from soapstone.storage.errors import (
    ChunksUnavailableError,
    CorruptDataError,
    DiskError,
    StoreWriteError,
)
from soapstone.storage.messages import STORE_LABEL, NewLink, WriteSegment
from soapstone.storage.segment import read_index
from soapstone.transport.connection import open_connection
from tests.support.stores import (
    JOB_ID,
    SECRET,
    TIMEOUT_SECONDS,
    assert_readable,
    build_retain,
    fail_call,
    flip_bit,
    generate_states,
    wait_until,
    write_states,
)

KEY = StateKey(1, 1)
OFFSET_IN_CHUNK_1 = 100


def test_flipped_bit_falls_back_to_the_other_copy(open_store, states):
    first, second = stores = [open_store("a", 1), open_store("b", 1)]
    write_states(stores, KEY, states)
    flip_bit(first.list_files()[0], OFFSET_IN_CHUNK_1)
    assert_readable(stores, KEY, states)
    assert first.losses == [ChunksLost(job_id=JOB_ID, holding=Holding(KEY, ((1, 2),)))]
    assert first.get_holdings() == {KEY: [0, 2, 7]}
    flip_bit(second.list_files()[0], OFFSET_IN_CHUNK_1)
    with pytest.raises(ChunksUnavailableError, match=r"chunks 1 of step 1.*node a.*node b"):
        assert_readable(stores, KEY, states)


@pytest.mark.parametrize("damage", [lambda path: os.truncate(path, 20_000), os.unlink])
def test_truncated_or_deleted_file_falls_back(open_store, states, damage):
    stores = [open_store("a", 1), open_store("b", 1)]
    write_states(stores, KEY, states)
    damage(stores[0].list_files()[0])
    assert_readable(stores, KEY, states)
    assert 2 not in stores[0].get_holdings().get(KEY, [])


def test_unreachable_holder_falls_back(open_store, states):
    stores = [open_store("a", 1), open_store("b", 1)]
    write_states(stores, KEY, states)
    open_store("a")  # Listens on another port.
    assert_readable(stores, KEY, states)


def test_lack_of_descriptors_is_not_a_loss(open_store, states, monkeypatch):
    store = open_store("a", 1)
    write_states([store], KEY, states)
    with monkeypatch.context() as patch, pytest.raises(ChunksUnavailableError):
        fail_call(patch, "open", errno.EMFILE)
        assert_readable([store], KEY, states)
    assert store.losses == []
    assert_readable([store], KEY, states)


@pytest.mark.parametrize(
    ("name", "error_number", "skip_count"),
    [("pwrite", errno.ENOSPC, 1), ("fsync", errno.EIO, 0), ("fsync", errno.EIO, 1)],
)
def test_failed_write_leaves_no_file(
    open_store, states, monkeypatch, name, error_number, skip_count
):
    store = open_store("a", 1)
    with monkeypatch.context() as patch:
        fail_call(patch, name, error_number, skip_count)
        with pytest.raises(StoreWriteError, match=os.strerror(error_number)):
            write_states([store], KEY, states)
    assert store.list_files("1-*") == [] and store.get_holdings() == {}
    assert os.strerror(error_number) in store.store.disk.get_error()
    store.store.disk.check_health()
    assert store.store.disk.get_error() is None
    write_states([store], KEY, states)


def test_full_disk_stays_failed_until_the_segment_would_fit(open_store, states, monkeypatch):
    store = open_store("a", 1)
    with monkeypatch.context() as patch, pytest.raises(StoreWriteError):
        fail_call(patch, "pwrite", errno.ENOSPC)
        write_states([store], KEY, states)
    for free_bytes, is_failed in [(1 << 20, True), (1 << 30, False)]:
        usage = SimpleNamespace(free=free_bytes)
        monkeypatch.setattr(shutil, "disk_usage", lambda path, usage=usage: usage)
        store.store.disk.check_health()
        assert (store.store.disk.get_error() is not None) == is_failed


def test_free_space_counts_a_segment_before_it_is_acknowledged(open_store, states, monkeypatch):
    store = open_store("a", 1)
    monkeypatch.setattr(store.store.disk, "check_health", lambda: None)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=1 << 20))
    write_states([store], KEY, states)
    assert store.store.disk.free_bytes == 1 << 20


def test_unsynced_record_neither_fences_nor_deletes(open_store, states, monkeypatch):
    store = open_store("a", 1)
    for step in (1, 2):
        write_states([store], StateKey(step, 1), states)
    fail_call(monkeypatch, "fdatasync", errno.EIO)
    store.store.apply_retain(build_retain(1, StateKey(2, 1)))
    inventory = store.apply_fence(2)
    assert (inventory.store_generation, inventory.confirmed) == (1, None)
    assert len(inventory.holdings) == len(store.list_files()) == 2


def test_stuck_disk_is_reported_and_the_writer_times_out(open_store, states, monkeypatch):
    store = open_store("a", 1, timeout_seconds=0.5)
    is_released = threading.Event()
    monkeypatch.setattr(os, "fsync", lambda descriptor: is_released.wait())
    try:
        with pytest.raises(StoreWriteError, match="timed out") as failure:
            write_states([store], KEY, states, timeout_seconds=2)
        assert failure.value.holder == "a"
        wait_until(lambda: "has taken over 0.5 s" in (store.store.disk.get_error() or ""))
    finally:
        is_released.set()
    wait_until(lambda: store.store.disk.get_error() is None)


def test_reopening_ignores_partial_corrupt_and_misnamed_files(open_store, states):
    store = open_store("a", 1)
    for step in (1, 2):
        write_states([store], StateKey(step, 1), states)
    first, second = store.list_files()
    shutil.copy(first, first.with_name("3-1-3.segment"))
    shutil.copy(first, first.with_name("1-1-4.partial"))
    flip_bit(second, second.stat().st_size - 30)
    (store.directory / "identity.json").write_bytes(b"\xff")
    store = open_store("a")
    assert store.get_holdings() == {KEY: [0, 1, 2, 7]} and store.list_files("*.partial") == []
    store.apply_fence(2)
    store.store.apply_retain(build_retain(2, KEY))
    assert store.list_files() == [first]


def test_torn_record_falls_back_to_the_previous_one(open_store):
    store = open_store("a", 1)
    store.apply_fence(2)
    flip_bit(store.list_files("record")[0], BLOCK_BYTES - 1)
    assert open_store("a").apply_fence(0).store_generation == 1
    store.list_files("record")[0].write_bytes(b"")
    assert open_store("a").apply_fence(-1).store_generation == 0
    open_store("a", 3)
    assert open_store("a").apply_fence(0).store_generation == 3


def test_mutated_segment_is_rejected_or_unchanged(open_store, tmp_path):
    store = open_store("a", 1)
    write_states([store], KEY, generate_states(dict.fromkeys(range(9), 5)))
    valid_data = store.list_files()[0].read_bytes()
    expected = read_index(store.list_files()[0])
    generator = random.Random(0)
    path = tmp_path / "mutated"
    error_count = 0
    for _ in range(3000):
        data = bytearray(valid_data)
        start = len(data) - generator.choice([30, 600, len(data)])
        offset = generator.randrange(start, len(data))
        replaced_bytes = generator.choice([1, 1, 8, len(data)])
        data[offset : offset + replaced_bytes] = generator.randbytes(generator.choice([0, 1, 8]))
        path.write_bytes(data[-generator.choice([len(data), len(data), 10, 100]) :])
        try:
            assert read_index(path) == expected
        except CorruptDataError:
            error_count += 1
    assert error_count > 2000


def test_new_directory_on_a_failing_disk_is_one_message(open_store, tmp_path, monkeypatch):
    with (
        monkeypatch.context() as patch,
        pytest.raises(DiskError, match="cannot open node directory"),
    ):
        fail_call(patch, "fsync", errno.EIO, skip_count=1)
        open_store("a")
    assert open_store("a", 1).apply_fence(1).store_generation == 1


def test_owner_that_disconnects_in_a_segment_leaves_no_file(open_store):
    store = open_store("a", 1)
    with closing(
        open_connection(store.address, SECRET, STORE_LABEL, TIMEOUT_SECONDS)
    ) as connection:
        connection.send(WriteSegment(JOB_ID, KEY, (NewLink(0, 1 << 30),)))
        connection.send_buffers([bytes(5 << 20)])
        wait_until(lambda: store.list_files("*.partial"))
    wait_until(lambda: not store.list_files("1-*"))
    assert store.get_holdings() == {} and store.store.disk.get_error() is None
