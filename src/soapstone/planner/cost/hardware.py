"""A cluster as shared resources: cores, threads, network links and disks."""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Mapping, Sequence
from operator import attrgetter
from statistics import median
from typing import Literal, NamedTuple

from soapstone.kernels.constants import SCRATCH_BYTES_PER_THREAD
from soapstone.planner.cost.rates import MESSAGE_BYTES, MESSAGE_SECONDS, REFERENCE_GFLOPS, Work
from soapstone.planner.cost.structure import number_values
from soapstone.spec.cluster import (
    COPIED_PAGE_BYTES,
    DEFAULT_NETWORK_CPU_SECONDS_PER_GB,
    Cluster,
    Node,
)
from soapstone.spec.commit_streams import count_max_streams
from soapstone.spec.precision import Precision
from soapstone.spec.store_buffers import estimate_large_bytes

_WORKER_HEAP_BYTES = 24 << 20
"""A worker's threads, schedule caches and ciphertext, and its arenas' rounding to huge pages."""

_AGENT_HEAP_BYTES = 8 << 20
"""What an agent's heap and copied pages gain once it runs jobs."""

_get_rates = attrgetter(
    "cores",
    "gflops_per_core",
    "network_gbit_s",
    "network_cpu_seconds_per_gb",
    "bfloat16_speedup",
    "int8_speedup",
    "memory_gb_s",
)

Usage = defaultdict[int, float]
"""The seconds for which an activity would occupy each resource if it had it alone."""

ResourceKind = Literal[
    "cores", "I/O thread", "packer", "adder", "NIC out", "NIC in", "uplink out", "uplink in", "disk"
]
UPLINK_KINDS = ("uplink out", "uplink in")
LINK_KINDS = ("NIC out", "NIC in", *UPLINK_KINDS)


class Resource(NamedTuple):
    """One resource of the node, host or rack `location`."""

    kind: ResourceKind
    location: str


class NodeResources(NamedTuple):
    """The indices of the resources that a node uses."""

    cores: int
    io_thread: int
    packer: int
    adder: int
    nic_out: int
    nic_in: int
    uplink_out: int
    uplink_in: int
    disk: int


def create_usage() -> Usage:
    """Return a usage of no resource."""
    return defaultdict(float)


def _number_names(names: Sequence[str | None]) -> tuple[int, ...]:
    return tuple(number_values(names))


class Hardware:
    """Translates computing, sending and storing into the usage of `resources`."""

    def __init__(self, cluster: Cluster, precision: Precision = Precision.FLOAT32) -> None:
        self.cluster = cluster
        self.optional_bytes = 0
        self.nodes = cluster.nodes
        self._indices: dict[Resource, int] = {}
        self.node_resources = [self._add_node(node) for node in self.nodes]
        self.resources = list(self._indices)
        self.host_numbers = _number_names([node.host for node in self.nodes])
        self.rack_numbers = _number_names([node.rack for node in self.nodes])
        self.round_trip_seconds = cluster.round_trip_ms / 1e3
        uplink = cluster.rack_uplink_gbit_s
        self.uplink_byte_seconds = 8e-9 / uplink if uplink else 0.0
        self.nic_byte_seconds = [8e-9 / node.network_gbit_s for node in self.nodes]
        self.message_seconds = [self.scale_seconds(i, MESSAGE_SECONDS) for i in range(len(self))]
        self.precision = precision
        self.speed_deviation = median(node.speed_deviation for node in self.nodes)
        disk_rates: dict[int, list[float]] = defaultdict(list)
        for node, resources in zip(self.nodes, self.node_resources, strict=True):
            disk_rates[resources.disk].append(node.disk_write_mb_s)
        # Nodes that share a disk may have measured it at the same time, so the best rate counts.
        self.disk_byte_seconds = [1e-6 / max(disk_rates[r.disk]) for r in self.node_resources]
        self.nodes_per_disk = [len(disk_rates[r.disk]) for r in self.node_resources]

    def __len__(self) -> int:
        return len(self.nodes)

    def get_seconds(self, node: int, work: Work) -> float:
        """Return the time that `node` takes for `work`."""
        return work.get_seconds(self.nodes[node], self.precision)

    def scale_seconds(self, node: int, reference_seconds: float) -> float:
        """Return the time of one thread of `node` for `reference_seconds` of a reference core."""
        return reference_seconds * REFERENCE_GFLOPS / self.nodes[node].gflops_per_core

    def get_gflops(self, node: int) -> float:
        """Return the matmul rate of all cores of `node`."""
        return self.nodes[node].cores * self.nodes[node].gflops_per_core

    def get_driver_seconds(self, node: int, byte_count: float, message_count: float) -> float:
        """Return the time of all cores that traffic to other hosts takes outside the worker."""
        seconds = self.get_cpu_byte_seconds(node, False) - self.get_cpu_byte_seconds(node, True)
        return (byte_count + message_count * MESSAGE_BYTES) * seconds / self.nodes[node].cores

    def get_round_trip_seconds(self, nodes: Iterable[int]) -> float:
        """Return the longest round trip among `nodes`."""
        cross_rack_ms = self.cluster.cross_rack_round_trip_ms
        if cross_rack_ms is None or len({self.nodes[node].rack for node in nodes}) < 2:
            return self.round_trip_seconds
        return cross_rack_ms / 1e3

    def describe_replica(self, nodes: Sequence[int]) -> Hashable:
        """Return a value that is equal for replicas on which a task takes equally long."""
        specs = [self.nodes[node] for node in nodes]
        has_rack_delay = self.cluster.cross_rack_round_trip_ms is not None
        return (
            _number_names([spec.host for spec in specs]),
            _number_names([spec.rack for spec in specs if has_rack_delay]),
            *map(_get_rates, specs),
        )

    def get_fixed_bytes(self, node: int) -> int:
        """Return the memory that `node` needs besides its arena, less `optional_bytes`."""
        spec = self.nodes[node]
        worker_bytes = (
            COPIED_PAGE_BYTES + _WORKER_HEAP_BYTES + spec.cores * SCRATCH_BYTES_PER_THREAD
        )
        store_bytes = _AGENT_HEAP_BYTES + estimate_large_bytes(count_max_streams(spec.cores))
        return spec.idle_memory_bytes + worker_bytes + store_bytes - self.optional_bytes

    def get_arena_limit(self, node: int) -> int:
        """Return the size of the largest arena that `node` can allocate."""
        return self.nodes[node].memory_bytes - self.get_fixed_bytes(node)

    def share_host(self, first: int, second: int) -> bool:
        """Return whether traffic between two nodes bypasses the network interface."""
        return self.nodes[first].host == self.nodes[second].host

    def get_cpu_byte_seconds(self, node: int, is_local: bool) -> float:
        """Return the CPU time to send or receive a byte, within the host if `is_local`.

        What an interface costs above the default is for its driver or tunnel, not for loopback.
        """
        seconds = self.nodes[node].network_cpu_seconds_per_gb
        return 1e-9 * (min(seconds, DEFAULT_NETWORK_CPU_SECONDS_PER_GB) if is_local else seconds)

    def add_thread_time(self, usage: Usage, node: int, thread: int, seconds: float) -> None:
        """Charge `seconds` of a background thread, which takes one core from the executor."""
        usage[thread] += seconds
        usage[self.node_resources[node].cores] += seconds / self.nodes[node].cores

    def add_transfer(
        self, usage: Usage, source: int, target: int, byte_count: float, message_count: float
    ) -> None:
        """Charge `message_count` transfers of `byte_count` bytes in all to both ends and links."""
        if source != target:
            sender = self.node_resources[source]
            receiver = self.node_resources[target]
            host_bytes = byte_count * (sender.nic_out != receiver.nic_out)
            rack_bytes = byte_count * (sender.uplink_out != receiver.uplink_out)
            self._add_end(usage, source, True, byte_count, message_count, host_bytes, rack_bytes)
            self._add_end(usage, target, False, byte_count, message_count, host_bytes, rack_bytes)

    def add_collective(
        self,
        usage: Usage,
        nodes: Sequence[int],
        transfers: Mapping[int, tuple[float, float]],
        is_outbound: bool,
    ) -> None:
        """Charge the (bytes, messages) `transfers[peer]` between each peer and each of `nodes`.

        This equals `add_transfer` for every pair, and takes time for each end only.
        """
        resources = self.node_resources
        members = set(nodes)
        node_counts = Counter(
            r for n in nodes for r in (resources[n].nic_in, resources[n].uplink_in)
        )
        local_bytes = create_usage()
        total_bytes = 0.0
        total_count = 0.0
        for peer, (byte_count, count) in transfers.items():
            host = resources[peer].nic_in
            rack = resources[peer].uplink_in
            local_bytes[host] += byte_count
            local_bytes[rack] += byte_count
            total_bytes = total_bytes + byte_count
            total_count = total_count + count
            pair_count = len(nodes) - (peer in members)
            remote = (byte_count * (len(nodes) - node_counts[r]) for r in (host, rack))
            self._add_end(
                usage, peer, not is_outbound, byte_count * pair_count, count * pair_count, *remote
            )
        for node in nodes:
            own_bytes, own_count = transfers.get(node, (0.0, 0.0))
            host = resources[node].nic_in
            rack = resources[node].uplink_in
            remote = (total_bytes - local_bytes[r] for r in (host, rack))
            self._add_end(
                usage, node, is_outbound, total_bytes - own_bytes, total_count - own_count, *remote
            )

    def _add_end(
        self,
        usage: Usage,
        node: int,
        is_sender: bool,
        byte_count: float,
        message_count: float,
        host_bytes: float,
        rack_bytes: float,
    ) -> None:
        """Charge one node's traffic, of which `host_bytes` and `rack_bytes` cross those borders."""
        resources = self.node_resources[node]
        seconds = byte_count * self.get_cpu_byte_seconds(node, is_local=True)
        seconds += message_count * self.message_seconds[node]
        self.add_thread_time(usage, node, resources.io_thread, seconds)
        if host_bytes >= 1:
            remote_count = message_count * host_bytes / byte_count
            usage[resources.cores] += self.get_driver_seconds(node, host_bytes, remote_count)
            nic = resources.nic_out if is_sender else resources.nic_in
            usage[nic] += host_bytes * self.nic_byte_seconds[node]
        if rack_bytes >= 1 and self.uplink_byte_seconds:
            uplink = resources.uplink_out if is_sender else resources.uplink_in
            usage[uplink] += rack_bytes * self.uplink_byte_seconds

    def _add_node(self, node: Node) -> NodeResources:
        rack = node.rack or "no rack"
        machine = "this machine" if node.loopback else node.host
        resources = [
            Resource("cores", node.name),
            Resource("I/O thread", node.name),
            Resource("packer", node.name),
            Resource("adder", node.name),
            Resource("NIC out", node.host),
            Resource("NIC in", node.host),
            Resource("uplink out", rack),
            Resource("uplink in", rack),
            Resource("disk", machine),
        ]
        return NodeResources(*(self._indices.setdefault(r, len(self._indices)) for r in resources))
