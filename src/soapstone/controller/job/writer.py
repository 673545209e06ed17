"""Serializes the changes of one job record into a sequence of compare-and-swap writes."""

from collections.abc import Mapping
from typing import Any

from msgspec.structs import replace

from soapstone.controller.environment import Environment, RecordWrite
from soapstone.controller.job.record_size import bound_changes
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.lineage import choose_version, get_version, merge_lineages
from soapstone.protocol.record import JobRecord, VersionKind
from soapstone.protocol.specification_blobs import BlobTable


class RecordWriter:
    """Keeps at most one write in flight, and batches the changes that are made meanwhile.

    Decisions build on `desired`. Only `confirmed`, which the metadata store has acknowledged,
    may be acted on outside the controller. It is None until a new job's first write.

    Until `is_versioning`, a change only sets the record's `due_version`. The record may be a
    restored one, and a version with the current time would outrank the stores' newer manifests.
    """

    def __init__(
        self, environment: Environment, record: JobRecord, blobs: Mapping[str, bytes], is_new: bool
    ) -> None:
        self.desired = record
        self.confirmed = None if is_new else record
        self.blobs = BlobTable(blobs)
        self.is_versioning = False
        self._environment = environment
        self._in_flight: JobRecord | None = None
        self._rows: list[HistoryRow] = []
        self._own_version: int | None = None
        self._restored_ids: set[str] = set()

    @property
    def is_idle(self) -> bool:
        """Whether every change so far is confirmed."""
        return self.desired is self.confirmed

    def is_confirmed(self, sequence: int) -> bool:
        """Return whether the changes up to the record's `sequence` are confirmed."""
        return self.confirmed is not None and self.confirmed.sequence >= sequence

    def update(self, **changes: Any) -> None:
        """Change fields of the desired record, and add a version if its manifest changes."""
        previous, changes = self.desired, bound_changes(changes)
        if all(getattr(previous, name) == value for name, value in changes.items()):
            return
        self.desired = replace(previous, sequence=previous.sequence + 1, **changes)
        if "lineage" in changes:
            return
        if self.desired.get_settings() != previous.get_settings():
            self.add_version("settings")
        elif self.desired.get_versioned_values() != previous.get_versioned_values():
            self.add_version("pins")

    def add_version(self, kind: VersionKind) -> None:
        """Extend this writer's range of the lineage. Another's may continue in a lost history."""
        record = self.desired
        has_new_settings = "settings" in (kind, record.due_version)
        if not self.is_versioning:
            self.update(due_version="settings" if has_new_settings else "pins")
            return
        previous = get_version(record.lineage)
        unix_time = 0.0 if previous == self._own_version else self._environment.get_unix_time()
        version = self._own_version = choose_version(previous, unix_time)
        self.update(
            lineage=merge_lineages(record.lineage, ((version, version),)),
            settings_version=version if has_new_settings else record.get_settings_version(),
            due_version=None,
        )

    def record_command(self, kind: VersionKind, needs_job: bool = True) -> None:
        """Make a user's command outrank all earlier ones, even if it changes nothing.

        A restored record may lack the opposite command, which an absent node has. One that
        `needs_job` also outranks a deletion. One of the `kind` "settings" requests a state.
        """
        unix_time = self._environment.get_unix_time()
        if needs_job:
            self.update(retained_at=max(self.desired.retained_at, unix_time))
        if kind == "settings":
            self.update(state_requested_at=max(self.desired.state_requested_at, unix_time))
        self.add_version(kind)

    def record_end(self) -> None:
        """Make a failure or an expired time limit outrank every earlier command."""
        if self.is_versioning:
            self.record_command("settings", needs_job=False)

    def record_update(self) -> None:
        """Make the specification outrank that of every earlier `update`."""
        self.update(updated_at=max(self.desired.updated_at, self._environment.get_unix_time()))
        self.record_command("pins")
        self.add_version("settings")

    def record_unpin(self, name: str) -> None:
        """Make an `unpin` outrank every earlier pin `name`, even one that the record lacks."""
        entry = (self._environment.get_unix_time(), name)
        deferred = tuple(pin for pin in self.desired.deferred_pins if pin.name != name)
        self.update(unpinned_names=(*self.desired.unpinned_names, entry), deferred_pins=deferred)
        self.record_command("pins", needs_job=False)

    def start_versioning(self) -> None:
        """Add the version that is due, now that the record has everything that the stores know."""
        self.is_versioning = True
        if self.desired.due_version is not None:
            self.add_version(self.desired.due_version)

    def append_row(self, row: HistoryRow) -> None:
        """Write `row` in the same transaction as the next record."""
        self._rows.append(row)
        self.desired = replace(self.desired, sequence=self.desired.sequence + 1)

    def add_blob(self, data: bytes) -> str:
        """Return the id of `data`, which is stored if the record refers to it at `flush`."""
        blob_id = hash_bytes(data)
        self.blobs[blob_id] = data
        return blob_id

    def restore_blob(self, data: bytes) -> None:
        """Store `data` again if it is a blob that the metadata has lost, and that is thus empty."""
        if hash_bytes(data) in self.blobs.list_lost_ids():
            self._restored_ids.add(self.add_blob(data))
            self.desired = replace(self.desired, sequence=self.desired.sequence + 1)

    def flush(self) -> None:
        """Start writing the desired record, unless it is confirmed or a write is in flight."""
        if self.is_idle or self._in_flight is not None:
            return
        stored_ids = self.confirmed.get_blob_ids() if self.confirmed else set()
        needed_ids = self.desired.get_blob_ids()
        for blob_id in set(self.blobs) - stored_ids - needed_ids:
            del self.blobs[blob_id]
        stored_ids -= self._restored_ids
        self._restored_ids = set()
        write = RecordWrite(
            expected=self.confirmed,
            record=self.desired,
            rows=tuple(self._rows),
            blobs={blob_id: self.blobs[blob_id] for blob_id in sorted(needed_ids - stored_ids)},
        )
        self._in_flight, self._rows = self.desired, []
        self._environment.write_record(write)

    def confirm(self) -> None:
        """Note that the write in flight has been applied."""
        self.confirmed, self._in_flight = self._in_flight, None
