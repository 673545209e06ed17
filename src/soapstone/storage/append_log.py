"""Files that only grow, with a checksummed JSON value per line, so that damage costs one line."""

import os
import zlib
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from soapstone.atomic_files import sync_path, write_atomically

T = TypeVar("T")


def append_values(path: Path, values: Iterable[object]) -> None:
    """Add `values` to `path` durably, or raise OSError. A torn line ends at the next value."""
    encoded = map(msgspec.json.encode, values)
    content = b"".join(b"\n%08x %b" % (zlib.crc32(body), body) for body in encoded)
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600), "ab") as file:
        is_new = file.tell() == 0
        file.write(content)
        file.flush()
        os.fdatasync(file.fileno())
    if is_new:
        sync_path(path.parent)


def compress_log(path: Path) -> None:
    """Replace `path` by a compressed file that `read_values` reads too, or raise OSError."""
    errors: list[OSError] = []
    content = _read_content(path, errors.append)
    if errors:
        raise errors[0]
    write_atomically(_get_compressed_path(path), zlib.compress(content), mode=0o600)
    path.unlink()


def read_values(
    path: Path, value_type: type[T], on_error: Callable[[OSError], None] | None = None
) -> list[T]:
    """Return the intact values of `path`, in order. `on_error` gets each failure to read a file."""
    lines = (line.partition(b" ") for line in _read_content(path, on_error).split(b"\n"))
    return [
        msgspec.json.decode(body, type=value_type)
        for checksum, _, body in lines
        if body and checksum == b"%08x" % zlib.crc32(body)
    ]


def _read_content(path: Path, on_error: Callable[[OSError], None] | None = None) -> bytes:
    def read_file(file_path: Path) -> bytes:
        try:
            return file_path.read_bytes()
        except OSError as error:
            if on_error and not isinstance(error, FileNotFoundError):
                on_error(error)
            return b""

    content = b""
    with suppress(zlib.error):
        content = zlib.decompress(read_file(_get_compressed_path(path)))
    return content + read_file(path)


def _get_compressed_path(path: Path) -> Path:
    return path.with_name(f"{path.name}.zlib")
