"""The embedded cluster: controllers and nodes as child processes on this machine."""

import contextlib
import functools
import secrets
import shutil
import socket
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple, Self

from msgspec.structs import replace

from soapstone.atomic_files import write_atomically, write_json
from soapstone.client import Client, ClusterUnavailableError
from soapstone.client.http import find_channel_address
from soapstone.controller.options import ControllerOptions, EtcdOptions
from soapstone.controller.timeouts import Timeouts
from soapstone.local.etcd import (
    build_etcd_command,
    create_etcd_options,
    is_available,
    list_lagging_members,
    list_wiped_members,
    try_replace_member,
)
from soapstone.local.machine import MachineShares
from soapstone.local.member import ChildMember, LocalMember, NodeGroupProcess, stop_members
from soapstone.local.quarantined_cpus import avoid_quarantined_cpus, record_cpus
from soapstone.local.roles import ControllerRole, LocalNode, ProgramRole, Role
from soapstone.local.scratch import find_copied_replica
from soapstone.local.sharing import remove_cluster_file, wait_for_readers
from soapstone.local.tls_files import CA_FILE_NAME, create_tls_files
from soapstone.node.options import NodeOptions
from soapstone.outputs.directory import OutputDirectory
from soapstone.spec.errors import InputError, SoapstoneError
from soapstone.storage.replica_files import DATABASE_NAME, REPLICA_DIRECTORY_NAME

ETCD_NAMES = ("etcd0", "etcd1", "etcd2")
START_TIMEOUT_SECONDS = 600
SLOW_START_SECONDS = 6
JOIN_TIMEOUT_SECONDS = 30
PROBLEM_CHECK_SECONDS = 10
PROBE_TIMEOUT_SECONDS = 2
LOOPBACK_HOST = "127.0.0.1"
SECRET_FILE_NAME = "secret"

_REPLICA_PATTERN = f"node*/{REPLICA_DIRECTORY_NAME}/{DATABASE_NAME}"


class RemoteNodes(NamedTuple):
    """`node_count` further nodes, which reach this machine at the address `host`."""

    host: str
    node_count: int


class EmbeddedCluster:
    """A context manager that runs a cluster whose state is in the locked `directory`.

    Every node counts as its own host. Node directories beyond `shares.node_count` (all of them
    without `shares`) may hold the only copies of a chunk, so their stores are started too. Several
    controllers share an etcd cluster; a single one uses SQLite. No member is restarted.
    A cluster that `is_temporary` serves a command other than `train` or `local`. With `remote`
    nodes, the members listen on the network, and the controllers use TLS.
    """

    storage_description = "Both copies of each step are on this machine's disk."

    def __init__(
        self,
        directory: OutputDirectory,
        shares: MachineShares | None,
        controller_count: int = 1,
        port: int = 0,
        data_roots: tuple[str, ...] = (),
        awaits_client: bool = False,
        is_temporary: bool = False,
        remote: RemoteNodes | None = None,
    ) -> None:
        self._remote = remote
        self._host = remote.host if remote else LOOPBACK_HOST
        self._ca_file = directory.state_path / CA_FILE_NAME if remote else None
        self._directory = directory
        self._shares = shares
        self._node_count = shares.node_count if shares else 0
        self._timeout_factor = shares.timeout_factor if shares else 1.0
        self._controller_count = controller_count
        self._first_port = port
        self._data_roots = data_roots
        self._awaits_client = awaits_client
        self._is_temporary = is_temporary
        self._is_ready = False
        self._controllers: list[ChildMember] = []
        self._etcd_members: list[ChildMember] = []
        self.exited_members: list[LocalMember] = []
        self.token_path = directory.state_path / "token"

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as self._cleanup:
            self._start_members()
            self._cleanup = self._cleanup.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._cleanup.close()

    @contextlib.contextmanager
    def serve_readers(self) -> Iterator[None]:
        """Wait after the block for other commands that use the cluster, unless Ctrl-C ends it."""
        try:
            yield
        except Exception:
            wait_for_readers(self._directory)
            raise
        wait_for_readers(self._directory)

    def create_client(self, timeout_seconds: float = 30.0) -> Client:
        """Return a client of the controllers."""
        return Client(self.address, self._token, timeout_seconds, self._ca_file)

    def wait_for_controller(self, report: Callable[[str], object] = lambda message: None) -> None:
        """Return once a controller is active. Only the cluster of `local` awaits an operator."""
        reported_problem = None
        while (problem := self.find_persistent_problem()) is not None:
            if self._awaits_client or self._is_temporary:
                advice = f"Here, `recover` needs `--directory {self._directory.path}`"
                raise SoapstoneError(f"{problem}. {advice}" if "recover" in problem else problem)
            if problem != reported_problem:
                report(f"waiting: {problem}")
                reported_problem = problem

    def find_persistent_problem(self) -> str | None:
        """Return None once a controller is active, or a problem that two checks have reported."""
        interval_seconds = PROBLEM_CHECK_SECONDS * self._timeout_factor
        addresses = self.address.split(",")
        problem = None
        check_at = time.monotonic() + interval_seconds

        def is_settled() -> bool:
            nonlocal problem, check_at
            if find_channel_address(addresses, self._ca_file) is not None:
                problem = None
                return True
            if not all(node.pid for node in self._group.members):
                check_at = time.monotonic() + interval_seconds
            if time.monotonic() < check_at:
                return False
            previous = problem
            problem = self._read_problem()
            check_at = time.monotonic() + interval_seconds
            return problem is not None and problem == previous

        self._wait_until(is_settled)
        return problem

    def wait_for_nodes(self, report: Callable[[str], object] = lambda message: None) -> None:
        """Return once every node has joined, exited or timed out, and write `cluster.json`."""
        if self._is_ready:
            return
        self.wait_for_controller(report)
        self._wait_for_joins(report)
        client = self.create_client()
        quarantined_names = {item.node.name for item in client.list_nodes() if item.quarantine}
        record_cpus(self._directory.state_path, self._nodes, quarantined_names)
        self._write_description()
        self._is_ready = True

    def has_stored_jobs(self) -> bool:
        """Return whether the directory of any node has a job."""
        return any(self._directory.state_path.glob("node*/jobs/*"))

    def list_new_exits(self) -> list[str]:
        """Describe the members that exited since the last call, and add to `exited_members`."""
        members = self._list_members()
        exited = [m for m in members if m.has_exited and m not in self.exited_members]
        self.exited_members += exited
        return [f"{member.describe_exit()}; it is not restarted" for member in exited]

    def check_running(self) -> None:
        """Raise SoapstoneError if all controllers or all nodes have exited."""
        self._directory.check_location()
        for members in (self._controllers, self._group.members, [self._group]):
            if all(member.has_exited for member in members):
                exits = "; ".join(member.describe_exit() for member in members)
                raise SoapstoneError(f"{exits}. The same command starts the cluster again.")

    def _list_members(self) -> list[LocalMember]:
        return [*self._etcd_members, *self._controllers, *self._group.members]

    def _wait_for_joins(self, report: Callable[[str], object]) -> None:
        self._wait_for_group(self._group, report)

    def _wait_for_group(self, group: NodeGroupProcess, report: Callable[[str], object]) -> None:
        client = self.create_client()
        nodes = group.members

        def has_all_nodes() -> bool:
            names = {status.node.name for status in client.list_nodes() if status.is_connected}
            return all(node.name in names or node.has_exited for node in nodes)

        slow_at = time.monotonic() + SLOW_START_SECONDS
        self._wait_until(lambda: nodes[0].pid is not None or time.monotonic() > slow_at)
        if nodes[0].pid is None:
            report("loading kernels; the first start on a machine compiles them")
        self._wait_until(lambda: group.has_exited or all(node.pid for node in nodes))
        self.check_running()
        join_deadline = time.monotonic() + JOIN_TIMEOUT_SECONDS * self._timeout_factor
        self._wait_until(lambda: has_all_nodes() or time.monotonic() > join_deadline)

    def _read_problem(self) -> str | None:
        """Return what the controller waits for, unless that is only a copy or a write."""
        with contextlib.suppress(ClusterUnavailableError):
            log = self.create_client(PROBE_TIMEOUT_SECONDS).get_metadata_health().log
            return log.problem if log.needed_nodes or not log.witnesses else None
        return None

    def _wait_until(self, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not condition():
            self.check_running()
            exits = [member.describe_exit() for member in self._etcd_members if member.has_exited]
            if 2 * len(exits) > len(ETCD_NAMES):
                raise SoapstoneError(f"etcd has no majority: {'; '.join(exits)}")
            if time.monotonic() > deadline:
                raise SoapstoneError(
                    f"the cluster did not start within {START_TIMEOUT_SECONDS} s; "
                    f"see {self._directory.logs_path}"
                )
            time.sleep(0.03)

    def _start_members(self) -> None:
        """Start the nodes and the controllers, and register their shutdown.

        Controllers stop first, so that they do not record the shutdown as a failure.
        """
        directory = self._directory
        directory.check_cluster_file()
        directory.cluster_path.unlink(missing_ok=True)
        self._check_metadata_store()
        directory.create_state_directory()
        directory.logs_path.mkdir(0o700, exist_ok=True)  # Errors quote URLs with credentials.
        secret = _get_or_create_secret(directory.state_path / SECRET_FILE_NAME)
        self._token = _get_or_create_secret(self.token_path)
        ports = [
            self._reserve_port(self._first_port and self._first_port + index)
            for index in range(self._controller_count)
        ]
        tls = create_tls_files(directory.state_path, self._host) if self._remote else None
        self.address = ",".join(f"http{'s' if tls else ''}://{self._host}:{port}" for port in ports)
        # A single node gets a second store, which computes nothing, for its second copies.
        indices = list_node_indices(directory.state_path, max(2, self._node_count))
        nodes = [self._build_node(index, secret) for index in indices]
        self._nodes = nodes = avoid_quarantined_cpus(directory.state_path, nodes)
        self._group = NodeGroupProcess(self._get_log_path("nodes"), nodes, directory)
        self._cleanup.callback(self._group.wait_for_descendants)
        self._cleanup.callback(stop_members, [self._group])
        self._cleanup.callback(stop_members, self._etcd_members)
        self._cleanup.callback(stop_members, self._controllers)
        self._cleanup.callback(remove_cluster_file, directory)
        etcd = self._create_etcd_options() if self._controller_count > 1 else None
        for index, port in enumerate(ports):
            name = f"controller{index}"
            options = ControllerOptions(
                directory=directory.state_path / name,
                secret=secret,
                token=self._token,
                host=self._host,
                port=port,
                certificate_file=tls.certificate_file if tls else None,
                key_file=tls.key_file if tls else None,
                etcd=etcd,
                data_roots=self._data_roots,
                awaits_client=self._awaits_client,
                is_embedded=True,
                has_stored_replicas=any(directory.state_path.glob(_REPLICA_PATTERN)),
                expected_node_count=len(nodes) + (self._remote.node_count if self._remote else 0),
                timeouts=Timeouts().scale_detection(self._timeout_factor),
            )
            self._controllers.append(self._start_member(name, ControllerRole(options)))
        if etcd is not None:
            self._start_etcd(etcd)

    def _build_node(self, index: int, secret: str) -> LocalNode:
        name = f"node{index}"
        options = NodeOptions(
            directory=str(self._directory.state_path / name),
            controllers=tuple(self.address.split(",")),
            secret=secret,
            name=name,
            host=name,
            ca_file=str(self._ca_file) if self._ca_file else None,
            bind_host=self._host,
            store_only=index >= self._node_count,
            replica_directory=find_copied_replica(self._directory.state_path, name),
            grace_seconds=0.0,  # All members stop together.
            replica_reserve_bytes=0,  # The metadata store is on the same disk.
        )
        node = self._shares.build_node(index, options) if self._shares else LocalNode(options)
        return replace(node, log_path=self._get_log_path(name))

    def _create_etcd_options(self) -> EtcdOptions:
        endpoints = tuple(f"https://{LOOPBACK_HOST}:{self._reserve_port(0)}" for _ in ETCD_NAMES)
        for name in ETCD_NAMES:  # A later start selects etcd if these exist.
            (self._directory.state_path / name).mkdir(0o700, exist_ok=True)
        return create_etcd_options(self._directory.state_path, endpoints)

    def _start_etcd(self, options: EtcdOptions) -> None:
        """Start the members with lost or old data only after the others have a leader."""
        state_path = self._directory.state_path
        wiped_names = list_wiped_members(state_path, ETCD_NAMES, self.has_stored_jobs())
        late_names = wiped_names or list_lagging_members(state_path, ETCD_NAMES)
        for name in ETCD_NAMES:
            if name not in late_names:
                self._start_etcd_member(name, options, is_replacement=False)
        members = self._etcd_members
        for name in late_names:
            if wiped_names:
                self._wait_until(functools.partial(try_replace_member, name, options))
            else:
                self._wait_until(
                    lambda: any(m.has_exited for m in members) or is_available(options)
                )
            self._start_etcd_member(name, options, is_replacement=bool(wiped_names))
        members.sort(key=lambda member: member.name)

    def _start_etcd_member(self, name: str, options: EtcdOptions, is_replacement: bool) -> None:
        command = build_etcd_command(name, ETCD_NAMES, options, is_replacement)
        role = ProgramRole(command, self._directory.state_path)
        self._etcd_members.append(self._start_member(name, role))

    def _start_member(self, name: str, role: Role) -> ChildMember:
        return ChildMember(name, self._get_log_path(name), role, self._directory)

    def _get_log_path(self, name: str) -> Path:
        return self._directory.logs_path / f"{name}.log"

    def _reserve_port(self, port: int) -> int:
        """Bind `port` (0: any) without listening, which keeps it free for a member to listen on."""
        reservation = self._cleanup.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            reservation.bind((self._host, port))
        except (OSError, OverflowError) as error:
            raise InputError(f"--port {port}: {error}") from None
        return int(reservation.getsockname()[1])

    def _check_metadata_store(self) -> None:
        state_path = self._directory.state_path
        uses_etcd = self._controller_count > 1
        option = f"--controllers {self._controller_count}"
        if uses_etcd and shutil.which("etcd") is None:
            raise InputError(f"{option} requires etcd on PATH (Debian package etcd-server)")
        had_etcd = any(state_path.glob("etcd*"))
        if any(state_path.glob("controller*")) and had_etcd != uses_etcd:
            previous = "several controllers on etcd" if had_etcd else "one controller on SQLite"
            raise InputError(f"{option}: the metadata in {state_path} was written by {previous}")

    def _write_description(self) -> None:
        def describe_members(members: Sequence[LocalMember]) -> list[dict[str, object]]:
            state_path = self._directory.state_path
            return [
                {"name": member.name, "pid": member.pid, "directory": str(state_path / member.name)}
                for member in members
            ]

        description = {
            "address": self.address,
            "token": self._token,
            "directory_id": self._directory.get_id(),
            "is_temporary": self._is_temporary,
            "shared_path": str(self._directory.path.resolve()) if self._remote else None,
            "controllers": describe_members(self._controllers),
            "nodes": describe_members(self._group.members[: self._node_count]),
            "stores": describe_members(self._group.members[self._node_count :]),
            "etcd": describe_members(self._etcd_members),
        }
        self._directory.check_location()
        write_json(self._directory.cluster_path, description, mode=0o600)


def list_node_indices(state_path: Path, node_count: int) -> list[int]:
    """Return the first `node_count` indices, and those of the nodes that `state_path` stores."""
    suffixes = (path.name[4:] for path in state_path.glob("node*"))
    return sorted({*range(node_count), *(int(item) for item in suffixes if item.isdecimal())})


def _get_or_create_secret(path: Path) -> str:
    if not path.exists():
        write_atomically(path, secrets.token_hex(32).encode(), mode=0o600)
    return path.read_text().strip()
