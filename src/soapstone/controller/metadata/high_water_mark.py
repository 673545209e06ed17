"""The highest metadata revision that a controller has seen, kept outside the metadata."""

import os
import threading
from contextlib import suppress
from pathlib import Path


class HighWaterMark:
    """Reveals restored metadata. The file `path` counts only for the controller named `owner`.

    `revision` is 0 while nothing is known. The file is overwritten before a revision is acted on,
    but is not fsynced: a power loss may lower it, which never causes a false report.
    """

    def __init__(self, path: Path | None = None, owner: str = "") -> None:
        self.revision = 0
        self.is_rolled_back = False
        self._owner = owner
        self._lock = threading.Lock()
        self._descriptor = None if path is None else os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        if path is not None:
            revision, _, stored_owner = path.read_bytes().partition(b"\n")[0].partition(b" ")
            if revision.isdigit() and stored_owner == owner.encode():
                self.revision = int(revision)

    def raise_revision(self, revision: int) -> None:
        """Record `revision` if it is the highest so far."""
        with self._lock:
            if revision <= self.revision:
                return
            self.revision = revision
            if self._descriptor is not None:
                with suppress(OSError):  # A failing disk must not stop a controller on etcd.
                    os.pwrite(self._descriptor, f"{revision} {self._owner}\n".encode(), 0)

    def reset_revision(self) -> None:
        """Accept the restored metadata's revision from the next call on."""
        with self._lock:
            self.revision = 0
            self.is_rolled_back = False

    def close(self) -> None:
        """Close the file."""
        with self._lock:
            if self._descriptor is not None:
                os.close(self._descriptor)
            self._descriptor = None
