"""The cluster file, which describes hardware for planning without access to it."""

import math
import statistics
from collections import Counter, defaultdict
from pathlib import Path
from typing import Annotated

import msgspec

from soapstone.spec.cluster import (
    DEFAULT_MEMORY_GB_S,
    DEFAULT_NETWORK_CPU_SECONDS_PER_GB,
    Cluster,
    Node,
)
from soapstone.spec.errors import InputError, warn_user
from soapstone.spec.settings import (
    PositiveInt,
    Size,
    format_setting,
    read_settings,
)

MAX_NODE_COUNT = 100_000

Rate = Annotated[float, msgspec.Meta(ge=1e-6, le=1e12)]
Cost = Annotated[float, msgspec.Meta(ge=0, le=1e6)]

_RATE_KEYS = (
    "gflops_per_core",
    "network_gbit_s",
    "disk_write_mb_s",
    "network_cpu_seconds_per_gb",
    "bfloat16_speedup",
    "int8_speedup",
    "memory_gb_s",
    "speed_deviation",
)


class NodeTable(msgspec.Struct, frozen=True, kw_only=True):
    """One `[[nodes]]` table: `count` like nodes, whose hosts and racks no other group shares."""

    count: Annotated[int, msgspec.Meta(ge=1, le=MAX_NODE_COUNT)]
    """The number of nodes in the group."""
    cores: Annotated[int, msgspec.Meta(ge=1, le=1_000_000)]
    """The cores of each node."""
    memory: Size
    """The memory for all processes of a node."""
    gflops_per_core: Rate
    """The sustained rate of float32 matrix products."""
    network_gbit_s: Rate
    """The rate of a host's network interface, in each direction."""
    disk_write_mb_s: Rate
    """The sustained write rate of a host's disk, with fsync."""
    disk: Size
    """The disk space that a node may use."""
    nodes_per_rack: PositiveInt | None = None
    """A multiple of `nodes_per_host`. Default: no racks."""
    nodes_per_host: PositiveInt = 1
    """The nodes that share one network interface and one disk."""
    network_cpu_seconds_per_gb: Cost = DEFAULT_NETWORK_CPU_SECONDS_PER_GB
    """The CPU time to send or to receive a gigabyte."""
    bfloat16_speedup: Rate = 1.0
    """The rate of bfloat16 products over that of float32: about 1.9 with AVX-512 BF16."""
    int8_speedup: Rate = 1.0
    """The same for int8 products, including quantization."""
    memory_gb_s: Rate = DEFAULT_MEMORY_GB_S
    """The memory bandwidth of a whole node."""
    speed_deviation: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    """The relative standard deviation of a node's speed between steps: about 0.13 on shared virtual
    machines."""


class NetworkTable(msgspec.Struct, frozen=True):
    """The `[network]` table."""

    rack_uplink_gbit_s: Rate | None = None
    """The rate from one rack to all others. Default: unlimited."""
    round_trip_ms: Cost = 0.1
    """The round trip between two nodes."""
    cross_rack_round_trip_ms: Cost | None = None
    """The round trip between racks. Default: `round_trip_ms`."""


class ClusterFile(msgspec.Struct, frozen=True):
    """A whole cluster file. `make docs` copies the docstrings of all keys to the manual."""

    nodes: list[NodeTable]
    network: NetworkTable = NetworkTable()


def read_cluster(path: Path) -> Cluster:
    """Read the cluster file `path`. Its nodes are named node0, node1, ... in file order."""
    file = read_settings(path, ClusterFile)
    if (node_count := sum(group.count for group in file.nodes)) > MAX_NODE_COUNT:
        raise InputError(
            f"{path}: the groups have {node_count} nodes; the limit is {MAX_NODE_COUNT}"
        )
    if not any(group.nodes_per_rack for group in file.nodes):
        for key in ("rack_uplink_gbit_s", "cross_rack_round_trip_ms"):
            if getattr(file.network, key) is not None:
                warn_user(f"{path}: network.{key} has no effect: no group sets nodes_per_rack")
    nodes: list[Node] = []
    for group_index, group in enumerate(file.nodes):
        if group.nodes_per_rack is not None and group.nodes_per_rack % group.nodes_per_host:
            raise InputError(
                f"{path}: nodes[{group_index}].nodes_per_rack = {group.nodes_per_rack}: "
                f"expected a multiple of nodes_per_host = {group.nodes_per_host}"
            )
        nodes += [_build_node(group, len(nodes), offset) for offset in range(group.count)]
    return Cluster(tuple(nodes), **msgspec.structs.asdict(file.network))


def _build_node(group: NodeTable, first_index: int, offset: int) -> Node:
    """Return node `offset` of `group`. Hosts and racks are numbered by their first node."""
    index = first_index + offset
    return Node(
        name=f"node{index}",
        host=f"host{index - offset % group.nodes_per_host}",
        rack=f"rack{index - offset % group.nodes_per_rack}" if group.nodes_per_rack else None,
        cores=group.cores,
        memory_bytes=int(group.memory),
        disk_bytes=int(group.disk),
        **{key: getattr(group, key) for key in _RATE_KEYS},
    )


def format_cluster(cluster: Cluster) -> str:
    """Return a cluster file with one group per rack and kind of host, at its median speeds."""
    host_sizes = Counter(node.host for node in cluster.nodes)
    groups: dict[tuple[object, ...], list[Node]] = defaultdict(list)
    for node in cluster.nodes:
        groups[node.rack, host_sizes[node.host], node.cores, node.memory_bytes >> 26].append(node)
    lines = []
    for nodes in groups.values():
        nodes_per_host = math.gcd(len(nodes), host_sizes[nodes[0].host])
        values = {
            "count": len(nodes),
            "cores": nodes[0].cores,
            "memory": f"{min(node.memory_bytes for node in nodes) >> 20} MiB",
            "disk": f"{min(node.disk_bytes for node in nodes) >> 20} MiB",
            **{
                key: round(statistics.median(getattr(node, key) for node in nodes), 3)
                for key in _RATE_KEYS
            },
            "nodes_per_host": nodes_per_host,
            "nodes_per_rack": None if nodes[0].rack is None else len(nodes),
        }
        lines += ["[[nodes]]", *_format_values(values), ""]
    network = msgspec.convert(cluster, NetworkTable, from_attributes=True)
    return "\n".join([*lines, "[network]", *_format_values(msgspec.structs.asdict(network)), ""])


def _format_values(values: dict[str, object]) -> list[str]:
    return [format_setting(key, value) for key, value in values.items() if value is not None]
