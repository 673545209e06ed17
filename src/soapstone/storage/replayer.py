"""Replays the chains that an owner has just extended, so that no wrong redo log is committed.

The replay runs in a child process, which reads the segments itself. The agent cannot load Numba.
A replayed state becomes a snapshot only if the bytes that go to its file have the owner's digest.
"""

import itertools
import math
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from functools import partial
from multiprocessing.connection import wait
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from soapstone.optimizer.state import ChunkState, format_digest, hash_chunk
from soapstone.storage import messages
from soapstone.storage.catalog import StoredChunk
from soapstone.storage.chain import Link, PieceStream, verify_links
from soapstone.storage.deletion_barrier import DeletionBarrier
from soapstone.storage.disk import BUFFER_BYTES, Disk, allocate_buffer
from soapstone.storage.errors import ReplayError, StoreError
from soapstone.storage.keepalive import KEEPALIVE_SECONDS, Keepalive
from soapstone.storage.replay import load_replay_kernel, replay_chain
from soapstone.storage.segment import ChunkEntry, SegmentWriter, read_file_range
from soapstone.storage.store import ChunkStore
from soapstone.transport.child_process import connect_to_child, connect_to_parent
from soapstone.transport.connection import Connection
from soapstone.transport.frames import cast_to_bytes

MAX_START_SECONDS = 120.0

_BATCH_CHAIN_COUNT = 16
"""The chains of one request to the child. A round trip costs as much as a small chain's replay."""

ChildFactory = Callable[[], AbstractContextManager[Connection]]
"""Starts a process that calls `serve_replays`."""

start_interpreter: ChildFactory = partial(connect_to_child, __name__)


class _StoredChain(msgspec.Struct, frozen=True):
    """The `links` of chunk `number` up to `step`, in `extents` of (path, offset, byte count)."""

    number: int
    step: int
    links: list[Link]
    extents: list[tuple[str, int, int]]


class _ChildRequest(msgspec.Struct, frozen=True):
    """The answer has a digest for each of `chains`, or None if a read fails.

    If it `returns_states`, each chain has an answer of its own, and after a digest, the state.
    """

    chains: list[_StoredChain]
    returns_states: bool


class Replayer:
    """One child process for one stream of all writers. It ends when the last of them has left."""

    def __init__(self, store: ChunkStore, start_child: ChildFactory) -> None:
        self._store = store
        self._start_child = start_child
        self._child: Connection | None = None
        self._child_resources = ExitStack()
        self._writers: set[Connection] = set()
        self._lock = threading.Lock()

    def serve_request(self, writer: Connection, request: messages.ReplayChains) -> None:
        """Answer `request`, or raise StoreError. Call `remove_writer` when `writer` has ended."""
        self._writers.add(writer)
        send_keepalive = Keepalive(writer, messages.ChainChecked()).send_if_due
        start_time = time.monotonic()
        if request.ends_chains:
            reply = self._end_chains(request, send_keepalive)
        else:
            reply = self._check_chains(request, send_keepalive)
        writer.send(replace(reply, seconds=time.monotonic() - start_time))

    def remove_writer(self, writer: Connection) -> None:
        """End the child process if `writer` was the last one to use it."""
        if writer in self._writers:
            with self._lock:
                self._writers.discard(writer)
                if not self._writers:
                    self._close_child()

    def _check_chains(
        self, request: messages.ReplayChains, send_keepalive: Callable[..., None]
    ) -> messages.ChainsReplayed:
        broken: list[int] = []
        wrong: list[int] = []
        byte_count = 0
        replays = self._iterate_replays(request, send_keepalive)
        for index, (number, chain, digest) in enumerate(replays):
            byte_count += sum(chunk.entry.byte_count for chunk in chain)
            if chain and digest == _get_digest(chain):
                continue
            verify_chunk = partial(self._store.reader.verify_chunk, use_piece=send_keepalive)
            if not (chain and all(map(verify_chunk, chain))):
                broken.append(number)
            elif (digest := self._replay_chains([chain], send_keepalive)[0]) is None:
                broken += request.numbers[index:]  # Snapshots need no child process.
                break
            elif digest != _get_digest(chain):
                wrong.append(number)
                break
        return messages.ChainsReplayed(tuple(broken), tuple(wrong), byte_count)

    def _end_chains(
        self, request: messages.ReplayChains, send_keepalive: Callable[..., None]
    ) -> messages.ChainsReplayed:
        """Replace the chains of `request` with snapshots, or leave that to their owner.

        Either way their last gradients go, which would keep all earlier links on the disk.
        """
        store = self._store
        chains = [store.find_chain(request.job_id, request.key, n) for n in request.numbers]
        try:
            self._write_snapshots(request, chains, send_keepalive)
            byte_count = sum(chunk.entry.byte_count for chain in chains for chunk in chain)
            reply = messages.ChainsReplayed((), (), byte_count)
        except ReplayError:
            reply = self._check_chains(request, send_keepalive)
            reply = replace(reply, broken_chunks=request.numbers)
        for segment_id in store.find_log_segments(request.job_id, request.key, request.numbers):
            store.delete_segment(
                request.job_id, request.key.generation, segment_id, threading.Event()
            )
        return reply

    def _write_snapshots(
        self,
        request: messages.ReplayChains,
        chains: Sequence[Sequence[StoredChunk]],
        on_wait: Callable[[], None],
    ) -> None:
        """Write one segment, or raise ReplayError unless each chain replays to its digest."""
        store = self._store
        job_id = request.job_id
        key = request.key
        if not all(chains):
            raise ReplayError(f"a chain to step {key.step} is broken")
        before_write = DeletionBarrier(store, job_id, key).wait_for_space
        with store.write_segment(job_id, key.generation, key, before_write) as writer:
            writer.expect_bytes(sum(chain[0].entry.links[0].byte_count for chain in chains))
            entries = []
            with self._use_child(chains, on_wait, returns_states=True) as child:
                for chain in chains:
                    store.check_generation(job_id, key.generation)
                    if receive_reply(child, store.disk.timeout_seconds, on_wait) == [None]:
                        raise ReplayError(f"a chain to step {key.step} is unreadable")
                    entries.append(append_snapshot(writer, chain, child))
                    on_wait()
            writer.finish(job_id, key, entries)

    def _iterate_replays(
        self, request: messages.ReplayChains, on_wait: Callable[[], None]
    ) -> Iterator[tuple[int, list[StoredChunk], str | None]]:
        """Yield the number of each chunk of `request`, its chain and the digest of its replay."""
        for start in range(0, len(request.numbers), _BATCH_CHAIN_COUNT):
            self._store.check_generation(request.job_id, request.key.generation)
            numbers = request.numbers[start : start + _BATCH_CHAIN_COUNT]
            chains = [self._store.find_chain(request.job_id, request.key, n) for n in numbers]
            digests = iter(self._replay_chains(list(filter(None, chains)), on_wait))
            for number, chain in zip(numbers, chains, strict=True):
                on_wait()
                yield number, chain, next(digests) if chain else None

    def _replay_chains(
        self, chains: Sequence[Sequence[StoredChunk]], on_wait: Callable[[], None]
    ) -> list[str | None]:
        """Return the digest of each replay of `chains`, or None if a read or the child fails."""
        with suppress(ReplayError), self._use_child(chains, on_wait, returns_states=False) as child:
            return receive_reply(child, self._store.disk.timeout_seconds, on_wait)
        return [None] * len(chains)

    @contextmanager
    def _use_child(
        self,
        chains: Sequence[Sequence[StoredChunk]],
        on_wait: Callable[[], None],
        returns_states: bool,
    ) -> Iterator[Connection]:
        """Yield the child that replays `chains`. It ends unless the body reads all answers.

        Raises ReplayError if the child fails, and another StoreError if it hangs.
        """
        store = self._store
        stored_chains = [
            _StoredChain(
                chain[-1].entry.number,
                chain[-1].segment_id.key.step,
                [link for chunk in chain for link in chunk.entry.links],
                [(str(store.get_path(c)), c.entry.offset, c.entry.byte_count) for c in chain],
            )
            for chain in chains
        ]
        while not self._lock.acquire(timeout=KEEPALIVE_SECONDS):
            on_wait()
        try:
            if self._child is None:
                self._child = self._child_resources.enter_context(self._start_child())
                is_forked = self._start_child is not start_interpreter
                start_seconds = store.disk.timeout_seconds if is_forked else MAX_START_SECONDS
                receive_reply(self._child, start_seconds, on_wait)
            self._child.socket.settimeout(store.disk.timeout_seconds)
            self._child.send(_ChildRequest(stored_chains, returns_states))
            yield self._child
        except Exception as error:
            self._close_child()
            if isinstance(error, TimeoutError):
                raise StoreError(f"the process that replays redo logs hangs: {error}") from error
            if isinstance(error, OSError):
                raise ReplayError(f"the process that replays redo logs failed: {error}") from error
            raise
        finally:
            self._lock.release()

    def _close_child(self) -> None:
        self._child = None
        self._child_resources.close()


def _get_digest(chain: Sequence[StoredChunk]) -> str:
    return chain[-1].entry.links[-1].digest


def append_snapshot(
    writer: SegmentWriter, chain: Sequence[StoredChunk], child: Connection
) -> ChunkEntry:
    """Append the state of `chain` that `child` sends. Raises ReplayError for another digest."""
    _, segment_id, last = chain[-1]
    link = Link(chain[0].entry.links[0].byte_count, _get_digest(chain))
    entry = ChunkEntry(last.number, writer.offset, (link,))
    stream = PieceStream(writer.append_bytes(link.byte_count, child.receive_into))
    if not verify_links(last.number, segment_id.key.step, [link], stream):
        raise ReplayError(f"chunk {last.number} of step {segment_id.key.step} fails replay")
    return entry


def receive_reply(
    child: Connection, timeout_seconds: float, on_wait: Callable[[], None]
) -> list[str | None]:
    """The timeout is for silence: the child sends True while its reads make progress.

    Intervals are counted, so that a node that was frozen does not blame its child.
    """
    silent_count = 0
    while True:
        if wait([child.socket], KEEPALIVE_SECONDS):
            reply: list[str | None] | bool = child.receive(list[str | None] | bool)
            if not isinstance(reply, bool):
                return reply
            silent_count = 0
        elif silent_count * KEEPALIVE_SECONDS > timeout_seconds:
            raise TimeoutError(f"no reply for {timeout_seconds:g} s")
        else:
            silent_count += 1
        on_wait()


def serve_replays(connection: Connection) -> None:
    """Answer a `Replayer` until it closes `connection`. The first reply says that it is ready."""
    load_replay_kernel()
    disk = Disk(Path("/"), math.inf)  # Only the agent tracks the health of the store's disk.
    read_buffer = allocate_buffer(BUFFER_BYTES)
    values = np.empty(0, np.float32)
    with suppress(OSError):
        connection.send([])
        while True:
            request = connection.receive(_ChildRequest)
            on_read = Keepalive(connection, True).send_if_due
            digests: list[str | None] = [None] * len(request.chains)
            for index, chain in enumerate(request.chains):
                value_count = chain.links[0].byte_count // values.itemsize
                if value_count > len(values):
                    values = np.empty(value_count, np.float32)
                state = ChunkState(*values[:value_count].reshape(len(ChunkState._fields), -1))
                with suppress(StoreError), _open_extents(disk, chain, read_buffer, on_read) as fill:
                    replay_chain(state, chain.links, fill)
                    digests[index] = format_digest(hash_chunk(chain.number, chain.step, state))
                if request.returns_states:
                    connection.send([digests[index]])
                    connection.send_buffers(state if digests[index] else ())
            if not request.returns_states:
                connection.send(digests)


@contextmanager
def _open_extents(
    disk: Disk, chain: _StoredChain, read_buffer: memoryview, on_read: Callable[[], None]
) -> Iterator[Callable[[Any], None]]:
    """Yield a function that fills a buffer with the next bytes of `chain`."""
    readers = [
        read_file_range(disk, Path(path), offset, byte_count, read_buffer)
        for path, offset, byte_count in chain.extents
    ]
    stream = PieceStream(itertools.chain(*readers))

    def fill_buffer(buffer: Any) -> None:
        for target in cast_to_bytes([buffer]):
            offset = 0
            for piece in stream.take_bytes(len(target)):
                target[offset : offset + len(piece)] = piece
                offset += len(piece)
                on_read()

    try:
        yield fill_buffer
    finally:
        for reader in readers:
            reader.close()


if __name__ == "__main__":
    serve_replays(connect_to_parent())
