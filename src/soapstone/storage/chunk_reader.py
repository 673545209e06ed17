"""Reads the chunks of a store, and keeps its inventory true to what the reads find."""

import logging
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from functools import partial

from soapstone.protocol.messages import ChunksLost, Holding
from soapstone.protocol.ranges import build_ranges
from soapstone.spec.store_buffers import READ_BUFFER_COUNT
from soapstone.storage import segment
from soapstone.storage.buffers import BufferPool
from soapstone.storage.catalog import Catalog, StoredChunk
from soapstone.storage.chain import PieceStream, verify_links
from soapstone.storage.disk import Disk
from soapstone.storage.errors import CorruptDataError, DiskError, ReadError, ReplayError, StoreError
from soapstone.storage.job_files import JobFiles
from soapstone.storage.ledger import SegmentId
from soapstone.storage.node_directory import NodeDirectory

logger = logging.getLogger(__name__)

# An inventory that was built before a chunk was found may reach the controller after one report.
_FOUND_REPORT_COUNT = 2


class ChunkReader:
    """Reads the chunks of `catalog`. `on_loss` is called, on any thread, for each lost state."""

    def __init__(
        self,
        catalog: Catalog,
        disk: Disk,
        directory: NodeDirectory,
        on_loss: Callable[[ChunksLost], None],
    ) -> None:
        self._catalog = catalog
        self._disk = disk
        self._directory = directory
        self._on_loss = on_loss
        # A small buffer reads more slowly, so users' reads never take the nodes' large ones.
        self._node_buffers = BufferPool(READ_BUFFER_COUNT)
        self._user_buffers = BufferPool(READ_BUFFER_COUNT)
        self._unreadable_chunks: set[StoredChunk] = set()
        self._unopened_segments: list[tuple[JobFiles, SegmentId]] = []
        for job in catalog.jobs.values():
            self.add_job(job)

    def add_job(self, job: JobFiles) -> None:
        """Verify the suspect chunks of the newly opened `job`, and retry its unopened segments."""
        self._unopened_segments.extend((job, segment_id) for segment_id in job.unopened_segments)
        for segment_id, number in job.suspect_chunks:
            entry = job.entries[segment_id][number]
            self.verify_chunk(StoredChunk(job.directory.name, segment_id, entry))

    def release_buffers(self) -> None:
        """Return the memory of the buffers that are not in use to the operating system."""
        self._node_buffers.release_buffers()
        self._user_buffers.release_buffers()

    def read_chunk(
        self, chunk: StoredChunk, use_piece: Callable[[memoryview], None], is_for_user: bool = False
    ) -> None:
        """Pass the bytes of `chunk` to `use_piece`, then raise StoreError if they are invalid."""
        _, segment_id, entry = chunk
        path = self._catalog.get_path(chunk)

        def pass_pieces(pieces: Iterator[memoryview]) -> Iterator[memoryview]:
            for piece in pieces:
                use_piece(piece)
                yield piece

        buffers = self._user_buffers if is_for_user else self._node_buffers
        try:
            with (
                buffers.borrow_buffer() as buffer,
                closing(
                    segment.read_file_range(
                        self._disk, path, entry.offset, entry.byte_count, buffer
                    )
                ) as pieces,
            ):
                stream = PieceStream(pass_pieces(pieces))
                is_valid = verify_links(entry.number, segment_id.key.step, entry.links, stream)
            if not is_valid:
                raise CorruptDataError(f"chunk {entry.number} in {path} does not match its hash")
        except CorruptDataError as error:
            self._record_verification(chunk, error)
            raise
        self._record_verification(chunk, None)

    def verify_chunk(
        self, chunk: StoredChunk, use_piece: Callable[[memoryview], None] = lambda piece: None
    ) -> bool:
        """Read `chunk` from the disk, and return whether it matches its hash."""
        try:
            self.read_chunk(chunk, use_piece)
        except StoreError:
            return False
        return True

    def reject_chunk(self, chunk: StoredChunk) -> None:
        """Remove `chunk`, which matches its checksums and fails replay, from its index."""
        step = chunk.segment_id.key.step
        self._record_verification(chunk, ReplayError(f"the redo log of step {step} fails replay"))
        with suppress(DiskError):
            self._directory.submit_change(("index", chunk), partial(self._write_index, chunk))

    def is_unreadable(self, chunk: StoredChunk) -> bool:
        """Return whether the last read of `chunk` met a read error."""
        return chunk in self._unreadable_chunks

    def count_unreadable(self) -> int:
        """Return the number of chunks and indexes whose last read met a read error."""
        return len(self._unreadable_chunks) + len(self._unopened_segments)

    def retry_unreadable(self) -> None:
        """Read the unreadable indexes and chunks again, newest first. Calls must not overlap."""
        for item in self._unopened_segments.copy():
            if self._try_reopen_segment(*item):
                self._unopened_segments.remove(item)
        with self._catalog.lock:
            self._unreadable_chunks = set(
                filter(self._catalog.contains_chunk, self._unreadable_chunks)
            )
            chunks = sorted(self._unreadable_chunks, key=lambda chunk: chunk.segment_id)
        for chunk in reversed(chunks):
            if self._catalog.find_chain(chunk.job_id, chunk.segment_id.key, chunk.entry.number):
                with self._catalog.lock:  # A copy has replaced it.
                    self._unreadable_chunks.discard(chunk)
            else:
                self.verify_chunk(chunk)

    def restore_indexes(self, job_id: str, segment_ids: frozenset[SegmentId] | None = None) -> None:
        """Rewrite damaged indexes from memory, so that a restart finds every listed chunk.

        `segment_ids` default to all segments of the job.
        """
        write_indexes = partial(self._write_indexes, job_id, segment_ids)
        self._directory.submit_change(("indexes", job_id, segment_ids), write_indexes)

    def _write_index(self, chunk: StoredChunk) -> None:
        with self._catalog.lock:
            if not self._catalog.contains_chunk(chunk):
                return
            index = self._catalog.jobs[chunk.job_id].build_index(chunk.segment_id)
        segment.restore_index(self._disk, self._catalog.get_path(chunk), index)

    def _write_indexes(self, job_id: str, segment_ids: frozenset[SegmentId] | None) -> None:
        with self._catalog.lock:
            if (job := self._catalog.jobs.get(job_id)) is None:
                return
            selected = job.entries if segment_ids is None else segment_ids
            indexes = {s: job.build_index(s) for s in selected if job.entries.get(s)}
        for segment_id, index in indexes.items():
            segment.restore_index(self._disk, job.get_path(segment_id), index)

    def _record_verification(self, chunk: StoredChunk, error: CorruptDataError | None) -> None:
        """List `chunk` if there is no `error`, and otherwise report the states that it loses."""
        job_id, segment_id, entry = chunk
        with self._catalog.lock:
            job = self._catalog.jobs.get(job_id)
            if job is None or entry.number not in job.entries.get(segment_id, ()):
                return
            if (segment_id, entry.number) in job.punched_chunks:
                self._unreadable_chunks.discard(chunk)
                return
            if error is None and self._catalog.is_valid(chunk):
                return
            self._unreadable_chunks.discard(chunk)
            lost_keys = job.ledger.set_validity(segment_id, entry.number, error is None)
            match error:
                case None:
                    self._catalog.pending_reports[job_id] = _FOUND_REPORT_COUNT
                case ReadError():
                    self._unreadable_chunks.add(chunk)
                case ReplayError():
                    del job.entries[segment_id][entry.number]
        if lost_keys:
            logger.warning("lost chunk %d of job %s: %s", entry.number, job_id, error)
        for key in lost_keys:
            holding = Holding(key, build_ranges([entry.number]))
            self._on_loss(
                ChunksLost(
                    job_id=job_id, holding=holding, has_failed_replay=isinstance(error, ReplayError)
                )
            )
        if lost_keys and not isinstance(error, ReadError | ReplayError):
            with self._disk.track_call():  # It may hang, so the loss is reported first.
                change = partial(job.record_corruption, segment_id, entry.number)
                self._directory.submit_change(("corruption", chunk), change)

    def _try_reopen_segment(self, job: JobFiles, segment_id: SegmentId) -> bool:
        """List the chunks of a segment whose index was unreadable. Return False to try again."""
        try:
            with self._disk.track_call():
                index = job.read_index(segment_id)
        except StoreError:
            return (
                segment_id not in job.entries
                or self._catalog.jobs.get(job.directory.name) is not job
            )
        with self._catalog.lock:
            if segment_id in job.entries:
                job.remove_segment(segment_id)
                job.add_segment(segment_id, index)
                self._catalog.pending_reports[index.job_id] = _FOUND_REPORT_COUNT
        return True
