"""The disk space that plans may use on a node."""

import threading
from contextlib import suppress

import msgspec

from soapstone.atomic_files import write_json
from soapstone.node.options import NodeOptions
from soapstone.storage.service import start_daemon
from soapstone.storage.store import ChunkStore

_MIN_GROWTH_RATIO = 1.05
_NEARLY_FULL_FRACTION = 0.1
_FILE_NAME = "capacity.json"


class _StoredCapacity(msgspec.Struct, frozen=True):
    """The store could once use `available_bytes` of a file system of `total_bytes`."""

    total_bytes: int
    available_bytes: int


class DiskCapacity:
    """A fraction of the free space plus the size of `store`, which rises when others free space.

    It never falls, because a disk that is full for a while must pause jobs and not fail them.
    For the same reason, a node that starts on a nearly full disk keeps its previous capacity.
    """

    def __init__(self, store: ChunkStore, options: NodeOptions) -> None:
        self._store = store
        self._path = store.disk.directory / _FILE_NAME
        self._write_lock = threading.Lock()
        self._fraction = options.disk_fraction or (0.0 if options.disk_bytes else 1.0)
        self._least_free_bytes = store.disk.free_bytes
        self._is_recorded = self._fraction > 0 and not options.store_only
        measured_bytes = options.disk_bytes or self._compute_bytes()
        self._set_bytes(max(measured_bytes, int(self._fraction * self._read_earlier_bytes())))

    def measure_bytes(self) -> int:
        """Return the capacity, without a system call. It changes in steps of at least 5%."""
        free_bytes = self._store.disk.free_bytes
        self._least_free_bytes = min(self._least_free_bytes, free_bytes)
        if free_bytes > _MIN_GROWTH_RATIO * self._least_free_bytes:
            self._least_free_bytes = free_bytes
            if (byte_count := self._compute_bytes()) > _MIN_GROWTH_RATIO * self._capacity_bytes:
                self._set_bytes(byte_count)
        return self._capacity_bytes

    def _compute_bytes(self) -> int:
        stored_bytes = self._store.count_valid_bytes()
        return int(self._fraction * (self._store.disk.free_bytes + stored_bytes))

    def _read_earlier_bytes(self) -> int:
        """Return the recorded bytes if the same file system is nearly full or not yet cleaned."""
        disk = self._store.disk
        is_nearly_full = disk.free_bytes < _NEARLY_FULL_FRACTION * disk.total_bytes
        if is_nearly_full or disk.abandoned_paths:
            with suppress(OSError, ValueError):
                stored = msgspec.json.decode(self._path.read_bytes(), type=_StoredCapacity)
                if stored.total_bytes == disk.total_bytes:
                    return stored.available_bytes
        return 0

    def _set_bytes(self, byte_count: int) -> None:
        self._capacity_bytes = byte_count
        if self._is_recorded:
            self._store.directory.submit_change(
                self, lambda: start_daemon("capacity", self._write_file)
            )

    def _write_file(self) -> None:
        with self._write_lock, suppress(OSError):
            available_bytes = int(self._capacity_bytes / self._fraction)
            write_json(
                self._path, _StoredCapacity(self._store.disk.total_bytes, available_bytes), 0o600
            )
