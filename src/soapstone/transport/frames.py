"""Length-prefixed MessagePack frames, and buffer lists for scatter-gather I/O."""

import struct
from collections.abc import Iterable
from typing import Any

import msgspec

MAX_MESSAGE_BYTES = 64 << 20
MAX_IO_VECTORS = 1024

_LENGTH = struct.Struct("<I")
LENGTH_BYTES = _LENGTH.size


class FrameError(ConnectionError):
    """A frame exceeds its size limit or does not decode. The connection is unusable."""


def encode_frame(message: object) -> bytes:
    """Return `message` with its length prefix. Integers in it must fit in 64 bits."""
    body = msgspec.msgpack.encode(message)
    _check_length(len(body))
    return _LENGTH.pack(len(body)) + body


def decode_length(prefix: bytes | bytearray) -> int:
    """Return the body length in `prefix`, or raise FrameError before any of the body is read."""
    return _check_length(_LENGTH.unpack(prefix)[0])


def decode_body(decoder: msgspec.msgpack.Decoder, body: bytes | bytearray) -> Any:
    """Return the message in `body`, or raise FrameError."""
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


def _check_length(length: int) -> int:
    if length > MAX_MESSAGE_BYTES:
        raise FrameError(f"a message of {length} bytes exceeds the limit of {MAX_MESSAGE_BYTES}")
    return length
