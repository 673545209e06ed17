"""The stored form of job records and the registry.

A transaction has both the old and the new value, and etcd limits it to 1.5 MiB. A large value is
therefore compressed: each pin repeats its job's skipped steps, and reservations repeat user names.
"""

import zlib
from typing import TypeVar

from msgspec import MsgspecError
from msgspec.msgpack import decode, encode

from soapstone.controller.metadata.store import MAX_TRANSACTION_BYTES, WriteRefusedError
from soapstone.protocol.encoding import decompress_value
from soapstone.protocol.record import JobRecord
from soapstone.protocol.registry import Registry

T = TypeVar("T", JobRecord, Registry)

MAX_UNCOMPRESSED_BYTES = 128 << 10
MAX_STORED_BYTES = MAX_TRANSACTION_BYTES // 2 - (8 << 10)
_ZLIB_HEADER = b"\x78"  # No MessagePack map starts with it.


def encode_stored(value: JobRecord | Registry) -> bytes:
    """Return the bytes to store for `value`."""
    data = encode(value)
    return data if len(data) <= MAX_UNCOMPRESSED_BYTES else zlib.compress(data, level=1)


def encode_bounded(value: T) -> bytes:
    """Like `encode_stored`, but refuse a `value` that no later term could load or replace."""
    name = type(value).__name__
    try:
        data = encode_stored(value)
        decode_stored(data, type(value))
    except (MsgspecError, TypeError, ValueError, OverflowError) as error:
        raise WriteRefusedError(f"its {name} is invalid: {error!a}") from error
    if len(data) > MAX_STORED_BYTES:
        raise WriteRefusedError(f"its {name} has {len(data)} bytes, above {MAX_STORED_BYTES}")
    return data


def decode_stored(data: bytes, value_type: type[T]) -> T:
    """Return the value that `encode_stored` has encoded as `data`."""
    if data.startswith(_ZLIB_HEADER):
        return decompress_value(data, value_type)
    return decode(data, type=value_type)
