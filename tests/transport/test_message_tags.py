"""Bytes that change after the handshake are refused, even if their checksums are valid."""

import asyncio
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from soapstone.transport.address import get_listener_address, open_listener
from soapstone.transport.channel import serve_channels
from soapstone.transport.connection import Connection, open_connection
from soapstone.transport.frames import ChecksumError, encode_frame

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
    assert server.socket.recv(3, socket.MSG_WAITALL) == b"abc"
    client.socket.sendall(b"abd")
    client.send("end of chunk")
    server.receive_into(bytearray(3))
    with pytest.raises(ChecksumError, match="authentication tag"):
        server.receive(str)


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
