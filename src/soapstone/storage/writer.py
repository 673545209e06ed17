"""Streams an owner's chunks from live memory to the stores of their holders."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from soapstone.optimizer.state import ChunkState, format_digest, hash_chunk, sum_digests
from soapstone.protocol.checkpoint import StateKey
from soapstone.spec.errors import CorruptionError
from soapstone.storage import messages
from soapstone.storage.chain import LoggedUpdate, compute_checksum
from soapstone.storage.disk import allocate_buffer
from soapstone.storage.errors import StoreWriteError
from soapstone.storage.holder_connection import HolderConnection
from soapstone.storage.packed_gradients import iterate_records, measure_link_bytes
from soapstone.storage.segment import PIECE_BYTES
from soapstone.transport.address import Address
from soapstone.transport.connection import Connection, open_connection
from soapstone.transport.frames import cast_to_bytes


class AppliedGradient(NamedTuple):
    """The gradient and the `Coefficients` that turned a chunk's previous state into its current.

    Any `unit` is correct. The link is short if `values` / `unit` have few significant bits.
    If the gradient `ends_chain`, every holder stores a snapshot. Only the replaying holder gets the
    gradient, which is several times shorter, and derives its snapshot from that.
    """

    values: NDArray[np.float32]
    coefficients: tuple[float, ...]
    unit: float = 1.0
    ends_chain: bool = False


class StateWriter:
    """Writes the current content of `states`, by chunk number, to each store in `holders`.

    One thread sends each piece to every store in turn, so it reads memory once, and the socket
    buffers keep all stores busy. After an exception the writer is unusable.

    Args:
        base_key: The stored state that `states` were loaded from, whose chains they may extend.
        verify_chunks: Called with the chunk numbers of a segment after their memory was last read.
            If it raises, no store keeps the segment.
        replaying_holder: The store that replays each extended chain, while the next segment is
            written. The other stores have the same links, as their checksums show.
        wait_for_turn: Called before the work on each piece. It may block for less than the
            stores' timeout.
        stream: The index of the replayer in `replaying_holder`.

    Attributes:
        sent_bytes: The bytes that the last write sent to `replaying_holder`, or to each store.
        disk_seconds: The time that each holder's disk took for the last write.
        replayed_bytes: The bytes that `replaying_holder` read for the last write.
        replay_seconds: The time of that replay by holder, if there was one.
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
        ciphertext_buffer = allocate_buffer(PIECE_BYTES)

        def connect(holder: str) -> Connection:
            address = holders[holder]
            connection = open_connection(address, secret, messages.STORE_LABEL, timeout_seconds)
            connection.ciphertext_buffer = ciphertext_buffer
            return connection

        def create_connection(holder: str) -> HolderConnection:
            return HolderConnection(holder, partial(connect, holder))

        self.progress_count = 0
        self.sent_bytes = 0
        self.disk_seconds: dict[str, float] = {}
        self.replayed_bytes = 0
        self.replay_seconds: dict[str, float] = {}
        self._job_id = job_id
        self._states = dict(sorted(states.items()))
        self._base_key = base_key
        self._verify_chunks = verify_chunks
        self._wait_for_turn = wait_for_turn
        self._stream = stream
        self._connections = list(map(create_connection, holders))
        self._replay_connection = create_connection(replaying_holder) if replaying_holder else None
        self._deriving = [item for item in self._connections if item.holder == replaying_holder]
        self._targets = self._connections  # Of the segment that is being written.
        self._store_names: dict[str, str] = {}  # What each holder's store calls itself.
        self._pending_replay_count = 0
        self._batch: list[memoryview] = []
        self._batch_bytes = 0

    @property
    def holder_seconds(self) -> dict[str, float]:
        """The time that the last write spent on each holder's connection, without the replay."""
        return {connection.holder: connection.busy_seconds for connection in self._connections}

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
        self.sent_bytes = 0
        self.replayed_bytes = 0
        self.replay_seconds = {}
        for connection in self._connections:
            connection.busy_seconds = 0.0
            self.disk_seconds[connection.holder] = 0.0
        others = [item for item in self._connections if item not in self._deriving]
        logged = {n: gradient for n, gradient in gradients.items() if not gradient.ends_chain}
        derived = gradients.keys() - logged.keys() if self._deriving and others else set()
        segments = list(map(list, groups or [self._states]))
        # The longest chains go first. Snapshots need no replay, so they hide the others' replays.
        derived_segments = list(filter(None, ([n for n in s if n in derived] for s in segments)))
        derived_digests = []
        for numbers in derived_segments:
            derived_digests.append(self._write_segment(key, numbers, gradients, self._deriving)[0])
            self._request_replay(key, numbers, ends_chains=True)
        digests = []
        broken = set[int]()
        segments = [rest for s in segments if (rest := [n for n in s if n not in derived]) or not s]
        for numbers in sorted(segments, key=logged.keys().isdisjoint):
            digest, replies = self._write_segment(key, numbers, logged, self._connections)
            digests.append(digest)
            broken.update(*(reply.broken_chunks for reply in replies))
            self._request_replay(key, [n for n in numbers if n in logged and n not in broken])
        for numbers, expected_digest in zip(derived_segments, derived_digests, strict=True):
            digest, replies = self._write_segment(key, numbers, {}, others)
            if digest != expected_digest:
                raise CorruptionError(f"the state of step {key.step} changed while it was stored")
            digests.append(digest)
            broken.update(*(reply.broken_chunks for reply in replies))
        broken.update(self._finish_replays(key))
        if broken:
            for reply in self._write_segment(key, sorted(broken), {}, self._connections)[1]:
                if lost := sorted(reply.broken_chunks):
                    raise StoreWriteError(reply.holder, f"it lost chunks {lost}")
        return sum_digests(digests), tuple(self._store_names[c.holder] for c in self._connections)

    def close(self) -> None:
        """Close the connections."""
        for connection in filter(None, [*self._connections, self._replay_connection]):
            connection.close()

    def _write_segment(
        self,
        key: StateKey,
        numbers: Iterable[int],
        gradients: Mapping[int, AppliedGradient],
        targets: list[HolderConnection],
    ) -> tuple[str, list[messages.SegmentStored]]:
        """Return the digest of the chunks `numbers`, and the reply of each of `targets`."""
        self._targets = targets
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
        return sum_digests(digests), list(map(self._receive_reply, targets))

    def _request_replay(self, key: StateKey, numbers: list[int], ends_chains: bool = False) -> None:
        """Start the replay of the stored chains `numbers`, without waiting for its result."""
        if self._replay_connection and numbers:
            request = messages.ReplayChains(
                self._job_id, key, tuple(numbers), self._stream, ends_chains
            )
            self._replay_connection.send_message(request)
            self._pending_replay_count += 1

    def _finish_replays(self, key: StateKey) -> list[int]:
        """Wait for the requested replays, and return the chunks whose chains are broken."""
        connection = self._replay_connection
        broken: list[int] = []
        while connection and self._pending_replay_count:
            reply = connection.receive_reply(messages.ChainChecked | messages.ChainsReplayed)
            self.progress_count += 1
            if isinstance(reply, messages.ChainChecked):
                continue
            self._pending_replay_count -= 1
            self.replayed_bytes += reply.byte_count
            earlier_seconds = self.replay_seconds.get(connection.holder, 0.0)
            self.replay_seconds[connection.holder] = earlier_seconds + reply.seconds
            if reply.wrong_chunks:
                raise CorruptionError(
                    f"the redo log of chunk {reply.wrong_chunks[0]} at step {key.step} replays to "
                    f"another state on node {connection.holder}"
                )
            broken += reply.broken_chunks
        return broken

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
            if self._batch_bytes + len(piece) > PIECE_BYTES:
                self._send_batch()
            yield piece
            self._batch.append(piece)
            self._batch_bytes += len(piece)

    def _send_batch(self) -> None:
        self._wait_for_turn()
        for connection in self._targets:
            connection.send_buffers(self._batch)
        self.progress_count += self._batch_bytes
        if all(connection in self._targets for connection in self._deriving):
            self.sent_bytes += self._batch_bytes
        self._batch = []
        self._batch_bytes = 0

    def _send_message(self, message: messages.StoreMessage) -> None:
        for connection in self._targets:
            connection.send_message(message)

    def _receive_reply(self, connection: HolderConnection) -> messages.SegmentStored:
        reply: messages.SegmentStored = connection.receive_reply(messages.SegmentStored)
        self.disk_seconds[connection.holder] += reply.disk_seconds
        self._store_names[connection.holder] = reply.holder
        return reply


def _cut_pieces(buffers: Iterable[Any]) -> Iterator[memoryview]:
    for buffer in buffers:
        for view in cast_to_bytes([buffer]):
            yield from (view[i : i + PIECE_BYTES] for i in range(0, len(view), PIECE_BYTES))
