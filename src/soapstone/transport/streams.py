"""The two ends of one mesh connection, over non-blocking sockets.

A connection carries the messages of one lane in one direction. After the handshake each message
is a frame whose body is the header. The handler sees no part before its checksum and its tag are
verified.
"""

import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import Protocol

from soapstone.failpoints import reach_failpoint
from soapstone.transport import frames, handshake
from soapstone.transport.address import configure_socket
from soapstone.transport.frames import MAX_IO_VECTORS, FrameError, advance_buffers, cast_to_bytes
from soapstone.transport.message_tags import TAG_BYTES, MessageAuthenticator

LANE_COUNT = 2
MAX_HEADER_BYTES = 1 << 20
MAX_PAYLOAD_BYTES = 1 << 40

# One read of this size returns many small messages. At most this much of a payload is copied.
_READ_AHEAD_BYTES = 16 << 10


class MeshHandler(Protocol):
    """Receives a mesh's events, on its I/O thread. Its methods must not block."""

    def get_buffers(self, peer: int, header: bytes, payload_bytes: int) -> Sequence[memoryview]:
        """Return contiguous buffers that total `payload_bytes`, which is not 0."""

    def handle_message(self, peer: int, header: bytes) -> None:
        """Process a message whose payload has arrived."""

    def handle_error(self, peer: int, error: Exception) -> None:
        """Process the failure of a connection, or an exception from another callback."""


class OutboundStream:
    """The queue and socket for one (peer, lane). `lock` guards all of its state."""

    def __init__(self, peer: int, lane: int, client: handshake.ClientHandshake) -> None:
        self.peer, self.lane = peer, lane
        self.lock = threading.Lock()
        self.socket: socket.socket | None = None
        self.is_authenticated = False
        self.is_closed = False
        self._client = client
        self._is_hello_sent = False
        self._challenge = b""
        self._buffers: list[memoryview] = []
        self._untagged_parts: list[tuple[list[memoryview], memoryview]] = []
        self._queued_bytes = self._sent_bytes = 0
        self._callbacks: deque[tuple[int, Callable[[], None]]] = deque()

    @property
    def has_queued_bytes(self) -> bool:
        """Whether part of a message has not been passed to the operating system."""
        return bool(self._buffers)

    @property
    def needs_write(self) -> bool:
        """Whether `write` has work to do as soon as the socket is writable."""
        return self.has_queued_bytes if self.is_authenticated else not self._is_hello_sent

    def enqueue(
        self, header: bytes, payload: Sequence[memoryview], on_sent: Callable[[], None] | None
    ) -> None:
        """Append one message to the queue."""
        views = cast_to_bytes(payload) if payload else []
        frame = memoryview(bytearray(frames.add_prefix(header, views) + bytes(TAG_BYTES)))
        self._untagged_parts.append(([frame[:-TAG_BYTES]], frame[-TAG_BYTES:]))
        buffers = [frame]
        if views:
            payload_tag = memoryview(bytearray(TAG_BYTES))
            self._untagged_parts.append((views, payload_tag))
            buffers += [*views, payload_tag]
        if self.is_authenticated:
            self._fill_tags()
        self._buffers += buffers
        self._queued_bytes += sum(map(len, buffers))
        if on_sent is not None:
            self._callbacks.append((self._queued_bytes, on_sent))

    def _fill_tags(self) -> None:
        """Write the tags of the queued messages, which have no key before the handshake."""
        authenticator = self._client.authenticators.outgoing
        for views, tag in self._untagged_parts:
            tag[:] = authenticator.compute_tag(*views)
        self._untagged_parts.clear()

    def write(self) -> None:
        """Make one system call that sends the hello or queued bytes."""
        assert self.socket is not None
        if self.is_authenticated:
            byte_count = self.socket.sendmsg(self._buffers[:MAX_IO_VECTORS])
            advance_buffers(self._buffers, byte_count)
            self._sent_bytes += byte_count
        else:
            self.socket.send(self._client.hello)  # Fits in the empty socket buffer.
            self._is_hello_sent = True

    def read(self) -> None:
        """Continue the handshake. After it, a readable socket is a closed one."""
        assert self.socket is not None
        data = self.socket.recv(max(1, handshake.CHALLENGE_BYTES - len(self._challenge)))
        if not data or self.is_authenticated:
            raise ConnectionResetError("the peer closed the connection")
        self._challenge += data
        if len(self._challenge) == handshake.CHALLENGE_BYTES:
            configure_socket(self.socket)
            self.socket.send(self._client.answer_challenge(self._challenge))
            self._fill_tags()
            self.is_authenticated = True

    def pop_callbacks(self) -> list[Callable[[], None]]:
        """Remove and return the `on_sent` callbacks of the messages that have been sent."""
        callbacks = []
        while self._callbacks and self._callbacks[0][0] <= self._sent_bytes:
            callbacks.append(self._callbacks.popleft()[1])
        return callbacks


class InboundStream:
    """An accepted connection. `peer` is None until it has authenticated."""

    _authenticator: MessageAuthenticator  # Set together with `peer`.

    def __init__(
        self, stream: socket.socket, secret: str, label: str, handler: MeshHandler
    ) -> None:
        self.socket = stream
        self.peer: int | None = None
        self.lane = 0
        self._deadline = time.monotonic() + handshake.HANDSHAKE_TIMEOUT_SECONDS
        self._secret, self._label, self._handler = secret, label, handler
        self._server: handshake.ServerHandshake | None = None
        self._unparsed = b""
        self._header = b""
        self._payload: list[memoryview] = []
        self._payload_checksum = 0
        self._payload_tag = memoryview(bytearray(TAG_BYTES))
        self._buffers: list[memoryview] = []  # What has not arrived of `_payload` and its tag.

    def is_handshake_expired(self, now: float) -> bool:
        """Return whether the peer has failed to authenticate by the monotonic time `now`."""
        return self.peer is None and now > self._deadline

    def read(self) -> None:
        """Make one system call, and deliver every message that it completes."""
        if self._buffers:
            byte_count = self.socket.recvmsg_into(self._buffers[:MAX_IO_VECTORS])[0]
            advance_buffers(self._buffers, byte_count)
            if not self._buffers:
                assert self.peer is not None
                self._deliver_message(self.peer)
        else:
            data = self.socket.recv(max(_READ_AHEAD_BYTES, len(self._unparsed)))
            byte_count = len(data)
            self._unparsed += data
            if self.peer is None:
                self._continue_handshake()
            if self.peer is not None:
                self._parse_messages(self.peer)
        if not byte_count:
            raise ConnectionResetError("the peer closed the connection")

    def _continue_handshake(self) -> None:
        size = handshake.HELLO_BYTES if self._server is None else handshake.PROOF_BYTES
        if len(self._unparsed) < size:
            return
        data, self._unparsed = self._unparsed[:size], self._unparsed[size:]
        if self._server is None:
            self._server = handshake.ServerHandshake(self._secret, self._label, data)
            self.socket.send(self._server.challenge)  # Fits in the empty socket buffer.
        else:
            self.peer, self.lane = divmod(self._server.verify_proof(data), LANE_COUNT)
            self._authenticator = self._server.authenticators.incoming

    def _parse_messages(self, peer: int) -> None:
        data = memoryview(self._unparsed)
        while len(data) >= frames.PREFIX_BYTES:
            prefix = frames.decode_prefix(_copy_part("prefix", data[: frames.PREFIX_BYTES]))
            header_bytes, header_checksum, payload_bytes, self._payload_checksum = prefix
            if header_bytes > MAX_HEADER_BYTES or payload_bytes > MAX_PAYLOAD_BYTES:
                raise FrameError(
                    f"a header of {header_bytes} bytes with a payload of {payload_bytes} exceeds"
                    f" the limits of {MAX_HEADER_BYTES} and {MAX_PAYLOAD_BYTES}"
                )
            stop = frames.PREFIX_BYTES + header_bytes
            if stop + TAG_BYTES > len(data):
                break
            self._header = bytes(_copy_part("body", data[frames.PREFIX_BYTES : stop]))
            frames.verify_checksum("body", [self._header], header_checksum)
            self._authenticator.verify_tag(data[stop : stop + TAG_BYTES], data[:stop])
            stop += TAG_BYTES
            if payload_bytes:
                stop += self._start_payload(peer, payload_bytes, data[stop:])
            if not self._buffers:
                self._deliver_message(peer)
            data = data[stop:]
        self._unparsed = bytes(data)

    def _deliver_message(self, peer: int) -> None:
        if self._payload:
            reach_failpoint("mesh.received", arrays=self._payload, part="payload")
            frames.verify_checksum("payload", self._payload, self._payload_checksum)
            self._authenticator.verify_tag(self._payload_tag, *self._payload)
            self._payload = []
        self._handler.handle_message(peer, self._header)

    def _start_payload(self, peer: int, payload_bytes: int, read_ahead: memoryview) -> int:
        """Copy the start of a payload from `read_ahead`, and return the number of bytes used."""
        buffers = cast_to_bytes(self._handler.get_buffers(peer, self._header, payload_bytes))
        capacity = sum(map(len, buffers))
        if capacity != payload_bytes:
            raise FrameError(f"a payload of {payload_bytes} bytes has buffers of {capacity}")
        self._payload = buffers.copy()
        buffers.append(self._payload_tag)
        offset = 0
        for buffer in buffers:
            part = read_ahead[offset : offset + len(buffer)]
            if not part:
                break
            buffer[: len(part)] = part
            offset += len(part)
        advance_buffers(buffers, offset)
        self._buffers = buffers
        return offset


def _copy_part(part: str, data: memoryview) -> bytearray:
    copy = bytearray(data)
    reach_failpoint("mesh.received", arrays=[copy], part=part)
    return copy
