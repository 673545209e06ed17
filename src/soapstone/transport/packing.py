"""Payloads that a mesh packs just before it encrypts them, and unpacks as they arrive.

Such a payload travels as segments, each `SEGMENT_HEADER` and its packed bytes. Those arrive at the
end of the segment's own memory, so a receiver needs no buffer. The frame's checksum is that of the
unpacked bytes, so it covers the codec too.
"""

import struct
from collections.abc import Callable
from typing import NamedTuple

from soapstone.transport.frames import ChecksumError

SEGMENT_HEADER = struct.Struct("<II")
"""The unpacked and the packed size."""

SEGMENT_ALIGNMENT = 4096
"""Each segment but the last has a multiple of this many unpacked bytes."""


class Codec(NamedTuple):
    """A lossless code, whose functions run on the mesh's I/O thread.

    `pack(target, source)` returns the bytes written, at most `len(source)`. `unpack(values,
    packed_bytes)` fills `values` from its own last bytes, or raises ValueError.
    """

    pack: Callable[[memoryview, memoryview], int]
    unpack: Callable[[memoryview, int], None]


class PackedPayload(NamedTuple):
    """The bytes of the source or the target of a payload. Both ends need the same `codec`."""

    data: memoryview
    codec: Codec


def pack_segment(payload: PackedPayload, buffer: memoryview) -> memoryview:
    """Return the part of `buffer` into which `payload` was written as one segment."""
    packed_bytes = payload.codec.pack(buffer[SEGMENT_HEADER.size :], payload.data)
    SEGMENT_HEADER.pack_into(buffer, 0, len(payload.data), packed_bytes)
    return buffer[: SEGMENT_HEADER.size + packed_bytes]


class SegmentReader:
    """Says where the bytes of one packed `payload` go, and unpacks each complete segment."""

    def __init__(self, payload: PackedPayload) -> None:
        self._remaining, self._codec = payload
        self._header = memoryview(bytearray(SEGMENT_HEADER.size))
        self._segment: memoryview | None = None
        self._packed_bytes = 0

    def list_first_buffers(self) -> list[memoryview]:
        """Return the target of the payload's first bytes."""
        return [self._header]

    def list_next_buffers(self) -> list[memoryview]:
        """Return the next target after the last one has been filled, or none at the payload's end.

        The bytes are not authenticated yet, so any values must be harmless.
        """
        if self._segment is None:
            byte_count, self._packed_bytes = SEGMENT_HEADER.unpack(self._header)
            if not 0 < self._packed_bytes <= byte_count <= len(self._remaining):
                raise ChecksumError(
                    f"the payload of a frame has a segment of {self._packed_bytes} packed and"
                    f" {byte_count} unpacked bytes, but {len(self._remaining)} bytes remain"
                )
            self._segment = self._remaining[:byte_count]
            self._remaining = self._remaining[byte_count:]
            return [self._segment[-self._packed_bytes :]]
        try:
            self._codec.unpack(self._segment, self._packed_bytes)
        except ValueError as error:
            raise ChecksumError(f"the payload of a frame does not unpack: {error}") from None
        self._segment = None
        return [self._header] if self._remaining else []
