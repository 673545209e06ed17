"""Deletion of surplus copies, and directories that a store must not use or change."""

import errno
import shutil
import threading
from pathlib import Path

import pytest

from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.messages import Fence
from tests.support.store_operations import discard_numbers
from tests.support.stores import (
    JOB_ID,
    LoggedTraining,
    assert_readable,
    build_retain,
    fail_call,
    write_states,
)

KEY = StateKey(1, 1)


def test_a_segment_is_rewritten_without_its_surplus_chunks(open_store, states):
    served = open_store("a", 1)
    write_states([served], KEY, states)
    assert discard_numbers(served, KEY, [2]) == [0, 1, 7]
    (path,) = served.list_files()
    assert path.stat().st_size < states.pop(2).weights.nbytes
    served = open_store("a")
    assert_readable([served], KEY, states)
    assert discard_numbers(served, KEY, states) == []
    assert served.list_files() == []


def fill_disk(monkeypatch):
    usage = shutil.disk_usage("/")._replace(free=1)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)


def test_surplus_chunks_become_holes_without_room_for_a_rewrite(open_store, states, monkeypatch):
    served = open_store("a", 1)
    write_states([served], KEY, states)
    fill_disk(monkeypatch)
    is_cancelled = threading.Event()
    is_cancelled.set()
    assert discard_numbers(served, KEY, [2], 2) == list(states)
    assert discard_numbers(served, KEY, [2], 1, is_cancelled) == list(states)
    assert_readable([served], KEY, states)
    assert discard_numbers(served, KEY, [2]) == [0, 1, 7]
    (path,) = served.list_files()
    assert path.stat().st_blocks * 512 < states.pop(2).weights.nbytes
    served = open_store("a")
    assert served.get_holdings() == {KEY: [0, 1, 7]} and not served.losses
    assert_readable([served], KEY, states)


def test_a_read_that_overlaps_a_discard_does_not_list_the_hole(open_store, states, monkeypatch):
    served = open_store("a", 1)
    write_states([served], KEY, states)
    fill_disk(monkeypatch)
    (chunk,) = served.store.find_chain(JOB_ID, KEY, 1)
    assert served.store.reader.verify_chunk(chunk, lambda piece: discard_numbers(served, KEY, [1]))
    assert served.get_holdings() == {KEY: [0, 2, 7]}


@pytest.mark.parametrize("is_full", [False, True])
def test_a_chunk_that_a_later_step_builds_on_stays(open_store, states, monkeypatch, is_full):
    served = open_store("a", 1)
    training = LoggedTraining(states)
    training.write_chains([served], 1)
    key = training.write_step([served], snapshots=[2])
    if is_full:
        fill_disk(monkeypatch)
    assert discard_numbers(served, KEY, states) == [0, 1, 7]
    training.assert_readable([open_store("a")], key)


def test_stale_cancelled_and_failed_discards_delete_nothing(open_store, states, monkeypatch):
    served = open_store("a", 1)
    write_states([served], KEY, states)
    served.apply_fence(2)
    is_cancelled = threading.Event()
    is_cancelled.set()
    assert discard_numbers(served, KEY, states, 1) == list(states)
    assert discard_numbers(served, KEY, states, 2, is_cancelled) == list(states)
    with monkeypatch.context() as patch:
        fail_call(patch, "pwrite", errno.ENOSPC)
        assert discard_numbers(served, KEY, [2], 2) == list(states)
    assert_readable([open_store("a")], KEY, states)


def test_another_job_with_the_same_id_is_moved_aside_whole(open_store, states, monkeypatch):
    served = open_store("a", 5)
    key = StateKey(1, 5)
    write_states([served], key, states)
    retain = build_retain(5, key)
    served.store.apply_retain(retain)
    own_fence = Fence(job_id=JOB_ID, generation=5, job_hash=retain.confirmed.job_hash)
    assert served.store.apply_fence(own_fence).holdings
    fence = Fence(job_id=JOB_ID, generation=2, job_hash="another hash")
    with monkeypatch.context() as patch:
        fail_call(patch, "rename", errno.EROFS)
        inventory = served.store.apply_fence(fence)
        assert (inventory.store_generation, inventory.holdings) == (0, ())
    inventory = served.store.apply_fence(fence)
    assert (inventory.store_generation, inventory.confirmed, inventory.holdings) == (2, None, ())
    assert open_store("a").get_holdings() == {}
    assert len(list(served.directory.glob(f"jobs/{JOB_ID}.foreign-*/*.segment"))) == 1
    served.store.delete_job(JOB_ID)
    served.store.find_set_aside_paths()
    (path,) = served.store.set_aside_paths
    assert len(list(Path(path).glob("*.segment"))) == 1


def test_a_read_only_directory_serves_its_chunks(open_store, states, monkeypatch):
    write_states([open_store("a", 1)], KEY, states)
    open_path = Path.open

    def open_for_reading(path, mode="r", *arguments, **keywords):
        if "r" not in mode:
            raise OSError(errno.EROFS, "Read-only file system")
        return open_path(path, mode, *arguments, **keywords)

    monkeypatch.setattr(Path, "open", open_for_reading)
    fail_call(monkeypatch, "pwrite", errno.EROFS)
    served = open_store("a")
    inventory = served.apply_fence(2)
    assert (inventory.store_generation, len(inventory.holdings)) == (1, 1)
    assert "Read-only" in served.store.disk.get_error()
    assert_readable([served], KEY, states)
