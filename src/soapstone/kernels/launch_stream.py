"""Runs launches in order while the caller's Python code overlaps the latest one.

The other pool threads would otherwise idle between two kernels (journal/step-time.md).
"""

from collections.abc import Callable

from soapstone.kernels.pool import Job, Launch


class LaunchStream:
    """One thread's launches. Each starts after the previous one has ended."""

    def __init__(self) -> None:
        self._job: Job | None = None
        self._callbacks: list[Callable[[], object]] = []
        self._has_true_result = False

    @property
    def has_callbacks(self) -> bool:
        """Whether callbacks wait for the next `start_launch` or `finish_launches`."""
        return bool(self._callbacks)

    def start_launch(self, launch: Launch) -> None:
        """Start `launch`. Its arrays are in use until a later call starts or finishes launches."""
        if type(launch) is not Job or launch.pool.thread_count == 1:
            self.finish_launches()
            self._has_true_result |= launch()
            return
        if self._job and self._job.pool is not launch.pool:
            self.finish_launches()
        launch.pool.start_job(launch)
        self._replace_job(launch)

    def add_callback(self, callback: Callable[[], object]) -> None:
        """Call `callback` on this thread, once the launches so far are known to have ended."""
        if self._job:
            self._callbacks.append(callback)
        else:
            callback()

    def finish_launches(self) -> None:
        """Return when all launches have ended and their callbacks have run."""
        if self._job:
            self._job.pool.finish_job()
            self._replace_job(None)

    def pop_result(self) -> bool:
        """Finish the launches, and return whether any returned True since the last call."""
        self.finish_launches()
        result, self._has_true_result = self._has_true_result, False
        return result

    def _replace_job(self, job: Job | None) -> None:
        ended, self._job = self._job, job
        callbacks, self._callbacks = self._callbacks, []
        for callback in callbacks:
            callback()
        if ended:
            self._has_true_result |= ended.get_result()
