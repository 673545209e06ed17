"""The stored events: compressed batches under `events/SEQUENCE`, and their copy in memory."""

from bisect import bisect_right
from collections import deque
from collections.abc import Iterable, Sequence
from itertools import islice
from typing import NamedTuple

from msgspec.msgpack import encode
from msgspec.structs import replace

from soapstone.controller.metadata.layout import PAGE_SIZE, Metadata, Term
from soapstone.controller.metadata.store import MAX_OPERATIONS, MAX_VALUE_BYTES
from soapstone.protocol.encoding import compress_value, decompress_value
from soapstone.protocol.events import Event, EventQuery

EVENT_PREFIX = "events/"
MAX_STORED_EVENTS = 20_000
MAX_STORED_BYTES = 8 << 20
"""Before compression, so that it bounds the controller's memory too."""


class _Batch(NamedTuple):
    key: str
    event_count: int
    byte_count: int


class EventLog:
    """One thread at a time may change the log, while others call `select_events`.

    Every method may be repeated after `MetadataUnavailableError`.
    """

    def __init__(self, metadata: Metadata, term: Term) -> None:
        self._metadata = metadata
        self._term = term
        self._events: list[Event] = []  # Replaced, and never changed in place.
        self._batches: deque[_Batch] = deque()
        self._byte_count = 0

    def load_events(self) -> None:
        """Read the events of earlier terms."""
        batches = {
            key: decompress_value(value, list[Event])
            for key, value in self._metadata.scan_prefix(EVENT_PREFIX, PAGE_SIZE)
        }
        for key, events in batches.items():
            self._add_batch(key, events)
        self._events = [event for events in batches.values() for event in events]

    def build_batches(self, events: Iterable[Event]) -> list[list[Event]]:
        """Split `events` into values that the store accepts, and make their `sequence` rise."""
        sequence = self._events[-1].sequence if self._events else 0
        batches: list[list[Event]] = []
        free_bytes = 0
        for event in events:
            byte_count = len(encode(event))
            if byte_count > free_bytes:
                batches.append([])
                free_bytes = MAX_VALUE_BYTES // 2
            sequence = max(sequence + 1, event.sequence)
            batches[-1].append(replace(event, sequence=sequence, nodes=tuple(sorted(event.nodes))))
            free_bytes -= byte_count
        return batches

    def append_batch(self, events: list[Event]) -> None:
        """Store the next result of `build_batches` in one transaction."""
        key = f"{EVENT_PREFIX}{events[0].sequence:020}"
        self._metadata.apply_in_term(self._term, {key: compress_value(events)})
        self._add_batch(key, events)
        self._events = self._events + events

    def delete_old_batches(self) -> None:
        """Delete the oldest batches until the log is within its limits."""
        while batches := self._list_excess_batches():
            self._metadata.apply_in_term(self._term, {}, tuple(batch.key for batch in batches))
            for _ in batches:
                self._byte_count -= self._batches.popleft().byte_count
            self._events = self._events[sum(batch.event_count for batch in batches) :]

    def select_events(self, query: EventQuery) -> list[Event]:
        """Return the stored events that match `query`, oldest first."""
        events = self._events
        if query.after is None:
            return _take_matches(reversed(events), query)[::-1]
        start = bisect_right(events, query.after, key=lambda event: event.sequence)
        return _take_matches(events[start:], query)

    def _add_batch(self, key: str, events: Sequence[Event]) -> None:
        self._batches.append(_Batch(key, len(events), len(encode(events))))
        self._byte_count += self._batches[-1].byte_count

    def _list_excess_batches(self) -> list[_Batch]:
        event_count = len(self._events)
        byte_count = self._byte_count
        batches = []
        for batch in islice(self._batches, MAX_OPERATIONS // 2):
            if event_count <= MAX_STORED_EVENTS and byte_count <= MAX_STORED_BYTES:
                break
            batches.append(batch)
            event_count -= batch.event_count
            byte_count -= batch.byte_count
        return batches


def _take_matches(events: Iterable[Event], query: EventQuery) -> list[Event]:
    matches = (
        event
        for event in events
        if query.job_id in (None, event.job_id)
        and (query.node is None or query.node in event.nodes)
    )
    return list(islice(matches, query.limit))
