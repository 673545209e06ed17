"""The nodes that one task of a Slurm job step runs, with their stores on that machine's disk."""

import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from msgspec.structs import replace

from soapstone.local.launcher import SECRET_FILE_NAME, list_node_indices
from soapstone.local.machine import USABLE_FRACTION, MachineShares, divide_machine
from soapstone.local.member import NodeGroupProcess, stop_members
from soapstone.local.roles import LocalNode
from soapstone.local.slurm import SlurmTask
from soapstone.local.tls_files import CA_FILE_NAME
from soapstone.node.options import NodeOptions
from soapstone.node.topology import count_numa_sockets, list_cores
from soapstone.outputs.directory import OutputDirectory
from soapstone.protocol.identity import hash_bytes
from soapstone.spec.cluster import Cluster
from soapstone.spec.errors import InputError


@dataclass(frozen=True)
class AllocationShares(MachineShares):
    """The nodes of one machine. The other `machine_count` - 1 are assumed to be equal."""

    machine_count: int

    def describe(self) -> str:
        """Return text such as `1 node with 2 core(s) and 8.0 GiB each, on each of 3 machine(s)`."""
        return f"{super().describe()}, on each of {self.machine_count} machine(s)"

    def estimate_cluster(self) -> Cluster:
        """Return the nodes of all machines."""
        nodes = [
            replace(
                node, name=f"machine{index}-{node.name}", host=f"machine{index}", loopback=False
            )
            for node in super().estimate_cluster().nodes
            for index in range(self.machine_count)
        ]
        return Cluster(tuple(nodes))


@dataclass(frozen=True)
class MachineNodes:
    """The nodes of `task` for the job in `directory`, with stores under `local_root`.

    `node_count`, `core_count` and `memory_bytes` divide the machine, as for `divide_machine`.
    """

    task: SlurmTask
    directory: OutputDirectory
    local_root: Path
    node_count: int | None
    core_count: int | None
    memory_bytes: int | None

    @cached_property
    def shares(self) -> AllocationShares:
        """One node for each socket by default, within what Slurm has granted."""
        task = self.task
        node_count = self.node_count or min(count_numa_sockets(list_cores()), task.cpu_count)
        has_secret = (self.directory.state_path / SECRET_FILE_NAME).exists()
        path = self._get_local_path() if has_secret else self.local_root / "soapstone"
        shares = divide_machine(path, node_count)
        memory_bytes = shares.memory_bytes
        if task.memory_bytes is not None:
            memory_bytes = min(memory_bytes, int(USABLE_FRACTION * task.memory_bytes / node_count))
        return AllocationShares(
            node_count,
            self.core_count or min(shares.core_count, max(1, task.cpu_count // node_count)),
            self.memory_bytes or memory_bytes,
            shares.disk_bytes,
            task.machine_count,
        )

    @contextmanager
    def run_nodes(self, address: str) -> Iterator[NodeGroupProcess]:
        """Run the nodes of the controller at `address` during the block."""
        path = self._get_local_path()
        with OutputDirectory(path) as local:
            if path.lstat().st_uid != os.getuid():
                raise InputError(f"{path} belongs to another user; pass another --local-directory")
            path.chmod(0o700)
            local.create_state_directory()
            indices = list_node_indices(local.state_path, self.shares.node_count)
            nodes = [self._build_node(index, local.state_path, address) for index in indices]
            log_path = self.directory.logs_path / f"{self.task.machine_name}-nodes.log"
            group = NodeGroupProcess(log_path, nodes, local)
            try:
                yield group
            finally:
                stop_members([group])
                group.wait_for_descendants()

    def delete_stores(self) -> None:
        """Free the machine's disk."""
        shutil.rmtree(self._get_local_path(), ignore_errors=True)

    def _get_local_path(self) -> Path:
        """Return the path of this machine's stores, which differs for a copy of `directory`."""
        key = f"{self._read_secret()} {self.task.machine_name} {self.directory.path.resolve()}"
        return self.local_root / f"soapstone-{hash_bytes(os.fsencode(key))[:16]}"

    def _read_secret(self) -> str:
        return (self.directory.state_path / SECRET_FILE_NAME).read_text().strip()

    def _build_node(self, index: int, state_path: Path, address: str) -> LocalNode:
        name = f"{self.task.machine_name}-{index}"
        options = NodeOptions(
            directory=str(state_path / f"node{index}"),
            controllers=(address,),
            secret=self._read_secret(),
            ca_file=str(self.directory.state_path / CA_FILE_NAME),
            name=name,
            host=self.task.machine_name,
            store_only=index >= self.shares.node_count,
            may_be_witness=False,  # The next allocation may have none of these machines.
        )
        node = self.shares.build_node(index, options)
        return replace(node, log_path=self.directory.logs_path / f"{name}.log")
