"""The highest metadata revision that a controller has seen, kept outside the metadata."""

import os
import threading
import time
from contextlib import suppress
from pathlib import Path

from soapstone.controller.restore.evidence import RollbackCause
from soapstone.protocol.boot_id import read_boot_id

MAX_WRITE_NANOSECONDS = 10**9


class HighWaterMark:
    """Reveals restored metadata. The file `path` counts only for the controller named `owner`.

    `revision` is 0 while nothing is known. The file is overwritten before a revision is acted on,
    but is not fsynced: a power loss may lower it, which never causes a false report. `suspicion` is
    set if the file itself may have been rolled back. The revision belongs to the metadata's
    `epoch`. While `is_reset`, the file keeps its revision, so that a crash forgets no rollback.
    If it `is_upgraded`, the directory is that of a controller of version 1, which kept no revision.
    """

    def __init__(self, path: Path | None = None, owner: str = "") -> None:
        self.revision = 0
        self.epoch = 0
        self.is_rolled_back = False
        self.is_reset = False
        self.is_upgraded = False
        self.suspicion: RollbackCause | None = RollbackCause.NEW_DIRECTORY
        self._owner = owner
        self._boot_id = str(read_boot_id())
        self._lock = threading.Lock()
        self._descriptor = None if path is None else os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        if path is not None:
            with suppress(ValueError):
                self._load_file(path)

    def raise_revision(self, revision: int) -> None:
        """Record `revision` if it is the highest so far."""
        with self._lock:
            if revision <= self.revision:
                return
            self.revision = revision
            self._write_file()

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

    def close(self) -> None:
        """Close the file."""
        with self._lock:
            if self._descriptor is not None:
                os.close(self._descriptor)
            self._descriptor = None

    def _write_file(self) -> None:
        if self._descriptor is not None and not self.is_reset:
            line = f"{self.revision}/{self.epoch} {time.time_ns()} {self._boot_id} {self._owner}\n"
            with suppress(OSError):  # A failing disk must not stop a controller on etcd.
                os.pwrite(self._descriptor, line.encode(), 0)

    def _load_file(self, path: Path) -> None:
        """Restoring the file renews its change time. Restoring its whole disk needs a reboot."""
        line = path.read_bytes().partition(b"\n")[0].decode()
        position, written_ns, boot_id, owner = line.split(" ", 3)
        if owner != self._owner:
            return
        revision, _, epoch = position.partition("/")
        self.revision, self.epoch = int(revision), int(epoch or 0)
        if boot_id != self._boot_id:
            self.suspicion = RollbackCause.REBOOT
        elif path.stat().st_ctime_ns - int(written_ns) < MAX_WRITE_NANOSECONDS:
            self.suspicion = None
