"""The keys of jobs' blobs. A list of token files that jobs share is in `file_lists`.

==========================  ===========================================================
`blobs/ID/BLOB_ID/PART`     a specification, plan or placement, split into parts; of a
                            specification with `Segments`, only the head and the tail
`blobs/ID/BLOB_ID/shared`   instead, a `SharedSpecification` of an archived job
==========================  ===========================================================
"""

import logging
import zlib
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache

import msgspec

from soapstone.controller.metadata.store import MAX_VALUE_BYTES, MetadataStore
from soapstone.protocol.encoding import compress_value, decompress_value
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.record import JobRecord
from soapstone.protocol.specification_blobs import BlobTable, Segments, split_segments

logger = logging.getLogger(__name__)

SHARED_PART = "shared"
VALUES_PER_READ = 32
"""At most 16 MiB, so that the timeout of a request does not limit the total size of the blobs."""
CONCURRENT_READ_COUNT = 2
"""etcd encodes one response while the controller decodes another."""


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
        yield {get_part_key(prefix, part): data[start : start + MAX_VALUE_BYTES]}


def read_file_list(store: MetadataStore, file_list_id: str) -> bytes:
    """Return a compressed list of token files, which is empty if it is missing or corrupt."""
    return _read_file_lists(store, [file_list_id]).get(file_list_id, b"")


def _read_file_lists(store: MetadataStore, file_list_ids: Iterable[str]) -> dict[str, bytes]:
    """Return the intact ones by id."""
    ids = {f"file-lists/{file_list_id}/data/": file_list_id for file_list_id in file_list_ids}
    lists = _read_split_blobs(store, list(ids))
    return {ids[prefix]: data for prefix, data in lists if hash_bytes(data) == ids[prefix]}


def read_blobs(
    store: MetadataStore,
    records: Sequence[JobRecord],
    known: Mapping[str, BlobTable] | None = None,
    deferred_job_ids: Set[str] = frozenset(),
) -> list[BlobTable]:
    """Return the blobs of each of `records`, by id. `known` has a table for each blob to skip.

    A missing or corrupt blob is empty, so that decoding it fails only its own job.
    The lists of token files of `deferred_job_ids` are not read, unless another job has them too.
    """
    known = known or {}
    unknown = [(r.job_id, {key for key in r.get_blob_ids() if key not in known}) for r in records]
    tables = _read_tables(store, unknown, deferred_job_ids)
    for record, table in zip(records, tables, strict=True):
        for blob_id in filter(known.__contains__, record.get_blob_ids()):
            table.add_blobs(known[blob_id])
    return tables


def read_specifications(store: MetadataStore, records: Sequence[JobRecord]) -> list[BlobTable]:
    """Like `read_blobs`, but return only the specification of each of `records`."""
    return _read_tables(store, [(record.job_id, {record.specification_id}) for record in records])


def _read_tables(
    store: MetadataStore, jobs: list[tuple[str, set[str]]], deferred_job_ids: Set[str] = frozenset()
) -> list[BlobTable]:
    """Return a table for each of `jobs`, which are pairs of a job id and its blob ids."""
    blob_ids = {get_blob_prefix(job_id, key): key for job_id, keys in jobs for key in keys}
    incomplete: dict[str, Segments] = {}
    blobs: dict[str, bytes | Segments] = {}
    for prefix, data in _read_split_blobs(store, list(blob_ids)):
        if hash_bytes(data) == blob_ids[prefix]:
            blobs[prefix] = data
        elif segments := split_segments(data):
            incomplete[prefix] = segments
    deferred = {
        get_blob_prefix(job_id, key)
        for job_id, keys in jobs
        if job_id in deferred_job_ids
        for key in keys
    }
    needed_ids = {item.file_list_id for key, item in incomplete.items() if key not in deferred}
    file_lists = _read_file_lists(store, needed_ids)
    for prefix, segments in incomplete.items():
        if segments.file_list_id in file_lists:
            blobs[prefix] = segments._replace(file_list=file_lists[segments.file_list_id])
        elif segments.file_list_id not in needed_ids:
            blobs[prefix] = segments
    # These are read last, because a compaction may replace the parts meanwhile.
    shared_keys = [prefix + SHARED_PART for prefix in blob_ids if prefix not in blobs]
    shared_values = dict(_read_values(store, shared_keys))

    @lru_cache(maxsize=1)
    def decompress_file_list(file_list_id: str) -> bytes:
        data = read_file_list(store, file_list_id)
        return data and zlib.decompress(data)

    def assemble_blob(job_id: str, blob_id: str) -> bytes | Segments:
        prefix = get_blob_prefix(job_id, blob_id)
        if prefix in blobs:
            return blobs[prefix]
        if value := shared_values.get(prefix + SHARED_PART):
            shared = decompress_value(value, SharedSpecification)
            if file_list := decompress_file_list(shared.file_list_id):
                return compress_value(msgspec.Raw(shared.head + file_list + shared.tail))
        logger.warning("blob %s of job %s was replaced or is corrupt", blob_id, job_id)
        return b""

    return [BlobTable({key: assemble_blob(job_id, key) for key in keys}) for job_id, keys in jobs]


def _read_split_blobs(store: MetadataStore, prefixes: list[str]) -> Iterator[tuple[str, bytes]]:
    """Yield each of `prefixes` with its parts, up to the first that is short or missing."""
    parts: dict[str, list[bytes]] = {prefix: [] for prefix in prefixes}
    while prefixes:
        keys = {get_part_key(prefix, len(parts[prefix])): prefix for prefix in prefixes}
        prefixes = []
        for key, value in _read_values(store, list(keys)):
            parts[keys[key]].append(value)
            if len(value) == MAX_VALUE_BYTES:
                prefixes.append(keys[key])
    for prefix in list(parts):
        yield prefix, b"".join(parts.pop(prefix))


def _read_values(store: MetadataStore, keys: Sequence[str]) -> Iterator[tuple[str, bytes]]:
    batches = [keys[i : i + VALUES_PER_READ] for i in range(0, len(keys), VALUES_PER_READ)]
    with ThreadPoolExecutor(CONCURRENT_READ_COUNT) as executor:
        for entries in (executor.map if len(batches) > 1 else map)(store.read_prefixes, batches):
            yield from entries


def get_part_key(prefix: str, part_index: int) -> str:
    """Return the key of one part of the blob at `prefix`."""
    return f"{prefix}{part_index:06}"
