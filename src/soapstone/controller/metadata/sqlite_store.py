"""The metadata store of the embedded cluster: one SQLite file."""

import sqlite3
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from soapstone.controller.metadata.store import (
    MetadataUnavailableError,
    Outcome,
    Transaction,
    get_prefix_end,
)

CACHE_KIBIBYTES = 256
"""A commit uses a few pages. The default cache of 2 MB would slowly fill with old history."""


class SqliteStore:
    """A `MetadataStore` that fsyncs its write-ahead log at every commit."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.Lock()
        with self._translate_errors():
            self._connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
            self._connection.executescript(
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
                f"PRAGMA cache_size = -{CACHE_KIBIBYTES};"
                "CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB NOT NULL)"
            )

    def read_value(self, key: str) -> bytes | None:
        with self._lock, self._translate_errors():
            return self._select_value(key)

    def read_range(self, prefix: str, after: str, limit: int) -> list[tuple[str, bytes]]:
        query = "SELECT key, value FROM entries WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
        parameters = (max(prefix, after + "\x01"), get_prefix_end(prefix), limit)
        with self._lock, self._translate_errors():
            return self._connection.execute(query, parameters).fetchall()

    def apply(self, transaction: Transaction) -> Outcome:
        with self._lock, self._translate_errors(), self._connection as connection:
            connection.execute("BEGIN IMMEDIATE")
            values = {key: self._select_value(key) for key in transaction.conditions}
            if values != transaction.conditions:
                return Outcome(False, values)
            connection.executemany(
                "DELETE FROM entries WHERE key >= ? AND key < ?",
                [(prefix, get_prefix_end(prefix)) for prefix in transaction.deleted_prefixes],
            )
            connection.executemany("REPLACE INTO entries VALUES (?, ?)", transaction.puts.items())
            return Outcome(True)

    def compact(self) -> None:
        with self._lock, self._translate_errors():
            self._connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")

    def read_used_fraction(self) -> float:
        return 0.0

    def close(self) -> None:
        with self._lock:
            self._connection.close()

    def _select_value(self, key: str) -> bytes | None:
        row = self._connection.execute("SELECT value FROM entries WHERE key = ?", (key,)).fetchone()
        return None if row is None else row[0]

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.Error as error:
            raise MetadataUnavailableError(f"{self._path}: {error}") from error
