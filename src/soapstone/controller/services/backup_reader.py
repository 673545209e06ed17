"""Reads the small files of backups in other processes, because a path can hang."""

import asyncio
import sys
from asyncio.subprocess import PIPE
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from typing import TypeVar

import msgspec

from soapstone.controller.services.root_checker import PATH_TIMEOUT_SECONDS
from soapstone.controller.shared_calls import ResumableCalls, start_shared_task
from soapstone.protocol.api import BackupDescription
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job

T = TypeVar("T")

COMMAND = (sys.executable, "-P", "-m", "soapstone.jobs.backup_process")
MAX_PROCESSES_PER_USER = 4
TIMEOUT_SECONDS = 3 * PATH_TIMEOUT_SECONDS


class ReadTimeoutError(InputError):
    """A read has not ended within `TIMEOUT_SECONDS`."""


class BackupReader:
    """A process counts against its user's limit until it has exited.

    The timeout of a read that waits for a slot starts again whenever one of its user's completes.
    """

    def __init__(self, roots: Sequence[str]) -> None:
        self.requests = ResumableCalls[BackupDescription]()
        self._roots = roots
        self._queued_timeouts = defaultdict[str, set[asyncio.Timeout]](set)
        self._slots = defaultdict[str, asyncio.Semaphore](
            lambda: asyncio.Semaphore(MAX_PROCESSES_PER_USER)
        )

    async def describe_backup(self, url: str, user: str) -> BackupDescription:
        """Return the backup at `url`, or raise InputError."""
        return await self._read_result(url, (), user, BackupDescription)

    async def list_steps(self, url: str, user: str) -> list[int]:
        """Return the steps that have a directory at a job's `url`, or raise InputError."""
        return await self._read_result(url, None, user, list[int])

    async def read_blocks(self, url: str, block_ids: Sequence[str], user: str) -> dict[str, bytes]:
        """Return, compressed, those of `block_ids` that the tokenizer at `url` contains."""
        return await self._read_result(url, block_ids, user, dict[str, bytes]) if block_ids else {}

    async def is_continuation(self, url: str, job: Job, user: str) -> bool:
        """Return whether `job` continues the order of the backup at `url`, or raise InputError."""
        return await self._read_result(url, job, user, bool)

    async def _read_result(
        self, url: str, query: Sequence[str] | Job | None, user: str, result_type: type[T]
    ) -> T:
        request = msgspec.json.encode((self._roots, url, query))
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS) as timeout:
                await self._acquire_slot(user, timeout)
                output = await self._run_process(request, self._slots[user])
        except TimeoutError:
            raise ReadTimeoutError(
                f"the controller could not read {url!r} within {TIMEOUT_SECONDS:g} s"
            ) from None
        for queued in self._queued_timeouts[user]:
            if not queued.expired():
                queued.reschedule(asyncio.get_running_loop().time() + TIMEOUT_SECONDS)
        if not output:
            raise InputError(f"the controller's process that read {url!r} has failed")
        result: T | str = msgspec.json.decode(output, type=result_type | str)
        if isinstance(result, str):
            raise InputError(result)
        return result

    async def _acquire_slot(self, user: str, timeout: asyncio.Timeout) -> None:
        self._queued_timeouts[user].add(timeout)
        try:
            await self._slots[user].acquire()
        finally:
            self._queued_timeouts[user].remove(timeout)

    async def _run_process(self, request: bytes, slots: asyncio.Semaphore) -> bytes:
        """Release the caller's slot of `slots` once the process has exited."""
        try:
            process = await asyncio.create_subprocess_exec(*COMMAND, stdin=PIPE, stdout=PIPE)
        except BaseException:
            slots.release()
            raise
        start_shared_task(process.wait()).add_done_callback(lambda _: slots.release())
        try:
            return (await process.communicate(request))[0]
        finally:
            with suppress(ProcessLookupError):
                process.kill()
