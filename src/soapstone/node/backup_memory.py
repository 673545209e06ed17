"""The processes that write backups on a node, and whether they fit beside its worker.

A plan counts one writer of its own job, and the leaders of other jobs' pending backups. A follower
of another job has only the memory that the plan leaves, and otherwise returns its part.
"""

import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from soapstone.protocol.encoding import decompress_broadcast
from soapstone.protocol.messages import StartWorker
from soapstone.spec.plan import Plan
from soapstone.storage.errors import StoreError


class BackupWriters:
    """The running writers. `get_start` returns the start of the node's worker, if it has one."""

    def __init__(self) -> None:
        self.get_start: Callable[[], StartWorker | None] = lambda: None
        self.limit_bytes = math.inf
        self._writers: dict[int, tuple[str, int]] = {}
        self._planned: tuple[bytes, int] = b"", 0

    @contextmanager
    def track_writer(self, job_id: str, follower_bytes: int) -> Iterator[Callable[[int], None]]:
        """Yield a function that takes the writer's process id. A leader has no `follower_bytes`."""
        process_ids: list[int] = []

        def add_process(process_id: int) -> None:
            process_ids.append(process_id)
            self._writers[process_id] = job_id, follower_bytes

        try:
            yield add_process
        finally:
            for process_id in process_ids:
                self._writers.pop(process_id, None)

    def list_process_ids(self) -> dict[int, bool]:
        """Return for each writer's process id whether it is of the worker's job."""
        start = self.get_start()
        return {
            process_id: start is not None and job_id == start.job_id
            for process_id, (job_id, _) in self._writers.copy().items()
        }

    def check_follower(self, job_id: str) -> None:
        """Raise StoreError if a follower of `job_id` must leave its memory to the worker."""
        if (start := self.get_start()) is None or start.job_id == job_id:
            return
        plan, planned_bytes = self._planned
        if plan is not start.plan:
            planned_bytes = decompress_broadcast(start.plan, Plan).predicted.peak_memory_bytes
            self._planned = start.plan, planned_bytes
        writers = self._writers.copy().values()
        follower_bytes = sum(size for other_id, size in writers if other_id != start.job_id)
        if planned_bytes + follower_bytes > self.limit_bytes:
            raise StoreError(f"job {start.job_id} needs the node's memory")
