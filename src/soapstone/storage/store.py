"""The chunk store of one node: it fences jobs, and writes and deletes their segments."""

import logging
import re
import secrets
import shutil
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from soapstone.atomic_files import create_directory
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.messages import (
    ChunksLost,
    CommitPrepared,
    Fence,
    Holding,
    Inventory,
    PrepareCommit,
    Retain,
)
from soapstone.storage import segment
from soapstone.storage.catalog import Catalog, StoredChunk
from soapstone.storage.chunk_reader import ChunkReader
from soapstone.storage.disk import Disk
from soapstone.storage.errors import DiskError, StoreError
from soapstone.storage.identity import load_identity, lock_directory
from soapstone.storage.job_files import JobFiles
from soapstone.storage.ledger import Ledger, SegmentId, StoreRecord
from soapstone.storage.record_file import RecordFile
from soapstone.storage.segment import SegmentWriter

logger = logging.getLogger(__name__)

JOBS_DIRECTORY_NAME = "jobs"

_JOB_ID = re.compile(r"[a-z0-9-]+")


class ChunkStore(Catalog):
    """Locks and opens `directory`. `on_loss` is called, on any thread, for each lost state.

    The `apply_` methods and `delete_job` must not overlap each other. All other methods
    may be called from any thread. No lock is held during a system call.
    """

    def __init__(
        self,
        directory: Path,
        name: str | None,
        timeout_seconds: float,
        on_loss: Callable[[ChunksLost], None],
    ) -> None:
        super().__init__(directory / JOBS_DIRECTORY_NAME)
        with ExitStack() as stack:
            self._lock_file = stack.enter_context(lock_directory(directory))
            try:
                self.identity = load_identity(directory, name)
                self.jobs = self._open_jobs()
                self.disk = Disk(directory, timeout_seconds)
            except OSError as error:
                raise DiskError(f"cannot open node directory {directory}: {error}") from error
            stack.pop_all()
        self.reader = ChunkReader(self, self.disk, on_loss)

    def close(self) -> None:
        """Unlock the directory."""
        self._lock_file.close()

    def apply_fence(self, fence: Fence) -> Inventory:
        """Fsync the generation of `fence` unless it is stale or the disk fails, and answer."""
        job = self.jobs.get(fence.job_id)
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
        return self._build_inventory(self.jobs.get(job_id), Fence(job_id=job_id, generation=0))

    def apply_prepare(self, request: PrepareCommit) -> CommitPrepared:
        """Fsync the checkpoint of `request` unless it is stale or the disk fails, and answer."""
        job = self.jobs.get(request.job_id)
        is_durable = False
        if job is not None and (record := job.ledger.decide_prepare(request)):
            with suppress(DiskError):
                self._write_record(job, record)
                is_durable = True
        return CommitPrepared(
            job_id=request.job_id,
            generation=request.generation,
            key=request.checkpoint.key,
            is_durable=is_durable,
        )

    def apply_retain(self, retain: Retain) -> None:
        """Fsync the confirmed checkpoint of `retain`, then delete the obsolete segments."""
        job = self.jobs.get(retain.job_id)
        if job is None or (record := job.ledger.decide_retain(retain)) is None:
            return
        with suppress(DiskError):
            self._write_record(job, record)
            with self.lock:
                obsolete = job.ledger.remove_obsolete(retain)
                for segment_id in obsolete:
                    del job.entries[segment_id]
            for segment_id in obsolete:
                with self.disk.track_write():
                    job.get_path(segment_id).unlink(missing_ok=True)

    def delete_job(self, job_id: str) -> None:
        """Remove everything that is stored for `job_id`."""
        with self.lock:
            job = self.jobs.pop(job_id, None)
        if job is not None:
            with self.disk.track_call():
                shutil.rmtree(job.directory, ignore_errors=True)

    def plan_discard(self, job_id: str, holding: Holding) -> dict[SegmentId, segment.SegmentIndex]:
        """Return the segments with discardable chunks of `holding`, and what each must keep."""
        with self.lock:
            if (job := self.jobs.get(job_id)) is None:
                return {}
            remainders = {}
            for segment_id, numbers in job.ledger.find_discardable(holding).items():
                index = job.build_index(segment_id)
                chunks = [StoredChunk(job_id, segment_id, entry) for entry in index.entries]
                intact = [c for c in chunks if self.is_valid(c) or self.reader.is_unreadable(c)]
                entries = tuple(c.entry for c in intact if c.entry.number not in numbers)
                remainders[segment_id] = replace(index, entries=entries)
            return remainders

    def delete_segment(
        self, job_id: str, generation: int, segment_id: SegmentId, is_cancelled: threading.Event
    ) -> None:
        """Delete a segment, unless a new generation or session may have had it in an inventory."""
        with self.lock:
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
                with self.lock:
                    self._get_fenced_job(job_id, generation).add_segment(segment_id, writer.index)
                self._last_written_job_id = job_id
                is_acknowledged = True
            finally:
                writer.close(keep_file=is_acknowledged)

    def check_generation(self, job_id: str, generation: int) -> None:
        """Raise StoreError unless the store is fenced at `generation`."""
        self._get_fenced_job(job_id, generation)

    def _build_inventory(self, job: JobFiles | None, fence: Fence) -> Inventory:
        with self.lock:
            return (job.ledger if job else Ledger(StoreRecord())).build_inventory(fence)

    def _open_jobs(self) -> dict[str, JobFiles]:
        if not self._jobs_directory.exists():
            create_directory(self._jobs_directory)
        paths = [path for path in self._jobs_directory.iterdir() if _JOB_ID.fullmatch(path.name)]
        return {path.name: JobFiles(path) for path in paths if path.is_dir()}

    def _move_job_aside(self, job_id: str) -> None:
        """Rename the directory of `job_id` to a name that is no job id, and forget the job."""
        path = self._jobs_directory / f"{job_id}.foreign-{secrets.token_hex(4)}"
        with self.disk.track_write():
            self.jobs[job_id].directory.rename(path)
        with self.lock:
            del self.jobs[job_id]
        logger.warning("a different job was stored under the id %s; it is now in %s", job_id, path)

    def _get_fenced_job(self, job_id: str, generation: int) -> JobFiles:
        job = self.jobs.get(job_id)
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
        with self.lock:
            self.jobs[job_id] = job
        return job

    def _recover_from_deletion(self, job: JobFiles) -> None:
        """If another process has deleted the record, prepare a new one and drop missing chunks."""
        with self.disk.track_write():
            if not job.record_file.is_deleted():
                return
            create_directory(job.directory)
            paths = set(job.directory.iterdir())
        with self.lock:
            for segment_id, numbers in job.ledger.valid_chunks.items():
                if job.get_path(segment_id) not in paths:
                    numbers.clear()
        job.record_file = RecordFile(job.record_file.path)

    def _write_record(self, job: JobFiles, record: StoreRecord) -> None:
        with self.disk.track_write():
            job.record_file.write_record(record)
        with self.lock:
            job.ledger.record = record
