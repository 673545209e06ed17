"""Divides the parts of a backup among its leader and its followers (journal/parallel-backups.md).

A follower asks for one part after another, so a slow node writes fewer. The part of a follower that
fails or hangs goes to another writer. Only a failure of the leader fails the attempt.
"""

import logging
import threading
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import closing

from msgspec.structs import replace

from soapstone.graph.graph import Chunk
from soapstone.node.backup_messages import FollowerTask, PartLayout, PartRequest
from soapstone.node.backup_parts import BackupTask, PartWriter
from soapstone.node.backup_uploads import ProgressCallback
from soapstone.optimizer.state import sum_digests
from soapstone.protocol.checkpoint import Placement
from soapstone.protocol.messages import BackupFollower
from soapstone.protocol.ranges import iterate_chunks
from soapstone.spec.errors import SoapstoneError
from soapstone.storage.errors import StoreError
from soapstone.storage.messages import STORE_LABEL, FollowBackup
from soapstone.transport.connection import open_connection

logger = logging.getLogger(__name__)

# A follower is given up before its silence can fail the whole attempt.
FOLLOWER_TIMEOUT_FRACTION = 0.5
MAX_FOLLOWER_TIMEOUT_SECONDS = 3600.0


class PartQueue:
    """Assigns the parts with `chunks`, and collects their `digests` by index. It is thread-safe."""

    def __init__(self, chunks: Sequence[Sequence[Chunk]], placement: Placement) -> None:
        self.digests: dict[int, str] = {}
        holders = {n: shard.holders for shard in placement for n in iterate_chunks(shard.chunks)}
        self._sizes = [sum(chunk.region.element_count for chunk in part) for part in chunks]
        self._local_sizes: Counter[tuple[str, int]] = Counter()
        for index, part in enumerate(chunks):
            for chunk in part:
                for name in holders.get(chunk.number, ()):
                    self._local_sizes[name, index] += chunk.region.element_count
        self._unassigned = set(range(len(chunks)))
        self._is_closed = False
        self._condition = threading.Condition()

    def take_part(self, name: str) -> int | None:
        """Return the next part of node `name`, or None once all are written.

        It prefers parts that the node stores, and large ones, which would delay the end.
        """
        with self._condition:
            self._condition.wait_for(lambda: self._unassigned or self._is_closed)
            if self._is_closed:
                return None
            index = max(self._unassigned, key=lambda i: self._sizes[i] + self._local_sizes[name, i])
            self._unassigned.remove(index)
            return index

    def finish_part(self, index: int, digest: str) -> None:
        """Record that the destination has part `index`, whose chunks have `digest`."""
        with self._condition:
            self.digests[index] = digest
            if len(self.digests) == len(self._sizes):
                self.close()

    def return_part(self, index: int) -> None:
        """Let another writer take part `index`."""
        with self._condition:
            self._unassigned.add(index)
            self._condition.notify_all()

    def close(self) -> None:
        """Assign no further part."""
        with self._condition:
            self._is_closed = True
            self._condition.notify_all()


def write_parts(
    task: BackupTask,
    writer: PartWriter,
    content_name: str,
    write_part: Callable[[int], str],
    on_progress: ProgressCallback,
) -> str:
    """Return the state's digest, once the followers or `write_part` have written every part."""
    queue = PartQueue(writer.chunks, task.request.source.shards)
    memory_bytes = writer.estimate_memory_bytes()
    followers = [item for item in task.request.followers if item.free_memory_bytes >= memory_bytes]
    timeout_seconds = FOLLOWER_TIMEOUT_FRACTION * task.request.timeout_seconds
    request = replace(
        task.request,
        blocks={},
        followers=(),
        timeout_seconds=min(timeout_seconds, MAX_FOLLOWER_TIMEOUT_SECONDS),
    )
    layout = PartLayout(writer.max_file_elements, content_name)
    follower_task = FollowerTask(request, layout, memory_bytes)
    with closing(queue):
        for follower in followers[: len(writer.files) - 1]:
            arguments = (follower, follower_task, task.secret, queue, on_progress)
            threading.Thread(target=_serve_follower, args=arguments, daemon=True).start()
        while (index := queue.take_part(task.node_name)) is not None:
            queue.finish_part(index, write_part(index))
    return sum_digests(queue.digests.values())


def _serve_follower(
    follower: BackupFollower,
    task: FollowerTask,
    secret: str,
    queue: PartQueue,
    on_progress: ProgressCallback,
) -> None:
    timeout_seconds = task.request.timeout_seconds
    index = None
    try:
        connection = open_connection(follower.address, secret, STORE_LABEL, timeout_seconds)
        with closing(connection):
            connection.send(FollowBackup())
            connection.send(task)
            while True:
                report = connection.receive(int | str | PartRequest)
                if isinstance(report, str):
                    raise StoreError(report)
                if isinstance(report, int):
                    on_progress(0)
                    continue
                if index is not None:
                    queue.finish_part(index, report.digest)
                index = queue.take_part(follower.name)
                connection.send(index)
                if index is None:
                    return
    except (OSError, SoapstoneError) as error:
        logger.warning("%s is written without node %s: %s", task.request.url, follower.name, error)
    finally:
        if index is not None:
            queue.return_part(index)
