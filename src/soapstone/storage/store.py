"""The chunk store of one node: it fences jobs, and writes and deletes their segments."""

import logging
import math
import os
import re
import secrets
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from soapstone.atomic_files import create_directory, sync_path
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.messages import (
    ChunksLost,
    Fence,
    Holding,
    Inventory,
    Retain,
)
from soapstone.protocol.ranges import subtract_ranges
from soapstone.spec.store_buffers import count_write_buffers
from soapstone.storage import segment
from soapstone.storage.buffers import BufferPool
from soapstone.storage.catalog import Catalog, StoredChunk
from soapstone.storage.chunk_reader import ChunkReader
from soapstone.storage.deletions import Deletions
from soapstone.storage.disk import Disk
from soapstone.storage.errors import DiskError, StoreError
from soapstone.storage.identity import Identity
from soapstone.storage.job_files import JobFiles
from soapstone.storage.ledger import Ledger, SegmentId, StoreRecord
from soapstone.storage.node_directory import NodeDirectory
from soapstone.storage.record_file import RecordFile
from soapstone.storage.segment import SegmentWriter
from soapstone.transport.connection import Connection

logger = logging.getLogger(__name__)

JOBS_DIRECTORY_NAME = "jobs"

_JOB_ID = re.compile(r"[a-z0-9-]+")
_SET_ASIDE_PATTERNS = (f"{JOBS_DIRECTORY_NAME}/*.foreign-*", "replica.diverged-*")
_MAX_SET_ASIDE_COUNT = 8  # Each heartbeat has them.


class ChunkStore(Catalog):
    """Locks and opens `directory`. `on_loss` is called, on any thread, for each lost state.

    The `apply_` methods and `delete_job` must not overlap each other. All other methods
    may be called from any thread. Files that are not deleted within a method's `timeout_seconds`
    are left to `deletions`. `set_aside_paths` has some of the files of other histories.
    `stream_count` is the most commit streams of the node's worker. `start_checker` forks the
    processes of `replay_check.py`, which otherwise load an interpreter and Numba of their own.
    """

    def __init__(
        self,
        directory: Path,
        name: str | None,
        timeout_seconds: float,
        on_loss: Callable[[ChunksLost], None],
        may_be_foreign: bool = False,
        stream_count: int = 1,
    ) -> None:
        super().__init__(directory / JOBS_DIRECTORY_NAME)
        with ExitStack() as stack:
            try:
                self.directory = NodeDirectory(directory, name, may_be_foreign)
                stack.enter_context(closing(self.directory))
                self.jobs = self._open_jobs()
                self.disk = Disk(directory, timeout_seconds)
            except OSError as error:
                raise DiskError(f"cannot open node directory {directory}: {error}") from error
            stack.pop_all()
        with suppress(OSError):  # A disk that fails now must still serve reads.
            sync_path(directory)  # The previous process may have ended just after a rename.
        self.initial_entry_count = self.count_entries().total()
        self._on_loss = on_loss
        for job in self.jobs.values():
            if job.partial_paths:
                self.directory.submit_change(job, job.delete_partial_files)
        self.directory.submit_change(self.disk, self.disk.delete_abandoned_files)
        self.reader = ChunkReader(self, self.disk, self.directory, on_loss)
        self._write_buffers = BufferPool(count_write_buffers(stream_count))
        self.start_checker: Callable[[], AbstractContextManager[Connection]] | None = None
        self.deletions = Deletions(self.disk)
        self.set_aside_paths: tuple[str, ...] = ()

    @property
    def identity(self) -> Identity:
        """The identity of the directory."""
        return self.directory.identity

    def close(self) -> None:
        """Unlock the directory."""
        self.directory.close()

    def release_buffers(self) -> None:
        """Return the memory of the buffers that are not in use to the operating system."""
        self._write_buffers.release_buffers()
        self.reader.release_buffers()

    def check_health(self) -> None:
        """Restore a deleted directory, and check the disk. Call this periodically."""
        with suppress(DiskError):
            with self.disk.track_write():
                self.directory.check_lock()
                self.directory.save_deferred_identity()
            self.disk.check_health()

    def find_set_aside_paths(self) -> None:
        """Update `set_aside_paths`. This lists all jobs, so call it rarely."""
        directory = self.disk.directory
        with self.disk.track_call(), suppress(OSError):
            paths = sorted(path for item in _SET_ASIDE_PATTERNS for path in directory.glob(item))
            self.set_aside_paths = tuple(map(str, paths[:_MAX_SET_ASIDE_COUNT]))

    def apply_fence(self, fence: Fence) -> Inventory:
        """Fsync the generation of `fence` unless it is stale or the disk fails, and answer."""
        with suppress(DiskError):
            with self.disk.track_call():
                self.directory.claim_ownership()
            if (job := self.jobs.get(fence.job_id)) and not job.is_complete:
                job = self._reopen_job(job)
            if job is not None and job.ledger.is_foreign(fence):
                job = None
                with self.disk.track_write():
                    self._move_job_aside(fence.job_id, "foreign")
            job = job or self._create_job(fence.job_id)
            if job.is_complete and (record := job.ledger.decide_fence(fence)):
                self._write_record(job, record)
        return self.build_inventory(fence)

    def build_inventory(self, fence: Fence) -> Inventory:
        """Return the answer to `fence` from memory, without a change."""
        with self.lock:
            job = self.jobs.get(fence.job_id)
            if job is None or job.ledger.is_foreign(fence):
                return Ledger(StoreRecord()).build_inventory(fence)
            return replace(job.ledger.build_inventory(fence), is_compacting=job.is_compacting)

    def read_inventory(self, job_id: str) -> Inventory:
        """Return what is stored for `job_id`, without a change."""
        return self.build_inventory(Fence(job_id=job_id, generation=0))

    def apply_retain(self, retain: Retain, timeout_seconds: float = math.inf) -> bool:
        """Fsync the confirmed checkpoint of `retain`, then delete the obsolete segments.

        Return False if the disk refused the checkpoint, so that `retain` must be repeated.
        """
        job = self.jobs.get(retain.job_id)
        if job is None or (record := job.ledger.decide_retain(retain)) is None:
            return True
        try:
            self._write_record(job, record)
        except DiskError:
            return False
        with self.lock:
            obsolete = job.ledger.remove_obsolete(retain)
            for segment_id in obsolete:
                del job.entries[segment_id]
        self.deletions.delete_paths(map(job.get_path, obsolete), timeout_seconds)
        job.retained_keys = {retain.confirmed.key, *retain.pinned}
        return True

    def delete_job(self, job_id: str, timeout_seconds: float = math.inf) -> None:
        """Remove everything that is stored for `job_id`, also its damaged directories."""
        with self.lock:
            job = self.jobs.pop(job_id, None)
        if job is not None:
            with self.disk.track_call():
                damaged_paths = list(self._jobs_directory.glob(f"{job_id}.damaged-*"))
            self.deletions.delete_paths([*damaged_paths, job.directory], timeout_seconds)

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
        self.deletions.delete_paths([job.get_path(segment_id)], math.inf)

    @contextmanager
    def write_segment(
        self,
        job_id: str,
        generation: int,
        key: StateKey,
        before_write: Callable[[], None] = lambda: None,
    ) -> Iterator[SegmentWriter]:
        """Yield a writer that the body must finish. After a normal exit it is durable.

        Raises StoreError unless the store is fenced at `generation` before and after the write.
        """
        if self.directory.may_be_foreign:
            raise StoreError("no controller has accepted the store's directory")
        job = self._get_fenced_job(job_id, generation)
        with self.disk.track_write():
            is_deleted = job.record_file.is_deleted()
        if is_deleted:
            self._write_record(job, None)
        segment_id = SegmentId(key, next(job.sequences))
        with self._write_buffers.borrow_buffer() as buffer:
            writer = SegmentWriter(self.disk, job.get_path(segment_id), buffer, before_write)
            is_acknowledged = False
            try:
                yield writer
                self.disk.measure_free_bytes()  # A heartbeat after the commit must count the step.
                with self.lock:
                    self._get_fenced_job(job_id, generation).add_segment(segment_id, writer.index)
                self._last_written_job_id = job_id
                is_acknowledged = True
            finally:
                writer.close(keep_file=is_acknowledged)

    def check_generation(self, job_id: str, generation: int) -> None:
        """Raise StoreError unless the store is fenced at `generation`."""
        self._get_fenced_job(job_id, generation)

    def _open_jobs(self) -> dict[str, JobFiles]:
        if not self._jobs_directory.exists():
            create_directory(self._jobs_directory, 0o700)
        with os.scandir(self._jobs_directory) as entries:
            names = [
                item.name for item in entries if _JOB_ID.fullmatch(item.name) and item.is_dir()
            ]
        return {name: JobFiles(self._jobs_directory / name) for name in names}

    def _reopen_job(self, job: JobFiles) -> JobFiles | None:
        """Read the incomplete `job` again. If only it stays unreadable, replace what is damaged."""
        job_id = job.directory.name
        with self.disk.track_call():
            reopened = JobFiles(job.directory)
            reopened.delete_partial_files()
        if not reopened.is_complete:
            if (
                self.disk.get_error()
                or time.monotonic() < job.opened_at + self.disk.timeout_seconds
            ):
                return job
            if not reopened.is_listed:
                with self.disk.track_call(), suppress(OSError):
                    self._move_job_aside(job_id, "damaged")
                return self.jobs.get(job_id)
            generation = max((item.key.generation for item in reopened.entries), default=0)
            reopened.ledger.record, reopened.is_complete = StoreRecord(generation), True
        with self.lock:
            self.jobs[job_id] = reopened
        self.reader.add_job(reopened)
        return reopened

    def _move_job_aside(self, job_id: str, reason: str) -> None:
        """Rename the directory of `job_id` to a name that is no job id, and forget the job."""
        path = self._jobs_directory / f"{job_id}.{reason}-{secrets.token_hex(4)}"
        with suppress(FileNotFoundError):
            self.jobs[job_id].directory.rename(path)
        with self.lock:
            del self.jobs[job_id]
        logger.warning("the directory of job %s is %s; it is now %s", job_id, reason, path)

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
            self.directory.restore_lock()
            self.deletions.release_directory(self._jobs_directory / job_id)
            create_directory(self._jobs_directory / job_id)
            job = JobFiles(self._jobs_directory / job_id)
            job.delete_partial_files()
        with self.lock:
            self.jobs[job_id] = job
        return job

    def _recover_from_deletion(self, job: JobFiles) -> None:
        """Prepare a new record in place of a deleted one, and report the missing chunks."""
        job_id = job.directory.name
        with self.lock:
            if self.jobs.get(job_id) is not job:
                raise DiskError(f"job {job_id} has been deleted")
            segment_ids = list(job.entries)
        with self.disk.track_write():
            self.directory.restore_lock()
            create_directory(job.directory)
            paths = set(job.directory.iterdir())
        with self.lock:
            holdings = job.ledger.list_holdings()
            for segment_id in segment_ids:
                if job.get_path(segment_id) not in paths:
                    job.ledger.valid_chunks.get(segment_id, set()).clear()
            remaining = {holding.key: holding.chunks for holding in job.ledger.list_holdings()}
        for holding in holdings:
            if lost := subtract_ranges(holding.chunks, remaining.get(holding.key, ())):
                self._on_loss(ChunksLost(job_id=job_id, holding=Holding(holding.key, lost)))
        job.record_file = RecordFile(job.record_file.path)

    def _write_record(self, job: JobFiles, record: StoreRecord | None) -> None:
        """Fsync `record`, or the present one."""
        with job.record_lock:
            record = record or job.ledger.record
            with self.disk.track_write():
                is_deleted = job.record_file.is_deleted()
            if is_deleted:
                self._recover_from_deletion(job)
            with self.disk.track_write():
                job.record_file.write_record(record)
            with self.lock:
                job.ledger.record = record
