"""Lets concurrent requests share one call, so that load does not grow with their number."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Hashable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Generic, TypeVar

from soapstone.spec.job import Job

T = TypeVar("T")

# Shorter than the API's response timeout.
RESULT_WAIT_SECONDS = 1.5
RESULT_RETENTION_SECONDS = 30.0
MAX_INLINE_FILE_COUNT = 500

_large_job_executor = ThreadPoolExecutor(1, "large-jobs")


class InProgressError(Exception):
    """A call is still running, within its own time limit. The client repeats its request."""


class CoalescedRead(Generic[T]):
    """Runs one `read_value` at a time. Each caller gets one that began after its own call."""

    def __init__(self, read_value: Callable[[], Awaitable[T]]) -> None:
        self._read_value = read_value
        self._lock = asyncio.Lock()
        self._next_read: asyncio.Task[T] | None = None

    async def read_value(self) -> T:
        """Return the result of the next read, or raise its exception."""
        if self._next_read is None:
            self._next_read = start_shared_task(self._run_next_read())
        return await asyncio.shield(self._next_read)

    async def _run_next_read(self) -> T:
        async with self._lock:
            self._next_read = None
            return await self._read_value()


class ResumableCalls(Generic[T]):
    """Calls that may outlast a request. A repeated request waits for the same call."""

    def __init__(self) -> None:
        self._tasks: dict[Hashable, asyncio.Task[T]] = {}

    async def await_result(
        self, key: Hashable, start_call: Callable[[], Coroutine[Any, Any, T]]
    ) -> T:
        """Return the result of the call for `key`, or raise InProgressError.

        A result is not reused once it has been returned.
        """
        if (task := self._tasks.get(key)) is None:
            task = start_shared_task(start_call())
            self._tasks[key] = task
            call_later = task.get_loop().call_later
            task.add_done_callback(
                lambda done: call_later(RESULT_RETENTION_SECONDS, self._remove_task, key, done)
            )
        await asyncio.wait([task], timeout=RESULT_WAIT_SECONDS)
        if not task.done():
            raise InProgressError("the controller is checking the job; repeat the request")
        self._remove_task(key, task)
        return task.result()

    def _remove_task(self, key: Hashable, task: asyncio.Task[T]) -> None:
        if self._tasks.get(key) is task:
            del self._tasks[key]


async def compute_for_job(job: Job, function: Callable[..., T], *arguments: object) -> T:
    """Return `function(*arguments)`, whose CPU time is in proportion to the files of `job`."""
    file_count = len(job.data.files) + (len(job.validation.files) if job.validation else 0)
    if file_count <= MAX_INLINE_FILE_COUNT:
        return function(*arguments)
    return await compute_in_thread(function, *arguments)


async def compute_in_thread(function: Callable[..., T], *arguments: object) -> T:
    """Return `function(*arguments)`. More than one thread would only take the GIL from the loop."""
    loop = asyncio.get_running_loop()
    return await loop.run_in_executor(_large_job_executor, function, *arguments)


def start_shared_task(coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """Start a task whose exception is not logged if all of its callers have timed out."""
    task = asyncio.create_task(coroutine)
    task.add_done_callback(lambda done: done.cancelled() or done.exception())
    return task
