"""Reads verified chunks of one stored state from their holders."""

import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from typing import Any, Self

import numpy as np
import xxhash
from numpy.typing import NDArray

from soapstone.graph.graph import Chunk
from soapstone.optimizer.state import ChunkState, format_digest, hash_chunk, sum_digests
from soapstone.protocol.checkpoint import StateLocation
from soapstone.protocol.credentials import ReadCredential
from soapstone.protocol.ranges import build_ranges, format_ranges, iterate_chunks
from soapstone.storage import messages
from soapstone.storage.errors import ChunksUnavailableError
from soapstone.storage.replay import replay_chain
from soapstone.storage.segment import PIECE_BYTES
from soapstone.transport.connection import Connection, open_connection
from soapstone.transport.frames import FrameError, cast_to_bytes

Fill = Callable[[Any], None]
ChunkReceiver = Callable[[int, messages.ChunkStart, Fill], str | int | None]
"""Called with a chunk's number, its header and a function that fills a buffer with its next bytes.
It returns the digest of a chain, the checksum of a part, or None for invalid bytes. It is called
again for a chunk whose copy was invalid."""

_PARALLEL_HOLDER_COUNT = 4
_MAX_COUNT_SECONDS = 5.0  # A store counts links in memory, and no answer costs only snapshots.
MAX_IDLE_CONNECTIONS = 8
"""A reader closes the least recently used of any further connections."""


class StateReader:
    """Reads from `location`, trying each holder of a chunk in turn. Calls must not overlap.

    A read that no holder can serve raises ChunksUnavailableError. `digests` has the digest of
    each chunk that has been read, and `received_bytes` what each holder has sent.
    `progress_count` rises within a chunk too.
    Replaying a chain with gradients imports Numba.

    A holder is asked to replay a chain itself if it failed here, or with `checks_replay`, at once.
    Each keepalive of that replay calls `on_keepalive`.
    """

    def __init__(
        self,
        location: StateLocation,
        secret: str | ReadCredential,
        timeout_seconds: float = messages.DEFAULT_TIMEOUT_SECONDS,
        checks_replay: bool = False,
        on_keepalive: Callable[[], None] = lambda: None,
    ) -> None:
        self._on_keepalive = on_keepalive
        self._checks_replay = checks_replay
        self.progress_count = 0
        self.digests: dict[int, str] = {}
        self.received_bytes: Counter[str] = Counter()
        self._location, self._timeout_seconds = location, timeout_seconds
        self._secret = secret if isinstance(secret, str) else secret.key
        self._identity = 0 if isinstance(secret, str) else secret.expires_at
        self._ticket = None if isinstance(secret, str) else secret.ticket
        self._holders = {n: s.holders for s in location.shards for n in iterate_chunks(s.chunks)}
        self._connections: dict[str, Connection] = {}
        self._connections_lock = threading.Lock()
        self._unreachable_holders: set[str] = set()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        while self._connections:
            self._connections.popitem()[1].close()

    @property
    def chunk_numbers(self) -> list[int]:
        """The chunks of the location, in ascending order."""
        return sorted(self._holders)

    def compute_digest(self) -> str:
        """Return the digest of the chunks read so far, which is the state's once all are read."""
        return sum_digests(self.digests.values())

    def read_weights(self, chunk: Chunk) -> NDArray[np.float32]:
        """Return the weights of `chunk` as a flat array."""
        return self.read_part(chunk, "weights")

    def read_part(self, chunk: Chunk, name: str) -> NDArray[np.float32]:
        """Return the field `name` of the `ChunkState` of `chunk`."""
        values, part = (
            np.empty(chunk.region.element_count, np.float32),
            ChunkState._fields.index(name),
        )

        def receive_part(number: int, start: messages.ChunkStart, fill: Fill) -> str | int:
            if start.links:
                arrays = [
                    values if key == name else np.empty_like(values) for key in ChunkState._fields
                ]
                return self._receive_state(ChunkState(*arrays), number, start, fill)
            if start.byte_count != values.nbytes:
                raise FrameError(
                    f"chunk {number} has {start.byte_count} bytes, expected {values.nbytes}"
                )
            fill(values)
            return xxhash.xxh3_64_intdigest(values.data)

        self._read_rounds([chunk.number], receive_part, part, 1)
        return values

    def read_states(self, states: Mapping[int, ChunkState]) -> None:
        """Fill `states`, by chunk number, from several holders in parallel."""

        def receive_state(number: int, start: messages.ChunkStart, fill: Fill) -> str:
            return self._receive_state(states[number], number, start, fill)

        self._read_rounds(sorted(states), receive_state, None, _PARALLEL_HOLDER_COUNT)

    def read_chains(self, numbers: Sequence[int], receive_chain: ChunkReceiver) -> None:
        """Pass the chains of the chunks `numbers` to `receive_chain`, one at a time."""
        self._read_rounds(numbers, receive_chain, None, 1)

    def count_links(self, holder: str, numbers: Sequence[int]) -> Sequence[int]:
        """Return the chain length of each of `numbers` on `holder`, or 0 if it is unknown."""
        location = self._location
        address, seconds = location.stores[holder], min(self._timeout_seconds, _MAX_COUNT_SECONDS)
        with (
            suppress(OSError),
            closing(open_connection(address, self._secret, messages.STORE_LABEL, seconds)) as peer,
        ):
            peer.send(messages.CountLinks(location.job_id, location.key, tuple(numbers)))
            return tuple(peer.receive(messages.LinksCounted).link_counts)
        return [0] * len(numbers)

    def _receive_state(
        self, state: ChunkState, number: int, start: messages.ChunkStart, fill: Fill
    ) -> str:
        replay_chain(state, start.links, fill)
        return format_digest(hash_chunk(number, self._location.key.step, state))

    def _read_rounds(
        self, numbers: Sequence[int], receiver: ChunkReceiver, part: int | None, thread_count: int
    ) -> None:
        failures: dict[int, dict[str, str]] = {number: {} for number in numbers}

        def read_group(holder: str, group: list[int]) -> None:
            for number, failure in self._read_from(holder, group, receiver, part):
                if failure is None:
                    del failures[number]
                else:
                    failures[number][holder] = failure

        while failures:
            groups = self._choose_holders(failures)
            if thread_count == 1:
                for holder, group in groups.items():
                    read_group(holder, group)
            else:
                with ThreadPoolExecutor(thread_count) as executor:
                    list(executor.map(read_group, groups, groups.values()))

    def _choose_holders(self, failures: dict[int, dict[str, str]]) -> dict[str, list[int]]:
        """Group chunks by their next holder. One that was unreachable before is tried last."""
        groups: dict[str, list[int]] = defaultdict(list)
        unavailable = []
        for number, reasons in failures.items():
            holders = [holder for holder in self._holders.get(number, ()) if holder not in reasons]
            if holders:
                groups[min(holders, key=self._unreachable_holders.__contains__)].append(number)
            else:
                unavailable.append(number)
        if unavailable:
            details = "; ".join(f"node {h}: {r}" for h, r in failures[unavailable[0]].items())
            raise ChunksUnavailableError(
                f"no valid copy of chunks {format_ranges(build_ranges(unavailable))} of step"
                f" {self._location.key.step} of job {self._location.job_id} could be read"
                f" ({details or 'no node holds them'})"
            )
        return groups

    def _read_from(
        self, holder: str, numbers: list[int], receiver: ChunkReceiver, part: int | None
    ) -> Iterator[tuple[int, str | None]]:
        """Yield each of `numbers` with the reason why `holder` did not serve it, or None."""
        location, done_count = self._location, 0
        with self._connections_lock:
            connection = self._connections.pop(holder, None)
        try:
            connection = connection or open_connection(
                location.stores[holder],
                self._secret,
                messages.STORE_LABEL,
                self._timeout_seconds,
                self._identity,
            )
            if self._checks_replay:
                self._check_chains(connection, numbers)
            connection.send(
                messages.ReadChunks(
                    location.job_id, location.key, tuple(numbers), part, self._ticket
                )
            )
            suspects: list[int] = []
            for number in numbers:
                yield number, self._receive_chunk(holder, connection, number, receiver, suspects)
                done_count += 1
            if suspects:
                self._check_chains(connection, suspects)
            self._keep_connection(holder, connection)
            connection = None
        except OSError as error:
            self._unreachable_holders.add(holder)
            yield from ((number, str(error)) for number in numbers[done_count:])
        finally:
            if connection is not None:
                connection.close()

    def _keep_connection(self, holder: str, connection: Connection) -> None:
        with self._connections_lock:
            self._connections[holder] = connection
            if len(self._connections) > MAX_IDLE_CONNECTIONS:
                self._connections.pop(next(iter(self._connections))).close()

    def _check_chains(self, connection: Connection, numbers: list[int]) -> None:
        location = self._location
        connection.send(
            messages.CheckChains(location.job_id, location.key, tuple(numbers), ticket=self._ticket)
        )
        for _ in numbers:
            while connection.receive(messages.ChainChecked).is_pending:
                self.progress_count += 1
                self._on_keepalive()

    def _receive_chunk(
        self,
        holder: str,
        connection: Connection,
        number: int,
        receiver: ChunkReceiver,
        suspects: list[int],
    ) -> str | None:
        """Return why the chunk is invalid, or None. Add it to `suspects` if its replay failed."""
        start = connection.receive(messages.ChunkStart | messages.Failure)
        if isinstance(start, messages.Failure):
            return start.reason

        def fill_buffer(buffer: Any) -> None:
            for view in cast_to_bytes([buffer]):
                for offset in range(0, len(view), PIECE_BYTES):
                    connection.receive_into(view[offset : offset + PIECE_BYTES])
                    self.progress_count += 1

        received_hash = receiver(number, start, fill_buffer)
        self.received_bytes[holder] += start.byte_count
        end = connection.receive(messages.ChunkEnd | messages.Failure)
        if isinstance(end, messages.Failure):
            return end.reason
        if received_hash != (end.digest if start.links else end.part_checksum):
            if len(start.links) <= 1 or received_hash is None:
                return f"chunk {number} changed in transit"
            suspects.append(number)
            return f"chunk {number} changed in transit or in replay"
        self.digests[number] = end.digest
        return None
