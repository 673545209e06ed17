"""The compressed encoding of large values: jobs, plans and placements."""

import lzma
import zlib
from typing import TypeVar

import msgspec

T = TypeVar("T")

_BROADCAST_FILTERS = [{"id": lzma.FILTER_LZMA2, "dict_size": 1 << 20}]


def compress_value(value: object) -> bytes:
    """Return `value` as compressed MessagePack."""
    return zlib.compress(msgspec.msgpack.encode(value), level=1)


def decompress_value(data: bytes, value_type: type[T]) -> T:
    """Return the value of type `value_type` that `compress_value` encoded as `data`."""
    return msgspec.msgpack.decode(zlib.decompress(data), type=value_type)


def compress_broadcast(value: object) -> bytes:
    """Return a plan or schedule in about half the bytes of `compress_value`, 20 times as slowly.

    The planner's process does this once, and the controller sends the result to every node.
    """
    return lzma.compress(msgspec.msgpack.encode(value), filters=_BROADCAST_FILTERS)


def decompress_broadcast(data: bytes, value_type: type[T]) -> T:
    """Return the value of type `value_type` that `compress_broadcast` encoded as `data`."""
    return msgspec.msgpack.decode(lzma.decompress(data), type=value_type)
