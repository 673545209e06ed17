"""A node's directory, which may be deleted or unmounted while the node runs."""

import errno
import os
import threading
from collections.abc import Callable, Hashable
from contextlib import ExitStack, suppress
from pathlib import Path

from soapstone.spec.errors import InputError
from soapstone.storage.errors import DiskError
from soapstone.storage.identity import choose_identity, lock_directory, read_identity, save_identity

FIRST_REPLICA_VERSION = 4
"""Directories of earlier storage versions have `legacy_files` instead of a witness's replica."""


class NodeDirectory:
    """Locks `path`. `identity` gets a new `disk_id` whenever the directory is created again.

    If it `may_be_foreign`, none of its files may change until `claim_ownership`. The same holds
    if it `is_legacy`, that is older than `FIRST_REPLICA_VERSION`: its release may still need it.
    """

    def __init__(self, path: Path, name: str | None, may_be_foreign: bool = False) -> None:
        self.path = path
        self._open_files = ExitStack()
        self._restore_lock = threading.Lock()
        self._is_closed = self._was_lock_missing = self._is_identity_deferred = False
        self.may_be_foreign = may_be_foreign
        self._deferred_changes: dict[Hashable, Callable[[], object]] = {}
        self._deferral_lock = threading.Lock()
        self._open_directory(name)

    def close(self) -> None:
        """Unlock the directory."""
        self._is_closed = True
        self._open_files.close()

    def claim_ownership(self) -> None:
        """Allow changes, and write the identity, because the cluster has accepted the directory."""
        with self._deferral_lock:
            self.may_be_foreign = False
        self.save_deferred_identity()

    def save_deferred_identity(self) -> None:
        """Write `identity` if that is due. Its version makes older releases refuse `path`."""
        if self._is_identity_deferred and not self.may_be_foreign:
            with self._restore_lock, suppress(OSError):
                self._is_identity_deferred = not save_identity(self.path, self.identity)

    def submit_change(self, key: Hashable, change: Callable[[], object]) -> None:
        """Call `change`, or while `may_be_foreign`, defer it in place of any other of `key`."""
        with self._deferral_lock:
            if self.may_be_foreign:
                self._deferred_changes[key] = change
                return
        change()

    def apply_deferred_changes(self) -> None:
        """Call `claim_ownership` and then the deferred changes, which may take long."""
        self.claim_ownership()
        with self._deferral_lock:
            changes, self._deferred_changes = self._deferred_changes, {}
        for change in changes.values():
            with suppress(DiskError):
                change()

    def check_lock(self) -> None:
        """Call `restore_lock` if the previous call found no lock either. Else raise OSError.

        A new file would make a recursive deletion that is still running fail.
        """
        was_missing, self._was_lock_missing = self._was_lock_missing, not self._has_lock()
        if self._was_lock_missing and not was_missing:
            raise FileNotFoundError(errno.ENOENT, "its lock file has been deleted")
        self.restore_lock()

    def restore_lock(self) -> None:
        """Create the directory, its lock and its identity if they are gone, or raise OSError."""
        with self._restore_lock:
            if self._is_closed or self._has_lock():
                return
            try:
                stored = read_identity(self.path)
                ancestor = next(path for path in (self.path, *self.path.parents) if path.exists())
                if stored is None and ancestor.stat().st_dev != self._lock_status.st_dev:
                    raise InputError("its file system is no longer mounted")
                if stored is not None and stored.disk_id != self.identity.disk_id:
                    raise InputError("it has been replaced by another node's directory")
                self._open_directory(self.identity.name)
            except InputError as error:
                raise OSError(errno.ENODEV, str(error)) from error

    def _open_directory(self, name: str | None) -> None:
        with ExitStack() as stack:
            lock_file = stack.enter_context(lock_directory(self.path))
            stored = read_identity(self.path)
            identity = choose_identity(stored, name)
            self.is_legacy = stored is not None and stored.storage_version < FIRST_REPLICA_VERSION
            self.may_be_foreign |= self.is_legacy
            is_deferred = self.may_be_foreign
            if identity != stored and not is_deferred:
                is_deferred = not save_identity(self.path, identity)
            self._lock_status = os.fstat(lock_file.fileno())
            self._open_files.close()
            self._open_files = stack.pop_all()
        self.identity, self._is_identity_deferred = identity, is_deferred and identity != stored

    def _has_lock(self) -> bool:
        with suppress(FileNotFoundError):
            return os.path.samestat(self._lock_status, (self.path / "lock").stat())
        return False
