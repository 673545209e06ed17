"""The hardware that a job is planned for, measured or described in a cluster file."""

from collections.abc import Sequence
from statistics import median

import msgspec

DEFAULT_NETWORK_CPU_SECONDS_PER_GB = 0.35
DEFAULT_IDLE_MEMORY_BYTES = 45 * 10**6


class Node(msgspec.Struct, frozen=True, kw_only=True):
    """One node. Nodes with the same `host` share that host's network interface and disk.

    `memory_bytes` limits all processes of the node together. `loopback` is true for nodes whose
    traffic to each other stays on one machine. `network_cpu_seconds_per_gb` is the CPU time that
    the node spends on each gigabyte that it sends, and on each that it receives. `round_trip_ms` is
    set once the node has measured its links. `idle_memory_bytes` is what it uses without a worker,
    which is less where several nodes share a host's pages.
    """

    name: str
    host: str
    rack: str | None = None
    cores: int
    memory_bytes: int
    gflops_per_core: float
    network_gbit_s: float
    disk_write_mb_s: float
    disk_bytes: int
    loopback: bool = False
    network_cpu_seconds_per_gb: float = DEFAULT_NETWORK_CPU_SECONDS_PER_GB
    round_trip_ms: float | None = None
    idle_memory_bytes: int = DEFAULT_IDLE_MEMORY_BYTES


class Cluster(msgspec.Struct, frozen=True):
    """Nodes and the network between them."""

    nodes: tuple[Node, ...]
    rack_uplink_gbit_s: float | None = None
    round_trip_ms: float = 0.1

    def select_nodes(self, nodes: Sequence[Node]) -> "Cluster":
        """Return this network with `nodes`, and the median round trip of those that have one."""
        measured = [node.round_trip_ms for node in nodes if node.round_trip_ms is not None]
        round_trip_ms = median(measured or [self.round_trip_ms])
        return msgspec.structs.replace(self, nodes=tuple(nodes), round_trip_ms=round_trip_ms)
