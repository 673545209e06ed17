"""The hardware that a job is planned for, measured or described in a cluster file."""

import msgspec


class Node(msgspec.Struct, frozen=True, kw_only=True):
    """One node. Nodes with the same `host` share that host's network interface and disk.

    `memory_bytes` limits all processes of the node together. `loopback` is true for nodes whose
    traffic to each other stays on one machine.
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


class Cluster(msgspec.Struct, frozen=True):
    """Nodes and the network between them."""

    nodes: tuple[Node, ...]
    rack_uplink_gbit_s: float | None = None
    round_trip_ms: float = 0.1
