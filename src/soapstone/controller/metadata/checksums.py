"""The checksums that follow each stored value, and cover it together with its key.

XXH3 detects corruption. Adler-32 is a sum and a position-weighted sum of the bytes, so it locates
and corrects one wrong byte where no other member has a copy. Both are in Base64, so that a
release without checksums can print the value of `version` when it refuses the store.
"""

import binascii
import zlib
from base64 import b64decode, b64encode

import xxhash

TRAILER_BYTES = 17
_ADLER_MODULUS = 65521


def append_checksum(key: bytes, value: bytes) -> bytes:
    """Return what is stored for `value` under `key`."""
    data = key + value
    checksums = zlib.adler32(data).to_bytes(4) + xxhash.xxh3_64_digest(data, seed=len(key))
    return value + b" " + b64encode(checksums)


def verify_checksum(key: bytes, stored: bytes) -> bytes | None:
    """Return the value in `stored`, or None if it does not match its checksum."""
    value = stored[:-TRAILER_BYTES]
    return value if append_checksum(key, value) == stored else None


def correct_entry(key: bytes, stored: bytes) -> tuple[bytes, bytes] | None:
    """Return the key and value of an entry with at most one wrong byte, or else None."""
    value = stored[:-TRAILER_BYTES]
    trailer = stored[-TRAILER_BYTES:]
    if len(trailer) < TRAILER_BYTES:
        return None
    expected_trailer = append_checksum(key, value)[-TRAILER_BYTES:]
    if sum(a != b for a, b in zip(trailer, expected_trailer, strict=True)) <= 1:
        return key, value
    try:
        expected_weighted, expected_sum = divmod(int.from_bytes(b64decode(trailer)[:4]), 2**16)
    except binascii.Error:
        return None
    data = key + value
    actual_weighted, actual_sum = divmod(zlib.adler32(data), 2**16)
    error = (actual_sum - expected_sum + 255) % _ADLER_MODULUS - 255
    if not 0 < abs(error) <= 255:
        return None
    weight = (actual_weighted - expected_weighted) * pow(error, -1, _ADLER_MODULUS)
    for index in range((len(data) - weight) % _ADLER_MODULUS, len(data), _ADLER_MODULUS):
        candidate = data[:index] + bytes([(data[index] - error) % 256]) + data[index + 1 :]
        entry = (candidate[: len(key)], candidate[len(key) :])
        if append_checksum(*entry).endswith(trailer):
            return entry
    return None
