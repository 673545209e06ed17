"""A real cluster on loopback that has many ended jobs, and clients that poll it."""

import asyncio
import logging
import multiprocessing
import random
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing
from pathlib import Path

import aiohttp

from soapstone.client import Client
from soapstone.client.http import find_channel_address
from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.options import ControllerOptions
from soapstone.controller.server import run_controller
from soapstone.jobs.resolve import resolve_job
from soapstone.node.agent import run_node
from soapstone.node.options import NodeOptions
from tests.support.commands import wait_until, write_job_file
from tests.support.controllers import SECRET, TOKEN
from tests.support.ended_jobs import write_finished_jobs
from tests.support.etcd import EtcdCluster

CONTROLLER_NAMES = ("controller0", "controller1", "controller2")
NODE_NAMES = ("node0", "node1", "node2", "node3")
USERS = tuple(f"user{index}" for index in range(40))
CLIENT_TIMEOUT_SECONDS = 300


def run_member(log_path: Path, run_role: Callable, options: object) -> None:
    """Run a controller or a node, with its log at `log_path`."""
    logging.basicConfig(filename=log_path, level=logging.INFO, format="%(asctime)s %(message)s")
    run_role(options)


class AgedCluster:
    """Three etcd members with TLS, three controllers and four nodes, with default timeouts."""

    def __init__(self, stack: ExitStack, directory: Path, ended_count: int) -> None:
        self.directory = directory
        self.job = resolve_job(write_job_file(directory / "data"), ())
        self.processes: dict[str, multiprocessing.process.BaseProcess] = {}
        self.addresses: dict[str, str] = {}
        self.etcd = stack.enter_context(EtcdCluster(directory, has_tls=True))
        stack.callback(lambda: [self.kill_member(name) for name in self.processes])
        self.start_controller(CONTROLLER_NAMES[0])  # It writes the metadata version.
        wait_until(self.find_active_controller)
        self.kill_member(CONTROLLER_NAMES[0])
        with closing(EtcdStore(self.etcd.options)) as store:
            paths = [directory / name for name in NODE_NAMES]
            self.ended_ids = write_finished_jobs(store, paths, self.job, ended_count, USERS)
        self.started_at = time.monotonic()
        for name in CONTROLLER_NAMES:
            self.start_controller(name)
        for name in NODE_NAMES:
            self.start_node(name)
        self.client = self.create_client(TOKEN)
        wait_until(lambda: len(self.client.get_cluster().nodes) == len(NODE_NAMES))

    def create_client(self, token: str) -> Client:
        """Return a client of all controllers."""
        return Client(",".join(self.addresses.values()), token, CLIENT_TIMEOUT_SECONDS)

    def start_controller(self, name: str) -> None:
        """Start the controller `name`, on its earlier port if it had one."""
        address_path = self.directory / name / "address"
        address_path.unlink(missing_ok=True)
        options = ControllerOptions(
            has_stored_replicas=False,  # Jobs are submitted before any node joins.
            directory=address_path.parent,
            secret=SECRET,
            token=TOKEN,
            port=int(self.addresses.get(name, ":0").rpartition(":")[2]),
            etcd=self.etcd.options,
            data_roots=(str(self.directory / "data"),),
        )
        self._start_member(name, run_controller, options)
        wait_until(address_path.exists)
        self.addresses[name] = address_path.read_text()

    def start_node(self, name: str) -> None:
        """Start the node `name`, as a host of its own."""
        options = NodeOptions(
            directory=str(self.directory / name),
            controllers=tuple(self.addresses.values()),
            secret=SECRET,
            name=name,
            host=name,
            cores=1,
            memory_bytes=2**31,
        )
        self._start_member(name, run_node, options)

    def kill_member(self, name: str) -> None:
        """Kill a controller or a node with SIGKILL."""
        self.processes[name].kill()
        self.processes[name].join()

    def find_active_controller(self) -> str | None:
        """Return the name of the active controller, if there is one."""
        names = (name for name, url in self.addresses.items() if find_channel_address([url]))
        return next(names, None)

    def poll_paths(
        self, paths: Sequence[str], client_count: int, interval_seconds: float, seconds: float
    ) -> dict[str, list[float]]:
        """Let each client request all `paths` at once every `interval_seconds`.

        Return the seconds until each request had status 200, by path. `ENDED` in a path stands for
        a random ended job. Every request opens a connection, as a command does.
        """
        base_url = f"{self.addresses[wait_until(self.find_active_controller)]}/api/v1/"
        deadline = time.monotonic() + seconds
        latencies = defaultdict(list)

        async def time_request(session: aiohttp.ClientSession, path: str) -> None:
            url = base_url + path.replace("ENDED", random.choice(self.ended_ids))
            started_at = time.monotonic()
            status = 503
            while status == 503 and time.monotonic() < deadline + seconds:
                async with session.get(url) as response:
                    await response.read()
                    status = response.status
            assert status in (200, 503), (url, status)
            latencies[path].append(time.monotonic() - started_at)

        async def run_client(session: aiohttp.ClientSession) -> None:
            await asyncio.sleep(random.uniform(0, interval_seconds))
            while time.monotonic() < deadline:
                requests = (time_request(session, path) for path in paths)
                await asyncio.gather(asyncio.sleep(interval_seconds), *requests)

        async def run_clients() -> None:
            async with aiohttp.ClientSession(
                headers={"Authorization": f"Bearer {TOKEN}"},
                connector=aiohttp.TCPConnector(limit=0, force_close=True),
            ) as session:
                await asyncio.gather(*(run_client(session) for _ in range(client_count)))

        asyncio.run(run_clients())
        return latencies

    def _start_member(self, name: str, run_role: Callable, options: object) -> None:
        arguments = (self.directory / f"{name}.log", run_role, options)
        process = multiprocessing.get_context("spawn").Process(target=run_member, args=arguments)
        process.start()
        self.processes[name] = process
