"""Segment files: the bytes of chunks, zero padding to a whole block, and a `SegmentIndex`.

A file has the suffix ".partial" until it is fsynced, so every ".segment" file is complete.
"""

import errno
import io
import os
import re
import time
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Annotated

import msgspec

from soapstone.atomic_files import sync_path
from soapstone.protocol.checkpoint import StateKey
from soapstone.spec.settings import NonNegativeInt
from soapstone.storage.chain import Link
from soapstone.storage.disk import (
    BLOCK_BYTES,
    Disk,
    open_direct,
    round_up_to_block,
    write_all,
)
from soapstone.storage.envelope import (
    FOOTER_BYTES,
    get_envelope_bytes,
    pack_envelope,
    unpack_envelope,
)
from soapstone.storage.errors import CorruptDataError, DiskError, ReadError
from soapstone.storage.ledger import SegmentId
from soapstone.transport.frames import MAX_MESSAGE_BYTES

# A piece is hashed while it is still in the cache. Smaller ones would take the GIL more often.
PIECE_BYTES = 1 << 20

_FILE_NAME = re.compile(r"(\d+)-(\d+)-(\d+)\.segment")


class ChunkEntry(msgspec.Struct, frozen=True, array_like=True):
    """The `links` of a chunk, back to back from `offset`. The last is of the segment's step.

    An owner writes one link. A copy has a whole chain, so that it depends on no other file.
    """

    number: NonNegativeInt
    offset: NonNegativeInt
    links: Annotated[tuple[Link, ...], msgspec.Meta(min_length=1)]

    @property
    def byte_count(self) -> int:
        """The size of all links."""
        return sum(link.byte_count for link in self.links)

    @property
    def has_snapshot(self) -> bool:
        """Whether the entry is valid without the chunk's state of an earlier step."""
        return self.links[0].update is None


class SegmentIndex(msgspec.Struct, frozen=True):
    """The content of a segment. `base_generation` is that of its `WriteSegment`."""

    job_id: str
    key: StateKey
    entries: tuple[ChunkEntry, ...]
    base_generation: int | None = None


def format_file_name(segment_id: SegmentId) -> str:
    """Return "<step>-<generation>-<sequence>.segment"."""
    return f"{segment_id.key.step}-{segment_id.key.generation}-{segment_id.sequence}.segment"


def parse_file_name(name: str) -> SegmentId | None:
    """Return the segment that has the file name `name`, if any."""
    match = _FILE_NAME.fullmatch(name)
    return match and SegmentId(StateKey(int(match[1]), int(match[2])), int(match[3]))


def read_index(path: Path) -> SegmentIndex:
    """Return the index of the segment at `path`, or raise CorruptDataError or DiskError."""
    with _classify_read_errors(path), path.open("rb") as file:
        file_bytes = file.seek(0, os.SEEK_END)
        file.seek(max(0, file_bytes - FOOTER_BYTES))
        index_bytes = get_envelope_bytes(file.read())
        if index_bytes > min(file_bytes, MAX_MESSAGE_BYTES):
            raise CorruptDataError(f"an index of {index_bytes} bytes is too large")
        file.seek(file_bytes - index_bytes)
        return unpack_envelope(file.read(), SegmentIndex)


def restore_index(disk: Disk, path: Path, index: SegmentIndex) -> None:
    """Append `index` to the file at `path`, unless the file ends with it or does not exist."""
    with disk.track_call(), suppress(CorruptDataError):
        if read_index(path) == index:
            return
    with disk.track_write(), suppress(FileNotFoundError):
        descriptor = os.open(path, os.O_WRONLY)
        try:
            write_all(descriptor, pack_envelope(index), os.fstat(descriptor).st_size)
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def read_file_range(
    disk: Disk, path: Path, offset: int, byte_count: int, buffer: memoryview
) -> Generator[memoryview, None, None]:
    """Yield unverified bytes as pieces of the aligned `buffer`. Each is valid until the next."""
    with disk.track_call(), _classify_read_errors(path):
        descriptor = open_direct(path, os.O_RDONLY)
    try:
        stop = offset + byte_count
        while offset < stop:
            block_offset = offset - offset % BLOCK_BYTES
            blocks = buffer[: round_up_to_block(stop - block_offset)]
            with disk.track_call(), _classify_read_errors(path):
                read_bytes = os.preadv(descriptor, [blocks], block_offset)
            piece = blocks[offset - block_offset : min(read_bytes, stop - block_offset)]
            if not piece:
                raise CorruptDataError(f"{path} ends before offset {stop}")
            offset += len(piece)
            yield piece
    finally:
        os.close(descriptor)


@contextmanager
def _classify_read_errors(path: Path) -> Iterator[None]:
    """Separate damage to the file from errors such as a lack of file descriptors."""
    try:
        yield
    except OSError as error:
        is_transient = error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
        error_type = DiskError if is_transient else ReadError
        raise error_type(f"reading {path} failed: {error.strerror or error}") from error


class SegmentWriter:
    """Writes one segment through the aligned `buffer`. Every disk failure is a DiskError.

    `disk_seconds` is the time that its writes and fsyncs have taken, without `before_write`.
    """

    index: SegmentIndex

    def __init__(
        self, disk: Disk, path: Path, buffer: memoryview, before_write: Callable[[], None]
    ) -> None:
        self._before_write = before_write
        self._disk, self._path, self._buffer = disk, path, buffer
        self._partial_path = path.with_suffix(".partial")
        self._flushed_bytes = self.buffered_bytes = self._expected_bytes = 0
        self.disk_seconds = 0.0
        with disk.track_write():
            self._descriptor = open_direct(self._partial_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)

    @property
    def buffer_bytes(self) -> int:
        """The size of the buffer."""
        return len(self._buffer)

    @property
    def offset(self) -> int:
        """The position in the file of the next byte."""
        return self._flushed_bytes + self.buffered_bytes

    def expect_bytes(self, byte_count: int) -> None:
        """Announce `byte_count` further bytes. A disk that they fill requires space for all."""
        self._expected_bytes = max(self._expected_bytes, self.offset + byte_count)

    def append_bytes(
        self, byte_count: int, fill_piece: Callable[[memoryview], object]
    ) -> Iterator[memoryview]:
        """Let `fill_piece` produce `byte_count` bytes in the buffer, and yield each piece."""
        self.expect_bytes(byte_count)
        stop = self.offset + byte_count
        while self.offset < stop:
            if self.buffered_bytes == len(self._buffer):
                self._flush_buffer()
            piece = self._buffer[self.buffered_bytes :][: min(PIECE_BYTES, stop - self.offset)]
            fill_piece(piece)
            self.buffered_bytes += len(piece)
            self._disk.transferred_bytes += len(piece)
            yield piece

    def append_data(self, data: bytes | memoryview) -> None:
        """Append a copy of `data`."""
        for _ in self.append_bytes(len(data), io.BytesIO(data).readinto):
            pass

    def finish(
        self,
        job_id: str,
        key: StateKey,
        entries: Sequence[ChunkEntry],
        base_generation: int | None = None,
    ) -> None:
        """Append the index, and make the file and its final name durable."""
        index = SegmentIndex(job_id, key, tuple(entries), base_generation)
        envelope = pack_envelope(index)
        tail = envelope.rjust(round_up_to_block(self.offset + len(envelope)) - self.offset, b"\0")
        self.append_data(tail)
        self._flush_buffer()
        with self._time_write():
            os.fsync(self._descriptor)
            self._partial_path.rename(self._path)
            sync_path(self._path.parent)
        self.index = index

    def close(self, keep_file: bool) -> None:
        """Release the descriptor, and delete the file unless `keep_file`."""
        with self._disk.track_call():
            os.close(self._descriptor)
            for path in () if keep_file else (self._partial_path, self._path):
                with suppress(OSError):
                    path.unlink()

    @contextmanager
    def _time_write(self) -> Iterator[None]:
        start_time = time.monotonic()
        with self._disk.track_write(self._expected_bytes):
            yield
        self.disk_seconds += time.monotonic() - start_time

    def _flush_buffer(self) -> None:
        with self._disk.track_write(self._expected_bytes):
            self._before_write()
        with self._time_write():
            write_all(self._descriptor, self._buffer[: self.buffered_bytes], self._flushed_bytes)
        self._flushed_bytes, self.buffered_bytes = self.offset, 0
