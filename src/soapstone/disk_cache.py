"""Checksummed files in the user's cache directory, safe against concurrent writers and crashes."""

import hashlib
import uuid
from contextlib import suppress
from pathlib import Path

import platformdirs

_CHECKSUM_BYTES = 32


def get_cache_root() -> Path:
    """Return the directory of all caches. It may not exist."""
    return platformdirs.user_cache_path("soapstone")


def read_cache_file(path: Path) -> bytes | None:
    """Return the payload of `path`, or None if the file is absent or corrupt."""
    try:
        content = path.read_bytes()
    except OSError:
        return None
    payload = content[_CHECKSUM_BYTES:]
    return payload if hashlib.sha256(payload).digest() == content[:_CHECKSUM_BYTES] else None


def write_cache_file(path: Path, payload: bytes) -> bool:
    """Store `payload` at `path` by an atomic rename. Return whether the cache is writable."""
    temporary_path = path.with_name(f"{uuid.uuid4().hex}.tmp")
    with suppress(OSError):
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        try:
            temporary_path.write_bytes(hashlib.sha256(payload).digest() + payload)
            temporary_path.replace(path)
        finally:
            temporary_path.unlink(missing_ok=True)
        return True
    return False
