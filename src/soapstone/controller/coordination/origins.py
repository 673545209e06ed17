"""Keeps the steps that jobs have started from for as long as those jobs may load them."""

from soapstone.controller.archive.archiver import Archiver
from soapstone.controller.archive.index import ArchiveIndex
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.replication.origin_pins import get_origins, replace_origins
from soapstone.controller.replication.retention import select_spare_origins
from soapstone.controller.resident.table import JobTable
from soapstone.protocol.record import JobRecord, Pin


def load_parent(archive: Archiver, child: JobMachine) -> bool:
    """Return False while a job that `child` may have to load a step from is being restored."""
    record = child.record
    may_load = (child.is_active and _may_load_origin(record)) or record.is_awaiting_verification
    return record.origin is None or not may_load or archive.load_job(record.origin.job_id)


def release_origins(table: JobTable, index: ArchiveIndex, parent: JobMachine) -> None:
    """Unpin the steps that deleted jobs started from, and the oldest beyond a limit.

    A job with a step of its own reads its origin again only to recompute its first steps.
    """
    origins = get_origins(parent.record.pins)
    unneeded = [child_id for child_id in origins if not needs_origin(table, index, child_id)]
    spare = select_spare_origins(
        [Pin(key, origins[key]) for key in unneeded if _has_job(table, index, key)]
    )
    if released := set(unneeded).difference(pin.name for pin in spare):
        kept = {child_id: item for child_id, item in origins.items() if child_id not in released}
        parent.writer.update(pins=replace_origins(parent.record.pins, kept))


def needs_origin(table: JobTable, index: ArchiveIndex, job_id: str) -> bool:
    """Return whether the job `job_id` may be about to load the step that it started from."""
    if job_id in table.deleted:
        return not table.deleted[job_id].is_idle
    if job_id in table.jobs:
        writer = table.jobs[job_id].writer
        records = (writer.confirmed, writer.desired)
        return any(record is None or _may_load_origin(record) for record in records)
    if (entry := index.entries.get(job_id)) is not None:
        return entry.state is not None and not entry.keys
    return not index.is_complete


def _has_job(table: JobTable, index: ArchiveIndex, job_id: str) -> bool:
    entry = index.entries.get(job_id)
    return job_id in table.jobs or (entry is not None and entry.state is not None)


def _may_load_origin(record: JobRecord) -> bool:
    return record.latest is None or record.is_recomputing
