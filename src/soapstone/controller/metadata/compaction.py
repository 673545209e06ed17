"""Shrinks archived jobs: packs the rest of their history, and shares their lists of token files.

`archive/file-list/ID/` names the file list whose count includes the job.
"""

import zlib

import msgspec
from msgspec.msgpack import encode

from soapstone.controller.metadata.archive import UNCOMPACTED_PREFIX
from soapstone.controller.metadata.blobs import (
    SHARED_PART,
    SharedSpecification,
    get_blob_prefix,
)
from soapstone.controller.metadata.file_lists import Conditions, add_file_list, release_file_list
from soapstone.controller.metadata.history import pack_block
from soapstone.controller.metadata.layout import Term, get_archived_key
from soapstone.controller.metadata.store import MAX_VALUE_BYTES, MetadataStore, Transaction
from soapstone.protocol.encoding import compress_value, decompress_value
from soapstone.protocol.file_lists import MIN_SHARED_BYTES, find_file_list
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.record import JobRecord


def compact_next_job(store: MetadataStore, term: Term) -> bool:
    """Compact one newly archived job, and return False if there is none.

    Every change of a specification is conditional on the archived record, so the call may be
    repeated, or be applied late. A call whose conditions fail leaves the job for the next one.
    """
    if not (markers := store.read_range(UNCOMPACTED_PREFIX, "", 1)):
        return False
    marker_key = markers[0][0]
    record_key = get_archived_key(marker_key.removeprefix(UNCOMPACTED_PREFIX).rstrip("/"))
    value = store.read_value(record_key)
    conditions: Conditions = {"term": encode(term), record_key: value}
    if value is not None:
        record = decompress_value(value, JobRecord)
        while record.latest and pack_block(store, record.job_id, record.step, has_ended=True):
            pass
        if not _compact_specification(store, record, conditions):
            return True
    store.apply(Transaction(conditions, deleted_keys=(marker_key,)))
    return True


def _compact_specification(store: MetadataStore, record: JobRecord, conditions: Conditions) -> bool:
    """Return whether all transactions were applied."""
    prefix = get_blob_prefix(record.job_id, record.specification_id)
    reference_key = f"archive/file-list/{record.job_id}/"
    values = dict(store.read_prefixes([prefix, reference_key]))
    if prefix + SHARED_PART in values:
        return True
    if (previous_id := values.pop(reference_key, None)) is not None:
        release = Transaction(
            conditions | {reference_key: previous_id}, deleted_keys=(reference_key,)
        )
        if not release_file_list(store, release, previous_id.decode()):
            return False
    blob = b"".join(values.values())
    if hash_bytes(blob) != record.specification_id:
        return True  # The job is deleted, or its blob is corrupt or already shares its list.
    encoded = zlib.decompress(blob)
    files = find_file_list(encoded)
    if len(files) < MIN_SHARED_BYTES:
        return True
    head, _, tail = encoded.partition(files)
    file_list = compress_value(msgspec.Raw(files))
    file_list_id = hash_bytes(file_list)
    shared = compress_value(SharedSpecification(head, file_list_id, tail))
    if len(shared) > MAX_VALUE_BYTES:
        return True
    puts = {prefix + SHARED_PART: shared, reference_key: file_list_id.encode()}
    sharing = Transaction(conditions | {reference_key: None}, puts, deleted_keys=tuple(values))
    return add_file_list(store, sharing, file_list)
