"""The compressed encoding of large values: jobs, plans and placements."""

import zlib
from typing import TypeVar

import msgspec

T = TypeVar("T")


def compress_value(value: object) -> bytes:
    """Return `value` as compressed MessagePack."""
    return zlib.compress(msgspec.msgpack.encode(value), level=1)


def decompress_value(data: bytes, value_type: type[T]) -> T:
    """Return the value of type `value_type` that `compress_value` encoded as `data`."""
    return msgspec.msgpack.decode(zlib.decompress(data), type=value_type)
