"""Carries quarantines and verdicts to every job that they concern, resident or archived.

Everything here follows from the registry and the records, so a failover or a restore repeats it.
"""

from collections.abc import Iterable, Mapping, Sequence
from itertools import chain
from typing import TYPE_CHECKING

from msgspec.msgpack import decode
from msgspec.structs import replace

from soapstone.controller.archive.entries import build_tombstone
from soapstone.controller.deleted_suspects import suspect_deleted_jobs
from soapstone.controller.job import ancestry
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.job.recomputation import find_verified_pin
from soapstone.controller.job.suspect_steps import record_suspect_steps
from soapstone.protocol.api import JobStatus
from soapstone.protocol.archive import ArchiveEntry, format_sort_key
from soapstone.protocol.checkpoint import BranchPoint
from soapstone.protocol.record import JobRecord, get_origin_step
from soapstone.protocol.registry import LostSteps, Registry, RetainedSteps, Verdict, limit_verdicts
from soapstone.spec.job import Ancestor

if TYPE_CHECKING:
    from soapstone.controller.coordinator import Coordinator

ENTRIES_PER_ADVANCE = 500
MAX_LOADING_JOB_COUNT = 64
MAX_LOSS_COUNT = 4
MAX_STEP_CHANGE_COUNT = 8


class VerdictTracker:
    """Keeps the verdicts `by_job_id` equal to the records', and applies them to descendants.

    After each change, and once in each term, it passes over the archive, and loads the jobs whose
    entries are outdated. That pass also finds the verdicts that the registry has no space for.
    """

    def __init__(self, coordinator: "Coordinator") -> None:
        self._coordinator = coordinator
        self._applied: tuple[object, ...] | None = None
        self._examined_quarantines: tuple[object, ...] | None = None
        self._unexamined_ids: list[str] | None = None
        self._loading_ids: set[str] = set()
        self._verdicts: dict[str, Verdict] = {}
        self._registry_verdicts: dict[str, Verdict] | None = None

    @property
    def by_job_id(self) -> Mapping[str, Verdict]:
        """The registry's verdicts, which a node's copy may have changed, and all others so far."""
        if self._registry_verdicts is not (stored := self._registry.verdicts):
            self._registry_verdicts, self._verdicts = stored, self._verdicts | stored
        return self._verdicts

    @property
    def _registry(self) -> Registry:
        return self._coordinator.queue.registry

    def advance(self) -> None:
        """Update all resident jobs after a change, and continue the pass over the archive."""
        self._examine_tombstones()
        while self._applied != (notices := self._get_notices()):
            self._applied = notices
            self._unexamined_ids = None
            self._suspect_lost_steps()
            for machine in list(self._coordinator.jobs.values()):
                self.update_job(machine)
        self._examine_archive()

    def update_job(self, machine: JobMachine) -> bool:
        """Apply quarantines and verdicts, and publish the job's own. Return False if it must wait.

        It waits until its record has everything that the stores know.
        """
        if not machine.replicas.is_verified:
            return False
        with machine.isolate_errors():
            rows = ancestry.list_inherited_rows(machine.record)
            since = min((row.committed_at for row in rows), default=machine.record.submitted_at)
            record_suspect_steps(machine, self._registry.list_quarantines(since))
            ancestry.inherit_verdicts(machine, self.by_job_id)
            ancestry.adopt_own_verdict(machine, self.by_job_id)
        machine.writer.flush()
        self._suspect_lost_branches(machine.record)
        self.publish_verdict(machine.record)
        self._publish_retained_steps(machine.record)
        return True

    def update_with_ancestors(self, machine: JobMachine) -> bool:
        """Return whether the job's record now has the verdicts of all its ancestors."""
        ancestors = ancestry.list_ancestors(machine.record, machine.job)
        return self.update_ancestors(ancestors) and self.update_job(machine)

    def update_ancestors(self, ancestors: Iterable[Ancestor]) -> bool:
        """Return whether `by_job_id` now has the verdicts of all `ancestors`."""
        coordinator = self._coordinator
        is_archive_current = self._unexamined_ids == [] and not self._loading_ids
        is_archive_current &= self._applied == self._get_notices()
        is_current = True
        for ancestor in ancestors:
            if (other := coordinator.jobs.get(ancestor.job_id)) is not None:
                is_current &= self.update_job(other)
            elif not is_archive_current:
                is_current &= coordinator.archive.load_job(ancestor.job_id)
            if (writer := coordinator.deleted.get(ancestor.job_id)) is not None:
                self.update_deleted_job(writer.desired)
        return is_current

    def record_lost_branches(self, record: JobRecord) -> None:
        """Keep the losses at the branch points of `record`, which its tombstone will not have."""
        self._suspect_lost_branches(record, is_deleting=True)
        self._publish_retained_steps(record)

    def update_deleted_job(self, record: JobRecord) -> None:
        """Publish the verdict of the tombstone `record`, with the quarantines that it missed."""
        self._suspect_tombstones([build_tombstone(record)])

    def reexamine_tombstones(self) -> None:
        """Have the next `advance` publish the verdicts of tombstones that a restore has added."""
        self._examined_quarantines = None

    def publish_verdict(self, record: JobRecord) -> None:
        """Store what `record` says about its own steps. A restored one lifts no wrong step."""
        known = self.by_job_id.get(record.job_id)
        if known is None and record.wrong_step is None and record.suspect_steps is None:
            return
        is_awaited = record.is_awaiting_verification and not record.is_deleted
        verified_pin = find_verified_pin(record)
        known_step = ancestry.find_own_wrong_step(
            record.job_id, record.submitted_at, self._verdicts
        )
        verdict = Verdict(
            record.submitted_at,
            min(filter(None, (record.wrong_step, known_step)), default=None),
            verified_pin.stored.step if verified_pin else None,
            record.suspect_steps,
            is_awaited,
        )
        if verdict != known:
            lost = self._select_lost_verdicts(record, known) if known else {}
            self._store_verdicts({**lost, record.job_id: verdict})

    def record_lost_steps(self, record: JobRecord) -> None:
        """Have quarantines cover the steps after those of `record`, which exports may have."""
        key = format_sort_key(record.submitted_at, record.job_id)
        earlier = self.by_job_id.get(key, Verdict(record.submitted_at))
        verdict = _add_lost_steps(earlier, _build_lost_steps(record, record.step))
        unix_time = self._coordinator.environment.get_unix_time()
        self._store_verdicts({key: _add_loss(verdict, unix_time, self._registry.min_generation)})
        self._publish_retained_steps(record)

    def _suspect_lost_branches(self, record: JobRecord, is_deleting: bool = False) -> None:
        """Apply quarantines to the steps that missing hosts may have had at each branch point.

        No loss is recorded yet if a stale holder, and no operator, has confirmed that step.
        """
        for point in record.latest.checkpoint.branch_points if record.latest else ():
            key = format_sort_key(record.submitted_at, record.job_id)
            earlier = self.by_job_id.get(key, Verdict(record.submitted_at))
            lost_at = point.next_generation / 1e3  # `min_generation` is in Unix milliseconds.
            if lost_at <= (earlier.lost_at or record.submitted_at):
                continue
            lost = _build_lost_steps(record, point.step)
            if is_deleting or self._has_quarantine(lost, lost_at):
                verdict = _add_lost_steps(earlier, lost)
                self._store_verdicts({key: _add_loss(verdict, lost_at, point.next_generation - 1)})
                self._suspect_lost_steps()

    def _publish_retained_steps(self, record: JobRecord) -> None:
        """Exempt the steps that `record` has, also returned ones, from the lost steps' verdict."""
        key = format_sort_key(record.submitted_at, record.job_id)
        if (verdict := self.by_job_id.get(key)) is not None:
            unix_time = self._coordinator.environment.get_unix_time()
            steps = tuple(
                _update_retained_steps(item, record, unix_time) for item in verdict.retained_steps
            )
            if steps != verdict.retained_steps:
                self._store_verdicts({key: replace(verdict, retained_steps=steps)})

    def _select_lost_verdicts(self, record: JobRecord, known: Verdict) -> dict[str, Verdict]:
        """Return the part of `known` on steps that `record` lacks after a restore, by sort key.

        Backups and exports may still have those steps, and nothing can verify them.
        """
        wrong_step, steps = known.wrong_step, known.suspect_steps
        is_same_submission = ancestry.is_same_submission(known.submitted_at, record.submitted_at)
        if is_same_submission:
            is_restored = self._coordinator.restoration.evidence.is_strong and not record.is_deleted
            if not (is_restored and steps and steps[1] > record.step):
                return {}
            wrong_step, steps = None, (max(steps[0], record.step + 1), steps[1])
        key = format_sort_key(known.submitted_at, record.job_id)
        earlier = self._verdicts.get(key, Verdict(known.submitted_at))
        if steps and not is_same_submission:  # `known` no longer covers the `retained_steps`.
            cleared_steps = tuple(replace(item, last_step=0) for item in earlier.retained_steps)
            earlier = replace(earlier, retained_steps=cleared_steps)
        bounds = (*(steps or ()), *(earlier.suspect_steps or ()))
        steps = (min(bounds), max(bounds)) if bounds else None
        wrong_step = wrong_step or earlier.wrong_step
        verdict = replace(earlier, wrong_step=wrong_step, suspect_steps=steps)
        unix_time = self._coordinator.environment.get_unix_time()
        return {key: _add_loss(verdict, unix_time, self._registry.min_generation)}

    def _suspect_lost_steps(self) -> None:
        for key, verdict in self.by_job_id.items():
            lost = verdict.lost_steps
            if lost is not None and self._has_quarantine(lost, verdict.lost_at or 0.0):
                bounds = (lost.first_step, lost.last_step, *(verdict.suspect_steps or ()))
                steps = (min(bounds), max(bounds))
                self._store_verdicts({key: replace(verdict, suspect_steps=steps, lost_steps=None)})

    def _has_quarantine(self, lost: LostSteps, lost_at: float) -> bool:
        return any(
            quarantine.is_unchecked(lost_at)
            for _, quarantine in self._registry.list_quarantines(lost.since)
            if quarantine.started_at >= lost.since
        )

    def _store_verdicts(self, changes: dict[str, Verdict]) -> None:
        self._verdicts = {**self.by_job_id, **changes}
        if (limited := limit_verdicts(self._verdicts)) != self._registry.verdicts:
            self._coordinator.queue.update_registry(verdicts=limited)

    def _get_notices(self) -> tuple[object, ...]:
        return self.by_job_id, self._registry.quarantines

    def _examine_tombstones(self) -> None:
        coordinator, registry = self._coordinator, self._registry
        index = coordinator.archive.index
        quarantines = registry.quarantines, registry.lifted_quarantines
        if self._examined_quarantines != quarantines and index.is_complete:
            self._examined_quarantines = quarantines
            resident = (build_tombstone(writer.desired) for writer in coordinator.deleted.values())
            archived = (entry for entry in index.entries.values() if entry.state is None)
            self._suspect_tombstones(chain(resident, archived))

    def _suspect_tombstones(self, tombstones: Iterable[ArchiveEntry]) -> None:
        if changes := suspect_deleted_jobs(self._registry, self.by_job_id, tombstones):
            self._store_verdicts(changes)

    def _examine_archive(self) -> None:
        archive = self._coordinator.archive
        if not archive.index.is_complete:
            return
        if self._unexamined_ids is None:
            self._unexamined_ids = list(archive.index.entries)
        for job_id in list(self._loading_ids):
            if archive.load_job(job_id):
                if (writer := self._coordinator.deleted.get(job_id)) is not None:
                    self.update_deleted_job(writer.desired)
                machine = self._coordinator.jobs.get(job_id)
                if machine is None or self.update_job(machine):
                    self._loading_ids.remove(job_id)
        for _ in range(min(ENTRIES_PER_ADVANCE, len(self._unexamined_ids))):
            if len(self._loading_ids) >= MAX_LOADING_JOB_COUNT:
                return
            entry = archive.index.entries.get(self._unexamined_ids.pop())
            if entry is not None and self._is_outdated(entry):
                self._loading_ids.add(entry.job_id)

    def _is_outdated(self, entry: ArchiveEntry) -> bool:
        if entry.state is None:
            return entry.is_of_version_2  # Only its record has the verdict.
        registry, verdicts = self._registry, self.by_job_id
        status = decode(entry.status, type=JobStatus)
        has_verdict = status.wrong_step or (status.suspect_steps and not status.inherited_suspicion)
        if has_verdict and entry.job_id not in verdicts:
            return True
        known_step = ancestry.find_own_wrong_step(entry.job_id, status.submitted_at, verdicts)
        if known_step not in (None, status.wrong_step):
            return True
        if status.latest is not None and any(
            (name, quarantine.started_at) not in entry.examined_quarantine_ids
            and quarantine.may_concern(entry.job_id, status.latest.committed_at)
            for name, quarantine in registry.list_quarantines(status.submitted_at)
        ):
            return True
        if not verdicts or not (status.start_step or entry.ancestors):
            return False
        if entry.ancestors is None:
            return True
        if ancestry.describe_wrong_ancestor(entry.ancestors, verdicts) is not None:
            return status.wrong_step != get_origin_step(status.start_step)
        known = status.inherited_suspicion
        return ancestry.find_inherited_suspicion(entry.ancestors, verdicts, known) != known


def _build_lost_steps(record: JobRecord, step: int) -> LostSteps:
    """Return the steps that another history of `record` may have committed after `step`."""
    rows = (item.checkpoint.row for item in record.list_checkpoints() if item.step <= step)
    row = max(rows, key=lambda item: item.metrics.step, default=None)
    return LostSteps(step + 1, record.last_step, row.committed_at if row else record.submitted_at)


def _add_lost_steps(verdict: Verdict, lost: LostSteps) -> Verdict:
    known = verdict.lost_steps or lost
    first_step, since = min(lost.first_step, known.first_step), min(lost.since, known.since)
    return replace(verdict, lost_steps=LostSteps(first_step, lost.last_step, since))


def _add_loss(verdict: Verdict, lost_at: float, max_generation: int) -> Verdict:
    previous_generation = max((item.generations[1] for item in verdict.retained_steps), default=0)
    generations = (previous_generation, max_generation)
    steps = RetainedSteps(verdict.lost_at or 0.0, lost_at, generations=generations)
    retained_steps = (*verdict.retained_steps, steps)[-MAX_LOSS_COUNT:]
    return replace(verdict, lost_at=lost_at, retained_steps=retained_steps)


def _find_continued_step(steps: RetainedSteps, points: Sequence[BranchPoint]) -> int:
    """Return the step from which `points` show that the history of `steps` was continued, or 0."""
    start, end = steps.generations
    if steps.since and not any(start < point.next_generation <= end for point in points):
        return 0
    matches = (point for point in points if point.history_generation <= end < point.next_generation)
    return min((point.step for point in matches), default=0)


def _update_retained_steps(
    steps: RetainedSteps, record: JobRecord, unix_time: float
) -> RetainedSteps:
    """The time of the last commit of `record` shows which history that step belongs to.

    A commit after `lost_at` follows from the steps that were retained at its time. Its branch
    points bound that from both sides, because a restore may have lost `step_changes`.
    """
    latest = record.latest.checkpoint if record.latest else None
    if latest is None or (committed_at := latest.row.committed_at) <= steps.since:
        last_step = 0
    elif committed_at <= steps.lost_at:
        last_step = record.step
    else:
        changes = reversed(steps.step_changes)
        retained_step = next((step for time, step in changes if time <= committed_at), 0)
        branch_step = max((point.step for point in latest.branch_points), default=0)
        last_step = min(retained_step, record.step, max(steps.last_step, branch_step))
        last_step = max(last_step, _find_continued_step(steps, latest.branch_points))
    if last_step == steps.last_step:
        return steps
    step_changes = (*steps.step_changes, (unix_time, last_step))[-MAX_STEP_CHANGE_COUNT:]
    return replace(steps, last_step=last_step, step_changes=step_changes)
