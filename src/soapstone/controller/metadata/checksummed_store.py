"""What SQLite and etcd share: a checksum on every value, and a revision that never decreases."""

import logging
import math
import threading
from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from soapstone.controller.metadata.checksums import append_checksum, correct_entry, verify_checksum
from soapstone.controller.metadata.high_water_mark import HighWaterMark
from soapstone.controller.metadata.store import (
    MetadataUnavailableError,
    Outcome,
    RolledBackError,
    Transaction,
    get_prefix_end,
)

logger = logging.getLogger(__name__)

Entry = tuple[str, bytes]


class KeyRange(NamedTuple):
    """The first `limit` keys (None: all) from `start` to before `end`."""

    start: str
    end: str
    limit: int | None = None


ALL_KEYS = KeyRange("", "\U0010ffff")


def select_key(key: str) -> KeyRange:
    """Return the range of `key` alone."""
    return KeyRange(key, key + "\x01", 1)


def find_corrupt_key(entries: Sequence[Entry]) -> str | None:
    """Return the key of the first of the stored `entries` that does not match its checksum."""
    return next((k for k, stored in entries if verify_checksum(k.encode(), stored) is None), None)


class ChecksummedStore(ABC):
    """The base of a `MetadataStore`. The methods that end in `_stored` handle no checksums.

    A value with one wrong byte is corrected and written back (`repaired_keys`). One with more reads
    as absent (`lost_keys`), and the controller restores the metadata from a witness. Once the
    store's revision has fallen below `mark`, every call raises `RolledBackError`.
    `corrupt_members` has the evidence against each replica that is no longer used.
    `alarm_seen_at` is the monotonic time at which the store's own corruption check last failed.
    `compared_at` is that at which the last complete comparison of the replicas began, and infinite
    if there is only one. Setting `comparison_request` ends the comparison's current idle time.
    `slow_members` has the seconds of an fsync of each slow replica, and they add `delay_seconds` to
    a request.
    """

    def __init__(self) -> None:
        self.mark = HighWaterMark()
        self.corrupt_members: dict[str, str] = {}
        self.slow_members: dict[str, float] = {}
        self.delay_seconds = 0.0
        self.alarm_seen_at = -math.inf
        self.compared_at = math.inf
        self.comparison_request = threading.Event()
        self.repaired_keys: set[str] = set()
        self.lost_keys: set[str] = set()

    @abstractmethod
    def read_stored(self, ranges: Sequence[KeyRange]) -> tuple[list[Entry], int]:
        """Return the entries of each of `ranges` in turn, and the store's revision."""

    @abstractmethod
    def apply_stored(self, transaction: Transaction) -> tuple[Outcome, int]:
        """Apply `transaction`, and return its outcome and the store's revision."""

    @abstractmethod
    def compact(self) -> None: ...

    @abstractmethod
    def read_used_fraction(self) -> float: ...

    @abstractmethod
    def close(self) -> None: ...

    def read_value(self, key: str) -> bytes | None:
        return dict(self._verify_entries(self._read_entries([select_key(key)]))).get(key)

    def read_range(self, prefix: str, after: str, limit: int) -> list[Entry]:
        key_range = KeyRange(max(prefix, after + "\x01"), get_prefix_end(prefix), limit)
        request = key_range
        while True:
            stored = self._read_entries([request])
            entries = self._verify_entries(stored)
            if len(entries) >= limit or len(stored) != request.limit:
                return entries[:limit]
            request = key_range._replace(limit=limit + len(stored) - len(entries))

    def read_prefixes(self, prefixes: Sequence[str]) -> list[Entry]:
        ranges = [KeyRange(prefix, get_prefix_end(prefix)) for prefix in prefixes]
        return self._verify_entries(self._read_entries(ranges)) if ranges else []

    def list_corrupt_keys(self, prefix: str) -> list[str]:
        keys = sorted(key for key in self.lost_keys.copy() if key.startswith(prefix))
        entries = self._read_entries(list(map(select_key, keys))) if keys else []
        return [key for key, stored in entries if self._decode_value(key, stored) is None]

    def apply(self, transaction: Transaction) -> Outcome:
        conditions = {
            key: None if value is None else append_checksum(key.encode(), value)
            for key, value in transaction.conditions.items()
        }
        puts = {key: append_checksum(key.encode(), v) for key, v in transaction.puts.items()}
        while True:
            min_revision = self._get_min_revision()
            outcome, revision = self.apply_stored(
                replace(transaction, conditions=conditions, puts=puts)
            )
            self._check_revision(revision, min_revision)
            if outcome.is_applied:
                return outcome
            values = {
                key: None if stored is None else self._decode_value(key, stored)
                for key, stored in outcome.values.items()
            }
            if values != transaction.conditions:
                return Outcome(False, values)
            conditions = outcome.values  # They differ from the expected ones only by corruption.

    def _read_entries(self, ranges: Sequence[KeyRange]) -> list[Entry]:
        min_revision = self._get_min_revision()
        entries, revision = self.read_stored(ranges)
        self._check_revision(revision, min_revision)
        return entries

    def _get_min_revision(self) -> int:
        if self.mark.is_rolled_back:
            raise RolledBackError("the metadata is older than it was before")
        return self.mark.revision

    def _check_revision(self, revision: int, min_revision: int) -> None:
        if revision < min_revision:
            self.mark.is_rolled_back = True
            raise RolledBackError(f"the metadata went from revision {min_revision} to {revision}")
        self.mark.raise_revision(revision)

    def _verify_entries(self, stored_entries: list[Entry]) -> list[Entry]:
        entries = []
        for key, stored in stored_entries:
            value = verify_checksum(key.encode(), stored)
            if value is None and (value := self._decode_value(key, stored)) is not None:
                self._write_back(key, stored, value)
            if value is not None:
                entries.append((key, value))
        return entries

    def _write_back(self, key: str, stored: bytes, value: bytes) -> None:
        try:
            self.apply_stored(
                Transaction({key: stored}, {key: append_checksum(key.encode(), value)})
            )
        except MetadataUnavailableError as error:
            logger.warning("the corrected value of key %r was not written: %s", key, error)

    def _decode_value(self, key: str, stored: bytes) -> bytes | None:
        """Return the value in `stored`, corrected if necessary, or None if it is lost."""
        if (value := verify_checksum(key.encode(), stored)) is not None:
            return value
        entry = correct_entry(key.encode(), stored)
        if entry is not None and entry[0] == key.encode():
            logger.warning("corrected one corrupt byte in the metadata value of key %r", key)
            self.repaired_keys.add(key)
            return entry[1]
        if key not in self.lost_keys:
            logger.error("the metadata value of key %r is corrupt, and is treated as absent", key)
            self.lost_keys.add(key)
        return None
