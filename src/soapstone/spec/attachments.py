"""Small files as blocks that are named by their hashes. See journal/attachments.md."""

import hashlib
import zlib
from collections.abc import Mapping

from soapstone.spec.errors import InputError
from soapstone.spec.job import Attachment, Job

BLOCK_BYTES = 480 << 10
MAX_COMPRESSED_BYTES = BLOCK_BYTES + 1024
"""A compressed block fits one value of the metadata store."""

MAX_BLOCK_COUNT = 512


def hash_block(content: bytes) -> str:
    """Return the id of a block. The hash is cryptographic, because users share equal blocks."""
    return hashlib.sha256(content).hexdigest()[:32]


def split_files(files: Mapping[str, bytes]) -> tuple[tuple[Attachment, ...], dict[str, bytes]]:
    """Return the attachments that describe `files`, and their blocks by id."""
    attachments = []
    blocks: dict[str, bytes] = {}
    for name, content in sorted(files.items()):
        parts = [content[i : i + BLOCK_BYTES] for i in range(0, len(content), BLOCK_BYTES)]
        block_ids = tuple(map(hash_block, parts))
        attachments.append(Attachment(name, block_ids))
        blocks.update(zip(block_ids, parts, strict=True))
    return tuple(attachments), blocks


def list_block_ids(job: Job) -> list[str]:
    """Return the ids of the blocks of all attachments of `job`, in order."""
    return [block_id for attachment in job.model.attachments for block_id in attachment.block_ids]


def check_attachments(job: Job) -> None:
    """Raise InputError if the attachments of `job` exceed the limit."""
    count = max(len(list_block_ids(job)), len(job.model.attachments))
    if count > MAX_BLOCK_COUNT:
        raise InputError(f"model.attachments has {count} blocks; the limit is {MAX_BLOCK_COUNT}")


def decompress_block(block_id: str, compressed: bytes | None) -> bytes | None:
    """Return the content of a block from `zlib.compress`, or None unless it has `block_id`."""
    decompressor = zlib.decompressobj()
    try:
        content = decompressor.decompress(compressed or b"", BLOCK_BYTES)
    except zlib.error:
        return None
    is_whole = decompressor.eof and not decompressor.unused_data
    return content if is_whole and content and hash_block(content) == block_id else None
