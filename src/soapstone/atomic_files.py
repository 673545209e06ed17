"""Durable changes of files and directories, and their locks.

An fsync of a file does not make its name durable: that takes an fsync of its directory.
"""

import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO

import msgspec

from soapstone.spec.errors import InputError

_LOCK_POLL_SECONDS = 0.01


def write_json(path: Path, value: object, mode: int = 0o666) -> None:
    """Replace `path` with `value` as indented JSON."""
    write_atomically(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n", mode)


def write_atomically(path: Path, content: bytes, mode: int = 0o666) -> None:
    """Replace `path` durably. After a crash during the call, it has its old or its new content."""
    temporary_path = path.with_name(f".{path.name}.partial")
    temporary_path.unlink(missing_ok=True)
    descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.write(content)
            file.flush()
            os.fsync(descriptor)
    except OSError:
        with suppress(OSError):
            temporary_path.unlink()  # It may have taken the last free space.
        raise
    temporary_path.replace(path)
    sync_path(path.parent)


def create_directory(path: Path, mode: int = 0o777) -> None:
    """Create `path` with `mode`, and its missing parents, durably. `path` may exist."""
    if not path.parent.exists():
        create_directory(path.parent)
    path.mkdir(mode, exist_ok=True)
    if os.access(path.parent, os.R_OK):  # A directory cannot be fsynced without read permission.
        sync_path(path.parent)


def sync_path(path: Path) -> None:
    """Fsync the file or directory at `path`."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def try_lock(descriptor: int, directory: Path) -> bool:
    """Lock `descriptor`, which guards `directory`. Return False if another process has the lock."""
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    except OSError as error:
        raise InputError(
            f"{directory}: cannot lock the directory: {error.strerror}. Its file system must "
            "support flock: use a local disk, or mount it with locks (Lustre: -o flock)"
        ) from None
    return True


def open_lock_file(path: Path) -> IO[bytes]:
    """Open or create `path`, without locking it."""
    return os.fdopen(os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o666), "r+b")


def is_same_file(lock: IO[bytes], path: Path) -> bool:
    """Return whether `lock` is still at `path`. Its last holder removes it, or its directory."""
    with suppress(FileNotFoundError):
        return os.path.samestat(os.fstat(lock.fileno()), path.stat())
    return False


@contextmanager
def hold_lock_file(path: Path) -> Iterator[None]:
    """Wait for the lock on `path`. Raise InputError if its file system has no flock."""
    while True:
        try:
            lock = open_lock_file(path)
        except FileNotFoundError:
            if path.parent.is_dir():  # The directory was replaced during the call.
                continue
            raise
        with lock:
            if try_lock(lock.fileno(), path.parent) and is_same_file(lock, path):
                try:
                    yield
                finally:
                    if is_same_file(lock, path):
                        path.unlink()
                return
        time.sleep(_LOCK_POLL_SECONDS)
