"""Frames with checksums, and buffer lists for scatter-gather I/O.

A frame is a `Prefix`, a MessagePack body and, only between workers, a payload of raw bytes. The
prefix has a checksum of its own, so that no reader allocates or waits for a corrupt length.
The checksums cover plaintext, so they also detect a bit that flips before or after `encryption`.
"""

import struct
import zlib
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import msgspec
import xxhash

MAX_MESSAGE_BYTES = 64 << 20
MAX_IO_VECTORS = 1024

_FIELDS = struct.Struct("<IQQQ")
_PREFIX = struct.Struct(f"<{_FIELDS.size}sI")
PREFIX_BYTES = _PREFIX.size

Bytes = bytes | bytearray | memoryview


class FrameError(ConnectionError):
    """A frame exceeds its size limit or does not decode. The connection is unusable."""


class ChecksumError(FrameError):
    """A frame changed between its sender and its receiver."""


class Prefix(NamedTuple):
    """The lengths and XXH3-64 checksums of a frame's parts. Their CRC-32 follows them."""

    body_bytes: int
    body_checksum: int
    payload_bytes: int
    payload_checksum: int


def encode_prefix(prefix: Prefix) -> bytes:
    """Return the `PREFIX_BYTES` bytes of `prefix`."""
    fields = _FIELDS.pack(*prefix)
    return _PREFIX.pack(fields, zlib.crc32(fields))


def decode_prefix(data: Bytes) -> Prefix:
    """Return the prefix in `data`, or raise FrameError before any of the body is read."""
    fields, checksum = _PREFIX.unpack(data)
    if zlib.crc32(fields) != checksum:
        raise ChecksumError("the prefix of a frame does not match its checksum")
    prefix = Prefix(*_FIELDS.unpack(fields))
    _check_length(prefix.body_bytes)
    return prefix


def add_prefix(body: bytes, payload: Sequence[Bytes] = ()) -> bytes:
    """Return the bytes of a frame that precede `payload`."""
    _check_length(len(body))
    payload_bytes = sum(map(len, payload))
    prefix = Prefix(len(body), _hash_buffers([body]), payload_bytes, _hash_buffers(payload))
    return encode_prefix(prefix) + body


def encode_frame(message: object) -> bytes:
    """Return the frame of `message`. Integers in it must fit in 64 bits."""
    return add_prefix(msgspec.msgpack.encode(message))


def verify_checksum(part: str, buffers: Sequence[Bytes], checksum: int) -> None:
    """Raise ChecksumError unless `buffers`, which hold `part` of a frame, have `checksum`."""
    if _hash_buffers(buffers) != checksum:
        raise ChecksumError(
            f"the {part} of a frame ({sum(map(len, buffers))} bytes) does not match its checksum"
        )


def decode_body(decoder: msgspec.msgpack.Decoder, prefix: Prefix, body: Bytes) -> Any:
    """Return the message in `body`, which followed `prefix`, or raise FrameError."""
    verify_checksum("body", [body], prefix.body_checksum)
    try:
        return decoder.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise FrameError(f"invalid message of {len(body)} bytes: {error}") from error


def cast_to_bytes(buffers: Iterable[Any]) -> list[memoryview]:
    """Return byte views of the non-empty ones among the C-contiguous `buffers`."""
    return [view.cast("B") for buffer in buffers if (view := memoryview(buffer)).nbytes]


def advance_buffers(buffers: list[memoryview], byte_count: int) -> None:
    """Remove the first `byte_count` bytes from the byte views in `buffers`, in place."""
    index = 0
    while byte_count and byte_count >= len(buffers[index]):
        byte_count -= len(buffers[index])
        index += 1
    del buffers[:index]
    if byte_count:
        buffers[0] = buffers[0][byte_count:]


def _hash_buffers(buffers: Sequence[Bytes]) -> int:
    if len(buffers) <= 1:
        return xxhash.xxh3_64_intdigest(buffers[0] if buffers else b"")
    hasher = xxhash.xxh3_64()
    for buffer in buffers:
        hasher.update(buffer)
    return hasher.intdigest()


def _check_length(length: int) -> None:
    if length > MAX_MESSAGE_BYTES:
        raise FrameError(f"a message of {length} bytes exceeds the limit of {MAX_MESSAGE_BYTES}")
