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
from dataclasses import dataclass
from typing import NamedTuple, Protocol

from soapstone.failpoints import reach_failpoint
from soapstone.transport import frames, handshake
from soapstone.transport.address import configure_socket
from soapstone.transport.encryption import MAX_RECORD_BYTES, PIECE_BYTES, TAG_BYTES, Decryptor
from soapstone.transport.frames import MAX_IO_VECTORS, FrameError, advance_buffers, cast_to_bytes
from soapstone.transport.packing import (
    SEGMENT_ALIGNMENT,
    Codec,
    PackedPayload,
    SegmentReader,
    pack_segment,
)
from soapstone.transport.receive_meter import ReceiveMeter

LANE_COUNT = 2
MAX_HEADER_BYTES = 1 << 20
MAX_PAYLOAD_BYTES = MAX_RECORD_BYTES

Payload = Sequence[memoryview] | PackedPayload
"""Contiguous buffers, or one that travels packed."""

_NO_BYTES = memoryview(b"")
_BUFFER_BYTES = PIECE_BYTES + 2 * SEGMENT_ALIGNMENT
"""A piece, and room for a segment that was rounded up and its header."""


class SharedBuffers(NamedTuple):
    """The temporary memory that all streams of one I/O thread use in turn."""

    ciphertext: memoryview
    plaintext: memoryview


def allocate_shared_buffers() -> SharedBuffers:
    """Return buffers for pieces of up to `PIECE_BYTES`."""
    return SharedBuffers(memoryview(bytearray(_BUFFER_BYTES)), memoryview(bytearray(_BUFFER_BYTES)))


class MeshHandler(Protocol):
    """Receives a mesh's events, on its I/O thread. Its methods must not block."""

    def get_buffers(self, peer: int, header: bytes, payload_bytes: int) -> Payload:
        """Return buffers that total `payload_bytes`, which is not 0, with the sender's codec."""

    def handle_message(self, peer: int, header: bytes) -> None:
        """Process a message whose payload has arrived."""

    def handle_error(self, peer: int, error: Exception) -> None:
        """Process the failure of a connection, or an exception from another callback."""


@dataclass(slots=True)
class _QueuedMessage:
    """The parts of a message that have not been encrypted."""

    frame: bytes
    payload: list[memoryview]
    codec: Codec | None
    on_sent: Callable[[], None] | None


class OutboundStream:
    """The queue and socket for one (peer, lane). `lock` guards all of its state."""

    def __init__(self, peer: int, lane: int, client: handshake.ClientHandshake) -> None:
        self.peer = peer
        self.lane = lane
        self.lock = threading.Lock()
        self.socket: socket.socket | None = None
        self.is_authenticated = False
        self.is_closed = False
        self._client = client
        self._is_hello_sent = False
        self._challenge = b""
        self._messages: deque[_QueuedMessage] = deque()
        self._ciphertext = _NO_BYTES  # What the socket has not accepted yet.
        self._callbacks: list[Callable[[], None]] = []  # Of the messages that end in `_ciphertext`.

    @property
    def has_queued_bytes(self) -> bool:
        """Whether part of a message has not been passed to the operating system."""
        return bool(self._ciphertext or self._messages)

    @property
    def needs_write(self) -> bool:
        """Whether `write` has work to do as soon as the socket is writable."""
        return self.has_queued_bytes if self.is_authenticated else not self._is_hello_sent

    @property
    def is_blocked(self) -> bool:
        """Whether the socket has refused ciphertext, which the stream must keep."""
        return bool(self._ciphertext)

    def enqueue(self, header: bytes, payload: Payload, on_sent: Callable[[], None] | None) -> None:
        """Append one message to the queue."""
        views, codec = _split_payload(payload)
        frame = frames.add_prefix(header, views)
        self._messages.append(_QueuedMessage(frame, views, codec, on_sent))

    def write(self, buffers: SharedBuffers | None, max_bytes: int = PIECE_BYTES) -> None:
        """Make one system call that sends the hello, or about `max_bytes` of queued messages.

        Only messages with a payload need `buffers`.
        """
        assert self.socket is not None
        if not self.is_authenticated:
            self.socket.send(self._client.hello)  # Fits in the empty socket buffer.
            self._is_hello_sent = True
        elif self._ciphertext:
            self._ciphertext = self._ciphertext[self.socket.send(self._ciphertext) :] or _NO_BYTES
        else:
            parts = self._encrypt_messages(buffers, max_bytes)
            try:
                advance_buffers(parts, self.socket.sendmsg(parts[:MAX_IO_VECTORS]))
            finally:
                if parts:  # The next stream overwrites `buffers`.
                    self._ciphertext = memoryview(b"".join(parts))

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
            self.is_authenticated = True

    def pop_callbacks(self) -> list[Callable[[], None]]:
        """Remove and return the `on_sent` callbacks of the messages that have been sent."""
        if self._ciphertext:
            return []
        callbacks = self._callbacks
        self._callbacks = []
        return callbacks

    def _encrypt_messages(self, buffers: SharedBuffers | None, max_bytes: int) -> list[memoryview]:
        encryptor = self._client.ciphers.outgoing
        parts = []
        offset = 0
        while self._messages and offset < max_bytes:
            message = self._messages[0]
            if message.frame:
                parts.append(memoryview(encryptor.encrypt_frame(message.frame)))
                message.frame = b""
                max_bytes -= len(parts[-1])
            if message.payload:
                assert buffers is not None
                output = buffers.ciphertext[offset:]
                byte_count = max(1, max_bytes - offset)
                if message.codec is None:
                    size = encryptor.encrypt_payload_into(message.payload, output[:byte_count])
                else:
                    byte_count += -byte_count % SEGMENT_ALIGNMENT
                    source = PackedPayload(message.payload[0][:byte_count], message.codec)
                    segment = pack_segment(source, buffers.plaintext)
                    advance_buffers(message.payload, len(source.data))
                    size = encryptor.encrypt_payload_into([segment], output)
                parts.append(output[:size])
                offset += size
                if message.payload:
                    break
                parts.append(memoryview(encryptor.finish_payload()))
            self._messages.popleft()
            if message.on_sent is not None:
                self._callbacks.append(message.on_sent)
        return parts


class InboundStream:
    """An accepted connection. `peer` is None until it has authenticated."""

    # The handshake sets these.
    _server: handshake.ServerHandshake
    _decryptor: Decryptor

    def __init__(
        self,
        stream: socket.socket,
        secret: str,
        label: str,
        handler: MeshHandler,
        meter: ReceiveMeter,
    ) -> None:
        self._meter = meter
        self._read_time = 0.0
        self.socket = stream
        self.peer: int | None = None
        self.lane = 0
        self._deadline = time.monotonic() + handshake.HANDSHAKE_TIMEOUT_SECONDS
        self._secret = secret
        self._label = label
        self._handler = handler
        self._prefix = frames.Prefix(0, 0, 0, 0)
        self._header = b""
        self._payload: list[memoryview] = []
        self._buffers: list[memoryview] = []  # What has not arrived of `_payload`.
        self._segments: SegmentReader | None = None
        self._expect_part(handshake.HELLO_BYTES, self._parse_hello)

    def is_handshake_expired(self, now: float) -> bool:
        """Return whether the peer has failed to authenticate by the monotonic time `now`."""
        return self.peer is None and now > self._deadline

    def read(self, buffer: memoryview) -> int:
        """Make one system call into the temporary `buffer`, and deliver the completed messages.

        Return the number of bytes that were read.
        """
        byte_count = self.socket.recv_into(buffer)
        data = buffer[:byte_count]
        if not data:
            raise ConnectionResetError("the peer closed the connection")
        now = time.perf_counter()
        if self._buffers and self.peer is not None:
            self._meter.add_read(self.peer, len(data), self._read_time, now)
        self._read_time = now
        while data:
            if self._buffers:
                data = data[self._decryptor.decrypt_payload(data, self._buffers) :]
                if self._segments and not self._buffers:
                    self._buffers = self._segments.list_next_buffers()
                continue
            missing_bytes = self._part_bytes - len(self._part)
            self._part += data[:missing_bytes]
            data = data[missing_bytes:]
            if len(self._part) == self._part_bytes:
                self._parse_part(self._part)
        return byte_count

    def _expect_part(self, byte_count: int, parse_part: Callable[[bytes], None]) -> None:
        """Pass the next `byte_count` bytes after `_buffers` to `parse_part`."""
        self._part = b""
        self._part_bytes = byte_count
        self._parse_part = parse_part

    def _parse_hello(self, hello: bytes) -> None:
        self._server = handshake.ServerHandshake(self._secret, self._label, hello)
        self.socket.send(self._server.challenge)  # Fits in the empty socket buffer.
        self._expect_part(handshake.PROOF_BYTES, self._parse_proof)

    def _parse_proof(self, proof: bytes) -> None:
        self.peer, self.lane = divmod(self._server.verify_proof(proof), LANE_COUNT)
        self._decryptor = self._server.ciphers.incoming
        self._expect_part(frames.PREFIX_BYTES + TAG_BYTES, self._parse_prefix)

    def _parse_prefix(self, record: bytes) -> None:
        self._prefix = frames.decode_prefix(self._decrypt_part("prefix", record))
        header_bytes, _, payload_bytes, _ = self._prefix
        if header_bytes > MAX_HEADER_BYTES or payload_bytes > MAX_PAYLOAD_BYTES:
            raise FrameError(
                f"a header of {header_bytes} bytes with a payload of {payload_bytes} exceeds"
                f" the limits of {MAX_HEADER_BYTES} and {MAX_PAYLOAD_BYTES}"
            )
        self._expect_part(header_bytes + TAG_BYTES, self._parse_header)

    def _parse_header(self, record: bytes) -> None:
        assert self.peer is not None
        self._header = bytes(self._decrypt_part("body", record))
        frames.verify_checksum("body", [self._header], self._prefix.body_checksum)
        payload_bytes = self._prefix.payload_bytes
        if not payload_bytes:
            self._deliver_message()
            return
        payload = self._handler.get_buffers(self.peer, self._header, payload_bytes)
        self._payload, _ = _split_payload(payload)
        capacity = sum(map(len, self._payload))
        if capacity != payload_bytes:
            raise FrameError(f"a payload of {payload_bytes} bytes has buffers of {capacity}")
        if isinstance(payload, PackedPayload):
            self._segments = SegmentReader(payload)
            self._buffers = self._segments.list_first_buffers()
        else:
            self._buffers = self._payload.copy()
        self._expect_part(TAG_BYTES, self._parse_payload_tag)

    def _parse_payload_tag(self, tag: bytes) -> None:
        self._decryptor.verify_payload(tag)
        reach_failpoint("mesh.received", arrays=self._payload, part="payload")
        frames.verify_checksum("payload", self._payload, self._prefix.payload_checksum)
        self._payload = []
        self._segments = None
        self._deliver_message()

    def _deliver_message(self) -> None:
        assert self.peer is not None
        self._expect_part(frames.PREFIX_BYTES + TAG_BYTES, self._parse_prefix)
        self._handler.handle_message(self.peer, self._header)

    def _decrypt_part(self, part: str, record: bytes) -> bytearray:
        data = bytearray(self._decryptor.decrypt_record(record))
        reach_failpoint("mesh.received", arrays=[data], part=part)
        return data


def _split_payload(payload: Payload) -> tuple[list[memoryview], Codec | None]:
    if isinstance(payload, PackedPayload):
        return cast_to_bytes([payload.data]), payload.codec
    return cast_to_bytes(payload) if payload else [], None
