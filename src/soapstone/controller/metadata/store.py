"""The contract of a metadata store: linearizable reads and compare-and-swap on byte values."""

from collections.abc import Sequence
from typing import Protocol

import msgspec

from soapstone.spec.errors import SoapstoneError

MAX_OPERATIONS = 124
"""etcd allows 128, and the log adds its own to each transaction."""
MAX_VALUE_BYTES = 512 * 1024
MAX_TRANSACTION_BYTES = (1536 - 32) * 1024
"""etcd allows 1.5 MiB, and the log adds its head twice."""


class MetadataUnavailableError(SoapstoneError):
    """The store did not answer. A transaction may have been applied, or may be applied later."""


class TooFewWitnessesError(MetadataUnavailableError):
    """The log cannot release a transaction until witnesses return."""


class WriteRefusedError(SoapstoneError):
    """The transaction has changed nothing, and no repetition can succeed: it exceeds a limit."""


class DeposedError(SoapstoneError):
    """Another controller has taken over, or has changed a record."""


class RolledBackError(DeposedError):
    """The store has lost writes that this controller has seen, as after a restore."""


class Transaction(msgspec.Struct, frozen=True):
    """If every key of `conditions` has the given value (None: is absent), change keys atomically.

    No key of `puts` may be in `deleted_keys`, or start with one of `deleted_prefixes`.
    """

    conditions: dict[str, bytes | None] = {}
    puts: dict[str, bytes] = {}
    deleted_prefixes: tuple[str, ...] = ()
    deleted_keys: tuple[str, ...] = ()


class Outcome(msgspec.Struct, frozen=True):
    """Whether a transaction was applied, and if not, the `values` of its conditions' keys."""

    is_applied: bool
    values: dict[str, bytes | None] = {}


class MetadataStore(Protocol):
    """A blocking, thread-safe key-value store. Any call may raise `MetadataUnavailableError`."""

    def read_value(self, key: str) -> bytes | None:
        """Return the value of `key`, or None."""

    def read_range(self, prefix: str, after: str, limit: int) -> list[tuple[str, bytes]]:
        """Return the first `limit` entries whose keys have `prefix` and sort after `after`."""

    def read_prefixes(self, prefixes: Sequence[str]) -> list[tuple[str, bytes]]:
        """Return all entries of each of fewer than `MAX_OPERATIONS` `prefixes` in turn."""

    def list_corrupt_keys(self, prefix: str) -> list[str]:
        """Return the keys with `prefix` that reads have left out, because their values are corrupt.

        Call this before acting on the absence of a key.
        """

    def apply(self, transaction: Transaction) -> Outcome:
        """Apply `transaction` durably if its conditions hold."""

    def compact(self) -> None:
        """Release the space of values that have been overwritten or deleted."""

    def read_used_fraction(self) -> float:
        """Return the fraction of the store's quota that is in use, or 0 if it has no quota."""

    def close(self) -> None:
        """Release connections and files."""


def get_prefix_end(prefix: str) -> str:
    """Return the least string that sorts after all keys that start with `prefix`."""
    return prefix[:-1] + chr(ord(prefix[-1]) + 1) if prefix else "\U0010ffff"
