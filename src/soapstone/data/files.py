"""Range reads of local files and fsspec URLs."""

import functools
import glob
import json
import os
import stat
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

from soapstone.data.roots import check_access, check_descriptor, is_url
from soapstone.spec.errors import DataChangedError, DataUnavailableError, InputError

BLOCK_BYTES = 1 << 23
"""The size of one read when a whole file is scanned."""

_REMOTE_VERSION_KEYS = ("ETag", "etag", "Last-Modified", "last_modified", "mtime")
_ABSENT_STATUSES = (400, 403, 404, 410)
"""A bucket that may not be listed answers 403 for an absent file."""


def get_absolute_url(name: str) -> str:
    """Return a URL as it is, and a path as an absolute path whose symbolic links are kept."""
    name = name.removeprefix("file://")
    return name if is_url(name) else os.path.abspath(name)  # noqa: PTH100


@functools.cache
def _get_local_filesystem() -> Any:
    from fsspec.implementations.local import LocalFileSystem

    return LocalFileSystem()


def _find_filesystem(url: str) -> tuple[Any, str]:
    if not is_url(url):
        return _get_local_filesystem(), url
    from fsspec.core import url_to_fs

    try:
        return url_to_fs(url, use_listings_cache=False)
    except (ImportError, ValueError) as error:
        raise InputError(f"{url}: {error}") from error


@contextmanager
def _open_filesystem(url: str) -> Iterator[tuple[Any, str]]:
    """Yield the filesystem of `url` and the path in it. Failures become DataUnavailableError."""
    check_access(url)
    filesystem, path = _find_filesystem(url)
    try:
        yield filesystem, path
    except InputError:
        raise
    except Exception as error:  # Each fsspec backend raises the exceptions of its own client.
        cause = error.__cause__ or error
        reason = getattr(cause, "strerror", None) or f"{type(cause).__name__}: {cause}"
        raise DataUnavailableError(f"cannot read {url}: {reason}") from error


def _read_bytes(url: str, ranges: Sequence[tuple[int, int]] | None = None) -> list[bytes]:
    """Return the bytes that the file has in each of `ranges`, or else its whole content."""
    with _open_filesystem(url) as (filesystem, path):
        if is_url(url):
            remote_ranges: Sequence[tuple[int | None, int | None]] = ranges or [(None, None)]
            return [filesystem.cat_file(path, start=start, end=end) for start, end in remote_ranges]
        with open(path, "rb", buffering=0) as file:  # noqa: PTH123
            check_descriptor(file.fileno(), url)
            if ranges is None:
                return [file.read()]
            return [os.pread(file.fileno(), stop - start, start) for start, stop in ranges]


@contextmanager
def refuse_unreadable_files() -> Iterator[None]:
    """Report a file that cannot be read at submission as bad input."""
    try:
        yield
    except (DataUnavailableError, DataChangedError) as error:
        raise InputError(str(error)) from error


def exists(url: str) -> bool:
    """Return whether `url` is a file. fsspec's `isfile` would take any failure for a no."""
    with refuse_unreadable_files(), _open_filesystem(url) as (filesystem, path):
        try:
            return bool(filesystem.info(path)["type"] == "file")
        except (FileNotFoundError, NotADirectoryError, PermissionError) as error:
            # The HTTP backend raises FileNotFoundError for every failure.
            status = getattr(error.__cause__, "status", None)
            if url.startswith("http") and status not in _ABSENT_STATUSES:
                raise
            return False


def expand_pattern(pattern: str) -> list[str]:
    """Return the files that a path, URL or glob names, in sorted order."""
    url = get_absolute_url(pattern)
    has_query = url.startswith("http") and "*" not in url
    if has_query or not glob.has_magic(url) or exists(url):
        return [url]
    urls = _glob_remote_files(url) if is_url(url) else _glob_local_files(url)
    if not urls:
        raise InputError(f"no file matches {pattern!r}")
    return sorted(urls)


def _glob_local_files(pattern: str) -> list[str]:
    """Match as a shell does. fsspec's glob would not descend into linked directories."""
    names = glob.glob(pattern, recursive=True)  # noqa: PTH207
    return [name for name in names if not Path(name).is_dir()]


def _glob_remote_files(pattern: str) -> list[str]:
    with refuse_unreadable_files(), _open_filesystem(pattern) as (filesystem, path):
        matches = filesystem.glob(path, detail=True)
    names = [name for name, entry in matches.items() if entry["type"] != "directory"]
    return [filesystem.unstrip_protocol(name) for name in names]


def read_file(url: str) -> bytes:
    """Return the content of a small file."""
    with refuse_unreadable_files():
        return _read_bytes(url)[0]


def read_json_object(url: str) -> dict[str, Any]:
    """Return the object in a JSON file, which may start with a byte-order mark."""
    try:
        values = json.loads(read_file(url))
    except (ValueError, RecursionError) as error:
        raise InputError(f"{url} is not valid JSON: {error}") from error
    if not isinstance(values, dict):
        raise InputError(f"{url} must hold a JSON object, not {type(values).__name__}")
    return values


class FileStatus(NamedTuple):
    """What the file system or the server reports about a file.

    `version` changes with every write, and a copy can keep it: the modification time of a local
    file, or the ETag or modification time of a remote one. `inode` tells a local file from a copy.
    """

    size_bytes: int
    version: str | None
    inode: tuple[int, int] | None = None


def read_status(url: str) -> FileStatus:
    """Return the status of a file, after following symbolic links."""
    with _open_filesystem(url) as (filesystem, path):
        status = _read_remote_status(filesystem, path) if is_url(url) else _read_local_status(path)
    if status is None:
        raise DataUnavailableError(f"{url} is a directory; name its files, as in {url}/*")
    return status


def _read_local_status(path: str) -> FileStatus | None:
    entry = os.stat(path)  # noqa: PTH116
    if stat.S_ISDIR(entry.st_mode):
        return None
    seconds, nanoseconds = divmod(entry.st_mtime_ns, 10**9)
    version = f"{seconds}.{nanoseconds:09}" if nanoseconds else str(seconds)
    return FileStatus(entry.st_size, version, (entry.st_ino, entry.st_ctime_ns))


def _read_remote_status(filesystem: Any, path: str) -> FileStatus | None:
    entry = filesystem.info(path)
    if entry["type"] == "directory":
        return None
    if entry["size"] is None:
        raise OSError("the server reports no size")
    versions = (str(entry[key]) for key in _REMOTE_VERSION_KEYS if entry.get(key))
    return FileStatus(entry["size"], next(versions, None))


def read_ranges(url: str, ranges: Sequence[tuple[int, int]]) -> list[bytes]:
    """Return exactly the bytes of each (start, stop) range."""
    contents = _read_bytes(url, ranges)
    for (start, stop), content in zip(ranges, contents, strict=True):
        if len(content) != stop - start:
            raise DataUnavailableError(
                f"cannot read {url}: a request for bytes {start} to {stop} returned {len(content)} "
                "bytes; the file is truncated, or its server does not support range requests"
            )
    return contents


def read_range(url: str, start: int, stop: int) -> bytes:
    """Return exactly the bytes from `start` to `stop`."""
    return read_ranges(url, [(start, stop)])[0] if start != stop else b""
