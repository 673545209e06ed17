"""The metadata version, and the migration from version 1, whose values have no checksums.

Later versions only add fields and keys to version 2, whose values therefore stay as they are.

The first write replaces the version by a marker, which version 1 refuses and which tells every
controller to continue the migration. Each batch is conditional on that marker and on the values
that it replaces, so a crash at any point, or a second controller at the same time, is harmless.
"""

import logging
from collections.abc import Iterator

from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from soapstone.controller.metadata.checksummed_store import (
    ALL_KEYS,
    ChecksummedStore,
    Entry,
    select_key,
)
from soapstone.controller.metadata.checksums import append_checksum, correct_entry
from soapstone.controller.metadata.layout import Term
from soapstone.controller.metadata.store import (
    MAX_OPERATIONS,
    MAX_VALUE_BYTES,
    MetadataUnavailableError,
    Transaction,
)
from soapstone.failpoints import reach_failpoint
from soapstone.protocol.versions import METADATA_VERSION
from soapstone.spec.errors import InputError

logger = logging.getLogger(__name__)

BATCHES_PER_COMPACTION = 100
"""Until a compaction, etcd holds both the old and the new values."""

_KEY = "version"
_CURRENT = str(METADATA_VERSION).encode()
_MIGRATING = b"1-to-2"
_CHECKSUMMED_VERSIONS = (b"2", b"3")


def upgrade_store(store: ChecksummedStore) -> None:
    """Mark an empty store with the metadata version, migrate older ones, and refuse others."""
    stored = dict(store.read_stored([select_key(_KEY)])[0]).get(_KEY)
    if stored == b"1":
        store.apply_stored(Transaction({_KEY: stored}, {_KEY: _encode_version(_MIGRATING)}))
    elif stored is not None and stored.isdigit():
        raise _build_refusal(stored)
    outcome = store.apply(Transaction({_KEY: None}, {_KEY: _CURRENT}))
    version = outcome.values.get(_KEY) or _CURRENT
    if version == _MIGRATING:
        _add_checksums(store)
    elif version in _CHECKSUMMED_VERSIONS:
        _raise_version(store, version)
    elif version != _CURRENT:
        raise _build_refusal(version)


def _raise_version(store: ChecksummedStore, version: bytes) -> None:
    """Mark the term too, which deposes a running controller of `version` and bars its standbys."""
    stored = store.read_value("term")
    term = Term(0, "") if stored is None else decode(stored, type=Term)
    puts = {_KEY: _CURRENT, "term": encode(replace(term, metadata_version=METADATA_VERSION))}
    if not store.apply(Transaction({_KEY: version, "term": stored}, puts)).is_applied:
        raise MetadataUnavailableError("another controller is migrating or using the metadata")


def _add_checksums(store: ChecksummedStore) -> None:
    logger.info("migrating the metadata from version 1 to version %d", METADATA_VERSION)
    for index, batch in enumerate(_generate_batches(store), start=1):
        conditions: dict[str, bytes | None] = {_KEY: _encode_version(_MIGRATING), **batch}
        puts = {key: append_checksum(key.encode(), value) for key, value in batch.items()}
        if not store.apply_stored(Transaction(conditions, puts))[0].is_applied:
            raise MetadataUnavailableError("another controller is migrating or using the metadata")
        reach_failpoint("metadata.batch_migrated", index=index)
        if index % BATCHES_PER_COMPACTION == 0:
            store.compact()
    store.apply(Transaction({_KEY: _MIGRATING}, {_KEY: _CURRENT}))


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
