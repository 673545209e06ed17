"""The highest metadata revision that a controller has seen, kept outside the metadata."""

import os
import threading
import time
from contextlib import suppress
from math import inf
from pathlib import Path

from soapstone.controller.restore.evidence import RollbackCause
from soapstone.protocol.boot_id import read_boot_id

MAX_WRITE_NANOSECONDS = 10**9


class HighWaterMark:
    """Reveals restored metadata. The file `path` counts only for the controller named `owner`.

    `revision` is 0 while nothing is known. The file is overwritten before a revision is acted on,
    but is not fsynced: a power loss may lower it, which never causes a false report. `suspicion` is
    set if the file may have been rolled back, or may have missed revisions for `max_gap_seconds`.
    The revision belongs to the metadata's `epoch`. So that a crash forgets no rollback, the file
    keeps its revision while `is_reset`, and the `suspicion` until `clear_suspicion`.
    """

    def __init__(self, path: Path | None = None, owner: str = "") -> None:
        self.revision = 0
        self.epoch = 0
        self.is_rolled_back = False
        self.is_reset = False
        self.suspicion: RollbackCause | None = RollbackCause.NEW_DIRECTORY
        self.max_gap_seconds = inf
        self._read_at = 0.0
        self._cluster_id = ""
        self._owner = owner
        self._boot_id = str(read_boot_id())
        self._lock = threading.Lock()
        self._descriptor = None if path is None else os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        if path is not None:
            with suppress(ValueError, KeyError):
                self._load_file(path)

    def raise_revision(self, revision: int) -> None:
        """Record `revision` if it is the highest so far."""
        with self._lock:
            if revision <= self.revision:
                return
            self.revision = revision
            self._write_file()

    def record_response(self, cluster_id: str) -> None:
        """Note a response of the etcd cluster `cluster_id`, which other controllers write to too.

        A snapshot that is restored with a new cluster token has another id.
        """
        with self._lock:
            now = time.time()
            if abs(now - self._read_at) > self.max_gap_seconds:
                self._raise_suspicion(RollbackCause.ABSENCE)
            if self._cluster_id not in ("", cluster_id):
                self._raise_suspicion(RollbackCause.NEW_CLUSTER)
            self._read_at, self._cluster_id = now, cluster_id

    def reset_revision(self) -> None:
        """Accept the restored metadata's revision from the next call on."""
        with self._lock:
            self.revision = 0
            self.is_rolled_back = False
            self.is_reset = True

    def accept_epoch(self, epoch: int) -> None:
        """Record that the metadata, and thus `revision`, is in `epoch`."""
        with self._lock:
            self.epoch = epoch
            self.is_reset = False
            self._write_file()

    def clear_suspicion(self) -> None:
        """Record that the metadata has the `suspicion`, or that another controller was active."""
        with self._lock:
            if self.suspicion is not None:
                self.suspicion = None
                self._write_file()

    def close(self) -> None:
        """Close the file."""
        with self._lock:
            if self._descriptor is not None:
                os.close(self._descriptor)
            self._descriptor = None

    def _raise_suspicion(self, cause: RollbackCause) -> None:
        if cause.exceeds(self.suspicion):
            self.suspicion = cause

    def _write_file(self) -> None:
        if self._descriptor is not None and not self.is_reset:
            cause = self.suspicion.name if self.suspicion else ""
            position = f"{self.revision}/{self.epoch}/{self._cluster_id}/{cause}"
            line = f"{position} {time.time_ns()} {self._boot_id} {self._owner}\n"
            with suppress(OSError):  # A failing disk must not stop a controller on etcd.
                os.pwrite(self._descriptor, line.encode(), 0)

    def _load_file(self, path: Path) -> None:
        """Restoring the file renews its change time. Restoring its whole disk needs a reboot."""
        line = path.read_bytes().partition(b"\n")[0].decode()
        position, written_ns, boot_id, owner = line.split(" ", 3)
        if owner != self._owner:
            return
        revision, epoch, self._cluster_id, cause = (*position.split("/"), "", "", "")[:4]
        self.revision, self.epoch = int(revision), int(epoch or 0)
        self._read_at = int(written_ns) / 1e9
        suspicion = RollbackCause[cause] if cause else None
        if boot_id != self._boot_id:
            self.suspicion = suspicion
            self._raise_suspicion(RollbackCause.REBOOT)
        elif path.stat().st_ctime_ns - int(written_ns) < MAX_WRITE_NANOSECONDS:
            self.suspicion = suspicion
