"""Record what identifies an input file at submission, and detect later changes to it."""

from collections.abc import Callable, Iterable
from contextlib import suppress
from enum import Enum, auto
from functools import partial

import xxhash
from msgspec.structs import replace

from soapstone.data.block_checksums import (
    SMALL_BLOCK_BYTES,
    FileHashes,
    choose_block_bytes,
    hash_file,
    read_by_leaves,
    read_verified_range,
)
from soapstone.data.file_cache import delete_entries, read_leaf_checksums
from soapstone.data.file_status import FileStatus, format_file_time, read_status
from soapstone.data.files import read_range, read_ranges
from soapstone.data.filesystems import refuse_unreadable_files
from soapstone.data.roots import is_url
from soapstone.data.urls import is_http_url
from soapstone.spec.errors import DataChangedError, DataUnavailableError
from soapstone.spec.job import FileStamp, InputFile

MAX_HASHED_BYTES = 1 << 31
"""Files of up to this total size are hashed completely, even without `full_hash`."""

_PROBE_BYTES = 4096
_PROBE_COUNT = 5
_MAX_READ_ATTEMPTS = 20
_CLOCK_TICK_NS = 10**7
"""The clock that sets change times lags the system clock by up to this much."""


class Check(Enum):
    """What a reader compares, besides the size, before it uses a file."""

    FULL = auto()
    """The hash of every byte."""
    VERSION_OR_HASH = auto()
    """The probes; and the hash of every byte if the version or the stamp differs."""
    VERSION = auto()
    """The probes, the version and the change time."""


def choose_check(total_bytes: int, full_hash: bool = False) -> Check:
    """Return the check for files whose `total_bytes` exceed the limit of `Check.FULL`."""
    return Check.VERSION_OR_HASH if full_hash or total_bytes <= MAX_HASHED_BYTES else Check.VERSION


def freeze_file(
    url: str,
    check: Check,
    block_bytes: int | None = None,
    read_hashes: Callable[[str, FileStatus], FileHashes] | None = None,
) -> "FrozenFile":
    """Record what `check` compares, and return a reader that need not verify it again.

    A check of every byte reads the file, or else calls `read_hashes`. It also records the
    checksums of blocks of `block_bytes`, which by default depends on the file's size.
    """
    with refuse_unreadable_files():
        status = read_status(url)
        size = status.size_bytes
        if check is Check.VERSION:
            return FrozenFile(_probe_file(url, status), status)
        hashes = read_hashes(url, status) if read_hashes else hash_file(url, size)
        blocks = hashes.build_blocks(block_bytes or choose_block_bytes(size))
        if check is Check.FULL:
            frozen = InputFile(url, size, f"full:{hashes.content_hash}", blocks=blocks)
        else:
            frozen = _probe_file(url, status)
            frozen = replace(frozen, content_hash=hashes.content_hash, blocks=blocks)
    return FrozenFile(frozen, status, zero_bytes=hashes.zero_bytes, max_words=hashes.max_words)


def _probe_file(url: str, status: FileStatus) -> InputFile:
    fingerprint = compute_fingerprint(url, status.size_bytes, is_full=False)
    return InputFile(url, status.size_bytes, fingerprint, status.version, stamp=status.stamp)


def has_full_fingerprint(frozen: InputFile) -> bool:
    """Return whether the fingerprint of `frozen` covers every byte."""
    return frozen.fingerprint.startswith("full:")


def get_content_hash(frozen: InputFile) -> str | None:
    """Return the hash of every byte of `frozen`, if submission computed one."""
    is_full = has_full_fingerprint(frozen)
    return frozen.fingerprint.removeprefix("full:") if is_full else frozen.content_hash


def is_same_version(frozen: InputFile, version: str | None) -> bool:
    """Return whether `version` is that of `frozen`, possibly in whole seconds as after `tar`."""
    if frozen.version is None or version is None:
        return False
    is_truncated = not is_url(frozen.url) and version == frozen.version.partition(".")[0]
    return is_truncated or version == frozen.version


def describe_new_version(frozen: InputFile, version: str | None) -> str:
    """Return the reason for refusing a file that has no hash and another version."""
    name = "ETag or modification time" if is_url(frozen.url) else "modification time"
    return (
        f"{frozen.url} has changed or been copied since submission: its {name} was "
        f"{frozen.version} and is {version}. If its content is the same, pass "
        "--accept-timestamps to `train` or `resume`"
    )


def describe_unconfirmed_change(
    frozen: InputFile,
    status: FileStatus,
    checked_at_ns: int | None,
    known_stamp: FileStamp | None,
) -> str | None:
    """Return why a file without a hash may have changed, or None if its status shows no change.

    `known_stamp` is an earlier stamp of this machine's copy. Without it, a node's own copy is
    accepted if it has not changed after `checked_at_ns`.
    """
    stamp = status.stamp
    if frozen.version is None:
        return None
    if not is_same_version(frozen, status.version):
        return describe_new_version(frozen, status.version)
    if stamp is None or stamp == frozen.stamp:
        return None
    # A mounted bucket reports the modification time as the change time, and has no stable inodes.
    if format_file_time(stamp.change_time_ns) == status.version:
        return None
    if known_stamp is not None:
        is_changed = stamp != known_stamp
    elif checked_at_ns is not None:
        is_changed = stamp.change_time_ns > checked_at_ns
    else:
        is_changed = frozen.stamp is not None and frozen.stamp.inode == stamp.inode
    if not is_changed:
        return None
    return (
        f"{frozen.url} has changed or been replaced since submission: its modification time is "
        "the same, but its change time or inode is new. If its content is the same, as after "
        "`chmod` or `cp -p`, pass --accept-timestamps to `train` or `resume`"
    )


def get_check_time(files: Iterable[InputFile], start_time_ns: int) -> int | None:
    """Return `checked_at_ns` for `files`, whose status was read from `start_time_ns` on."""
    if all(file.stamp is None or file.content_hash is not None for file in files):
        return None
    return start_time_ns - _CLOCK_TICK_NS


def accept_version(frozen: InputFile) -> InputFile:
    """Return `frozen` with the file's present version and stamp, if nothing else shows a change."""
    with refuse_unreadable_files():
        status = read_status(frozen.url)
        if frozen.version is None or _has_frozen_status(frozen, status):
            return frozen
        _check_content(frozen, status, frozen.content_hash is not None)
    return replace(frozen, version=status.version, stamp=status.stamp)


class FrozenFile:
    """Reads a file, and verifies that it is unchanged since submission.

    A file with `verified_status` needs no check. `checked_at_ns` is the field of the file's
    `Dataset`, and `zero_bytes` and `max_words` are those of `FileHashes`.
    """

    def __init__(
        self,
        frozen: InputFile,
        verified_status: FileStatus | None = None,
        checked_at_ns: int | None = None,
        zero_bytes: int = 0,
        max_words: tuple[int, int] | None = None,
    ) -> None:
        self.max_words = max_words
        self.zero_bytes = zero_bytes
        self.frozen = frozen
        self.url = frozen.url
        self.size_bytes = frozen.size_bytes
        self._verified_status = verified_status
        self._checked_at_ns = checked_at_ns
        self._has_large_blocks = bool(
            frozen.blocks and frozen.blocks.block_bytes > SMALL_BLOCK_BYTES
        )

    def read(self, start: int, stop: int) -> bytes:
        """Return the bytes from `start` to `stop`, read while the file had a verified status."""
        with suppress(DataChangedError):  # One response may be corrupt, although the file is not.
            return self._read_until_stable(start, stop)
        try:
            return self._read_until_stable(start, stop)
        except DataChangedError:
            if is_http_url(self.url):  # An error page may have replaced the file during the read.
                _check_size(self.frozen, read_status(self.url))
            delete_entries(self.url)  # They may have missed the change, and would give it again.
            raise

    def _read_until_stable(self, start: int, stop: int) -> bytes:
        for _ in range(_MAX_READ_ATTEMPTS):
            verified_status = self._verified_status or self._verify(read_status(self.url))
            try:
                content = self._read_range(start, stop, verified_status)
            except DataUnavailableError:
                self._verify(read_status(self.url))  # Distinguishes truncated from unreachable.
                raise
            if (status := read_status(self.url)) == verified_status:
                return content
            if self.frozen.blocks and is_url(self.url):  # Each mirror may have its own ETag.
                _check_size(self.frozen, status)
                return content
            self._verify(status)
        raise DataUnavailableError(f"cannot read {self.url}: it is being written")

    def _read_range(self, start: int, stop: int, status: FileStatus) -> bytes:
        """Read a range and verify its block checksums, since a status can miss a change."""
        blocks = self.frozen.blocks
        if blocks is None or start == stop:
            return read_range(self.url, start, stop)
        if blocks.has_leaves and stop - start < blocks.block_bytes:
            read_checksums = partial(read_leaf_checksums, self.url, status)
            if content := read_by_leaves(self.frozen, blocks, start, stop, read_checksums):
                return content
        return read_verified_range(self.frozen, blocks, start, stop)

    def _verify(self, status: FileStatus) -> FileStatus:
        frozen = self.frozen
        is_hashed = frozen.content_hash is not None
        skips_hash = self._has_large_blocks or _has_frozen_status(frozen, status)
        _check_content(frozen, status, is_hashed and not skips_hash)
        known_stamp = self._verified_status.stamp if self._verified_status else None
        if not is_hashed and (
            reason := describe_unconfirmed_change(frozen, status, self._checked_at_ns, known_stamp)
        ):
            raise DataChangedError(reason)
        self._verified_status = status
        return status


def _has_frozen_status(frozen: InputFile, status: FileStatus) -> bool:
    return is_same_version(frozen, status.version) and frozen.stamp == status.stamp


def _check_size(frozen: InputFile, status: FileStatus) -> None:
    url = frozen.url
    size = frozen.size_bytes
    if status.size_bytes == size:
        return
    if status.may_be_error_page:
        raise DataUnavailableError(
            f"cannot read {url}: the server answers with a page of {status.size_bytes} bytes, "
            f"not with the file of {size} bytes"
        )
    raise DataChangedError(f"{url} has {status.size_bytes} bytes, but had {size} at submission")


def _check_content(frozen: InputFile, status: FileStatus, compares_hash: bool) -> None:
    url = frozen.url
    size = frozen.size_bytes
    _check_size(frozen, status)
    if compute_fingerprint(url, size, has_full_fingerprint(frozen)) != frozen.fingerprint or (
        compares_hash and hash_file(url, size).content_hash != frozen.content_hash
    ):
        raise DataChangedError(f"the content of {url} has changed since submission")


def compute_fingerprint(url: str, size: int, is_full: bool) -> str:
    """Return the fingerprint of every byte if `is_full`, and otherwise that of the probes."""
    if is_full or size <= _PROBE_COUNT * _PROBE_BYTES:
        return f"{'full' if is_full else 'sampled'}:{hash_file(url, size).content_hash}"
    starts = [(size - _PROBE_BYTES) * probe // (_PROBE_COUNT - 1) for probe in range(_PROBE_COUNT)]
    probes = read_ranges(url, [(start, start + _PROBE_BYTES) for start in starts])
    return "sampled:" + xxhash.xxh3_64_hexdigest(b"".join(probes))
