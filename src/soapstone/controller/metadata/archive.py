"""The keys of archived jobs, none of which a takeover has to read except `archive/totals`.

=========================  ==========================================================
`archive/totals`           `ArchiveTotals`; a condition of every move in or out
`archive/index/SORT_KEY/`  the job's `ArchiveEntry`, compressed
`archive/jobs/ID/`         the job's record, compressed
`archive/uncompacted/ID/`  present until the job's other keys have been compacted
=========================  ==========================================================

A job's blobs and history keep their keys.
"""

from collections import deque
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from soapstone.controller.environment import (
    ArchiveJobs,
    ArchiveRequest,
    ArchiveResult,
    IndexPage,
    ReadIndex,
    RestoredJobs,
)
from soapstone.controller.metadata.blobs import read_blobs
from soapstone.controller.metadata.layout import Metadata, Term, get_archived_key
from soapstone.controller.metadata.store import (
    MAX_OPERATIONS,
    MAX_VALUE_BYTES,
    DeposedError,
    Transaction,
)
from soapstone.controller.metadata.values import encode_stored
from soapstone.controller.records.tombstones import build_tombstone
from soapstone.protocol.archive import (
    ArchiveEntry,
    ArchiveTotals,
    format_sort_key,
)
from soapstone.protocol.encoding import compress_value, decompress_value
from soapstone.protocol.record import JobRecord

TOTALS_KEY = "archive/totals"
INDEX_PREFIX = "archive/index/"
ARCHIVED_PREFIX = "archive/jobs/"
UNCOMPACTED_PREFIX = "archive/uncompacted/"
INDEX_PAGE_SIZE = 512
_OPERATIONS_PER_MOVE = 4


class _Move(NamedTuple):
    """The changes that move the job of `entry` into or out of the archive."""

    entry: ArchiveEntry
    puts: dict[str, bytes]
    deleted_keys: tuple[str, ...]


class ArchiveStore:
    """Executes the archive's requests during `term`. The constructor reads the stored `totals`."""

    def __init__(self, metadata: Metadata, term: Term) -> None:
        self._metadata = metadata
        self._store = metadata.store
        self._term = term
        value = self._store.read_value(TOTALS_KEY)
        self._stored_totals = value
        self.totals = self._sum_index() if value is None else decode(value, type=ArchiveTotals)
        self._transactions: deque[Transaction] = deque()
        self._result: ArchiveResult = None

    def execute_request(self, request: ArchiveRequest) -> ArchiveResult:
        """Return the result of `request`. After MetadataUnavailableError, repeat the same call.

        No two transactions write the same totals, so each applies at most once.
        """
        if isinstance(request, ReadIndex):
            return self._read_index(request.after)
        if not self._transactions:
            self._result = None
            if isinstance(request, ArchiveJobs):
                self._plan_moves((_build_inward_move(*job) for job in request.jobs), 1)
                self._metadata.forget_records(record.job_id for record, _ in request.jobs)
            else:
                self._result = self._plan_restore(request.job_ids)
        while self._transactions:
            transaction = self._transactions[0]
            outcome = self._store.apply(transaction)
            if not (
                outcome.is_applied or outcome.values[TOTALS_KEY] == transaction.puts[TOTALS_KEY]
            ):
                raise DeposedError(f"another controller has ended term {self._term.number}")
            self._transactions.popleft()
        return self._result

    def read_entries(self, job_ids: list[str]) -> list[ArchiveEntry]:
        """Return the entries of those of `job_ids` that are archived. Any thread may call this."""
        keys = list(map(get_entry_key, self._read_records(job_ids)))
        values = self._store.read_prefixes(keys) if keys else []
        return [decompress_value(value, ArchiveEntry) for _, value in values]

    def _read_records(self, job_ids: list[str]) -> list[JobRecord]:
        values = self._store.read_prefixes([get_archived_key(job_id) for job_id in job_ids])
        return [decompress_value(value, JobRecord) for _, value in values]

    def _read_index(self, after: str) -> IndexPage:
        page = self._store.read_range(INDEX_PREFIX, _get_index_key(after), INDEX_PAGE_SIZE)
        entries = [decompress_value(value, ArchiveEntry) for _, value in page]
        return IndexPage(entries, is_last=len(page) < INDEX_PAGE_SIZE)

    def _sum_index(self) -> ArchiveTotals:
        """Return the totals of an archive that is empty, or whose stored totals were corrupt."""
        entries = list(self._iterate_entries())
        return ArchiveTotals().add_entries(entries, 1) if entries else ArchiveTotals()

    def _iterate_entries(self) -> Iterator[ArchiveEntry]:
        after = ""
        while entries := self._read_index(after).entries:
            yield from entries
            after = entries[-1].sort_key

    def _plan_restore(self, job_ids: list[str]) -> RestoredJobs:
        records = self._read_records(job_ids)
        if not records:
            return RestoredJobs([], self.totals)
        keys = list(map(get_entry_key, records))
        entries = dict(self._store.read_prefixes(keys))
        jobs = list(zip(records, read_blobs(self._store, records), strict=True))
        if len(entries) < len(keys):  # A corrupt entry reads as absent, but is in the totals.
            self.totals = replace(self._sum_index(), sequence=self.totals.sequence)
        moves = []
        for key, record in zip(keys, records, strict=True):
            value = entries.get(key)
            entry = decompress_value(value, ArchiveEntry) if value else build_tombstone(record)
            moves.append(_build_outward_move(entry, record))
        self._plan_moves(moves, -1)
        return RestoredJobs(jobs, self.totals)

    def _plan_moves(self, moves: Iterable[_Move], factor: int) -> None:
        """Queue the transactions for `moves`, whose entries count `factor` times in the totals."""
        batch: list[_Move] = []
        byte_count = 0
        for move in moves:
            batch.append(move)
            byte_count += sum(map(len, move.puts.values()))
            is_full = _OPERATIONS_PER_MOVE * (len(batch) + 2) > MAX_OPERATIONS
            if is_full or byte_count > MAX_VALUE_BYTES:
                self._plan_transaction(batch, factor)
                batch = []
                byte_count = 0
        if batch:
            self._plan_transaction(batch, factor)

    def _plan_transaction(self, moves: list[_Move], factor: int) -> None:
        conditions = {"term": encode(self._term), TOTALS_KEY: self._stored_totals}
        self.totals = self.totals.add_entries((move.entry for move in moves), factor)
        self._stored_totals = encode(self.totals)
        puts = {key: value for move in moves for key, value in move.puts.items()}
        puts[TOTALS_KEY] = self._stored_totals
        deleted_keys = tuple(key for move in moves for key in move.deleted_keys)
        self._transactions.append(Transaction(conditions, puts, deleted_keys=deleted_keys))


def _get_index_key(sort_key: str) -> str:
    return f"{INDEX_PREFIX}{sort_key}/"


def get_entry_key(record: JobRecord) -> str:
    """Return the key of the entry of the archived job of `record`."""
    return _get_index_key(format_sort_key(record.submitted_at, record.job_id))


def _build_inward_move(record: JobRecord, entry: ArchiveEntry) -> _Move:
    puts = {
        get_archived_key(record.job_id): compress_value(record),
        _get_index_key(entry.sort_key): compress_value(entry),
        f"{UNCOMPACTED_PREFIX}{record.job_id}/": b"",
    }
    return _Move(entry, puts, (f"jobs/{record.job_id}",))


def _build_outward_move(entry: ArchiveEntry, record: JobRecord) -> _Move:
    deleted_keys = (get_archived_key(record.job_id), _get_index_key(entry.sort_key))
    return _Move(entry, {f"jobs/{record.job_id}": encode_stored(record)}, deleted_keys)
