"""Keeps listings as JSON, so that a request encodes only the jobs that are training or stored."""

from collections.abc import Callable, Hashable, Mapping, Sequence
from functools import lru_cache
from itertools import groupby
from typing import NamedTuple

import msgspec

from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.reports.listing import JobListing, ListedJob
from soapstone.protocol import api
from soapstone.protocol.archive import ArchiveEntry

MAX_CACHED_LISTINGS = 16
MAX_CACHED_STATUSES = 16384


class _Template(NamedTuple):
    """A listing. Each of `parts` is the JSON of consecutive jobs, or a job to encode anew."""

    version: tuple[object, ...]
    parts: list[bytes | ListedJob]


class ListingCache:
    """Encodes lists of `JobStatus`, or with estimated `starts` by job id, of `QueueEntry`."""

    def __init__(self, coordinator: Coordinator, listing: JobListing) -> None:
        self._coordinator = coordinator
        self._listing = listing
        self._templates: dict[Hashable, _Template] = {}
        self._encode_cached = lru_cache(MAX_CACHED_STATUSES)(self._encode_version)

    def encode_listing(
        self,
        query: Hashable,
        select_jobs: Callable[[], Sequence[ListedJob] | None],
        starts: Mapping[str, float] | None = None,
    ) -> bytes | None:
        """Return the jobs that `select_jobs` gives for `query`, or None until they may be shown."""
        membership = self._coordinator.membership
        node_version = (membership.version, len(membership.quarantines))
        version = (self._coordinator.table.listing_version, node_version, starts)
        template = self._templates.pop(query, None)
        if template is None or template.version != version:
            if (jobs := select_jobs()) is None or not self._listing.are_served(jobs):
                return None
            template = _Template(version, self._build_parts(jobs, starts, node_version))
        self._templates[query] = template
        if len(self._templates) > MAX_CACHED_LISTINGS:
            del self._templates[next(iter(self._templates))]
        if not self._listing.are_served([p for p in template.parts if not isinstance(p, bytes)]):
            return None
        parts = [p if isinstance(p, bytes) else self._encode_job(p, starts) for p in template.parts]
        return b"[%b]" % b",".join(parts)

    def _build_parts(
        self, jobs: Sequence[ListedJob], starts: Mapping[str, float] | None, node_version: Hashable
    ) -> list[bytes | ListedJob]:
        def encode_static(job: ListedJob) -> bytes:
            if isinstance(job, ArchiveEntry):
                copy_counts = tuple(self._coordinator.archive.redundancy.count_copies(job).items())
                return self._encode_cached(job.job_id, (job.status, copy_counts, node_version))
            record = job.writer.confirmed
            assert record is not None
            start_at = starts.get(record.job_id) if starts else None
            version = (record.sequence, self._coordinator.membership.log_problem)
            return self._encode_cached(record.job_id, version, starts is not None, start_at)

        parts: list[bytes | ListedJob] = []
        for is_static, group in groupby(jobs, _is_static):
            members = list(group)
            parts += [b",".join(map(encode_static, members))] if is_static else members
        return parts

    def _encode_version(
        self, job_id: str, version: Hashable, is_queue: bool = False, start_at: float | None = None
    ) -> bytes:
        """Return the JSON of the job `job_id`. `version` is only a part of the cache key."""
        job = self._listing.find_job(job_id)
        assert job is not None
        starts = {} if start_at is None else {job_id: start_at}
        return self._encode_job(job, starts if is_queue else None)

    def _encode_job(self, job: ListedJob, starts: Mapping[str, float] | None) -> bytes:
        status = self._listing.get_listed_status(job)
        if starts is not None:
            status = api.build_queue_entry(status, starts.get(status.job_id))
        return msgspec.json.encode(status)


def _is_static(job: ListedJob) -> bool:
    """Return whether the job's status changes only with its confirmed record or with the nodes."""
    if not isinstance(job, JobMachine):
        return True
    record = job.writer.confirmed
    return record is not None and record.latest is None and record.plan_id is None
