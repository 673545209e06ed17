"""Streams an owner's chunks from live memory to the stores of their holders."""

import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from soapstone.optimizer.state import ChunkState, format_digest, hash_chunk, sum_digests
from soapstone.protocol.checkpoint import StateKey
from soapstone.spec.errors import CorruptionError
from soapstone.storage import messages
from soapstone.storage.chain import LoggedUpdate, compute_checksum
from soapstone.storage.errors import StoreWriteError
from soapstone.storage.packed_gradients import iterate_records, measure_link_bytes
from soapstone.storage.segment import PIECE_BYTES
from soapstone.transport.address import Address
from soapstone.transport.connection import Connection, open_connection
from soapstone.transport.frames import cast_to_bytes


class AppliedGradient(NamedTuple):
    """The gradient and the `Coefficients` that turned a chunk's previous state into its current.

    Any `unit` is correct. The link is short if `values` / `unit` have few significant bits.
    """

    values: NDArray[np.float32]
    coefficients: tuple[float, ...]
    unit: float = 1.0


class StateWriter:
    """Writes the current content of `states`, by chunk number, to each store in `holders`.

    One thread sends each piece to every store in turn, so it reads memory once, and the socket
    buffers keep all stores busy. After a StoreWriteError the writer is unusable. The last
    write sent `sent_bytes` to each store, and spent `holder_seconds[holder]` on its connection.
    That store's disk took `disk_seconds[holder]`.
    `base_key` is the stored state that `states` were loaded from, whose chains it may extend.

    `verify_chunks` gets the numbers of a segment's chunks after their memory was last read. If it
    raises, no store keeps the segment. The store `replaying_holder` replays each extended chain.
    The others have the same links, as their checksums show. `wait_for_turn` precedes the work on
    each piece, and may block for less than the stores' timeout. `stream` selects the replayer.
    """

    def __init__(
        self,
        job_id: str,
        states: Mapping[int, ChunkState],
        holders: Mapping[str, Address],
        secret: str,
        timeout_seconds: float = messages.DEFAULT_TIMEOUT_SECONDS,
        base_key: StateKey | None = None,
        verify_chunks: Callable[[Sequence[int]], None] = lambda numbers: None,
        replaying_holder: str | None = None,
        wait_for_turn: Callable[[], None] = lambda: None,
        stream: int = 0,
    ) -> None:
        self._stream = stream
        self._wait_for_turn = wait_for_turn
        self._replaying_holder = replaying_holder
        self._verify_chunks = verify_chunks
        self.progress_count = self.sent_bytes = 0
        self.holder_seconds: dict[str, float] = {}
        self.disk_seconds: dict[str, float] = {}
        self._job_id, self._holders, self._base_key = job_id, holders, base_key
        self._secret, self._timeout_seconds = secret, timeout_seconds
        self._connections: dict[str, Connection] = {}
        self._states = dict(sorted(states.items()))
        self._batch: list[memoryview] = []
        self._batch_bytes = 0

    def write_state(
        self,
        key: StateKey,
        gradients: Mapping[int, AppliedGradient],
        groups: Sequence[Iterable[int]] = (),
    ) -> tuple[str, tuple[str, ...]]:
        """Return the partial digest and the acknowledging nodes, once every store has fsynced.

        Chunks in `gradients` extend their chains. The others get a snapshot, as does each chunk
        whose chain a store reports as broken. `groups` divide the chunks into files, which a store
        deletes separately. Raises CorruptionError if a chain replays to another state.
        """
        self.sent_bytes, self.holder_seconds = 0, dict.fromkeys(self._holders, 0.0)
        self.disk_seconds = dict.fromkeys(self._holders, 0.0)
        digests, broken = [], set[int]()
        for numbers in groups or [self._states]:
            digest, replies = self._write_segment(key, numbers, gradients)
            digests.append(digest)
            broken.update(*(reply.broken_chunks for reply in replies))
        if self._replaying_holder and (numbers := sorted(gradients.keys() - broken)):
            broken.update(self._replay_chains(self._replaying_holder, key, numbers))
        if broken:
            _, replies = self._write_segment(key, sorted(broken), {})
        for reply in replies:
            if reply.broken_chunks:
                raise StoreWriteError(reply.holder, f"it lost chunks {sorted(reply.broken_chunks)}")
        return sum_digests(digests), tuple(reply.holder for reply in replies)

    def close(self) -> None:
        """Close the connections."""
        for connection in self._connections.values():
            connection.close()

    def _write_segment(
        self, key: StateKey, numbers: Iterable[int], gradients: Mapping[int, AppliedGradient]
    ) -> tuple[str, list[messages.SegmentStored]]:
        """Return the digest of the chunks `numbers`, and each store's reply."""
        links = tuple(self._build_link(n, key.step, gradients.get(n)) for n in numbers)
        base = self._base_key
        base_generation = (
            base.generation if base and base.step == key.step - 1 and gradients else None
        )
        self._send_message(messages.WriteSegment(self._job_id, key, links, base_generation))
        checksums, digests = [], []
        for link in links:
            number, _, update = astuple(link)
            pieces = self._send_pieces(self._iterate_buffers(link, gradients.get(number)))
            checksums.append(compute_checksum(number, key.step, update, pieces))
            digests.append(checksums[-1] if update is None else update.digest)
        self._send_batch()
        self._verify_chunks([link.number for link in links])
        self._send_message(messages.SegmentEnd(sum_digests(checksums)))
        return sum_digests(digests), list(map(self._receive_reply, self._holders))

    def _replay_chains(self, holder: str, key: StateKey, numbers: list[int]) -> tuple[int, ...]:
        """Return the chunks whose chains `holder` found broken. This is no part of its seconds."""
        write_seconds = self.holder_seconds[holder]
        reply_type = messages.ChainChecked | messages.ChainsReplayed | messages.Failure
        with self._use_connection(holder) as connection:
            connection.send(messages.ReplayChains(self._job_id, key, tuple(numbers), self._stream))
            while isinstance(reply := connection.receive(reply_type), messages.ChainChecked):
                self.progress_count += 1
        self.holder_seconds[holder] = write_seconds
        if not isinstance(reply, messages.ChainsReplayed):
            raise StoreWriteError(holder, reply.reason)
        if reply.wrong_chunks:
            raise CorruptionError(
                f"the redo log of chunk {reply.wrong_chunks[0]} at step {key.step} replays to "
                f"another state on node {holder}"
            )
        return reply.broken_chunks

    def _build_link(
        self, number: int, step: int, gradient: AppliedGradient | None
    ) -> messages.NewLink:
        self._wait_for_turn()
        state = self._states[number]
        if gradient is None:
            return messages.NewLink(number, sum(array.nbytes for array in state))
        self.progress_count += 1
        digest = format_digest(hash_chunk(number, step, state))
        update = LoggedUpdate(tuple(map(float, gradient.coefficients)), digest)
        return messages.NewLink(number, measure_link_bytes(gradient.values, gradient.unit), update)

    def _iterate_buffers(
        self, link: messages.NewLink, gradient: AppliedGradient | None
    ) -> Iterator[Any]:
        """Yield the bytes of `link`. A gradient is packed again, so that none stays in memory."""
        if gradient is None:
            yield from self._states[link.number]
        elif link.byte_count == gradient.values.nbytes:
            yield gradient.values
        else:
            remaining_bytes = link.byte_count
            for record in iterate_records(gradient.values, gradient.unit):
                if (remaining_bytes := remaining_bytes - len(record)) >= 0:
                    yield record
            if remaining_bytes:
                raise CorruptionError(f"the mean gradient of chunk {link.number} changed in memory")

    def _send_pieces(self, buffers: Iterable[Any]) -> Iterator[memoryview]:
        for piece in _cut_pieces(buffers):
            yield piece
            self._batch.append(piece)
            self._batch_bytes += len(piece)
            if self._batch_bytes >= PIECE_BYTES:
                self._send_batch()

    def _send_batch(self) -> None:
        self._wait_for_turn()
        for holder in self._holders:
            with self._use_connection(holder) as connection:
                connection.send_buffers(self._batch)
        self.progress_count += self._batch_bytes
        self.sent_bytes += self._batch_bytes
        self._batch, self._batch_bytes = [], 0

    def _send_message(self, message: Any) -> None:
        for holder in self._holders:
            with self._use_connection(holder) as connection:
                connection.send(message)

    def _receive_reply(self, holder: str) -> messages.SegmentStored:
        with self._use_connection(holder) as connection:
            reply = connection.receive(messages.SegmentStored | messages.Failure)
        if isinstance(reply, messages.Failure):
            raise StoreWriteError(holder, reply.reason)
        self.disk_seconds[holder] += reply.disk_seconds
        return reply

    @contextmanager
    def _use_connection(self, holder: str) -> Iterator[Connection]:
        try:
            if holder not in self._connections:
                self._connections[holder] = open_connection(
                    self._holders[holder], self._secret, messages.STORE_LABEL, self._timeout_seconds
                )
            start_time = time.perf_counter()
            yield self._connections[holder]
            self.holder_seconds[holder] += time.perf_counter() - start_time
        except OSError as error:
            raise StoreWriteError(holder, self._read_refusal(holder) or error) from error

    def _read_refusal(self, holder: str) -> str | None:
        """Return the reason that a store sent before it closed the connection, if any."""
        if connection := self._connections.get(holder):
            with suppress(OSError):
                connection.socket.setblocking(False)
                return connection.receive(messages.Failure).reason
        return None


def _cut_pieces(buffers: Iterable[Any]) -> Iterator[memoryview]:
    for buffer in buffers:
        for view in cast_to_bytes([buffer]):
            yield from (view[i : i + PIECE_BYTES] for i in range(0, len(view), PIECE_BYTES))
