"""Streams an owner's chunks from live memory to the stores of their holders."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any

from soapstone.optimizer.state import ChunkState, format_digest, hash_chunk
from soapstone.protocol.checkpoint import StateKey
from soapstone.storage import messages
from soapstone.storage.errors import StoreWriteError
from soapstone.storage.segment import PIECE_BYTES
from soapstone.transport.address import Address
from soapstone.transport.connection import Connection, open_connection
from soapstone.transport.frames import cast_to_bytes


class StateWriter:
    """Writes the current content of `states`, by chunk number, to each store in `holders`.

    One thread sends each piece to every store in turn, so it reads memory once, and the socket
    buffers keep all stores busy. After a StoreWriteError the writer is unusable.
    """

    def __init__(
        self,
        job_id: str,
        states: Mapping[int, ChunkState],
        holders: Mapping[str, Address],
        secret: str,
        timeout_seconds: float = messages.DEFAULT_TIMEOUT_SECONDS,
    ) -> None:
        self.sent_bytes = 0
        self._job_id, self._holders = job_id, holders
        self._secret, self._timeout_seconds = secret, timeout_seconds
        self._connections: dict[str, Connection] = {}
        self._pieces = {number: _cut_pieces(state) for number, state in sorted(states.items())}
        self._sizes = tuple((n, sum(map(len, pieces))) for n, pieces in self._pieces.items())
        self._batch: list[memoryview] = []
        self._batch_bytes = 0

    def write_state(self, key: StateKey) -> tuple[str, tuple[str, ...]]:
        """Return the partial digest and the acknowledging nodes, once every store has fsynced."""
        self._send_message(messages.WriteSegment(self._job_id, key, self._sizes))
        partial_digest = format_digest(
            sum(hash_chunk(n, key.step, self._send_pieces(p)) for n, p in self._pieces.items())
        )
        self._send_batch()
        self._send_message(messages.SegmentEnd(partial_digest))
        return partial_digest, tuple(map(self._receive_acknowledgement, self._holders))

    def close(self) -> None:
        """Close the connections."""
        for connection in self._connections.values():
            connection.close()

    def _send_pieces(self, pieces: list[memoryview]) -> Iterator[memoryview]:
        for piece in pieces:
            yield piece
            self._batch.append(piece)
            self._batch_bytes += len(piece)
            if self._batch_bytes >= PIECE_BYTES:
                self._send_batch()

    def _send_batch(self) -> None:
        for holder in self._holders:
            with self._use_connection(holder) as connection:
                connection.send_buffers(self._batch)
        self.sent_bytes += self._batch_bytes
        self._batch, self._batch_bytes = [], 0

    def _send_message(self, message: Any) -> None:
        for holder in self._holders:
            with self._use_connection(holder) as connection:
                connection.send(message)

    def _receive_acknowledgement(self, holder: str) -> str:
        with self._use_connection(holder) as connection:
            reply = connection.receive(messages.SegmentStored | messages.Failure)
        if isinstance(reply, messages.Failure):
            raise StoreWriteError(holder, reply.reason)
        return reply.holder

    @contextmanager
    def _use_connection(self, holder: str) -> Iterator[Connection]:
        try:
            if holder not in self._connections:
                self._connections[holder] = open_connection(
                    self._holders[holder], self._secret, messages.STORE_LABEL, self._timeout_seconds
                )
            yield self._connections[holder]
        except OSError as error:
            raise StoreWriteError(holder, self._read_refusal(holder) or error) from error

    def _read_refusal(self, holder: str) -> str | None:
        """Return the reason that a store sent before it closed the connection, if any."""
        if connection := self._connections.get(holder):
            with suppress(OSError):
                connection.socket.setblocking(False)
                return connection.receive(messages.Failure).reason
        return None


def _cut_pieces(state: ChunkState) -> list[memoryview]:
    return [
        view[start : start + PIECE_BYTES]
        for view in cast_to_bytes(state)
        for start in range(0, len(view), PIECE_BYTES)
    ]
