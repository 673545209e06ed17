"""What the estimator needs to know about the replicas of a stage, taken together."""

from collections import Counter
from collections.abc import Sequence
from statistics import fmean
from typing import NamedTuple

import numpy as np

from soapstone.planner.cost import rates
from soapstone.planner.cost.operator_costs import Array
from soapstone.planner.problem import Problem
from soapstone.spec.plan import ExchangeName

Replicas = tuple[tuple[int, ...], ...]


class ByteCost(NamedTuple):
    """The seconds for each node of a group to send one byte and receive one, all at once.

    Its cores lose `core_seconds`, and the uplink of each rack is busy for `uplink_seconds[rack]`.
    """

    seconds: float
    core_seconds: float
    uplink_seconds: Array


class GroupRates(NamedTuple):
    """Figures of several groups. Byte times are a `ByteCost` to other hosts or between ranks."""

    replica_count: Array
    width: Array
    mean_speed: Array
    arena_bytes: Array
    core_share: Array
    thread_scale: Array
    message_seconds: Array
    round_trip_seconds: Array
    remote_seconds: Array
    remote_core_seconds: Array
    rank_seconds: Array
    rank_core_seconds: Array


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


class NodeGroups(dict[Replicas, "NodeGroup"]):
    """The one NodeGroup of each set of replicas, built on first use for `effort` seconds."""

    def __init__(self, problem: Problem) -> None:
        self.problem = problem
        self.effort = 0.0
        self.host_sizes = Counter(problem.hardware.host_numbers)
        self.rack_count = max(problem.hardware.rack_numbers) + 1

    def __missing__(self, replicas: Replicas) -> "NodeGroup":
        self.effort += 1e-4 + 2e-5 * len(replicas) * len(replicas[0])
        return self.setdefault(replicas, NodeGroup(self, replicas))


class NodeGroup:
    """Replicas that run the same stages. Speeds are relative to the reference node.

    `transfer_seconds` is the cost between its ranks of a byte, of a message and of a round.
    `rates` has its column of `GroupRates`.
    """

    def __init__(self, groups: NodeGroups, replicas: Replicas) -> None:
        problem = groups.problem
        hardware = groups.problem.hardware
        self._groups = groups
        self.replicas = replicas
        self.width = len(replicas[0])
        self.nodes = nodes = [node for replica in replicas for node in replica]
        self.speeds = [min(problem.node_speeds[node] for node in replica) for replica in replicas]
        self.mean_speed = fmean(self.speeds)
        self.arena_bytes = min(map(hardware.get_arena_limit, nodes)) - problem.worker_job_bytes
        thread_scale = fmean([hardware.scale_seconds(node, 1.0) for node in nodes])
        message_seconds = 2 * rates.MESSAGE_SECONDS * thread_scale
        racks = [hardware.rack_numbers[node] for node in nodes]
        self.rack_shares = np.bincount(racks, minlength=groups.rack_count) / len(nodes)
        self.remote_cost = self._measure_all_to_all([nodes], is_remote=True)
        self.rank_cost = self._measure_all_to_all(replicas)
        round_trip = fmean(map(hardware.get_round_trip_seconds, replicas))
        self.transfer_seconds = (self.rank_cost.seconds, message_seconds, round_trip)
        self.rates = np.array(
            [
                len(replicas),
                self.width,
                self.mean_speed,
                self.arena_bytes,
                fmean([1 / hardware.nodes[node].cores for node in nodes]),
                thread_scale,
                message_seconds,
                round_trip,
                *self.remote_cost[:2],
                *self.rank_cost[:2],
            ]
        )
        self._makespans: dict[int, float] = {}
        self._exchanges: dict[ExchangeName, ByteCost] = {}

    def join_groups(self, groups: Sequence["NodeGroup"]) -> "NodeGroup":
        """Return the group of all replicas of `groups` that have this width."""
        return self._groups[tuple(r for g in groups if g.width == self.width for r in g.replicas)]

    def get_makespan(self, task_count: int) -> float:
        """Return the time for `task_count` equal tasks, in units of one on the reference node."""
        if task_count not in self._makespans:
            self._makespans[task_count] = get_makespan(self.speeds, task_count)
        return self._makespans[task_count]

    def get_exchange_cost(self, name: ExchangeName) -> ByteCost:
        """Return the cost of exchanging parameters among the replicas over the topology `name`."""
        if name not in self._exchanges:
            peers = list(zip(*self.replicas, strict=True)) if self.replicas[1:] else self.replicas
            self._exchanges[name] = self._measure_all_to_all(peers, name)
        return self._exchanges[name]

    def _measure_all_to_all(
        self, sets: Sequence[Sequence[int]], name: ExchangeName = "direct", is_remote: bool = False
    ) -> ByteCost:
        """Return the cost within each of `sets`, or with `is_remote` that to other hosts."""
        hardware = self._groups.problem.hardware
        seconds = core_seconds = 0.0
        uplink_bytes = np.zeros(self._groups.rack_count)
        for peers in sets:
            hosts = Counter(hardware.host_numbers[node] for node in peers)
            racks = Counter(hardware.rack_numbers[node] for node in peers)
            other_count = max(1, len(peers) - 1)
            for node in peers:
                host = hardware.host_numbers[node]
                remote = 1.0 if is_remote else (len(peers) - hosts[host]) / other_count
                remote /= hosts[host] if name in ("host", "rack") else 1
                local, far = (
                    2 * hardware.get_cpu_byte_seconds(node, flag) for flag in (True, False)
                )
                cpu_seconds = (local + remote * (far - local)) / hardware.nodes[node].cores
                nic_seconds = (
                    remote * self._groups.host_sizes[host] * hardware.nic_byte_seconds[node]
                )
                seconds = max(seconds, nic_seconds, local, cpu_seconds)
                core_seconds += cpu_seconds / len(self.nodes)
            for rack, count in () if is_remote else racks.items():
                sender_count = {"rack": 1.0, "host": count * len(hosts) / len(peers)}.get(
                    name, count
                )
                uplink_bytes[rack] += sender_count * (len(peers) - count) / other_count
        uplink_seconds = uplink_bytes * hardware.uplink_byte_seconds
        return ByteCost(max(seconds, uplink_seconds.max()), core_seconds, uplink_seconds)
