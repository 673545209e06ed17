"""What the metadata store keeps about archived jobs, besides their records."""

from collections import Counter
from collections.abc import Iterable
from functools import lru_cache

import msgspec
import xxhash

from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.ranges import ChunkRanges
from soapstone.protocol.record import DeletedSteps, JobState
from soapstone.spec.job import Ancestor


@lru_cache(maxsize=16384)
def format_sort_key(submitted_at: float, job_id: str) -> str:
    """Return a string by which jobs sort from the newest to the oldest."""
    return f"{10**17 - round(submitted_at * 1e6):018}-{job_id}"


def parse_submission_time(sort_key: str) -> float:
    """Return the `submitted_at` of `format_sort_key`, to a microsecond."""
    return (10**17 - int(sort_key.partition("-")[0])) / 1e6


class HolderGroup(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Exactly the nodes `holders` store `chunk_count` chunks, summed over the stored `steps`.

    `checksum` is the sum of `compute_chunk_checksum` over those steps. Version 4 has none.
    """

    holders: tuple[str, ...]
    steps: tuple[int, ...]
    chunk_count: int
    checksum: int | None = None


def compute_chunk_checksum(step: int, chunks: ChunkRanges) -> int:
    """Return a number that identifies `chunks` of `step`, and adds up over their parts."""

    def hash_boundary(number: int) -> int:
        return xxhash.xxh32_intdigest(b"%d %d" % (step, number))

    return sum(hash_boundary(stop) - hash_boundary(start) for start, stop in chunks)


class ArchiveEntry(msgspec.Struct, frozen=True, kw_only=True, gc=False):
    """All that listings, quotas and the supervision of copies need of an archived job."""

    # The archived job.
    job_id: str
    # The result of `format_sort_key`.
    sort_key: str
    # The `JobRecord.owner`.
    owner: str
    # None if the job is deleted.
    state: JobState | None
    # The `JobRecord.end_order`. None stands for the time of the submission.
    end_order: float | None = None
    # The job's last generation.
    generation: int = 0
    # The stored states, newest first.
    keys: tuple[StateKey, ...] = ()
    # The holders of their chunks.
    groups: tuple[HolderGroup, ...] = ()
    # The disk space that counts towards the owner's quota.
    stored_bytes: int = 0
    # The job's `JobStatus` in MessagePack.
    status: bytes = b""
    # The `JobRecord.ancestors`.
    ancestors: tuple[Ancestor, ...] = ()
    # The node name and start time of each quarantine that the record accounts for.
    examined_quarantine_ids: tuple[tuple[str, float], ...] = ()

    # The steps of a deleted job. Only a tombstone has this field and the next two.
    deleted_steps: DeletedSteps | None = None
    # The `JobRecord.wrong_step`.
    wrong_step: int | None = None
    # The `JobRecord.suspect_steps`.
    suspect_steps: tuple[int, int] | None = None

    def get_end_key(self) -> tuple[float, str]:
        """Return a key by which jobs sort from the first that ended to the last."""
        return self.end_order or parse_submission_time(self.sort_key), self.job_id


class ArchiveTotals(msgspec.Struct, frozen=True):
    """Sums over all entries. `stored_bytes` is by owner, and `sequence` rises with every change."""

    sequence: int = 0
    job_counts: dict[JobState, int] = {}
    stored_bytes: dict[str, int] = {}

    def add_entries(self, entries: Iterable[ArchiveEntry], factor: int) -> "ArchiveTotals":
        """Return the totals with `entries` added (`factor` 1) or removed (`factor` -1)."""
        job_counts = Counter(self.job_counts)
        stored_bytes = Counter(self.stored_bytes)
        for entry in entries:
            if entry.state is not None:
                job_counts[entry.state] += factor
                stored_bytes[entry.owner] += factor * entry.stored_bytes
        return ArchiveTotals(self.sequence + 1, dict(+job_counts), dict(+stored_bytes))
