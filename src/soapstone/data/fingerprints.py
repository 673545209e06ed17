"""Record what identifies an input file at submission, and detect later changes to it."""

from collections.abc import Iterable
from enum import Enum, auto

import xxhash
from msgspec.structs import replace

from soapstone.data.files import (
    BLOCK_BYTES,
    FileStatus,
    read_range,
    read_ranges,
    read_status,
    refuse_unreadable_files,
)
from soapstone.data.roots import is_url
from soapstone.spec.errors import DataChangedError, DataUnavailableError
from soapstone.spec.job import InputFile

MAX_HASHED_BYTES = 1 << 31
"""Files of up to this size in all have every byte hashed at submission by default."""

_PROBE_BYTES = 4096
_PROBE_COUNT = 5
_MAX_READ_ATTEMPTS = 20


class Check(Enum):
    """What a reader compares, besides the size, before it uses a file."""

    FULL = auto()
    """The hash of every byte."""
    VERSION_OR_HASH = auto()
    """The probes; and the hash of every byte if the version differs."""
    VERSION = auto()
    """The probes and the version."""


def choose_check(total_bytes: int, full_hash: bool = False) -> Check:
    """Return the check for files of `total_bytes` in all, which are too large for `Check.FULL`."""
    return Check.VERSION_OR_HASH if full_hash or total_bytes <= MAX_HASHED_BYTES else Check.VERSION


def freeze_file(url: str, check: Check) -> "FrozenFile":
    """Record what `check` compares, and return a reader that need not verify it again."""
    with refuse_unreadable_files():
        status = read_status(url)
        size = status.size_bytes
        fingerprint = _compute_fingerprint(url, size, check is Check.FULL)
        version = None if check is Check.FULL else status.version
        content_hash = _hash_content(url, size) if check is Check.VERSION_OR_HASH else None
    return FrozenFile(InputFile(url, size, fingerprint, version, content_hash), status)


def is_same_version(frozen: InputFile, version: str | None) -> bool:
    """Compare versions. `tar` and `scp -p` keep only the whole seconds of a modification time."""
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


def accept_version(frozen: InputFile) -> InputFile:
    """Return `frozen` with the file's present version, if nothing else shows a change."""
    with refuse_unreadable_files():
        status = read_status(frozen.url)
        if frozen.version in (None, status.version):
            return frozen
        _check_content(frozen, status, frozen.content_hash is not None)
    return replace(frozen, version=status.version)


class FrozenFile:
    """Reads a file that must be as it was at submission. `verified_status` needs no check."""

    def __init__(self, frozen: InputFile, verified_status: FileStatus | None = None) -> None:
        self.frozen, self.url, self.size_bytes = frozen, frozen.url, frozen.size_bytes
        self._verified_status = verified_status

    def read(self, start: int, stop: int) -> bytes:
        """Return the bytes from `start` to `stop`, read while the file had a verified status."""
        for _ in range(_MAX_READ_ATTEMPTS):
            if self._verified_status is None:
                self._verify(read_status(self.url))
            try:
                content = read_range(self.url, start, stop)
            except DataUnavailableError:
                self._verify(read_status(self.url))  # Tells truncated from unreachable.
                raise
            if (status := read_status(self.url)) == self._verified_status:
                return content
            self._verify(status)
        raise DataUnavailableError(f"cannot read {self.url}: it is being written")

    def _verify(self, status: FileStatus) -> None:
        frozen, is_same = self.frozen, is_same_version(self.frozen, status.version)
        _check_content(frozen, status, frozen.content_hash is not None and not is_same)
        if not is_same and frozen.version is not None and frozen.content_hash is None:
            raise DataChangedError(describe_new_version(frozen, status.version))
        self._verified_status = status


def _check_content(frozen: InputFile, status: FileStatus, compares_hash: bool) -> None:
    url, size = frozen.url, frozen.size_bytes
    if status.size_bytes != size:
        raise DataChangedError(f"{url} has {status.size_bytes} bytes, but had {size} at submission")
    is_full = frozen.fingerprint.startswith("full:")
    if _compute_fingerprint(url, size, is_full) != frozen.fingerprint or (
        compares_hash and _hash_content(url, size) != frozen.content_hash
    ):
        raise DataChangedError(f"the content of {url} has changed since submission")


def _compute_fingerprint(url: str, size: int, is_full: bool) -> str:
    if is_full or size <= _PROBE_COUNT * _PROBE_BYTES:
        return f"{'full' if is_full else 'sampled'}:{_hash_content(url, size)}"
    starts = [(size - _PROBE_BYTES) * probe // (_PROBE_COUNT - 1) for probe in range(_PROBE_COUNT)]
    return "sampled:" + _hash_blocks(read_ranges(url, [(s, s + _PROBE_BYTES) for s in starts]))


def _hash_content(url: str, size: int) -> str:
    starts = range(0, size, BLOCK_BYTES)
    return _hash_blocks(read_range(url, start, min(start + BLOCK_BYTES, size)) for start in starts)


def _hash_blocks(blocks: Iterable[bytes]) -> str:
    digest = xxhash.xxh3_64()
    for block in blocks:
        digest.update(block)
    return digest.hexdigest()
