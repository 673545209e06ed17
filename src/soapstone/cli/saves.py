"""Back up the job of `train` periodically, so that it can move to other Slurm machines.

A save is an ordinary backup. After a move to other machines, a rebuild loads the newest one.
Steps that a user has named are saved before any later one, so that rebuild restores unsaved ones.
"""

import shutil
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from soapstone.cli.save_owner import record_save_owner
from soapstone.client import Client, ClusterUnavailableError
from soapstone.controller.replication.retention import (
    BACKUP_PREFIX,
    KEPT_PREFIX,
    RECENT_PREFIX,
    SPIKE_PREFIX,
)
from soapstone.data.urls import get_absolute_url
from soapstone.outputs.directory import OutputDirectory
from soapstone.outputs.follow import JobFollower
from soapstone.protocol.api import BackupList, JobStatus
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job

POLL_SECONDS = 0.1
# The newest save may prove unreadable, and a rebuild of the last step needs an earlier one.
KEPT_SAVE_COUNT = 2
# A backup is repeated on another node after an error, so only a persistent error ends the wait.
ERROR_TIMEOUT_SECONDS = 30.0

Report = Callable[[str], object]


def add_save_directory(directory: OutputDirectory, job: Job) -> Job:
    """Return `job` with `directory`'s saves as its `backup_url`, unless it has one."""
    url = _get_save_url(directory)
    if (job.checkpoint.backup_url or "").rstrip("/") == url:
        raise InputError(
            f"checkpoint.backup_url = {url!r}: `train` deletes old saves there; remove the key, "
            "or choose another directory"
        )
    url = job.checkpoint.backup_url or url
    return replace(job, checkpoint=replace(job.checkpoint, backup_url=url))


class Saves:
    """Saves each kept step, the first new step, and then one every `interval_seconds`.

    `longest_seconds` is the duration of the slowest save, and `pending_count` saves are under way
    or waiting. Those in `directory` are deleted once they are neither among the newest nor of a
    pinned step. A recomputation's progress is saved like a new step. That, or the save of a step
    that a user has named, sets `has_saved_progress`.
    """

    def __init__(
        self,
        client: Client,
        job: Job,
        status: JobStatus,
        directory: OutputDirectory,
        interval_seconds: float,
    ) -> None:
        self.longest_seconds = 0.0
        self.pending_count = 0
        self.has_saved_progress = False
        self._client = client
        self._job_id = status.job_id
        self._path = directory.saves_path / status.job_id
        self._directory = directory
        self._backup_url = job.checkpoint.backup_url or ""
        self._is_destination = self._backup_url == _get_save_url(directory)
        self._interval_seconds = interval_seconds
        self._requested_step = status.step
        self._saved_step: int | None = None
        self._rebuilt_step: int | None = None
        self._reported_error: str | None = None
        self._is_periodic_save_pending = False
        self._pending_since: tuple[int, float] | None = None
        self._handled_state: object = None
        self._progress_steps: set[int] = set()
        self._requested_named_steps: set[int] = set()
        self._due_at = 0.0

    def rebuild_finished_job(self, report: Report) -> None:
        """Begin a rebuild if the job has finished on other machines, so that it can be exported."""
        status = self._client.get_status(self._job_id)
        while status.state == "finished" and status.latest and status.copy_count is None:
            time.sleep(POLL_SECONDS)
            status = self._client.get_status(self._job_id)
        if status.state == "finished":
            self.try_rebuild(status, report)

    def try_rebuild(self, status: JobStatus, report: Report) -> bool:
        """Begin a rebuild if no connected node has a part of the committed step.

        A rebuild passes over unusable saves by itself. If it fails nonetheless, it is not repeated,
        so the job's pause times out.
        """
        is_waiting = status.state in ("paused", "finished") and not status.is_held
        if status.copy_count != 0 or not is_waiting:
            return False
        if self._rebuilt_step == status.step:
            error = status.recomputation.error if status.recomputation else None
            if error not in (None, self._reported_error):
                self._reported_error = error
                report(f"`rebuild` has failed: {error}")
            return False
        try:
            rebuild = self._client.rebuild_job(self._job_id).recomputation
        except InputError as error:  # A holder may have returned.
            rebuild = None
            report(str(error))
        self._rebuilt_step = status.step
        if rebuild is not None and rebuild.first_step > status.step:
            report(f"step {status.step} is saved, so the job continues without those nodes")
        elif rebuild is not None:
            report(
                f"step {status.step} is on machines outside this allocation, so `rebuild` "
                f"recomputes it from step {rebuild.first_step - 1}"
            )
        return rebuild is not None

    def advance(self, status: JobStatus, report: Report) -> None:
        """Request the saves that are due, and delete the old ones that new ones have replaced."""
        self._measure_save(status)
        self._abandon_lost_backup(status)
        progress_step = _get_progress_step(status)
        is_due = time.monotonic() >= self._due_at and not self._is_periodic_save_pending
        if progress_step is None:
            is_due &= status.step > self._requested_step
        else:
            is_due &= progress_step not in self._progress_steps
        state = (
            status.step,
            status.pending_backup_step,
            status.are_copies_counted,
            status.kept_copy_counts,
        )
        if state == self._handled_state and not (is_due and status.pending_backup_step is None):
            return
        backups = self._client.list_backups(self._job_id)
        pending_steps = _list_pending_steps(backups)
        self._record_progress(backups)
        if self._is_periodic_save_pending and self._requested_step not in pending_steps:
            self._is_periodic_save_pending = False
            self._report_save(self._requested_step, backups, report)
        for step in self._list_unsaved_steps(_list_kept_steps(backups), status, backups):
            if step not in pending_steps and not _is_reported_lost(step, status):
                with suppress(InputError):  # A newer kept step may have replaced it.
                    self._client.back_up_step(self._job_id, step)
                    pending_steps.add(step)
        # A backlog grows if steps are kept faster than they are saved, so waiting would not end.
        is_urgent = len(pending_steps) > 1 and pending_steps.isdisjoint(_list_named_steps(backups))
        if is_due and (not pending_steps or (is_urgent and not _is_recomputing(status))):
            self._request_periodic_save(status, is_urgent)
        self.pending_count = len(pending_steps)
        self._prune_saves(status, backups)
        self._handled_state = state

    def save_all_steps(self, follower: JobFollower, report: Report, timeout_seconds: float) -> bool:
        """Pause the job, and save its committed and kept steps.

        Return whether the stores may be deleted. A verification of suspect steps still needs them.
        """
        deadline = time.monotonic() + timeout_seconds
        status = self._poll_status(follower)
        self._request_progress_save()  # A pause ends a verification.
        if not status.is_final:
            self._client.pause_job(self._job_id)
            status = self._poll_status(follower)
        is_stored = status.copy_count != 0 and not _is_recomputing(status)
        has_restored_steps = self._progress_steps or self._requested_named_steps
        if status.step == status.start_step or not (is_stored or has_restored_steps):
            return False
        requested_steps: set[int] = set()
        worked_at = time.monotonic()
        while True:
            backups = self._client.list_backups(self._job_id)
            self._report_save(status.step, backups, report)
            pending_steps = _list_pending_steps(backups)
            self._record_progress(backups)
            final_steps = _order_final_saves(backups, self._progress_steps, status, is_stored)
            unsaved_steps = self._list_unsaved_steps(final_steps, status, backups)
            steps = [
                step
                for step in unsaved_steps
                if step in pending_steps
                or not (step in requested_steps or _is_reported_lost(step, status))
            ]
            if steps and steps[0] not in requested_steps:
                self._client.back_up_step(self._job_id, steps[0], is_urgent=True)
                requested_steps.add(steps[0])
            has_work = bool(steps or (is_stored and pending_steps))
            now = time.monotonic()
            worked_at = now if has_work and status.backup_error is None else worked_at
            is_done = status.are_copies_counted and not has_work
            if is_done or now > min(deadline, worked_at + ERROR_TIMEOUT_SECONDS):
                break
            self._abandon_lost_backup(status)
            time.sleep(POLL_SECONDS)
            status = self._poll_status(follower)
        for step in unsaved_steps:
            if not _is_lost(step, status):
                report(f"step {step} is not saved, and stays on this allocation's machines")
        self._prune_saves(status, backups)
        return is_stored and is_done and not unsaved_steps and status.suspect_steps is None

    def _poll_status(self, follower: JobFollower) -> JobStatus:
        """Return the job's status, even if the follower's short timeout expires."""
        with suppress(ClusterUnavailableError):
            return follower.poll()
        return self._client.get_status(self._job_id)

    def _abandon_lost_backup(self, status: JobStatus) -> None:
        """Cancel the pending backup if its step has no stored copy and no rebuild is running.

        An earlier allocation may have left such a backup.
        """
        step = status.pending_backup_step
        if step and _is_lost(step, status) and not _is_recomputing(status):
            self._client.unpin_step(self._job_id, f"{BACKUP_PREFIX}{step}")

    def _measure_save(self, status: JobStatus) -> None:
        """Count the time for which one step is the first pending one as the duration of a save."""
        step = None if _is_recomputing(status) else status.pending_backup_step
        now = time.monotonic()
        if self._pending_since is not None and self._pending_since[0] != step:
            self.longest_seconds = max(self.longest_seconds, now - self._pending_since[1])
            self._pending_since = None
        if self._pending_since is None and step is not None:
            self._pending_since = step, now

    def _record_progress(self, backups: BackupList) -> None:
        self._requested_named_steps |= _list_pending_steps(backups) & {*_list_named_steps(backups)}
        steps = self._progress_steps | self._requested_named_steps
        self.has_saved_progress |= not steps.isdisjoint(backups.written_steps)

    def _request_progress_save(self) -> None:
        """Save the last recomputed step, after the named steps that were restored before it.

        The next step may replace it before the request arrives.
        """
        status = self._client.get_status(self._job_id)
        if _get_progress_step(status) is None:
            return
        backups = self._client.list_backups(self._job_id)
        named_steps = [s for s in _list_named_steps(backups) if not self._is_saved(s, backups)]
        refused_step = None
        while (step := _get_progress_step(status)) is not None and step != refused_step:
            with suppress(InputError):
                for named_step in [s for s in named_steps if s <= step and not _is_lost(s, status)]:
                    named_steps.remove(named_step)
                    self._client.back_up_step(self._job_id, named_step)
                    self._requested_named_steps.add(named_step)
                self._client.back_up_step(self._job_id, step)
                self._progress_steps.add(step)
                return
            refused_step = step
            status = self._client.get_status(self._job_id)

    def _request_periodic_save(self, status: JobStatus, is_urgent: bool) -> None:
        if _is_recomputing(status):
            self._request_progress_save()
            self._due_at = time.monotonic() + self._interval_seconds
            return
        step = self._client.back_up_step(self._job_id, is_urgent=is_urgent).pending_backup_step
        if step is not None:
            self._requested_step = step
            self._is_periodic_save_pending = True
            self._due_at = time.monotonic() + self._interval_seconds

    def _report_save(self, step: int, backups: BackupList, report: Report) -> None:
        if step != self._saved_step and self._is_saved(step, backups):
            if not self._is_destination and self._saved_step is None:
                record_save_owner(self._directory, self._backup_url, self._job_id)
            self._saved_step = step
            report(f"saved step {step}")

    def _is_saved(self, step: int, backups: BackupList) -> bool:
        """Return whether the record lists a save of `step`, which in `directory` still exists."""
        is_deleted = self._is_destination and not self._get_path(step).is_dir()
        return step in backups.written_steps and not is_deleted

    def _list_unsaved_steps(
        self, steps: list[int], status: JobStatus, backups: BackupList
    ) -> list[int]:
        """Return those of `steps` that need a save.

        For a kept step that cannot be saved again, a save at an earlier location suffices, and so
        does one that an earlier release has not listed in the record.
        """

        def has_earlier_save(step: int) -> bool:
            is_stored = status.are_copies_counted and not _is_lost(step, status)
            may_exist = step in backups.written_steps or self._get_path(step).is_dir()
            return may_exist and not is_stored and step != status.step

        return [s for s in steps if not (self._is_saved(s, backups) or has_earlier_save(s))]

    def _prune_saves(self, status: JobStatus, backups: BackupList) -> None:
        """Delete the saves that have no pin and precede the newest `KEPT_SAVE_COUNT` listed ones.

        An earlier step that has lost its last pin never gets another, so `backups` cannot be stale.
        """
        names = (path.name.removeprefix("step-") for path in self._path.glob("step-*"))
        steps = sorted(int(name) for name in names if name.isdecimal())
        newest_steps = sorted(set(backups.written_steps).intersection(steps))[-KEPT_SAVE_COUNT:]
        may_be_loaded = _is_recomputing(status) or status.suspect_steps or status.wrong_step
        if len(newest_steps) < KEPT_SAVE_COUNT or may_be_loaded:
            return
        for step in set(steps).difference(backups.pins.values()):
            if step < newest_steps[0]:
                shutil.rmtree(self._get_path(step), ignore_errors=True)

    def _get_path(self, step: int) -> Path:
        return self._path / f"step-{step}"


def _get_save_url(directory: OutputDirectory) -> str:
    return get_absolute_url(str(directory.saves_path))


def _list_pending_steps(backups: BackupList) -> set[int]:
    return {step for name, step in backups.pins.items() if name.startswith(BACKUP_PREFIX)}


def _list_kept_steps(backups: BackupList, excluded_prefixes: tuple[str, ...] = ()) -> list[int]:
    """Return the steps that stay stored for the user, whether or not they have a copy."""
    prefixes = (RECENT_PREFIX, BACKUP_PREFIX, *excluded_prefixes)
    return sorted({step for name, step in backups.pins.items() if not name.startswith(prefixes)})


def _list_named_steps(backups: BackupList) -> list[int]:
    """Return the kept steps that no later save may precede: nothing would restore them."""
    return _list_kept_steps(backups, (KEPT_PREFIX, SPIKE_PREFIX))


def _order_final_saves(
    backups: BackupList, progress_steps: set[int], status: JobStatus, is_stored: bool
) -> list[int]:
    """Return the steps to save before the allocation ends, of which the last may lack the time.

    Unless the committed step `is_stored`, there are only those that a rebuild has restored.
    """
    steps = [step for step in _list_named_steps(backups) if is_stored or not _is_lost(step, status)]
    steps += sorted(progress_steps & _list_pending_steps(backups))
    steps += [backups.step, *_list_kept_steps(backups)] if is_stored else []
    return list(dict.fromkeys(steps))


def _get_progress_step(status: JobStatus) -> int | None:
    """Return the last step that the active recomputation has stored, if there is one."""
    current = status.recomputation
    is_stored = current is not None and current.is_active and current.step >= current.first_step
    return current.step if current and is_stored else None


def _is_lost(step: int, status: JobStatus) -> bool:
    return status.kept_copy_counts.get(step) == 0


def _is_reported_lost(step: int, status: JobStatus) -> bool:
    return _is_lost(step, status) and step in status.missing_backup_steps


def _is_recomputing(status: JobStatus) -> bool:
    return status.recomputation is not None and status.recomputation.is_active
