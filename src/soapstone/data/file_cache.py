"""Cache values that were computed from a token file, while the file's status is unchanged.

An entry is in `.soapstone/` next to the file, where every user and machine finds it, or else in the
user's own cache. Anyone who can write to `.soapstone/` could also replace the file.
"""

import glob
import os
import stat
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Generic, NamedTuple, TypeVar

import msgspec
import xxhash

from soapstone.data.block_checksums import CHECKSUM_BYTES, FileHashes, hash_file
from soapstone.data.file_status import FileStatus, read_status
from soapstone.data.filesystems import refuse_unreadable_files
from soapstone.data.parallel import map_files
from soapstone.data.roots import is_url
from soapstone.disk_cache import get_cache_root, read_cache_file, write_cache_file
from soapstone.spec.job import LEAF_BYTES

T = TypeVar("T")

CACHE_DIRECTORY_NAME = ".soapstone"

MIN_CACHED_CORPUS_BYTES = 1 << 24
"""A smaller corpus is read in milliseconds, and gets no entries."""

_MIN_CACHED_FILE_BYTES = 1 << 18
"""Reading a smaller file's hashes would take as long as computing them."""

_FORMAT_VERSION = 2


class CacheEntry(NamedTuple, Generic[T]):
    """A cached `value_type` for the file `url`, keyed by `settings` and the files' `states`.

    A state of None cannot detect changes, so it disables caching.
    """

    url: str
    value_type: type[T]
    settings: tuple[object, ...]
    states: Sequence[object]

    def read_value(self) -> T | None:
        """Return the value, or None if it is absent, corrupt or outdated."""
        header = self._encode_states()
        for path in self.iterate_paths():
            if (payload := read_cache_file(path)) is not None and payload.startswith(header):
                with suppress(msgspec.DecodeError):
                    return msgspec.msgpack.decode(payload[len(header) :], type=self.value_type)
        return None

    def write_value(self, value: T) -> None:
        """Store `value` in the first writable location, if there is one."""
        payload = self._encode_states() + msgspec.msgpack.encode(value)
        for path in self.iterate_paths():
            is_shared = path.parent.name == CACHE_DIRECTORY_NAME
            if is_shared:
                create_shared_directory(path.parent)
            if write_cache_file(path, payload):
                if is_shared:
                    with suppress(OSError):
                        path.chmod(Path(self.url).stat().st_mode & 0o644)
                return

    def _encode_states(self) -> bytes:
        return xxhash.xxh3_128_digest(msgspec.msgpack.encode(self.states))

    def iterate_paths(self) -> Iterator[Path]:
        """Yield the possible locations of the entry, the shared one first."""
        if None in self.states:
            return
        key = _FORMAT_VERSION, self.value_type.__name__, self.settings
        suffix = xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(key))
        if (shared_path := get_shared_path(self.url, suffix)) is not None:
            yield shared_path
        yield _get_private_path(self.url, suffix)


def _get_private_path(url: str, suffix: str) -> Path:
    name = xxhash.xxh3_128_hexdigest(os.fsencode(url))
    return get_cache_root() / "token-files" / name[:2] / f"{name}.{suffix}"


def delete_entries(url: str) -> None:
    """Delete every entry of the file `url` that this user may delete."""
    for prefix in filter(None, (get_shared_path(url, ""), _get_private_path(url, ""))):
        for path in prefix.parent.glob(glob.escape(prefix.name) + "[0-9a-f]" * 16):
            with suppress(OSError):
                path.unlink()


def get_shared_path(url: str, suffix: str) -> Path | None:
    """Return the path of an entry beside the file `url`, or None if it can have none."""
    if is_url(url):
        return None
    file = Path(url)
    with suppress(OSError):
        file = file.resolve() if file.is_symlink() else file
        # In a sticky directory, such as /tmp, users could add entries for others' files.
        if not file.parent.stat().st_mode & stat.S_ISVTX:
            return file.parent / CACHE_DIRECTORY_NAME / f"{file.name}.{suffix}"
    return None


def read_cached_range(path: Path, offset: int, byte_count: int) -> bytes | None:
    """Return unverified bytes of an entry, or None. A negative `offset` counts from its end."""
    with suppress(OSError), path.open("rb", buffering=0) as file:
        file.seek(offset, os.SEEK_END if offset < 0 else os.SEEK_SET)
        if len(content := file.read(byte_count)) == byte_count:
            return content
    return None


def read_leaf_checksums(url: str, status: FileStatus, leaves: range) -> bytes | None:
    """Return the unverified checksums of `leaves` of the file `url`, which end its hash entry."""
    offset = (leaves.start - -(-status.size_bytes // LEAF_BYTES)) * CHECKSUM_BYTES
    paths = _get_hash_entry(url, status).iterate_paths()
    contents = (read_cached_range(path, offset, len(leaves) * CHECKSUM_BYTES) for path in paths)
    return next(filter(None, contents), None)


def get_state(status: FileStatus) -> object:
    """Return a value that changes with every write, or None if the server reports none."""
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


def create_shared_directory(path: Path) -> None:
    """Give `path` the permissions of its parent, whatever the umask."""
    with suppress(OSError):
        path.mkdir()
        path.chmod(stat.S_IMODE(path.parent.stat().st_mode))
