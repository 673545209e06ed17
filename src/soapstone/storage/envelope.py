"""Versioned, checksummed metadata at the end of a byte string: MessagePack, then a footer."""

import struct
from typing import TypeVar

import msgspec
import xxhash

from soapstone.protocol.versions import STORAGE_VERSION
from soapstone.storage.errors import CorruptDataError

T = TypeVar("T")

_MAGIC = b"SOAPSTON"
_FOOTER = struct.Struct("<8sIIQ")
FOOTER_BYTES = _FOOTER.size


def pack_envelope(value: object) -> bytes:
    """Return `value` followed by a footer with the storage version, its length and its checksum."""
    body = msgspec.msgpack.encode(value)
    return body + _FOOTER.pack(_MAGIC, STORAGE_VERSION, len(body), xxhash.xxh3_64_intdigest(body))


def get_envelope_bytes(data: bytes) -> int:
    """Return the size of the envelope whose footer ends `data`, or raise CorruptDataError."""
    if len(data) < FOOTER_BYTES:
        raise CorruptDataError(f"{len(data)} bytes are too few for a footer")
    magic, version, body_bytes, _ = _FOOTER.unpack(data[-FOOTER_BYTES:])
    if magic != _MAGIC or not 1 <= version <= STORAGE_VERSION:
        raise CorruptDataError(
            f"the footer has magic {magic!r} and storage version {version},"
            f" expected {_MAGIC!r} and 1 to {STORAGE_VERSION}"
        )
    return body_bytes + FOOTER_BYTES


def unpack_envelope(data: bytes, value_type: type[T]) -> T:
    """Return the value of the envelope that ends `data`, or raise CorruptDataError."""
    body = data[-get_envelope_bytes(data) : -FOOTER_BYTES]
    if xxhash.xxh3_64_intdigest(body) != _FOOTER.unpack(data[-FOOTER_BYTES:])[3]:
        raise CorruptDataError("the metadata does not match its checksum")
    try:
        return msgspec.msgpack.decode(body, type=value_type)
    except msgspec.DecodeError as error:
        raise CorruptDataError(f"the metadata is invalid: {error}") from error
