"""Follows a job on any cluster: shows its progress and keeps its output files current."""

import contextlib
import time
from collections.abc import Callable
from typing import Self

from soapstone.atomic_files import write_json
from soapstone.client import Client, ClusterUnavailableError
from soapstone.outputs.directory import OutputDirectory
from soapstone.outputs.progress import ProgressDisplay
from soapstone.outputs.step_log import StepLog, check_logged_skip_steps
from soapstone.outputs.summary import RunTotals, build_summary
from soapstone.protocol.api import JobStatus
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.storage_notes import describe_missing_backups, describe_quarantines
from soapstone.spec.errors import InputError, SoapstoneError, prefix_errors
from soapstone.spec.job import Job
from soapstone.spec.units import format_bytes, format_seconds

POLL_SECONDS = 0.1
TIMELINE_INTERVAL_SECONDS = 60.0
SUMMARY_INTERVAL_SECONDS = 60.0

Monitor = Callable[[JobStatus | None, ProgressDisplay], None]
"""Called after each poll with the status, or None if no controller answered. It may raise."""


class JobFollower:
    """A context manager that mirrors one job to `display` and to the locked `directory`, if any.

    Steps up to `shown_step` are written to the files but not shown, and are left out of the
    summary if later ones follow. If the follower `owns_log`, it removes the lines of `steps.jsonl`
    that are not in the job's history. Otherwise a line with another digest is an InputError.
    """

    def __init__(
        self,
        client: Client,
        job_id: str,
        job: Job,
        directory: OutputDirectory | None,
        display: ProgressDisplay,
        shown_step: int = 0,
        owns_log: bool = False,
    ) -> None:
        self._client = client
        self._job_id = job_id
        self._directory = directory
        self._first_step = shown_step + 1
        self._job = job
        self._written_job = job
        self._owns_log = owns_log
        self._initial_step: int | None = None
        self._has_inherited_steps = False
        self._display = display
        self._last_row: HistoryRow | None = None
        # The shown steps, or until there is one, those of the last generation.
        self._totals = RunTotals()
        self._status: JobStatus | None = None
        self._traced_step: int | None = None
        self._timeline_due_at = time.monotonic() + TIMELINE_INTERVAL_SECONDS
        self._summary_due_at = time.monotonic()
        self._cleanup = contextlib.ExitStack()
        self._log = self._cleanup.enter_context(StepLog(directory, job)) if directory else None

    def __enter__(self) -> Self:
        self._cleanup.enter_context(self._display)
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        # A full disk must not hide the error that ends the command.
        with self._cleanup, contextlib.suppress(*([OSError] if error_type else [])):
            if error_type is not InputError:  # The directory may have another job's results.
                self._write_final_summary()

    def follow(self, monitor: Monitor | None = None) -> JobStatus:
        """Poll until the job, its backups and its verification have ended, through any failover."""
        is_available = True
        while True:
            try:
                status = self.poll()
            except ClusterUnavailableError as error:
                if is_available:
                    self._display.show_message(f"waiting: {error}")
                status = None
            is_available = status is not None
            if status is not None and status.is_final and not _has_remaining_work(status):
                return status
            if monitor is not None:
                monitor(status, self._display)
            time.sleep(POLL_SECONDS)

    def poll(self) -> JobStatus:
        """Bring the display and the files up to date, and return the job's status."""
        status = self._client.get_status(self._job_id)
        previous = self._status
        if self._directory is not None:
            self._directory.check_location()
        self._remove_lost_steps(status)
        self._append_inherited_steps(status)
        known_step = self._last_row.metrics.step if self._last_row else self._job.start_step
        rows = (
            self._client.get_history(self._job_id, known_step) if status.step > known_step else []
        )
        self._compare_rows(rows)
        if previous is None or (status.generation, status.is_final) != (
            previous.generation,
            previous.is_final,
        ):
            self._record_job()
        if status.plan_id is not None and (previous is None or status.plan_id != previous.plan_id):
            self._record_plan()
        if rows:
            self._record_rows(rows, status)
        if status.is_final or time.monotonic() >= self._timeline_due_at:
            self._record_timeline()
        is_changed = previous is None or (status.state, status.reason) != (
            previous.state,
            previous.reason,
        )
        if is_changed and status.reason is not None and not status.is_final:
            self._display.show_message(f"{status.state}: {status.reason}")
        if status.backup_error not in (None, previous and previous.backup_error):
            self._display.show_message(describe_backup_error(status))
        has_first_gap = not (previous and _describe_checked_backups(previous))
        if (has_first_gap or (is_changed and status.is_final)) and (
            message := _describe_checked_backups(status)
        ):
            self._display.show_message(message)
        note = describe_quarantines(status)
        if note not in ("", previous and describe_quarantines(previous)):
            self._display.show_message(note)
        known_spike = previous.loss_spike if previous else None
        if (spike := status.loss_spike) and not (
            known_spike and known_spike.number == spike.number
        ):
            self._display.show_message(spike.describe())
        self._display.show_position(status.step, status.step_fraction)
        self._status = status
        return status

    def _remove_lost_steps(self, status: JobStatus) -> None:
        """Truncate the log to the job's step at the first poll, once training continues from it.

        `state/` may have been restored from an older copy. Until training continues, `recover` may
        still find the later steps.
        """
        if self._status is None and self._owns_log:
            self._initial_step = status.step
        if self._initial_step is None or self._log is None:
            return
        if status.step > self._initial_step or status.state in ("running", "finished"):
            self._log.remove_steps_after(self._initial_step)
            self._initial_step = None

    def _append_inherited_steps(self, status: JobStatus) -> None:
        """Append the steps of sealed predecessors that the log lacks, at the first poll."""
        log = self._log
        if self._has_inherited_steps or log is None or log.last_step >= status.start_step:
            return
        rows = _fetch_inherited_rows(self._client, status)
        self._compare_rows(rows)
        log.append_rows([row for row in rows if row.metrics.step > log.last_step])
        self._has_inherited_steps = True

    def _compare_rows(self, rows: list[HistoryRow]) -> None:
        if self._directory is None or self._log is None:
            return
        if (step := self._log.find_differing_step(rows)) is None:
            return
        if not self._owns_log:
            raise InputError(
                f"--output {self._directory.path} holds the steps of another job: step {step} of "
                f"{self._job_id} has another digest"
            )
        self._log.remove_steps_after(step - 1)

    def _record_job(self) -> None:
        """Write `job.json` if the job has been updated."""
        if (
            self._directory is None
            or (job := self._client.get_job(self._job_id)) == self._written_job
        ):
            return
        if job.skip_steps != self._written_job.skip_steps and not self._owns_log:
            with prefix_errors(f"--output {self._directory.path} holds the steps of another job"):
                check_logged_skip_steps(self._directory, job)
        self._directory.write_job(job)
        self._written_job = job

    def _record_plan(self) -> None:
        plan = self._client.get_plan(self._job_id)
        assert plan is not None
        if self._directory is not None:
            write_json(self._directory.plan_path, plan)
        predicted = plan.predicted
        self._display.show_message(
            f"plan: {len(plan.strategy.stages)} stage(s) on {plan.node_count} node(s); predicted "
            f"{format_seconds(predicted.step_seconds)} a step, "
            f"{format_bytes(predicted.peak_memory_bytes)} on the largest node"
        )

    def _record_timeline(self) -> None:
        self._timeline_due_at = time.monotonic() + TIMELINE_INTERVAL_SECONDS
        if self._directory is not None:
            from soapstone.outputs.timeline import write_timelines  # It imports the planner.

            measured = self._client.get_timeline(self._job_id)
            if measured is not None and measured.step != self._traced_step:
                write_timelines(self._directory, self._job, measured)
                self._traced_step = measured.step

    def _record_rows(self, rows: list[HistoryRow], status: JobStatus) -> None:
        for row in rows:
            step = row.metrics.step
            last = self._last_row
            is_new_generation = last is not None and row.generation != last.generation
            if step == self._first_step or (step < self._first_step and is_new_generation):
                self._totals = RunTotals()
            self._totals.add_row(row)
            self._last_row = row
        if self._log is not None and (step := rows[-1].metrics.step) > self._log.last_step:
            # A kill must not leave an earlier command's summary beside these steps.
            if step == self._job.last_step or time.monotonic() >= self._summary_due_at:
                self._write_summary(status)
            self._log.append_rows([row for row in rows if row.metrics.step > self._log.last_step])
        self._display.show_rows([row for row in rows if row.metrics.step >= self._first_step])

    def _write_final_summary(self) -> None:
        status = self._status
        if self._directory is None or status is None or self._last_row is None:
            return
        if self._directory.is_moved():
            return
        has_new_steps = self._last_row.metrics.step >= self._first_step
        if not has_new_steps and self._directory.summary_path.exists() and status.is_final:
            return
        self._write_summary(status)

    def _write_summary(self, status: JobStatus) -> None:
        assert self._directory is not None
        self._summary_due_at = time.monotonic() + SUMMARY_INTERVAL_SECONDS
        summary = build_summary(self._totals, status.peak_memory_bytes, status.recovery_count)
        write_json(self._directory.summary_path, summary)


def _fetch_inherited_rows(client: Client, status: JobStatus) -> list[HistoryRow]:
    """Return the rows up to `status.start_step` of the sealed jobs that the job continues."""
    predecessors = {item.successor_job_id: item for item in client.list_jobs(limit=None)}
    rows: list[HistoryRow] = []
    while (predecessor := predecessors.get(status.job_id)) is not None:
        history = client.get_history(predecessor.job_id)
        rows = [row for row in history if row.metrics.step <= status.start_step] + rows
        status = predecessor
    return rows


def _is_backing_up(status: JobStatus) -> bool:
    return status.pending_backup_step is not None and status.backup_error is None


def _has_remaining_work(status: JobStatus) -> bool:
    return status.state == "finished" and (
        _is_backing_up(status) or status.is_awaiting_verification
    )


def _describe_checked_backups(status: JobStatus) -> str | None:
    """Describe the missing backups, unless a finished job's pending backup may still find them."""
    is_checking = status.state == "finished" and _is_backing_up(status)
    return None if is_checking else describe_missing_backups(status)


def describe_backup_error(status: JobStatus) -> str:
    """Return why the pending backup has not been written."""
    return f"the backup of step {status.pending_backup_step} failed: {status.backup_error}"


def check_backup(status: JobStatus) -> None:
    """Raise SoapstoneError if the last attempt to write a backup failed."""
    if status.backup_error is not None:
        raise SoapstoneError(describe_backup_error(status))


def check_finished(status: JobStatus) -> None:
    """Raise the error that ended the job, unless it has finished without suspect steps."""
    if status.state != "finished":
        reason = f": {status.reason}" if status.reason else ""
        error_type = InputError if status.is_input_error else SoapstoneError
        raise error_type(f"job {status.job_id} {status.state} after step {status.step}{reason}")
    if status.suspect_steps is not None:
        error = status.recomputation.error if status.recomputation else None
        failure = f" Verifying them failed: {error or 'no earlier step is stored'}."
        raise SoapstoneError(
            f"job {status.job_id} has finished, but {describe_quarantines(status)}."
            f"{'' if status.inherited_suspicion else failure} `export --step {status.step}` "
            "exports the unverified result"
        )
