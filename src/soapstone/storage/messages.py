"""The messages between a store and its clients. A connection carries one request at a time.

Writing::

    WriteSegment, the chunks' bytes, SegmentEnd  ->
                                                 <- SegmentStored, or Failure and a close

Reading::

    ReadChunks  ->
                <- for each chunk: Failure, or ChunkStart, its bytes, and ChunkEnd or Failure
"""

from typing import Annotated

import msgspec

from soapstone.protocol.checkpoint import StateKey
from soapstone.storage.segment import NonNegativeInt

STORE_LABEL = "store"
DEFAULT_TIMEOUT_SECONDS = 20.0
MAX_ZERO_BYTES = 1 << 36


class StoreMessage(msgspec.Struct, frozen=True, tag=True):
    """The base of all messages, which are tagged with their class name."""


class WriteSegment(StoreMessage, frozen=True):
    """Store `chunks`, given as (number, byte count), on behalf of `key.generation`."""

    job_id: str
    key: StateKey
    chunks: tuple[tuple[NonNegativeInt, NonNegativeInt], ...]


class SegmentEnd(StoreMessage, frozen=True):
    """`partial_digest` is `format_digest` of the sum of the chunks' hashes."""

    partial_digest: str


class SegmentStored(StoreMessage, frozen=True):
    """The segment is fsynced in the store of node `holder`."""

    holder: str


class ReadChunks(StoreMessage, frozen=True):
    """Send the chunks `numbers` of the state `key`; with `part`, only that third of each."""

    job_id: str
    key: StateKey
    numbers: tuple[NonNegativeInt, ...]
    part: Annotated[int, msgspec.Meta(ge=0, le=2)] | None = None


class ReadZeros(StoreMessage, frozen=True):
    """Send `ChunkStart` and `byte_count` zeros, for measuring the network."""

    byte_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_ZERO_BYTES)]


class ChunkStart(StoreMessage, frozen=True):
    """`byte_count` bytes follow."""

    byte_count: NonNegativeInt


class ChunkEnd(StoreMessage, frozen=True):
    """The chunk on disk matched `digest`. `part_checksum` is the XXH3-64 of a requested part."""

    digest: str
    part_checksum: int | None = None


class Failure(StoreMessage, frozen=True):
    """The segment was not stored, or the chunk is missing or corrupt."""

    reason: str
