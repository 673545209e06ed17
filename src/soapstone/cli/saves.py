"""Back up the job of `train` periodically, so that it can move to other Slurm machines.

A save is an ordinary backup. After a move to other machines, a rebuild loads the newest one.
"""

import shutil
import time
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from soapstone.client import Client, ClusterUnavailableError
from soapstone.controller.job.loss_spikes import RECENT_PREFIX
from soapstone.controller.replication.retention import BACKUP_PREFIX
from soapstone.data.urls import get_absolute_url
from soapstone.outputs.directory import OutputDirectory
from soapstone.outputs.follow import JobFollower
from soapstone.protocol.api import JobStatus
from soapstone.spec.checkpoint_steps import get_backup_interval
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
    url = get_absolute_url(str(directory.saves_path))
    if (job.checkpoint.backup_url or "").rstrip("/") == url:
        raise InputError(
            f"checkpoint.backup_url = {url!r}: `train` deletes old saves there; remove the key, "
            "or choose another directory"
        )
    url = job.checkpoint.backup_url or url
    return replace(job, checkpoint=replace(job.checkpoint, backup_url=url))


class Saves:
    """Saves the first new step, and then one every `interval_seconds`.

    `longest_seconds` is the duration of the slowest save. Those in `directory` are deleted once
    they are neither among the newest nor of a kept step.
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
        self._client = client
        self._job_id = status.job_id
        self._path = directory.saves_path / status.job_id
        self._backup_interval = get_backup_interval(job)
        self._interval_seconds = interval_seconds
        self._requested_step = status.step
        self._saved_step: int | None = None
        self._rebuilt_step: int | None = None
        self._requested_at: float | None = None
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

        A rebuild that has failed is not repeated, so the job's pause times out.
        """
        is_waiting = status.state in ("paused", "finished") and not status.is_held
        if status.copy_count != 0 or not is_waiting or self._rebuilt_step == status.step:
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
        """Begin or complete a periodic save."""
        if status.pending_backup_step is not None:
            self._abandon_lost_backup(status)
        elif self._requested_at is not None:
            self._complete_save(status, report)
        elif status.step > self._requested_step and time.monotonic() >= self._due_at:
            self._request_save()

    def save_all_steps(self, follower: JobFollower, report: Report, timeout_seconds: float) -> bool:
        """Pause the job, and save its committed and kept steps. Return whether all are saved."""
        deadline = time.monotonic() + timeout_seconds
        status = self._poll_status(follower)
        if not status.is_final:
            self._client.pause_job(self._job_id)
            status = self._poll_status(follower)
        if status.step == status.start_step or status.copy_count == 0 or _is_recomputing(status):
            return False
        steps = self._list_unsaved_steps(status)
        for step in steps:
            self._client.back_up_step(self._job_id, step)
        worked_at = time.monotonic()
        while (status := self._poll_status(follower)).pending_backup_step is not None:
            now = time.monotonic()
            worked_at = now if status.backup_error is None else worked_at
            if now > min(deadline, worked_at + ERROR_TIMEOUT_SECONDS):
                break
            self._abandon_lost_backup(status)
            time.sleep(POLL_SECONDS)
        unsaved_steps = set(status.missing_backup_steps)
        if status.pending_backup_step is not None or status.step in unsaved_steps:
            report(f"step {status.step} is not saved, and stays on this allocation's machines")
            return False
        if status.step != self._saved_step:
            report(f"saved step {status.step}")
        self._prune_saves()
        return unsaved_steps.isdisjoint(steps)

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
        if step and status.kept_copy_counts.get(step) == 0 and not _is_recomputing(status):
            self._client.unpin_step(self._job_id, f"{BACKUP_PREFIX}{step}")

    def _request_save(self) -> None:
        if (step := self._client.back_up_step(self._job_id).pending_backup_step) is not None:
            self._requested_step = step
            self._requested_at = time.monotonic()
            self._due_at = self._requested_at + self._interval_seconds

    def _complete_save(self, status: JobStatus, report: Report) -> None:
        assert self._requested_at is not None
        self.longest_seconds = max(self.longest_seconds, time.monotonic() - self._requested_at)
        self._requested_at = None
        if self._requested_step not in status.missing_backup_steps:
            self._saved_step = self._requested_step
            report(f"saved step {self._saved_step}")
            self._prune_saves()

    def _list_kept_steps(self) -> set[int]:
        """Return the steps that stay stored for the user, of which some may have no copy."""
        return {
            item.row.metrics.step
            for item in self._client.list_checkpoints(self._job_id)
            if any(not name.startswith((RECENT_PREFIX, BACKUP_PREFIX)) for name in item.pins)
        }

    def _list_unsaved_steps(self, status: JobStatus) -> list[int]:
        interval = self._backup_interval
        return [
            step
            for step in sorted({status.step, *self._list_kept_steps()} - {self._saved_step})
            if step in status.missing_backup_steps or (step % interval and step < status.last_step)
        ]

    def _prune_saves(self) -> None:
        kept_steps = self._list_kept_steps()
        kept_steps.update(self._client.get_status(self._job_id).kept_copy_counts)
        names = (path.name.removeprefix("step-") for path in self._path.glob("step-*"))
        for step in sorted(int(name) for name in names if name.isdecimal())[:-KEPT_SAVE_COUNT]:
            if step not in kept_steps:
                shutil.rmtree(self._path / f"step-{step}", ignore_errors=True)


def _is_recomputing(status: JobStatus) -> bool:
    return status.recomputation is not None and status.recomputation.is_active
