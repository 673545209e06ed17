"""Read an input of `tokenize` as a stream: a file, a URL or a pipe, which may be compressed."""

import bz2
import gzip
import io
import lzma
import re
import stat
import sys
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import xxhash

from soapstone.data.file_status import FileStatus, get_absent_sibling, read_status
from soapstone.data.files import read_range
from soapstone.data.roots import is_url
from soapstone.data.urls import is_http_url
from soapstone.spec.errors import DataChangedError, DataUnavailableError, InputError

STANDARD_INPUT = "-"

_READ_BYTES = 1 << 20
_HEAD_BYTES = 4096
_LARGE_WINDOW_ERROR = "requires too much memory"
_MAX_PAGE_BYTES = 1 << 16


def _open_zstandard(stream: Any) -> Any:
    import pyarrow

    return pyarrow.CompressedInputStream(stream, "zstd")


class _ConcatenatedStreams(io.RawIOBase):
    """Decompresses all of `stream`. `bz2.open` and `lzma.open` end silently at a bad later part.

    If `has_padding`, a multiple of four zero bytes may follow each part, as the xz format allows.
    """

    def __init__(
        self, create_decompressor: Callable[[], Any], stream: Any, has_padding: bool
    ) -> None:
        self._has_padding = has_padding
        self._is_finished = False
        self._create_decompressor = create_decompressor
        self._decompressor = create_decompressor()
        self._stream = stream

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while True:
            compressed = b""
            if self._decompressor.eof:
                if not (compressed := self._read_next_part()):
                    return 0
                self._decompressor = self._create_decompressor()
            elif self._decompressor.needs_input:
                compressed = self._stream.read(_READ_BYTES)
                if not compressed:
                    raise EOFError("it ends inside a stream")
            if content := self._decompressor.decompress(compressed, len(buffer)):
                buffer[: len(content)] = content
                return len(content)

    def _read_next_part(self) -> bytes:
        """Return the first bytes of the part after the finished one, or none at the end."""
        if self._is_finished:
            return b""
        head: bytes = self._decompressor.unused_data or self._stream.read(_HEAD_BYTES)
        padding_bytes = 0
        while self._has_padding and head.startswith(b"\0"):
            remainder = head.lstrip(b"\0")
            padding_bytes += len(head) - len(remainder)
            head = remainder or self._stream.read(_HEAD_BYTES)
        if padding_bytes % 4:
            raise EOFError(f"a stream's padding has {padding_bytes} bytes, not a multiple of 4")
        self._is_finished = not head
        return head


def _open_streams(
    create_decompressor: Callable[[], Any], stream: Any, has_padding: bool = False
) -> io.BufferedReader:
    return io.BufferedReader(_ConcatenatedStreams(create_decompressor, stream, has_padding))


class _Compression(NamedTuple):
    name: str
    signature: bytes
    open_stream: Callable[[Any], Any]


_COMPRESSIONS = (
    _Compression("gzip", rb"\x1f\x8b", gzip.open),
    _Compression("Zstandard", rb"\x28\xb5\x2f\xfd|[\x50-\x5f]\x2a\x4d\x18", _open_zstandard),
    _Compression(
        "xz",
        rb"\xfd7zXZ",
        partial(_open_streams, partial(lzma.LZMADecompressor, lzma.FORMAT_XZ), has_padding=True),
    ),
    _Compression("bzip2", rb"BZh\d1AY&SY", partial(_open_streams, bz2.BZ2Decompressor)),
)


class RangeReader(io.RawIOBase):
    """A seekable file or URL, which can verify that all its reads were of one version.

    The version in `status` is not sufficient: each mirror has its own ETag, and a link or a server
    may switch files and switch back.
    """

    def __init__(self, url: str, status: FileStatus) -> None:
        self._url = url
        self._size_bytes = status.size_bytes
        self._offset = 0
        self._range_hashes: list[tuple[int, int, int]] = []
        self.read_bytes = 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._offset = offset + (0, self._offset, self._size_bytes)[whence]
        return self._offset

    def readinto(self, buffer: Any) -> int:
        start = min(self._offset, self._size_bytes)
        stop = min(start + len(buffer), self._size_bytes)
        if start < stop:
            content = read_range(self._url, start, stop)
            self._range_hashes.append((start, stop, xxhash.xxh3_64_intdigest(content)))
            buffer[: len(content)] = content
        self._offset = stop
        self.read_bytes += stop - start
        return stop - start

    def check_unchanged(self) -> None:
        """Raise DataChangedError unless the file still has its size and the bytes read."""
        size_bytes = read_status(self._url).size_bytes
        if size_bytes != self._size_bytes:
            other_cause = ", or one answer was a maintenance page" if is_http_url(self._url) else ""
            raise DataChangedError(
                f"cannot read {self._url}: it had {self._size_bytes} bytes and then {size_bytes}; "
                f"the file has changed{other_cause}"
            )
        for start, stop, expected in self._range_hashes if len(self._range_hashes) > 1 else ():
            if xxhash.xxh3_64_intdigest(read_range(self._url, start, stop)) != expected:
                raise DataChangedError(
                    f"cannot read {self._url}: its content changed between two reads"
                )


class _PrefixedStream(io.RawIOBase):
    """The bytes `prefix`, followed by the rest of `stream`, from which they were read."""

    def __init__(self, prefix: bytes, stream: Any) -> None:
        self._prefix = io.BytesIO(prefix)
        self._stream = stream

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return int(self._prefix.readinto(buffer) or self._stream.readinto(buffer))


class OpenInput(NamedTuple):
    """The decompressed `stream` of `url`, which starts with `head`. A pipe has no `file`."""

    url: str
    status: FileStatus | None
    file: RangeReader | None
    is_compressed: bool
    head: bytes
    stream: io.BufferedReader


def read_input_status(url: str) -> FileStatus | None:
    """Return the status of the input `url`, or None for a pipe."""
    with suppress(OSError, ValueError):  # `read_status` reports the failure.
        if url == STANDARD_INPUT or (not is_url(url) and stat.S_ISFIFO(Path(url).stat().st_mode)):
            return None
    return read_status(url)


def refuse_catch_all_page(source: OpenInput) -> None:
    """Raise DataUnavailableError if a web server gives the short `source` for any name."""
    url, status = source.url, source.status
    if status is None or not is_http_url(url) or status.size_bytes > _MAX_PAGE_BYTES:
        return
    try:
        sibling = read_status(get_absent_sibling(url))
    except Exception:  # Each fsspec backend raises its own client's exceptions.
        return
    if sibling.size_bytes == status.size_bytes:
        raise DataUnavailableError(
            f"cannot read {url}: the server gives the same {status.size_bytes} bytes for a file "
            "that does not exist, as it may during maintenance; if they are the file, download it "
            "first"
        )


@contextmanager
def open_input(url: str, initial_status: FileStatus | None) -> Iterator[OpenInput]:
    """Yield the input `url`, and then check that it has not changed while it was read.

    A web server must still report the size of `initial_status`.
    """
    if initial_status is None:
        source = sys.stdin.fileno() if url == STANDARD_INPUT else url
        with open(source, "rb", closefd=url != STANDARD_INPUT) as pipe:
            yield from _decompress_input(url, None, None, pipe)
        return
    status = initial_status if is_http_url(url) else read_status(url)
    file = RangeReader(url, status)
    try:
        yield from _decompress_input(url, status, file, io.BufferedReader(file, _READ_BYTES))
    except (InputError, DataUnavailableError):
        file.check_unchanged()  # A concurrent change may be the cause of the error.
        raise
    file.check_unchanged()


def _decompress_input(
    url: str, status: FileStatus | None, file: RangeReader | None, stream: Any
) -> Iterator[OpenInput]:
    """Yield the decompressed input once, and convert the decompressor's errors to InputError."""
    head, buffered = _peek_head(stream)
    compression = next((c for c in _COMPRESSIONS if re.match(c.signature, head)), None)
    if compression is None:
        yield OpenInput(url, status, file, False, head, buffered)
        return
    try:
        with compression.open_stream(buffered) as decompressed:
            yield OpenInput(url, status, file, True, *_peek_head(decompressed))
    except (OSError, EOFError, zlib.error, lzma.LZMAError) as error:
        if _LARGE_WINDOW_ERROR in str(error):
            raise InputError(
                f"{url} has a Zstandard window above 128 MiB; decompress it in a pipe, as in "
                "`zstd -dc --long=31 FILE | soapstone tokenize -`"
            ) from None
        raise InputError(f"{url} is truncated or corrupt {compression.name}: {error}") from None


def _peek_head(stream: Any) -> tuple[bytes, io.BufferedReader]:
    """Return the first bytes of `stream`, and a stream that still starts with them."""
    head = stream.read(_HEAD_BYTES)
    return head, io.BufferedReader(_PrefixedStream(head, stream))
