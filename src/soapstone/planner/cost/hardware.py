"""A cluster as arrays over its nodes, and the time for which traffic occupies each resource."""

from collections.abc import Hashable, Iterable
from enum import IntEnum
from statistics import median
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels.constants import SCRATCH_BYTES_PER_THREAD
from soapstone.planner.cost import rates
from soapstone.spec.cluster import DEFAULT_NETWORK_CPU_SECONDS_PER_GB, Cluster, Node
from soapstone.spec.precision import Precision

WORKER_BYTES = 175 * 10**6
"""An upper bound on a worker's memory without its arena, kernel scratch and programs."""

Floats = NDArray[np.float64]
Indices = NDArray[np.int64]
Replicas = tuple[tuple[int, ...], ...]


class Domain(IntEnum):
    """A set of nodes that share a resource."""

    NODE = 0
    HOST = 1
    RACK = 2
    DISK = 3


class Resource(IntEnum):
    """The first axis of a usage array, which has seconds, and whose last axis is the node."""

    CORES = 0
    IO_THREAD = 1
    NIC_OUT = 2
    NIC_IN = 3
    UPLINK_OUT = 4
    UPLINK_IN = 5
    DISK = 6

    @property
    def domain(self) -> Domain:
        """The nodes that share one resource of this kind."""
        return Domain(self // 2)


NETWORK_DOMAINS = (Domain.NODE, Domain.HOST, Domain.RACK)


class Traffic(NamedTuple):
    """`[domain, flow, node]`: the part of a flow that leaves or enters the domain at that node."""

    sent: Floats
    received: Floats

    def reverse(self) -> "Traffic":
        """Return the same flows in the opposite direction."""
        return Traffic(self.received, self.sent)


class ByteSeconds(NamedTuple):
    """The time in which a node sends and receives one byte, and the time of its cores in that."""

    elapsed: float
    cores: float


def number_values(values: Iterable[Hashable]) -> list[int]:
    """Return a number for each of `values`, which is equal for equal values."""
    numbers: dict[Hashable, int] = {}
    return [numbers.setdefault(value, len(numbers)) for value in values]


def get_node_gflops(node: Node, precision: Precision) -> float:
    """Return the rate of all cores of `node` in products of `precision`."""
    return node.cores * node.gflops_per_core * node.get_product_speedup(precision)


class Hardware:
    """Costs are times on `reference`, the median node. `speeds` are relative to it."""

    def __init__(self, cluster: Cluster, precision: Precision = Precision.FLOAT32) -> None:
        self.cluster = cluster
        self.nodes = nodes = cluster.nodes
        self.precision = precision
        self.gflops = np.array([get_node_gflops(node, precision) for node in nodes])
        self._reference_index = int(np.argsort(self.gflops, kind="stable")[len(nodes) // 2])
        self.reference = nodes[self._reference_index]
        self.speeds: Floats = self.gflops / self.gflops[self._reference_index]
        self.speed_deviation = median(node.speed_deviation for node in nodes)
        names = [(n.name, n.host, n.rack, None if n.loopback else n.host) for n in nodes]
        self.domains: Indices = np.array(list(map(number_values, zip(*names, strict=True))))
        self.domain_counts: list[int] = (self.domains.max(axis=1) + 1).tolist()
        self._domain_sizes = [int(np.bincount(numbers).max()) for numbers in self.domains]
        self.core_counts = self._collect("cores")
        self.thread_scales = rates.REFERENCE_GFLOPS / self._collect("gflops_per_core")
        self.memory_bytes = self._collect("memory_bytes")
        self.disk_bytes = self._collect("disk_bytes")
        self.fixed_bytes = self._collect("idle_memory_bytes") + WORKER_BYTES
        self.fixed_bytes += self.core_counts * SCRATCH_BYTES_PER_THREAD
        # What an interface costs above the default is for its driver or tunnel, not for loopback.
        cpu_seconds = self._collect("network_cpu_seconds_per_gb") / 1e9
        self._socket_seconds = np.minimum(cpu_seconds, DEFAULT_NETWORK_CPU_SECONDS_PER_GB / 1e9)
        self._driver_seconds = cpu_seconds - self._socket_seconds
        self.nic_byte_seconds = 8e-9 / self._collect("network_gbit_s")
        uplinks = dict(cluster.slow_uplinks)
        uplink_rates = [uplinks.get(n.rack or "", cluster.rack_uplink_gbit_s) for n in nodes]
        self.uplink_byte_seconds = 8e-9 / np.array([rate or np.inf for rate in uplink_rates])
        # Nodes that share a disk may have measured it at the same time, so the best rate counts.
        disk_rates = np.zeros(len(nodes))
        np.maximum.at(disk_rates, self.domains[Domain.DISK], self._collect("disk_write_mb_s"))
        self.disk_byte_seconds = 1e-6 / disk_rates[self.domains[Domain.DISK]]

    def __len__(self) -> int:
        return len(self.nodes)

    def _collect(self, field: str) -> Floats:
        return np.array([getattr(node, field) for node in self.nodes], np.float64)

    def get_seconds(self, work: rates.Work) -> float:
        """Return the time of `work` on the reference node."""
        node = self.reference
        speedup = node.get_product_speedup(self.precision)
        return work.get_seconds(node.cores, node.gflops_per_core, speedup)

    def get_round_trip_seconds(self, nodes: Iterable[int] = ()) -> float:
        """Return the longest round trip among `nodes`."""
        cross_rack_ms = self.cluster.cross_rack_round_trip_ms
        if cross_rack_ms is None or len({self.nodes[node].rack for node in nodes}) < 2:
            return self.cluster.round_trip_ms / 1e3
        return cross_rack_ms / 1e3

    def sum_by_domain(self, domain: Domain, values: Floats) -> Floats:
        """Return `values[flow, node]`, each replaced by the sum over the node's `domain`."""
        if self.domain_counts[domain] == len(self):
            return values
        keys = self.domains[domain] + len(self) * np.arange(len(values))[:, None]
        return np.asarray(np.bincount(keys.ravel(), values.ravel())[keys], np.float64)

    def sum_shared_usage(self, usage: Floats) -> Floats:
        """Return `usage[resource, flow, node]` with the total of each resource at all its nodes."""
        return np.array([self.sum_by_domain(kind.domain, usage[kind]) for kind in Resource])

    def measure_usage(
        self,
        traffic: Traffic,
        byte_counts: Floats,
        message_counts: Floats,
        thread_seconds: Floats | float = 0.0,
    ) -> Floats:
        """Return the usage of flows with these totals, which are columns with a row for each flow.

        Each end also spends `thread_seconds` of a reference core, on a thread of its own.
        """
        sent, received = traffic
        moved = sent + received
        usage = np.zeros((len(Resource), *sent.shape[1:]))
        socket = byte_counts * self._socket_seconds
        socket = socket + message_counts * rates.MESSAGE_SECONDS * self.thread_scales
        thread = thread_seconds * self.thread_scales
        driver = (byte_counts + message_counts * rates.MESSAGE_BYTES) * self._driver_seconds
        core_seconds = moved[Domain.NODE] * (socket + thread) + moved[Domain.HOST] * driver
        usage[Resource.CORES] = core_seconds / self.core_counts
        usage[Resource.IO_THREAD] = moved[Domain.NODE] * np.maximum(socket, thread / 2)
        for direction, part in enumerate(traffic):
            nic_bytes = part[Domain.HOST] * byte_counts
            uplink_bytes = part[Domain.RACK] * byte_counts
            usage[Resource.NIC_OUT + direction] = nic_bytes * self.nic_byte_seconds
            usage[Resource.UPLINK_OUT + direction] = uplink_bytes * self.uplink_byte_seconds
        return usage

    def estimate_byte_seconds(self, peer_count: int) -> ByteSeconds:
        """Return a byte's cost in simultaneous all-to-alls among `peer_count` adjacent nodes."""
        node = self._reference_index
        _, host_size, rack_size, _ = self._domain_sizes
        remote, cross_rack = (max(0.0, 1 - size / peer_count) for size in (host_size, rack_size))
        remote = remote * peer_count / max(1, peer_count - 1)
        cpu_seconds = self._socket_seconds[node] + remote * self._driver_seconds[node]
        core_seconds = 2 * cpu_seconds / self.core_counts[node]
        elapsed_seconds = max(
            core_seconds,
            2 * self._socket_seconds[node],
            remote * host_size * np.median(self.nic_byte_seconds),
            cross_rack * rack_size * self.uplink_byte_seconds[node],
        )
        return ByteSeconds(float(elapsed_seconds), float(core_seconds))

    def estimate_hop_seconds(self, node_count: int) -> ByteSeconds:
        """Return a byte's cost when groups of `node_count` adjacent nodes send to each other."""
        rack_size = self._domain_sizes[Domain.RACK]
        elapsed, cores = self.estimate_byte_seconds(rack_size if rack_size > 4 else len(self))
        uplink_seconds = min(node_count, rack_size) * np.median(self.uplink_byte_seconds)
        return ByteSeconds(max(elapsed, float(uplink_seconds)), cores)
