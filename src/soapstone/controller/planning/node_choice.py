"""Chooses the sets of nodes to plan on, given their slow resources. All functions are pure."""

from collections import Counter
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from soapstone.controller.stragglers.speeds import NORMAL_SPEED, Speeds, scale_cluster
from soapstone.protocol.api import Planning
from soapstone.spec.cluster import Cluster, Node

MAX_NEGLIGIBLE_FRACTION = 0.05
"""Slow nodes with at most this part of the compute rate are left out without a search on them."""


def may_avoid_nodes(planning: Planning, cluster: Cluster) -> bool:
    """Return whether slow nodes are left out. On one machine, a fixed strategy keeps them."""
    return planning.is_searching or not all(node.loopback for node in cluster.nodes)


def list_clusters(
    cluster: Cluster, speeds: Speeds, repaired_names: Collection[str] = ()
) -> list[Cluster]:
    """Return `cluster` at `speeds` without its slow nodes, and with them if that might be faster.

    A node with a slow disk stays, but has no space for chunks. Of the racks behind congested
    uplinks, those of a plan's `repaired_names` stay, or else the largest if there is no other rack.
    """
    scaled = scale_cluster(cluster, speeds)
    slow = {n.name: speeds.get(n.name, NORMAL_SPEED).list_slow_resources() for n in cluster.nodes}
    nodes = [
        replace(node, disk_bytes=0, disk_write_mb_s=profile.disk_write_mb_s)
        if "disk" in slow[node.name]
        else node
        for node, profile in zip(scaled.nodes, cluster.nodes, strict=True)
    ]
    fast = [node for node in nodes if {"cpu", "link"}.isdisjoint(slow[node.name])]
    racks = {node.rack for node in fast} - dict(scaled.slow_uplinks).keys()
    racks |= {node.rack for node in fast if node.name in repaired_names}
    racks = racks or {rack for rack, _ in Counter(node.rack for node in fast).most_common(1)}
    healthy = [node for node in fast if node.rack in racks]
    is_negligible = _sum_gflops(healthy) >= (1 - MAX_NEGLIGIBLE_FRACTION) * _sum_gflops(nodes)
    choices = [healthy] if is_negligible else [healthy, nodes]
    return [replace(scaled, nodes=tuple(choice)) for choice in choices if choice]


def _sum_gflops(nodes: Sequence[Node]) -> float:
    return sum(node.cores * node.gflops_per_core for node in nodes)
