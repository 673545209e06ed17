"""Serves a chunk store over authenticated TCP, with one thread for each connection."""

import hmac
import logging
import math
import socket
import threading
import time
from collections.abc import Callable
from contextlib import closing, suppress

import xxhash
from msgspec.structs import astuple

from soapstone.optimizer.state import ChunkState, sum_digests
from soapstone.protocol.credentials import (
    CREDENTIAL_SECONDS,
    GRANT_ID_LENGTH,
    derive_connection_key,
    derive_credential,
)
from soapstone.spec.commit_streams import MAX_STREAM_COUNT
from soapstone.spec.store_buffers import CIPHERTEXT_BYTES, LARGE_BUFFER_BYTES
from soapstone.storage import messages
from soapstone.storage.catalog import StoredChunk
from soapstone.storage.chain import Link, PieceStream, compute_checksum
from soapstone.storage.deletion_barrier import DeletionBarrier
from soapstone.storage.disk import allocate_buffer
from soapstone.storage.errors import StoreError
from soapstone.storage.replay_check import ChainChecker
from soapstone.storage.replayer import ChildFactory, Replayer, start_interpreter
from soapstone.storage.segment import PIECE_BYTES, ChunkEntry
from soapstone.storage.store import ChunkStore
from soapstone.storage.user_connections import UserConnections
from soapstone.transport.connection import Connection
from soapstone.transport.handshake import HANDSHAKE_TIMEOUT_SECONDS

logger = logging.getLogger(__name__)

MAX_HANDSHAKE_COUNT = 2048
MAX_USER_REQUEST_BYTES = 1 << 20

_ACCEPT_RETRY_SECONDS = 0.1
# Longer than a client's timeout, so that a client which waits for another store blames that one.
_TIMEOUT_FACTOR = 3
_Request = (
    messages.WriteSegment
    | messages.ReplayChains
    | messages.ReadChunks
    | messages.CheckChains
    | messages.ListChunks
    | messages.CountLinks
    | messages.ReadZeros
    | messages.Echo
    | messages.FollowBackup
)


class StoreServer:
    """Accepts connections on `listener`, which it takes ownership of, until `close`.

    A read credential is valid only while `grant_ids` has its grant.
    """

    def __init__(
        self,
        store: ChunkStore,
        listener: socket.socket,
        secret: str,
        start_replayer: ChildFactory = start_interpreter,
    ) -> None:
        self._store, self._listener, self._secret = store, listener, secret
        self._replayers = [Replayer(store, start_replayer) for _ in range(MAX_STREAM_COUNT)]
        self._timeout_seconds = _TIMEOUT_FACTOR * store.disk.timeout_seconds
        self.grant_ids: frozenset[str] = frozenset()
        self.follow_backup: Callable[[Connection], None] = Connection.interrupt
        self._connections: set[Connection] = set()
        self._user_connections = UserConnections()
        self._unauthenticated: dict[Connection, None] = {}  # Oldest first.
        self._handshake_lock = threading.Lock()
        self._chain_checkers: dict[tuple[str, bool], ChainChecker] = {}
        self._is_closed = False
        self._clock_offset_seconds = math.inf  # No credential is valid before the first `Ping`.
        self._thread = threading.Thread(target=self._accept_connections, name="store", daemon=True)
        self._thread.start()

    def set_controller_time(self, unix_time: float) -> None:
        """Expire credentials by the clock that issues them, which now shows `unix_time`."""
        self._clock_offset_seconds = unix_time - time.monotonic()

    def close(self) -> None:
        """Stop accepting, and interrupt every connection."""
        self._is_closed = True
        Connection(self._listener).interrupt()
        self._thread.join()
        self._listener.close()
        for connection in self._connections.copy():
            connection.interrupt()

    def _accept_connections(self) -> None:
        while not self._is_closed:
            try:
                connection = Connection(self._listener.accept()[0])
                threading.Thread(
                    target=self._serve_connection, args=[connection], daemon=True
                ).start()
            except (OSError, RuntimeError) as error:  # The latter: no thread can be started.
                if not self._is_closed:
                    logger.warning("the store cannot accept a connection: %s", error)
                    time.sleep(_ACCEPT_RETRY_SECONDS)

    def _serve_connection(self, connection: Connection) -> None:
        self._connections.add(connection)
        with closing(connection), suppress(OSError):
            connection.socket.settimeout(HANDSHAKE_TIMEOUT_SECONDS)
            connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            if identity := self._authenticate_client(connection):
                self._user_connections.add_connection(connection)
            try:
                while not self._is_closed:
                    self._serve_request(connection, identity)
            except StoreError as error:
                connection.send(messages.Failure(str(error)))
        self._connections.discard(connection)
        self._user_connections.remove_connection(connection)
        for replayer in self._replayers:
            replayer.remove_writer(connection)

    def _authenticate_client(self, connection: Connection) -> int:
        """Above `MAX_HANDSHAKE_COUNT`, end the oldest, so that silent peers block no client."""
        with self._handshake_lock:
            self._unauthenticated[connection] = None
            if len(self._unauthenticated) > MAX_HANDSHAKE_COUNT:
                oldest = next(iter(self._unauthenticated))
                del self._unauthenticated[oldest]
                oldest.interrupt()
        try:
            return connection.authenticate_as_server(self._get_secret, messages.STORE_LABEL)
        finally:
            with self._handshake_lock:
                self._unauthenticated.pop(connection, None)

    def _get_secret(self, identity: int) -> str:
        """Nodes have no identity. A user's is the expiry of a `ReadCredential`."""
        return derive_connection_key(self._secret, identity) if identity else self._secret

    def _check_credential(self, request: _Request, expires_at: int) -> str:
        """Return the id of the grant that allows `request`, or raise StoreError."""
        if not isinstance(request, messages.ReadChunks):
            raise StoreError("a read credential allows only reading chunks")
        grant_id = (request.ticket or "")[:GRANT_ID_LENGTH]
        expected = derive_credential(self._secret, request.job_id, expires_at, grant_id).ticket
        if not hmac.compare_digest((request.ticket or "").encode(), expected.encode()):
            raise StoreError(f"the read credential is not for job {request.job_id}")
        if time.monotonic() + self._clock_offset_seconds > expires_at:
            raise StoreError("the read credential has expired")
        if grant_id not in self.grant_ids:
            raise StoreError(
                "the token of the read credential was revoked, or the node has no controller"
            )
        return grant_id

    def _serve_request(self, connection: Connection, identity: int) -> None:
        # A node's step may take any time.
        connection.socket.settimeout(CREDENTIAL_SECONDS if identity else None)
        request = connection.receive(_Request, MAX_USER_REQUEST_BYTES if identity else None)
        if identity:
            grant_id = self._check_credential(request, identity)
            self._user_connections.record_request(connection, grant_id)
        connection.socket.settimeout(self._timeout_seconds)
        if isinstance(request, messages.WriteSegment):
            self._receive_segment(connection, request)
            return
        if isinstance(request, messages.ReplayChains):
            self._replayers[request.stream].serve_request(connection, request)
            return
        if isinstance(request, messages.FollowBackup):
            self.follow_backup(connection)
            return
        if isinstance(request, messages.ListChunks):
            holding = self._store.get_holding(request.job_id, request.key)
            connection.send(messages.ChunksListed(holding.chunks))
            return
        if isinstance(request, messages.CountLinks):
            chains = (
                self._store.find_chain(request.job_id, request.key, n) for n in request.numbers
            )
            counts = tuple(sum(len(chunk.entry.links) for chunk in chain) for chain in chains)
            connection.send(messages.LinksCounted(counts))
            return
        if isinstance(request, messages.Echo):
            connection.send(request)
            return
        if isinstance(request, messages.ReadZeros):
            _send_zeros(connection, request.byte_count)
            return
        if isinstance(request, messages.CheckChains):
            checker_key = request.job_id, bool(identity)
            checker = self._chain_checkers.setdefault(checker_key, ChainChecker(self._store))
            checker.serve_request(connection, request)
            return
        for number in request.numbers:
            if identity:  # A reader can make one request last for any time.
                self._check_credential(request, identity)
            if chain := self._store.find_chain(request.job_id, request.key, number):
                self._send_chain(connection, chain, request.part, is_for_user=bool(identity))
            else:
                connection.send(messages.Failure(f"no valid copy of chunk {number} is stored"))

    def _receive_segment(self, connection: Connection, request: messages.WriteSegment) -> None:
        job_id, key = request.job_id, request.key
        before_write = DeletionBarrier(self._store, job_id, key).wait_for_space
        with self._store.write_segment(job_id, key.generation, key, before_write) as writer:
            if writer.buffer_bytes == LARGE_BUFFER_BYTES:
                connection.ciphertext_buffer = allocate_buffer(CIPHERTEXT_BYTES)
            total_bytes = sum(link.byte_count for link in request.links)
            stream = PieceStream(writer.append_bytes(total_bytes, connection.receive_into))
            entries, offset = [], 0
            for number, byte_count, update in map(astuple, request.links):
                checksum = compute_checksum(number, key.step, update, stream.take_bytes(byte_count))
                entries.append(ChunkEntry(number, offset, (Link(byte_count, checksum, update),)))
                offset += byte_count
            connection.ciphertext_buffer = None
            checksum = sum_digests(entry.links[0].checksum for entry in entries)
            if connection.receive(messages.SegmentEnd).checksum != checksum:
                raise StoreError(f"the chunks of step {key.step} do not match their checksum")
            writer.finish(job_id, key, entries, request.base_generation)
        broken = self._store.find_unavailable(job_id, key, [entry.number for entry in entries])
        name = self._store.identity.name
        connection.send(messages.SegmentStored(name, tuple(broken), writer.disk_seconds))

    def _send_chain(
        self,
        connection: Connection,
        chain: list[StoredChunk],
        part: int | None,
        *,
        is_for_user: bool,
    ) -> None:
        links = tuple(link for chunk in chain for link in chunk.entry.links)
        remaining_bytes, skipped_bytes, hasher = sum(link.byte_count for link in links), 0, None
        if part is not None and len(links) == 1:
            remaining_bytes //= len(ChunkState._fields)
            skipped_bytes, hasher = part * remaining_bytes, xxhash.xxh3_64()
        connection.send(messages.ChunkStart(remaining_bytes, links if hasher is None else ()))

        def send_piece(piece: memoryview) -> None:
            nonlocal remaining_bytes, skipped_bytes
            start = min(skipped_bytes, len(piece))
            piece = piece[start : start + remaining_bytes]
            skipped_bytes -= start
            connection.send_buffers([piece])
            remaining_bytes -= len(piece)
            self._store.disk.transferred_bytes += len(piece)
            if hasher is not None:
                hasher.update(piece)

        try:
            for chunk in chain:
                self._store.reader.read_chunk(chunk, send_piece, is_for_user)
        except StoreError as error:
            while remaining_bytes:
                send_piece(memoryview(bytes(PIECE_BYTES)))
            connection.send(messages.Failure(str(error)))
        else:
            checksum = None if hasher is None else hasher.intdigest()
            connection.send(messages.ChunkEnd(links[-1].digest, checksum))


def _send_zeros(connection: Connection, byte_count: int) -> None:
    connection.send(messages.ChunkStart(byte_count))
    zeros = memoryview(bytes(min(byte_count, PIECE_BYTES)))
    for offset in range(0, byte_count, PIECE_BYTES):
        connection.send_buffers([zeros[: byte_count - offset]])
