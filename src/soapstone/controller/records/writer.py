"""Serializes the changes of one job record into a sequence of compare-and-swap writes."""

from collections.abc import Callable, Mapping
from typing import Any

from msgspec.structs import replace

from soapstone.controller.environment import Environment, RecordWrite
from soapstone.controller.records.record_size import bound_changes
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.events import Event
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.record import FINAL_STATES, JobRecord
from soapstone.protocol.specification_blobs import BlobTable


class RecordWriter:
    """Keeps at most one write in flight, and batches the changes that are made meanwhile.

    Decisions build on `desired`. Only `confirmed`, which the metadata log has released,
    may be acted on outside the controller. It is None until a new job's first write.
    Each write stores the result of `list_events`, which is called just before it.
    """

    def __init__(
        self, environment: Environment, record: JobRecord, blobs: Mapping[str, bytes], is_new: bool
    ) -> None:
        self.desired = record
        self.confirmed = None if is_new else record
        self.blobs = BlobTable(blobs)
        self.list_events: Callable[[], tuple[Event, ...]] = tuple
        self._environment = environment
        self._in_flight: JobRecord | None = None
        self._rows: list[HistoryRow] = []

    @property
    def is_idle(self) -> bool:
        """Whether every change so far is confirmed."""
        return self.desired is self.confirmed

    def is_confirmed(self, sequence: int) -> bool:
        """Return whether the changes up to the record's `sequence` are confirmed."""
        return self.confirmed is not None and self.confirmed.sequence >= sequence

    def update(self, **changes: Any) -> None:
        """Change fields of the desired record."""
        previous = self.desired
        changes = bound_changes(changes)
        if all(getattr(previous, name) == value for name, value in changes.items()):
            return
        self.desired = replace(previous, sequence=previous.sequence + 1, **changes)

    def append_row(self, row: HistoryRow) -> None:
        """Write `row` in the same transaction as the next record."""
        self._rows.append(row)
        self.desired = replace(self.desired, sequence=self.desired.sequence + 1)

    def add_blob(self, data: bytes) -> str:
        """Return the id of `data`, which is stored if the record refers to it at `flush`."""
        blob_id = hash_bytes(data)
        self.blobs[blob_id] = data
        return blob_id

    def flush(self) -> None:
        """Start writing the desired record, unless it is confirmed or a write is in flight."""
        if self.is_idle or self._in_flight is not None:
            return
        self._update_end_time()
        if (events := self.list_events()) != self.desired.events:
            self.desired = replace(self.desired, events=events)
        stored_ids = self.confirmed.get_blob_ids() if self.confirmed else set()
        needed_ids = self.desired.get_blob_ids()
        for blob_id in set(self.blobs) - stored_ids - needed_ids:
            del self.blobs[blob_id]
        write = RecordWrite(
            expected=self.confirmed,
            record=self.desired,
            rows=tuple(self._rows),
            blobs={blob_id: self.blobs[blob_id] for blob_id in sorted(needed_ids - stored_ids)},
        )
        self._in_flight = self.desired
        self._rows = []
        self._environment.write_record(write)

    def confirm(self) -> None:
        """Note that the write in flight has been released."""
        self.confirmed = self._in_flight
        self._in_flight = None

    def _update_end_time(self) -> None:
        state = self.desired.visible_state
        if self.confirmed is None or state != self.confirmed.visible_state:
            ended_at = self._environment.get_unix_time() if state in FINAL_STATES else None
            self.desired = replace(self.desired, ended_at=ended_at)
