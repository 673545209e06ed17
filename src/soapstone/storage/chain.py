"""Chains. A stored state of a chunk is a snapshot, then the gradient of each later step."""

import itertools
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import msgspec

from soapstone.optimizer.state import format_digest, hash_chunk
from soapstone.spec.settings import NonNegativeInt


class LoggedUpdate(msgspec.Struct, frozen=True, array_like=True):
    """The `Coefficients` that AdamW applied a gradient with, and the chunk's resulting digest."""

    coefficients: tuple[float, ...]
    digest: str


class Link(msgspec.Struct, frozen=True, array_like=True):
    """One step of one chunk: a snapshot, or with an `update`, a gradient, which may be packed."""

    byte_count: NonNegativeInt
    checksum: str
    update: LoggedUpdate | None = None

    @property
    def digest(self) -> str:
        """The digest of the chunk's state after this step."""
        return self.checksum if self.update is None else self.update.digest


def compute_checksum(
    number: int, step: int, update: LoggedUpdate | None, pieces: Iterable[Any]
) -> str:
    """Return the checksum of a link with the bytes `pieces`. A snapshot's is the chunk's digest."""
    prefix = [] if update is None else [msgspec.msgpack.encode(update)]
    return format_digest(hash_chunk(number, step, itertools.chain(prefix, pieces)))


def verify_links(number: int, step: int, links: Sequence[Link], stream: "PieceStream") -> bool:
    """Consume the bytes of `links`, which end at `step`, and return whether all are valid."""
    checksums = [
        compute_checksum(number, link_step, link.update, stream.take_bytes(link.byte_count))
        for link_step, link in enumerate(links, step - len(links) + 1)
    ]
    return checksums == [link.checksum for link in links]


class PieceStream:
    """Cuts large pieces at link boundaries, so that one system call moves many small links."""

    def __init__(self, pieces: Iterator[memoryview]) -> None:
        self._pieces = pieces
        self._rest = memoryview(b"")

    def take_bytes(self, byte_count: int) -> Iterator[memoryview]:
        """Yield the next `byte_count` bytes. Each piece is valid until the next is yielded."""
        while byte_count:
            rest = self._rest or next(self._pieces)
            piece, self._rest = rest[:byte_count], rest[byte_count:]
            byte_count -= len(piece)
            yield piece
