"""Tests which other nodes' stores this node can exchange data with."""

import asyncio
import random
from collections.abc import Mapping
from contextlib import closing, suppress

from soapstone.storage.messages import STORE_LABEL, Echo
from soapstone.transport.address import Address
from soapstone.transport.channel import open_channel

PACING_SECONDS = 0.01
"""A probe starts when another one has ended, or after this time."""
PAYLOAD_BYTES = 16 << 10
"""It fills a jumbo frame. A link with a wrong MTU passes the small packets of a handshake."""


async def list_unreached_stores(
    addresses: Mapping[str, Address], secret: str, timeout_seconds: float
) -> tuple[str, ...]:
    """Return the names of the `addresses` at which no store echoes a payload.

    The timeout begins again whenever a probe ends, so that a busy machine reports no false failure.
    """
    reached_names = set()

    async def probe_store(name: str) -> None:
        with suppress(OSError):
            with closing(await open_channel(addresses[name], secret, STORE_LABEL, Echo)) as channel:
                channel.send(Echo(bytes(PAYLOAD_BYTES)))
                await channel.receive()
            reached_names.add(name)

    pending: set[asyncio.Task[None]] = set()

    async def wait_for_probe(seconds: float) -> bool:
        done, _ = await asyncio.wait(pending, timeout=seconds, return_when=asyncio.FIRST_COMPLETED)
        pending.difference_update(done)
        return bool(done)

    try:
        # In one order, all nodes would connect to the same store at once.
        for name in random.sample(list(addresses), len(addresses)):
            pending.add(asyncio.create_task(probe_store(name)))
            await wait_for_probe(PACING_SECONDS)
        while pending and await wait_for_probe(timeout_seconds):
            pass
    finally:
        for task in pending:
            task.cancel()
    return tuple(name for name in addresses if name not in reached_names)
