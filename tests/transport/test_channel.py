"""Channels, the handshake and the frame parser."""

import asyncio
import random
import socket

import msgspec
import pytest

from soapstone.transport import frames, handshake
from soapstone.transport.address import get_listener_address, open_listener
from soapstone.transport.channel import Channel, open_channel, serve_channels
from soapstone.transport.connection import Connection
from tests.support.bit_flips import list_bit_flips


class Ping(msgspec.Struct, tag=True):
    text: str
    numbers: list[int]


def run_against_echo_server(run_client):
    async def echo_messages(channel):
        while True:
            channel.send(await channel.receive())

    async def run():
        listener = open_listener("127.0.0.1")
        async with await serve_channels(listener, "secret", "label", Ping, echo_messages):
            await run_client(get_listener_address(listener))

    asyncio.run(run())


def test_messages_arrive_typed_and_in_order():
    async def run_client(address):
        channel = await open_channel(address, "secret", "label", Ping)
        messages = [Ping("x" * size, [size]) for size in (0, 3_000_000, 5)]
        for message in messages:
            channel.send(message)
        assert [await channel.receive() for _ in messages] == messages
        channel.close()

    run_against_echo_server(run_client)


@pytest.mark.parametrize(("secret", "label"), [("other", "label"), ("secret", "other")])
def test_other_secret_or_label_is_rejected(secret, label):
    async def run_client(address):
        with pytest.raises(handshake.AuthenticationError, match="different cluster secret"):
            await open_channel(address, secret, label, Ping)

    run_against_echo_server(run_client)


@pytest.mark.parametrize(
    "frame",
    [
        frames.encode_prefix(frames.Prefix(frames.MAX_MESSAGE_BYTES + 1, 0, 0, 0)),
        frames.encode_frame([1]),
    ],
)
def test_invalid_frame_closes_the_connection(frame):
    async def run_client(address):
        channel = await open_channel(address, "secret", "label", Ping)
        channel.send_frame(frame)
        with pytest.raises(ConnectionError):
            await channel.receive()
        channel.close()

    run_against_echo_server(run_client)


def test_every_flipped_bit_is_detected_without_waiting_for_further_bytes():
    async def receive_frame(frame):
        reader = asyncio.StreamReader()
        reader.feed_data(frame)
        await asyncio.wait_for(Channel(reader, None, Ping).receive(), 60)

    for frame in list_bit_flips(frames.encode_frame(Ping("text", [1, 2]))):
        with pytest.raises(frames.ChecksumError):
            asyncio.run(receive_frame(frame))
        sender, receiver = socket.socketpair()
        with sender, receiver, pytest.raises(frames.ChecksumError):
            sender.sendall(frame)
            receiver.setblocking(False)
            Connection(receiver).receive(Ping)


def test_replayed_and_reflected_proofs_are_rejected():
    client = handshake.ClientHandshake("secret", "label", identity=7)
    server = handshake.ServerHandshake("secret", "label", client.hello)
    proof = client.answer_challenge(server.challenge)
    assert server.verify_proof(proof) == 7
    second_server = handshake.ServerHandshake("secret", "label", client.hello)
    for invalid_proof in (proof, second_server.challenge[-handshake.PROOF_BYTES :]):
        with pytest.raises(handshake.AuthenticationError):
            second_server.verify_proof(invalid_proof)


def test_version_mismatch_names_both_versions(monkeypatch):
    client = handshake.ClientHandshake("secret", "label")
    with monkeypatch.context() as patch:
        patch.setattr(handshake, "TRANSPORT_VERSION", 99)
        server = handshake.ServerHandshake("secret", "label", client.hello)
    with pytest.raises(handshake.AuthenticationError, match="version 99, expected 4"):
        client.answer_challenge(server.challenge)


def test_mutated_bodies_decode_or_raise_frame_error():
    decoder = msgspec.msgpack.Decoder(Ping)
    generator = random.Random(0)
    valid_body = msgspec.msgpack.encode(Ping("text", [1, 1 << 40, -3]))
    error_count = 0
    for _ in range(20_000):
        body = bytearray(valid_body)
        for _ in range(generator.randint(1, 3)):
            body[generator.randrange(len(body))] = generator.randrange(256)
        prefix = frames.decode_prefix(frames.add_prefix(body)[: frames.PREFIX_BYTES])
        try:
            assert isinstance(frames.decode_body(decoder, prefix, body), Ping)
        except frames.FrameError:
            error_count += 1
    assert 10_000 < error_count < 20_000
