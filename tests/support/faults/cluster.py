"""The members of `soapstone local`, with default timeouts, as processes that can be restarted."""

import contextlib
import functools
import http.client
import json
import signal
import socket

import psutil

from soapstone.client import Client
from soapstone.client.http import find_channel_address
from soapstone.controller.options import ControllerOptions, EtcdOptions
from soapstone.local.etcd import build_etcd_command, try_replace_member
from soapstone.node.options import NodeOptions
from soapstone.node.processes import REPLAYER_PROCESS_NAME
from tests.support.commands import wait_until, wait_until_ended
from tests.support.faults.launcher import run_patched_controller, run_patched_node, run_program

SECRET = "s" * 32
TOKEN = "t" * 32
NODE_MEMORY_BYTES = 2 << 30
SCRUB_INTERVAL_SECONDS = 2.0
CLIENT_TIMEOUT_SECONDS = 180


def send_signal(processes, signal_number):
    """Signal those of `processes` that still exist."""
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def kill_processes(processes):
    """Return once all of `processes` have been killed."""
    send_signal(processes, signal.SIGKILL)
    wait_until_ended(processes)


def stop_processes(processes):
    """Return once all of `processes` have stopped. Their threads run on until one takes SIGSTOP."""

    def is_running(process):
        with contextlib.suppress(psutil.NoSuchProcess):
            return process.status() not in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE)

    send_signal(processes, signal.SIGSTOP)
    wait_until(lambda: not any(map(is_running, processes)))


def _get_etcd_status(url):
    with contextlib.closing(
        http.client.HTTPConnection(url.split("//")[1], timeout=5)
    ) as connection:
        connection.request("POST", "/v3/maintenance/status", "{}")
        return json.load(connection.getresponse())


class Member:
    """A node, controller or etcd member, whose state is in `directory`."""

    def __init__(self, launcher, directory, function):
        self.name = directory.name
        self.directory = directory
        self.function = function
        self.log_path = directory.with_suffix(".log")
        self.host = self.name
        self.process = None
        self._launcher = launcher

    @property
    def is_running(self) -> bool:
        return self.process is not None and self.process.is_running()

    def start(self):
        self.process = self._launcher.start_process(self.log_path, self.function)

    def kill(self):
        kill_processes(self.list_processes())
        self.process = None

    def list_processes(self) -> list[psutil.Process]:
        """Return the main process and its descendants."""
        with contextlib.suppress(psutil.NoSuchProcess):
            return [self.process, *self.process.children(recursive=True)] if self.process else []
        return []

    def list_children(self) -> list[psutil.Process]:
        """Return a node's zygote or a controller's planners."""
        return self.process.children() if self.is_running else []

    def list_workers(self) -> list[psutil.Process]:
        """Return a node's worker, if it has one. Backups and replays run in other children."""
        workers = []
        for child in self.list_children():
            with contextlib.suppress(psutil.NoSuchProcess):
                for process in child.children():
                    with contextlib.suppress(psutil.NoSuchProcess):
                        if process.name() != REPLAYER_PROCESS_NAME:
                            workers.append(process)
        return workers


class Cluster:
    """A context manager. Several controllers share three etcd members, and one uses SQLite.

    Each of `mutations` is called in every node and controller before it starts. Consecutive
    nodes share a host, and hosts alternate between the racks.
    """

    def __init__(
        self,
        launcher,
        directory,
        node_count=4,
        controller_count=1,
        mutations=(),
        nodes_per_host=1,
        rack_count=1,
    ):
        directory.mkdir(parents=True)
        self.directory = directory
        self._launcher = launcher
        self._mutations = mutations
        self._cleanup = contextlib.ExitStack()
        ports = [self._reserve_port() for _ in range(controller_count)]
        self.address = ",".join(f"http://127.0.0.1:{port}" for port in ports)
        self.client = Client(self.address, TOKEN, timeout_seconds=CLIENT_TIMEOUT_SECONDS)
        self._etcd_urls = {
            f"etcd{index}": f"http://127.0.0.1:{self._reserve_port()}"
            for index in range(3 if controller_count > 1 else 0)
        }
        self.etcd_options = EtcdOptions(endpoints=tuple(self._etcd_urls.values()))
        self.etcd_members = [
            Member(launcher, directory / name, self._build_etcd_function(name))
            for name in self._etcd_urls
        ]
        self.controllers = [self._build_controller(i, p, node_count) for i, p in enumerate(ports)]
        self.nodes = [
            self._build_node(i, i // nodes_per_host, rack_count) for i in range(node_count)
        ]
        self.members = [*self.etcd_members, *self.controllers, *self.nodes]

    def __enter__(self):
        for member in self.members:
            self._cleanup.callback(member.kill)
            member.start()
        return self

    def __exit__(self, *_):
        self._cleanup.close()

    def get_member(self, name) -> Member:
        return next(member for member in self.members if member.name == name)

    def find_active_controller(self) -> Member:
        """Wait until exactly one controller says that it is active, and return it."""

        def find_controller():
            pairs = zip(self.controllers, self.address.split(","), strict=True)
            active = [member for member, address in pairs if find_channel_address([address])]
            return len(active) == 1 and active[0]

        return wait_until(find_controller)

    def find_etcd_leader(self) -> Member:
        """Wait until all etcd members agree on a leader, and return it."""

        def find_leader():
            with contextlib.suppress(OSError, KeyError):
                statuses = [_get_etcd_status(url) for url in self._etcd_urls.values()]
                leader_ids = {status["leader"] for status in statuses}
                for member, status in zip(self.etcd_members, statuses, strict=True):
                    if leader_ids == {status["header"]["member_id"]}:
                        return member

        return wait_until(find_leader)

    def wait_for_witnesses(self, nodes=None, count=None):
        """Wait until exactly `nodes`, or any `count` nodes, are witnesses with current replicas."""

        def has_witnesses():
            witnesses = self.client.get_metadata_health().log.witnesses
            names = sorted(item.name for item in witnesses)
            is_expected = len(names) == count or names == sorted(node.name for node in nodes or ())
            return names and is_expected and all(item.is_current for item in witnesses)

        wait_until(has_witnesses, CLIENT_TIMEOUT_SECONDS)

    def replace_etcd_member(self, member):
        """Remove the stopped `member`, whose directory is gone, and add it again."""
        wait_until(lambda: try_replace_member(member.name, self.etcd_options))
        member.function = self._build_etcd_function(member.name, is_replacement=True)

    @contextlib.contextmanager
    def set_breakpoint(self, phase):
        """Yield a function that waits until a member is held at `phase`, and returns that member.

        The member continues when the `with` block ends.
        """

        def wait_for_member():
            (path,) = wait_until(lambda: list(self.directory.glob(f"{phase}.*.held")))
            return self.get_member(path.name.split(".")[1])

        (self.directory / f"{phase}.armed").touch()
        yield wait_for_member
        for path in self.directory.glob(f"{phase}.*.held"):
            path.unlink()

    def is_armed(self, phase) -> bool:
        """Return whether the breakpoint at `phase` is set, and no member has reached it."""
        return (self.directory / f"{phase}.armed").exists()

    def _build_etcd_function(self, name, is_replacement=False):
        command = build_etcd_command(name, [*self._etcd_urls], self.etcd_options, is_replacement)
        return functools.partial(run_program, command, self.directory)

    def _build_controller(self, index, port, node_count):
        options = ControllerOptions(
            directory=self.directory / f"controller{index}",
            secret=SECRET,
            token=TOKEN,
            port=port,
            etcd=self.etcd_options if self._etcd_urls else None,
            expected_node_count=node_count,
        )
        return self._build_member(options.directory, run_patched_controller, options)

    def _build_node(self, index, host_index, rack_count):
        name = f"node{index}"
        options = NodeOptions(
            directory=str(self.directory / name),
            controllers=tuple(self.address.split(",")),
            secret=SECRET,
            name=name,
            host=f"host{host_index}",
            rack=f"rack{host_index % rack_count}" if rack_count > 1 else None,
            cores=1,
            memory_bytes=NODE_MEMORY_BYTES,
            scrub_interval_seconds=SCRUB_INTERVAL_SECONDS,
        )
        node = self._build_member(self.directory / name, run_patched_node, options)
        node.host = options.host
        return node

    def _build_member(self, directory, run_member, options):
        function = functools.partial(run_member, options, self.directory, self._mutations)
        return Member(self._launcher, directory, function)

    def _reserve_port(self):
        reservation = self._cleanup.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return reservation.getsockname()[1]
