"""The metadata store of the embedded cluster: one SQLite file."""

import logging
import sqlite3
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from soapstone.controller.metadata.checksummed_store import ChecksummedStore, Entry, KeyRange
from soapstone.controller.metadata.checksums import correct_entry
from soapstone.controller.metadata.store import (
    MetadataUnavailableError,
    Outcome,
    Transaction,
    get_prefix_end,
)

logger = logging.getLogger(__name__)

CACHE_KIBIBYTES = 256
"""A commit uses a few pages. The default cache of 2 MB would slowly fill with old history."""


class SqliteStore(ChecksummedStore):
    """A `MetadataStore` that fsyncs its write-ahead log at every commit."""

    def __init__(self, path: Path) -> None:
        super().__init__()
        self._path = path
        self._lock = threading.Lock()
        with self._translate_errors():
            self._connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
            for suffix in ("", "-wal", "-shm"):  # Jobs have URLs with credentials.
                with suppress(OSError):  # SQLite creates the last two with the mode of the first.
                    path.with_name(path.name + suffix).chmod(0o600)
            self._connection.executescript(
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
                f"PRAGMA cache_size = -{CACHE_KIBIBYTES}; BEGIN;"
                "CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB NOT NULL);"
                "CREATE TABLE IF NOT EXISTS revision (number INTEGER NOT NULL); COMMIT"
            )
            if not self._is_intact():
                self._rebuild_table()

    def read_stored(self, ranges: Sequence[KeyRange]) -> tuple[list[Entry], int]:
        query = (
            "SELECT key, CAST(value AS BLOB) FROM entries WHERE key >= ? AND key < ?"
            " ORDER BY key LIMIT coalesce(?, -1)"
        )
        with self._lock, self._translate_errors():
            entries = [row for item in ranges for row in self._connection.execute(query, item)]
            return entries, self._select_revision()

    def apply_stored(self, transaction: Transaction) -> tuple[Outcome, int]:
        with self._lock, self._translate_errors(), self._connection as connection:
            connection.execute("BEGIN IMMEDIATE")
            revision = self._select_revision()
            values = {key: self._select_value(key) for key in transaction.conditions}
            if values != transaction.conditions:
                return Outcome(False, values), revision
            connection.executemany(
                "DELETE FROM entries WHERE key >= ? AND key < ?",
                [(prefix, get_prefix_end(prefix)) for prefix in transaction.deleted_prefixes],
            )
            connection.executemany(
                "DELETE FROM entries WHERE key = ?", [(key,) for key in transaction.deleted_keys]
            )
            connection.executemany("REPLACE INTO entries VALUES (?, ?)", transaction.puts.items())
            connection.execute(
                "REPLACE INTO revision (rowid, number) VALUES (1, ?)", (revision + 1,)
            )
            return Outcome(True), revision + 1

    def compact(self) -> None:
        with self._lock, self._translate_errors():
            self._connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")

    def read_used_fraction(self) -> float:
        return 0.0

    def close(self) -> None:
        with self._lock:
            self._connection.close()

    def _select_value(self, key: str) -> bytes | None:
        query = "SELECT CAST(value AS BLOB) FROM entries WHERE key = ?"
        row = self._connection.execute(query, (key,)).fetchone()
        return None if row is None else row[0]

    def _select_revision(self) -> int:
        return self._connection.execute("SELECT coalesce(max(number), 1) FROM revision").fetchone()[
            0
        ]

    def _is_intact(self) -> bool:
        return self._connection.execute("PRAGMA integrity_check(1)").fetchall() == [("ok",)]

    def _rebuild_table(self) -> None:
        """SQLite stores each key in the table and its index. The checksums say which is right."""
        logger.warning("%s fails its integrity check, and is rebuilt from its rows", self._path)
        query = "SELECT CAST(key AS BLOB), CAST(value AS BLOB) FROM entries NOT INDEXED"
        with self._connection as connection:
            connection.execute("BEGIN IMMEDIATE")
            rows = [row for row in connection.execute(query) if None not in row]
            index_query = "SELECT CAST(key AS BLOB) FROM entries ORDER BY key"
            indexed_keys = {key for (key,) in connection.execute(index_query) if key}
            valid_keys = set()
            connection.execute("DELETE FROM entries")
            for stored_key, stored in rows:
                entry = correct_entry(stored_key, stored)
                key = (entry[0] if entry else stored_key).decode(errors="replace")
                connection.execute("REPLACE INTO entries VALUES (?, ?)", (key, stored))
                if entry is not None:
                    valid_keys.add(entry[0])
                    if entry[0] != stored_key:
                        self.repaired_keys.add(key)
            if not self._is_intact():  # The transaction is rolled back.
                raise sqlite3.DatabaseError("it fails its integrity check also after a rebuild")
            if 0 < len(valid_keys) < len(indexed_keys):
                self.lost_keys |= {
                    key.decode(errors="replace") for key in indexed_keys - valid_keys
                }

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.Error as error:
            message = f"{self._path}: {error}"
            if type(error) is sqlite3.DatabaseError:  # Its subclasses do not indicate corruption.
                message += (
                    "; move this corrupt file and its -wal file away, and the controller restores "
                    "the metadata from the nodes"
                )
            raise MetadataUnavailableError(message) from error
