"""A worker reports progress inside a long kernel or transfer, and none in an endless set-up."""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import SimpleNamespace

import numpy as np
import pytest

from soapstone.data.files import read_ranges
from soapstone.kernels.matmul import products
from soapstone.kernels.rowwise.adamw import Coefficients, apply_adamw
from soapstone.kernels.threadpool import pool
from soapstone.protocol.checkpoint import StateKey
from soapstone.runtime import worker as worker_module
from soapstone.runtime import worker_resources
from soapstone.runtime.worker import _Worker
from soapstone.runtime.worker_resources import WorkerResources
from soapstone.storage import replayer
from soapstone.storage.client import StateReader
from soapstone.storage.writer import StateWriter
from soapstone.transport.address import get_listener_address, open_listener
from soapstone.transport.mesh import Mesh
from tests.support import stores
from tests.support.commands import wait_until


def build_worker():
    start = SimpleNamespace(step=0, job=b"", plan=b"", node_index=0, job_id="job", generation=1)
    settings = SimpleNamespace(
        bind_host="127.0.0.1",
        advertise_host="",
        thread_count=1,
        cpu_ids=None,
        secret="secret",
        peer_timeout_seconds=60,
    )
    link = SimpleNamespace(start=start, is_listening=False, send_report=lambda *_, **fields: None)
    worker = _Worker(link, settings, WorkerResources(settings, None))
    worker._set_up_start_seconds = 0
    return worker


@pytest.fixture
def worker(monkeypatch):
    """A worker that has been set up until its engine. CPU time, as of a compilation, is zero."""

    def stop_set_up(*_):
        raise InterruptedError

    monkeypatch.setattr(time, "clock_gettime", lambda _: 0)
    monkeypatch.setattr(worker_resources, "Engine", stop_set_up)
    for name in ("decode_job", "decompress_broadcast"):
        monkeypatch.setattr(worker_module, name, lambda *_: None)
    monkeypatch.setattr(pool, "start_threads", lambda *_: None)
    worker = build_worker()
    with pool.use_calling_thread():
        with pytest.raises(InterruptedError):
            worker._train_job()
        with closing(worker._resources.listener):
            yield worker


def test_progress_rises_within_the_single_item_of_a_product(worker):
    left, right = np.ones((4096, 64), np.float32), np.ones((64, 64), np.float32)
    start_count = worker._count_progress()
    tree = np.array([0, 64]), np.array([0])
    products.multiply(np.empty_like(left), left, right, *tree, transpose_right=False)
    assert worker._count_progress() - start_count >= 8


def test_progress_rises_while_a_range_of_a_url_is_arriving(worker, monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
        url = f"http://127.0.0.1:{listener.getsockname()[1]}/tokens.bin"
        read = executor.submit(read_ranges, url, [(0, 4)])
        with listener.accept()[0] as connection:
            connection.recv(65536)
            connection.sendall(b"HTTP/1.1 206 Partial Content\r\nContent-Length: 4\r\n\r\n")
            for _ in range(3):
                count = worker._count_progress()
                connection.sendall(b"a")
                wait_until(lambda count=count: worker._count_progress() > count)
            connection.sendall(b"a")
            assert read.result() == [b"aaaa"]


def test_progress_rises_with_each_item_of_a_kernel(worker):
    values = np.ones((4, 1 << 20), np.float32)
    start_count = worker._count_progress()
    apply_adamw(*values, Coefficients(*[0.5] * len(Coefficients._fields)))
    assert worker._count_progress() - start_count >= 8


def test_progress_rises_before_a_large_message_is_complete(worker):
    payload, counts, is_complete = np.zeros(64 << 20, np.uint8).data, [], threading.Event()

    def get_buffers(*_):
        counts.append(worker._count_progress())
        return [memoryview(bytearray(len(payload)))]

    def handle_message(*_):
        counts.append(worker._count_progress())
        is_complete.set()

    handler = SimpleNamespace(get_buffers=get_buffers, handle_message=handle_message)
    listener = open_listener("127.0.0.1")
    addresses = [get_listener_address(item) for item in (worker._resources.listener, listener)]
    worker._link.wait_for_addresses = lambda: addresses
    handler.handle_error = worker._handle_lost_peer = lambda *_: None
    with (
        closing(worker._create_mesh(handler)),
        closing(Mesh(listener, addresses, 1, "secret", "mesh job 1", handler)) as sender,
    ):
        sender.send(0, 0, b"header", [payload])
        assert is_complete.wait(stores.TIMEOUT_SECONDS)
    assert counts[1] > counts[0]


def test_progress_rises_within_a_loaded_chunk(worker, tmp_path):
    states, key = stores.generate_states({0: 1 << 20}), StateKey(1, 1)
    start_count = worker._count_progress()
    with closing(stores.ServedStore(tmp_path / "a")) as store:
        store.apply_fence(1)
        stores.write_states([store], key, states)
        with StateReader(stores.build_location([store], key, states), stores.SECRET) as reader:
            worker._reader = reader
            reader.read_states(states)
    assert worker._count_progress() - start_count >= 8


def test_progress_rises_while_a_holder_replays_the_log(worker, tmp_path, monkeypatch):
    monkeypatch.setattr("soapstone.storage.keepalive.KEEPALIVE_SECONDS", 0.0)
    states, key = stores.generate_states(dict.fromkeys(range(8), 1)), StateKey(1, 1)
    monkeypatch.setattr(
        replayer.Replayer, "_replay_chains", lambda _, chains, __: [""] * len(chains)
    )
    monkeypatch.setattr(replayer, "_get_digest", lambda _: "")
    with closing(stores.ServedStore(tmp_path / "a")) as store:
        store.apply_fence(1)
        holders = {store.name: store.address}
        writer = StateWriter(
            stores.JOB_ID, states, holders, stores.SECRET, replaying_holder=store.name
        )
        with closing(writer):
            worker._writer = writer
            writer.write_state(key, {})
            start_count = worker._count_progress()
            writer._request_replay(key, list(states))
            writer._finish_replays(key)
    assert worker._count_progress() - start_count >= len(states)


def test_cpu_time_of_an_endless_set_up_stops_counting(monkeypatch):
    worker = build_worker()
    counts = []
    for cpu_seconds in (10, 20, 3600, 7200):
        monkeypatch.setattr(time, "clock_gettime", lambda _, seconds=cpu_seconds: seconds)
        counts.append(worker._count_progress())
    assert counts[0] < counts[1] < counts[2] == counts[3]
