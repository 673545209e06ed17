"""Reduces a deleted job's record to its `ArchiveEntry`."""

from soapstone.protocol.archive import ArchiveEntry, format_sort_key
from soapstone.protocol.record import JobRecord


def build_tombstone(record: JobRecord) -> ArchiveEntry:
    """Return the entry of a deleted job."""
    sort_key = format_sort_key(record.submitted_at, record.job_id)
    return ArchiveEntry(
        job_id=record.job_id,
        sort_key=sort_key,
        owner=record.owner,
        state=None,
        examined_quarantine_ids=record.quarantine_ids + record.unrelated_quarantines,
        deleted_steps=record.deleted_steps,
        wrong_step=record.wrong_step,
        suspect_steps=record.suspect_steps,
    )
