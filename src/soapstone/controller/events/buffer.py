"""Collects the events between two writes of the log, and merges those of many nodes."""

from collections.abc import Iterable

from msgspec.structs import replace

from soapstone.controller.environment import Environment
from soapstone.protocol.events import Event, EventKind
from soapstone.protocol.record import JobRecord
from soapstone.protocol.registry import Registry

MAX_PENDING_EVENTS = 2000
MAX_EVENT_NODES = 1000
MAX_TEXT_LENGTH = 600


class EventBuffer:
    """Holds at most `MAX_PENDING_EVENTS`, and only counts further ones."""

    def __init__(self, environment: Environment) -> None:
        self.pending: list[Event] = []
        self._environment = environment
        self._merge_indices: dict[tuple[EventKind, str, str | None], int] = {}
        self._last_indices: dict[str, int] = {}
        self._dropped_count = 0

    def add_event(
        self,
        kind: EventKind,
        message: str,
        nodes: Iterable[str] = (),
        record: JobRecord | None = None,
    ) -> None:
        """Append an event that concerns `nodes` and the job of `record`."""
        if len(self.pending) >= MAX_PENDING_EVENTS:
            self._dropped_count += 1
            return
        event = self._build_event(kind, message, nodes, record)
        self._last_indices |= dict.fromkeys(event.nodes, len(self.pending))
        self.pending.append(event)

    def add_node_event(
        self, kind: EventKind, message: str, name: str, record: JobRecord | None = None
    ) -> None:
        """Add node `name` to an equal pending event, unless that would reorder its own events."""
        key = (kind, message, record.job_id if record else None)
        index = self._merge_indices.get(key)
        if (
            index is not None
            and (name not in self._last_indices or self._last_indices[name] < index)
            and len((event := self.pending[index]).nodes) < MAX_EVENT_NODES
        ):
            self.pending[index] = replace(event, nodes=(*event.nodes, name))
            self._last_indices[name] = index
            return
        if len(self.pending) < MAX_PENDING_EVENTS:
            self._merge_indices[key] = len(self.pending)
        self.add_event(kind, message, [name], record)

    def add_registry_events(self, previous: Registry, registry: Registry) -> None:
        """Record the drains and quarantines in which `registry` differs from `previous`."""
        for name in sorted(registry.quarantines.keys() - previous.quarantines.keys()):
            self.add_node_event("node_quarantined", registry.quarantines[name].describe(), name)
        for name in sorted(previous.quarantines.keys() - registry.quarantines.keys()):
            self.add_node_event("node_unquarantined", "the quarantine was lifted", name)
        for name in sorted(set(registry.drained_nodes).difference(previous.drained_nodes)):
            self.add_node_event("node_drained", "taken out of service", name)
        for name in sorted(set(previous.drained_nodes).difference(registry.drained_nodes)):
            self.add_node_event("node_undrained", "returned to service", name)

    def take_events(self) -> list[Event]:
        """Remove and return the pending events."""
        events = self.pending
        if self._dropped_count:
            message = f"{self._dropped_count} events were dropped from a full buffer"
            events.append(self._build_event("events_dropped", message, (), None))
        self.pending = []
        self._merge_indices = {}
        self._last_indices = {}
        self._dropped_count = 0
        return events

    def _build_event(
        self, kind: EventKind, message: str, nodes: Iterable[str], record: JobRecord | None
    ) -> Event:
        """`sequence` follows the clock, so clients' cursors stay valid if metadata is restored."""
        unix_time = self._environment.get_unix_time()
        return Event(
            sequence=int(unix_time * 1e6),
            unix_time=unix_time,
            kind=kind,
            message=message[:MAX_TEXT_LENGTH],
            nodes=tuple(sorted(nodes)[:MAX_EVENT_NODES]),
            job_id=record.job_id if record else None,
            job_name=record.name[:MAX_TEXT_LENGTH] if record else None,
            step=record.step if record else None,
        )
