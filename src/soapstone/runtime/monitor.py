"""The one condition on which a worker's executor blocks, so that any failure wakes it."""

import threading
import time
from collections import Counter
from collections.abc import Callable
from queue import SimpleQueue

from soapstone.runtime.wait_log import WaitLog
from soapstone.spec.waits import WaitReason


class SuspendedError(Exception):
    """A later generation has begun, so what the worker waits for may never happen."""


class Monitor:
    """Guards the state that the executor shares with the I/O and gradient threads.

    `sent_bytes` counts the payloads that the worker has sent to its peers, by message type.
    `can_finish_step` is false once a peer is lost or the worker is suspended.
    """

    def __init__(self) -> None:
        self.lock = threading.Condition()
        self.progress_count = 0
        self.wait_seconds = 0.0
        self.waits = WaitLog()
        self.sent_bytes: Counter[str] = Counter()
        self.is_waiting = False
        self.can_finish_step = True
        self._is_suspended = False
        self._on_idle: Callable[[], None] | None = None
        self._error: BaseException | None = None

    @property
    def has_failed(self) -> bool:
        """Whether any thread has called `fail`."""
        return self._error is not None

    def notify(self) -> None:
        """Make the executor evaluate its predicate again."""
        with self.lock:
            self.progress_count += 1
            self.lock.notify()

    def fail(self, error: BaseException) -> None:
        """Make this and every later wait raise the first `error`."""
        self._error = self._error or error
        self.notify()

    def report_idleness(self, on_idle: Callable[[], None]) -> None:
        """Make the executor call `on_idle` once, when a wait outlasts its `idle_seconds`."""
        with self.lock:
            self.can_finish_step = False
            self._on_idle = on_idle
            self.notify()

    def suspend(self) -> None:
        """Make this and every later wait raise SuspendedError instead of blocking."""
        with self.lock:
            self.can_finish_step = False
            self._is_suspended = True
            self.notify()

    def wait_until(
        self,
        predicate: Callable[[], object],
        reason: WaitReason = WaitReason.OTHER,
        grace_seconds: float = 0.0,
        idle_seconds: float = 0.0,
    ) -> None:
        """Block the executor until `predicate` is true, and record a wait for `reason`.

        After `suspend`, raise SuspendedError if that takes longer than `grace_seconds`.
        """

        def has_ended() -> object:
            return self._error or predicate()

        with self.lock:
            is_met = has_ended()
            if not is_met:
                start_time = time.perf_counter()
                self.is_waiting = True
                with self.waits.record_wait(reason):
                    self._block_until(lambda: self._is_suspended or has_ended(), idle_seconds)
                    is_met = not self._is_suspended or self.lock.wait_for(has_ended, grace_seconds)
                self.wait_seconds += time.perf_counter() - start_time
                self.is_waiting = False
            if self._error is not None:
                raise self._error
            if not is_met:
                raise SuspendedError

    def _block_until(self, predicate: Callable[[], object], idle_seconds: float) -> None:
        while True:
            self.lock.wait_for(lambda: self._on_idle or predicate())
            if self._on_idle is None or self.lock.wait_for(predicate, idle_seconds):
                return
            on_idle = self._on_idle
            self._on_idle = None
            on_idle()


class BackgroundQueue:
    """A thread that runs callables in order and reports their exceptions to a monitor."""

    def __init__(self, name: str, monitor: Monitor) -> None:
        self._queue: SimpleQueue[Callable[[], None] | None] = SimpleQueue()
        self._monitor = monitor
        self._thread = threading.Thread(target=self._run, name=name, daemon=True)
        self._thread.start()

    def submit(self, work: Callable[[], None]) -> None:
        """Queue `work`."""
        self._queue.put(work)

    def close(self) -> None:
        """End the thread after the queued work."""
        self._queue.put(None)

    def join(self) -> None:
        """Return once the closed queue's thread has ended."""
        self._thread.join()

    def _run(self) -> None:
        try:
            while work := self._queue.get():
                work()
        except Exception as error:
            self._monitor.fail(error)
