"""Carries quarantines and verdicts to every job that they concern, resident or archived.

Everything here follows from the registry and the records, so a failover repeats it. A pass
that raises does not count as done, so a request then examines its own job's ancestors.
"""

from collections.abc import Iterable, Mapping, Sequence
from itertools import chain
from typing import NamedTuple

from msgspec.msgpack import decode

from soapstone.controller.archive.archiver import Archiver
from soapstone.controller.environment import Environment
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.job.recomputation import find_verified_pin
from soapstone.controller.job.suspect_steps import record_suspect_steps
from soapstone.controller.records import ancestry
from soapstone.controller.records.tombstones import build_tombstone
from soapstone.controller.resident.job_queue import JobQueue
from soapstone.controller.resident.table import JobTable
from soapstone.controller.verdicts.deleted_suspects import judge_deleted_jobs
from soapstone.controller.verdicts.lost_steps import LostSteps
from soapstone.protocol.api import JobStatus
from soapstone.protocol.archive import ArchiveEntry
from soapstone.protocol.record import InheritedSuspicion, JobRecord, get_origin_step
from soapstone.protocol.registry import Registry, Verdict, limit_verdicts
from soapstone.spec.job import Ancestor

ENTRIES_PER_ADVANCE = 500
MAX_LOADING_JOB_COUNT = 64


class AncestorVerdict(NamedTuple):
    """Why a state with some ancestors is wrong, or else which of them is suspect."""

    error: str | None = None
    suspicion: InheritedSuspicion | None = None


class VerdictTracker:
    """Keeps the verdicts `by_job_id` equal to the records', and applies them to descendants.

    After each change, and once in each term, it passes over the archive, and loads the jobs whose
    entries are outdated. That pass also finds the verdicts that the registry has no space for.
    """

    def __init__(
        self, environment: Environment, table: JobTable, archive: Archiver, queue: JobQueue
    ) -> None:
        self.lost_steps = LostSteps(environment, table, archive.index)
        self._table = table
        self._archive = archive
        self._queue = queue
        self._applied: tuple[object, ...] | None = None
        self._examined_quarantines: tuple[object, ...] | None = None
        self._unexamined_ids: list[str] | None = None
        self._loading_ids: set[str] = set()
        self.by_job_id: Mapping[str, Verdict] = self._registry.verdicts

    @property
    def _registry(self) -> Registry:
        return self._queue.registry

    def advance(self) -> None:
        """Update all resident jobs after a change, and continue the pass over the archive."""
        self._examine_tombstones()
        while self._applied != (inputs := self._get_inputs()):
            self._unexamined_ids = None
            for machine in list(self._table.jobs.values()):
                self.update_job(machine)
            self._applied = inputs
        self._examine_archive()

    def update_job(self, machine: JobMachine) -> None:
        """Apply quarantines and verdicts to the job, and publish its own verdict."""
        with machine.isolate_errors():
            quarantines = self._registry.list_quarantines(machine.record.submitted_at)
            record_suspect_steps(machine.writer, machine.participation, quarantines)
            record = machine.record
            if record.ancestors and not record.has_wrong_origin:
                error, suspicion = self.judge_ancestors(
                    record.ancestors, record.inherited_suspicion
                )
                if error is not None:
                    _fail_descendant(machine, error)
                else:
                    machine.writer.update(inherited_suspicion=suspicion)
        machine.writer.flush()
        self.publish_verdict(machine.record)

    def judge_ancestors(
        self, ancestors: Sequence[Ancestor], known: InheritedSuspicion | None = None
    ) -> AncestorVerdict:
        """Return the verdict so far on `ancestors`. Only a verdict ends a `known` suspicion."""
        if not (self.by_job_id or self._table.timeline):
            return AncestorVerdict(None, known)
        resolution = self.lost_steps.resolve_ancestors(ancestors, self._registry)
        if error := ancestry.describe_wrong_ancestor(resolution.ancestors, self.by_job_id):
            return AncestorVerdict(error)
        suspicion = ancestry.find_inherited_suspicion(resolution.ancestors, self.by_job_id, known)
        if resolution.is_pending:
            return AncestorVerdict(None, suspicion or known)
        return AncestorVerdict(None, suspicion or resolution.suspicion)

    def update_with_ancestors(self, machine: JobMachine) -> bool:
        """Return whether the job's record now has the verdicts of all its ancestors."""
        is_current = self.update_ancestors(machine.record.ancestors)
        self.update_job(machine)
        return is_current

    def update_ancestors(self, ancestors: Iterable[Ancestor]) -> bool:
        """Return whether `by_job_id` now has the verdicts of all `ancestors`."""
        is_archive_current = self._unexamined_ids == [] and not self._loading_ids
        is_archive_current &= self._applied == self._get_inputs()
        resolution = self.lost_steps.resolve_ancestors(ancestors, self._registry)
        is_current = not resolution.is_pending
        for ancestor in resolution.ancestors:
            if (other := self._table.jobs.get(ancestor.job_id)) is not None:
                self.update_job(other)
            elif not is_archive_current:
                is_current &= self._archive.load_job(ancestor.job_id)
            if (writer := self._table.deleted.get(ancestor.job_id)) is not None:
                self.update_deleted_job(writer.desired)
        return is_current

    def update_deleted_job(self, record: JobRecord) -> None:
        """Publish the verdict of the tombstone `record`, with the quarantines that it missed."""
        self._judge_tombstones([build_tombstone(record)])

    def publish_verdict(self, record: JobRecord) -> None:
        """Store what `record` says about its own steps."""
        known = self.by_job_id.get(record.job_id)
        if known is None and record.wrong_step is None and record.suspect_steps is None:
            return
        is_awaited = record.is_awaiting_verification and not record.is_deleted
        verified_pin = find_verified_pin(record)
        verdict = Verdict(
            record.submitted_at,
            record.wrong_step,
            verified_pin.stored.step if verified_pin else None,
            record.suspect_steps,
            is_awaited,
        )
        if verdict != known:
            self._store_verdicts({record.job_id: verdict})

    def _store_verdicts(self, changes: dict[str, Verdict]) -> None:
        self.by_job_id = {**self.by_job_id, **changes}
        if (limited := limit_verdicts(self.by_job_id)) != self._registry.verdicts:
            self._queue.update_registry(verdicts=limited)

    def _get_inputs(self) -> tuple[object, ...]:
        return self.by_job_id, self._registry.quarantines

    def _examine_tombstones(self) -> None:
        registry = self._registry
        index = self._archive.index
        quarantines = registry.quarantines, registry.lifted_quarantines
        if self._examined_quarantines != quarantines and index.is_complete:
            resident = (build_tombstone(writer.desired) for writer in self._table.deleted.values())
            archived = (entry for entry in index.entries.values() if entry.state is None)
            self._judge_tombstones(chain(resident, archived))
            self._examined_quarantines = quarantines

    def _judge_tombstones(self, tombstones: Iterable[ArchiveEntry]) -> None:
        if changes := judge_deleted_jobs(self._registry, self.by_job_id, tombstones):
            self._store_verdicts(changes)

    def _examine_archive(self) -> None:
        archive = self._archive
        if not archive.index.is_complete:
            return
        if self._unexamined_ids is None:
            self._unexamined_ids = list(archive.index.entries)
        for job_id in list(self._loading_ids):
            if archive.load_job(job_id):
                if (writer := self._table.deleted.get(job_id)) is not None:
                    self.update_deleted_job(writer.desired)
                if (machine := self._table.jobs.get(job_id)) is not None:
                    self.update_job(machine)
                self._loading_ids.remove(job_id)
        for _ in range(min(ENTRIES_PER_ADVANCE, len(self._unexamined_ids))):
            if len(self._loading_ids) >= MAX_LOADING_JOB_COUNT:
                return
            if (entry := archive.index.entries.get(self._unexamined_ids.pop())) is not None:
                self._loading_ids.add(entry.job_id)  # Its machine decides if the entry raises.
                if not self._is_outdated(entry):
                    self._loading_ids.remove(entry.job_id)

    def _is_outdated(self, entry: ArchiveEntry) -> bool:
        if entry.state is None:
            return False
        registry = self._registry
        verdicts = self.by_job_id
        status = decode(entry.status, type=JobStatus)
        has_verdict = status.wrong_step or (status.suspect_steps and not status.inherited_suspicion)
        if has_verdict and entry.job_id not in verdicts:
            return True
        if status.latest is not None and any(
            (name, quarantine.started_at) not in entry.examined_quarantine_ids
            and quarantine.may_concern(entry.job_id, status.latest.committed_at)
            for name, quarantine in registry.list_quarantines(status.submitted_at)
        ):
            return True
        error, suspicion = self.judge_ancestors(entry.ancestors, status.inherited_suspicion)
        if error is not None:
            return status.wrong_step != get_origin_step(status.start_step)
        return suspicion != status.inherited_suspicion


def _fail_descendant(machine: JobMachine, reason: str) -> None:
    """Fail the job, which descends from a wrong step."""
    record = machine.record
    if record.is_recomputing:
        machine.recomputer.finish(reason)
    machine.writer.update(
        wrong_step=get_origin_step(record.start_step),
        suspect_steps=None,
        inherited_suspicion=None,
        is_held=False,
    )
    machine.restart("failed", reason)
