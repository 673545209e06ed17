"""The metadata version, and the migration from earlier ones, after `upgrade_check` has passed.

Version 1 gains checksums first. Versions 2 and 3 differ from version 4 as `legacy_values` says.
Version 5 only adds fields with defaults, so the values of version 4 stay as they are.

The first write replaces the version by a marker, which earlier releases refuse and which tells
every controller to continue the migration. Each batch is conditional on that marker and on the
values that it replaces, so a crash at any point, or a second controller at once, is harmless.
"""

import logging
import zlib
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import chain, count, islice

from msgspec import DecodeError, Raw
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from soapstone.controller.environment import RestoreJobs
from soapstone.controller.metadata.archive import ARCHIVED_PREFIX, ArchiveStore, get_entry_key
from soapstone.controller.metadata.blobs import read_specifications
from soapstone.controller.metadata.checksummed_store import (
    ALL_KEYS,
    ChecksummedStore,
    Entry,
    select_key,
)
from soapstone.controller.metadata.checksums import append_checksum, correct_entry
from soapstone.controller.metadata.history import read_rows
from soapstone.controller.metadata.layout import PAGE_SIZE, Metadata, Term, get_archived_key
from soapstone.controller.metadata.store import (
    MAX_OPERATIONS,
    MAX_VALUE_BYTES,
    MetadataUnavailableError,
    Transaction,
)
from soapstone.controller.metadata.values import encode_stored
from soapstone.controller.records.specification import decode_blob
from soapstone.controller.records.tombstones import build_tombstone
from soapstone.controller.replication.retention import find_backup_pin
from soapstone.controller.upgrade.legacy_values import (
    LegacyRecord,
    LegacyRegistry,
    convert_record,
    convert_registry,
    decode_value,
)
from soapstone.failpoints import reach_failpoint
from soapstone.protocol.api import JobStatus
from soapstone.protocol.archive import ArchiveEntry
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.encoding import compress_value
from soapstone.protocol.record import JobRecord
from soapstone.protocol.versions import METADATA_VERSION
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job

logger = logging.getLogger(__name__)

RECORDS_PER_BATCH = 60
BATCHES_PER_COMPACTION = 100
"""Until a compaction, etcd holds both the old and the new values."""

_KEY = "version"
_CURRENT = str(METADATA_VERSION).encode()
_ADDING_CHECKSUMS = b"1-to-2"
_CONVERTING = b"3-to-4"
_CHECKSUMMED_VERSIONS = (b"2", b"3")
_COMPATIBLE_VERSION = b"4"


def upgrade_store(store: ChecksummedStore) -> None:
    """Mark an empty store with the metadata version, migrate older ones, and refuse others."""
    stored = dict(store.read_stored([select_key(_KEY)])[0]).get(_KEY)
    if stored == b"1":
        store.apply_stored(Transaction({_KEY: stored}, {_KEY: _encode_version(_ADDING_CHECKSUMS)}))
    elif stored is not None and stored.isdigit():
        raise _build_refusal(stored)
    outcome = store.apply(Transaction({_KEY: None}, {_KEY: _CURRENT}))
    version = outcome.values.get(_KEY) or _CURRENT
    if version == _CURRENT:
        return
    if version not in (_ADDING_CHECKSUMS, _CONVERTING, _COMPATIBLE_VERSION, *_CHECKSUMMED_VERSIONS):
        raise _build_refusal(version)
    logger.info("migrating the metadata to version %d", METADATA_VERSION)
    if version == _COMPATIBLE_VERSION:
        _end_term(store, version, _CURRENT)
        return
    if version == _ADDING_CHECKSUMS:
        _add_checksums(store)
    _convert_values(store, _end_term(store, version, _CONVERTING))


def _end_term(store: ChecksummedStore, version: bytes, next_version: bytes) -> Term:
    """Store `next_version`, and return a term that deposes and bars controllers of `version`."""
    stored = store.read_value("term")
    term = Term(0, "") if stored is None else decode(stored, type=Term)
    term = replace(term, metadata_version=METADATA_VERSION)
    puts = {_KEY: next_version, "term": encode(term)}
    _apply(store, Transaction({_KEY: version, "term": stored}, puts))
    return term


def _convert_values(store: ChecksummedStore, term: Term) -> None:
    """Rewrite all records. The registry is last, because their conversion reads the old one."""
    stored = store.read_value("registry")
    registry = decode_value(stored, LegacyRegistry) if stored else LegacyRegistry()
    metadata = Metadata(store)
    unarchived_ids: list[str] = []
    batch_indexes = count(1)
    entries = chain(*(metadata.scan_prefix(key, PAGE_SIZE) for key in ("jobs/", ARCHIVED_PREFIX)))
    while page := dict(islice(entries, RECORDS_PER_BATCH)):
        for transaction in _split_puts(page, _convert_page(store, page, registry, unarchived_ids)):
            _apply(store, transaction)
            index = next(batch_indexes)
            reach_failpoint("metadata.batch_converted", index=index)
            if index % BATCHES_PER_COMPACTION == 0:
                store.compact()
    archive = ArchiveStore(metadata, term)
    for start in range(0, len(unarchived_ids), RECORDS_PER_BATCH):
        archive.execute_request(RestoreJobs(unarchived_ids[start : start + RECORDS_PER_BATCH]))
    puts = {_KEY: _CURRENT, "registry": encode_stored(convert_registry(registry))}
    _apply(store, Transaction({_KEY: _CONVERTING}, puts, deleted_keys=("restored", "epoch")))


def _convert_page(
    store: ChecksummedStore,
    page: dict[str, bytes],
    registry: LegacyRegistry,
    unarchived_ids: list[str],
) -> dict[str, dict[str, bytes]]:
    """Return, by key of `page`, the puts that convert its record and that job's archive entry.

    An archived job that has gained a backup or a wrong step is added to `unarchived_ids`.
    """

    def read_row(job_id: str, step: int) -> HistoryRow | None:
        rows = read_rows(store, job_id, step - 1, 1)
        return rows[0] if rows and rows[0].metrics.step == step else None

    legacy_records = {key: decode_value(value, LegacyRecord) for key, value in page.items()}
    archived = [item for key, item in legacy_records.items() if key.startswith(ARCHIVED_PREFIX)]
    entry_values = dict(store.read_prefixes(list(map(get_entry_key, archived))))
    puts = {}
    for key, legacy in legacy_records.items():
        record: JobRecord = legacy
        if legacy.is_rebuilding is not None:
            record = convert_record(legacy, registry, partial(_read_job, store), read_row)
            encode_record = compress_value if key.startswith(ARCHIVED_PREFIX) else encode_stored
            puts[key] = {key: encode_record(record)}
        if (value := entry_values.get(entry_key := get_entry_key(record))) is None:
            continue
        entry = _convert_entry(value, record)
        if key in puts:
            puts[key][entry_key] = compress_value(entry)
        status = decode(entry.status, type=JobStatus) if entry.state else None
        if status and (status.wrong_step != record.wrong_step or find_backup_pin(record.pins)):
            unarchived_ids.append(record.job_id)
    return puts


def _convert_entry(value: bytes, record: JobRecord) -> ArchiveEntry:
    if record.is_deleted:
        return build_tombstone(record)
    fields = decode_value(value, dict[str, Raw]) | {"ancestors": Raw(encode(record.ancestors))}
    entry = decode(encode(fields), type=ArchiveEntry)
    examined_ids = record.quarantine_ids + record.unrelated_quarantines
    return replace(entry, generation=record.generation, examined_quarantine_ids=examined_ids)


def _read_job(store: ChecksummedStore, job_id: str) -> Job | None:
    """Return the specification's job, or None if that is deleted or corrupt."""
    value = store.read_value(f"jobs/{job_id}") or store.read_value(get_archived_key(job_id))
    if value is None or (record := decode_value(value, JobRecord)).is_deleted:
        return None
    (table,) = read_specifications(store, [record])
    with suppress(zlib.error, DecodeError):
        return decode_blob(table, record.specification_id).job
    return None


def _split_puts(page: dict[str, bytes], puts: dict[str, dict[str, bytes]]) -> Iterator[Transaction]:
    """Yield transactions that store the `puts` of each key of `page` while it has its value."""
    keys = list(puts)
    while keys:
        transaction = Transaction({_KEY: _CONVERTING}, {})
        byte_count = 0
        while keys and byte_count < MAX_VALUE_BYTES // 2:
            key = keys.pop()
            transaction.conditions[key] = page[key]
            transaction.puts.update(puts[key])
            byte_count += len(page[key]) + sum(map(len, puts[key].values()))
        yield transaction


def _apply(store: ChecksummedStore, transaction: Transaction) -> None:
    if not store.apply(transaction).is_applied:
        raise MetadataUnavailableError("another controller is migrating or using the metadata")


def _add_checksums(store: ChecksummedStore) -> None:
    for index, batch in enumerate(_generate_batches(store), start=1):
        conditions: dict[str, bytes | None] = {_KEY: _encode_version(_ADDING_CHECKSUMS), **batch}
        puts = {key: append_checksum(key.encode(), value) for key, value in batch.items()}
        if not store.apply_stored(Transaction(conditions, puts))[0].is_applied:
            raise MetadataUnavailableError("another controller is migrating or using the metadata")
        reach_failpoint("metadata.batch_migrated", index=index)
        if index % BATCHES_PER_COMPACTION == 0:
            store.compact()


def _generate_batches(store: ChecksummedStore) -> Iterator[dict[str, bytes]]:
    """Yield the entries without checksums. The term is first, which deposes an old controller."""
    yield dict(filter(_lacks_checksum, store.read_stored([select_key("term")])[0]))
    key_range = ALL_KEYS._replace(limit=MAX_OPERATIONS - 1)
    while page := store.read_stored([key_range])[0]:
        batch: dict[str, bytes] = {}
        for key, value in filter(_lacks_checksum, page):
            if batch and len(value) + sum(map(len, batch.values())) > MAX_VALUE_BYTES:
                yield batch
                batch = {}
            batch[key] = value
        if batch:
            yield batch
        key_range = key_range._replace(start=page[-1][0] + "\x01")


def _lacks_checksum(entry: Entry) -> bool:
    return correct_entry(entry[0].encode(), entry[1]) is None


def _encode_version(version: bytes) -> bytes:
    return append_checksum(_KEY.encode(), version)


def _build_refusal(version: bytes) -> InputError:
    return InputError(
        f"the metadata has version {version.decode()}, expected version {METADATA_VERSION} or older"
    )
