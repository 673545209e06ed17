"""The chunk store of one node: its ledgers, and the files that they describe."""

import itertools
import logging
import re
import secrets
import shutil
import threading
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from soapstone.atomic_files import create_directory
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.messages import ChunksFound, ChunksLost, Fence, Holding, Inventory, Retain
from soapstone.protocol.ranges import build_ranges
from soapstone.storage import segment
from soapstone.storage.chain import PieceStream, verify_links
from soapstone.storage.disk import Disk
from soapstone.storage.errors import CorruptDataError, DiskError, ReadError, ReplayError, StoreError
from soapstone.storage.identity import load_identity, lock_directory
from soapstone.storage.job_files import JobFiles
from soapstone.storage.ledger import Ledger, SegmentId, StoreRecord
from soapstone.storage.record_file import RecordFile
from soapstone.storage.segment import ChunkEntry, SegmentWriter

logger = logging.getLogger(__name__)

JOBS_DIRECTORY_NAME = "jobs"
# An inventory that was built before a chunk was found may reach the controller after one report.
_FOUND_REPORT_COUNT = 2

_JOB_ID = re.compile(r"[a-z0-9-]+")


class StoredChunk(NamedTuple):
    """The entry of a chunk in one segment."""

    job_id: str
    segment_id: SegmentId
    entry: ChunkEntry


class ChunkStore:
    """Locks and opens `directory`. `on_loss` is called, on any thread, for each lost state.

    `apply_fence`, `apply_retain` and `delete_job` must not overlap each other. All other methods
    may be called from any thread. No lock is held during a system call.
    """

    def __init__(
        self,
        directory: Path,
        name: str | None,
        timeout_seconds: float,
        on_loss: Callable[[ChunksLost], None],
    ) -> None:
        self._jobs_directory = directory / JOBS_DIRECTORY_NAME
        with ExitStack() as stack:
            self._lock_file = stack.enter_context(lock_directory(directory))
            try:
                self.identity = load_identity(directory, name)
                self._jobs = self._open_jobs()
                self.disk = Disk(directory, timeout_seconds)
            except OSError as error:
                raise DiskError(f"cannot open node directory {directory}: {error}") from error
            stack.pop_all()
        self._on_loss = on_loss
        self._lock = threading.Lock()
        self._unreadable_chunks: set[StoredChunk] = set()
        self._unopened_segments = [(j, s) for j in self._jobs.values() for s in j.unopened_segments]
        self._pending_reports: Counter[str] = Counter()
        self._last_written_job_id = ""

    def close(self) -> None:
        """Unlock the directory."""
        self._lock_file.close()

    def list_job_ids(self) -> tuple[str, ...]:
        """Return the jobs that have a directory in the store."""
        with self._lock:
            return tuple(self._jobs)

    def list_chunks(self) -> list[StoredChunk]:
        """Return every stored copy, valid or not."""
        with self._lock:
            return list(self._iterate_chunks(self._jobs))

    def get_sample_chunk(self) -> StoredChunk | None:
        """Return a valid chunk, of the job that was written last if possible."""
        with self._lock:
            job_ids = itertools.chain({self._last_written_job_id} & self._jobs.keys(), self._jobs)
            return next(filter(self._is_valid, self._iterate_chunks(job_ids)), None)

    def get_path(self, chunk: StoredChunk) -> Path:
        """Return the file that holds `chunk`."""
        return self._jobs_directory / chunk.job_id / segment.format_file_name(chunk.segment_id)

    def get_holding(self, job_id: str, key: StateKey) -> Holding:
        """Return the available chunks of the state `key`."""
        with self._lock:
            job = self._jobs.get(job_id)
            return job.ledger.get_holding(key) if job else Holding(key, ())

    def take_found_chunks(self) -> list[ChunksFound]:
        """Return the reports that are due, for jobs whose lost chunks are valid again."""
        with self._lock:
            job_ids = [job_id for job_id in self._pending_reports if job_id in self._jobs]
            self._pending_reports -= Counter(self._pending_reports.keys())
            return [
                ChunksFound(job_id=job_id, holdings=self._jobs[job_id].ledger.list_holdings())
                for job_id in job_ids
            ]

    def apply_fence(self, fence: Fence) -> Inventory:
        """Fsync the generation of `fence` unless it is stale or the disk fails, and answer."""
        job = self._jobs.get(fence.job_id)
        with suppress(DiskError):
            if job is not None and job.ledger.is_foreign(fence):
                job = None
                self._move_job_aside(fence.job_id)
            job = job or self._create_job(fence.job_id)
            if record := job.ledger.decide_fence(fence):
                self._recover_from_deletion(job)
                self._write_record(job, record)
        return self._build_inventory(job, fence)

    def read_inventory(self, job_id: str) -> Inventory:
        """Return what is stored for `job_id`, without a change."""
        return self._build_inventory(self._jobs.get(job_id), Fence(job_id=job_id, generation=0))

    def apply_retain(self, retain: Retain) -> None:
        """Fsync the confirmed checkpoint of `retain`, then delete the obsolete segments."""
        job = self._jobs.get(retain.job_id)
        if job is None or (record := job.ledger.decide_retain(retain)) is None:
            return
        with suppress(DiskError):
            self._write_record(job, record)
            with self._lock:
                obsolete = job.ledger.remove_obsolete(retain)
                for segment_id in obsolete:
                    del job.entries[segment_id]
            for segment_id in obsolete:
                with self.disk.track_write():
                    job.get_path(segment_id).unlink(missing_ok=True)

    def delete_job(self, job_id: str) -> None:
        """Remove everything that is stored for `job_id`."""
        with self._lock:
            job = self._jobs.pop(job_id, None)
        if job is not None:
            with self.disk.track_call():
                shutil.rmtree(job.directory, ignore_errors=True)

    def plan_discard(self, job_id: str, holding: Holding) -> dict[SegmentId, segment.SegmentIndex]:
        """Return the segments with discardable chunks of `holding`, and what each must keep."""
        with self._lock:
            if (job := self._jobs.get(job_id)) is None:
                return {}
            remainders = {}
            for segment_id, numbers in job.ledger.find_discardable(holding).items():
                index = job.build_index(segment_id)
                chunks = [StoredChunk(job_id, segment_id, entry) for entry in index.entries]
                intact = [c for c in chunks if self._is_valid(c) or self.is_unreadable(c)]
                entries = tuple(c.entry for c in intact if c.entry.number not in numbers)
                remainders[segment_id] = replace(index, entries=entries)
            return remainders

    def delete_segment(
        self, job_id: str, generation: int, segment_id: SegmentId, is_cancelled: threading.Event
    ) -> None:
        """Delete a segment, unless a new generation or session may have had it in an inventory."""
        with self._lock:
            job = self._get_fenced_job(job_id, generation)
            if is_cancelled.is_set() or segment_id not in job.entries:
                return
            job.remove_segment(segment_id)
        with self.disk.track_write():
            job.get_path(segment_id).unlink(missing_ok=True)

    @contextmanager
    def write_segment(self, job_id: str, generation: int, key: StateKey) -> Iterator[SegmentWriter]:
        """Yield a writer that the body must finish. After a normal exit it is durable.

        Raises StoreError unless the store is fenced at `generation` before and after the write.
        """
        job = self._get_fenced_job(job_id, generation)
        segment_id = SegmentId(key, next(job.sequences))
        with self.disk.borrow_buffer() as buffer:
            writer = SegmentWriter(self.disk, job.get_path(segment_id), buffer)
            is_acknowledged = False
            try:
                yield writer
                with self._lock:
                    self._get_fenced_job(job_id, generation).add_segment(segment_id, writer.index)
                self._last_written_job_id = job_id
                is_acknowledged = True
            finally:
                writer.close(keep_file=is_acknowledged)

    def check_generation(self, job_id: str, generation: int) -> None:
        """Raise StoreError unless the store is fenced at `generation`."""
        self._get_fenced_job(job_id, generation)

    def contains_chunk(self, chunk: StoredChunk) -> bool:
        """Return whether the segment of `chunk` has not been deleted."""
        job = self._jobs.get(chunk.job_id)
        return job is not None and chunk.segment_id in job.entries

    def find_chain(self, job_id: str, key: StateKey, chunk_number: int) -> list[StoredChunk]:
        """Return a chain without known corruption, oldest entry first, or an empty list."""
        with self._lock:
            if (job := self._jobs.get(job_id)) is None:
                return []
            segment_ids = job.ledger.find_chain(key, chunk_number)
            return [StoredChunk(job_id, s, job.entries[s][chunk_number]) for s in segment_ids]

    def find_unavailable(self, job_id: str, key: StateKey, numbers: list[int]) -> set[int]:
        """Return those of the chunks `numbers` that have no unbroken chain to the state `key`."""
        with self._lock:
            job = self._jobs.get(job_id)
            return job.ledger.find_unavailable(key, numbers) if job else set(numbers)

    def read_chunk(
        self, chunk: StoredChunk, use_piece: Callable[[memoryview], None], is_for_user: bool = False
    ) -> None:
        """Pass the bytes of `chunk` to `use_piece`, then raise StoreError if they are invalid."""
        _, segment_id, entry = chunk
        path = self.get_path(chunk)

        def pass_pieces(pieces: Iterator[memoryview]) -> Iterator[memoryview]:
            for piece in pieces:
                use_piece(piece)
                yield piece

        try:
            with (
                self.disk.borrow_read_buffer(is_for_user) as buffer,
                closing(
                    segment.read_file_range(self.disk, path, entry.offset, entry.byte_count, buffer)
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

    def verify_chunk(self, chunk: StoredChunk) -> bool:
        """Read `chunk` from the disk, and return whether it matches its hash."""
        try:
            self.read_chunk(chunk, lambda piece: None)
        except StoreError:
            return False
        return True

    def reject_chunk(self, chunk: StoredChunk) -> None:
        """Remove `chunk`, which matches its checksums and fails replay, from its index."""
        step = chunk.segment_id.key.step
        self._record_verification(chunk, ReplayError(f"the redo log of step {step} fails replay"))
        with self._lock:
            if not self.contains_chunk(chunk):
                return
            index = self._jobs[chunk.job_id].build_index(chunk.segment_id)
        with suppress(DiskError):
            segment.restore_index(self.disk, self.get_path(chunk), index)

    def is_unreadable(self, chunk: StoredChunk) -> bool:
        """Return whether the last read of `chunk` met a read error."""
        return chunk in self._unreadable_chunks

    def count_unreadable(self) -> int:
        """Return the number of chunks and indexes whose last read met a read error."""
        return len(self._unreadable_chunks) + len(self._unopened_segments)

    def retry_unreadable(self) -> None:
        """Read the unreadable indexes and chunks again, newest first. Calls must not overlap."""
        self._unopened_segments = [
            item for item in self._unopened_segments if not self._try_reopen_segment(*item)
        ]
        with self._lock:
            self._unreadable_chunks = set(filter(self.contains_chunk, self._unreadable_chunks))
            chunks = sorted(self._unreadable_chunks, key=lambda chunk: chunk.segment_id)
        for chunk in reversed(chunks):
            if self.find_chain(chunk.job_id, chunk.segment_id.key, chunk.entry.number):
                with self._lock:  # A copy has replaced it.
                    self._unreadable_chunks.discard(chunk)
            else:
                self.verify_chunk(chunk)

    def restore_indexes(self, job_id: str) -> None:
        """Rewrite damaged indexes from memory, so that a restart finds every listed chunk."""
        with self._lock:
            if (job := self._jobs.get(job_id)) is None:
                return
            indexes = {s: job.build_index(s) for s, entries in job.entries.items() if entries}
        for segment_id, index in indexes.items():
            segment.restore_index(self.disk, job.get_path(segment_id), index)

    def _build_inventory(self, job: JobFiles | None, fence: Fence) -> Inventory:
        with self._lock:
            return (job.ledger if job else Ledger(StoreRecord())).build_inventory(fence)

    def _open_jobs(self) -> dict[str, JobFiles]:
        if not self._jobs_directory.exists():
            create_directory(self._jobs_directory)
        paths = [path for path in self._jobs_directory.iterdir() if _JOB_ID.fullmatch(path.name)]
        return {path.name: JobFiles(path) for path in paths if path.is_dir()}

    def _iterate_chunks(self, job_ids: Iterable[str]) -> Iterator[StoredChunk]:
        for job_id in job_ids:
            for segment_id, entries in self._jobs[job_id].entries.items():
                yield from (StoredChunk(job_id, segment_id, entry) for entry in entries.values())

    def _is_valid(self, chunk: StoredChunk) -> bool:
        return chunk.entry.number in self._jobs[chunk.job_id].ledger.valid_chunks[chunk.segment_id]

    def _record_verification(self, chunk: StoredChunk, error: CorruptDataError | None) -> None:
        """List `chunk` if there is no `error`, and otherwise report the states that it loses."""
        job_id, segment_id, entry = chunk
        with self._lock:
            job = self._jobs.get(job_id)
            if job is None or entry.number not in job.entries.get(segment_id, ()):
                return
            if error is None and self._is_valid(chunk):
                return
            self._unreadable_chunks.discard(chunk)
            lost_keys = job.ledger.set_validity(segment_id, entry.number, error is None)
            match error:
                case None:
                    self._pending_reports[job_id] = _FOUND_REPORT_COUNT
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

    def _try_reopen_segment(self, job: JobFiles, segment_id: SegmentId) -> bool:
        """List the chunks of a segment whose index was unreadable. Return False to try again."""
        try:
            with self.disk.track_call():
                index = job.read_index(segment_id)
        except StoreError:
            return segment_id not in job.entries or self._jobs.get(job.directory.name) is not job
        with self._lock:
            if segment_id in job.entries:
                job.remove_segment(segment_id)
                job.add_segment(segment_id, index)
                self._pending_reports[index.job_id] = _FOUND_REPORT_COUNT
        return True

    def _move_job_aside(self, job_id: str) -> None:
        """Rename the directory of `job_id` to a name that is no job id, and forget the job."""
        path = self._jobs_directory / f"{job_id}.foreign-{secrets.token_hex(4)}"
        with self.disk.track_write():
            self._jobs[job_id].directory.rename(path)
        with self._lock:
            del self._jobs[job_id]
        logger.warning("a different job was stored under the id %s; it is now in %s", job_id, path)

    def _get_fenced_job(self, job_id: str, generation: int) -> JobFiles:
        job = self._jobs.get(job_id)
        if job is None or not job.ledger.accepts_generation(generation):
            raise StoreError(
                f"generation {generation} of job {job_id} is refused: the store is fenced at"
                f" generation {job.ledger.record.generation if job else 0}"
            )
        return job

    def _create_job(self, job_id: str) -> JobFiles:
        if not _JOB_ID.fullmatch(job_id):
            raise ValueError(f"job id {job_id!r} does not match {_JOB_ID.pattern}")
        with self.disk.track_write():
            create_directory(self._jobs_directory / job_id)
            job = JobFiles(self._jobs_directory / job_id)
        with self._lock:
            self._jobs[job_id] = job
        return job

    def _recover_from_deletion(self, job: JobFiles) -> None:
        """If another process has deleted the record, prepare a new one and drop missing chunks."""
        with self.disk.track_write():
            if not job.record_file.is_deleted():
                return
            create_directory(job.directory)
            paths = set(job.directory.iterdir())
        with self._lock:
            for segment_id, numbers in job.ledger.valid_chunks.items():
                if job.get_path(segment_id) not in paths:
                    numbers.clear()
        job.record_file = RecordFile(job.record_file.path)

    def _write_record(self, job: JobFiles, record: StoreRecord) -> None:
        with self.disk.track_write():
            job.record_file.write_record(record)
        with self._lock:
            job.ledger.record = record
