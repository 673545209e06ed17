"""What the estimator needs to know about the replicas of a stage, taken together."""

from collections import Counter
from collections.abc import Sequence
from statistics import fmean
from typing import NamedTuple

import numpy as np

from soapstone.planner.cost import rates
from soapstone.planner.cost.drift import compute_expected_rise
from soapstone.planner.cost.hardware import Hardware
from soapstone.spec.plan import ExchangeName

Replicas = tuple[tuple[int, ...], ...]


class ByteSeconds(NamedTuple):
    """Seconds for each node to send and receive one byte, while all others do the same."""

    between_ranks: float
    between_groups: float


class AllToAll(NamedTuple):
    """Seconds of the bottleneck and of the mean I/O thread, for one byte from and to each node."""

    seconds: float
    thread_seconds: float


def get_makespan(speeds: Sequence[float], task_count: int) -> float:
    """Return the time in which replicas of `speeds` finish `task_count` tasks of unit work."""
    ideal = task_count / sum(speeds)
    counts = [int(ideal * speed + 1e-9) for speed in speeds]
    remainder = task_count - sum(counts)
    ends = sorted(
        (count + extra) / speed
        for count, speed in zip(counts, speeds, strict=True)
        for extra in (1, 2, 3)
    )
    return ends[remainder - 1] if remainder > 0 else ideal


class NodeGroups:
    """Builds and caches a NodeGroup for each set of replicas."""

    def __init__(self, hardware: Hardware, reference_gflops: float, job_bytes: int) -> None:
        self.job_bytes = job_bytes
        self.hardware, self.reference_gflops = hardware, reference_gflops
        self.nodes_per_host = Counter(node.host for node in hardware.nodes)
        self.nodes_per_rack = Counter(node.rack for node in hardware.nodes)
        uplink_seconds = hardware.uplink_byte_seconds * (len(self.nodes_per_rack) > 1)
        self.remote_byte_seconds = [
            max(
                self.nodes_per_host[node.host] * nic,
                self.nodes_per_rack[node.rack] * uplink_seconds,
            )
            for node, nic in zip(hardware.nodes, hardware.nic_byte_seconds, strict=True)
        ]
        self._groups: dict[Replicas, NodeGroup] = {}
        self._rises = {1: 0.0}

    def get_expected_rise(self, node_count: int) -> float:
        """Return how much longer than estimated the slowest of `node_count` nodes takes."""
        if node_count not in self._rises:
            deviation = self.hardware.speed_deviation
            self._rises[node_count] = compute_expected_rise(np.ones(node_count), deviation)
        return self._rises[node_count]

    def get_group(self, replicas: Replicas) -> "NodeGroup":
        """Return the group of `replicas`."""
        if (group := self._groups.get(replicas)) is None:
            group = self._groups[replicas] = NodeGroup(self, replicas)
        return group


class NodeGroup:
    """Replicas that run the same stages. Speeds are relative to the reference node."""

    def __init__(self, groups: NodeGroups, replicas: Replicas) -> None:
        hardware, self._groups, self.replicas = groups.hardware, groups, replicas
        self.nodes = nodes = [node for replica in replicas for node in replica]
        self.speeds = [min(map(hardware.get_gflops, r)) / groups.reference_gflops for r in replicas]
        self.mean_speed = sum(self.speeds) / len(replicas)
        self.arena_bytes = min(map(hardware.get_arena_limit, nodes)) - groups.job_bytes
        specs = [hardware.nodes[node] for node in nodes]
        self.core_share = sum(1 / node.cores for node in specs) / len(nodes)
        self.thread_scale = fmean(hardware.scale_seconds(node, 1.0) for node in nodes)
        self.io_byte_seconds = fmean(node.network_cpu_seconds_per_gb for node in specs) * 1e-9
        self.disk_byte_seconds = max(
            hardware.nodes_per_disk[node] * hardware.disk_byte_seconds[node] for node in nodes
        )
        self.byte_seconds = ByteSeconds(
            fmean(self._measure_all_to_all(r, "direct").seconds for r in replicas)
            if len(replicas[0]) > 1
            else 0.0,
            max(2 * self.io_byte_seconds, *(groups.remote_byte_seconds[node] for node in nodes)),
        )
        self.message_seconds = 2 * rates.MESSAGE_SECONDS * self.thread_scale
        self._makespans: dict[int, float] = {}
        self._exchanges: dict[ExchangeName, AllToAll] = {}

    def get_makespan(self, task_count: int) -> float:
        """Return the time for `task_count` equal tasks, in units of one on the reference node."""
        if task_count not in self._makespans:
            self._makespans[task_count] = get_makespan(self.speeds, task_count)
        return self._makespans[task_count]

    def get_exchange(self, name: ExchangeName) -> AllToAll:
        """Return the cost of exchanging parameters among the replicas over the topology `name`."""
        if name not in self._exchanges:
            first_ranks = [replica[0] for replica in self.replicas]
            self._exchanges[name] = self._measure_all_to_all(first_ranks, name)
        return self._exchanges[name]

    def _measure_all_to_all(self, peers: Sequence[int], name: ExchangeName) -> AllToAll:
        hardware = self._groups.hardware
        specs, other_count = [hardware.nodes[node] for node in peers], max(1, len(peers) - 1)
        hosts, racks = Counter(s.host for s in specs), Counter(s.rack for s in specs)
        seconds, thread_seconds = 0.0, []
        for node, spec in zip(peers, specs, strict=True):
            remote = 1 - (hosts[spec.host] - 1) / other_count
            remote /= hosts[spec.host] if name in ("host", "rack") else 1
            nic_load = remote * self._groups.nodes_per_host[spec.host]
            seconds = max(seconds, nic_load * hardware.nic_byte_seconds[node])
            local_seconds = (1 - remote) * hardware.get_cpu_byte_seconds(node, is_local=True)
            remote_seconds = remote * hardware.get_cpu_byte_seconds(node, is_local=False)
            thread_seconds.append(2 * (remote_seconds + local_seconds))
        for rack, count in racks.items() if len(self._groups.nodes_per_rack) > 1 else ():
            uplink_load = (1 - (count - 1) / other_count) * self._groups.nodes_per_rack[rack]
            if name in ("host", "rack"):
                uplink_load /= count if name == "rack" else len(peers) / len(hosts)
            seconds = max(seconds, uplink_load * hardware.uplink_byte_seconds)
        return AllToAll(max(seconds, *thread_seconds), fmean(thread_seconds))
