"""How the controllers lay out their decisions in a metadata store.

=========================  =====================================================
`version`                  the metadata version (`migration`)
`position`, `log/SLOT`     the state of the replicated log (`log.stored_log`)
`term`                     the active controller; a condition of every write
`pulse`                    a counter that the active controller keeps raising
`nodes/NAME`               the profile of each node that has joined
`registry`                 accounts, reservations, drained nodes and usage
`registry-signature`       proves that no node has changed them (`log.signature`)
`jobs/ID`                  the job record, until it is archived
`archive/...`              older ended and deleted jobs (`archive`)
`attachments/`             tokenizer files, shared by jobs (`attachments`)
`events/NUMBER`            compressed blocks of the event log (`events.log`)
`history/ID/STEP`          one row per committed step, packed later (`history`)
`blobs/ID/BLOB_ID/PART`    specifications, plans and placements (`blobs`)
`file-list...`             lists of token files, shared by jobs (`file_lists`)
=========================  =====================================================
"""

import secrets
from collections.abc import Iterable, Iterator, Sequence
from itertools import count

import msgspec
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from soapstone.controller.environment import RecordWrite
from soapstone.controller.metadata.blobs import get_blob_prefix, read_blobs, split_blob
from soapstone.controller.metadata.file_lists import FileListStore
from soapstone.controller.metadata.history import get_row_key, read_rows
from soapstone.controller.metadata.store import (
    MAX_OPERATIONS,
    MAX_VALUE_BYTES,
    DeposedError,
    MetadataStore,
    Transaction,
)
from soapstone.controller.metadata.values import decode_stored, encode_bounded, encode_stored
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.record import FINAL_STATES, JobRecord
from soapstone.protocol.registry import Registry
from soapstone.protocol.specification_blobs import BlobTable, split_segments
from soapstone.protocol.versions import METADATA_VERSION
from soapstone.spec.cluster import Node

PAGE_SIZE = 256
_BLOCKED_PREFIX = b"blocked"


def get_archived_key(job_id: str) -> str:
    """Return the key of the record of `job_id` while that job is archived."""
    return f"archive/jobs/{job_id}/"


class Term(msgspec.Struct, frozen=True, omit_defaults=True):
    """The period in which `controller` is the active one. No two terms are equal.

    `process_token` is random, and tells apart controllers on cloned machines. Version 1 has none.
    A takeover is conditional on the term as its controller encodes it. So no release that lacks
    the field `metadata_version` can end a term that has it, and later ones check its value.
    """

    number: int
    controller: str
    process_token: str | None = None
    metadata_version: int | None = None


class Leadership(msgspec.Struct, frozen=True):
    """The stored term and pulse. While neither changes, the active controller may have failed."""

    term: Term | None
    pulse: bytes | None

    @property
    def is_blocked(self) -> bool:
        """Whether the active controller cannot release writes, for a cause of its own."""
        return self.pulse is not None and self.pulse.startswith(_BLOCKED_PREFIX)


class Metadata:
    """Typed access to a store. Every method may be repeated after `MetadataUnavailableError`.

    `prefetched` has a table for each blob that the next `load_jobs` need not read.
    """

    def __init__(self, store: MetadataStore) -> None:
        self.store = store
        self.prefetched: dict[str, BlobTable] = {}
        self.file_lists = FileListStore(store)
        self.process_token = secrets.token_hex(8)
        self._pulse_counts = count()
        self._stored_records: dict[str, tuple[JobRecord, bytes]] = {}
        self._stored_registry: bytes | None = None

    def read_term(self) -> Term | None:
        """Return the current term, or None before the first."""
        value = self.store.read_value("term")
        return None if value is None else decode(value, type=Term)

    def read_leadership(self) -> Leadership:
        """Return the current term and pulse."""
        return Leadership(self.read_term(), self.store.read_value("pulse"))

    def begin_term(self, observed: Leadership, controller: str) -> Term | None:
        """Make `controller` active if the leadership is still `observed`, or else return None."""
        number = observed.term.number + 1 if observed.term else 1
        if observed.term and (observed.term.metadata_version or 0) > METADATA_VERSION:
            raise DeposedError("a later release has migrated the metadata")
        term = Term(number, controller, self.process_token, METADATA_VERSION)
        conditions = {
            "term": encode(observed.term) if observed.term else None,
            "pulse": observed.pulse,
        }
        puts = {"term": encode(term)} | ({"pulse": b""} if observed.is_blocked else {})
        outcome = self.store.apply(Transaction(conditions, puts))
        return term if outcome.is_applied or outcome.values["term"] == encode(term) else None

    def write_pulse(self, term: Term, is_blocked: bool = False) -> None:
        """Show the standby controllers that `term` continues, and whether it `is_blocked`."""
        pulse = encode((term.number, next(self._pulse_counts)))
        self.apply_in_term(term, {"pulse": _BLOCKED_PREFIX + pulse if is_blocked else pulse})

    def write_nodes(self, term: Term, nodes: Sequence[Node]) -> None:
        """Store the profiles of `nodes`."""
        for start in range(0, len(nodes), MAX_OPERATIONS):
            batch = nodes[start : start + MAX_OPERATIONS]
            self.apply_in_term(term, {f"nodes/{node.name}": encode(node) for node in batch})

    def delete_node(self, term: Term, name: str) -> None:
        """Delete the profile of node `name`."""
        self.apply_in_term(term, {}, deleted_keys=(f"nodes/{name}",))

    def read_nodes(self) -> list[Node]:
        """Return the profile of every node that has joined."""
        return [decode(value, type=Node) for _, value in self.scan_prefix("nodes/", PAGE_SIZE)]

    def load_registry(self) -> Registry:
        """Return the registry at the start of a term."""
        value = self.store.read_value("registry")
        self._stored_registry = value
        return Registry() if value is None else decode_stored(value, Registry)

    def write_registry(self, term: Term, registry: Registry) -> None:
        """Replace the registry that was last loaded or written. It settles like `write_record`."""
        value = encode_bounded(registry)
        conditions = {"term": encode(term), "registry": self._stored_registry}
        outcome = self.store.apply(Transaction(conditions, {"registry": value}))
        if not outcome.is_applied and outcome.values["registry"] != value:
            raise DeposedError(f"another controller has ended term {term.number}")
        self._stored_registry = value

    def write_record(self, term: Term, write: RecordWrite) -> None:
        """Apply `write`, or raise `DeposedError`.

        A write that timed out is settled by this same call: either the repetition applies, or it
        fails against the value that the first attempt wrote. Then no late copy can apply.
        """
        record = write.record
        expected = write.expected
        job_id = record.job_id
        key = f"jobs/{record.job_id}"
        conditions = {
            "term": encode(term),
            key: self._encode_record(expected) if expected else None,
        }
        if expected is None:
            conditions[get_archived_key(job_id)] = None
        for blob_id, data in write.blobs.items():
            segments = split_segments(data)
            own_data = segments.head + segments.tail if segments else data
            for puts in split_blob(get_blob_prefix(job_id, blob_id), own_data):
                self.store.apply(Transaction(conditions, puts))
            if segments:
                self.file_lists.add_reference(conditions, job_id, blob_id, segments.file_list)
        puts = {key: encode_bounded(record)}
        if record.is_deleted or (expected and expected.specification_id != record.specification_id):
            puts |= self.file_lists.build_release_puts(job_id, record.sequence)
        if record.is_deleted:
            deleted_prefixes = [f"blobs/{job_id}/", f"history/{job_id}/"]
        else:
            puts |= {get_row_key(job_id, row.metrics.step): encode(row) for row in write.rows}
            unused_ids = expected.get_blob_ids() - record.get_blob_ids() if expected else set()
            deleted_prefixes = [f"blobs/{job_id}/{blob_id}/" for blob_id in sorted(unused_ids)]
        split_index = max(0, MAX_OPERATIONS - len(puts))
        first_prefixes = tuple(deleted_prefixes[:split_index])
        outcome = self.store.apply(Transaction(conditions, puts, first_prefixes))
        if not outcome.is_applied and outcome.values[key] != puts[key]:
            raise DeposedError(f"another controller has taken over job {job_id}")
        for start in range(split_index, len(deleted_prefixes), MAX_OPERATIONS):
            prefixes = tuple(deleted_prefixes[start : start + MAX_OPERATIONS])
            self.store.apply(Transaction({key: puts[key]}, deleted_prefixes=prefixes))

    def fail_job(self, term: Term, write: RecordWrite, reason: str) -> None:
        """Store the failure of the job of the refused `write` instead, unless it has ended."""
        if (record := write.expected) is not None and record.state not in FINAL_STATES:
            reason = f"the controller cannot store this job: {reason}"
            failed = replace(record, sequence=record.sequence + 1, state="failed", reason=reason)
            key = f"jobs/{record.job_id}"
            puts = {key: encode_stored(failed)}
            stored = self._encode_record(record)
            self.store.apply(Transaction({"term": encode(term), key: stored}, puts))

    def replace_records(self, term: Term, writes: Sequence[RecordWrite]) -> None:
        """Apply `writes`, which change only existing records, in few transactions.

        Each transaction settles like `write_record`.
        """
        conditions: dict[str, bytes | None] = {"term": encode(term)}
        puts = {}
        for write in writes:
            assert write.expected is not None
            key = f"jobs/{write.record.job_id}"
            conditions[key] = self._encode_record(write.expected)
            puts[key] = encode_bounded(write.record)
        byte_count = sum(len(value or b"") for value in (*conditions.values(), *puts.values()))
        if len(writes) > 1 and (byte_count > MAX_VALUE_BYTES or len(conditions) > MAX_OPERATIONS):
            self.replace_records(term, writes[: len(writes) // 2])
            self.replace_records(term, writes[len(writes) // 2 :])
            return
        outcome = self.store.apply(Transaction(conditions, puts))
        if not (outcome.is_applied or puts.items() <= outcome.values.items()):
            raise DeposedError(f"another controller has ended term {term.number}")

    def read_record(self, job_id: str) -> JobRecord | None:
        """Return the record of `job_id`, or None."""
        value = self.store.read_value(f"jobs/{job_id}")
        return None if value is None else decode_stored(value, JobRecord)

    def read_records(self) -> list[JobRecord]:
        """Return all job records, in order of submission."""
        records = [
            decode_stored(value, JobRecord) for _, value in self.scan_prefix("jobs/", PAGE_SIZE)
        ]
        return sorted(records, key=lambda record: record.submitted_at)

    def load_jobs(self) -> list[tuple[JobRecord, BlobTable]]:
        """Return each unarchived record with its blobs, in order of submission, for a new term.

        The list of token files of a job without workers is left to `read_file_list`.
        """
        self._stored_records = {}
        for _, value in self.scan_prefix("jobs/", PAGE_SIZE):
            record = decode_stored(value, JobRecord)
            self._stored_records[record.job_id] = (record, value)
        records = [record for record, _ in self._stored_records.values()]
        records.sort(key=lambda record: record.submitted_at)
        idle_ids = {item.job_id for item in records if item.state not in ("starting", "running")}
        tables = read_blobs(self.store, records, self.prefetched, idle_ids)
        self.prefetched = {}
        return list(zip(records, tables, strict=True))

    def release_file_lists(self, term: Term) -> bool:
        """Release the lists of token files that one job has dropped. Return False if none has."""
        return self.file_lists.release_next_job({"term": encode(term)})

    def forget_records(self, job_ids: Iterable[str]) -> None:
        """Free what `load_jobs` has kept of the jobs `job_ids`, which are being archived."""
        for job_id in job_ids:
            self._stored_records.pop(job_id, None)

    def read_history(self, job_id: str, after_step: int, limit: int) -> list[HistoryRow]:
        """Return the first `limit` rows after `after_step`."""
        return read_rows(self.store, job_id, after_step, limit)

    def _encode_record(self, record: JobRecord) -> bytes:
        """Return the stored bytes of `record`, which an older release may have written."""
        loaded, value = self._stored_records.get(record.job_id, (None, b""))
        return value if record is loaded else encode_stored(record)

    def apply_in_term(
        self,
        term: Term,
        puts: dict[str, bytes],
        deleted_prefixes: tuple[str, ...] = (),
        deleted_keys: tuple[str, ...] = (),
    ) -> None:
        """Change keys atomically, or raise `DeposedError` if `term` has ended."""
        transaction = Transaction({"term": encode(term)}, puts, deleted_prefixes, deleted_keys)
        if not self.store.apply(transaction).is_applied:
            raise DeposedError(f"another controller has ended term {term.number}")

    def scan_prefix(self, prefix: str, page_size: int) -> Iterator[tuple[str, bytes]]:
        """Yield all entries whose keys have `prefix`, reading `page_size` at a time."""
        after = ""
        while True:
            page = self.store.read_range(prefix, after, page_size)
            yield from page
            if len(page) < page_size:
                return
            after = page[-1][0]
