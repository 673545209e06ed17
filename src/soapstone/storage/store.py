"""The chunk store of one node: its ledgers, and the files that they describe."""

import itertools
import logging
import re
import shutil
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from soapstone.atomic_files import create_directory, sync_path
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.messages import ChunksLost, Fence, Holding, Inventory, Retain
from soapstone.protocol.ranges import build_ranges
from soapstone.storage import segment
from soapstone.storage.chain import PieceStream, verify_links
from soapstone.storage.disk import Disk
from soapstone.storage.errors import CorruptDataError, DiskError, StoreError
from soapstone.storage.identity import load_identity, lock_directory
from soapstone.storage.ledger import Ledger, SegmentId, StoreRecord
from soapstone.storage.record_file import RecordFile
from soapstone.storage.segment import ChunkEntry, SegmentWriter

logger = logging.getLogger(__name__)

MAX_CONCURRENT_READS = 4

_JOB_ID = re.compile(r"[a-z0-9-]+")


class StoredChunk(NamedTuple):
    """The entry of a chunk in one segment."""

    job_id: str
    segment_id: SegmentId
    entry: ChunkEntry


class _JobFiles:
    """The directory of one job. Opening it deletes partial files and reads every index."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.record_file = RecordFile(directory / "record")
        self.ledger = Ledger(self.record_file.read_record())
        self.entries: dict[SegmentId, dict[int, ChunkEntry]] = {}
        for path in directory.iterdir():
            if segment_id := segment.parse_file_name(path.name):
                self._open_segment(path, segment_id)
            elif path.suffix == ".partial":
                with suppress(OSError):
                    path.unlink()
        with suppress(OSError):  # A disk that fails now must still serve reads.
            sync_path(directory)  # The previous process may have ended just after a rename.
        self.sequences = itertools.count(1 + max((s.sequence for s in self.entries), default=0))

    def get_path(self, segment_id: SegmentId) -> Path:
        return self.directory / segment.format_file_name(segment_id)

    def add_segment(self, segment_id: SegmentId, index: segment.SegmentIndex) -> None:
        self.entries[segment_id] = {entry.number: entry for entry in index.entries}
        logged = [entry.number for entry in index.entries if not entry.has_snapshot]
        self.ledger.add_segment(segment_id, self.entries[segment_id], logged, index.base_generation)

    def _open_segment(self, path: Path, segment_id: SegmentId) -> None:
        try:
            index = segment.read_index(path)
            if (index.job_id, index.key) != (self.directory.name, segment_id.key):
                raise CorruptDataError(f"its index is for {index.key} of job {index.job_id}")
            self.add_segment(segment_id, index)
        except CorruptDataError as error:
            logger.warning("segment %s is unusable: %s", path, error)
            self.entries[segment_id] = {}
            self.ledger.add_unreadable_segment(segment_id)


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
        self._jobs_directory = directory / "jobs"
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
        self._read_slots = threading.Semaphore(MAX_CONCURRENT_READS)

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
            return [
                StoredChunk(job_id, segment_id, entry)
                for job_id, job in self._jobs.items()
                for segment_id, entries in job.entries.items()
                for entry in entries.values()
            ]

    def apply_fence(self, fence: Fence) -> Inventory:
        """Fsync the generation of `fence` unless it is stale or the disk fails, and answer."""
        job = self._jobs.get(fence.job_id)
        with suppress(DiskError):
            job = job or self._create_job(fence.job_id)
            if record := job.ledger.decide_fence(fence):
                self._recover_from_deletion(job)
                self._write_record(job, record)
        with self._lock:
            return (job.ledger if job else Ledger(StoreRecord())).build_inventory(fence)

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

    def read_chunk(self, chunk: StoredChunk, use_piece: Callable[[memoryview], None]) -> None:
        """Pass the bytes of `chunk` to `use_piece`, then raise StoreError if they are invalid."""
        job_id, segment_id, entry = chunk
        path = self._jobs_directory / job_id / segment.format_file_name(segment_id)

        def pass_pieces(pieces: Iterator[memoryview]) -> Iterator[memoryview]:
            for piece in pieces:
                use_piece(piece)
                yield piece

        try:
            with (
                self._read_slots,
                closing(segment.read_chunk_bytes(self.disk, path, entry)) as pieces,
            ):
                stream = PieceStream(pass_pieces(pieces))
                is_valid = verify_links(entry.number, segment_id.key.step, entry.links, stream)
            if not is_valid:
                raise CorruptDataError(f"chunk {entry.number} in {path} does not match its hash")
        except CorruptDataError as error:
            if lost_keys := self._set_validity(chunk, False):
                logger.warning("lost chunk %d of job %s: %s", entry.number, job_id, error)
            for key in lost_keys:
                holding = Holding(key, build_ranges([entry.number]))
                self._on_loss(ChunksLost(job_id=job_id, holding=holding))
            raise
        self._set_validity(chunk, True)

    def verify_chunk(self, chunk: StoredChunk) -> bool:
        """Read `chunk` from the disk, and return whether it matches its hash."""
        try:
            self.read_chunk(chunk, lambda piece: None)
        except StoreError:
            return False
        return True

    def restore_indexes(self, job_id: str) -> None:
        """Rewrite damaged indexes from memory, so that a restart finds every listed chunk."""
        with self._lock:
            if (job := self._jobs.get(job_id)) is None:
                return
            bases = job.ledger.base_generations
            segments = [(s, tuple(e.values()), bases[s]) for s, e in job.entries.items() if e]
        for segment_id, entries, base_generation in segments:
            index = segment.SegmentIndex(job_id, segment_id.key, entries, base_generation)
            segment.restore_index(self.disk, job.get_path(segment_id), index)

    def _open_jobs(self) -> dict[str, _JobFiles]:
        if not self._jobs_directory.exists():
            create_directory(self._jobs_directory)
        paths = [path for path in self._jobs_directory.iterdir() if _JOB_ID.fullmatch(path.name)]
        return {path.name: _JobFiles(path) for path in paths if path.is_dir()}

    def _set_validity(self, chunk: StoredChunk, is_valid: bool) -> list[StateKey]:
        with self._lock:
            job = self._jobs.get(chunk.job_id)
            if job is None:
                return []
            return job.ledger.set_validity(chunk.segment_id, chunk.entry.number, is_valid)

    def _get_fenced_job(self, job_id: str, generation: int) -> _JobFiles:
        job = self._jobs.get(job_id)
        if job is None or not job.ledger.accepts_generation(generation):
            raise StoreError(
                f"generation {generation} of job {job_id} is refused: the store is fenced at"
                f" generation {job.ledger.record.generation if job else 0}"
            )
        return job

    def _create_job(self, job_id: str) -> _JobFiles:
        if not _JOB_ID.fullmatch(job_id):
            raise ValueError(f"job id {job_id!r} does not match {_JOB_ID.pattern}")
        with self.disk.track_write():
            create_directory(self._jobs_directory / job_id)
            job = _JobFiles(self._jobs_directory / job_id)
        with self._lock:
            self._jobs[job_id] = job
        return job

    def _recover_from_deletion(self, job: _JobFiles) -> None:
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

    def _write_record(self, job: _JobFiles, record: StoreRecord) -> None:
        with self.disk.track_write():
            job.record_file.write_record(record)
        with self._lock:
            job.ledger.record = record
