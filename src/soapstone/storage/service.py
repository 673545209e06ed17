"""A running chunk store: its server and its background threads, behind calls that never block."""

import errno
import logging
import queue
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from soapstone.protocol.messages import (
    CopyChunks,
    CopyFinished,
    DeleteJob,
    DiscardChunks,
    Fence,
    ReadInventories,
    Retain,
    WriteBackup,
)
from soapstone.protocol.ranges import build_ranges
from soapstone.spec.errors import SoapstoneError
from soapstone.storage import replies
from soapstone.storage.compaction import compact_logs
from soapstone.storage.discarding import discard_chunks
from soapstone.storage.errors import CopySpaceError, DiskError
from soapstone.storage.keepers import KeeperClient
from soapstone.storage.read_monitor import ReadMonitor
from soapstone.storage.replayer import ChildFactory, start_interpreter
from soapstone.storage.replies import Reply
from soapstone.storage.resting_chains import RestingChains
from soapstone.storage.server import StoreServer
from soapstone.storage.store import ChunkStore

logger = logging.getLogger(__name__)

HEALTH_INTERVAL_SECONDS = 1.0
COMPACTION_SECONDS = 10.0  # After a write has found the disk full, and for as long as it stays so.
SET_ASIDE_INTERVAL_SECONDS = 10.0
MAX_CONCURRENT_COPIES = 4
MAX_DELETION_SECONDS = 1.0  # For one request, because the commits of all jobs wait behind it.
SCRUB_BYTES_PER_SECOND = 32 << 20

TaskQueue = queue.SimpleQueue[Callable[[], None] | None]
OrderedRequest = Fence | Retain | DeleteJob
CopyFunction = Callable[[ChunkStore, CopyChunks, str, threading.Event], int]
"""Takes the store, the request, the cluster secret and an event that cancels it. Returns the bytes
that it added to the store."""


def start_daemon(name: str, target: Callable[[], object]) -> None:
    """Call `target` on a thread that cannot keep the process alive.

    Raises OSError if the system refuses the thread, which ends a session and not the node.
    """
    try:
        threading.Thread(target=target, name=name, daemon=True).start()
    except RuntimeError as error:
        raise OSError(errno.EAGAIN, f"cannot start the thread {name}: {error}") from error


@contextmanager
def log_errors(task_name: str) -> Iterator[None]:
    """Log any exception of the body, so that a permanent thread continues with its next task."""
    try:
        yield
    except Exception:
        logger.exception("the task %s failed", task_name)


def run_transfer(
    request: CopyChunks | WriteBackup, transfer: Callable[[], int | None]
) -> CopyFinished:
    """Call `transfer`, which returns the bytes that it received, and answer `request`."""
    failure = byte_count = stored_chunks = None
    try:
        byte_count = transfer()
    except CopySpaceError as error:
        failure = str(error)
        byte_count = error.byte_count
        stored_chunks = build_ranges(error.stored_chunks)
    except Exception as error:  # Each fsspec backend raises its own exceptions.
        failure = str(error) if isinstance(error, SoapstoneError) else repr(error)
        logger.warning("%s of job %s: %s", type(request).__name__, request.job_id, failure)
    return CopyFinished(
        job_id=request.job_id,
        generation=request.generation,
        copy_id=request.copy_id,
        error=failure,
        moved_bytes=byte_count or 0,
        stored_chunks=stored_chunks,
    )


def _run_tasks(tasks: TaskQueue) -> None:
    """Call `tasks` in order until None, which stays in the queue for its other threads."""
    for task in iter(tasks.get, None):
        with log_errors(task.__name__):
            task()
        del task  # It refers to its session.
    tasks.put(None)


class StoreService:
    """Runs the controller's requests on `store`, and checks its disk and chunks periodically.

    All threads are daemons, so a stuck disk cannot keep the process alive. Copies and deletions
    wait in queues, so their number does not raise that of the threads.
    """

    def __init__(self, store: ChunkStore, secret: str, scrub_interval_seconds: float) -> None:
        self.store = store
        self._secret, self._scrub_interval_seconds = secret, scrub_interval_seconds
        self._server: StoreServer | None = None
        self._requests: queue.SimpleQueue[tuple[OrderedRequest, Reply] | None]
        self._requests = queue.SimpleQueue()
        self._latest_retains: dict[str, Retain] = {}
        self._failed_retains: dict[str, Retain] = {}
        self._stuck_job_ids: set[str] = set()
        self._copies: TaskQueue = queue.SimpleQueue()
        self._discards: TaskQueue = queue.SimpleQueue()
        self._keepers = KeeperClient(secret, store.disk.timeout_seconds)
        self._are_copies_cancelled = threading.Event()
        self._is_closed = threading.Event()
        start_daemon("requests", self._apply_requests)
        for _ in range(MAX_CONCURRENT_COPIES):
            start_daemon("copy", partial(_run_tasks, self._copies))
        start_daemon("discard", partial(_run_tasks, self._discards))
        self._next_listing_time = 0.0
        start_daemon("scrub", self._scrub_chunks)
        check_reads = ReadMonitor(store).check_reads
        delete_pending = store.deletions.delete_pending
        for check in (self._check_health, check_reads, delete_pending, self._compact_logs):
            start_daemon(check.__name__, partial(self._repeat_check, check))

    def start_server(
        self, listener: socket.socket, start_replayer: ChildFactory = start_interpreter
    ) -> StoreServer:
        """Return a server of reads and writes on `listener`, which replaces an earlier one."""
        if self._server is not None:
            self._server.close()
        self._server = StoreServer(self.store, listener, self._secret, start_replayer)
        return self._server

    def set_controller_time(self, unix_time: float) -> None:
        """Pass the active controller's time to the server."""
        if self._server is not None:
            self._server.set_controller_time(unix_time)

    def set_grants(self, grant_ids: tuple[str, ...]) -> None:
        """Let the server accept only the read credentials of `grant_ids`."""
        if self._server is not None:
            self._server.grant_ids = frozenset(grant_ids)

    def submit_request(self, request: OrderedRequest, reply: Reply) -> None:
        """Queue `request` behind the earlier ones. `reply` is called on another thread."""
        if isinstance(request, Retain):
            self._latest_retains[request.job_id] = request
        if isinstance(request, Fence) and self.store.disk.is_stuck():
            self._start_unfenced_answer(request, reply)
        else:
            self._requests.put((request, reply))

    def start_copy(self, function: CopyFunction, request: CopyChunks, reply: Reply) -> None:
        """Queue `function` for `request`. `reply` gets the result on another thread."""
        run_copy = partial(function, self.store, request, self._secret, self._are_copies_cancelled)

        def answer_copy() -> None:
            replies.send_copy_result(self.store, request, run_transfer(request, run_copy), reply)

        self._copies.put(answer_copy)

    def start_discard(self, request: DiscardChunks, reply: Reply) -> None:
        """Like `start_copy`, for a deletion that may have to rewrite segments."""
        is_cancelled = self._are_copies_cancelled
        confirm_keepers = partial(self._keepers.confirm_copies, request.keepers, time.monotonic())

        def run_discard() -> None:
            result = discard_chunks(self.store, request, is_cancelled, confirm_keepers)
            replies.send_discard_result(self.store, result, reply)

        self._discards.put(run_discard)

    def start_inventory(self, request: ReadInventories, reply: Reply) -> None:
        """Answer `request` on a thread of its own, so that it delays no fence."""

        def read_inventories() -> None:
            inventories = [self.store.read_inventory(job_id) for job_id in request.job_ids]
            replies.send_inventories(self.store, inventories, reply)

        start_daemon("inventory", read_inventories)

    def cancel_copies(self) -> None:
        """Make the copies started so far fail at their next chunk."""
        self._are_copies_cancelled.set()
        self._are_copies_cancelled = threading.Event()

    def close(self) -> None:
        """Stop serving and unlock the directory, without waiting for the disk."""
        self._is_closed.set()
        self._requests.put(None)
        self._copies.put(None)
        self._discards.put(None)
        self.cancel_copies()
        if self._server is not None:
            self._server.close()
        self.store.close()

    def _start_unfenced_answer(self, fence: Fence, reply: Reply) -> None:
        """Answer as a read-only disk does, since reads may work. The controller repeats `fence`."""

        def answer_fence() -> None:
            try:
                replies.send_inventory(self.store, self.store.build_inventory(fence), reply)
            finally:
                self._stuck_job_ids.remove(fence.job_id)

        if fence.job_id not in self._stuck_job_ids:
            self._stuck_job_ids.add(fence.job_id)
            try:
                start_daemon("inventory", answer_fence)
            except OSError:
                self._stuck_job_ids.remove(fence.job_id)
                raise

    def _apply_retain(self, retain: Retain) -> None:
        is_latest = retain is self._latest_retains[retain.job_id]
        if is_latest and not self.store.apply_retain(retain, MAX_DELETION_SECONDS):
            self._failed_retains[retain.job_id] = retain

    def _check_health(self) -> None:
        self.store.check_health()
        if time.monotonic() >= self._next_listing_time:
            self.store.find_set_aside_paths()
            self._next_listing_time = time.monotonic() + SET_ASIDE_INTERVAL_SECONDS
        while self._failed_retains and self.store.disk.get_error() is None:
            self._requests.put((self._failed_retains.popitem()[1], lambda message: None))

    def _compact_logs(self) -> None:
        """Write snapshots only while the disk is full, but free the links they replace after it."""
        disk = self.store.disk
        for retain in list(self._latest_retains.values()):
            is_full = time.monotonic() < disk.filled_at + COMPACTION_SECONDS or disk.lacks_space()
            job = self.store.jobs.get(retain.job_id)
            is_due = job is not None and (is_full or job.is_compacting)
            if is_due and compact_logs(self.store, retain, writes_snapshots=is_full):
                self._requests.put((retain, lambda message: None))

    def _apply_requests(self) -> None:
        for request, reply in iter(self._requests.get, None):
            try:
                if isinstance(request, Fence):
                    replies.send_inventory(self.store, self.store.apply_fence(request), reply)
                elif isinstance(request, DeleteJob):
                    self.store.delete_job(request.job_id, MAX_DELETION_SECONDS)
                else:
                    self._apply_retain(request)
            except Exception:
                logger.exception("the store failed to apply %.1000r", request)
                if isinstance(request, Fence):  # The controller would wait for the answer.
                    with suppress(Exception):
                        inventory = self.store.build_inventory(request)
                        replies.send_inventory(self.store, inventory, reply)

    def _repeat_check(self, check: Callable[[], None]) -> None:
        while not self._is_closed.wait(HEALTH_INTERVAL_SECONDS):
            with log_errors(check.__name__):
                check()

    def _scrub_chunks(self) -> None:
        """Verify all chunks at a limited rate: at start-up, then after every interval."""
        resting_chains = RestingChains(self.store)
        while True:
            with log_errors("scrub"):
                self._verify_chunks()
            with log_errors("replay"):
                resting_chains.replay_chains(self._is_closed)
            self.store.release_buffers()  # Else the rare peak of concurrent use would stay.
            if self._is_closed.wait(self._scrub_interval_seconds):
                return

    def _verify_chunks(self) -> None:
        for job_id in self.store.list_job_ids():
            with log_errors("restore_indexes"), suppress(DiskError):
                self.store.reader.restore_indexes(job_id)
        for chunk in self.store.list_chunks():
            if self.store.contains_chunk(chunk):
                if self._is_closed.wait(chunk.entry.byte_count / SCRUB_BYTES_PER_SECOND):
                    return
                with log_errors("verify_chunk"):
                    self.store.reader.verify_chunk(chunk)
