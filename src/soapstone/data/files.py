"""Range reads of local files and fsspec URLs, and fingerprints that detect changed content."""

import functools
import glob
import json
import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import xxhash

from soapstone.data.roots import check_access, check_descriptor, is_url
from soapstone.spec.errors import DataChangedError, DataUnavailableError, InputError
from soapstone.spec.job import InputFile

BLOCK_BYTES = 1 << 23
"""The size of one read when a whole file is scanned."""

_PROBE_BYTES = 4096
_PROBE_COUNT = 5
_MAX_READ_ATTEMPTS = 20
_VERSION_KEYS = ("size", "mtime", "created", "ino", "ETag", "Last-Modified")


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
        raise DataUnavailableError(f"cannot read {url}: {type(cause).__name__}: {cause}") from error


def _read_bytes(url: str, start: int | None = None, stop: int | None = None) -> bytes:
    with _open_filesystem(url) as (filesystem, path):
        if is_url(url):
            return filesystem.cat_file(path, start=start, end=stop)
        with Path(path).open("rb") as file:
            check_descriptor(file.fileno(), url)
            if start:
                file.seek(start)
            return file.read(None if stop is None else stop - (start or 0))


@contextmanager
def refuse_unreadable_files() -> Iterator[None]:
    """Report a file that cannot be read at submission as bad input."""
    try:
        yield
    except (DataUnavailableError, DataChangedError) as error:
        raise InputError(str(error)) from error


def exists(url: str) -> bool:
    """Return whether `url` is a file."""
    with refuse_unreadable_files(), _open_filesystem(url) as (filesystem, path):
        return filesystem.isfile(path)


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
        return _read_bytes(url)


def read_json_object(url: str) -> dict[str, Any]:
    """Return the object in a JSON file, which may start with a byte-order mark."""
    try:
        values = json.loads(read_file(url))
    except (ValueError, RecursionError) as error:
        raise InputError(f"{url} is not valid JSON: {error}") from error
    if not isinstance(values, dict):
        raise InputError(f"{url} must hold a JSON object, not {type(values).__name__}")
    return values


def _read_version(url: str) -> dict[str, Any]:
    """Return the size of a file, and the metadata that changes when it is written."""
    with _open_filesystem(url) as (filesystem, path):
        entry = filesystem.info(path)
    if entry["type"] == "directory":
        raise DataUnavailableError(f"{url} is a directory; name its files, as in {url}/*.bin")
    if entry["size"] is None:
        raise DataUnavailableError(f"cannot read {url}: the server reports no size")
    return {key: entry.get(key) for key in _VERSION_KEYS}


def get_size(url: str) -> int:
    """Return the size of a file in bytes."""
    return _read_version(url)["size"]


def read_range(url: str, start: int, stop: int) -> bytes:
    """Return exactly the bytes from `start` to `stop`."""
    if start == stop:
        return b""
    content = _read_bytes(url, start, stop)
    if len(content) != stop - start:
        raise DataUnavailableError(
            f"cannot read {url}: a request for bytes {start} to {stop} returned {len(content)} "
            "bytes; the file is truncated, or its server does not support range requests"
        )
    return content


def _list_hashed_ranges(size: int, is_full: bool) -> Sequence[tuple[int, int]]:
    if is_full or size <= _PROBE_COUNT * _PROBE_BYTES:
        return [(start, min(start + BLOCK_BYTES, size)) for start in range(0, size, BLOCK_BYTES)]
    starts = [(size - _PROBE_BYTES) * probe // (_PROBE_COUNT - 1) for probe in range(_PROBE_COUNT)]
    return [(start, start + _PROBE_BYTES) for start in starts]


def _compute_fingerprint(url: str, size: int, is_full: bool) -> str:
    digest = xxhash.xxh3_64()
    for start, stop in _list_hashed_ranges(size, is_full):
        digest.update(read_range(url, start, stop))
    return f"{'full' if is_full else 'sampled'}:{digest.hexdigest()}"


def freeze_file(url: str, is_full: bool = False) -> InputFile:
    """Record a file's size and a hash of all its bytes (`is_full`) or of evenly spaced probes."""
    with refuse_unreadable_files():
        size = get_size(url)
        return InputFile(url, size, _compute_fingerprint(url, size, is_full))


class FrozenFile:
    """Reads a file that must still have the size and fingerprint that it had at submission."""

    def __init__(self, frozen: InputFile) -> None:
        self.url, self.size_bytes = frozen.url, frozen.size_bytes
        self._fingerprint = frozen.fingerprint
        self._verified_version: dict[str, Any] | None = None

    def read(self, start: int, stop: int) -> bytes:
        """Return the bytes from `start` to `stop`, read while the file had a verified version."""
        for _ in range(_MAX_READ_ATTEMPTS):
            if self._verified_version is None:
                self._verify()
            try:
                content = read_range(self.url, start, stop)
            except DataUnavailableError:
                self._verify()  # Tells a truncated file from an unreachable one.
                raise
            if _read_version(self.url) == self._verified_version:
                return content
            self._verified_version = None
        raise DataUnavailableError(f"cannot read {self.url}: it is being written")

    def _verify(self) -> None:
        version = _read_version(self.url)
        if version["size"] != self.size_bytes:
            raise DataChangedError(
                f"{self.url} has {version['size']} bytes, but had {self.size_bytes} at submission"
            )
        is_full = self._fingerprint.startswith("full:")
        if _compute_fingerprint(self.url, self.size_bytes, is_full) != self._fingerprint:
            raise DataChangedError(f"the content of {self.url} has changed since submission")
        self._verified_version = version
