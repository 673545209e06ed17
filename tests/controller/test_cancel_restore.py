"""A `cancel` that the HTTP API has acknowledged survives a restore of the metadata.

The simulation has no HTTP routes, so its agents join a real controller here.
"""

import asyncio
import shutil
from contextlib import closing, contextmanager, suppress

import pytest

from soapstone.controller.maintenance import MetadataMaintenance
from soapstone.protocol import messages
from soapstone.spec.job import Resources
from soapstone.transport.address import get_listener_address, open_listener
from soapstone.transport.channel import open_channel, serve_channels
from tests.controller.test_command_copies import NODES
from tests.simulation.agent import Agent
from tests.simulation.disk import Disk
from tests.simulation.training import build_job
from tests.simulation.world import World
from tests.support.commands import wait_until
from tests.support.controllers import SECRET, TIMEOUTS
from tests.support.threaded_controller import ThreadedController

WAITING_JOB = build_job(resources=Resources(min_nodes=100))


async def send_heartbeats(agent):
    while True:
        agent.send(agent.build_heartbeat())
        await asyncio.sleep(TIMEOUTS.heartbeat_seconds)


async def run_session(agent, address):
    channel = await open_channel(address, SECRET, messages.CHANNEL_LABEL, messages.ToAgent)
    with closing(channel):
        agent.send = channel.send
        agent.send(agent.build_join())
        heartbeat_task = asyncio.create_task(send_heartbeats(agent))
        try:
            while True:
                agent.receive(agent.session, await channel.receive())
        finally:
            heartbeat_task.cancel()


async def run_agents(agents, serve_node):
    async def run_sessions(agent):
        while True:
            with suppress(OSError):
                await run_session(agent, get_listener_address(listener))

    listener = open_listener("127.0.0.1")
    label, message_type = messages.CHANNEL_LABEL, messages.ToController
    with closing(await serve_channels(listener, SECRET, label, message_type, serve_node)):
        await asyncio.gather(*map(run_sessions, agents))
        await asyncio.Future()  # If `agents` is empty, this also runs until it is cancelled.


@contextmanager
def connect_agents(controller, agents):
    def count_members():
        return controller.call_in_loop(lambda active: len(active.coordinator.membership.members))

    coroutine = run_agents(agents, controller.controller.serve_node)
    task = controller.call_in_loop(lambda _: asyncio.create_task(coroutine))
    wait_until(lambda: count_members() == len(agents))
    yield
    assert controller.call_in_loop(lambda _: task.cancel()), task.exception()
    wait_until(lambda: count_members() == 0)


@pytest.fixture
def agents():
    world = World(seed=1, node_count=0)
    return [Agent(world, node, Disk(name)) for name, node in NODES.items()]


@pytest.mark.parametrize("connected_count", [0, 1, 2])
def test_an_acknowledged_cancel_survives_a_restore_and_a_lost_disk(
    tmp_path, agents, connected_count
):
    database_path, snapshot_path = tmp_path / "metadata.sqlite", tmp_path / "snapshot.sqlite"
    with ThreadedController(tmp_path) as controller, connect_agents(controller, agents):
        job_id = controller.client.submit_job(WAITING_JOB)
    shutil.copyfile(database_path, snapshot_path)

    with ThreadedController(tmp_path) as controller:
        with connect_agents(controller, agents[:connected_count]):
            status, response = controller.send_request("POST", f"/jobs/{job_id}/cancel")
        if status != 200:
            assert (status, b"has taken effect" in response) == (503, True), response
            with connect_agents(controller, agents):
                controller.client.cancel_job(job_id)

    shutil.copyfile(snapshot_path, database_path)
    agents[0] = Agent(agents[0].world, agents[0].node, Disk("replacement"))
    with ThreadedController(tmp_path) as controller, connect_agents(controller, agents):
        assert controller.client.get_status(job_id).state == "cancelled"


def test_a_successor_knows_the_hosts_that_stored_an_acknowledged_command(
    tmp_path, agents, monkeypatch
):
    # The first controller stops before its first periodic write of the node profiles.
    monkeypatch.setattr(
        MetadataMaintenance, "_store_nodes_forever", lambda _: asyncio.Event().wait()
    )
    with ThreadedController(tmp_path) as controller, connect_agents(controller, agents):
        job_id = controller.client.submit_job(WAITING_JOB)
    with ThreadedController(tmp_path) as controller:
        status, response = controller.send_request("POST", f"/jobs/{job_id}/cancel")
        assert (status, b"has taken effect" in response) == (503, True), response
