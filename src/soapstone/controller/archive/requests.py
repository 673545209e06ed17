"""What the archive asks of the metadata store, one request at a time, and the results."""

import msgspec

from soapstone.protocol.archive import ArchiveEntry, ArchiveTotals
from soapstone.protocol.record import JobRecord
from soapstone.protocol.specification_blobs import BlobTable


class ReadIndex(msgspec.Struct, frozen=True):
    """Read the next entries whose sort keys are above `after`."""

    after: str


class IndexPage(msgspec.Struct, frozen=True):
    """Answers `ReadIndex`."""

    entries: list[ArchiveEntry]
    is_last: bool


class ArchiveJobs(msgspec.Struct, frozen=True):
    """Move each record into the archive, under its entry. The result is None."""

    jobs: list[tuple[JobRecord, ArchiveEntry]]


class RestoreJobs(msgspec.Struct, frozen=True):
    """Move those of `job_ids` that are in the archive out of it."""

    job_ids: list[str]


class RestoredJobs(msgspec.Struct, frozen=True):
    """Answers `RestoreJobs` with each job's record and blobs, and the `totals` without them."""

    jobs: list[tuple[JobRecord, BlobTable]]
    totals: ArchiveTotals


ArchiveRequest = ReadIndex | ArchiveJobs | RestoreJobs
ArchiveResult = IndexPage | RestoredJobs | None
