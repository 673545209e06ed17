"""The messages between a store and its clients. A connection carries one request at a time.

Writing::

    WriteSegment, the chunks' bytes, SegmentEnd  ->
                                                 <- SegmentStored, or Failure and a close
    ReplayChains                                 ->    to one holder, after a step's gradients
                                                 <- any number of ChainChecked, then ChainsReplayed

Reading::

    ReadChunks  ->
                <- for each chunk: Failure, or ChunkStart, its bytes, and ChunkEnd or Failure
    CheckChains ->                       only if a replay gave another digest
                <- for each chunk: ChainChecked, after any number of pending ones
    ListChunks  ->
                <- ChunksListed
"""

from typing import Annotated

import msgspec

from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.ranges import ChunkRanges
from soapstone.spec.commit_streams import MAX_STREAM_COUNT
from soapstone.spec.settings import NonNegativeInt
from soapstone.storage.chain import Link, LoggedUpdate

STORE_LABEL = "store"
DEFAULT_TIMEOUT_SECONDS = 20.0
MAX_ZERO_BYTES = 1 << 36


class StoreMessage(msgspec.Struct, frozen=True, tag=True):
    """The base of all messages, which are tagged with their class name."""


class NewLink(msgspec.Struct, frozen=True, array_like=True):
    """A `Link` of chunk `number`, whose checksum is not known yet."""

    number: NonNegativeInt
    byte_count: NonNegativeInt
    update: LoggedUpdate | None = None


class WriteSegment(StoreMessage, frozen=True):
    """Store `links` on behalf of `key.generation`.

    The gradients of a generation's first step apply to the state that `base_generation` computed.
    """

    job_id: str
    key: StateKey
    links: tuple[NewLink, ...]
    base_generation: int | None = None


class SegmentEnd(StoreMessage, frozen=True):
    """`checksum` is the sum of the links' checksums."""

    checksum: str


class SegmentStored(StoreMessage, frozen=True):
    """The segment is fsynced in the store of node `holder`.

    This acknowledges its chunks except `broken_chunks`, whose chains lack a valid earlier link.
    The disk's writes and fsyncs took `disk_seconds`.
    """

    holder: str
    broken_chunks: tuple[int, ...]
    disk_seconds: float = 0.0


class ReadChunks(StoreMessage, frozen=True):
    """Send the chunks `numbers` of the state `key`.

    With `part`, a chain that is a single snapshot is cut to that third of it.
    A connection whose identity is the expiry of a `ReadCredential` must show its `ticket`.
    """

    job_id: str
    key: StateKey
    numbers: tuple[NonNegativeInt, ...]
    part: Annotated[int, msgspec.Meta(ge=0, le=2)] | None = None
    ticket: str | None = None


class CheckChains(ReadChunks, frozen=True):
    """The reader could not replay these chains. Replay them, and drop those that fail."""


class ChainChecked(StoreMessage, frozen=True):
    """The store has replayed one chain, and has reported any loss to the controller.

    If it `is_pending`, or precedes `ChainsReplayed`, it only shows that the store is still working.
    """

    is_pending: bool = False


class ReplayChains(StoreMessage, frozen=True):
    """Replay the stored chains of the chunks `numbers` to the state `key`, and compare digests.

    Requests of different `stream`s are served concurrently. If the request `ends_chains`, the
    chunks' gradients of `key` have a segment of their own. The store replaces that with an fsynced
    segment of the replayed states, or else reports all of the chunks as broken.
    """

    job_id: str
    key: StateKey
    numbers: tuple[NonNegativeInt, ...]
    stream: Annotated[int, msgspec.Meta(ge=0, lt=MAX_STREAM_COUNT)] = 0
    ends_chains: bool = False


class ChainsReplayed(StoreMessage, frozen=True):
    """`broken_chunks` could not be replayed. `wrong_chunks` twice replayed to another digest.

    The store needed `seconds` to read and replay `byte_count` bytes.
    """

    broken_chunks: tuple[int, ...]
    wrong_chunks: tuple[int, ...]
    byte_count: int = 0
    seconds: float = 0.0


class ListChunks(StoreMessage, frozen=True):
    """Answer with `ChunksListed`."""

    job_id: str
    key: StateKey


class ChunksListed(StoreMessage, frozen=True):
    """The chunks of the requested state that are fsynced, and not known to be corrupt."""

    chunks: ChunkRanges


class CountLinks(StoreMessage, frozen=True):
    """Answer with `LinksCounted`."""

    job_id: str
    key: StateKey
    numbers: tuple[NonNegativeInt, ...]


class LinksCounted(StoreMessage, frozen=True):
    """The length of the chain of each requested chunk, or 0 if the store has none."""

    link_counts: tuple[int, ...]


class ReadZeros(StoreMessage, frozen=True):
    """Send `ChunkStart` and `byte_count` zeros, for measuring the network."""

    byte_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_ZERO_BYTES)]


class Echo(StoreMessage, frozen=True):
    """Is answered by itself, to test that a link carries full-size packets in both directions."""

    payload: bytes


class FollowBackup(StoreMessage, frozen=True):
    """Hands the connection to the node's backup service (`node.backup_messages`)."""


class ChunkStart(StoreMessage, frozen=True):
    """`byte_count` bytes follow: those of the chain `links`, or without any, a part."""

    byte_count: NonNegativeInt
    links: tuple[Link, ...] = ()


class ChunkEnd(StoreMessage, frozen=True):
    """The chain is valid and ends in `digest`. `part_checksum` is the XXH3-64 of a part."""

    digest: str
    part_checksum: int | None = None


class Failure(StoreMessage, frozen=True):
    """The segment was not stored, or the chunk is missing or corrupt."""

    reason: str
