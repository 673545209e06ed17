"""The keys of jobs' blobs, and of the lists of token files that archived jobs share.

==========================  =========================================================
`blobs/ID/BLOB_ID/PART`     a specification, plan or placement, split into parts
`blobs/ID/BLOB_ID/shared`   instead, a `SharedSpecification`
`file-lists/HASH/data/PART` a compressed list of token files, split into parts
`file-lists/HASH/count`     the number of jobs that refer to it, and a nonce
==========================  =========================================================
"""

import logging
import zlib
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import lru_cache

import msgspec

from soapstone.controller.metadata.store import MAX_VALUE_BYTES, MetadataStore
from soapstone.protocol.encoding import compress_value, decompress_value
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.record import JobRecord

logger = logging.getLogger(__name__)

SHARED_PART = "shared"
JOBS_PER_READ = 100


class SharedSpecification(msgspec.Struct, frozen=True):
    """An encoded specification is `head`, then the file list `file_list_id`, then `tail`."""

    head: bytes
    file_list_id: str
    tail: bytes


def get_blob_prefix(job_id: str, blob_id: str) -> str:
    """Return the prefix of the keys of one blob."""
    return f"blobs/{job_id}/{blob_id}/"


def split_blob(prefix: str, data: bytes) -> Iterator[dict[str, bytes]]:
    """Yield the puts of the transactions that store `data` under `prefix`."""
    for part, start in enumerate(range(0, len(data), MAX_VALUE_BYTES)):
        yield {f"{prefix}{part:06}": data[start : start + MAX_VALUE_BYTES]}


def read_file_list(store: MetadataStore, file_list_id: str) -> bytes:
    """Return a compressed list of token files, which is empty if it is missing or corrupt."""
    entries = store.read_prefixes([f"file-lists/{file_list_id}/data/"])
    data = b"".join(value for _, value in entries)
    return data if hash_bytes(data) == file_list_id else b""


def read_blobs(store: MetadataStore, records: Sequence[JobRecord]) -> list[dict[str, bytes]]:
    """Return the blobs of each of `records`, by id.

    A missing or corrupt blob is empty, so that decoding it fails only its own job.
    """
    parts: dict[str, dict[str, bytes]] = defaultdict(dict)
    prefixes = [f"blobs/{record.job_id}/" for record in records if not record.is_deleted]
    for start in range(0, len(prefixes), JOBS_PER_READ):
        for key, value in store.read_prefixes(prefixes[start : start + JOBS_PER_READ]):
            directory, _, part = key.rpartition("/")
            parts[f"{directory}/"][part] = value

    @lru_cache(maxsize=1)
    def decompress_file_list(file_list_id: str) -> bytes:
        data = read_file_list(store, file_list_id)
        return data and zlib.decompress(data)

    def assemble_blob(job_id: str, blob_id: str) -> bytes:
        values = parts[get_blob_prefix(job_id, blob_id)]
        data = b"".join(value for part, value in values.items() if part != SHARED_PART)
        if hash_bytes(data) == blob_id:  # Beside a shared one, it was restored from a node.
            return data
        if SHARED_PART in values:
            shared = decompress_value(values[SHARED_PART], SharedSpecification)
            if file_list := decompress_file_list(shared.file_list_id):
                return compress_value(msgspec.Raw(shared.head + file_list + shared.tail))
        logger.warning("blob %s of job %s was replaced or is corrupt", blob_id, job_id)
        return b""

    return [{key: assemble_blob(r.job_id, key) for key in r.get_blob_ids()} for r in records]
