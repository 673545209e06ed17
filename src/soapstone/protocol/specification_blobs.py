"""The compressed form of a specification, in which a long list of token files is a segment.

Such a blob is one zlib stream, followed by a trailer that `zlib.decompress` ignores. Its three
segments are compressed independently, so all jobs of one corpus have the same middle one. They
store, read, hold and decode it once.
"""

import struct
import zlib
from collections.abc import Iterator, Mapping, MutableMapping
from functools import lru_cache
from typing import NamedTuple

import msgspec

from soapstone.protocol.api import Specification
from soapstone.protocol.encoding import compress_value
from soapstone.protocol.file_lists import add_files, decode_files, find_file_list
from soapstone.protocol.identity import hash_bytes
from soapstone.spec.job import TokenFile

MIN_SEGMENT_BYTES = 64 << 10
"""A list that is shorter in MessagePack is compressed with the rest."""
CACHED_LIST_COUNT = 16

_NO_FILES = msgspec.msgpack.encode(())
_ZLIB_HEADER = b"\x78\x01"
_MAGIC = b"soapstone files\0"
# The lengths of the head and of the tail, the hash of the list's segment, and the magic.
_TRAILER = struct.Struct("<II16s16s")


class Segments(NamedTuple):
    """Consecutive parts of a blob. `tail` includes the trailer.

    `file_list` is empty until it has been read from the metadata.
    """

    head: bytes
    file_list: bytes
    tail: bytes

    @property
    def file_list_id(self) -> str:
        """The hash of `file_list`."""
        return bytes(_TRAILER.unpack(self.tail[-_TRAILER.size :])[2]).hex()


def compress_specification(specification: Specification) -> bytes:
    """Return the blob of `specification`, which `decompress_value` can read."""
    encoded = msgspec.msgpack.encode(specification)
    files = find_file_list(encoded)
    before, _, after = encoded.partition(files)
    # The same bytes may also occur earlier, in the model's config.
    if len(files) < MIN_SEGMENT_BYTES or find_file_list(before + _NO_FILES + after) != _NO_FILES:
        return compress_value(msgspec.Raw(encoded))
    head = _ZLIB_HEADER + _deflate_segment(before, zlib.Z_FULL_FLUSH)
    file_list = _deflate_segment(files, zlib.Z_FULL_FLUSH)
    tail = _deflate_segment(after, zlib.Z_FINISH) + zlib.adler32(encoded).to_bytes(4, "big")
    file_list_id = bytes.fromhex(hash_bytes(file_list))
    trailer = _TRAILER.pack(len(head), len(tail) + _TRAILER.size, file_list_id, _MAGIC)
    return b"".join((head, file_list, tail, trailer))


def split_segments(blob: bytes) -> Segments | None:
    """Return the segments of `blob`, if it has any. Its `file_list` may have been left out."""
    if len(blob) < _TRAILER.size or not blob.endswith(_MAGIC):
        return None
    head_bytes, tail_bytes, _, _ = _TRAILER.unpack(blob[-_TRAILER.size :])
    if head_bytes + tail_bytes > len(blob):
        return None
    return Segments(blob[:head_bytes], blob[head_bytes:-tail_bytes], blob[-tail_bytes:])


def decode_segments(segments: Segments) -> Specification:
    """Return the specification, in a time that depends on its list only if that is not cached."""
    _check_file_list(segments)
    return add_files(decode_without_files(segments), _decode_file_list(segments.file_list))


def decode_without_files(segments: Segments) -> Specification:
    """Return the specification with an empty list of training files."""
    before = _inflate_segment(segments.head.removeprefix(_ZLIB_HEADER))
    encoded = before + _NO_FILES + _inflate_segment(segments.tail)
    return msgspec.msgpack.decode(encoded, type=Specification)


class BlobTable(MutableMapping[str, bytes]):
    """Blobs by id. Tables share equal lists of files, so reading such a blob copies it.

    `decoded` has specifications that were decoded ahead of their use.
    """

    def __init__(self, blobs: Mapping[str, bytes | Segments]) -> None:
        self._values: dict[str, bytes | Segments] = {}
        self.decoded: dict[str, Specification] = {}
        self.add_blobs(blobs)

    def add_blobs(self, blobs: Mapping[str, bytes | Segments]) -> None:
        """Add `blobs`, without a copy if they are another table."""
        if isinstance(blobs, BlobTable):
            self._values |= blobs._values
            self.decoded |= blobs.decoded
        else:
            for blob_id, value in blobs.items():
                self[blob_id] = value

    def get_segments(self, blob_id: str) -> Segments | None:
        """Return the segments of a blob that has any, without a copy."""
        value = self._values.get(blob_id)
        return value if isinstance(value, Segments) else None

    def list_lost_ids(self) -> set[str]:
        """Return the ids of the blobs that the metadata has lost, and that are thus empty."""
        return {blob_id for blob_id, value in self._values.items() if not value}

    def __getitem__(self, blob_id: str) -> bytes:
        value = self._values[blob_id]
        if not isinstance(value, Segments):
            return value
        _check_file_list(value)
        return b"".join(value)

    def __setitem__(self, blob_id: str, value: bytes | Segments) -> None:
        if segments := split_segments(value) if isinstance(value, bytes) else value:
            value = segments._replace(file_list=_intern_segment(segments.file_list))
        self._values[blob_id] = value

    def __delitem__(self, blob_id: str) -> None:
        del self._values[blob_id]
        self.decoded.pop(blob_id, None)

    def __iter__(self) -> Iterator[str]:
        return iter(self._values)

    def __len__(self) -> int:
        return len(self._values)


def _check_file_list(segments: Segments) -> None:
    if not segments.file_list:
        raise RuntimeError(f"the list of token files {segments.file_list_id} has not been read")


def _deflate_segment(data: bytes, flush_mode: int) -> bytes:
    compressor = zlib.compressobj(level=1, wbits=-zlib.MAX_WBITS)
    return compressor.compress(data) + compressor.flush(flush_mode)


def _inflate_segment(segment: bytes) -> bytes:
    return zlib.decompressobj(-zlib.MAX_WBITS).decompress(segment)


@lru_cache(maxsize=CACHED_LIST_COUNT)
def _decode_file_list(segment: bytes) -> tuple[TokenFile, ...]:
    return decode_files(_inflate_segment(segment), "msgpack")


@lru_cache(maxsize=CACHED_LIST_COUNT)
def _intern_segment(segment: bytes) -> bytes:
    return segment
