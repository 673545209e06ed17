"""A node finds the active controller without waiting for another one."""

import asyncio
from functools import partial
from unittest.mock import Mock

import pytest

from soapstone.controller.http import application
from soapstone.node import discovery
from soapstone.node.options import NodeOptions
from soapstone.transport.address import get_listener_address, open_listener
from tests.support.controllers import SECRET, ControllerProcess
from tests.support.threaded_controller import GatedStore, ThreadedController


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


def test_a_node_asks_a_standby_once_until_it_takes_over(tmp_path, monkeypatch):
    monkeypatch.setattr(application, "TAKEOVER_WAIT_SECONDS", 10**6)
    monkeypatch.setattr(discovery, "CONNECT_TIMEOUT_SECONDS", 10**6)
    monkeypatch.setattr(discovery, "ask_controller", Mock(wraps=discovery.ask_controller))
    store = GatedStore(tmp_path / "metadata.sqlite")
    store.blocked_prefix = "term"

    async def find_controller(controller):
        options = NodeOptions(directory="", controllers=(controller.address,), secret="")
        find = partial(discovery._find_controller, options, options.controllers, False)
        for _ in range(3):
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(find(), 0.1)
        search = asyncio.create_task(find())
        await asyncio.sleep(0.1)
        store.unblock_writes()
        return await asyncio.wait_for(search, 120)

    with ThreadedController(tmp_path, store, awaits_service=False) as controller:
        assert asyncio.run(find_controller(controller)) == ("127.0.0.1", 0)
    assert discovery.ask_controller.call_count == 1
