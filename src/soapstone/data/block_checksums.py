"""Checksums of a file's blocks, with which a reader verifies a range without reading the rest."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import xxhash

from soapstone.data.files import BLOCK_BYTES, read_range
from soapstone.spec.errors import DataChangedError
from soapstone.spec.job import BlockChecksums, InputFile

SMALL_BLOCK_BYTES = 1 << 18
"""Files with blocks of this size are small enough for a node to hash them whole."""

MAX_SMALL_BLOCK_COUNT = 1 << 16

_MIN_LARGE_BLOCK_BYTES = 1 << 20
_MAX_BLOCK_COUNT = 1 << 19
"""The job stores the checksums, which take at most 2 MiB, and 4 bytes more for each file."""

_PAGE_BYTES = 4096

CHECKSUM_BYTES = 4
"""A checksum is this many leading bytes of the block's hash."""


def choose_block_bytes(total_bytes: int) -> int:
    """Return the block size, a power of two, for a corpus of `total_bytes`."""
    if total_bytes <= MAX_SMALL_BLOCK_COUNT * SMALL_BLOCK_BYTES:
        return SMALL_BLOCK_BYTES
    return max(_MIN_LARGE_BLOCK_BYTES, 1 << ((total_bytes - 1) // _MAX_BLOCK_COUNT).bit_length())


class FileHashes(NamedTuple):
    """The result of reading a whole file. `zero_bytes` are in pages that have only zeros."""

    content_hash: str
    blocks: BlockChecksums | None
    zero_bytes: int


def hash_file(url: str, size_bytes: int, block_bytes: int | None = None) -> FileHashes:
    """Return the hash of every byte and, with `block_bytes`, the checksums. It reads once."""
    digest = xxhash.xxh3_64()
    checksums: list[bytes] = []
    zero_bytes = 0
    read_bytes = max(BLOCK_BYTES, block_bytes or 0)
    for start in range(0, size_bytes, read_bytes):
        content = read_range(url, start, min(start + read_bytes, size_bytes))
        digest.update(content)
        if block_bytes:
            checksums += compute_checksums(content, block_bytes)
            zero_bytes += _count_zero_bytes(content)
    blocks = BlockChecksums(block_bytes, b"".join(checksums)) if block_bytes else None
    return FileHashes(digest.hexdigest(), blocks, zero_bytes)


def _count_zero_bytes(content: bytes) -> int:
    word_count = len(content) // _PAGE_BYTES * _PAGE_BYTES // 8
    pages = np.frombuffer(content, np.uint64, word_count).reshape(-1, _PAGE_BYTES // 8)
    if pages[:, 0].all():
        return 0
    return int(np.count_nonzero(pages.max(axis=1) == 0)) * _PAGE_BYTES


def read_verified_range(frozen: InputFile, blocks: BlockChecksums, start: int, stop: int) -> bytes:
    """Return the bytes from `start` to `stop`, or raise DataChangedError if a block differs."""
    block_bytes = blocks.block_bytes
    indices = range(start // block_bytes, -(-stop // block_bytes))
    offset = indices.start * block_bytes
    content = read_range(frozen.url, offset, min(indices.stop * block_bytes, frozen.size_bytes))
    for index, checksum in zip(indices, compute_checksums(content, block_bytes), strict=True):
        if not blocks.checksums.startswith(checksum, index * CHECKSUM_BYTES):
            raise DataChangedError(
                f"the content of {frozen.url} has changed since submission, in the "
                f"{block_bytes} bytes from offset {index * block_bytes}"
            )
    return content[start - offset : stop - offset]


def compute_checksums(content: bytes, block_bytes: int) -> Iterator[bytes]:
    """Yield the checksum of each `block_bytes` of `content`."""
    view = memoryview(content)
    for start in range(0, len(view), block_bytes):
        yield xxhash.xxh3_64_digest(view[start : start + block_bytes])[:CHECKSUM_BYTES]
