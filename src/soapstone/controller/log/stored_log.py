"""The log's keys in the metadata store, and the copying of entries out of and into that store.

`position` has the `Head`, and every transaction of the log replaces it conditionally. The keys
`log/SLOT` name the keys that the last transactions changed, so that any controller can bring a
witness up to date without a whole copy.
"""

from collections.abc import Iterator
from typing import Literal

import msgspec
from msgspec.msgpack import decode, encode

from soapstone.controller.metadata.layout import Term
from soapstone.controller.metadata.store import (
    MAX_OPERATIONS,
    MAX_VALUE_BYTES,
    DeposedError,
    MetadataStore,
    Outcome,
    Transaction,
)
from soapstone.protocol.witness import MAX_PAGE_BYTES, KeyChanges, LogState, Page, Position

HEAD_KEY = "position"
UNREPLICATED_KEYS = frozenset((HEAD_KEY, "pulse", "term"))
JOURNAL_LENGTH = 1024
MAX_CATCH_UP_KEYS = 4096
MAX_CATCH_UP_BYTES = 8 << 20
MIN_READ_COUNT = 8
MAX_READ_COUNT = 1024


class Head(msgspec.Struct, frozen=True, omit_defaults=True):
    """The `state` of the entries in the store `store_id`, and the evidence against them.

    They may be "old", are known to be "corrupt", or are a "partial" copy of a replica.
    """

    state: LogState | None = None
    store_id: str = ""
    fault: Literal["old", "corrupt", "partial"] | None = None
    has_predecessor: bool = False  # A node has shown that `state` stands in for a lost log.
    write_count: int = 0  # Of a restore, so that a rollback during it changes the head too.


class JournalItem(msgspec.Struct, frozen=True, array_like=True):
    """The transaction from `previous` to `position` has written `byte_count` bytes to `keys`."""

    previous: Position
    position: Position
    keys: tuple[str, ...]
    deleted_prefixes: tuple[str, ...]
    byte_count: int


def read_head(store: MetadataStore) -> Head:
    """Return the head, which is empty in a new or just migrated store."""
    value = store.read_value(HEAD_KEY)
    return Head() if value is None else decode(value, type=Head)


def add_journal_item(change: KeyChanges, previous: Position, position: Position) -> KeyChanges:
    """Return `change` with the key that describes it."""
    keys = (*change.puts, *change.deleted_keys)
    byte_count = sum(map(len, change.puts.values()))
    item = JournalItem(previous, position, keys, change.deleted_prefixes, byte_count)
    puts = change.puts | {_get_journal_key(position.sequence): encode(item)}
    return KeyChanges(puts, change.deleted_prefixes, change.deleted_keys)


def _get_journal_key(sequence: int) -> str:
    return f"log/{sequence % JOURNAL_LENGTH:03x}"


class StoredLog:
    """Accesses `store` during `term`. Every method may be repeated after a timeout."""

    def __init__(self, store: MetadataStore, term: Term) -> None:
        self.store = store
        self._term = encode(term)
        self._value = store.read_value(HEAD_KEY)
        self._read_count = MAX_READ_COUNT
        self._unsettled: Transaction | None = None
        self.head = Head() if self._value is None else decode(self._value, type=Head)

    def write_head(self, head: Head, transaction: Transaction) -> Outcome:
        """Apply `transaction` together with `head`, unless one of its conditions fails."""
        value = encode(head)
        conditions = self.get_conditions()
        outcome = self.store.apply(
            msgspec.structs.replace(
                transaction,
                conditions=conditions | transaction.conditions,
                puts={HEAD_KEY: value} | transaction.puts,
            )
        )
        if outcome.is_applied or outcome.values.get(HEAD_KEY) == value:  # An earlier attempt's.
            self.head = head
            self._value = value
            return Outcome(True)
        if not conditions.items() <= outcome.values.items():
            raise DeposedError("another controller has taken over, or the metadata was replaced")
        return outcome

    def get_conditions(self) -> dict[str, bytes | None]:
        """Return the values that show that only this term has written since the last `head`."""
        return {HEAD_KEY: self._value, "term": self._term}

    def verify_head(self) -> None:
        """Raise `DeposedError` unless everything that was read so far is that of `head`."""
        conditions = self.get_conditions()
        values = dict(self.store.read_prefixes(list(conditions)))
        if any(values.get(key) != value for key, value in conditions.items()):
            raise DeposedError("another controller has taken over, or the metadata was replaced")

    def list_corrupt_keys(self) -> list[str]:
        """Return the keys of the log whose values have been found to be corrupt."""
        return [key for key in self.store.list_corrupt_keys("") if key not in ("pulse", "term")]

    def has_entries(self) -> bool:
        """Return whether anything but the version and the election has been stored."""
        own_keys = {"version", *UNREPLICATED_KEYS}
        return any(k not in own_keys for k, _ in self.store.read_range("", "", len(own_keys) + 1))

    def read_page(self, after: str) -> tuple[KeyChanges, str | None]:
        """Return the next entries after the key `after`, and their last key unless none follow."""
        limit = self._read_count
        self._read_count = MIN_READ_COUNT  # In case this read of large values times out.
        entries = self.store.read_range("", after, limit)
        total_bytes = sum(len(value) for _, value in entries)
        fitting_count = len(entries) * MAX_PAGE_BYTES // max(1, total_bytes)
        self._read_count = min(max(MIN_READ_COUNT, fitting_count), MAX_READ_COUNT)
        puts = {}
        byte_count = 0
        for key, value in entries:
            if key not in UNREPLICATED_KEYS:
                puts[key] = value
            if (byte_count := byte_count + len(value)) >= MAX_PAGE_BYTES:
                return KeyChanges(puts), key
        return KeyChanges(puts), entries[-1][0] if len(entries) == limit else None

    def read_changes(self, start: Position, end: Position) -> KeyChanges | None:
        """Return the change from `start` to the head's `end`, or None if a whole copy is needed."""
        if not 0 < end.sequence - start.sequence <= JOURNAL_LENGTH:
            return None
        slots = [_get_journal_key(index + 1) for index in range(start.sequence, end.sequence)]
        values = self._read_keys(slots)
        if len(values) < len(slots):
            return None
        items = [decode(values[slot], type=JournalItem) for slot in slots]
        if [item.previous for item in items] + [end] != [start] + [i.position for i in items]:
            return None
        keys = sorted({key for item in items for key in item.keys})
        if len(keys) > MAX_CATCH_UP_KEYS or sum(i.byte_count for i in items) > MAX_CATCH_UP_BYTES:
            return None
        values |= self._read_keys(keys)
        prefixes = sorted({prefix for item in items for prefix in item.deleted_prefixes})
        return KeyChanges(values, tuple(prefixes), tuple(key for key in keys if key not in values))

    def restore_page(self, page: Page) -> None:
        """Make the keys in the range of `page` equal to it. Only differences are written."""
        last_key = max(page.entries, default=None)
        changes: dict[str, bytes | None] = dict(page.entries)
        for key, value in self._scan_entries(page.after, last_key):
            if changes.setdefault(key, None) == value:
                del changes[key]
        self.write_entries({k: v for k, v in changes.items() if k not in UNREPLICATED_KEYS})

    def write_entries(self, changes: dict[str, bytes | None]) -> None:
        """Store `changes` outside the log, in as many transactions as they need. None deletes."""
        items = list(changes.items())
        byte_count = sum(len(value or b"") for value in changes.values())
        if len(items) > MAX_OPERATIONS or (len(items) > 1 and byte_count > MAX_VALUE_BYTES):
            self.write_entries(dict(items[: len(items) // 2]))
            self.write_entries(dict(items[len(items) // 2 :]))
        elif items:
            puts = {key: value for key, value in items if value is not None}
            deleted_keys = tuple(key for key, value in items if value is None)
            self._unsettled = Transaction(puts=puts, deleted_keys=deleted_keys)
            self.settle_entries()

    def settle_entries(self) -> None:
        """Repeat a transaction of `write_entries` that has timed out. Call this before others."""
        if self._unsettled is not None:
            head = msgspec.structs.replace(self.head, write_count=self.head.write_count + 1)
            self.write_head(head, self._unsettled)
            self._unsettled = None

    def _read_keys(self, keys: list[str]) -> dict[str, bytes]:
        values: dict[str, bytes] = {}
        for start in range(0, len(keys), MAX_OPERATIONS):
            values.update(self.store.read_prefixes(keys[start : start + MAX_OPERATIONS]))
        return {key: values[key] for key in keys if key in values}

    def _scan_entries(self, after: str, last_key: str | None) -> Iterator[tuple[str, bytes]]:
        cursor: str | None = after
        while cursor is not None and (last_key is None or cursor < last_key):
            change, cursor = self.read_page(cursor)
            yield from (item for item in change.puts.items() if not last_key or item[0] <= last_key)
