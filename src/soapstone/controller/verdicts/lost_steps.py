"""Finds the ancestors that `recover --accept-loss` has lost, although exports of them remain.

No quarantine or `verify` can reach such a step. It is therefore suspect, unless a successor of its
job has committed the same digest, whose verdict then applies to it.
"""

from collections.abc import Iterable
from typing import NamedTuple

from msgspec.msgpack import decode

from soapstone.controller.archive.index import ArchiveIndex
from soapstone.controller.environment import Environment, HistoryRequest
from soapstone.controller.records.ancestry import is_same_submission
from soapstone.controller.resident.table import JobTable
from soapstone.protocol.api import JobStatus
from soapstone.protocol.archive import parse_submission_time
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.identity import get_timeline, list_later_ids
from soapstone.protocol.record import InheritedSuspicion
from soapstone.protocol.registry import Registry
from soapstone.spec.job import Ancestor


class Resolution(NamedTuple):
    """Some `ancestors` with the steps that equal their lost ones, and the first without an equal.

    The result may change while a lookup `is_pending`.
    """

    ancestors: list[Ancestor]
    suspicion: InheritedSuspicion | None = None
    is_pending: bool = False


class _KnownJob(NamedTuple):
    submitted_at: float
    step: int


class LostSteps:
    """Compares ancestors with the metadata, and caches the digests that it has read for that."""

    def __init__(self, environment: Environment, table: JobTable, index: ArchiveIndex) -> None:
        self._environment = environment
        self._table = table
        self._index = index
        self._digests: dict[tuple[str, int], str | None] = {}
        self._requests: set[HistoryRequest] = set()

    def resolve_ancestors(self, ancestors: Iterable[Ancestor], registry: Registry) -> Resolution:
        """Return what the metadata knows of `ancestors`."""
        resolved = list(ancestors)
        suspicion = None
        is_pending = False
        for ancestor in [item for item in resolved if self._is_lost(item, registry)]:
            is_pending |= not self._index.is_complete
            for job_id in list_later_ids(registry.timelines, ancestor.job_id):
                successor = self._find_job(job_id)
                if successor is None or successor.step < ancestor.step or not ancestor.digest:
                    continue
                is_pending |= not self._prepare_digest(job_id, ancestor.step)
                if self._digests.get((job_id, ancestor.step)) == ancestor.digest:
                    resolved.append(Ancestor(job_id, ancestor.step, digest=ancestor.digest))
                    break
            else:
                steps = (ancestor.step, ancestor.step)
                suspicion = suspicion or InheritedSuspicion(ancestor.job_id, steps, False, True)
        return Resolution(resolved, suspicion, is_pending)

    def handle_history(self, request: HistoryRequest, rows: list[HistoryRow]) -> None:
        """Take the `rows` that answer `request`."""
        if request in self._requests:
            self._requests.remove(request)
            digests = {row.metrics.step: row.digest for row in rows}
            self._digests[request.job_id, request.steps[0]] = digests.get(request.steps[0])

    def _is_lost(self, ancestor: Ancestor, registry: Registry) -> bool:
        """Return whether `ancestor` is of an earlier timeline of this cluster, and unknown."""
        if self._table.timeline in (0, get_timeline(ancestor.job_id)):
            return False
        job = self._find_job(ancestor.job_id)
        if job and is_same_submission(ancestor.submitted_at or job.submitted_at, job.submitted_at):
            return ancestor.step > job.step
        cluster_ids = (registry.cluster_id, *registry.merged_cluster_ids)
        return ancestor.cluster_id is not None and ancestor.cluster_id in cluster_ids

    def _find_job(self, job_id: str) -> _KnownJob | None:
        if writer := self._table.get_writer(job_id):
            record = writer.confirmed or writer.desired
            step = record.deleted_steps.last_step if record.deleted_steps else record.step
            return _KnownJob(record.submitted_at, step)
        if (entry := self._index.entries.get(job_id)) is None:
            return None
        if entry.state is None:
            step = entry.deleted_steps.last_step if entry.deleted_steps else 0
        else:
            step = decode(entry.status, type=JobStatus).step
        return _KnownJob(parse_submission_time(entry.sort_key), step)

    def _prepare_digest(self, job_id: str, step: int) -> bool:
        """Return whether the digest of the committed `step` has been read, and else request it."""
        request = HistoryRequest(job_id, range(step, step + 1))
        if (job_id, step) not in self._digests and request not in self._requests:
            self._requests.add(request)
            self._environment.request_history(request)
        return (job_id, step) in self._digests
