"""Runs a node's backups, so that a destination that hangs delays nothing but its own backups."""

import posixpath
import threading
import time
from concurrent.futures import Future, wait
from weakref import WeakValueDictionary

from msgspec.structs import asdict, replace

from soapstone.node.backup_destination import BackupReport
from soapstone.node.backup_memory import BackupWriters
from soapstone.node.backup_messages import FollowerTask
from soapstone.node.backups import (
    POLL_SECONDS,
    back_up_state,
    clean_destination,
    follow_leader,
    list_destination_records,
)
from soapstone.protocol.messages import CopyFinished, WriteBackup
from soapstone.storage.errors import StoreError
from soapstone.storage.replies import Reply
from soapstone.storage.service import run_transfer, start_daemon
from soapstone.storage.store import ChunkStore
from soapstone.transport.connection import Connection

MAX_BACKUPS_PER_DESTINATION = 4


class _Destination:
    """One `backup_url` of one user. Hung writers keep their slots, which bounds their number."""

    def __init__(self) -> None:
        self.slots = threading.Semaphore(MAX_BACKUPS_PER_DESTINATION)
        self.progressed_at = time.monotonic()


class BackupService:
    """Writes backups on daemon threads, and fails each that makes no progress for its timeout."""

    def __init__(self, store: ChunkStore, secret: str) -> None:
        self.writers = BackupWriters()
        self._store = store
        self._secret = secret
        self._destinations = WeakValueDictionary[tuple[str, str], _Destination]()
        self._destinations_lock = threading.Lock()
        self._attempts = WeakValueDictionary[str, _Attempt]()
        self._earlier_record_paths = list_destination_records(store.disk)

    def start_cleanup(self) -> None:
        """Remove, on another thread, what earlier runs of this node have left at destinations."""
        disk = self._store.disk

        def clean_destinations() -> None:
            for record_path in self._earlier_record_paths:
                clean_destination(record_path, disk.timeout_seconds)

        start_daemon("backup-cleanup", clean_destinations)

    def start_backup(self, request: WriteBackup, reply: Reply) -> None:
        """Start `request` in place of its job's earlier backup. Another thread calls `reply`.

        If an earlier session has requested the same backup, `request` waits for it instead.
        """
        earlier = self._attempts.get(request.job_id)
        if earlier and (earlier.is_requested.is_set() or earlier.running_url != request.url):
            earlier.cancel()
            earlier = None
        attempt = _Attempt(request, self._get_destination(request), earlier)
        self._attempts[request.job_id] = attempt
        start_daemon(
            "backup", lambda: attempt.write_backup(self._store, self._secret, self.writers)
        )
        start_daemon("backup-timeout", lambda: reply(attempt.wait_for_answer()))

    def follow_backup(self, leader: Connection) -> None:
        """Write parts for `leader`. No slot is awaited, since leaders could wait for each other."""
        task = leader.receive(FollowerTask)
        destination = self._get_destination(task.request)
        if not destination.slots.acquire(blocking=False):
            leader.send(f"it is writing {MAX_BACKUPS_PER_DESTINATION} other backups there")
            return
        try:
            follow_leader(self._store, task, self._secret, leader, self.writers)
        except (StoreError, OSError) as error:
            leader.send(str(error))
        finally:
            destination.slots.release()

    def detach_backups(self) -> None:
        """Let the backups outlast the session. An upload completes only if it is requested again.

        Another node may get the same request meanwhile, and only a path is published atomically.
        """
        for attempt in self._attempts.values():
            attempt.is_requested.clear()

    def list_running_urls(self) -> tuple[str, ...]:
        """Return the URLs of the backups that this node is leading."""
        return tuple(filter(None, (item.running_url for item in self._attempts.values())))

    def _get_destination(self, request: WriteBackup) -> _Destination:
        backup_url = posixpath.dirname(posixpath.dirname(request.url))
        with self._destinations_lock:
            return self._destinations.setdefault((request.user, backup_url), _Destination())


class _Attempt:
    """One request. Its thread waits for a child that a frozen file system may keep from ending.

    It begins once the `earlier` attempt has ended, and then normally finds the backup complete.
    """

    def __init__(
        self, request: WriteBackup, destination: _Destination, earlier: "_Attempt | None"
    ) -> None:
        self.is_cancelled = threading.Event()
        self.is_requested: threading.Event = earlier.is_requested if earlier else threading.Event()
        self.is_requested.set()
        self._earlier = earlier
        self._request = request
        self._destination = destination
        self._has_slot = False
        self._progressed_at = time.monotonic()
        self._result: Future[None] = Future()
        self._report = BackupReport()

    @property
    def running_url(self) -> str | None:
        """The URL of the request, until the attempt has ended or is cancelled."""
        return None if self._result.done() or self.is_cancelled.is_set() else self._request.url

    def cancel(self) -> None:
        """Make this attempt, and those that it waits for, fail at their next chunk."""
        self.is_cancelled.set()
        if (earlier := self._earlier) is not None:
            earlier.cancel()

    def write_backup(self, store: ChunkStore, secret: str, writers: BackupWriters) -> None:
        try:
            while self._earlier is not None and self._earlier.running_url is not None:
                wait([self._earlier._result], POLL_SECONDS)
                self._progressed_at = time.monotonic()  # That attempt has a timeout of its own.
            self._earlier = None
            while not self._destination.slots.acquire(timeout=POLL_SECONDS):
                self._check_cancelled()
            self._record_progress()
            self._has_slot = True
            try:
                self._check_cancelled()
                with writers.track_writer(self._request.job_id, 0) as on_start:
                    callbacks = self._record_progress, on_start, self.is_requested
                    self._report = back_up_state(
                        store, self._request, secret, self.is_cancelled, *callbacks
                    )
            finally:
                self._destination.slots.release()
        except Exception as error:
            self._result.set_exception(error)
        else:
            self._result.set_result(None)

    def wait_for_answer(self) -> CopyFinished:
        answer = run_transfer(self._request, self._wait_for_end)
        return replace(answer, **asdict(self._report))

    def _wait_for_end(self) -> None:
        """Raise the error of `write_backup`, or StoreError once it has timed out."""
        timeout_seconds = self._request.timeout_seconds
        while not wait([self._result], min(timeout_seconds, POLL_SECONDS)).done:
            others_progressed_at = 0.0 if self._has_slot else self._destination.progressed_at
            if time.monotonic() - max(self._progressed_at, others_progressed_at) > timeout_seconds:
                self.is_cancelled.set()
                raise StoreError(f"no progress for {timeout_seconds:g} s; the destination may hang")
        self._result.result()

    def _check_cancelled(self) -> None:
        if self.is_cancelled.is_set():
            raise StoreError(f"the backup to {self._request.url} was cancelled")

    def _record_progress(self) -> None:
        self._progressed_at = time.monotonic()
        self._destination.progressed_at = self._progressed_at
