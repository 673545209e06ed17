"""Stores the recorded events in the metadata, in transactions that no commit waits for."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from math import inf
from operator import attrgetter

from msgspec.structs import replace

from soapstone.controller.events.index import EventBlock, EventIndex
from soapstone.controller.events.recorder import EventRecorder
from soapstone.controller.metadata.layout import Metadata, Term
from soapstone.controller.metadata.threads import CallKind, MetadataThreads
from soapstone.protocol.encoding import compress_value, decompress_value
from soapstone.protocol.events import Event

EVENT_PREFIX = "events/"
# Decoding one page, or encoding one transaction, takes about a millisecond.
READ_BLOCK_COUNT = 16
WRITE_BLOCK_COUNT = 4


class EventLog:
    """One term's log. `index` has all stored events once it `is_loaded`, and the later ones.

    The events up to `stored_number` are durable.
    """

    def __init__(
        self, recorder: EventRecorder, metadata: Metadata, term: Term, threads: MetadataThreads
    ) -> None:
        self.index = EventIndex()
        self.is_loaded = False
        self.stored_number = 0
        self._recorder = recorder
        self._metadata = metadata
        self._term = term
        self._threads = threads
        self._stored_keys: deque[str] = deque()

    async def store_events_forever(self, wait_for_advance: Callable[[], Awaitable[None]]) -> None:
        """Load the stored events, and then store new ones, with one write in flight."""
        await self._load_blocks()
        while True:
            self.take_pending_events()
            if self.stored_number < self.index.last_number:
                await self._write_blocks()
            else:
                await wait_for_advance()

    def take_pending_events(self) -> None:
        """Move the recorder's events to the loaded index."""
        while self._recorder.pending:
            self.index.add_event(self._recorder.pending.popleft())

    async def _load_blocks(self) -> None:
        read_range = self._metadata.store.read_range
        while not self.is_loaded:
            after = self._stored_keys[-1] if self._stored_keys else ""
            page = await self._threads.repeat_call(
                CallKind.OTHER, read_range, EVENT_PREFIX, after, READ_BLOCK_COUNT
            )
            for key, value in page:
                self._stored_keys.append(key)
                self.index.add_block(decompress_value(value, list[Event]))
                await asyncio.sleep(0)
            self.stored_number = self.index.last_number
            self.is_loaded = len(page) < READ_BLOCK_COUNT
        self._add_inherited_events()

    def _add_inherited_events(self) -> None:
        """Add the events that only the jobs' records have, unless the index has dropped them."""
        inherited = self._recorder.inherited or []
        self._recorder.inherited = None
        blocks = self.index.blocks
        times = {event.time for event in inherited}
        stored = {replace(e, number=0) for block in blocks for e in block.events if e.time in times}
        oldest_time = blocks[0].events[0].time if len(blocks) == blocks.maxlen else -inf
        for event in sorted(inherited, key=attrgetter("time")):
            if event in stored or event.time < oldest_time:
                self._recorder.mark_stored([event])
            else:
                self.index.add_event(event)

    async def _write_blocks(self) -> None:
        """Write the oldest blocks with new events, and delete as many that have left the index."""
        changed = [b for b in self.index.blocks if b.events[-1].number > self.stored_number]
        blocks = changed[:WRITE_BLOCK_COUNT]
        last_number = blocks[-1].events[-1].number
        puts = {_get_key(block): compress_value(block.events) for block in blocks}
        first_key = _get_key(self.index.blocks[0])
        expired_keys: list[str] = []
        while self._stored_keys and self._stored_keys[0] < first_key:
            if len(expired_keys) == WRITE_BLOCK_COUNT:
                break
            expired_keys.append(self._stored_keys.popleft())
        await self._threads.repeat_call(
            CallKind.EVENTS, self._metadata.apply_in_term, self._term, puts, (), tuple(expired_keys)
        )
        self._stored_keys += [key for key in puts if key not in self._stored_keys]
        numbers = range(self.stored_number + 1, last_number + 1)
        self._recorder.mark_stored(
            e for block in blocks for e in block.events if e.number in numbers
        )
        self.stored_number = last_number


def _get_key(block: EventBlock) -> str:
    return f"{EVENT_PREFIX}{block.events[0].number:020}"
