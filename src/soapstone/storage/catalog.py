"""What a chunk store holds, answered from memory."""

import itertools
import threading
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.messages import ChunksFound, Holding
from soapstone.storage import segment
from soapstone.storage.job_files import JobFiles
from soapstone.storage.ledger import SegmentId
from soapstone.storage.segment import ChunkEntry


class StoredChunk(NamedTuple):
    """The entry of a chunk in one segment."""

    job_id: str
    segment_id: SegmentId
    entry: ChunkEntry


class Catalog:
    """The `jobs` in `jobs_directory`, by id. `lock` guards them, and is held in no system call.

    `pending_reports` counts the `ChunksFound` that are due for each job.
    """

    def __init__(self, jobs_directory: Path) -> None:
        self.jobs: dict[str, JobFiles] = {}
        self.lock = threading.Lock()
        self.pending_reports: Counter[str] = Counter()
        self._jobs_directory = jobs_directory
        self._last_written_job_id = ""

    def list_job_ids(self) -> tuple[str, ...]:
        """Return the jobs that have a directory in the store."""
        with self.lock:
            return tuple(self.jobs)

    def count_entries(self) -> Counter[str]:
        """Return the number of stored copies, by job id."""
        with self.lock:
            counts = {key: sum(map(len, job.entries.values())) for key, job in self.jobs.items()}
        return Counter(counts)

    def count_valid_bytes(self) -> int:
        """Return the size of the valid copies. The others may have become holes in their files."""
        with self.lock:
            chunks = filter(self.is_valid, self._iterate_chunks(self.jobs))
            return sum(chunk.entry.byte_count for chunk in chunks)

    def list_chunks(self) -> list[StoredChunk]:
        """Return every stored copy, valid or not."""
        with self.lock:
            return list(self._iterate_chunks(self.jobs))

    def get_sample_chunk(self) -> StoredChunk | None:
        """Return a valid chunk, of the job that was written last if possible."""
        with self.lock:
            job_ids = itertools.chain({self._last_written_job_id} & self.jobs.keys(), self.jobs)
            return next(filter(self.is_valid, self._iterate_chunks(job_ids)), None)

    def get_path(self, chunk: StoredChunk) -> Path:
        """Return the file that holds `chunk`."""
        return self._jobs_directory / chunk.job_id / segment.format_file_name(chunk.segment_id)

    def get_holding(self, job_id: str, key: StateKey) -> Holding:
        """Return the available chunks of the state `key`."""
        with self.lock:
            job = self.jobs.get(job_id)
            return job.ledger.get_holding(key) if job else Holding(key, ())

    def take_found_chunks(self) -> list[ChunksFound]:
        """Return the reports that are due, for chunks that no other message announces."""
        with self.lock:
            job_ids = [job_id for job_id in self.pending_reports if job_id in self.jobs]
            self.pending_reports -= Counter(self.pending_reports.keys())
            return [
                ChunksFound(job_id=job_id, holdings=self.jobs[job_id].ledger.list_holdings())
                for job_id in job_ids
            ]

    def contains_chunk(self, chunk: StoredChunk) -> bool:
        """Return whether the segment of `chunk` has not been deleted."""
        job = self.jobs.get(chunk.job_id)
        return job is not None and chunk.segment_id in job.entries

    def find_chain(self, job_id: str, key: StateKey, chunk_number: int) -> list[StoredChunk]:
        """Return a chain without known corruption, oldest entry first, or an empty list."""
        with self.lock:
            if (job := self.jobs.get(job_id)) is None:
                return []
            segment_ids = job.ledger.find_chain(key, chunk_number)
            return [StoredChunk(job_id, s, job.entries[s][chunk_number]) for s in segment_ids]

    def find_unavailable(self, job_id: str, key: StateKey, numbers: list[int]) -> set[int]:
        """Return those of the chunks `numbers` that have no unbroken chain to the state `key`."""
        with self.lock:
            job = self.jobs.get(job_id)
            return job.ledger.find_unavailable(key, numbers) if job else set(numbers)

    def find_log_segments(
        self, job_id: str, key: StateKey, numbers: Iterable[int]
    ) -> list[SegmentId]:
        """Return the segments of the state `key` with only gradients, of the chunks `numbers`."""
        selected = set(numbers)
        with self.lock:
            job = self.jobs.get(job_id)
            return [
                segment_id
                for segment_id, entries in (job.entries.items() if job else ())
                if segment_id.key == key and entries and entries.keys() <= selected
                if not any(entry.has_snapshot for entry in entries.values())
            ]

    def is_valid(self, chunk: StoredChunk) -> bool:
        """Return whether the inventory lists `chunk`. The caller holds `lock`."""
        return chunk.entry.number in self.jobs[chunk.job_id].ledger.valid_chunks[chunk.segment_id]

    def _iterate_chunks(self, job_ids: Iterable[str]) -> Iterator[StoredChunk]:
        for job_id in job_ids:
            for segment_id, entries in self.jobs[job_id].entries.items():
                yield from (StoredChunk(job_id, segment_id, entry) for entry in entries.values())
