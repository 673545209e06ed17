"""A node finds the active controller without waiting for another one."""

import asyncio

from soapstone.node import discovery
from soapstone.node.options import NodeOptions
from soapstone.transport.address import get_listener_address, open_listener
from tests.support.controllers import SECRET, ControllerProcess


def test_a_frozen_controller_does_not_delay_the_active_one(tmp_path, monkeypatch):
    monkeypatch.setattr(discovery, "CONNECT_TIMEOUT_SECONDS", 10**6)

    async def connect_past_frozen_controller(active_address):
        with open_listener("127.0.0.1") as frozen:
            controllers = (f"http://127.0.0.1:{get_listener_address(frozen)[1]}", active_address)
            options = NodeOptions(directory=str(tmp_path), controllers=controllers, secret=SECRET)
            channel = await asyncio.wait_for(discovery.connect_to_controller(options), 120)
            peer_host = channel.peer_host
            channel.close()
        return peer_host

    with ControllerProcess(tmp_path / "controller") as controller:
        assert asyncio.run(connect_past_frozen_controller(controller.address)) == "127.0.0.1"
