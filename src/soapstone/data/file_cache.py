"""Keep what was computed from a token file, for as long as the file's status stays the same.

An entry is in `.soapstone/` beside the file, where every user and machine finds it, or else in the
user's own cache. Whoever can write the first could also replace the file.
"""

import os
import stat
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Generic, NamedTuple, TypeVar

import msgspec
import xxhash

from soapstone.data.block_checksums import FileHashes, hash_file
from soapstone.data.files import FileStatus, read_status, refuse_unreadable_files
from soapstone.data.parallel import map_files
from soapstone.data.roots import is_url
from soapstone.disk_cache import get_cache_root, read_cache_file, write_cache_file

T = TypeVar("T")

CACHE_DIRECTORY_NAME = ".soapstone"

MIN_CACHED_CORPUS_BYTES = 1 << 24
"""A smaller corpus is read in milliseconds, and gets no entries."""

_MIN_CACHED_FILE_BYTES = 1 << 18
"""Reading a smaller file's hashes would take as long as computing them."""

_FORMAT_VERSION = 1


class CacheEntry(NamedTuple, Generic[T]):
    """A value of `value_type` that `settings` give the file `url`, while its files have `states`.

    A state of None shows no changes, so it excludes caching.
    """

    url: str
    value_type: type[T]
    settings: tuple[object, ...]
    states: Sequence[object]

    def read_value(self) -> T | None:
        """Return the value, or None if it is absent, corrupt or outdated."""
        header = self._encode_states()
        for path in self._iterate_paths():
            if (payload := read_cache_file(path)) is not None and payload.startswith(header):
                with suppress(msgspec.DecodeError):
                    return msgspec.msgpack.decode(payload[len(header) :], type=self.value_type)
        return None

    def write_value(self, value: T) -> None:
        """Store `value` in the first writable location, if there is one."""
        payload = self._encode_states() + msgspec.msgpack.encode(value)
        for path in self._iterate_paths():
            is_shared = path.parent.name == CACHE_DIRECTORY_NAME
            if is_shared:
                _create_shared_directory(path.parent)
            if write_cache_file(path, payload):
                if is_shared:
                    with suppress(OSError):
                        path.chmod(Path(self.url).stat().st_mode & 0o644)
                return

    def _encode_states(self) -> bytes:
        return xxhash.xxh3_128_digest(msgspec.msgpack.encode(self.states))

    def _iterate_paths(self) -> Iterator[Path]:
        if None in self.states:
            return
        key = _FORMAT_VERSION, self.value_type.__name__, self.settings
        suffix = xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(key))
        if not is_url(self.url):
            file = Path(self.url)
            file = file.resolve() if file.is_symlink() else file
            # In a sticky directory, such as /tmp, users could add entries for others' files.
            if not file.parent.stat().st_mode & stat.S_ISVTX:
                yield file.parent / CACHE_DIRECTORY_NAME / f"{file.name}.{suffix}"
        name = xxhash.xxh3_128_hexdigest(os.fsencode(self.url))
        yield get_cache_root() / "token-files" / name[:2] / f"{name}.{suffix}"


def get_state(status: FileStatus) -> object:
    """Return what changes with every write of a file, or None if its server reports nothing."""
    return status.version and (status.size_bytes, status.version, status.stamp)


def find_hashes(url: str, status: FileStatus) -> FileHashes | None:
    """Return the hashes of the file `url`, if they are cached."""
    return _get_hash_entry(url, status).read_value()


def read_hashes(url: str, status: FileStatus) -> FileHashes:
    """Return the hashes of the file `url`, from the cache or else by reading and caching them."""
    if (hashes := find_hashes(url, status)) is None:
        hashes = hash_file(url, status.size_bytes)
        _get_hash_entry(url, status).write_value(hashes)
    return hashes


def cache_hashes(urls: Sequence[str]) -> None:
    """Hash the files at the absolute paths `urls`, which have their final names, for later jobs."""
    with refuse_unreadable_files():
        items = [(url, read_status(url)) for url in urls]
        total_bytes = sum(status.size_bytes for _, status in items)
        if total_bytes >= MIN_CACHED_CORPUS_BYTES:
            map_files(lambda item: read_hashes(*item).zero_bytes, items, urls, total_bytes)


def _get_hash_entry(url: str, status: FileStatus) -> CacheEntry[FileHashes]:
    is_cached = status.size_bytes >= _MIN_CACHED_FILE_BYTES
    return CacheEntry(url, FileHashes, (), [get_state(status) if is_cached else None])


def _create_shared_directory(path: Path) -> None:
    """Give `path` the permissions of its parent, whatever the umask."""
    with suppress(OSError):
        path.mkdir()
        path.chmod(stat.S_IMODE(path.parent.stat().st_mode))
