"""A controller's witness sessions, which exist whether or not it has the term."""

import asyncio
import logging
from collections.abc import Callable

from msgspec.structs import replace

from soapstone.protocol.versions import VERSIONS
from soapstone.protocol.witness import (
    FromWitness,
    Page,
    ReadPage,
    ReadStatus,
    ReplicaStatus,
    ToWitness,
    WitnessHello,
)
from soapstone.transport.channel import Channel

logger = logging.getLogger(__name__)

Listener = Callable[[str, FromWitness | None], object]
"""Receives a node's name and its message, or None at the end of its session."""

MAX_MISSED_PROBES = 3
PAGE_POLL_SECONDS = 0.01


class WitnessSessions:
    """The witness sessions of one controller. All methods run in the event loop.

    `hellos` has the `WitnessHello` of each connected node, with its last status. Every node is
    asked for its status each `probe_seconds`.
    """

    def __init__(self, probe_seconds: float) -> None:
        self.hellos: dict[str, WitnessHello] = {}
        self._probe_seconds = probe_seconds
        self._channels: dict[str, Channel] = {}
        self._listener: Listener | None = None
        self._pages: dict[str, Page | None] = {}

    def set_listener(self, listener: Listener | None) -> None:
        """Pass all messages to `listener`, beginning with the `hellos`."""
        self._listener = listener
        for name, hello in self.hellos.items():
            self._notify_listener(name, hello)

    def send_request(self, name: str, request: ToWitness) -> None:
        """Send `request` if node `name` is connected."""
        if name in self._channels:
            self._channels[name].send(request)

    async def read_page(self, name: str, after: str) -> Page:
        """Return the page after the key `after` of node `name`. The caller needs a timeout."""
        self._pages[name] = None
        self.send_request(name, ReadPage(after))
        while not ((page := self._pages[name]) and page.after == after):
            await asyncio.sleep(PAGE_POLL_SECONDS)
        return page

    async def probe_forever(self) -> None:
        """Let both ends of each session notice that the other has failed."""
        while True:
            await asyncio.sleep(self._probe_seconds)
            for name in self._channels:
                self.send_request(name, ReadStatus(MAX_MISSED_PROBES * self._probe_seconds))

    async def serve_witness(self, channel: Channel, hello: WitnessHello) -> None:
        """Run the session that has begun with `hello`. A namesake's disk ends no other session."""
        name = hello.name
        previous = self.hellos.get(name, hello)
        if hello.versions != VERSIONS or previous.status.replica_id != hello.status.replica_id:
            return
        if name in self._channels:
            self._channels[name].close()
        self._channels[name] = channel
        timeout_seconds = MAX_MISSED_PROBES * self._probe_seconds
        channel.send(ReadStatus(timeout_seconds))
        message: FromWitness = hello
        try:
            while self._channels.get(name) is channel:
                if isinstance(message, WitnessHello | ReplicaStatus):
                    status = hello.status if isinstance(message, WitnessHello) else message
                    self.hellos[name] = replace(hello, status=status)
                elif name in self._pages:
                    self._pages[name] = message
                self._notify_listener(name, message)
                async with asyncio.timeout(timeout_seconds):
                    message = await channel.receive()
        finally:
            if self._channels.get(name) is channel:
                del self._channels[name], self.hellos[name]
                self._notify_listener(name, None)

    def _notify_listener(self, name: str, message: FromWitness | None) -> None:
        if self._listener is not None:
            self._listener(name, message)
