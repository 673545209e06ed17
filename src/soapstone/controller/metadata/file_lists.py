"""Stores each list of token files once, and counts the specifications that refer to it.

==================================  ===================================================
`file-lists/HASH/data/PART`         a compressed list of token files, split into parts
`file-lists/HASH/count`             the number of references to it, and a nonce
`file-list-references/ID/BLOB_ID`   the HASH whose count includes that specification
`file-list-releases/ID/`            present while the job may have an unused reference
==================================  ===================================================
"""

import secrets
import threading

from msgspec.msgpack import decode, encode

from soapstone.controller.metadata.blobs import (
    get_blob_prefix,
    get_part_key,
    read_file_list,
    split_blob,
)
from soapstone.controller.metadata.store import MetadataStore, Transaction
from soapstone.protocol.identity import hash_bytes

Conditions = dict[str, bytes | None]

# Replaces a corrupt count, so that the list is never deleted. A reference may be corrupt too.
UNKNOWN_COUNT = 2**62

_REFERENCES = "file-list-references/"
_RELEASES = "file-list-releases/"


class FileListStore:
    """The references of specifications with segments. Any thread may call or repeat any method.

    The lock keeps a list from being deleted between the write of its data and its first reference.
    """

    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._lock = threading.Lock()

    def add_reference(
        self, conditions: Conditions, job_id: str, blob_id: str, file_list: bytes
    ) -> None:
        """Store `file_list` for a blob whose other parts are stored, unless `conditions` fail."""
        key = f"{_REFERENCES}{job_id}/{blob_id}"
        file_list_id = hash_bytes(file_list)
        with self._lock:
            while True:
                reference = self._store.read_value(key)
                puts = {key: file_list_id.encode()}
                transaction = Transaction(conditions | {key: reference}, puts)
                if add_file_list(self._store, transaction, file_list, int(reference is None)):
                    return
                if not self._store.apply(Transaction(conditions)).is_applied:
                    return

    def build_release_puts(self, job_id: str, sequence: int) -> dict[str, bytes]:
        """Return further puts for the write `sequence` of a record, which drops a specification."""
        has_reference = self._store.read_range(f"{_REFERENCES}{job_id}/", "", 1)
        return {f"{_RELEASES}{job_id}/": encode(sequence)} if has_reference else {}

    def release_next_job(self, conditions: Conditions) -> bool:
        """Remove the references of one job's deleted blobs. Return False if there is no job."""
        if not (markers := self._store.read_range(_RELEASES, "", 1)):
            return False
        ((marker_key, marker),) = markers
        job_id = marker_key.removeprefix(_RELEASES).rstrip("/")
        with self._lock:
            for key, file_list_id in self._store.read_prefixes([f"{_REFERENCES}{job_id}/"]):
                part_key = get_part_key(get_blob_prefix(job_id, key.rpartition("/")[2]), 0)
                if self._store.read_value(part_key) is None:
                    expected = conditions | {key: file_list_id, part_key: None}
                    release = Transaction(expected, deleted_keys=(key,))
                    if not release_file_list(self._store, release, file_list_id.decode()):
                        return True
        self._store.apply(
            Transaction(conditions | {marker_key: marker}, deleted_keys=(marker_key,))
        )
        return True


def add_file_list(
    store: MetadataStore, transaction: Transaction, file_list: bytes, increment: int = 1
) -> bool:
    """Store `file_list` unless it is intact, then apply `transaction` and raise the list's count.

    Return False if a condition has failed, or the count has changed meanwhile.
    """
    file_list_id = hash_bytes(file_list)
    count_key = _get_count_key(file_list_id)
    count = store.read_value(count_key)
    if count is None or not read_file_list(store, file_list_id):
        conditions = transaction.conditions | {count_key: count}
        for puts in split_blob(f"file-lists/{file_list_id}/data/", file_list):
            if not store.apply(Transaction(conditions, puts)).is_applied:
                return False
    return _apply_with_count(store, transaction, file_list_id, count, increment)


def release_file_list(store: MetadataStore, transaction: Transaction, file_list_id: str) -> bool:
    """Apply `transaction` and lower a list's count, or return False. At 0, delete the list."""
    count = store.read_value(_get_count_key(file_list_id))
    return _apply_with_count(store, transaction, file_list_id, count, -1)


def _apply_with_count(
    store: MetadataStore,
    transaction: Transaction,
    file_list_id: str,
    stored_count: bytes | None,
    increment: int,
) -> bool:
    key = _get_count_key(file_list_id)
    if stored_count is not None:
        count = decode(stored_count)[0] + increment
    elif increment <= 0 or store.list_corrupt_keys(key):
        count = UNKNOWN_COUNT
    else:
        count = increment
    combined = Transaction(
        transaction.conditions | {key: stored_count},
        transaction.puts | ({key: encode((count, secrets.token_bytes(8)))} if count else {}),
        deleted_prefixes=() if count else (f"file-lists/{file_list_id}/",),
        deleted_keys=transaction.deleted_keys,
    )
    return store.apply(combined).is_applied


def _get_count_key(file_list_id: str) -> str:
    return f"file-lists/{file_list_id}/count"
