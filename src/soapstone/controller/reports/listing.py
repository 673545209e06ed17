"""Lists jobs from the controller's memory, at a cost that does not depend on older ended jobs."""

import heapq
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import islice
from operator import itemgetter
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.controller.job import status
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.replication.placement import COPY_COUNT
from soapstone.protocol import api
from soapstone.protocol.archive import ArchiveEntry, format_sort_key
from soapstone.protocol.record import FINAL_STATES, JobState

MAX_SUMMARIZED_JOBS = 100
MAX_LOST_JOBS = 1000
RECENT_FAILURE_SECONDS = 24 * 3600
MAX_UNCACHED_JOBS = 100
STATUS_REUSE_SECONDS = 1.0

ListedJob = JobMachine | ArchiveEntry


class _EndedJob(NamedTuple):
    end_key: tuple[float, str]
    state: JobState | None
    job: ListedJob


class JobListing:
    """Describes confirmed records. Reads are linearizable if the term is verified beforehand."""

    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator
        self._archive = coordinator.archive
        self._idle_statuses: dict[JobMachine, tuple[object, api.JobStatus]] = {}
        self._idle_version: object = None

    def find_job(self, job_id: str) -> ListedJob | None:
        """Return the job's machine or entry, or None if it is deleted, not stored or not read."""
        machine = self._coordinator.jobs.get(job_id) or self._coordinator.table.deleting.get(job_id)
        if machine is not None:
            return machine if _is_stored(machine) else None
        entry = self._archive.index.entries.get(job_id)
        return entry if entry and entry.state else None

    def find_sort_key(self, job_id: str) -> str | None:
        """Return the sort key of a job, also of a deleted one."""
        if (entry := self._archive.index.entries.get(job_id)) is not None:
            return entry.sort_key
        writer = self._coordinator.table.get_writer(job_id)
        return format_sort_key(writer.desired.submitted_at, job_id) if writer else None

    def list_unfinished_jobs(self) -> list[JobMachine]:
        """Return the jobs that have not ended, in order of submission."""
        return [
            machine
            for machine in self._coordinator.jobs.values()
            if (record := machine.writer.confirmed) and record.state not in FINAL_STATES
        ]

    def select_page(self, after: str, limit: int, is_only_ended: bool) -> list[ListedJob] | None:
        """Return the newest `limit` ended jobs with sort keys above `after`, oldest first.

        Unless `is_only_ended`, all unfinished jobs are added. None: the index is still being read.
        """
        if (entries := self._archive.index.list_entries(after, limit)) is None:
            return None
        ended: list[tuple[str, ListedJob]] = [(entry.sort_key, entry) for entry in entries]
        unfinished: list[tuple[str, ListedJob]] = []
        for machine in reversed(self._list_machines()):
            if (record := machine.writer.confirmed) is not None:
                sort_key = format_sort_key(record.submitted_at, record.job_id)
                if sort_key > after:
                    jobs = ended if record.visible_state in FINAL_STATES else unfinished
                    jobs.append((sort_key, machine))
        page = sorted(ended, key=itemgetter(0))[:limit] + ([] if is_only_ended else unfinished)
        return [job for _, job in sorted(page, key=itemgetter(0), reverse=True)]

    def select_by_end(
        self, ended_before: float, state: JobState | None, limit: int, is_only_ended: bool
    ) -> list[ListedJob] | None:
        """Return the `limit` jobs that ended last before `ended_before`, in order of their ends.

        Unless `is_only_ended`, all unfinished jobs follow. None: the index is still being read.
        """
        if not self._archive.index.is_complete:
            return None
        ended = self._iterate_ended_jobs(ended_before)
        page = list(islice((item.job for item in ended if state in (None, item.state)), limit))
        unfinished = [] if is_only_ended else self._list_machines()
        return page[::-1] + [m for m in unfinished if _is_stored(m) and not _is_shown_as_ended(m)]

    def _iterate_ended_jobs(self, ended_before: float) -> Iterator[_EndedJob]:
        """Yield the jobs that ended before that Unix time, the latest first."""
        resident = [
            _EndedJob((record.end_order, record.job_id), record.visible_state, machine)
            for machine in filter(_is_shown_as_ended, self._list_machines())
            if (record := machine.writer.confirmed) and record.end_order < ended_before
        ]
        resident.sort(key=itemgetter(0), reverse=True)
        entries = self._archive.index.iterate_by_end(ended_before)
        archived = (_EndedJob(entry.get_end_key(), entry.state, entry) for entry in entries)
        yield from heapq.merge(resident, archived, key=itemgetter(0), reverse=True)

    def _count_recent_failures(self) -> int:
        since = self._coordinator.environment.get_unix_time() - RECENT_FAILURE_SECONDS
        records = filter(None, (machine.writer.confirmed for machine in self._list_machines()))
        count = sum(item.visible_state == "failed" and item.end_order >= since for item in records)
        return count + self._archive.index.count_failures(since)

    def are_served(self, jobs: Sequence[ListedJob]) -> bool:
        """Return whether `jobs` may be shown. A new controller first hears from the stores."""
        membership = self._coordinator.membership
        elapsed_seconds = self._coordinator.environment.get_time() - membership.started_at
        is_overdue = elapsed_seconds > self._coordinator.timeouts.silence_seconds
        machines = [job for job in jobs if isinstance(job, JobMachine)]
        if not all(status.is_served(m) or (is_overdue and _has_ended(m)) for m in machines):
            return False
        if is_overdue or len(machines) == len(jobs):
            return True
        job_ids = {job.job_id for job in jobs if isinstance(job, ArchiveEntry)}
        return membership.has_started() and self._archive.audit.verify_jobs(job_ids)

    def build_status(self, job: ListedJob) -> api.JobStatus:
        """Return the status of `job`."""
        if isinstance(job, JobMachine):
            assert job.writer.confirmed is not None
            return status.build_job_status(job.writer.confirmed, job)
        stored = msgspec.msgpack.decode(job.status, type=api.JobStatus)
        counts = self._archive.redundancy.count_copies(job)
        copy_count = counts.pop(stored.step, None)
        kept_counts = {step: count for step, count in counts.items() if count < COPY_COUNT}
        quarantines = status.select_quarantines(
            self._coordinator.membership.quarantines, job.job_id
        )
        return replace(
            stored,
            copy_count=copy_count,
            kept_copy_counts=kept_counts,
            are_copies_counted=self._coordinator.membership.has_started(),
            quarantines=quarantines,
        )

    def get_listed_status(self, job: ListedJob) -> api.JobStatus:
        """Like `build_status`, for a listing of many jobs.

        It reuses the status of a job without workers while its record, its copies and the nodes are
        unchanged, for up to `STATUS_REUSE_SECONDS`.
        """
        coordinator = self._coordinator
        if not isinstance(job, JobMachine) or job.run or len(coordinator.jobs) <= MAX_UNCACHED_JOBS:
            return self.build_status(job)
        membership = coordinator.membership
        period = coordinator.environment.get_time() // STATUS_REUSE_SECONDS
        if (version := (period, membership.version, membership.log_problem)) != self._idle_version:
            self._idle_version = version
            self._idle_statuses = {}
        survey = job.replicas.survey
        key = (job.writer.confirmed, survey, survey.version, len(survey.unanswered))
        if (cached := self._idle_statuses.get(job)) is None or cached[0] != key:
            cached = self._idle_statuses[job] = (key, self.build_status(job))
        return cached[1]

    def build_summary(self) -> api.JobSummary:
        """Return the totals over all jobs."""
        archive = self._archive
        machines = {machine.record.job_id: machine for machine in self._list_machines()}
        records = list(filter(None, [machine.writer.confirmed for machine in machines.values()]))
        log_problem = self._coordinator.membership.log_problem
        job_counts = Counter(status.get_shown_state(record, log_problem) for record in records)
        job_counts += Counter(archive.totals.job_counts)
        statuses = [
            self.get_listed_status(machines[record.job_id]) for record in records if record.latest
        ]
        job_ids = archive.redundancy.underreplicated_ids
        lost_ids = archive.redundancy.lost_ids
        listed_ids = [
            *islice(lost_ids, MAX_LOST_JOBS),
            *islice((key for key in job_ids if key not in lost_ids), MAX_SUMMARIZED_JOBS),
        ]
        at_risk = [item for item in statuses if item.is_underreplicated or item.backup_error]
        at_risk += (self.build_status(archive.index.entries[key]) for key in listed_ids)
        lost = [item for item in at_risk if _has_lost_step(item)]
        others = [item for item in at_risk if not _has_lost_step(item)]
        return api.JobSummary(
            job_counts=job_counts,
            underreplicated_count=len(job_ids) + sum(item.is_underreplicated for item in statuses),
            jobs_at_risk=lost[:MAX_LOST_JOBS] + others[: max(0, MAX_SUMMARIZED_JOBS - len(lost))],
            is_counted=archive.is_surveyed,
            lost_count=len(lost_ids) + sum(map(_has_lost_step, statuses)),
            recent_failure_count=self._count_recent_failures(),
            uncounted_count=sum(not item.are_copies_counted for item in statuses),
        )

    def _list_machines(self) -> list[JobMachine]:
        """Return the resident jobs, including those whose deletion is not durable yet.

        A failover could undo such a deletion.
        """
        deleting = filter(_is_stored, self._coordinator.table.deleting.values())
        return [*self._coordinator.jobs.values(), *deleting]


def _has_lost_step(job: api.JobStatus) -> bool:
    return 0 in (job.copy_count, *job.kept_copy_counts.values())


def _is_stored(machine: JobMachine) -> bool:
    return machine.writer.confirmed is not None and not machine.writer.confirmed.is_deleted


def _is_shown_as_ended(machine: JobMachine) -> bool:
    record = machine.writer.confirmed
    return record is not None and record.visible_state in FINAL_STATES


def _has_ended(machine: JobMachine) -> bool:
    """Return whether the job has ended, and can so be listed before its stores have answered."""
    return machine.record.state in FINAL_STATES
