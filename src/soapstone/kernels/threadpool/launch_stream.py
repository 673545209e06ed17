"""Runs launches in order while the caller's Python code runs ahead of them.

The other pool threads would otherwise idle between two kernels (journal/preemption.md).
"""

from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from soapstone.kernels.threadpool.pool import Launch, PoolJob, record_launches


class LaunchStream:
    """One thread's launches. Each starts after the previous one has ended."""

    def __init__(self) -> None:
        self._jobs: deque[tuple[PoolJob, list[Callable[[], object]]]] = deque()
        self._result = 0

    def start_launch(self, launch: Launch) -> None:
        """Start `launch`. Its arrays are in use until `finish_launches`, or a callback after it."""
        if type(launch) is not PoolJob or launch.pool.thread_count == 1:
            self.finish_launches()
            self._result |= launch()
            return
        if self._jobs and self._jobs[-1][0].pool is not launch.pool:
            self.finish_launches()
        launch.pool.start_job(launch)
        self._jobs.append((launch, []))
        self._remove_ended_jobs()

    @contextmanager
    def capture_launches(self) -> Iterator[None]:
        """Start the body's kernel calls on this stream, instead of waiting for each."""
        with record_launches() as launches:
            yield
        for launch in launches:
            self.start_launch(launch)

    def add_callback(self, callback: Callable[[], object]) -> None:
        """Call `callback` on this thread, once the launches so far are known to have ended."""
        if self._jobs:
            self._jobs[-1][1].append(callback)
        else:
            callback()

    def finish_launches(self) -> None:
        """Return when all launches have ended and their callbacks have run."""
        while self._jobs:
            job = next((job for job, callbacks in self._jobs if callbacks), self._jobs[-1][0])
            job.pool.finish_job(job)
            self._remove_ended_jobs()

    def pop_result(self) -> int:
        """Finish the launches, and return the bitwise OR of their results since the last call."""
        self.finish_launches()
        result = self._result
        self._result = 0
        return result

    def _remove_ended_jobs(self) -> None:
        while self._jobs and self._jobs[0][0].status is not None:
            job, callbacks = self._jobs.popleft()
            for callback in callbacks:
                callback()
            self._result |= job.get_result()
