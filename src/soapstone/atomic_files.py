"""Atomic replacement of small files, and fsync by path."""

import os
from pathlib import Path

import msgspec


def write_json(path: Path, value: object, mode: int = 0o666) -> None:
    """Replace `path` with `value` as indented JSON."""
    write_atomically(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n", mode)


def write_atomically(path: Path, content: bytes, mode: int = 0o666) -> None:
    """Replace `path`, so that it has its old or its new content after any crash."""
    temporary_path = path.with_name(f".{path.name}.partial")
    temporary_path.unlink(missing_ok=True)
    descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
    with os.fdopen(descriptor, "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(descriptor)
    temporary_path.replace(path)


def sync_path(path: Path) -> None:
    """Fsync the file or directory at `path`."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
