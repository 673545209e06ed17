"""Copies, scrubbing and the order of the controller's requests."""

import queue
import threading
from contextlib import closing

import pytest

from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.messages import Fence
from soapstone.storage.copying import copy_chunks
from soapstone.storage.errors import StoreError
from soapstone.storage.service import StoreService
from tests.support.stores import (
    JOB_ID,
    SECRET,
    TIMEOUT_SECONDS,
    assert_readable,
    build_copy,
    build_retain,
    flip_bit,
    wait_until,
    write_states,
)

KEY = StateKey(1, 1)


def start_service(store, scrub_interval_seconds=TIMEOUT_SECONDS):
    return closing(StoreService(store.store, SECRET, scrub_interval_seconds))


def test_copy_combines_two_damaged_sources(open_store, states):
    sources = [open_store("a", 1), open_store("b", 1)]
    write_states(sources, KEY, states)
    flip_bit(sources[0].list_files()[0], 100)
    flip_bit(sources[1].list_files()[0], 100_000)
    replies = queue.Queue()
    with start_service(open_store("c", 2)) as service:
        service.start_copy(copy_chunks, build_copy(sources, KEY, states), replies.put)
        reply = replies.get(timeout=TIMEOUT_SECONDS)
    assert (reply.copy_id, reply.error) == (9, None)
    sizes = [sum(array.nbytes for array in state) for state in states.values()]
    assert sum(sizes) < reply.moved_bytes <= sum(sizes) + max(sizes)  # One chunk is sent twice.
    assert_readable([open_store("c")], KEY, states)


def test_copy_replaces_only_the_chunks_that_fail_verification(open_store, states):
    source, target = stores = [open_store("a", 1), open_store("b", 1)]
    write_states(stores, KEY, states)
    flip_bit(target.list_files()[0], 100)
    for _ in range(2):
        copy_chunks(target.store, build_copy([source], KEY, states, 1), SECRET, threading.Event())
    assert [path.stat().st_size > 1 << 20 for path in target.list_files()] == [True, False]
    assert_readable([open_store("b")], KEY, states)


def test_stale_cancelled_and_unservable_copies_store_nothing(open_store, states):
    source = open_store("a", 1)
    target = open_store("b", 2)
    is_cancelled = threading.Event()
    with pytest.raises(StoreError, match="no valid copy"):
        copy_chunks(target.store, build_copy([source], KEY, states), SECRET, is_cancelled)
    write_states([source], KEY, states)
    with pytest.raises(StoreError, match="fenced at generation 2"):
        copy_chunks(target.store, build_copy([source], KEY, states, 1), SECRET, is_cancelled)
    is_cancelled.set()
    with pytest.raises(StoreError, match="cancelled"):
        copy_chunks(target.store, build_copy([source], KEY, states), SECRET, is_cancelled)
    assert target.list_files("1-*") == []


def test_scrub_finds_a_flipped_bit_and_its_repair(open_store, states):
    store = open_store("a", 1)
    write_states([store], KEY, states)
    with start_service(store, scrub_interval_seconds=0.01):
        flip_bit(store.list_files()[0], 100)
        wait_until(lambda: store.losses)
        assert store.get_holdings() == {KEY: [0, 2, 7]}
        flip_bit(store.list_files()[0], 100)
        wait_until(lambda: store.get_holdings() == {KEY: [0, 1, 2, 7]})
    assert [loss.holding.chunks for loss in store.losses] == [((1, 2),)]


def test_scrub_restores_a_corrupt_index(open_store, states):
    store = open_store("a", 1)
    write_states([store], KEY, states)
    (path,) = store.list_files()
    file_bytes = path.stat().st_size
    flip_bit(path, file_bytes - 30)
    with start_service(store):
        wait_until(lambda: path.stat().st_size > file_bytes)
    assert store.losses == []
    assert_readable([open_store("a")], KEY, states)


def test_requests_apply_in_order(open_store, states):
    store = open_store("a", 1)
    replies = queue.Queue()
    for step in (1, 2, 3):
        write_states([store], StateKey(step, 1), states)
    with start_service(store) as service:
        for step in (1, 2, 3):
            service.submit_request(build_retain(1, StateKey(step, 1)), replies.put)
        service.submit_request(Fence(job_id=JOB_ID, generation=2), replies.put)
        inventory = replies.get(timeout=TIMEOUT_SECONDS)
    assert [holding.key for holding in inventory.holdings] == [inventory.confirmed.key]
    assert inventory.confirmed.key == StateKey(3, 1)
