"""A threaded controller with nodes that keep real replicas of the metadata, and store no chunks."""

import asyncio
import shutil
import sqlite3
import uuid
from contextlib import ExitStack, closing, suppress

from msgspec.structs import replace

from soapstone.protocol import messages
from soapstone.protocol.versions import VERSIONS
from soapstone.protocol.witness import FromWitness, ToWitness, WitnessHello
from soapstone.spec.job import Resources
from soapstone.storage.replica import Replica
from soapstone.transport.address import get_listener_address, open_listener
from soapstone.transport.channel import open_channel, serve_channels
from tests.support.commands import wait_until
from tests.support.controllers import SECRET, TIMEOUTS
from tests.support.simulation.training import build_job
from tests.support.simulation.world import build_node
from tests.support.threaded_controller import ThreadedController

# It asks for more nodes than exist, so the controller requests no plan.
WAITING_JOB = build_job(resources=Resources(min_nodes=100))


class WitnessNode:
    """One disk of node `name`. It computes nothing, because the controller has no planner."""

    def __init__(self, name):
        self.profile = replace(build_node(name), gflops_per_core=0)
        self.disk_id = uuid.uuid4().hex
        self.connection = sqlite3.connect(":memory:", isolation_level=None, check_same_thread=False)
        self.replica = Replica(self.connection, self.disk_id)
        self.cluster_id = None

    async def run_sessions(self, address):
        async def repeat_session(run_session, message_type):
            while True:
                with suppress(OSError):
                    channel = await open_channel(
                        address, SECRET, messages.CHANNEL_LABEL, message_type
                    )
                    with closing(channel):
                        await run_session(channel)
                await asyncio.sleep(TIMEOUTS.heartbeat_seconds)

        await asyncio.gather(
            repeat_session(self._run_witness_session, ToWitness),
            repeat_session(self._run_main_session, messages.ToAgent),
        )

    async def _run_witness_session(self, channel):
        hello = WitnessHello(
            versions=VERSIONS,
            name=self.profile.name,
            host=self.profile.host,
            rack=None,
            status=self.replica.status,
            has_joined=self.cluster_id is not None,
        )
        channel.send(hello)
        while True:
            channel.send(self.replica.handle_request(await channel.receive()))

    async def _run_main_session(self, channel):
        join = messages.Join(
            versions=VERSIONS,
            node=self.profile,
            disk_id=self.disk_id,
            store_address=("127.0.0.1", 0),
            cluster_id=self.cluster_id or self.disk_id,
            has_cluster_file=self.cluster_id is not None,
        )
        channel.send(join)
        while True:
            match await channel.receive():
                case messages.Welcome(cluster_id=cluster_id):
                    self.cluster_id = cluster_id
                    channel.send(messages.Heartbeat())
                case messages.Ping():
                    await asyncio.sleep(TIMEOUTS.heartbeat_seconds)
                    channel.send(messages.Heartbeat())
                case messages.SetGrants(version=version):
                    channel.send(messages.GrantsSet(version=version))


class WitnessedCluster:
    """A context manager. Its controller has `node_count` witnesses when it is entered."""

    def __init__(self, directory, node_count=3):
        self.nodes = {f"node{index}": WitnessNode(f"node{index}") for index in range(node_count)}
        self.database_path = directory / "metadata.sqlite"
        self._directory = directory
        self._stack = ExitStack()
        self._tasks = {}

    def __enter__(self):
        self.start_controller()
        self.wait_for_witnesses(self.nodes)
        return self

    def __exit__(self, *_):
        self.stop_controller()

    @property
    def client(self):
        return self.controller.client

    def start_controller(self, names=None, **options):
        """Start a controller, and connect the nodes `names` (None: all). It may not serve yet."""
        controller = ThreadedController(self._directory, awaits_service=False, **options)
        self.controller = self._stack.enter_context(controller)
        listener = open_listener("127.0.0.1")
        self._address = get_listener_address(listener)
        serve_node = controller.controller.serve_node
        message_type = messages.ToController | FromWitness
        server = controller.run_in_loop(
            serve_channels(listener, SECRET, messages.CHANNEL_LABEL, message_type, serve_node)
        ).result()
        self._stack.callback(controller.call_in_loop, lambda _: server.close())
        self.connect_nodes(self.nodes if names is None else names)

    def stop_controller(self):
        self._stack.close()
        self._tasks = {}

    def restart_controller(self, names=None, **options):
        self.stop_controller()
        self.start_controller(names, **options)

    def connect_nodes(self, names):
        for name in names:
            sessions = self.nodes[name].run_sessions(self._address)
            self._tasks[name] = self.controller.run_in_loop(sessions)

    def disconnect_nodes(self, names):
        for name in names:
            self._tasks.pop(name).cancel()
        wait_until(lambda: self.controller.controller.sessions.hellos.keys().isdisjoint(names))

    def wipe_node(self, name):
        """Give the disconnected node `name` an empty disk."""
        self.nodes[name] = WitnessNode(name)

    def wait_for_witnesses(self, names):
        """Return once the nodes `names` are the witnesses, and all have the latest change."""

        def has_witnesses():
            states = {self.nodes[name].replica.status.state for name in names}
            sets = states.pop().witness_sets if len(states) == 1 and all(states) else ()
            return [{item.name for item in members} for members in sets] == [set(names)]

        wait_until(has_witnesses)

    def wait_for_problem(self, text=""):
        """Return why the controller refuses requests, once that contains `text`."""
        controller = self.controller.controller
        return wait_until(lambda: text in (controller.problem or "") and controller.problem)

    def save_snapshot(self):
        with (
            closing(sqlite3.connect(self.database_path)) as source,
            closing(sqlite3.connect(self._directory / "snapshot.sqlite")) as target,
        ):
            source.backup(target)

    def restore_snapshot(self, names=None, **options):
        """Restart the controller on the saved metadata, with the nodes `names` (None: all)."""
        self.stop_controller()
        shutil.copyfile(self._directory / "snapshot.sqlite", self.database_path)
        self.start_controller(names, **options)

    def read_log_status(self):
        return self.client.get_metadata_health().log
