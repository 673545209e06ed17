"""Copies chains from other stores into the local one, without replaying them."""

import shutil
import threading
import time
from contextlib import ExitStack, suppress

from soapstone.protocol.messages import CopyChunks
from soapstone.storage.chain import PieceStream, verify_links
from soapstone.storage.client import Fill, StateReader
from soapstone.storage.disk import BLOCK_BYTES
from soapstone.storage.errors import ChunksUnavailableError, CopySpaceError, StoreError
from soapstone.storage.messages import ChunkStart
from soapstone.storage.segment import ChunkEntry
from soapstone.storage.store import ChunkStore

# A new generation or session discards a copy's open segment. Copies that take longer than the time
# between two of those would never end, so each segment is finished once it reaches both limits.
SEGMENT_SECONDS = 2.0
MIN_SEGMENT_BYTES = 8 << 20

_MAX_INDEX_BYTES_PER_LINK = 256


class _ReservedSpaceError(Exception):
    """The next chain would take reserved disk space."""


def copy_chunks(
    store: ChunkStore, request: CopyChunks, secret: str, is_cancelled: threading.Event
) -> int:
    """Give `store` an fsynced, verified copy of each chunk, and return the bytes received.

    Raises CopySpaceError if only some chunks fit.
    """
    job_id, key = request.job_id, request.source.key

    def has_valid_copy(number: int) -> bool:
        chain = store.find_chain(job_id, key, number)
        store.disk.transferred_bytes += sum(chunk.entry.byte_count for chunk in chain)
        return bool(chain) and all(map(store.reader.verify_chunk, chain))

    def count_progress() -> None:
        store.disk.transferred_bytes += 1  # The controller abandons a copy if this stays constant.

    with StateReader(
        request.source, secret, store.disk.timeout_seconds, request.checks_replay, count_progress
    ) as reader:
        chains = (store.find_chain(job_id, key, number) for number in reader.chunk_numbers)
        segment_ids = frozenset(chunk.segment_id for chain in chains for chunk in chain)
        store.reader.restore_indexes(job_id, segment_ids)
        numbers = [number for number in reader.chunk_numbers if not has_valid_copy(number)]
        if not numbers:
            store.check_generation(job_id, request.generation)
            return 0
        if request.is_reversed:
            numbers.reverse()
        try:
            _ChainWriter(store, request, is_cancelled).write_chains(reader, numbers)
        except ChunksUnavailableError:
            if reader.digests:  # Together with another copy's, these may complete the step.
                with store.lock:
                    store.pending_reports[job_id] += 1
            raise
        byte_count = reader.received_bytes.total()
        if unreadable := [number for number in reader.digests if not has_valid_copy(number)]:
            raise StoreError(f"{len(unreadable)} copied chunks cannot be read back from the disk")
        if skipped := numbers - reader.digests.keys():
            raise CopySpaceError(set(reader.chunk_numbers) - skipped, byte_count)
        return byte_count


class _ChainWriter:
    """Writes chains of different lengths to different files, which later snapshots free in turn."""

    def __init__(
        self, store: ChunkStore, request: CopyChunks, is_cancelled: threading.Event
    ) -> None:
        self._store, self._request, self._is_cancelled = store, request, is_cancelled
        self._key = request.source.key
        self._open_segment = ExitStack()
        self._reserved_offset = 0

    def write_chains(self, reader: StateReader, numbers: list[int]) -> None:
        """Store the chains of the chunks `numbers`, up to the first that cannot be copied."""
        error = None
        with suppress(_ReservedSpaceError), self._open_segment:
            self._start_segment()
            try:
                reader.read_chains(numbers, self._receive_chain)
            except (_ReservedSpaceError, ChunksUnavailableError) as caught:
                if not self._entries:
                    raise
                error = caught
            self._finish_segment()
        if isinstance(error, ChunksUnavailableError):
            raise error

    def _start_segment(self) -> None:
        request = self._request
        segment = self._store.write_segment(request.job_id, request.generation, self._key)
        self._writer = self._open_segment.enter_context(segment)
        self._entries: dict[int, ChunkEntry] = {}
        self._finish_at = time.monotonic() + SEGMENT_SECONDS
        reservations = self._store.disk.copy_reservations
        self._open_segment.callback(reservations.discard, self._count_unwritten_bytes)

    def _finish_segment(self) -> None:
        self._writer.finish(self._request.job_id, self._key, list(self._entries.values()))
        self._open_segment.close()

    def _count_unwritten_bytes(self) -> int:
        return max(0, self._reserved_offset - self._writer.offset + self._writer.buffered_bytes)

    def _reserve_space(self, start: ChunkStart) -> None:
        """Raise _ReservedSpaceError unless the chain fits beside all copies' unwritten bytes."""
        disk = self._store.disk
        # A write that fills the disk would make all its copies unreliable, and cause more copies.
        link_count = (len(self._entries) + 1) * len(start.links)
        index_bytes = 2 * BLOCK_BYTES + link_count * _MAX_INDEX_BYTES_PER_LINK
        with disk.reservation_lock:
            unwritten_bytes = sum(count_bytes() for count_bytes in disk.copy_reservations.copy())
            with disk.track_write():
                free_bytes = shutil.disk_usage(disk.directory).free - unwritten_bytes
            if max(self._request.reserved_bytes, index_bytes) > free_bytes - start.byte_count:
                raise _ReservedSpaceError
            self._reserved_offset = self._writer.offset + start.byte_count
            disk.copy_reservations.add(self._count_unwritten_bytes)

    def _receive_chain(self, number: int, start: ChunkStart, fill: Fill) -> str | None:
        if self._is_cancelled.is_set():
            raise StoreError(f"copy {self._request.copy_id} was cancelled")
        first = next(iter(self._entries.values()), None)
        is_due = self._writer.offset >= MIN_SEGMENT_BYTES and time.monotonic() >= self._finish_at
        if first is not None and (is_due or len(first.links) != len(start.links)):
            self._finish_segment()
            self._start_segment()
        self._reserve_space(start)
        entry = ChunkEntry(number, self._writer.offset, start.links)
        stream = PieceStream(self._writer.append_bytes(entry.byte_count, fill))
        if not verify_links(number, self._key.step, entry.links, stream):
            return None
        self._entries[number] = entry
        return entry.links[-1].digest
