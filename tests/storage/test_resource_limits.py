"""Neither silent peers nor copies exhaust a store's threads or disk."""

import queue
import shutil
import socket
import threading
from contextlib import ExitStack, closing

import pytest

from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.messages import CopyChunks
from soapstone.storage import copying, server, service
from soapstone.storage.copying import copy_chunks
from soapstone.storage.errors import CopySpaceError, StoreError
from soapstone.storage.messages import STORE_LABEL
from soapstone.storage.segment import SegmentWriter
from soapstone.transport.handshake import CHALLENGE_BYTES, ClientHandshake
from tests.support.stores import SECRET, TIMEOUT_SECONDS, build_copy, build_location, write_states


def test_a_handshake_above_the_limit_ends_only_the_oldest(open_store, monkeypatch):
    monkeypatch.setattr(server, "MAX_HANDSHAKE_COUNT", 2, raising=False)
    listener = socket.create_server(("127.0.0.1", 0))
    peers = []
    with ExitStack() as stack:
        stack.enter_context(closing(server.StoreServer(open_store("a").store, listener, SECRET)))
        for _ in range(3):
            peer = stack.enter_context(socket.create_connection(listener.getsockname(), 10))
            peer.sendall(ClientHandshake(SECRET, STORE_LABEL).hello)
            assert len(peer.recv(CHALLENGE_BYTES)) == CHALLENGE_BYTES
            peers.append(peer)
        assert peers[0].recv(1) == b""
        for peer in peers[1:]:
            peer.setblocking(False)
            with pytest.raises(BlockingIOError):
                peer.recv(1)


def test_a_copy_leaves_space_for_its_index(open_store, states, monkeypatch):
    source = open_store("a", 1)
    target = open_store("b", 1)
    key = StateKey(1, 1)
    states = {1: states[1]}
    write_states([source], key, states)
    (chunk,) = source.store.list_chunks()
    usage = shutil.disk_usage(target.store.disk.directory)._replace(free=chunk.entry.byte_count)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    location = build_location([source], key, states)
    request = CopyChunks(job_id=chunk.job_id, generation=1, copy_id=1, source=location)
    with pytest.raises(CopySpaceError):
        copy_chunks(target.store, request, SECRET, threading.Event())
    assert target.store.disk.get_error() is None


def test_a_copy_counts_the_unwritten_bytes_of_a_concurrent_one(open_store, states, monkeypatch):
    source = open_store("a", 1)
    target = open_store("b", 2)
    states = {1: states[1]}
    requests = [build_copy([source], StateKey(step, 1), states) for step in (1, 2)]
    for request in requests:
        write_states([source], request.source.key, states)
    usage = shutil.disk_usage("/")._replace(free=2 * source.store.list_chunks()[0].entry.byte_count)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    finish = SegmentWriter.finish

    def copy_and_finish(*arguments):
        monkeypatch.setattr(SegmentWriter, "finish", finish)
        with pytest.raises(CopySpaceError):
            copy_chunks(target.store, requests[1], SECRET, threading.Event())
        finish(*arguments)

    monkeypatch.setattr(SegmentWriter, "finish", copy_and_finish)
    for request in requests:
        copy_chunks(target.store, request, SECRET, threading.Event())
    assert len(target.get_holdings()) == 2


def test_copies_need_no_new_thread(open_store, states, monkeypatch):
    replies = queue.SimpleQueue()
    request = build_copy([], StateKey(1, 1), states)

    def refuse_thread(thread):
        raise RuntimeError("can't start new thread")

    with closing(service.StoreService(open_store("a").store, SECRET, TIMEOUT_SECONDS)) as running:
        monkeypatch.setattr(threading.Thread, "start", refuse_thread)
        for _ in range(20):
            running.start_copy(lambda *arguments: 0, request, replies.put)
        assert all(replies.get(timeout=TIMEOUT_SECONDS) for _ in range(20))
        with pytest.raises(OSError, match="cannot start the thread probe"):
            service.start_daemon("probe", print)


@pytest.mark.parametrize("task", ["check_health", "verify_chunk"])
def test_a_permanent_thread_outlives_an_exception(open_store, states, monkeypatch, task):
    served = open_store("a", 1)
    write_states([served], StateKey(1, 1), states)
    calls = threading.Semaphore(0)

    def fail(*arguments):
        calls.release()
        raise MemoryError

    monkeypatch.setattr(service, "HEALTH_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(served.store if task == "check_health" else served.store.reader, task, fail)
    with closing(service.StoreService(served.store, SECRET, TIMEOUT_SECONDS)):
        assert all(calls.acquire(timeout=TIMEOUT_SECONDS) for _ in states)


def test_a_slow_copy_keeps_its_progress_in_the_next_generation(open_store, states, monkeypatch):
    source, target = open_store("a", 1), open_store("b", 2)
    key = StateKey(1, 1)
    write_states([source], key, states)
    monkeypatch.setattr(copying, "SEGMENT_SECONDS", 0.0, raising=False)
    monkeypatch.setattr(copying, "MIN_SEGMENT_BYTES", 1 << 20, raising=False)
    verify_links = copying.verify_links

    def fence_during_the_last_chunk(number, *arguments):
        if number == max(states):
            target.apply_fence(3)
        return verify_links(number, *arguments)

    monkeypatch.setattr(copying, "verify_links", fence_during_the_last_chunk)
    with pytest.raises(StoreError, match="is refused"):
        copy_chunks(target.store, build_copy([source], key, states), SECRET, threading.Event())
    assert target.get_holdings() == {key: sorted(states)[:-1]}
