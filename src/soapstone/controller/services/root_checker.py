"""Checks jobs' files against `data_roots` in other processes, which a timeout can kill."""

import asyncio
import sys
from asyncio.subprocess import PIPE, Process
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress

import msgspec

from soapstone.controller.metadata.layout import DeposedError
from soapstone.controller.shared_calls import compute_for_job, start_shared_task
from soapstone.data import roots_process
from soapstone.data.roots import describe_refusal, iterate_job_urls
from soapstone.spec.errors import InputError, SoapstoneError
from soapstone.spec.job import Job

COMMAND = (sys.executable, "-P", "-m", roots_process.__name__)
PATH_TIMEOUT_SECONDS = 20.0
MAX_PROCESSES_PER_USER = 48
MAX_IDLE_PROCESSES = 2


class RootChecker:
    """Gives each check a process of its own, so a path that hangs delays no other check.

    A process counts against its user's limit until it has exited, which a file system can prevent
    even after SIGKILL.
    """

    def __init__(self, roots: Sequence[str], command: Sequence[str] = COMMAND) -> None:
        self._roots = roots
        self._command = command
        self._idle: list[Process] = []
        self._busy: set[Process] = set()
        self._exits: set[asyncio.Task[int]] = set()
        self._slots = defaultdict[str, asyncio.Semaphore](
            lambda: asyncio.Semaphore(MAX_PROCESSES_PER_USER)
        )

    async def check_job(self, job: Job, user: str) -> None:
        """Raise InputError unless everything that nodes read or write for `job` is under a root."""
        keys_by_url = await compute_for_job(job, _find_keys_by_url, job)
        if not keys_by_url:
            return
        slots = self._slots[user]
        try:
            await asyncio.wait_for(slots.acquire(), 3 * PATH_TIMEOUT_SECONDS)
        except TimeoutError:
            raise InputError(
                f"the files of {MAX_PROCESSES_PER_USER} earlier requests of user {user} are still "
                "being checked; a file system of the controller may be hung"
            ) from None
        process = None
        try:
            process = await self._take_process()
            outside_url = await self._find_outside_url(process, keys_by_url)
        except BaseException:
            self._discard_process(process, slots)
            raise
        if process in self._busy and len(self._idle) < MAX_IDLE_PROCESSES:
            self._busy.remove(process)
            self._idle.append(process)
            slots.release()
        else:
            self._discard_process(process, slots)
        if outside_url is not None:
            refusal = describe_refusal(outside_url, self._roots)
            raise InputError(f"{keys_by_url[outside_url]}: {refusal}")

    async def close(self) -> None:
        """Kill all processes, and wait briefly for them to exit."""
        for process in [*self._idle, *self._busy]:
            self._discard_process(process, asyncio.Semaphore())
        self._idle.clear()
        if self._exits:
            await asyncio.wait(self._exits, timeout=1.0)

    async def _take_process(self) -> Process:
        self._idle = [process for process in self._idle if process.returncode is None]
        if self._idle:
            process = self._idle.pop()
        else:
            process = await asyncio.create_subprocess_exec(
                "nice", *self._command, stdin=PIPE, stdout=PIPE, process_group=0
            )
        self._busy.add(process)
        return process

    async def _find_outside_url(self, process: Process, keys_by_url: dict[str, str]) -> str | None:
        assert process.stdin is not None and process.stdout is not None
        urls = list(keys_by_url)
        process.stdin.write(msgspec.json.encode((self._roots, urls)) + b"\n")
        index = 0
        while index < len(urls):
            try:
                async with asyncio.timeout(PATH_TIMEOUT_SECONDS):
                    answers = await process.stdout.read(len(urls))
            except TimeoutError:
                raise InputError(
                    f"{keys_by_url[urls[index]]}: the controller could not resolve {urls[index]!r} "
                    f"within {PATH_TIMEOUT_SECONDS:g} s; its file system, or that of a data root, "
                    "does not respond"
                ) from None
            if process not in self._busy:
                raise DeposedError("the term ended while the job's files were being checked")
            if not answers:
                raise SoapstoneError("the process that checks data_roots has exited")
            index += answers.count(roots_process.INSIDE)
            if answers.endswith(roots_process.OUTSIDE):
                return urls[index]
        return None

    def _discard_process(self, process: Process | None, slots: asyncio.Semaphore) -> None:
        """Kill `process`, and release one of `slots` once it has exited."""
        if process is None:
            slots.release()
            return
        self._busy.discard(process)
        with suppress(ProcessLookupError):
            process.kill()
        task = start_shared_task(process.wait())
        self._exits.add(task)
        task.add_done_callback(self._exits.remove)
        task.add_done_callback(lambda _: slots.release())


def _find_keys_by_url(job: Job) -> dict[str, str]:
    return {url: key for key, url in iterate_job_urls(job)}
