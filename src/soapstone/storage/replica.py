"""A witness's replica of the metadata, in one SQLite database.

The table `entries` has the replica, and `copy` an unfinished copy. The only row of `header` has the
`ReplicaStatus` and the sum of each table's checksums, which reveals a lost or an old row.
"""

import sqlite3
from collections.abc import Callable

import msgspec
import xxhash
from msgspec.structs import replace

from soapstone.protocol.witness import (
    MAX_PAGE_BYTES,
    Append,
    KeyChanges,
    Page,
    Promise,
    ReadPage,
    ReplicaStatus,
    ToWitness,
    decide_request,
    has_other_history,
)
from soapstone.storage.envelope import pack_envelope, unpack_envelope
from soapstone.storage.errors import CorruptDataError

_COLUMNS = "key BLOB PRIMARY KEY, checksum INTEGER, value BLOB"
_PREFIX_END = b"\xff"  # No UTF-8 text has this byte.


class _Header(msgspec.Struct, frozen=True):
    status: ReplicaStatus
    write_count: int = 0
    entries_sum: int = 0
    copy_sum: int = 0


class Replica:
    """The replica in `connection`, or an empty one with the id `new_id`.

    Any call may raise sqlite3.Error or CorruptDataError, and then has changed nothing.
    `set_aside` must save the database before a copy of another history replaces the replica.
    """

    def __init__(
        self,
        connection: sqlite3.Connection,
        new_id: str,
        set_aside: Callable[[], None] = lambda: None,
    ) -> None:
        self._connection = connection
        self._set_aside = set_aside
        self._header = _Header(ReplicaStatus(replica_id=new_id))
        self._is_structure_checked = False
        if connection.execute("SELECT 1 FROM sqlite_master").fetchone():
            row = connection.execute("SELECT CAST(content AS BLOB) FROM header").fetchone()
            self._header = unpack_envelope(row[0] or b"" if row else b"", _Header)

    @property
    def status(self) -> ReplicaStatus:
        """What the database has committed."""
        return self._header.status

    @property
    def write_count(self) -> int:
        """The number of transactions that the database has committed."""
        return self._header.write_count

    def handle_request(self, request: ToWitness) -> ReplicaStatus | Page:
        """Commit the effect of `request` unless it is refused, and return the answer."""
        if isinstance(request, ReadPage) and (state := self.status.state):
            self._check_structure()
            entries = self._read_entries(request.after)
            return Page(position=state.position, after=request.after, entries=entries)
        if isinstance(request, Promise | Append):
            status = decide_request(self.status, request)
            if status is not None and (isinstance(request, Append) or status != self.status):
                self.write_status(status, request if isinstance(request, Append) else None)
        return self.status

    def write_status(self, status: ReplicaStatus, append: Append | None = None) -> None:
        """Commit `status` together with the change of `append`."""
        completes_copy = append is not None and append.is_copy and append.last_key is None
        if completes_copy and status.state and has_other_history(self.status.state, status.state):
            self._set_aside()
        header = replace(self._header, status=status, write_count=self.write_count + 1)
        with self._connection as connection:
            connection.execute("BEGIN IMMEDIATE")
            if not self.write_count:
                connection.execute("CREATE TABLE header (content BLOB)")
                connection.execute(f"CREATE TABLE entries ({_COLUMNS})")
            if append is not None:
                self._is_structure_checked = False
                header = self._apply_append(header, append)
            query = "REPLACE INTO header (rowid, content) VALUES (1, ?)"
            connection.execute(query, (pack_envelope(header),))
        self._header = header

    def verify_page(self, after: str) -> str | None:
        """Verify the page after the key `after`. Return its last key, or None at the end."""
        if not self.write_count:
            return None
        if entries := self._read_entries(after):
            return next(reversed(entries))
        self._check_sum()
        return None

    def _apply_append(self, header: _Header, append: Append) -> _Header:
        """Return `header` with the sums after the change."""
        execute = self._connection.execute
        if append.previous is None or (self.status.copy and not append.is_copy):
            execute("DROP TABLE IF EXISTS copy")
        if not append.is_copy:
            difference = self._apply_change("entries", append.change)
            return replace(header, entries_sum=header.entries_sum + difference)
        if append.previous is None:
            execute(f"CREATE TABLE copy ({_COLUMNS})")
            header = replace(header, copy_sum=0)
        copy_sum = header.copy_sum + self._apply_change("copy", append.change)
        if append.last_key is not None:
            return replace(header, copy_sum=copy_sum)
        execute("DROP TABLE entries")
        execute("ALTER TABLE copy RENAME TO entries")
        return replace(header, entries_sum=copy_sum)

    def _apply_change(self, table: str, change: KeyChanges) -> int:
        """Return the amount by which `change` raises the sum of the checksums of `table`."""
        ranges = [(key, key + _PREFIX_END) for key in map(str.encode, change.deleted_prefixes)]
        ranges += [(key, key) for key in map(str.encode, (*change.deleted_keys, *change.puts))]
        rows = f"FROM {table} WHERE key BETWEEN ? AND ?"
        execute = self._connection.execute
        difference = 0
        for bounds in ranges:
            difference -= execute(f"SELECT coalesce(sum(checksum), 0) {rows}", bounds).fetchone()[0]
            execute(f"DELETE {rows}", bounds)
        for key, value in change.puts.items():
            checksum = _compute_checksum(key.encode(), value)
            execute(f"INSERT INTO {table} VALUES (?, ?, ?)", (key.encode(), checksum, value))
            difference += checksum
        return int(difference)

    def _read_entries(self, after: str) -> dict[str, bytes]:
        query = "SELECT key, checksum, value FROM entries WHERE key > ? ORDER BY key"
        entries: dict[str, bytes] = {}
        byte_count = 0
        for key, checksum, value in self._connection.execute(query, (after.encode(),)):
            is_binary = isinstance(key, bytes) and isinstance(value, bytes)
            if not is_binary or checksum != _compute_checksum(key, value):
                raise CorruptDataError(f"the entry {key!r:.200} does not match its checksum")
            entries[key.decode()] = value
            byte_count += len(key) + len(value)
            if byte_count >= MAX_PAGE_BYTES:
                break
        return entries

    def _check_structure(self) -> None:
        """Raise CorruptDataError if pages could omit an entry.

        This reads the whole file, which may outlast a session, so only an `Append` repeats it.
        """
        if self._is_structure_checked:
            return
        (result,) = self._connection.execute("PRAGMA integrity_check(1)").fetchone()
        if result != "ok":
            raise CorruptDataError(f"SQLite's integrity check reports: {result}")
        self._check_sum()
        self._is_structure_checked = True

    def _check_sum(self) -> None:
        query = "SELECT coalesce(sum(checksum), 0) FROM entries"
        if self._connection.execute(query).fetchone()[0] != self._header.entries_sum:
            raise CorruptDataError("the sum of the entries' checksums differs from the header's")


def _compute_checksum(key: bytes, value: bytes) -> int:
    """Return 32 bits, so that SQLite's sum over a table cannot overflow."""
    return xxhash.xxh3_64_intdigest(value, xxhash.xxh3_64_intdigest(key)) >> 32
