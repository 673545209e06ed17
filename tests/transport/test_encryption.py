"""Bytes after the handshake are unreadable, and are refused if they change."""

import asyncio
import random
import socket
import threading
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from soapstone.transport import connection as connection_module
from soapstone.transport.address import get_listener_address, open_listener
from soapstone.transport.channel import open_channel, serve_channels
from soapstone.transport.connection import Connection, open_connection
from soapstone.transport.frames import ChecksumError, encode_frame
from soapstone.transport.mesh import Mesh

TIMEOUT_SECONDS = 60


@pytest.fixture
def connections():
    with open_listener("127.0.0.1") as listener, ThreadPoolExecutor() as executor:
        address = get_listener_address(listener)
        future = executor.submit(open_connection, address, "secret", "label", TIMEOUT_SECONDS)
        server = Connection(listener.accept()[0])
        server.authenticate_as_server(lambda _: "secret", "label")
        server.socket.settimeout(None)
        with closing(server), closing(future.result()) as client:
            yield client, server


def intercept_message(client, server, message):
    """Return the bytes of `message` on the wire, which `server` then does not receive."""
    client.send(message)
    client.socket.sendall(b"end")
    data = b""
    while not data.endswith(b"end"):
        data += server.socket.recv(4096)
    return data.removesuffix(b"end")


@pytest.mark.parametrize("second_index", [0, 2])
def test_repeated_or_skipped_message_is_refused(connections, second_index):
    client, server = connections
    frames = [intercept_message(client, server, index) for index in range(3)]
    client.socket.sendall(frames[0] + frames[second_index])
    assert server.receive(int) == 0
    with pytest.raises(ChecksumError, match="authentication tag"):
        server.receive(int)


def test_reflected_message_is_refused(connections):
    client, server = connections
    server.socket.sendall(intercept_message(client, server, 1))
    with pytest.raises(ChecksumError, match="authentication tag"):
        client.receive(int)


def test_changed_unframed_bytes_fail_the_next_message(connections):
    client, server = connections
    client.send_buffers([b"ab", b"c"])
    ciphertext = bytearray(server.socket.recv(3, socket.MSG_WAITALL))
    ciphertext[2] ^= 1
    client.socket.sendall(ciphertext)
    client.send("end of chunk")
    server.receive_into(bytearray(3))
    with pytest.raises(ChecksumError, match="authentication tag"):
        server.receive(str)


def test_unframed_bytes_span_several_records(connections, monkeypatch):
    monkeypatch.setattr(connection_module, "MAX_RECORD_BYTES", 100)
    client, server = connections
    for byte_count in (99, 100, 101, 350):
        expected = random.Random(byte_count).randbytes(byte_count)
        client.send_buffers([expected[:7], b"", expected[7:]])
        client.send(byte_count)
        received = memoryview(bytearray(byte_count))
        server.receive_into(received[:50])
        server.receive_into(received[50:])
        assert (received, server.receive(int)) == (expected, byte_count)


def send_over_connection(address, data):
    with closing(open_connection(address, "secret", "label to 1", TIMEOUT_SECONDS)) as client:
        client.send(data)
        client.send_buffers([data])
        client.send(data)
        client.send_buffers([data])


def send_over_channel(address, data):
    async def send_messages():
        channel = await open_channel(address, "secret", "label to 1", bytes)
        for _ in range(4):
            channel.send(data)
        channel.close()

    asyncio.run(send_messages())


def send_over_mesh(address, data):
    is_sent = threading.Event()
    listener = open_listener("127.0.0.1")
    with closing(Mesh(listener, [None, address], 0, "secret", "label", None)) as mesh:
        mesh.send(1, 0, data, [memoryview(data)])
        mesh.send(1, 0, data, [memoryview(data)], is_sent.set)
        assert is_sent.wait(TIMEOUT_SECONDS)


@pytest.mark.parametrize("send_data", [send_over_connection, send_over_channel, send_over_mesh])
def test_equal_messages_of_two_connections_share_no_ciphertext(send_data):
    data = bytes(1000)
    traffic = b""
    for _ in range(2):
        with open_listener("127.0.0.1") as listener, ThreadPoolExecutor() as executor:
            future = executor.submit(send_data, get_listener_address(listener), data)
            with closing(Connection(listener.accept()[0])) as server:
                server.authenticate_as_server(lambda _: "secret", "label to 1")
                server.socket.settimeout(TIMEOUT_SECONDS)
                while part := server.socket.recv(4096):
                    traffic += part
            future.result()
    assert len(zlib.compress(traffic)) > len(traffic) > 8 * len(data)
    assert (
        len({traffic[index : index + 8] for index in range(len(traffic) - 7)}) == len(traffic) - 7
    )


def test_channel_refuses_an_inserted_frame():
    async def echo_messages(channel):
        while True:
            channel.send(await channel.receive())

    def run_client(address):
        with closing(open_connection(address, "secret", "label", TIMEOUT_SECONDS)) as client:
            client.send("sent")
            assert client.receive(str) == "sent"
            client.socket.sendall(2 * encode_frame("inserted"))
            with pytest.raises(ConnectionResetError):
                client.receive(str)

    async def run_server():
        listener = open_listener("127.0.0.1")
        async with await serve_channels(listener, "secret", "label", str, echo_messages):
            await asyncio.to_thread(run_client, get_listener_address(listener))

    asyncio.run(run_server())
