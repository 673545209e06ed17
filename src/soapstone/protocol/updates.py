"""Reduce an update of a job to the keys that its caller has changed.

A key is written only if nobody else has changed it since the read that the update was made from.
That read is recognized by its `Optimizer` object, which no update can change and every copy keeps.
"""

import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import msgspec
import xxhash
from msgspec.structs import replace

from soapstone.protocol.api import Planning, Specification
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint, Job, Optimizer, PlanConstraints, Resources

_TABLE_TYPES = (Specification, Planning, Job, Checkpoint, Resources, PlanConstraints)
"""Each field of these is a key of its own."""

_CONTROLLER_FIELDS = ("irregular_kept_count",)
"""The controller sets these, so no caller has changed them."""

_Key = tuple[str, ...]


class UpdateConflictError(InputError):
    """The update would undo a change that another caller or thread has made."""


@dataclass
class _KeyHistory:
    """The hashes of a key's values. `writer_id` is the thread that wrote the `latest`, if any."""

    latest: int
    earlier: set[int] = field(default_factory=set)
    writer_id: int | None = None
    # The values that `writer_id` has replaced since anyone else last wrote.
    replaced: set[int] = field(default_factory=set)
    # The number of the last change by each thread, or by other clients under None.
    change_numbers: dict[int | None, int] = field(default_factory=dict)


class ReadHistory:
    """The values that one client has seen in the keys of one job's specification."""

    def __init__(self) -> None:
        self._keys: dict[_Key, _KeyHistory] = {}
        self._change_count = 0
        # The object that identifies the reads after each number of changes.
        self._optimizers: dict[int, Optimizer] = {}
        self._lock = threading.RLock()

    def record_values(self, specification: Specification) -> Specification:
        """Record a `specification` that the client has read, and return it for the caller."""
        hashes = _hash_values(_list_values(specification))
        job = specification.job
        with self._lock:
            self._record_hashes(hashes, None)
            optimizer = self._optimizers.setdefault(self._change_count, replace(job.optimizer))
        return replace(specification, job=replace(job, optimizer=optimizer))

    def record_update(self, stored: Specification, written: Specification) -> None:
        """Record that this thread has replaced `stored` by `written`."""
        self.record_values(stored)
        self._record_hashes(_hash_values(_list_values(written)), threading.get_native_id())

    def prepare_update(self, edited: Specification) -> Callable[[Specification], Specification]:
        """Return a function that copies the changed keys of `edited` to the stored specification.

        Without an earlier read, all keys count as changed.
        """
        values = _list_values(edited)
        hashes = _hash_values(values)
        read_hashes = {}
        with self._lock:
            if not self._keys:
                return lambda _: edited
            reads = (n for n, item in self._optimizers.items() if item is edited.job.optimizer)
            read_number = next(reads, self._change_count)
            thread_id = threading.get_native_id()
            for key, history in self._keys.items():
                if hashes[key] != history.latest:
                    read_hashes[key] = history.latest
                    is_stale = any(
                        number > read_number and writer_id != thread_id
                        for writer_id, number in history.change_numbers.items()
                    )
                    # A value may also come from another read than the job that has it.
                    is_undone = hashes[key] in history.earlier and not (
                        history.writer_id == thread_id and hashes[key] in history.replaced
                    )
                    if is_stale or is_undone:
                        raise _build_conflict(key)

        def apply_changes(stored: Specification) -> Specification:
            stored_hashes = _hash_values(_list_values(stored))
            for key, read_hash in read_hashes.items():
                if stored_hashes[key] != read_hash:
                    raise _build_conflict(key)
                stored = _replace_value(stored, key, values[key])
            return stored

        return apply_changes

    def _record_hashes(self, hashes: dict[_Key, int], writer_id: int | None) -> None:
        with self._lock:
            for key, value in hashes.items():
                history = self._keys.setdefault(key, _KeyHistory(value))
                if value != history.latest:
                    if writer_id != history.writer_id:
                        history.replaced.clear()
                    history.replaced.add(history.latest)
                    history.earlier.add(history.latest)
                    history.latest = value
                    history.writer_id = writer_id
                    self._change_count += 1
                    history.change_numbers[writer_id] = self._change_count


def _list_values(table: msgspec.Struct, prefix: _Key = ()) -> dict[_Key, object]:
    values: dict[_Key, object] = {}
    for name, value in msgspec.structs.asdict(table).items():
        key = (*prefix, name)
        if isinstance(value, _TABLE_TYPES):
            values |= _list_values(value, key)
        elif name not in _CONTROLLER_FIELDS:
            values[key] = value
    return values


def _hash_values(values: dict[_Key, object]) -> dict[_Key, int]:
    """Return a hash of each of `values`, which is all that a client keeps of a job it has read.

    A list of files can take megabytes.
    """
    try:
        return {key: xxhash.xxh3_128_intdigest(msgspec.json.encode(v)) for key, v in values.items()}
    except ValueError as error:
        raise InputError(f"cannot encode the specification: {error}") from None


def _replace_value(table: Any, key: _Key, value: object) -> Any:
    if len(key) > 1:
        value = _replace_value(getattr(table, key[0]), key[1:], value)
    return replace(table, **{key[0]: value})


def _build_conflict(key: _Key) -> UpdateConflictError:
    return UpdateConflictError(
        f"another caller or thread has changed {'.'.join(key)} since it was read; use modify_job "
        "to replace the new value"
    )
