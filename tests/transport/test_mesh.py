"""Mesh delivery, ordering, authentication and failure reports."""

import queue
import random
import socket
import struct
import threading
import time
import tracemalloc
from contextlib import closing

import numpy as np
import pytest

from soapstone.transport.address import get_listener_address, open_listener
from soapstone.transport.connection import open_connection
from soapstone.transport.encryption import TAG_BYTES, TagError
from soapstone.transport.frames import ChecksumError, FrameError, Prefix, add_prefix, encode_prefix
from soapstone.transport.handshake import AuthenticationError
from soapstone.transport.mesh import Mesh
from soapstone.transport.receive_meter import MIN_PEER_BYTES
from soapstone.transport.streams import MAX_HEADER_BYTES
from tests.support.mesh import create_mesh_factories

TIMEOUT = 60


class RecordingHandler:
    """Receives each payload into three buffers, and queues (peer, header, payload)."""

    def __init__(self):
        self.messages = queue.Queue()
        self.errors = queue.Queue()
        self.payloads = {}

    def get_buffers(self, peer, header, payload_bytes):
        view = self.payloads[peer, header] = memoryview(bytearray(payload_bytes))
        return [view[: payload_bytes // 3], view[:0], view[payload_bytes // 3 :]]

    def handle_message(self, peer, header):
        self.messages.put((peer, header, bytes(self.payloads.pop((peer, header), b""))))

    def handle_error(self, peer, error):
        self.errors.put((peer, error))


@pytest.fixture
def start_mesh():
    meshes = []

    def start(factory, handler=None):
        handler = handler or RecordingHandler()
        meshes.append(factory(handler))
        return meshes[-1], handler

    yield start
    for mesh in meshes:
        mesh.close()


def start_single_mesh(start_mesh):
    listener = open_listener("127.0.0.1")
    address = get_listener_address(listener)
    _, handler = start_mesh(lambda handler: Mesh(listener, [None, address], 1, "s", "job", handler))
    return address, handler


def test_concurrent_senders_keep_each_lane_in_order(start_mesh):
    nodes = [start_mesh(factory) for factory in create_mesh_factories(3)]
    expected = {}

    def send_messages(source, target, lane):
        generator = random.Random(f"{source} {target} {lane}")
        messages = expected[source, target, lane] = []
        for index in range(150):
            header = struct.pack("<BI", lane, index) + bytes(generator.choice([0, 9, 40_000]))
            payload = generator.randbytes(generator.choice([0, 0, 1, 5000, 700_000]))
            messages.append((header, payload))
            parts = [memoryview(payload)[:7], memoryview(payload)[7:]] if payload else []
            nodes[source][0].send(target, lane, header, parts)

    routes = [(s, t, lane) for s in range(3) for t in range(3) for lane in (0, 1) if s != t]
    threads = [threading.Thread(target=send_messages, args=route) for route in routes]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    received = {route: [] for route in routes}
    for target, (_, handler) in enumerate(nodes):
        for _ in range(4 * 150):
            source, header, payload = handler.messages.get(timeout=TIMEOUT)
            received[source, target, header[0]].append((header, payload))
    assert received == expected


def test_on_sent_releases_a_payload_of_many_typed_buffers(start_mesh):
    (sender, _), (_, handler) = map(start_mesh, create_mesh_factories(2))
    values = np.arange(3000 * 1024, dtype=np.float32).reshape(3000, 1024)
    expected = values.tobytes()
    is_sent = threading.Event()
    sender.send(1, 1, bytes(MAX_HEADER_BYTES), [memoryview(row) for row in values], is_sent.set)
    assert is_sent.wait(TIMEOUT)
    values[:] = 0
    assert handler.messages.get(timeout=TIMEOUT) == (0, bytes(MAX_HEADER_BYTES), expected)


def test_payloads_of_two_peers_give_a_receive_rate(start_mesh):
    (receiver, handler), *senders = map(start_mesh, create_mesh_factories(3))
    payload = memoryview(bytes(2 * MIN_PEER_BYTES))
    start_time = time.perf_counter()
    for sender, _ in senders:
        sender.send(0, 1, b"header", [payload])
        handler.messages.get(timeout=TIMEOUT)
    byte_count, rate = receiver.receive_meter.pop_rate()
    assert byte_count == pytest.approx(2 * len(payload), rel=0.05)
    assert rate >= byte_count / (time.perf_counter() - start_time)


def test_peer_may_create_its_mesh_after_the_send(start_mesh):
    first, second = create_mesh_factories(2)
    start_mesh(first)[0].send(1, 0, b"early")
    assert start_mesh(second)[1].messages.get(timeout=TIMEOUT) == (0, b"early", b"")


def test_handler_can_send(start_mesh):
    class EchoHandler(RecordingHandler):
        def handle_message(self, peer, header):
            echo.send(peer, 1, header, [memoryview(header * 2)])

    first, second = create_mesh_factories(2)
    (mesh, handler) = start_mesh(first)
    (echo, _) = start_mesh(second, EchoHandler())
    for header in (b"a", b"b", b"c"):
        mesh.send(1, 0, header)
        assert handler.messages.get(timeout=TIMEOUT) == (1, header, header * 2)


def test_closed_peer_is_reported(start_mesh):
    (mesh, handler), (peer_mesh, peer_handler) = map(start_mesh, create_mesh_factories(2))
    mesh.send(1, 0, b"x")
    peer_handler.messages.get(timeout=TIMEOUT)
    peer_mesh.close()
    peer, error = handler.errors.get(timeout=TIMEOUT)
    assert peer == 1 and isinstance(error, ConnectionError)
    mesh.send(1, 0, b"dropped")


@pytest.mark.parametrize(("secret", "label"), [("other", "job"), ("s", "older generation")])
def test_other_secret_or_label_is_rejected(start_mesh, secret, label):
    address, target_handler = start_single_mesh(start_mesh)
    listener = open_listener("127.0.0.1")
    mesh, handler = start_mesh(lambda h: Mesh(listener, [None, address], 0, secret, label, h))
    mesh.send(1, 0, b"stale")
    assert isinstance(handler.errors.get(timeout=TIMEOUT)[1], AuthenticationError)
    assert target_handler.messages.empty() and target_handler.errors.empty()


def encode_tagged_frame(connection, header, payload):
    encryptor = connection.ciphers.outgoing
    frame = encryptor.encrypt_frame(add_prefix(header, [payload]))
    ciphertext = bytearray(len(payload))
    encryptor.encrypt_payload_into([memoryview(payload)], memoryview(ciphertext))
    return frame + ciphertext + encryptor.finish_payload()


@pytest.mark.parametrize("is_repeated", [False, True])
def test_inserted_frame_with_valid_checksums_is_not_delivered(start_mesh, is_repeated):
    address, handler = start_single_mesh(start_mesh)
    with closing(open_connection(address, "s", "job to 1", TIMEOUT)) as connection:
        frame = encode_tagged_frame(connection, b"ok", b"abc")
        connection.socket.sendall(frame + (frame if is_repeated else 2 * add_prefix(b"other")))
        assert isinstance(handler.errors.get(timeout=TIMEOUT)[1], TagError)
    assert handler.messages.get_nowait() == (0, b"ok", b"abc") and handler.messages.empty()


def test_oversized_header_is_refused_from_its_prefix(start_mesh):
    address, handler = start_single_mesh(start_mesh)
    with closing(open_connection(address, "s", "job to 1", TIMEOUT)) as connection:
        prefix = encode_prefix(Prefix(MAX_HEADER_BYTES + 1, 0, 0, 0))
        connection.socket.sendall(connection.ciphers.outgoing.encrypt_frame(prefix)[:-TAG_BYTES])
        error = handler.errors.get(timeout=TIMEOUT)[1]
    assert isinstance(error, FrameError) and "exceeds the limits" in str(error)


def test_unauthenticated_bytes_reach_no_handler(start_mesh):
    address, handler = start_single_mesh(start_mesh)
    generator = random.Random(1)
    for prefix in (b"", b"SOAP") * 20:
        with socket.create_connection(address, TIMEOUT) as stream:
            stream.sendall(prefix + generator.randbytes(generator.randrange(200)))
    with closing(open_connection(address, "s", "job to 1", TIMEOUT)) as connection:
        for byte in encode_tagged_frame(connection, b"ok", b"abc"):
            connection.socket.sendall(bytes([byte]))
        assert handler.messages.get(timeout=TIMEOUT) == (0, b"ok", b"abc")
        assert handler.errors.empty()


def test_no_frame_with_a_flipped_bit_is_delivered_or_waited_for(start_mesh):
    address, handler = start_single_mesh(start_mesh)
    frame_bytes = len(add_prefix(b"ok", [b"abc"]) + b"abc") + 3 * TAG_BYTES
    for peer in range(8 * frame_bytes):
        with closing(open_connection(address, "s", "job to 1", TIMEOUT, 2 * peer)) as connection:
            frame = bytearray(encode_tagged_frame(connection, b"ok", b"abc"))
            frame[peer // 8] ^= 1 << peer % 8
            connection.socket.sendall(frame)
            failed_peer, error = handler.errors.get(timeout=TIMEOUT)
        assert failed_peer == peer and isinstance(error, ChecksumError)
    assert handler.messages.empty()


def test_flipped_bit_in_a_payload_of_many_reads_is_detected(start_mesh):
    address, handler = start_single_mesh(start_mesh)
    with closing(open_connection(address, "s", "job to 1", TIMEOUT)) as connection:
        frame = bytearray(encode_tagged_frame(connection, b"large", bytes(3_000_000)))
        frame[2_000_000] ^= 1
        connection.socket.sendall(frame)
        assert isinstance(handler.errors.get(timeout=TIMEOUT)[1], ChecksumError)
    assert handler.messages.empty()


def test_invalid_arguments_raise(start_mesh):
    mesh, _ = start_mesh(create_mesh_factories(2)[0])
    for arguments in [(0, 0, b""), (2, 0, b""), (1, 2, b""), (1, 0, bytes(MAX_HEADER_BYTES + 1))]:
        with pytest.raises(ValueError):
            mesh.send(*arguments)


def test_peer_that_accepts_no_bytes_is_reported(start_mesh):
    is_released = threading.Event()

    class BlockedHandler(RecordingHandler):
        def handle_message(self, peer, header):
            is_released.wait()

    first, second = create_mesh_factories(2)
    mesh, handler = start_mesh(lambda handler: first(handler, timeout_seconds=1))
    start_mesh(second, BlockedHandler())
    try:
        mesh.send(1, 1, b"blocks the receiver")
        mesh.send(1, 1, b"bulk", [memoryview(bytes(64 << 20))])
        peer, error = handler.errors.get(timeout=TIMEOUT)
    finally:
        is_released.set()
    assert peer == 1 and isinstance(error, TimeoutError)


def test_payload_that_changes_before_its_encryption_is_not_delivered(start_mesh):
    first, second = create_mesh_factories(2)
    payload = bytearray(100)
    start_mesh(first)[0].send(1, 1, b"", [memoryview(payload)])
    payload[50] = 1
    _, handler = start_mesh(second)
    assert "the payload of a frame" in str(handler.errors.get(timeout=TIMEOUT)[1])
    assert handler.messages.empty()


def test_ciphertext_for_blocked_peers_takes_bounded_memory(start_mesh):
    peer_count = 60
    is_released = threading.Event()
    is_blocked = threading.Semaphore(0)

    class BlockedHandler(RecordingHandler):
        def get_buffers(self, peer, header, payload_bytes):
            is_blocked.release()
            is_released.wait()
            raise ConnectionAbortedError

    first, *others = create_mesh_factories(peer_count + 1)
    mesh, _ = start_mesh(first)
    for factory in others:
        start_mesh(factory, BlockedHandler())
    payload = memoryview(bytes(64 << 20))
    tracemalloc.start()
    try:
        for peer in range(1, peer_count + 1):
            mesh.send(peer, 1, b"bulk", [payload])
        assert all(is_blocked.acquire(timeout=TIMEOUT) for _ in others)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
        is_released.set()
    assert peak_bytes < 8 << 20


def test_one_node_exchanges_messages_with_many_peers(start_mesh):
    nodes = [start_mesh(factory) for factory in create_mesh_factories(60)]
    for peer, (mesh, _) in enumerate(nodes[1:], start=1):
        nodes[0][0].send(peer, peer % 2, b"down")
        mesh.send(0, peer % 2, b"up", [memoryview(bytes([peer]) * 50_000)])
    received = sorted(nodes[0][1].messages.get(timeout=TIMEOUT) for _ in nodes[1:])
    assert received == [(peer, b"up", bytes([peer]) * 50_000) for peer in range(1, 60)]
    assert {handler.messages.get(timeout=TIMEOUT) for _, handler in nodes[1:]} == {
        (0, b"down", b"")
    }
