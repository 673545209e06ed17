"""Fills a new term's job table and archive from the metadata."""

from collections.abc import Callable

from soapstone.controller.archive.archiver import MAX_JOBS_PER_REQUEST, Archiver, find_surplus_jobs
from soapstone.controller.environment import ArchiveJobs
from soapstone.controller.job.phases import JobPhase, get_initial_phase
from soapstone.controller.records.specification import MAX_PRELOADED_COUNT, preload_specifications
from soapstone.controller.resident.table import JobTable
from soapstone.protocol.archive import ArchiveTotals
from soapstone.protocol.record import JobRecord
from soapstone.protocol.specification_blobs import BlobTable

# Up to this many surplus jobs are archived during the term, after the nodes have reported them.
MAX_SURPLUS_JOBS = 256


def add_stored_jobs(
    table: JobTable,
    archive: Archiver,
    jobs: list[tuple[JobRecord, BlobTable]],
    totals: ArchiveTotals,
    store_jobs: Callable[[ArchiveJobs], object],
) -> None:
    """Add `jobs` and the archive that `totals` sums up, before any node joins.

    If more than `MAX_SURPLUS_JOBS` ended jobs are outside the archive, `store_jobs` moves them.
    """
    archive.set_stored_totals(totals)
    surplus_ids = find_surplus_jobs(record for record, _ in jobs)
    archived = []
    for index, (record, blobs) in enumerate(jobs):
        if index % MAX_PRELOADED_COUNT == 0:
            preload_specifications(
                (next_blobs, next_record.specification_id)
                for next_record, next_blobs in jobs[index : index + MAX_PRELOADED_COUNT]
                if get_initial_phase(next_record) not in (JobPhase.HELD, JobPhase.ENDED)
            )
        table.add_job(record, blobs, is_new=False)
        if len(surplus_ids) <= MAX_SURPLUS_JOBS or record.job_id not in surplus_ids:
            continue
        if (job := archive.try_build_entry(record.job_id)) is not None:
            archived.append(job)
        if len(archived) == MAX_JOBS_PER_REQUEST:
            store_jobs(archive.remove_jobs(archived))
            archived = []
    if archived:
        store_jobs(archive.remove_jobs(archived))
