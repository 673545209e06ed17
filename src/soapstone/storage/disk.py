"""Direct I/O, its aligned buffers, and the health of the disk."""

import ctypes
import errno
import fcntl
import math
import mmap
import os
import shutil
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from soapstone.atomic_files import write_atomically
from soapstone.spec.store_buffers import LARGE_BUFFER_BYTES
from soapstone.storage.errors import DiskError

BLOCK_BYTES = 4096
BUFFER_BYTES = LARGE_BUFFER_BYTES
# A segment that did not fit withholds the disk from all jobs, so what it requires is bounded.
MAX_REQUIRED_FRACTION = 0.5
REQUIRED_SPACE_SECONDS = 600.0
_PUNCH_HOLE_MODE = 3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE


def round_up_to_block(byte_count: int) -> int:
    """Return the least multiple of `BLOCK_BYTES` that is at least `byte_count`."""
    return -(-byte_count // BLOCK_BYTES) * BLOCK_BYTES


def open_direct(path: Path, flags: int) -> int:
    """Return a descriptor that bypasses the page cache, where the file system can."""
    descriptor = os.open(path, flags, 0o600)
    with suppress(OSError):  # tmpfs before Linux 6.6 and some FUSE file systems refuse the flag.
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
    return descriptor


def write_all(descriptor: int, data: bytes | memoryview, offset: int) -> None:
    """Write all of `data` at `offset`."""
    written_bytes = 0
    while written_bytes < len(data):
        written_bytes += os.pwrite(descriptor, data[written_bytes:], offset + written_bytes)


def punch_hole(path: Path, offset: int, byte_count: int) -> None:
    """Free the whole blocks within a range of `path`, or raise OSError. They read as zeros."""
    start = round_up_to_block(offset)
    hole_bytes = (offset + byte_count - start) // BLOCK_BYTES * BLOCK_BYTES
    if hole_bytes <= 0:
        return
    fallocate = ctypes.CDLL(None, use_errno=True).fallocate
    with path.open("r+b") as file:
        extent = ctypes.c_int64(start), ctypes.c_int64(hole_bytes)
        if fallocate(file.fileno(), _PUNCH_HOLE_MODE, *extent) != 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(path))


def can_punch_holes(path: Path) -> bool:
    """Return whether `punch_hole` works on `path`. It tries that beyond the end of the file."""
    try:
        punch_hole(path, round_up_to_block(path.stat().st_size) + BUFFER_BYTES, BLOCK_BYTES)
    except OSError:
        return False
    return True


def allocate_buffer(byte_count: int) -> memoryview:
    """Return `byte_count` bytes of page-aligned memory."""
    mapping = mmap.mmap(-1, byte_count, flags=mmap.MAP_PRIVATE)
    with suppress(OSError):  # Linux may be built without transparent huge pages.
        mapping.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(mapping)


class Disk:
    """The disk of `directory`. Every system call on it runs inside `track_call`.

    `read_error` is set for as long as the disk cannot read back what it writes. A write last
    failed for lack of space at the monotonic time `filled_at`. `abandoned_paths` are the temporary
    files of earlier processes. Each of `copy_reservations` returns the bytes that a running copy
    has accepted and not yet written, and `reservation_lock` guards them.
    """

    def __init__(self, directory: Path, timeout_seconds: float) -> None:
        self.directory = directory
        self.timeout_seconds = timeout_seconds
        self._temporary_directory = directory / "temporary"
        self.abandoned_paths: list[Path] = []
        with suppress(OSError):
            self.abandoned_paths = list(self._temporary_directory.iterdir())
        self.total_bytes, _, self.free_bytes = shutil.disk_usage(directory)
        self.device_number = directory.stat().st_dev
        self.transferred_bytes = 0
        self.filled_at = -math.inf
        self.read_error: str | None = None
        self.copy_reservations: set[Callable[[], int]] = set()
        self.reservation_lock = threading.Lock()
        self._error: str | None = None
        self._required_bytes, self._required_until = 0, 0.0
        self._start_times: dict[object, float] = {}

    def get_error(self) -> str | None:
        """Return why the disk is full, failing or stuck, or None. This never blocks."""
        if self.is_stuck():
            return f"a system call on {self.directory} has taken over {self.timeout_seconds:g} s"
        return self._error or self.read_error

    def lacks_space(self) -> bool:
        """Return whether a segment that failed would still not fit."""
        return self.free_bytes < self._required_bytes

    def is_stuck(self) -> bool:
        """Return whether a running system call has exceeded `timeout_seconds`."""
        now = time.monotonic()
        return now - min(self._start_times.copy().values(), default=now) > self.timeout_seconds

    @contextmanager
    def track_call(self) -> Iterator[None]:
        """Count the disk as stuck if the body takes longer than `timeout_seconds`."""
        token = object()
        self._start_times[token] = time.monotonic()
        try:
            yield
        finally:
            del self._start_times[token]

    @contextmanager
    def track_write(self, required_bytes: int = 0) -> Iterator[None]:
        """Like `track_call`. An OSError becomes a DiskError and marks the disk as failed.

        It stays so until `check_health` can write and finds `required_bytes` free. A missing file
        is no failure of the disk.
        """
        try:
            with self.track_call():
                yield
        except OSError as error:
            message = f"writing to {self.directory} failed: {error.strerror or error}"
            if error.errno in (errno.ENOSPC, errno.EDQUOT):
                self.filled_at = time.monotonic()
            if required_bytes and not isinstance(error, FileNotFoundError):
                required_bytes = min(required_bytes, int(MAX_REQUIRED_FRACTION * self.total_bytes))
                self._required_bytes = max(self._required_bytes, required_bytes)
                self._required_until = time.monotonic() + REQUIRED_SPACE_SECONDS
            if not isinstance(error, FileNotFoundError):
                self._error = message
            raise DiskError(message) from error

    def check_health(self) -> None:
        """Update `free_bytes`, and clear the error of a disk that works again."""
        if time.monotonic() > self._required_until:
            self._required_bytes = 0
        with suppress(DiskError), self.track_write():
            self.free_bytes = shutil.disk_usage(self.directory).free
            if self._error is not None and not self.lacks_space():
                write_atomically(self.directory / "probe", bytes(BLOCK_BYTES))
                self._error, self._required_bytes = None, 0

    def delete_abandoned_files(self) -> None:
        """Delete `abandoned_paths`, and update `free_bytes`."""
        for path in self.abandoned_paths:
            shutil.rmtree(path, ignore_errors=True)
            with suppress(OSError):
                path.unlink()
        self.measure_free_bytes()

    def measure_free_bytes(self) -> None:
        """Update `free_bytes`, unless the system call fails."""
        with self.track_call(), suppress(OSError):
            self.free_bytes = shutil.disk_usage(self.directory).free

    @contextmanager
    def create_temporary_directory(self) -> Iterator[Path]:
        """Yield an empty directory that is deleted afterwards, or after a crash at start-up."""
        self._temporary_directory.mkdir(exist_ok=True)
        with tempfile.TemporaryDirectory(dir=self._temporary_directory) as name:
            yield Path(name)
