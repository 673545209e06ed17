"""Divides this machine's cores, memory and disk among several nodes."""

import math
import os
import shutil
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from soapstone.cgroups import count_usable_cpus
from soapstone.local.roles import LocalNode
from soapstone.node.memory import read_available_bytes, read_total_bytes
from soapstone.node.options import NodeOptions
from soapstone.node.profiler import LOOPBACK_GBIT_S
from soapstone.node.topology import count_numa_sockets, divide_cores, list_cores
from soapstone.spec.cluster import Cluster, Node
from soapstone.spec.errors import InputError
from soapstone.spec.units import format_bytes
from soapstone.storage.identity import IDENTITY_FILE_NAME

USABLE_FRACTION = 0.9

# Kernels were measured to scale to 16 threads, and each node adds traffic (journal/step-time.md).
MIN_CHOSEN_NODE_CORES = 10
MIN_CHOSEN_NODE_BYTES = 4 << 30

# With more threads on each CPU than these, workers lower their priority so that agents and
# controllers still run, and timeouts grow (journal/scaling.md).
MAX_NORMAL_PRIORITY_THREADS = 8
MAX_NORMAL_TIMEOUT_THREADS = 16
NICENESS_WEIGHT_RATIO = 1.25

# Typical figures, which are used only until the nodes have measured their own.
ASSUMED_GFLOPS_PER_CORE = 100.0
ASSUMED_DISK_WRITE_MB_S = 500.0


@dataclass(frozen=True)
class MachineShares:
    """`node_count` equal nodes on this machine, and the resources of each."""

    node_count: int
    core_count: int
    memory_bytes: int
    disk_bytes: int

    @property
    def threads_per_cpu(self) -> float:
        """The number of computing threads that share one CPU."""
        return self.node_count * self.core_count / count_usable_cpus()

    @property
    def timeout_factor(self) -> float:
        """How many times longer than usual a healthy process may have to wait for a CPU."""
        return max(1.0, self.threads_per_cpu / MAX_NORMAL_TIMEOUT_THREADS)

    def build_node(self, index: int, options: NodeOptions) -> LocalNode:
        """Return node `index`: `options` with its share of the machine.

        With enough CPUs, each node gets neighbouring cores of its own, and Linux allocates its
        memory in their NUMA domain. Threads are pinned if they fill those cores; otherwise the
        scheduler can move them away from other programs. SMT siblings count as cores only if the
        nodes have more threads than the machine has cores.
        """
        own_cores = list_cores()
        thread_count = self.node_count * self.core_count
        if thread_count > len(own_cores):
            own_cores = [core._replace(cpu_ids=(i,)) for core in own_cores for i in core.cpu_ids]
        is_disjoint = thread_count <= len(own_cores) and index < self.node_count
        if is_disjoint:
            own_cores = divide_cores(own_cores, self.node_count)[index]
        first_ids = tuple(core.cpu_ids[0] for core in own_cores)
        cpu_ids = (*first_ids, *(i for core in own_cores for i in core.cpu_ids[1:]))
        cores = first_ids if is_disjoint and len(first_ids) == self.core_count else self.core_count
        excess = max(1.0, self.threads_per_cpu / MAX_NORMAL_PRIORITY_THREADS)
        options = replace(
            options,
            cores=cores,
            memory_bytes=self.memory_bytes,
            disk_bytes=self.disk_bytes,
            disk_fraction=USABLE_FRACTION / self.node_count,
            worker_niceness=round(math.log(excess, NICENESS_WEIGHT_RATIO)),
            io_timeout_seconds=options.io_timeout_seconds * self.timeout_factor,
        )
        return LocalNode(options, cpu_ids)

    def describe(self) -> str:
        """Return text such as `4 nodes with 2 core(s) and 8.0 GiB each`."""
        memory = format_bytes(self.memory_bytes)
        noun = "nodes" if self.node_count > 1 else "node"
        return f"{self.node_count} {noun} with {self.core_count} core(s) and {memory} each"

    def estimate_cluster(self) -> Cluster:
        """Return the nodes with their exact capacities and assumed speeds."""
        nodes = [
            Node(
                name=f"node{index}",
                host=f"node{index}",
                cores=self.core_count,
                memory_bytes=self.memory_bytes,
                gflops_per_core=ASSUMED_GFLOPS_PER_CORE,
                network_gbit_s=LOOPBACK_GBIT_S,
                disk_write_mb_s=ASSUMED_DISK_WRITE_MB_S,
                disk_bytes=self.disk_bytes,
                loopback=True,
            )
            for index in range(self.node_count)
        ]
        return Cluster(tuple(nodes))


def choose_node_count(core_count: int, memory_bytes: int, socket_count: int = 1) -> int:
    """Return `socket_count` times the largest power of two that leaves each node its minimum."""
    max_count = min(core_count // MIN_CHOSEN_NODE_CORES, memory_bytes // MIN_CHOSEN_NODE_BYTES)
    return socket_count << max(0, (max_count // socket_count).bit_length() - 1)


def choose_host_node_count(directory: Path, requested_count: int | None = None) -> int:
    """Return `requested_count`, or else the number of nodes in `directory`, or of sockets.

    Raises InputError if `requested_count` would start the host without a store that it has.
    """
    has_single_node = (directory / IDENTITY_FILE_NAME).exists()
    suffixes = (p.parent.name[len("node") :] for p in directory.glob(f"node*/{IDENTITY_FILE_NAME}"))
    # A single node would use `directory` itself.
    group_count = max((max(2, int(s) + 1) for s in suffixes if s.isdecimal()), default=0)
    stored_count = 1 if has_single_node else group_count
    if requested_count is None or not stored_count:
        return requested_count or stored_count or count_numa_sockets(list_cores())
    if not (has_single_node if requested_count == 1 else 0 < group_count <= requested_count):
        raise InputError(
            f"--count {requested_count} would leave out stores in {directory}, which was used with "
            f"--count {group_count or 1}; to change that, drain those nodes and empty the directory"
        )
    return requested_count


def _measure_file_bytes(directory: Path) -> int:
    """Return the size of the files under `directory`, without those that cannot be examined."""
    byte_count = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with suppress(OSError):
                byte_count += Path(parent, name).stat().st_size
    return byte_count


def divide_machine(
    state_directory: Path | None,
    node_count: int | None,
    core_count: int | None = None,
    memory_bytes: int | None = None,
    required_count: int = 2,
) -> MachineShares:
    """Return each node's resources. None selects an equal share of what is available.

    The nodes' disk is the free space at `state_directory` plus what they already store there.
    The default `node_count` is at least `required_count`, up to 2 or one node for each CPU.
    """
    cpu_count = count_usable_cpus()
    cores = list_cores()
    usable_count = min(len(cores), cpu_count)
    if node_count is None:
        has_given_share = core_count or memory_bytes
        socket_count = min(count_numa_sockets(cores), usable_count)
        chosen_count = choose_node_count(usable_count, read_total_bytes(), socket_count)
        default_count = 2 if has_given_share else chosen_count
        node_count = max(default_count, min(required_count, max(2, cpu_count)))
    directory = (state_directory or Path()).absolute()
    existing_parent = next(path for path in (directory, *directory.parents) if path.exists())
    stored_bytes = _measure_file_bytes(directory) if state_directory else 0
    disk_bytes = shutil.disk_usage(existing_parent).free + stored_bytes
    return MachineShares(
        node_count,
        core_count or max(1, usable_count // node_count),
        memory_bytes or int(read_available_bytes() * USABLE_FRACTION / node_count),
        int(disk_bytes * USABLE_FRACTION / node_count),
    )
