"""Repeats the deletions of jobs that restored metadata has forgotten."""

from collections.abc import Iterable
from math import inf
from operator import attrgetter
from typing import TYPE_CHECKING

from soapstone.controller.archive.entries import build_deleted_record
from soapstone.controller.job.machine import JobMachine
from soapstone.protocol.archive import ArchiveEntry, format_sort_key
from soapstone.protocol.messages import DeletionsRead, ReadDeletions
from soapstone.protocol.record import JobRecord
from soapstone.protocol.registry import Deletion

if TYPE_CHECKING:
    from soapstone.controller.coordinator import Coordinator

MAX_DELETION_COUNT = 256
"""Every `Join` carries this many, in 10 KB. Earlier ones are only in the stores' logs."""
MAX_CONCURRENT_READS = 4


class Deletions:
    """Keeps the registry's last deletions, and gives each forgotten one its tombstone again."""

    def __init__(self, coordinator: "Coordinator") -> None:
        self._coordinator = coordinator
        self._due: dict[str, Deletion] = {}
        self._asked_at: dict[str, float] = {}
        self._read_names: set[str] = set()

    @property
    def is_idle(self) -> bool:
        """Whether every known deletion has been applied."""
        return not self._due

    @property
    def is_truncated(self) -> bool:
        """Whether there may be earlier deletions than those in the registry."""
        return len(self._coordinator.queue.registry.deleted_jobs) >= MAX_DELETION_COUNT

    def record_tombstone(self, record: JobRecord) -> None:
        """Add the deletion of `record`, which is durable, to the registry."""
        known = self._coordinator.queue.registry.deleted_jobs
        if any(
            (item.job_id, item.submitted_at) == (record.job_id, record.submitted_at)
            and not _is_superseded(item, record)
            for item in known
        ):
            return
        now = max(self._coordinator.environment.get_unix_time(), record.retained_at)
        deleted_at = max(now, known[-1].deleted_at + 1e-6) if known else now
        self._extend_registry([build_deletion(deleted_at, record.submitted_at, record)])

    def adopt_deletions(self, deletions: Iterable[Deletion]) -> None:
        """Add the `deletions` of a node's registry, and repeat those that were forgotten."""
        self.schedule_deletions(self._extend_registry(deletions))

    def schedule_deletions(self, deletions: Iterable[Deletion]) -> None:
        """Apply `deletions` at the next `advance`, unless their jobs have tombstones."""
        for item in deletions:
            self._due[item.key] = max(item, self._due.get(item.key, item), key=_get_deletion_time)

    def find_unread_nodes(self) -> set[str]:
        """Return the members whose logs may have deletions that no registry has any more."""
        if not self.is_truncated:
            return set()
        return self._coordinator.membership.members.keys() - self._read_names

    def request_logs(self) -> None:
        """Ask the next unread nodes. A log has about 60 bytes for each deletion."""
        coordinator = self._coordinator
        now = coordinator.environment.get_time()
        deadline = now - coordinator.timeouts.silence_seconds
        asked_at = {name: self._asked_at.get(name, deadline) for name in self.find_unread_nodes()}
        free_count = MAX_CONCURRENT_READS - sum(at > deadline for at in asked_at.values())
        due_names = sorted(name for name, at in asked_at.items() if at <= deadline)
        if names := sorted(due_names, key=self._asked_at.__contains__)[: max(0, free_count)]:
            self._asked_at |= dict.fromkeys(names, now)
            coordinator.environment.send(names, ReadDeletions())

    def handle_log(self, name: str, answer: DeletionsRead) -> None:
        """Take the `answer` of node `name`."""
        self._read_names.add(name)
        self.schedule_deletions(answer.deletions)

    def advance(self, has_all_jobs: bool) -> None:
        """Delete the jobs. Once the metadata `has_all_jobs`, add tombstones for absent ones."""
        if self._due and self._coordinator.archive.index.is_complete:
            self._due = {
                key: item
                for key, item in self._due.items()
                if not self._try_delete_job(item, has_all_jobs)
            }

    def _extend_registry(self, deletions: Iterable[Deletion]) -> list[Deletion]:
        """Return those of `deletions` that the registry has gained."""
        queue = self._coordinator.queue
        known = queue.registry.deleted_jobs
        by_job = {
            (item.job_id, item.submitted_at): item
            for item in sorted((*deletions, *known), key=attrgetter("deleted_at"))
        }
        newest = tuple(sorted(by_job.values())[-MAX_DELETION_COUNT:])
        if newest != known:
            queue.update_registry(deleted_jobs=newest)
        return sorted(set(newest).difference(known))

    def _try_delete_job(self, deletion: Deletion, has_all_jobs: bool) -> bool:
        """Return False while the job is being looked up, in the archive or on the nodes."""
        coordinator = self._coordinator
        job_id = deletion.job_id
        entry = coordinator.archive.index.entries.get(job_id)
        if job_id in coordinator.deleted or (entry is not None and entry.state is None):
            return True
        if not coordinator.archive.load_job(job_id):
            return False
        if (machine := coordinator.jobs.get(job_id)) is not None:
            if format_sort_key(machine.record.submitted_at, job_id) != deletion.key:
                return True
            machine.replicas.fence_stores()  # Before the job does, and acts on its old record.
            if not self._has_all_manifests(machine):
                return False
            if not _is_superseded(deletion, machine.record):
                self._repeat_deletion(machine, deletion)
            return True
        if has_all_jobs and job_id not in coordinator.restoration.unknown_job_ids:
            coordinator.restoration.add_job(
                build_deleted_record(deletion, deletion.submitted_at), {}
            )
            coordinator.verdicts.reexamine_tombstones()
        return has_all_jobs

    def _has_all_manifests(self, machine: JobMachine) -> bool:
        """Return whether no awaited store can have a command that followed the deletion."""
        restoration, survey = self._coordinator.restoration, machine.replicas.survey
        is_pending = restoration.is_awaiting_nodes and (
            survey.unanswered or restoration.reports.find_absent_nodes()
        )
        return survey.is_complete and not is_pending

    def _repeat_deletion(self, machine: JobMachine, deletion: Deletion) -> None:
        """The restored record may lack later steps and verdicts, so the tombstone takes neither."""
        verdicts, writer = self._coordinator.verdicts, machine.writer
        known = verdicts.by_job_id.get(deletion.job_id)

        def is_examined(quarantine_id: tuple[str, float]) -> bool:
            return quarantine_id[1] < _get_deletion_time(deletion)

        machine.restart("cancelled", None)
        self._coordinator.delete_job(deletion.job_id)
        writer.update(
            deleted_steps=None,
            quarantine_ids=tuple(filter(is_examined, machine.record.quarantine_ids)),
            unrelated_quarantines=tuple(filter(is_examined, machine.record.unrelated_quarantines)),
            wrong_step=deletion.wrong_step,
            suspect_steps=deletion.suspect_steps or (known.suspect_steps if known else None),
        )
        verdicts.publish_verdict(writer.desired)
        verdicts.update_deleted_job(writer.desired)
        writer.flush()


def _get_deletion_time(deletion: Deletion) -> float:
    """A deletion without a time is the copy of a tombstone, which no command can follow."""
    return deletion.deleted_at or inf


def _is_superseded(deletion: Deletion, record: JobRecord) -> bool:
    """Return whether restored metadata has accepted a command on the job after `deletion`."""
    return _get_deletion_time(deletion) < record.retained_at


def build_deletion(
    deleted_at: float, submitted_at: float, tombstone: JobRecord | ArchiveEntry
) -> Deletion:
    """Return what the stores keep of `tombstone`."""
    return Deletion(
        deleted_at,
        tombstone.job_id,
        submitted_at,
        tombstone.owner,
        tombstone.wrong_step,
        tombstone.suspect_steps,
    )
