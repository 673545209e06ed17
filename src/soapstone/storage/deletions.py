"""Deletes obsolete files without delaying other jobs, and repeats deletions that fail."""

import shutil
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from soapstone.storage.disk import Disk


class Deletions:
    """The files and job directories on `disk` that the catalog no longer lists."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._pending_paths: set[Path] = set()
        self._lock = threading.Lock()  # Held while a pending path is being deleted.

    def delete_paths(self, paths: Iterable[Path], timeout_seconds: float) -> None:
        """Delete `paths`. Those that fail or remain after `timeout_seconds` become pending."""
        deadline = time.monotonic() + timeout_seconds
        for path in paths:
            try:
                self._delete_path(path, deadline)
            except OSError:
                self._pending_paths.add(path)

    def delete_pending(self) -> None:
        """Try each pending path once."""
        for path in self._pending_paths.copy():
            with suppress(OSError):
                self._delete_pending_path(path)

    def release_directory(self, directory: Path) -> None:
        """Complete the deletions in `directory` before its name is reused, or raise OSError."""
        for path in self._pending_paths.copy():
            if path.is_relative_to(directory):
                self._delete_pending_path(path)

    def _delete_pending_path(self, path: Path) -> None:
        with self._lock:
            if path in self._pending_paths:
                self._delete_path(path, float("inf"))
                self._pending_paths.remove(path)

    def _delete_path(self, path: Path, deadline: float) -> None:
        with self._disk.track_call():
            is_directory = path.is_dir()
            files = [item for item in path.iterdir() if item.is_file()] if is_directory else [path]
        for file in files:
            if time.monotonic() >= deadline:
                raise TimeoutError
            with self._disk.track_call():
                file.unlink(missing_ok=True)
        if is_directory:
            with self._disk.track_call():
                shutil.rmtree(path)
