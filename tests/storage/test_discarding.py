"""Deletion of surplus copies, and directories that a store must not use or change."""

import errno
import queue
import shutil
import threading
from contextlib import closing
from pathlib import Path

import pytest

from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.messages import DiscardChunks, Fence, Holding
from soapstone.protocol.ranges import build_ranges, iterate_chunks
from soapstone.storage import discarding, keepers
from soapstone.storage.errors import StoreError
from soapstone.storage.service import StoreService
from tests.support.store_operations import discard_numbers
from tests.support.stores import (
    JOB_ID,
    SECRET,
    TIMEOUT_SECONDS,
    LoggedTraining,
    assert_readable,
    build_location,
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


@pytest.mark.parametrize("numbers", [[2], [0, 1, 2, 7]])
@pytest.mark.parametrize("fault", [None, "stopped", "lost_chunk"])
def test_a_queued_discard_needs_its_keepers_when_it_is_applied(open_store, states, numbers, fault):
    served, *others = stores = [open_store(name, 1) for name in "xab"]
    write_states(stores, KEY, states)
    request = DiscardChunks(
        job_id=JOB_ID,
        generation=1,
        holding=Holding(KEY, build_ranges(numbers)),
        keepers=build_location(others, KEY, numbers),
    )
    replies = queue.SimpleQueue()
    with closing(StoreService(served.store, SECRET, TIMEOUT_SECONDS)) as service:
        is_released = threading.Event()
        empty = DiscardChunks(job_id=JOB_ID, generation=1, holding=Holding(KEY, ()))
        service.start_discard(empty, lambda reply: is_released.wait(TIMEOUT_SECONDS))
        service.start_discard(request, replies.put)
        if fault == "stopped":
            others[1].server.close()
        elif fault == "lost_chunk":
            discard_numbers(others[1], KEY, [2])
        is_released.set()
        remaining = replies.get(timeout=TIMEOUT_SECONDS).remaining
    assert set(iterate_chunks(remaining.chunks)) == states.keys() - ([] if fault else numbers)


def test_a_keeper_that_is_lost_during_a_rewrite_saves_the_segment(open_store, states):
    served = open_store("a", 1)
    write_states([served], KEY, states)

    def confirm_keepers():
        if len(served.list_files()) > 1:
            raise StoreError("the keeper is lost")

    request = DiscardChunks(job_id=JOB_ID, generation=1, holding=Holding(KEY, ((2, 3),)))
    discarding.discard_chunks(served.store, request, threading.Event(), confirm_keepers)
    assert_readable([served], KEY, states)


def test_queued_discards_wait_only_once_for_an_unreachable_keeper(open_store, monkeypatch):
    addresses = []

    def time_out(address, *_):
        addresses.append(address)
        raise TimeoutError

    monkeypatch.setattr(keepers, "open_connection", time_out)
    client = keepers.KeeperClient(SECRET, TIMEOUT_SECONDS)
    location = build_location([open_store("a")], KEY, [2])
    for requested_at, expected_count in [(-1.0, 1), (-1.0, 1), (float("inf"), 2)]:
        with pytest.raises(StoreError, match="node a has not confirmed chunks 2"):
            client.confirm_copies(location, requested_at)
        assert len(addresses) == expected_count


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
