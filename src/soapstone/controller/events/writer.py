"""Moves events from the buffer to the log in the background. No commit or takeover waits for it."""

import asyncio
from collections.abc import Awaitable, Callable

from soapstone.controller.events.log import EventLog
from soapstone.controller.membership import Membership
from soapstone.controller.metadata.threads import CallKind, MetadataThreads
from soapstone.protocol.events import Event, EventQuery

MIN_WRITE_INTERVAL_SECONDS = 0.25


class EventWriter:
    """Writes a single event at once, and a burst once in `MIN_WRITE_INTERVAL_SECONDS`.

    A cluster that `is_embedded` writes nothing until a node that can compute has joined, so a
    command that only reads a directory, such as `status`, adds no event.
    """

    def __init__(
        self, log: EventLog, membership: Membership, threads: MetadataThreads, is_embedded: bool
    ) -> None:
        self._log = log
        self._membership = membership
        self._threads = threads
        self._is_enabled = not is_embedded
        # Loading the log counts as the first write.
        self._started_count = 1
        self._finished_count = 0
        self._has_finished = asyncio.Event()

    async def write_forever(self, wait_for_advance: Callable[[], Awaitable[None]]) -> None:
        """Load the log, and then append to it."""
        await self._threads.repeat_call(CallKind.EVENTS, self._log.load_events)
        self._finish_write()
        while True:
            while not self._is_write_due():
                await wait_for_advance()
            self._started_count += 1
            await self._write_events(self._membership.events.take_events())
            self._finish_write()
            await asyncio.sleep(MIN_WRITE_INTERVAL_SECONDS)

    async def read_events(self, query: EventQuery) -> list[Event]:
        """Answer `query` once all events that were recorded before this call are durable."""
        write_count = self._started_count + self._is_write_due()
        while self._finished_count < write_count:
            await self._has_finished.wait()
        return self._log.select_events(query)

    def _is_write_due(self) -> bool:
        if not self._is_enabled:
            members = self._membership.members.values()
            self._is_enabled = any(not member.join.draining for member in members)
        return self._is_enabled and bool(self._membership.events.pending)

    async def _write_events(self, events: list[Event]) -> None:
        for batch in self._log.build_batches(events):
            await self._threads.repeat_call(CallKind.EVENTS, self._log.append_batch, batch)
        await self._threads.repeat_call(CallKind.EVENTS, self._log.delete_old_batches)

    def _finish_write(self) -> None:
        self._finished_count += 1
        self._has_finished.set()
        self._has_finished.clear()
