"""Moves ended jobs into the archive, and restores those that a request or a fault concerns."""

import logging
import re
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import islice

from soapstone.controller.archive.audit import ArchiveAudit
from soapstone.controller.archive.entries import build_entry, is_archivable
from soapstone.controller.archive.index import ArchiveIndex
from soapstone.controller.archive.redundancy import RedundancyMonitor
from soapstone.controller.environment import (
    ArchiveJobs,
    ArchiveRequest,
    ArchiveResult,
    Environment,
    IndexPage,
    ReadIndex,
    RestoredJobs,
    RestoreJobs,
)
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.records.tombstones import build_tombstone
from soapstone.controller.resident.table import JobTable
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol.archive import ArchiveEntry, ArchiveTotals
from soapstone.protocol.record import FINAL_STATES, JobRecord
from soapstone.protocol.registry import Registry

logger = logging.getLogger(__name__)

# This many ended or deleted jobs stay out of the archive.
RESIDENT_JOB_COUNT = 32
# A job stays out for this long after a request, which is longer than any request holds its machine.
MIN_IDLE_SECONDS = 5.0
MAX_JOBS_PER_REQUEST = 64
MAX_CONCURRENT_REPAIRS = 32
# A repair that outlasts the stall timeout counts only towards this limit.
MAX_UNFINISHED_REPAIRS = 256

_JOB_ID = re.compile(r"[a-z0-9-]+")


class Archiver:
    """Keeps the jobs of `table` down to those that need a state machine.

    Every job is either in `table` or in the archive, which `totals` sums up. At most
    one request is in flight, so no result is stale.
    """

    def __init__(
        self, environment: Environment, timeouts: Timeouts, membership: Membership, table: JobTable
    ) -> None:
        self.totals = ArchiveTotals()
        self.index = ArchiveIndex()
        self.redundancy = RedundancyMonitor(self.index, membership)
        self.audit = ArchiveAudit(environment, self.index, self._handle_unlisted_job)
        self._environment = environment
        self._timeouts = timeouts
        self._membership = membership
        self._table = table
        self._request: ArchiveRequest | None = None
        self._restoring_ids: dict[str, None] = {}
        self._absent_ids: set[str] = set()
        self._holders_of_unlisted_jobs: dict[str, list[str]] = {}
        self._unarchivable_ids: set[str] = set()
        self._used_at: dict[str, float] = {}
        self._repair_started_at: dict[str, float] = {}

    @property
    def is_surveyed(self) -> bool:
        """Whether the copies of all archived jobs are known."""
        return not self.totals.job_counts or (self.is_audited and self.redundancy.is_current)

    @property
    def is_audited(self) -> bool:
        """Whether every job that a member stores is known to the metadata, or known not to be."""
        return self.audit.is_complete and not self.has_due_restores

    @property
    def has_due_restores(self) -> bool:
        """Whether the audit has found a job that has yet to be read from the archive."""
        return bool(self.audit.mismatched_ids or self._holders_of_unlisted_jobs)

    def set_stored_totals(self, totals: ArchiveTotals) -> None:
        """Begin the term with the archive that `totals` sums up, whose index is yet to be read."""
        self.totals = totals
        self.index.is_complete = totals.sequence == 0

    def count_stored_bytes(self, registry: Registry) -> Counter[str]:
        """Return the disk space of the archived jobs, by the user whose quota they count for."""
        stored_bytes: Counter[str] = Counter()
        for owner, byte_count in self.totals.stored_bytes.items():
            stored_bytes[registry.get_charged_user(owner)] += byte_count
        return stored_bytes

    def load_job(self, job_id: str) -> bool:
        """Restore `job_id` if it is archived, and keep it out of the archive for a while.

        Return whether the job is now resident, or it is known not to be archived.
        """
        if not _JOB_ID.fullmatch(job_id):
            return True
        self._used_at.pop(job_id, None)
        self._used_at[job_id] = self._environment.get_time()
        if not self._may_be_archived(job_id):
            return True
        self._restoring_ids[job_id] = None
        self._send_next_read()
        return False

    def is_unread(self, job_id: str) -> bool:
        """Return whether `job_id` may have an entry that the index has not reached yet."""
        is_known = self.index.is_complete or job_id in self.index.entries
        return not is_known and bool(_JOB_ID.fullmatch(job_id)) and self._may_be_archived(job_id)

    def handle_changed_copies(self, job_id: str) -> None:
        """Schedule a survey of `job_id`, of which a node has lost or found chunks."""
        if self._may_be_archived(job_id):
            self.audit.mismatched_ids[job_id] = None

    def try_build_entry(self, job_id: str) -> tuple[JobRecord, ArchiveEntry] | None:
        """Return the record and entry of a resident job, unless a blob is corrupt."""
        if (writer := self._table.deleted.get(job_id)) is not None:
            return writer.desired, build_tombstone(writer.desired)
        if job_id not in self._unarchivable_ids:
            machine = self._table.jobs[job_id]
            try:
                return machine.record, build_entry(machine)
            except Exception as error:
                logger.warning("job %s cannot be archived: %r", job_id, error)
                self._unarchivable_ids.add(job_id)
        return None

    def advance(self, machines: Sequence[JobMachine]) -> None:
        """Supervise archived jobs' copies, and archive some of the just advanced `machines`."""
        now = self._environment.get_time()
        for job_id, used_at in list(self._used_at.items()):
            if now - used_at < MIN_IDLE_SECONDS:
                break
            del self._used_at[job_id]
            self._absent_ids.discard(job_id)
        self.redundancy.advance(now)
        self.audit.advance()
        self._start_repairs(now)
        if self._request is None and (jobs := self._select_jobs(machines)):
            self._send_request(self.remove_jobs(jobs))
            for _, entry in jobs:
                self.redundancy.examine_entry(entry)
        self._send_next_read()

    def remove_jobs(self, jobs: list[tuple[JobRecord, ArchiveEntry]]) -> ArchiveJobs:
        """Remove `jobs` from the table, and return the request that stores this."""
        for record, entry in jobs:
            self._table.remove_job(record.job_id)
            self._absent_ids.discard(record.job_id)
            self.index.add_entry(entry)
        self.totals = self.totals.add_entries((entry for _, entry in jobs), 1)
        return ArchiveJobs(jobs)

    def handle_result(self, result: ArchiveResult) -> None:
        """Take the result of the request in flight."""
        request = self._request
        self._request = None
        if isinstance(result, IndexPage):
            for entry in result.entries:
                self.index.add_entry(entry)
                self.index.cursor = entry.sort_key
                self.redundancy.add_stored_entry(entry)
            self.index.is_complete = result.is_last
        elif isinstance(request, RestoreJobs) and isinstance(result, RestoredJobs):
            self._add_jobs(result)
            for job_id in request.job_ids:
                self._forget_entry(job_id)
            if not self.index.is_complete:  # Restores must not starve the index.
                self._send_request(ReadIndex(self.index.cursor))
        if self._restoring_ids:
            self._send_next_read()

    def _may_be_archived(self, job_id: str) -> bool:
        """Return whether `job_id` is not resident, and not known to be absent from the archive.

        The index is not consulted, because it may be incomplete or have lost a corrupt entry.
        """
        is_resident = job_id in self._table
        return self.totals.sequence > 0 and not is_resident and job_id not in self._absent_ids

    def _handle_unlisted_job(self, name: str, job_id: str) -> None:
        if self._may_be_archived(job_id):
            self._holders_of_unlisted_jobs.setdefault(job_id, []).append(name)
            self._restoring_ids[job_id] = None
        else:
            self._reconcile_stored_job(name, job_id)

    def _reconcile_stored_job(self, name: str, job_id: str) -> None:
        """Act on a job that node `name` stored when it joined, and that is not in the archive."""
        if job_id in self._table.deleted:
            self._table.delete_stored_job(job_id, [name])
        elif job_id not in self._table.jobs and job_id not in self.index.entries:
            self._table.unknown_job_ids.add(job_id)

    def _add_jobs(self, result: RestoredJobs) -> None:
        self.totals = result.totals
        for record, blobs in result.jobs:
            self._table.add_job(record, blobs, is_new=False)

    def _forget_entry(self, job_id: str) -> None:
        del self._restoring_ids[job_id]
        self.index.remove_entry(job_id)
        self.redundancy.forget_job(job_id)
        self.audit.mismatched_ids.pop(job_id, None)
        if job_id in self._used_at:
            self._absent_ids.add(job_id)
        for name in self._holders_of_unlisted_jobs.pop(job_id, ()):
            if name in self._membership.members:
                self._reconcile_stored_job(name, job_id)

    def _send_next_read(self) -> None:
        if self._request is not None:
            return
        if self._restoring_ids:
            self._send_request(RestoreJobs(list(islice(self._restoring_ids, MAX_JOBS_PER_REQUEST))))
        elif not self.index.is_complete:
            self._send_request(ReadIndex(self.index.cursor))

    def _send_request(self, request: ArchiveRequest) -> None:
        self._request = request
        self._environment.access_archive(request)

    def _start_repairs(self, now: float) -> None:
        for job_id in list(self._repair_started_at):
            machine = self._table.jobs.get(job_id)
            if job_id not in self._restoring_ids and (machine is None or _is_idle(machine)):
                del self._repair_started_at[job_id]
        deadline = now - self._timeouts.stall_seconds
        jobs = self._table.jobs
        running_count = sum(
            started_at > deadline
            for job_id, started_at in self._repair_started_at.items()
            if not (job_id in jobs and jobs[job_id].replicas.repair.is_only_postponed)
        )
        free_count = max(0, MAX_CONCURRENT_REPAIRS - running_count)
        mismatched_ids = (
            key for key in self.audit.mismatched_ids if key not in self._restoring_ids
        )
        job_ids = list(islice(mismatched_ids, free_count))
        if len(self._repair_started_at) < MAX_UNFINISHED_REPAIRS:
            job_ids += self.redundancy.pop_repairable_jobs(free_count - len(job_ids))
        self._restoring_ids |= dict.fromkeys(job_ids)
        self._repair_started_at |= dict.fromkeys(job_ids, now)
        has_room = len(self._repair_started_at) < MAX_UNFINISHED_REPAIRS
        is_unread = self._repair_started_at.keys() & self._restoring_ids.keys()
        self._membership.copy_traffic.has_unread_jobs = bool(is_unread) or (
            has_room and self.redundancy.has_due_repairs
        )

    def _select_jobs(self, machines: Iterable[JobMachine]) -> list[tuple[JobRecord, ArchiveEntry]]:
        """Return the surplus deleted jobs and `machines` that are idle and unused."""
        ended = [m.record for m in machines if is_archivable(m.record) and _is_idle(m)]
        if not ended and len(self._table.deleted) <= RESIDENT_JOB_COUNT:
            return []
        deleted = [writer.desired for writer in self._table.deleted.values() if writer.is_idle]
        records = [machine.writer.desired for machine in self._table.jobs.values()]
        surplus_ids = find_surplus_jobs(records + deleted) - self._used_at.keys()
        idle = deleted + ended
        jobs = (
            self.try_build_entry(record.job_id) for record in idle if record.job_id in surplus_ids
        )
        return list(islice(filter(None, jobs), MAX_JOBS_PER_REQUEST))


def find_surplus_jobs(records: Iterable[JobRecord]) -> set[str]:
    """Return the ids of the archivable `records`, except for those that were active last."""

    def get_activity_time(record: JobRecord) -> float:
        return record.latest.checkpoint.row.committed_at if record.latest else record.submitted_at

    final = [record for record in records if record.state in FINAL_STATES]
    ended = sorted(filter(is_archivable, final), key=get_activity_time, reverse=True)
    return {record.job_id for record in ended[RESIDENT_JOB_COUNT:]}


def _is_idle(machine: JobMachine) -> bool:
    replicas = machine.replicas
    return machine.writer.is_idle and replicas.is_surveyed and replicas.is_idle
