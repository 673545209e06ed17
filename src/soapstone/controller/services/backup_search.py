"""Finds the backup that a `rebuild` or a `verify` starts from, at every location of the job."""

import asyncio
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any

from soapstone.controller.backups.backup_schedule import get_backup_root, list_due_steps
from soapstone.controller.backups.written_backups import list_written_steps
from soapstone.controller.commands.recomputation_commands import apply_backup_search
from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.controller.job.backup_source import BackupQuery, BackupSearchResult, get_backup_key
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.services.backup_reader import BackupReader, ReadTimeoutError
from soapstone.controller.shared_calls import ResumableCalls
from soapstone.protocol.api import BackupDescription
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.record import JobRecord, WrittenBackups
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job

POLL_SECONDS = 0.2
RESULT_REUSE_SECONDS = 10.0
# Each read starts a process. After this many failures at one location, the search leaves it.
MAX_FAILED_READ_COUNT = 8
MAX_REPORTED_ERROR_COUNT = 3

JobWork = Callable[[], Coroutine[Any, Any, None]]


class BackupSearch:
    """Searches for commands, and for the recomputations whose `BackupSearchSchedule` asks for it.

    `read_history` takes a job id, the step before the first row and a row count, and may block.
    """

    def __init__(
        self, reader: BackupReader, read_history: Callable[[str, int, int], list[HistoryRow]]
    ) -> None:
        self._reader = reader
        self._read_history = read_history
        self._calls = ResumableCalls[BackupSearchResult]()
        self._results: dict[tuple[str, range], BackupSearchResult] = {}

    async def await_backup(self, machine: JobMachine, steps: range) -> BackupSearchResult:
        """Return the newest usable backup of `steps`, or raise InProgressError.

        The result is reused for a while. The client repeats its request whenever another command
        of the job has applied first, and a new search each time would always come too late.
        """
        key = (machine.record.job_id, steps)
        if (result := self._results.get(key)) is not None:
            return result
        search = partial(self.find_backup, machine.record, machine.settings, BackupQuery(steps))
        result = self._results[key] = await self._calls.await_result(key, search)
        asyncio.get_running_loop().call_later(RESULT_REUSE_SECONDS, self._results.pop, key, None)
        return result

    async def search_forever(
        self, coordinator: Coordinator, start_task: Callable[[str, JobWork], asyncio.Task[None]]
    ) -> None:
        """Run the due searches, one at a time for each job."""
        tasks: dict[str, asyncio.Task[None]] = {}
        while True:
            await asyncio.sleep(POLL_SECONDS)
            tasks = {job_id: task for job_id, task in tasks.items() if not task.done()}
            for job_id, machine in coordinator.jobs.items():
                if machine.record.is_recomputing and job_id not in tasks:
                    tasks[job_id] = start_task(job_id, partial(self._run_due_search, machine))

    async def find_backup(
        self, record: JobRecord, job: Job, query: BackupQuery
    ) -> BackupSearchResult:
        """Return the newest backup of `query` that is readable and has the history's digest."""
        locations = list(record.written_backups) if query.steps else []
        root = get_backup_root(job)
        if query.steps and root is not None and all(item.root != root for item in locations):
            locations.append(WrittenBackups(root))
        best = None
        errors: dict[int, str] = {}
        for location in reversed(locations):
            steps = range(best.step + 1, query.steps.stop) if best else query.steps
            narrowed = query._replace(steps=steps)
            best = await self._search_location(record, job, location, narrowed, errors) or best
        later_steps = sorted(step for step in errors if best is None or step > best.step)
        error = "; ".join(errors[step] for step in later_steps[::-1][:MAX_REPORTED_ERROR_COUNT])
        return BackupSearchResult(best, error or None)

    async def _run_due_search(self, machine: JobMachine) -> None:
        schedule = machine.recomputer.backup_schedule
        if (query := machine.sources.find_backup_query()) is None:
            return
        backup = machine.recomputer.get_backup()
        result = await self.find_backup(machine.record, machine.settings, query)
        is_same = machine.record.is_recomputing and schedule is machine.recomputer.backup_schedule
        if is_same and backup == machine.recomputer.get_backup():  # Else a load has failed since.
            apply_backup_search(machine, result)
            machine.writer.flush()

    async def _search_location(
        self,
        record: JobRecord,
        job: Job,
        location: WrittenBackups,
        query: BackupQuery,
        errors: dict[int, str],
    ) -> BackupDescription | None:
        """Return the newest usable backup at `location`. Add to `errors` why later ones are not."""
        if not query.steps:
            return None
        url = f"{location.root}/{record.job_id}"
        steps = {s for s in list_written_steps(location, query.steps[-1]) if s in query.steps}
        try:
            listed_steps = set(await self._reader.list_steps(url, record.user))
            for step in steps - listed_steps:
                errors.setdefault(step, f"the backup {url}/step-{step} is gone")
            steps = {step for step in listed_steps if step in query.steps}
        except InputError as error:  # The documented permissions of a bucket allow no listing.
            if isinstance(error, ReadTimeoutError) or not location.ranges:
                step = max(steps, default=query.steps[0])
                errors.setdefault(step, f"the backups in {url} are unreadable: {error}")
            if isinstance(error, ReadTimeoutError):
                return None
            # An earlier release, or a lost history, has written backups without listing them.
            steps.update(list_due_steps(record, job, query.steps, MAX_FAILED_READ_COUNT // 2))
        for step in sorted(steps, reverse=True)[:MAX_FAILED_READ_COUNT]:
            try:
                return await self._read_backup(record, f"{url}/step-{step}", step, query)
            except InputError as error:
                errors[step] = f"the backup {url}/step-{step} is not usable: {error}"
                if isinstance(error, ReadTimeoutError):
                    break
        return None

    async def _read_backup(
        self, record: JobRecord, url: str, step: int, query: BackupQuery
    ) -> BackupDescription:
        """Return the backup of `step` at `url`, or raise InputError.

        From a backup with another digest, the workers would declare the next committed step wrong.
        """
        backup = await self._reader.describe_backup(url, record.user)
        if (error := query.load_errors.get(get_backup_key(backup.state))) is not None:
            raise InputError(error)
        rows = await asyncio.to_thread(self._read_history, record.job_id, step - 1, 1)
        if backup.step != step or not (rows and _matches_row(backup, rows[0])):
            raise InputError(f"its digest {backup.state.digest} is not in the job's history")
        return backup


def _matches_row(backup: BackupDescription, row: HistoryRow) -> bool:
    state, metrics = backup.state, row.metrics
    return (backup.step, state.digest, state.gradient_exponent, state.optimizer_scalars) == (
        metrics.step,
        row.digest,
        metrics.next_gradient_exponent,
        metrics.optimizer_scalars,
    )
