"""Encrypted blocking connections: typed messages, and raw bytes between them."""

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
from soapstone.transport.encryption import (
    MAX_RECORD_BYTES,
    PIECE_BYTES,
    TAG_BYTES,
    Ciphers,
    Decryptor,
)


class Connection:
    """A stream socket. Its timeout applies to each system call, so it bounds lack of progress.

    The ciphertext of unframed bytes passes through `ciphertext_buffer`, or else through a temporary
    buffer of `PIECE_BYTES`. A larger one takes the GIL less often (journal/commit-phases.md).
    """

    def __init__(self, stream: socket.socket) -> None:
        self.socket = stream
        self.ciphertext_buffer: memoryview | None = None
        self.ciphers: Ciphers | None = None  # None on a socket pair.

    def send(self, message: object) -> None:
        """Send one message."""
        frame = frames.encode_frame(message)
        self._send_bytes([self.ciphers.outgoing.encrypt_frame(frame) if self.ciphers else frame])

    def send_buffers(self, buffers: Iterable[Any]) -> None:
        """Send the contiguous `buffers` without framing. Their tag precedes the next message."""
        if not self.ciphers:
            self._send_bytes(buffers)
            return
        encryptor = self.ciphers.outgoing
        views = frames.cast_to_bytes(buffers)
        ciphertext = self._get_ciphertext_buffer(views)
        while views:
            piece = ciphertext[: MAX_RECORD_BYTES - encryptor.payload_bytes]
            self._send_bytes([piece[: encryptor.encrypt_payload_into(views, piece)]])
            if encryptor.payload_bytes == MAX_RECORD_BYTES:
                self._send_bytes([encryptor.finish_payload()])

    def _send_bytes(self, buffers: Iterable[Any]) -> None:
        views = frames.cast_to_bytes(buffers)
        while views:
            frames.advance_buffers(views, self.socket.sendmsg(views[: frames.MAX_IO_VECTORS]))

    def receive(self, message_type: Any, max_bytes: int | None = None) -> Any:
        """Return the next message, decoded as `message_type`. Refuse one above `max_bytes`."""
        if self.ciphers and self.ciphers.incoming.payload_bytes:
            self.ciphers.incoming.verify_payload(self._read_exactly(TAG_BYTES))
        prefix = frames.decode_prefix(self._read_part("prefix", frames.PREFIX_BYTES))
        if max_bytes is not None and prefix.body_bytes > max_bytes:
            raise frames.FrameError(
                f"a message has {prefix.body_bytes} bytes; the limit is {max_bytes}"
            )
        body = self._read_part("body", prefix.body_bytes)
        return frames.decode_body(_get_decoder(message_type), prefix, body)

    def receive_into(self, buffer: Any) -> None:
        """Fill the contiguous `buffer` with bytes that the next `receive` authenticates."""
        if self.ciphers:
            self._decrypt_into(buffer, self.ciphers.incoming)
        else:
            self._fill_buffer(buffer)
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
        self.ciphers = client.ciphers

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
        self.ciphers = server.ciphers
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
        data = self._read_exactly(byte_count + (TAG_BYTES if self.ciphers else 0))
        if self.ciphers:
            data[:] = self.ciphers.incoming.decrypt_record(data)
        reach_failpoint("connection.received", arrays=[data], part=part)
        return data

    def _decrypt_into(self, buffer: Any, decryptor: Decryptor) -> None:
        views = frames.cast_to_bytes([buffer])
        ciphertext = self._get_ciphertext_buffer(views)
        while views:
            piece = ciphertext[: min(len(views[0]), MAX_RECORD_BYTES - decryptor.payload_bytes)]
            self._fill_buffer(piece)
            decryptor.decrypt_payload(piece, views)
            if decryptor.payload_bytes == MAX_RECORD_BYTES:
                decryptor.verify_payload(self._read_exactly(TAG_BYTES))

    def _get_ciphertext_buffer(self, views: list[memoryview]) -> memoryview:
        byte_count = min(PIECE_BYTES, sum(map(len, views)))
        return self.ciphertext_buffer or memoryview(bytearray(byte_count))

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
