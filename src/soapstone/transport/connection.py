"""Authenticated blocking connections: typed messages, and raw bytes without copies."""

import socket
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import cache
from typing import Any

import msgspec

from soapstone.failpoints import reach_failpoint
from soapstone.transport import frames, handshake
from soapstone.transport.address import Address, configure_socket
from soapstone.transport.message_tags import TAG_BYTES


class Connection:
    """A stream socket. Its timeout applies to each system call, so it bounds lack of progress."""

    def __init__(self, stream: socket.socket) -> None:
        self.socket = stream
        self.authenticators: handshake.Authenticators | None = None  # None on a socket pair.

    def send(self, message: object) -> None:
        """Send one message."""
        buffers = [frames.encode_frame(message)]
        if self.authenticators:
            buffers.append(self.authenticators.outgoing.compute_tag(buffers[0]))
        self._send_views(frames.cast_to_bytes(buffers))

    def send_buffers(self, buffers: Iterable[Any]) -> None:
        """Send the contiguous `buffers` without framing. The next message's tag covers them."""
        views = frames.cast_to_bytes(buffers)
        if self.authenticators:
            for view in views:
                self.authenticators.outgoing.add_bytes(view)
        self._send_views(views)

    def _send_views(self, views: list[memoryview]) -> None:
        while views:
            frames.advance_buffers(views, self.socket.sendmsg(views[: frames.MAX_IO_VECTORS]))

    def receive(self, message_type: Any, max_bytes: int | None = None) -> Any:
        """Return the next message, decoded as `message_type`. Refuse one above `max_bytes`."""
        encoded_prefix = self._read_part("prefix", frames.PREFIX_BYTES)
        prefix = frames.decode_prefix(encoded_prefix)
        if max_bytes is not None and prefix.body_bytes > max_bytes:
            raise frames.FrameError(
                f"a message has {prefix.body_bytes} bytes; the limit is {max_bytes}"
            )
        body = self._read_part("body", prefix.body_bytes)
        frames.verify_checksum("body", [body], prefix.body_checksum)
        if self.authenticators:
            tag = self._read_exactly(TAG_BYTES)
            self.authenticators.incoming.verify_tag(tag, encoded_prefix + body)
        return frames.decode_message(_get_decoder(message_type), body)

    def receive_into(self, buffer: Any) -> None:
        """Fill the contiguous `buffer` with bytes that the next `receive` authenticates."""
        for view in frames.cast_to_bytes([buffer]):
            self._fill_buffer(view)
            if self.authenticators:
                self.authenticators.incoming.add_bytes(view)
        reach_failpoint("connection.received", arrays=[buffer], part="payload")

    def interrupt(self) -> None:
        """Make every call on this connection fail, also one that blocks in another thread."""
        with suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        """Release the socket."""
        self.socket.close()

    def authenticate_as_client(self, secret: str, label: str, identity: int = 0) -> None:
        """Run the client's side of the handshake."""
        configure_socket(self.socket)
        client = handshake.ClientHandshake(secret, label, identity)
        self.socket.sendall(client.hello)
        challenge = bytes(self._read_exactly(handshake.CHALLENGE_BYTES))
        self.socket.sendall(client.answer_challenge(challenge))
        self.authenticators = client.authenticators

    def authenticate_as_server(self, get_secret: Callable[[int], str], label: str) -> int:
        """Run the server's side with the secret of the client's identity, and return that.

        The socket's timeout applies to the whole handshake. Set it again afterwards.
        """
        configure_socket(self.socket)
        timeout_seconds = self.socket.gettimeout() or handshake.HANDSHAKE_TIMEOUT_SECONDS
        deadline = time.monotonic() + timeout_seconds
        hello = self._read_before(deadline, handshake.HELLO_BYTES)
        server = handshake.ServerHandshake(get_secret(handshake.read_identity(hello)), label, hello)
        self.socket.sendall(server.challenge)
        identity = server.verify_proof(self._read_before(deadline, handshake.PROOF_BYTES))
        self.authenticators = server.authenticators
        return identity

    def _read_before(self, deadline: float, byte_count: int) -> bytes:
        data = b""
        while len(data) < byte_count:
            if (remaining_seconds := deadline - time.monotonic()) <= 0:
                raise TimeoutError("the peer did not complete the handshake")
            self.socket.settimeout(remaining_seconds)
            if not (part := self.socket.recv(byte_count - len(data))):
                raise ConnectionResetError("the peer closed the connection")
            data += part
        return data

    def _read_part(self, part: str, byte_count: int) -> bytearray:
        data = self._read_exactly(byte_count)
        reach_failpoint("connection.received", arrays=[data], part=part)
        return data

    def _read_exactly(self, byte_count: int) -> bytearray:
        data = bytearray(byte_count)
        self._fill_buffer(data)
        return data

    def _fill_buffer(self, buffer: Any) -> None:
        for view in frames.cast_to_bytes([buffer]):
            while view:
                byte_count = self.socket.recv_into(view)
                if not byte_count:
                    raise ConnectionResetError("the peer closed the connection")
                view = view[byte_count:]


def open_connection(
    address: Address, secret: str, label: str, timeout_seconds: float, identity: int = 0
) -> Connection:
    """Connect to `address` and authenticate."""
    connection = Connection(socket.create_connection(address, timeout_seconds))
    try:
        connection.authenticate_as_client(secret, label, identity)
    except BaseException:
        connection.close()
        raise
    return connection


@cache
def _get_decoder(message_type: Any) -> msgspec.msgpack.Decoder:
    return msgspec.msgpack.Decoder(message_type)
