"""Checksums of a file's blocks, with which a reader verifies a range without reading the rest.

A block's checksum is the sum of those of its leaves, modulo 2 ** 32. So one list of leaf checksums
gives the blocks of any size, and a block's checksum verifies that list. See journal/hash-cache.md.
"""

from collections.abc import Callable

import msgspec
import numpy as np
import xxhash

from soapstone.data.files import BLOCK_BYTES, read_range
from soapstone.spec.errors import DataChangedError
from soapstone.spec.job import LEAF_BYTES, BlockChecksums, InputFile

SMALL_BLOCK_BYTES = 1 << 18
"""Files with blocks of this size are small enough for a node to hash them whole."""

MAX_SMALL_BLOCK_COUNT = 1 << 16

_MIN_LARGE_BLOCK_BYTES = 1 << 20
_MAX_BLOCK_COUNT = 1 << 19
"""The job stores the checksums, which take at most 2 MiB, and 4 bytes more for each file."""

_PAGE_BYTES = 4096

HEAD_BYTES = 4096
"""The start of a file, which may have a header."""

CHECKSUM_BYTES = 4
_CHECKSUM_DTYPE = np.dtype("<u4")


def choose_block_bytes(total_bytes: int) -> int:
    """Return the block size, a power of two, for a corpus of `total_bytes`."""
    if total_bytes <= MAX_SMALL_BLOCK_COUNT * SMALL_BLOCK_BYTES:
        return SMALL_BLOCK_BYTES
    return max(_MIN_LARGE_BLOCK_BYTES, 1 << ((total_bytes - 1) // _MAX_BLOCK_COUNT).bit_length())


class FileHashes(msgspec.Struct, frozen=True, array_like=True):
    """The hashes of a whole file. `zero_bytes` counts the bytes of its all-zero pages.

    `max_words` are its largest unsigned 16-bit and 32-bit words after the first `HEAD_BYTES`.
    """

    content_hash: str
    zero_bytes: int
    max_words: tuple[int, int]
    leaf_checksums: bytes

    def build_blocks(self, block_bytes: int) -> BlockChecksums:
        """Return the checksums for `block_bytes`, a multiple of `LEAF_BYTES`."""
        return BlockChecksums(block_bytes, _sum_leaves(self.leaf_checksums, block_bytes), True)


def hash_file(url: str, size_bytes: int) -> FileHashes:
    """Return the hashes of the file `url`, which it reads once."""
    digest = xxhash.xxh3_64()
    checksums = []
    zero_bytes = max_uint16 = max_uint32 = 0
    for start in range(0, size_bytes, BLOCK_BYTES):
        content = read_range(url, start, min(start + BLOCK_BYTES, size_bytes))
        digest.update(content)
        checksums.append(_compute_leaf_checksums(content, start))
        zero_bytes += _count_zero_bytes(content)
        words = memoryview(content)[0 if start else HEAD_BYTES :]
        max_uint16 = int(np.frombuffer(words, "<u2", len(words) // 2).max(initial=max_uint16))
        max_uint32 = int(np.frombuffer(words, "<u4", len(words) // 4).max(initial=max_uint32))
    return FileHashes(digest.hexdigest(), zero_bytes, (max_uint16, max_uint32), b"".join(checksums))


def _compute_leaf_checksums(content: bytes, offset: int) -> bytes:
    """Return the checksum of each leaf, seeded with its file offset to detect swapped leaves."""
    view = memoryview(content)
    hashes = [
        xxhash.xxh3_64_intdigest(view[start : start + LEAF_BYTES], offset + start)
        for start in range(0, len(view), LEAF_BYTES)
    ]
    return np.array(hashes, np.uint64).astype(_CHECKSUM_DTYPE).tobytes()


def _sum_leaves(leaf_checksums: bytes, block_bytes: int) -> bytes:
    leaves = np.frombuffer(leaf_checksums, _CHECKSUM_DTYPE)
    starts = np.arange(0, len(leaves), block_bytes // LEAF_BYTES)
    return np.add.reduceat(leaves, starts, dtype=_CHECKSUM_DTYPE).tobytes()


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
    checksums = _compute_checksums(content, offset, blocks)
    for index, position in zip(indices, range(0, len(checksums), CHECKSUM_BYTES), strict=True):
        checksum = checksums[position : position + CHECKSUM_BYTES]
        if not blocks.checksums.startswith(checksum, index * CHECKSUM_BYTES):
            raise DataChangedError(
                f"the content of {frozen.url} has changed since submission, in the "
                f"{block_bytes} bytes from offset {index * block_bytes}"
            )
    return content[start - offset : stop - offset]


def read_by_leaves(
    frozen: InputFile,
    blocks: BlockChecksums,
    start: int,
    stop: int,
    read_checksums: Callable[[range], bytes | None],
) -> bytes | None:
    """Return the bytes from `start` to `stop`, reading only the leaves that contain them.

    `read_checksums` returns cached leaf checksums, which are first verified against `blocks`.
    Return None if they are absent or any checksum differs; the caller must then read whole blocks.
    """
    block_bytes = blocks.block_bytes
    indices = range(start // block_bytes, -(-stop // block_bytes))
    block_stop = min(indices.stop * block_bytes, frozen.size_bytes)
    leaves = range(indices.start * block_bytes // LEAF_BYTES, -(-block_stop // LEAF_BYTES))
    checksums = read_checksums(leaves)
    expected = blocks.checksums[indices.start * CHECKSUM_BYTES : indices.stop * CHECKSUM_BYTES]
    if checksums is None or _sum_leaves(checksums, block_bytes) != expected:
        return None
    offset = start // LEAF_BYTES * LEAF_BYTES
    content = read_range(frozen.url, offset, min(stop + -stop % LEAF_BYTES, frozen.size_bytes))
    position = (offset // LEAF_BYTES - leaves.start) * CHECKSUM_BYTES
    if not checksums.startswith(_compute_leaf_checksums(content, offset), position):
        return None
    return content[start - offset : stop - offset]


def _compute_checksums(content: bytes, offset: int, blocks: BlockChecksums) -> bytes:
    """Return the checksums of `content`, which starts at `offset`, in the format of `blocks`."""
    if blocks.has_leaves:
        return _sum_leaves(_compute_leaf_checksums(content, offset), blocks.block_bytes)
    view = memoryview(content)
    return b"".join(
        xxhash.xxh3_64_digest(view[start : start + blocks.block_bytes])[:CHECKSUM_BYTES]
        for start in range(0, len(view), blocks.block_bytes)
    )
