"""Many nodes that join a real controller and send heartbeats, but store and compute nothing."""

import asyncio
import contextlib
import multiprocessing
import resource

from soapstone.protocol import messages
from soapstone.protocol.versions import VERSIONS
from soapstone.transport.channel import open_channel
from tests.support.controllers import SECRET

HEARTBEAT_SECONDS = 5.0


@contextlib.contextmanager
def run_stub_nodes(address, heartbeats):
    """Keep each node that is a key of `heartbeats` connected to the channel at `address`."""
    process = multiprocessing.get_context("spawn").Process(target=_run, args=[address, heartbeats])
    process.start()
    try:
        yield
    finally:
        process.kill()
        process.join()


def _run(address, heartbeats):
    async def run_node(node, heartbeat, connecting):
        async with connecting:
            channel = await open_channel(address, SECRET, messages.CHANNEL_LABEL, messages.ToAgent)
        store_address = ("127.0.0.1", 0)
        channel.send(
            messages.Join(
                versions=VERSIONS, node=node, disk_id=node.name, store_address=store_address
            )
        )
        while True:
            channel.send(heartbeat)
            await asyncio.sleep(HEARTBEAT_SECONDS)

    async def run_nodes():
        connecting = asyncio.Semaphore(32)
        await asyncio.gather(*(run_node(*item, connecting) for item in heartbeats.items()))

    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    asyncio.run(run_nodes())
