"""The event log in memory: blocks of consecutive events, and the queries over them."""

from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import islice
from math import inf

from msgspec.structs import replace

from soapstone.controller.events.recorder import MAX_EVENT_COUNT
from soapstone.protocol.events import Event, EventQuery

BLOCK_EVENT_COUNT = 100


@dataclass
class EventBlock:
    """The `events` of one stored value. A query skips a block that cannot match."""

    events: list[Event] = field(default_factory=list)
    job_ids: set[str | None] = field(default_factory=set)
    nodes: set[str] = field(default_factory=set)
    has_problem: bool = False

    def add_event(self, event: Event) -> None:
        """Append `event`, which has its number."""
        self.events.append(event)
        self.job_ids.add(event.job_id)
        self.nodes.update(event.nodes)
        self.has_problem |= event.severity != "info"

    def may_match(self, query: EventQuery) -> bool:
        """Return whether the block has events of the job, the node and the severity of `query`."""
        return (
            (query.job_id is None or query.job_id in self.job_ids)
            and (query.node is None or query.node in self.nodes)
            and (self.has_problem or not query.only_problems)
        )


class EventIndex:
    """Has the newest `MAX_EVENT_COUNT` events, to within one block, in `blocks`."""

    def __init__(self) -> None:
        self.blocks: deque[EventBlock] = deque(maxlen=MAX_EVENT_COUNT // BLOCK_EVENT_COUNT + 1)

    @property
    def last_number(self) -> int:
        """The number of the newest event, or 0."""
        return self.blocks[-1].events[-1].number if self.blocks else 0

    def add_block(self, events: list[Event]) -> None:
        """Append the stored block of `events`."""
        self.blocks.append(EventBlock())
        for event in events:
            self.blocks[-1].add_event(event)

    def add_event(self, event: Event) -> None:
        """Append `event` with a number.

        That is its time in microseconds where possible, so that a controller does not repeat the
        numbers of events that its predecessor has shown and could not store.
        """
        number = max(self.last_number + 1, int(event.time * 1e6))
        if not self.blocks or len(self.blocks[-1].events) >= BLOCK_EVENT_COUNT:
            self.blocks.append(EventBlock())
        self.blocks[-1].add_event(replace(event, number=number))

    def select_events(self, query: EventQuery) -> list[Event]:
        """Return the events of `query`, oldest first."""
        events = list(islice(self._iterate_matches(query), query.limit))
        return events[::-1] if query.after is None else events

    def _iterate_matches(self, query: EventQuery) -> Iterator[Event]:
        """Yield the oldest event first if the query has `after`, and otherwise the newest."""
        after = query.after or 0
        before = inf if query.before is None else query.before
        order = reversed if query.after is None else iter
        for block in order(self.blocks):
            is_in_range = block.events[-1].number > after and block.events[0].number < before
            if is_in_range and block.may_match(query):
                for event in order(block.events):
                    if after < event.number < before and query.matches(event):
                        yield event
