"""Read an input of `tokenize` once, from its start, and decompress it. It may be a pipe."""

import lzma
import re
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO, Any, NamedTuple

from soapstone.data.files import FileStatus, exists, open_stream, read_status
from soapstone.data.roots import is_url
from soapstone.spec.errors import DataUnavailableError

_HEAD_BYTES = 4096
_READ_BYTES = 1 << 18
_COMPRESSION_SIGNATURES = {
    "gzip": rb"\x1f\x8b",
    "zstd": rb"\x28\xb5\x2f\xfd|[\x50-\x5f]\x2a\x4d\x18",  # pzstd starts with a skippable frame.
    "bz2": rb"BZh\d1AY&SY",
    "xz": rb"\xfd7zXZ",
    "lz4": rb"\x04\x22\x4d\x18",
}


class PeekedStream:
    """Reads `file`, which starts with `head`. Only the last read returns fewer bytes than asked."""

    def __init__(self, file: Any) -> None:
        self.file = file
        self.closed = False
        self._unread = b""
        self.byte_count = 0
        self.head = self.read(_HEAD_BYTES)
        self._unread = self.head

    def close(self) -> None:
        """Mark the stream as closed, as pyarrow requires. `file` stays open."""
        self.closed = True

    def read(self, size: int) -> bytes:
        """Return the next `size` bytes, and add those that come from `file` to `byte_count`."""
        parts = [self._unread[:size]] if self._unread else []
        missing_bytes = size - min(size, len(self._unread))
        self._unread = self._unread[size:]
        while missing_bytes and (part := self.file.read(missing_bytes)):
            parts.append(part)
            missing_bytes -= len(part)
            self.byte_count += len(part)
        return b"".join(parts)

    def copy_to(self, target: IO[bytes]) -> None:
        """Write the rest of the stream to `target`."""
        while content := self.read(_READ_BYTES):
            target.write(content)


class _XzReader:
    """`lzma.LZMAFile` ends without an error at padding, or at a later stream that is damaged."""

    def __init__(self, stream: PeekedStream) -> None:
        self._stream = stream
        self._decompressor = lzma.LZMADecompressor()

    def read(self, size: int) -> bytes:
        while True:
            compressed = b""
            if self._decompressor.eof:
                compressed = self._decompressor.unused_data
                while not (compressed := compressed.lstrip(b"\0")):
                    if not (compressed := self._stream.read(_READ_BYTES)):
                        return b""
                self._decompressor = lzma.LZMADecompressor()
            elif self._decompressor.needs_input:
                compressed = self._stream.read(_READ_BYTES)
                if not compressed:
                    raise EOFError("the xz stream is truncated")
            if content := self._decompressor.decompress(compressed, size):
                return content


class TextInput(NamedTuple):
    """The `stored` bytes of `url`, and their `content`: the same stream, unless compressed."""

    url: str
    stored: PeekedStream
    content: PeekedStream


@contextmanager
def open_input(url: str) -> Iterator[TextInput]:
    """Open `url`. In this context, any failure to read or decode raises DataUnavailableError."""
    with open_stream(url) as file:
        stored = PeekedStream(file)
        codecs = [n for n, magic in _COMPRESSION_SIGNATURES.items() if re.match(magic, stored.head)]
        content = PeekedStream(_open_decompressor(stored, codecs[0])) if codecs else stored
        yield TextInput(url, stored, content)


def _open_decompressor(stream: Any, codec: str) -> Any:
    if codec == "xz":
        return _XzReader(stream)
    import pyarrow

    return pyarrow.CompressedInputStream(pyarrow.PythonFile(stream, "r"), codec)


def read_input_status(url: str) -> FileStatus | None:
    """Return the status of `url`, or None for a pipe or a server that reports no size."""
    try:
        return read_status(url)
    except DataUnavailableError:
        if exists(url) if is_url(url) else Path(url).is_fifo():
            return None
        raise
