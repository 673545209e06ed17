"""Looks for the backups that the first release skipped, in jobs that will write no further one."""

from collections import Counter, defaultdict
from typing import TYPE_CHECKING, NamedTuple

from soapstone.controller.job.machine import JobMachine
from soapstone.controller.replication.backup_digests import compare_digests
from soapstone.controller.replication.backup_schedule import (
    correct_missing_backups,
    get_backup_root,
    list_missing_steps,
    list_uncertain_steps,
)
from soapstone.controller.replication.retention import find_backup_pin
from soapstone.data.roots import is_url
from soapstone.protocol.checkpoint import StateKey, StateLocation
from soapstone.protocol.messages import CopyFinished, WriteBackup
from soapstone.protocol.record import FINAL_STATES, JobRecord

if TYPE_CHECKING:
    from soapstone.controller.coordinator import Coordinator

MAX_ATTEMPT_COUNT = 3
CONFIRMING_HOST_COUNT = 2  # One may be the writer, and find the backup below an empty mount point.
MAX_UNMOUNTED_HOST_COUNT = 2  # If more hosts lack one host's backups, those count as local.
JOBS_PER_LOAD = 32
LOAD_INTERVAL_SECONDS = 10.0


class _Attempt(NamedTuple):
    request: WriteBackup
    backup_url: str
    host: str
    deadline: float
    answer: CopyFinished | None = None  # It waits for a page of the history.


class _Result(NamedTuple):
    backup_url: str
    checked_steps: tuple[int, ...]
    found_steps: dict[str, set[int]]  # By each host that has answered.

    def find_absent_steps(self, min_host_count: int) -> set[int]:
        """Return the checked steps that fewer than `min_host_count` hosts have found."""
        counts = Counter(step for steps in self.found_steps.values() for step in steps)
        return {step for step in self.checked_steps if counts[step] < min_host_count}


class BackupAudit:
    """Checks one job at a time. The jobs `pending_ids` must not be archived yet.

    A destination that keeps failing is tried again only when its job is next loaded. An entry of
    version 2 does not say which release accepted its job, so each is loaded once, and replaced.
    A host may lack the mount of a path, so each attempt asks another, until two have found each
    step or every host has been asked.
    """

    def __init__(self, coordinator: "Coordinator") -> None:
        self.pending_ids: dict[str, None] = {}
        self._coordinator = coordinator
        self._attempt: _Attempt | None = None
        self._attempt_counts = defaultdict[str, Counter[str]](Counter)  # By job and host.
        self._results: dict[str, _Result] = {}
        self._unloaded_ids: list[str] | None = None
        self._next_load_at: float | None = None

    def add_job(self, record: JobRecord) -> None:
        """Queue the job of `record` if it has ended and the first release accepted it."""
        if record.submission_hash is None and record.state in FINAL_STATES and record.latest:
            self.pending_ids[record.job_id] = None

    def advance(self) -> None:
        """Apply the timeout, and examine the next job."""
        coordinator = self._coordinator
        if self._attempt and self._attempt.answer:
            self.handle_answer(self._attempt.answer)
        if self._attempt and coordinator.environment.get_time() > self._attempt.deadline:
            self._end_attempt(self._attempt.request.job_id, is_complete=False)
        if not self.pending_ids:
            self._load_archived_jobs()
        if self._attempt or not self.pending_ids:
            return
        if coordinator.membership.has_started() and coordinator.membership.list_writable():
            job_id = next(iter(self.pending_ids))
            if (machine := coordinator.jobs.get(job_id)) is not None:
                with machine.isolate_errors():
                    self._start_attempt(machine)
            if self._attempt is None:
                self._results.pop(job_id, None)
                self._end_attempt(job_id, is_complete=True)

    def handle_answer(self, answer: CopyFinished) -> None:
        """Count the backups that `answer` has found, if it is that of the current attempt."""
        attempt = self._attempt
        if attempt is None or answer.copy_id != attempt.request.copy_id:
            return
        if answer.error is not None:
            self._end_attempt(answer.job_id, is_complete=False)
            return
        if (machine := self._coordinator.jobs.get(answer.job_id)) is not None:
            if attempt.answer is None:
                machine.backups.digests.discard_page()
            answer = compare_digests(answer, machine.record, machine.backups.digests)
            if answer.step_digests:
                self._attempt = attempt._replace(answer=answer)
                return
        steps, previous = attempt.request.checked_steps, self._results.get(answer.job_id)
        found_steps = {attempt.host: set(steps).difference(answer.absent_steps)}
        if previous is not None and previous.backup_url == attempt.backup_url:
            found_steps = previous.found_steps | found_steps
        result = self._results[answer.job_id] = _Result(attempt.backup_url, steps, found_steps)
        absent_steps = result.find_absent_steps(CONFIRMING_HOST_COUNT)
        is_complete = not absent_steps or not self._needs_other_host(answer.job_id)
        self._end_attempt(answer.job_id, is_complete)

    def _load_archived_jobs(self) -> None:
        coordinator = self._coordinator
        archive, now = coordinator.archive, coordinator.environment.get_time()
        if self._next_load_at is None:  # The takeover's own work comes first.
            self._next_load_at = now + LOAD_INTERVAL_SECONDS
        if now < self._next_load_at or not archive.index.is_complete:
            return
        self._next_load_at = now + LOAD_INTERVAL_SECONDS
        if self._unloaded_ids is None:
            entries = archive.index.entries.values()
            self._unloaded_ids = [e.job_id for e in entries if e.is_of_version_2 and e.keys]
        if coordinator.membership.list_writable():
            for job_id in self._unloaded_ids[:JOBS_PER_LOAD]:
                archive.load_job(job_id)
            del self._unloaded_ids[:JOBS_PER_LOAD]

    def _start_attempt(self, machine: JobMachine) -> None:
        context, record = machine.context, machine.record
        if (url := _get_audited_url(machine)) is None:
            return
        if not (steps := _list_audited_steps(machine)):
            return
        job_id, timeout_seconds = record.job_id, context.timeouts.stall_seconds
        request = WriteBackup(
            job_id=job_id,
            generation=record.generation,
            copy_id=next(context.copy_ids),
            source=StateLocation(job_id=job_id, key=StateKey(record.step, 0), shards=(), stores={}),
            job=b"",
            digest="",
            url=f"{url}/{job_id}/step-{record.step}",
            user=record.user,
            checked_steps=steps,
            timeout_seconds=timeout_seconds,
            is_check_only=True,
        )
        members = context.membership.list_writable()
        counts = self._attempt_counts[job_id]
        host = min((member.node.host for member in members), key=lambda host: counts[host])
        names = [member.node.name for member in members if member.node.host == host]
        target = names[counts[host] % len(names)]
        counts[host] += 1
        # The node fails a check that makes no progress. This covers the loss of its answer.
        deadline = context.environment.get_time() + 2 * timeout_seconds + len(steps)
        self._attempt = _Attempt(request, url, host, deadline)
        context.environment.send([target], request)

    def _needs_other_host(self, job_id: str) -> bool:
        """Return whether the job has a result for a path, and a host has not been asked yet."""
        if (result := self._results.get(job_id)) is None or is_url(result.backup_url):
            return False
        members = self._coordinator.membership.list_writable()
        return any(member.node.host not in self._attempt_counts[job_id] for member in members)

    def _end_attempt(self, job_id: str, is_complete: bool) -> None:
        self._attempt = None
        del self.pending_ids[job_id]
        may_retry = self._attempt_counts[job_id].total() < MAX_ATTEMPT_COUNT
        if is_complete or not (may_retry or self._needs_other_host(job_id)):
            del self._attempt_counts[job_id]
            self._record_result(job_id)
        else:
            self.pending_ids[job_id] = None

    def _record_result(self, job_id: str) -> None:
        result, machine = self._results.pop(job_id, None), self._coordinator.jobs.get(job_id)
        if result is None or machine is None:
            return
        with machine.isolate_errors():
            if _get_audited_url(machine) == result.backup_url:
                absent_steps = result.find_absent_steps(CONFIRMING_HOST_COUNT)
                may_have_one_mount = len(result.found_steps) <= MAX_UNMOUNTED_HOST_COUNT + 1
                if may_have_one_mount and absent_steps.issuperset(result.checked_steps):
                    # An earlier audit may have listed a step because only that host finds it.
                    listed_steps = list_missing_steps(machine.record.missing_backups)
                    absent_steps &= set(listed_steps if len(result.found_steps) > 1 else ())
                    absent_steps |= result.find_absent_steps(1)
                correct_missing_backups(machine.writer, result.checked_steps, absent_steps)
        machine.writer.flush()


def _list_audited_steps(machine: JobMachine) -> tuple[int, ...]:
    """The first release accepted a `backup_url` for a finished job, and wrote nothing."""
    record = machine.record
    steps = set(list_uncertain_steps(record, machine.job))
    if record.step == record.last_step and record.unrecorded_backups != (0, 0, 1):
        steps.add(record.step)
    return tuple(sorted(steps))


def _get_audited_url(machine: JobMachine) -> str | None:
    """A pending backup does the check itself, and a lost specification names no destination."""
    record = machine.record
    if find_backup_pin(record.pins) or not machine.writer.blobs[record.specification_id]:
        return None
    return get_backup_root(machine.job)
