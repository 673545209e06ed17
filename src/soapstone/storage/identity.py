"""The identity of a node's directory, and the lock that admits one process to it."""

import errno
import logging
import secrets
import socket
from pathlib import Path
from typing import BinaryIO

import msgspec

from soapstone.atomic_files import create_directory, sync_path, try_lock, write_atomically
from soapstone.protocol.versions import STORAGE_VERSION
from soapstone.spec.errors import InputError

logger = logging.getLogger(__name__)

IDENTITY_FILE_NAME = "identity.json"


class _Format(msgspec.Struct, frozen=True):
    storage_version: int


class Identity(_Format, frozen=True):
    """The content of `identity.json`. `disk_id` is random and is created with the directory."""

    disk_id: str
    name: str


def lock_directory(directory: Path) -> BinaryIO:
    """Create `directory` if needed, and return a file that locks it for as long as it is open.

    A node's directory that has become read-only is locked too, because it still serves reads.
    """
    lock_file: BinaryIO
    try:
        create_directory(directory)
        lock_file = (directory / "lock").open("ab")
    except OSError as error:
        try:
            lock_file = (directory / "lock").open("rb")
        except OSError:
            raise InputError(f"node directory {directory} is not writable: {error}") from error
    if not try_lock(lock_file.fileno(), directory):
        lock_file.close()
        raise InputError(f"node directory {directory} is in use by another process")
    return lock_file


def choose_identity(stored: Identity | None, name: str | None) -> Identity:
    """Return the identity of a directory, which is new if it has no `stored` one.

    `name` replaces the stored name. The default for a new directory is the machine's host name.
    """
    return Identity(
        STORAGE_VERSION,
        stored.disk_id if stored else secrets.token_hex(16),
        name or (stored.name if stored else socket.gethostname()),
    )


def save_identity(directory: Path, identity: Identity) -> bool:
    """Write `identity` to the locked `directory`, and return whether it is durable.

    Raise OSError only if the directory has none. Else it may hold chunks, which it must serve.
    """
    path, content = directory / IDENTITY_FILE_NAME, msgspec.json.encode(identity)
    try:
        write_atomically(path, content)
    except OSError as error:
        if not path.exists():
            raise
        return error.errno in (errno.ENOSPC, errno.EDQUOT) and _overwrite_file(path, content)
    return True


def _overwrite_file(path: Path, content: bytes) -> bool:
    """Write the JSON `content` in place, which needs no free block. Return whether it is synced."""
    try:
        with path.open("r+b") as file:
            file.write(content.ljust(path.stat().st_size))
        sync_path(path)
    except OSError:
        return False
    return True


def read_identity(directory: Path) -> Identity | None:
    """Return the identity in `directory`, or None if it is absent or corrupt."""
    path = directory / IDENTITY_FILE_NAME
    if not path.exists():
        return None
    data = path.read_bytes()
    try:
        version = msgspec.json.decode(data, type=_Format).storage_version
        if not 1 <= version <= STORAGE_VERSION:
            raise InputError(
                f"{path}: storage_version is {version}, expected 1 to {STORAGE_VERSION}"
            )
        return msgspec.json.decode(data, type=Identity)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        # Segments verify themselves, so a new identity keeps them available.
        logger.warning("%s is corrupt (%s) and is replaced by a new identity", path, error)
        return None
