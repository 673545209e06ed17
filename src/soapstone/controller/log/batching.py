"""Combines waiting transactions into one, because the log writes only one at a time."""

from dataclasses import dataclass
from functools import cached_property

from soapstone.controller.metadata.store import (
    MAX_OPERATIONS,
    MAX_TRANSACTION_BYTES,
    Outcome,
    Transaction,
    WriteRefusedError,
)

MAX_BATCH_BYTES = 256 << 10
MAX_SMALL_BYTES = 32 << 10
_OPERATION_BYTES = 512
"""A bound for a key with etcd's prefix, its range end, its journal entry and a checksum."""


@dataclass(eq=False)
class Request:
    """A `transaction`, whose `outcome` is set once it is released or a condition has failed.

    It gets a `refusal` instead if it can never be applied. It joins no batch if it `is_solitary`.
    """

    transaction: Transaction
    outcome: Outcome | None = None
    refusal: WriteRefusedError | None = None
    is_solitary: bool = False

    @property
    def is_settled(self) -> bool:
        """Whether the request has its `outcome` or its `refusal`."""
        return self.outcome is not None or self.refusal is not None

    @cached_property
    def byte_count(self) -> int:
        """The size of the transaction's values."""
        values = (*self.transaction.conditions.values(), *self.transaction.puts.values())
        return sum(len(value or b"") for value in values)


def find_refusal(request: Request) -> WriteRefusedError | None:
    """Return the error for `request` if etcd would refuse it, so that every store has one limit."""
    transaction = request.transaction
    write_count = _count_writes(transaction)
    byte_count = request.byte_count + _OPERATION_BYTES * (write_count + len(transaction.conditions))
    operation_count = max(write_count, len(transaction.conditions))
    if byte_count <= MAX_TRANSACTION_BYTES and operation_count <= MAX_OPERATIONS + 1:
        return None
    return WriteRefusedError(
        f"a write of {byte_count} bytes in {operation_count} operations exceeds the metadata's "
        f"limit of {MAX_TRANSACTION_BYTES} bytes or {MAX_OPERATIONS + 1} operations"
    )


def select_batch(requests: list[Request], is_oldest_due: bool) -> tuple[list[Request], Transaction]:
    """Return requests that are independent of each other, and their combined transaction.

    Small ones, such as commits, come first, after the oldest if that `is_oldest_due`.
    """
    ordered = sorted(requests, key=lambda request: request.byte_count > MAX_SMALL_BYTES)
    first = requests[0] if is_oldest_due else ordered[0]
    batch = [first]
    combined = first.transaction
    byte_count = first.byte_count
    for request in () if first.is_solitary else ordered:
        if request.is_solitary:
            continue
        if request is first or byte_count + request.byte_count > MAX_BATCH_BYTES:
            continue
        if (merged := _merge_transactions(combined, request.transaction)) is not None:
            batch.append(request)
            combined = merged
            byte_count += request.byte_count
    return batch, combined


def changes_prefix(transaction: Transaction, prefix: str) -> bool:
    """Return whether `transaction` may change a key that starts with `prefix`."""
    keys = (*transaction.puts, *transaction.deleted_keys, *transaction.deleted_prefixes)
    return prefix.startswith(transaction.deleted_prefixes) or any(
        key.startswith(prefix) for key in keys
    )


def _merge_transactions(first: Transaction, second: Transaction) -> Transaction | None:
    if _changes_keys_of(first, second) or _changes_keys_of(second, first):
        return None
    merged = Transaction(
        first.conditions | second.conditions,
        first.puts | second.puts,
        first.deleted_prefixes + second.deleted_prefixes,
        first.deleted_keys + second.deleted_keys,
    )
    is_consistent = first.conditions.items() <= merged.conditions.items()
    fits = max(_count_writes(merged), len(merged.conditions)) <= MAX_OPERATIONS
    return merged if is_consistent and fits else None


def _count_writes(transaction: Transaction) -> int:
    return len(transaction.puts) + len(transaction.deleted_prefixes) + len(transaction.deleted_keys)


def _changes_keys_of(writer: Transaction, other: Transaction) -> bool:
    keys = {*other.conditions, *other.puts, *other.deleted_keys, *other.deleted_prefixes}
    if not keys.isdisjoint(writer.puts) or not keys.isdisjoint(writer.deleted_keys):
        return True
    return bool(writer.deleted_prefixes) and any(
        key.startswith(writer.deleted_prefixes) for key in keys
    )
