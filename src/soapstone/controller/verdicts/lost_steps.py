"""Finds the ancestors that `recover --accept-loss` has lost, although exports of them remain.

No quarantine or `verify` can reach such a step. It is therefore suspect, unless a successor of its
job has committed the same digest, whose verdict then applies to it.
"""

from collections.abc import Iterable
from typing import TYPE_CHECKING, NamedTuple

from msgspec.msgpack import decode

from soapstone.controller.coordination.succession import list_later_ids
from soapstone.controller.environment import HistoryRequest
from soapstone.controller.records.ancestry import is_same_submission
from soapstone.protocol.api import JobStatus
from soapstone.protocol.archive import parse_submission_time
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.identity import get_timeline
from soapstone.protocol.record import InheritedSuspicion
from soapstone.spec.job import Ancestor

if TYPE_CHECKING:
    from soapstone.controller.coordination.coordinator import Coordinator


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

    def __init__(self, coordinator: "Coordinator") -> None:
        self._coordinator = coordinator
        self._digests: dict[tuple[str, int], str | None] = {}
        self._requests: set[HistoryRequest] = set()

    def resolve_ancestors(self, ancestors: Iterable[Ancestor]) -> Resolution:
        """Return what the metadata knows of `ancestors`."""
        resolved = list(ancestors)
        suspicion = None
        is_pending = False
        for ancestor in list(filter(self._is_lost, resolved)):
            is_pending |= not self._coordinator.archive.index.is_complete
            for job_id in list_later_ids(self._coordinator, ancestor.job_id):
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

    def _is_lost(self, ancestor: Ancestor) -> bool:
        """Return whether `ancestor` is of an earlier timeline of this cluster, and unknown."""
        coordinator = self._coordinator
        if coordinator.timeline in (0, get_timeline(ancestor.job_id)):
            return False
        job = self._find_job(ancestor.job_id)
        if job and is_same_submission(ancestor.submitted_at or job.submitted_at, job.submitted_at):
            return ancestor.step > job.step
        return ancestor.cluster_id is not None and (
            ancestor.cluster_id == coordinator.membership.cluster_id
        )

    def _find_job(self, job_id: str) -> _KnownJob | None:
        coordinator = self._coordinator
        machine = coordinator.jobs.get(job_id)
        if writer := machine.writer if machine else coordinator.deleted.get(job_id):
            record = writer.confirmed or writer.desired
            step = record.deleted_steps.last_step if record.deleted_steps else record.step
            return _KnownJob(record.submitted_at, step)
        if (entry := coordinator.archive.index.entries.get(job_id)) is None:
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
            self._coordinator.environment.request_history(request)
        return (job_id, step) in self._digests
