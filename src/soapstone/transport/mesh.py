"""Worker-to-worker messages over lazily opened connections, served by one I/O thread."""

import errno
import os
import select
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress

from soapstone.transport.address import Address
from soapstone.transport.encryption import PIECE_BYTES
from soapstone.transport.handshake import ClientHandshake
from soapstone.transport.receive_meter import ReceiveMeter
from soapstone.transport.streams import (
    LANE_COUNT,
    MAX_HEADER_BYTES,
    InboundStream,
    MeshHandler,
    OutboundStream,
    Payload,
    allocate_shared_buffers,
)

__all__ = ["Mesh", "MeshHandler", "Payload"]

_EXPIRY_INTERVAL_SECONDS = 5.0
_SHARED_CIPHERTEXT_BYTES = 2 << 20
"""Divided among the blocked streams, since each keeps what its socket refuses."""

_PIECES_PER_TURN = 4
"""A stream moves this many pieces before the next poll, which costs as much as a tenth of one."""

Stream = InboundStream | OutboundStream


class Mesh:
    """Node `node_index` of the nodes at `addresses`. It takes ownership of `listener`.

    Only meshes with the same `secret` and `label` connect. A peer must listen before anything is
    sent to it, but may create its Mesh at any later time. `handler` gets one error for each failed
    peer; messages for a failed connection are dropped. A connection fails when the peer's machine
    accepts none of its pending bytes for `timeout_seconds`. `progress_count` rises whenever bytes
    of an authenticated peer arrive.
    """

    def __init__(
        self,
        listener: socket.socket,
        addresses: Sequence[Address],
        node_index: int,
        secret: str,
        label: str,
        handler: MeshHandler,
        timeout_seconds: float = 60.0,
    ) -> None:
        self._timeout_milliseconds = int(1000 * timeout_seconds)
        self._listener = listener
        self._addresses = addresses
        self._node_index = node_index
        self._secret = secret
        self._label = label
        self._handler = handler
        self._outbound: dict[tuple[int, int], OutboundStream] = {}
        self._streams: dict[int, Stream] = {}
        self._waiting_for_write: set[OutboundStream] = set()
        self._blocked: set[OutboundStream] = set()
        self._pending: deque[OutboundStream] = deque()
        self._failed_peers: set[int] = set()
        self._buffers = allocate_shared_buffers()
        self._is_closed = False
        self.progress_count = 0
        self.receive_meter = ReceiveMeter()
        self._wakeup_reader, self._wakeup_writer = socket.socketpair()
        self._poller = select.epoll()
        for stream in (listener, self._wakeup_reader):
            stream.setblocking(False)
            self._poller.register(stream, select.EPOLLIN)
        self._wakeup_writer.setblocking(False)
        self._thread = threading.Thread(target=self._run_loop, name="mesh", daemon=True)
        self._thread.start()

    def send(
        self,
        peer: int,
        lane: int,
        header: bytes,
        payload: Payload = (),
        on_sent: Callable[[], None] | None = None,
    ) -> None:
        """Queue a message, from any thread, without blocking. Each (peer, lane) is FIFO.

        `payload` is not copied: it must stay unchanged until the I/O thread calls `on_sent`.
        """
        if len(header) > MAX_HEADER_BYTES:
            raise ValueError(f"header has {len(header)} bytes, the limit is {MAX_HEADER_BYTES}")
        stream = self._outbound.get((peer, lane)) or self._create_outbound(peer, lane)
        is_io_thread = threading.get_ident() == self._thread.ident
        with stream.lock:
            if stream.is_closed:
                return
            is_scheduled = stream.has_queued_bytes
            stream.enqueue(header, payload, on_sent)
            if is_scheduled:
                return
            if stream.is_authenticated and not (is_io_thread or payload or on_sent):
                with suppress(OSError):  # The I/O thread repeats the call and reports the error.
                    stream.write(None)
                if not stream.has_queued_bytes:
                    return
        self._pending.append(stream)
        if not is_io_thread:
            self._wake_thread()

    def close(self) -> None:
        """Close every connection and drop queued messages. No callback starts afterwards."""
        self._is_closed = True
        self._wake_thread()
        if threading.current_thread() is not self._thread:
            self._thread.join()

    def _create_outbound(self, peer: int, lane: int) -> OutboundStream:
        if peer == self._node_index or peer not in range(len(self._addresses)):
            raise ValueError(f"peer {peer} is not another one of {len(self._addresses)} nodes")
        if lane not in range(LANE_COUNT):
            raise ValueError(f"lane {lane} is not below {LANE_COUNT}")
        identity = self._node_index * LANE_COUNT + lane
        client = ClientHandshake(self._secret, f"{self._label} to {peer}", identity)
        return self._outbound.setdefault((peer, lane), OutboundStream(peer, lane, client))

    def _wake_thread(self) -> None:
        with suppress(OSError):  # A full socket wakes the thread too; a closed one need not.
            self._wakeup_writer.send(b"\0")

    def _run_loop(self) -> None:
        next_expiry = time.monotonic() + _EXPIRY_INTERVAL_SECONDS
        while not self._is_closed:
            self._serve_events(self._poller.poll(_EXPIRY_INTERVAL_SECONDS))
            if time.monotonic() > next_expiry:
                self._expire_handshakes()
                next_expiry = time.monotonic() + _EXPIRY_INTERVAL_SECONDS
        for stream in list(self._streams.values()):
            self._close_stream(stream)
        for resource in (self._listener, self._wakeup_reader, self._wakeup_writer, self._poller):
            resource.close()

    def _serve_events(self, events: list[tuple[int, int]]) -> None:
        """Make a few reads or writes for each ready stream, lane 0 first."""
        ready: list[list[tuple[Stream, bool]]] = [[] for _ in range(LANE_COUNT)]
        for descriptor, mask in events:
            if stream := self._streams.get(descriptor):
                ready[stream.lane].append((stream, mask != select.EPOLLOUT))
            elif descriptor == self._listener.fileno():
                self._accept_connections()
            else:
                self._wakeup_reader.recv(4096)
        for streams in ready:
            for stream, is_readable in streams:
                self._serve_stream(stream, is_readable)
            while self._pending:
                self._serve_stream(self._pending.popleft(), is_readable=False)

    def _serve_stream(self, stream: Stream, is_readable: bool) -> None:
        if self._is_closed:
            return
        try:
            if isinstance(stream, OutboundStream):
                self._serve_outbound(stream, is_readable)
            else:
                self._serve_inbound(stream)
        except BlockingIOError:
            pass
        except Exception as error:
            self._close_stream(stream)
            if stream.peer is not None:
                self._report_error(stream.peer, error)

    def _serve_inbound(self, stream: InboundStream) -> None:
        buffer = self._buffers.ciphertext
        for _ in range(_PIECES_PER_TURN):
            byte_count = stream.read(buffer)
            self.progress_count += stream.peer is not None
            if byte_count < len(buffer) or self._is_closed:
                return

    def _serve_outbound(self, stream: OutboundStream, is_readable: bool) -> None:
        with stream.lock:
            if stream.is_closed:
                return
            if stream.socket is None:
                self._start_connect(stream)
            with suppress(BlockingIOError):
                if is_readable:
                    stream.read()
                self._write_pieces(stream)
            self._update_write_interest(stream)
            callbacks = stream.pop_callbacks()
        for callback in callbacks:
            callback()

    def _write_pieces(self, stream: OutboundStream) -> None:
        max_bytes = min(PIECE_BYTES, _SHARED_CIPHERTEXT_BYTES // (1 + len(self._blocked)))
        for _ in range(_PIECES_PER_TURN):
            if not stream.needs_write:
                return
            stream.write(self._buffers, max_bytes)
            if stream.is_blocked:
                return

    def _update_write_interest(self, stream: OutboundStream) -> None:
        assert stream.socket is not None
        if stream.is_blocked != (stream in self._blocked):
            self._blocked ^= {stream}
        if stream.needs_write != (stream in self._waiting_for_write):
            self._waiting_for_write ^= {stream}
            write_mask = select.EPOLLOUT if stream.needs_write else 0
            self._poller.modify(stream.socket, select.EPOLLIN | write_mask)

    def _start_connect(self, stream: OutboundStream) -> None:
        host, port = self._addresses[stream.peer]
        family, kind, _, _, endpoint = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        stream.socket = socket.socket(family, kind)
        self._register_stream(stream, stream.socket)
        timeout = self._timeout_milliseconds
        stream.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout)
        code = stream.socket.connect_ex(endpoint)
        if code not in (0, errno.EINPROGRESS):
            raise OSError(code, os.strerror(code))

    def _accept_connections(self) -> None:
        label = f"{self._label} to {self._node_index}"
        try:
            while True:
                connection, _ = self._listener.accept()
                stream = InboundStream(
                    connection, self._secret, label, self._handler, self.receive_meter
                )
                self._register_stream(stream, connection)
        except (BlockingIOError, ConnectionAbortedError):
            pass
        except OSError as error:  # For example, no file descriptor is left.
            self._poller.unregister(self._listener)
            self._report_error(self._node_index, error)

    def _register_stream(self, stream: Stream, connection: socket.socket) -> None:
        connection.setblocking(False)
        self._poller.register(connection, select.EPOLLIN)
        self._streams[connection.fileno()] = stream

    def _close_stream(self, stream: Stream) -> None:
        if isinstance(stream, OutboundStream):
            with stream.lock:
                stream.is_closed = True
            self._blocked.discard(stream)
        if stream.socket is not None:
            if self._streams.pop(stream.socket.fileno(), None):
                self._poller.unregister(stream.socket)
            stream.socket.close()

    def _report_error(self, peer: int, error: Exception) -> None:
        if peer not in self._failed_peers and not self._is_closed:
            self._failed_peers.add(peer)
            self._handler.handle_error(peer, error)

    def _expire_handshakes(self) -> None:
        now = time.monotonic()
        for stream in list(self._streams.values()):
            if isinstance(stream, InboundStream) and stream.is_handshake_expired(now):
                self._close_stream(stream)
