"""Encrypted asyncio connections that carry typed msgspec messages.

Every failure is an OSError: ConnectionError (with AuthenticationError and FrameError) or
TimeoutError.
"""

import asyncio
import logging
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from typing import Any

import msgspec

from soapstone.failpoints import reach_failpoint
from soapstone.transport import frames, handshake
from soapstone.transport.address import (
    ACCEPT_BATCH_SIZE,
    Address,
    configure_socket,
    restore_backlog,
)
from soapstone.transport.encryption import TAG_BYTES, Ciphers

logger = logging.getLogger(__name__)

PROGRESS_BYTES = 32 * 1024


class Channel:
    """One connection. Incoming messages are decoded as `message_type`, usually a tagged union."""

    def __init__(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, message_type: Any
    ) -> None:
        self._reader = reader
        self._writer = writer
        self._decoder = msgspec.msgpack.Decoder(message_type)
        self._ciphers: Ciphers | None = None  # None on a socket pair.

    @property
    def local_host(self) -> str:
        """The IP address of this end, which is one that the peer's network can reach."""
        return self._writer.get_extra_info("sockname")[0]

    @property
    def peer_host(self) -> str:
        """The IP address of the other end."""
        return self._writer.get_extra_info("peername")[0]

    def send(self, message: object) -> None:
        """Queue `message` without blocking. A closed channel drops it, and `receive` raises."""
        self.send_frame(frames.encode_frame(message))

    def send_frame(self, frame: bytes) -> None:
        """Queue the result of `encode_frame`, so that a broadcast is encoded only once."""
        if not self._writer.is_closing():
            self._writer.write(
                self._ciphers.outgoing.encrypt_frame(frame) if self._ciphers else frame
            )

    async def receive(self, on_progress: Callable[[], object] = lambda: None) -> Any:
        """Return the next message. After a cancellation or timeout, close the channel.

        `on_progress` is called whenever a part of the message has arrived, except for the last.
        """
        prefix = frames.decode_prefix(await self._read_part("prefix", frames.PREFIX_BYTES))
        body = await self._read_part("body", prefix.body_bytes, on_progress)
        return frames.decode_body(self._decoder, prefix, body)

    def close(self) -> None:
        """Close at once, dropping what the operating system has not accepted yet."""
        self._writer.transport.abort()

    async def _read_part(
        self, part: str, byte_count: int, on_progress: Callable[[], object] = lambda: None
    ) -> bytearray:
        byte_count += TAG_BYTES if self._ciphers else 0
        data = bytearray(await self._read_exactly(min(byte_count, PROGRESS_BYTES)))
        while len(data) < byte_count:
            on_progress()
            data += await self._read_exactly(min(byte_count - len(data), PROGRESS_BYTES))
        if self._ciphers:
            data[:] = self._ciphers.incoming.decrypt_record(data)
        reach_failpoint("channel.received", arrays=[data], part=part)
        return data

    async def _read_exactly(self, byte_count: int) -> bytes:
        try:
            return await self._reader.readexactly(byte_count)
        except asyncio.IncompleteReadError:
            raise ConnectionResetError("the peer closed the connection") from None

    @asynccontextmanager
    async def _guard_handshake(self) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(handshake.HANDSHAKE_TIMEOUT_SECONDS):
                yield
        except BaseException:
            self.close()
            raise

    async def authenticate_as_client(self, secret: str, label: str) -> None:
        """Run the client's side of the handshake, and close the channel if it fails."""
        async with self._guard_handshake():
            client = handshake.ClientHandshake(secret, label)
            self._writer.write(client.hello)
            challenge = await self._read_exactly(handshake.CHALLENGE_BYTES)
            self._writer.write(client.answer_challenge(challenge))
            self._ciphers = client.ciphers

    async def authenticate_as_server(self, secret: str, label: str) -> None:
        """Run the server's side of the handshake, and close the channel if it fails."""
        async with self._guard_handshake():
            hello = await self._read_exactly(handshake.HELLO_BYTES)
            server = handshake.ServerHandshake(secret, label, hello)
            self._writer.write(server.challenge)
            server.verify_proof(await self._read_exactly(handshake.PROOF_BYTES))
            self._ciphers = server.ciphers


async def open_channel(address: Address, secret: str, label: str, message_type: Any) -> Channel:
    """Connect to `address` and authenticate. `message_type` is that of incoming messages."""
    reader, writer = await asyncio.open_connection(*address)
    channel = Channel(reader, writer, message_type)
    await channel.authenticate_as_client(secret, label)
    return channel


async def serve_channels(
    listener: socket.socket,
    secret: str,
    label: str,
    message_type: Any,
    handle_channel: Callable[[Channel], Awaitable[None]],
) -> asyncio.Server:
    """Run `handle_channel` for every authenticated connection to `listener`.

    The channel is closed when `handle_channel` returns or raises. An OSError is only logged.
    """

    async def accept_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        channel = Channel(reader, writer, message_type)
        try:
            configure_socket(writer.get_extra_info("socket"))
            await channel.authenticate_as_server(secret, label)
            await handle_channel(channel)
        # Some versions of asyncio log a traceback for a handler that ends as cancelled.
        except (OSError, asyncio.CancelledError) as error:
            logger.debug("connection from %s ended: %r", writer.get_extra_info("peername"), error)
        finally:
            channel.close()

    server = await asyncio.start_server(accept_connection, sock=listener, backlog=ACCEPT_BATCH_SIZE)
    restore_backlog(listener)
    return server
