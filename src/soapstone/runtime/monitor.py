"""The one condition on which a worker's executor blocks, so that any failure wakes it."""

import threading
import time
from collections import Counter
from collections.abc import Callable
from queue import SimpleQueue

from soapstone.runtime.wait_log import WaitLog
from soapstone.spec.waits import WaitReason


class Monitor:
    """Guards the state that the executor shares with the I/O and gradient threads.

    `sent_bytes` counts the payloads that the worker has sent to its peers, by message type.
    """

    def __init__(self) -> None:
        self.lock = threading.Condition()
        self.progress_count = 0
        self.wait_seconds = 0.0
        self.waits = WaitLog()
        self.sent_bytes: Counter[str] = Counter()
        self.is_waiting = False
        self._error: BaseException | None = None

    def notify(self) -> None:
        """Make the executor evaluate its predicate again."""
        with self.lock:
            self.progress_count += 1
            self.lock.notify()

    def fail(self, error: BaseException) -> None:
        """Make this and every later wait raise the first `error`."""
        self._error = self._error or error
        self.notify()

    def wait_until(
        self, predicate: Callable[[], object], reason: WaitReason = WaitReason.OTHER
    ) -> None:
        """Block the executor until `predicate` is true, and record a wait for `reason`."""
        with self.lock:
            if self._error is None and not predicate():
                start_time, self.is_waiting = time.perf_counter(), True
                with self.waits.record_wait(reason):
                    self.lock.wait_for(lambda: self._error or predicate())
                self.wait_seconds += time.perf_counter() - start_time
                self.is_waiting = False
            if self._error is not None:
                raise self._error


class BackgroundQueue:
    """A thread that runs callables in order and reports their exceptions to a monitor."""

    def __init__(self, name: str, monitor: Monitor) -> None:
        self._queue: SimpleQueue[Callable[[], None] | None] = SimpleQueue()
        self._monitor = monitor
        threading.Thread(target=self._run, name=name, daemon=True).start()

    def submit(self, work: Callable[[], None]) -> None:
        """Queue `work`."""
        self._queue.put(work)

    def close(self) -> None:
        """End the thread after the queued work."""
        self._queue.put(None)

    def _run(self) -> None:
        try:
            while work := self._queue.get():
                work()
        except Exception as error:
            self._monitor.fail(error)
