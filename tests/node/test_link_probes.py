"""A probe fails on a link that passes the handshake, but no full-size packet."""

import asyncio
import contextlib
import functools

import pytest

from soapstone.node.link_probes import list_unreached_stores
from tests.support.stores import SECRET, ServedStore

MAX_PACKET_BYTES = 1450


async def relay_connection(address, limited_direction, client_reader, client_writer):
    """End the connection at the first large packet in `limited_direction`, as a timeout would."""

    async def copy_bytes(direction, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                if direction == limited_direction and len(data) > MAX_PACKET_BYTES:
                    return
                writer.write(data)

    store_reader, store_writer = await asyncio.open_connection(*address)
    await asyncio.gather(
        copy_bytes("request", client_reader, store_writer),
        copy_bytes("response", store_reader, client_writer),
    )


@pytest.mark.parametrize("limited_direction", [None, "request", "response"])
def test_a_store_is_unreached_if_either_direction_drops_large_packets(tmp_path, limited_direction):
    async def probe_stores(address):
        relay = functools.partial(relay_connection, address, limited_direction)
        async with await asyncio.start_server(relay, "127.0.0.1") as server:
            addresses = {"direct": address, "relayed": server.sockets[0].getsockname()}
            return await list_unreached_stores(addresses, SECRET, 60)

    with contextlib.closing(ServedStore(tmp_path / "peer")) as store:
        names = asyncio.run(probe_stores(store.address))
    assert names == (("relayed",) if limited_direction else ())
