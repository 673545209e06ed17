"""The embedded cluster: controllers and nodes as child processes on this machine."""

import contextlib
import secrets
import shutil
import socket
import time
from collections.abc import Callable
from pathlib import Path
from typing import Self

from soapstone.client import Client, find_channel_address
from soapstone.control.options import ControllerOptions, EtcdOptions
from soapstone.node.machine import MachineShares
from soapstone.node.member import ControllerRole, Member, NodeRole, ProgramRole, Role, stop_members
from soapstone.node.options import NodeOptions
from soapstone.outputs.directory import OutputDirectory, write_atomically, write_json
from soapstone.spec.errors import InputError, SoapstoneError

ETCD_MEMBER_COUNT = 3
START_TIMEOUT_SECONDS = 600
LOOPBACK_HOST = "127.0.0.1"


class EmbeddedCluster:
    """A context manager that runs a cluster whose state is in the locked `directory`.

    Every node counts as its own host. Node directories beyond `shares.node_count` may hold the
    only copies of a chunk, so their stores are started too. Without `shares`, only stores are
    started. Several controllers share an etcd
    cluster; a single one uses SQLite. Members that exit are not restarted.
    """

    def __init__(
        self,
        directory: OutputDirectory,
        shares: MachineShares | None,
        controller_count: int = 1,
        port: int = 0,
    ) -> None:
        self._directory = directory
        self._shares = shares
        self._node_count = shares.node_count if shares else 0
        self._controller_count = controller_count
        self._first_port = port
        self._cleanup = contextlib.ExitStack()
        self._etcd_members: list[Member] = []
        self.controllers: list[Member] = []
        self.nodes: list[Member] = []
        self.exited_members: list[Member] = []
        self.token_path = directory.state_path / "token"

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as self._cleanup:
            self._cleanup.callback(self._stop_members)
            self._start_members()
            self._cleanup = self._cleanup.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._cleanup.close()

    def create_client(self, timeout_seconds: float = 30.0) -> Client:
        """Return a client of the controllers."""
        return Client(self.address, self.token, timeout_seconds)

    def wait_for_controller(self) -> None:
        """Return once a controller is active."""
        self._wait_until(lambda: find_channel_address(self.address.split(",")) is not None)

    def wait_for_nodes(self) -> None:
        """Return once every node has joined or exited."""
        self.wait_for_controller()
        client = self.create_client()

        def has_all_nodes() -> bool:
            names = {status.node.name for status in client.list_nodes() if status.is_connected}
            return all(node.name in names or not node.is_running for node in self.nodes)

        self._wait_until(has_all_nodes)

    def list_new_exits(self) -> list[str]:
        """Describe the members that exited since the last call, and add to `exited_members`."""
        members = (*self._etcd_members, *self.controllers, *self.nodes)
        exited = [m for m in members if not m.is_running and m not in self.exited_members]
        self.exited_members += exited
        return [f"{member.describe_exit()}; it is not restarted" for member in exited]

    def check_running(self) -> None:
        """Raise SoapstoneError if all controllers or all nodes have exited."""
        for members in (self.controllers, self.nodes):
            if not any(member.is_running for member in members):
                exits = "; ".join(member.describe_exit() for member in members)
                raise SoapstoneError(f"{exits}. The same command starts the cluster again.")

    def _wait_until(self, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not condition():
            self.check_running()
            if time.monotonic() > deadline:
                raise SoapstoneError(
                    f"the cluster did not start within {START_TIMEOUT_SECONDS} s; "
                    f"see {self._directory.logs_path}"
                )
            time.sleep(0.05)

    def _start_members(self) -> None:
        state_path = self._directory.state_path
        self._directory.cluster_path.unlink(missing_ok=True)
        self._check_metadata_store()
        self._directory.create_state_directory()
        self._directory.logs_path.mkdir(exist_ok=True)
        secret = _get_or_create_secret(state_path / "secret")
        self.token = _get_or_create_secret(self.token_path)
        ports = [
            self._reserve_port(self._first_port and self._first_port + index)
            for index in range(self._controller_count)
        ]
        addresses = tuple(f"http://{LOOPBACK_HOST}:{port}" for port in ports)
        self.address = ",".join(addresses)
        # A single node needs a second store, which computes nothing, for its second copies.
        new_indices = range(2 if self._node_count == 1 else self._node_count)
        node_indices = sorted({*new_indices, *self._list_stored_node_indices()})
        etcd = self._start_etcd() if self._controller_count > 1 else None
        for index, port in enumerate(ports):
            options = ControllerOptions(
                directory=state_path / f"controller{index}",
                secret=secret,
                token=self.token,
                port=port,
                etcd=etcd,
                expected_node_count=len(node_indices),
            )
            self.controllers.append(
                self._start_member(f"controller{index}", ControllerRole(options))
            )
        for index in node_indices:
            self._start_node(index, addresses, secret)
        self._write_description()

    def _start_node(self, index: int, addresses: tuple[str, ...], secret: str) -> None:
        name = f"node{index}"
        options = NodeOptions(
            directory=str(self._directory.state_path / name),
            controllers=addresses,
            secret=secret,
            name=name,
            host=name,
            bind_host=LOOPBACK_HOST,
            store_only=index >= self._node_count,
        )
        role = self._shares.build_role(index, options) if self._shares else NodeRole(options)
        self.nodes.append(self._start_member(name, role))

    def _start_etcd(self) -> EtcdOptions:
        """Peers use Unix sockets, because etcd stores peer URLs and our ports are not fixed."""
        names = [f"etcd{index}" for index in range(ETCD_MEMBER_COUNT)]
        peer_urls = {name: f"unix://{name}.socket:0" for name in names}
        client_urls = {name: f"http://{LOOPBACK_HOST}:{self._reserve_port(0)}" for name in names}
        for name in names:
            command = (
                "etcd",
                f"--name={name}",
                f"--data-dir={name}",
                f"--listen-peer-urls={peer_urls[name]}",
                f"--initial-advertise-peer-urls={peer_urls[name]}",
                f"--listen-client-urls={client_urls[name]}",
                f"--advertise-client-urls={client_urls[name]}",
                f"--initial-cluster={','.join(map('='.join, peer_urls.items()))}",
            )
            role = ProgramRole(command, str(self._directory.state_path))
            self._etcd_members.append(self._start_member(name, role))
        return EtcdOptions(endpoints=tuple(client_urls.values()))

    def _start_member(self, name: str, role: Role) -> Member:
        log_path = self._directory.logs_path / f"{name}.log"
        return Member(name, role, log_path, [self._directory.lock_descriptor])

    def _stop_members(self) -> None:
        """Controllers stop first, so that they do not record the shutdown as a failure."""
        self._directory.cluster_path.unlink(missing_ok=True)
        stop_members(self.controllers)
        stop_members([*self.nodes, *self._etcd_members])

    def _reserve_port(self, port: int) -> int:
        """Bind `port` (0: any) without listening, which keeps it free for a member to listen on."""
        reservation = self._cleanup.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            reservation.bind((LOOPBACK_HOST, port))
        except (OSError, OverflowError) as error:
            raise InputError(f"--port {port}: {error}") from None
        return int(reservation.getsockname()[1])

    def _check_metadata_store(self) -> None:
        state_path, uses_etcd = self._directory.state_path, self._controller_count > 1
        option = f"--controllers {self._controller_count}"
        if uses_etcd and shutil.which("etcd") is None:
            raise InputError(f"{option} requires etcd on PATH (Debian package etcd-server)")
        had_etcd = any(state_path.glob("etcd*"))
        if any(state_path.glob("controller*")) and had_etcd != uses_etcd:
            previous = "several controllers on etcd" if had_etcd else "one controller on SQLite"
            raise InputError(f"{option}: the metadata in {state_path} was written by {previous}")

    def _list_stored_node_indices(self) -> list[int]:
        suffixes = (path.name[4:] for path in self._directory.state_path.glob("node*"))
        return [int(suffix) for suffix in suffixes if suffix.isdecimal()]

    def _write_description(self) -> None:
        def describe(members: list[Member]) -> list[dict[str, object]]:
            state_path = self._directory.state_path
            return [
                {"name": member.name, "pid": member.pid, "directory": str(state_path / member.name)}
                for member in members
            ]

        description = {
            "address": self.address,
            "token": self.token,
            "controllers": describe(self.controllers),
            "nodes": describe(self.nodes[: self._node_count]),
            "stores": describe(self.nodes[self._node_count :]),
            "etcd": describe(self._etcd_members),
        }
        write_json(self._directory.cluster_path, description, mode=0o600)


def _get_or_create_secret(path: Path) -> str:
    if not path.exists():
        write_atomically(path, secrets.token_hex(32).encode(), mode=0o600)
    return path.read_text().strip()
