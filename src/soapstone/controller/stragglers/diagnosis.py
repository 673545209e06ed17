"""Finds the slow resources of a job's nodes by probing them, and finds when they have recovered.

Each procedure is a generator. It yields a `ProbeRound`, and continues once that has its answers.
journal/slow-resources.md explains the rules.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from math import inf
from statistics import median_high

from msgspec.structs import replace

from soapstone.controller.job.context import JobContext
from soapstone.controller.replication.placement import COPY_COUNT
from soapstone.controller.stragglers import flows
from soapstone.controller.stragglers.probes import ProbeRound
from soapstone.protocol.messages import DeviceProbed, LinksProbed
from soapstone.spec.cluster import Cluster, Node

DETECTION_SPEED = 0.25
RECOVERY_SPEED = 0.4
"""A disk, link or uplink becomes slow below the first part of its normal rate, until the second."""

PROBE_TIMEOUT_SECONDS = 2.0
MIN_SPEED = 0.001
"""A probe that has moved nothing counts as this part of the normal rate."""


class Diagnosis:
    """Runs one job's procedures, one at a time, and stores their results in the `SpeedTracker`.

    Loopback nodes share their disk and have no links, so only their cores are ever probed.
    """

    def __init__(self, context: JobContext) -> None:
        self._context = context
        self._tracker = context.membership.speeds
        self._procedure: Iterator[ProbeRound] = iter(())
        self._round: ProbeRound | None = None
        self._probe_id: int | None = None
        self._deadline = 0.0

    @property
    def is_running(self) -> bool:
        """Whether answers are awaited."""
        return self._round is not None

    def probe_all(self, cluster: Cluster) -> None:
        """Start to measure every disk, link and uplink of `cluster`. Its workers pause for that."""
        self._procedure = self._probe_all(cluster)
        self._start_next_round()

    def probe_slow(self, cluster: Cluster) -> None:
        """Start to measure the resources of `cluster` that are known to be slow."""
        self._procedure = self._probe_slow(cluster)
        self._start_next_round()

    def handle_answer(self, name: str, answer: LinksProbed | DeviceProbed) -> None:
        """Take the `answer` of node `name`, if it belongs to the running round."""
        if self._round is not None and answer.probe_id == self._probe_id:
            self._round.handle_answer(name, answer)

    def advance(self) -> None:
        """End the running round if every connected node has answered, or after a timeout."""
        if self._round is None:
            return
        is_awaited = self._context.membership.members.keys() & self._round.list_awaited_names()
        if not is_awaited or self._context.environment.get_time() >= self._deadline:
            self._start_next_round()

    def _start_next_round(self) -> None:
        context = self._context
        self._round = next(self._procedure, None)
        if self._round is not None:
            self._probe_id = next(context.copy_ids)
            timeout_seconds = PROBE_TIMEOUT_SECONDS + context.timeouts.heartbeat_seconds
            self._deadline = context.environment.get_time() + timeout_seconds
            self._round.send_requests(self._probe_id, context.environment, context.membership)

    def _probe_all(self, cluster: Cluster) -> Iterator[ProbeRound]:
        hosts = _select_hosts(cluster.nodes)
        if not hosts:
            yield from self._probe_slow(cluster)
            return
        # Downloads can saturate the cores, which would slow a disk probe beside them.
        disks = ProbeRound(disk_nodes=hosts)
        local = ProbeRound(flows.list_rack_flows(hosts), paused_nodes=cluster.nodes)
        remote = ProbeRound(flows.list_cross_rack_flows(hosts), paused_nodes=cluster.nodes)
        yield disks
        yield from (probes for probes in (local, remote) if probes.flows)
        disk_ratios = _compute_disk_ratios(disks)
        # Slow peers lower a host's rate in one round, and its own link does in both.
        remote_rates = flows.sum_host_rates(remote.flow_rates)
        rates = {
            host: max(rate, remote_rates.get(host, 0.0))
            for host, rate in flows.sum_host_rates(local.flow_rates).items()
        }
        # A nominal rate among measured ones is no basis for a comparison.
        measured = [node for node in hosts if node.round_trip_ms is not None]
        link_ratios = _compute_link_ratios(measured or hosts, rates)
        for resource, ratios in (("disk", disk_ratios), ("link", link_ratios)):
            if common_ratio := median_high(ratios.values() or [0.0]):
                self._tracker.probe_ratios[resource] = min(1.0, common_ratio)
                self._record_speeds(cluster, resource, ratios, DETECTION_SPEED)
        self._record_uplinks(cluster, remote, self._get_link_rates(hosts) | rates, DETECTION_SPEED)
        uplink_rates = flows.sum_rack_rates(remote.flow_rates)
        self._raise_profiles(cluster, disk_ratios, link_ratios, uplink_rates)
        yield from self._probe_slow(cluster, cluster.nodes)  # One low rate can be noise.

    def _probe_slow(
        self, cluster: Cluster, paused_nodes: Sequence[Node] = ()
    ) -> Iterator[ProbeRound]:
        """Beside running workers, each rate is a lower bound."""
        hosts = _select_hosts(cluster.nodes)
        get_speed = self._tracker.get_probed_speed
        peers = [node for node in hosts if get_speed(node.name).link == 1]
        slow_links = [node for node in hosts if get_speed(node.name).link < 1]
        racks = flows.group_by_rack(peers)
        downloads = []
        for node in slow_links:
            others = racks.get(node.rack) or [other for other in hosts if other is not node]
            downloads += flows.list_two_way_flows([node], others)
        for rack, nodes in racks.items():
            if any(get_speed(node.name).uplink_gbit_s for node in nodes):
                downloads += flows.list_two_way_flows(nodes, [n for n in peers if n.rack != rack])
        # Slow cores delay every other probe, so they are measured too while the workers pause.
        suspects = [
            n for n in paused_nodes if min(get_speed(n.name).link, get_speed(n.name).disk) < 1
        ]
        probes = ProbeRound(
            list(dict.fromkeys(downloads)),
            list(dict.fromkeys(self._list_idle_stragglers(cluster) + suspects)),
            [node for node in hosts if get_speed(node.name).disk < 1],
            paused_nodes,
        )
        if not (probes.flows or probes.cpu_nodes or probes.disk_nodes):
            return
        yield probes
        self._record_cpus(probes)
        self._record_speeds(cluster, "disk", _compute_disk_ratios(probes), 0.0)
        link_ratios = _compute_link_ratios(slow_links, flows.sum_host_rates(probes.flow_rates))
        self._record_speeds(cluster, "link", link_ratios, 0.0)
        self._record_uplinks(cluster, probes, self._get_link_rates(hosts), 0.0)

    def _list_idle_stragglers(self, cluster: Cluster) -> list[Node]:
        """Return the nodes whose slow cores no running task would show to have recovered."""
        members = self._context.membership.members
        return [
            node
            for node in cluster.nodes
            if node.name in members and self._tracker.is_straggler(node.name)
            if members[node.name].heartbeat.worker is None or self._tracker.is_idle(node.name)
        ]

    def _get_link_rates(self, hosts: Sequence[Node]) -> dict[str, float]:
        ratio = self._tracker.probe_ratios["link"]
        get_speed = self._tracker.get_probed_speed
        return {n.host: ratio * n.network_gbit_s * get_speed(n.name).link for n in hosts}

    def _record_cpus(self, probes: ProbeRound) -> None:
        """Cores that have not answered in time are slow."""
        now = self._context.environment.get_time()
        for node in probes.cpu_nodes:
            rate = probes.cpu_rates.get(node.name, DETECTION_SPEED * node.gflops_per_core)
            self._tracker.set_cpu_speed(node.name, rate / node.gflops_per_core, now)

    def _record_speeds(
        self, cluster: Cluster, resource: str, ratios: Mapping[str, float], detection_speed: float
    ) -> None:
        """Store each host's rate of `resource` over its profile's, if it is or was slow."""
        for node in self._list_connected(cluster):
            if node.host in ratios:
                speed = ratios[node.host] / self._tracker.probe_ratios[resource]
                if resource == "disk":
                    speed = max(speed, _compare_disk_with_link(node, ratios[node.host]))
                was_slow = getattr(self._tracker.get_probed_speed(node.name), resource) < 1
                is_slow = speed < (RECOVERY_SPEED if was_slow else detection_speed)
                changes = {resource: max(MIN_SPEED, speed) if is_slow else 1.0}
                self._tracker.update_probed_speed(node.name, **changes)

    def _record_uplinks(
        self,
        cluster: Cluster,
        probes: ProbeRound,
        link_rates: Mapping[str, float],
        detection_speed: float,
    ) -> None:
        """An uplink normally carries what the hosts' `link_rates` allow, up to its own limit."""
        rates = flows.sum_rack_rates(probes.flow_rates)
        allowed = flows.sum_rack_rates(flows.share_links(list(probes.flow_rates), link_rates))
        for node in self._list_connected(cluster):
            if node.rack in rates:
                normal = min(allowed[node.rack], cluster.rack_uplink_gbit_s or inf)
                was_slow = self._tracker.get_probed_speed(node.name).uplink_gbit_s is not None
                is_slow = rates[node.rack] < normal * (
                    RECOVERY_SPEED if was_slow else detection_speed
                )
                rate = max(MIN_SPEED * normal, rates[node.rack]) if is_slow else None
                self._tracker.update_probed_speed(node.name, uplink_gbit_s=rate)

    def _raise_profiles(
        self,
        cluster: Cluster,
        disk_ratios: Mapping[str, float],
        link_ratios: Mapping[str, float],
        uplink_rates: Mapping[str, float],
    ) -> None:
        """Replace each figure that was measured at join while its resource was slow."""
        membership = self._context.membership
        for name in (node.name for node in self._list_connected(cluster)):
            membership.members[name].probed_at = self._context.environment.get_time()
            node = membership.known[name]
            uplink_gbit_s = uplink_rates.get(node.rack or "", 0.0)
            ratios = {
                "disk_write_mb_s": disk_ratios.get(node.host, 1.0),
                "network_gbit_s": link_ratios.get(node.host, 1.0),
                "rack_uplink_gbit_s": uplink_gbit_s / (node.rack_uplink_gbit_s or inf),
            }
            figures = {k: r * getattr(node, k) for k, r in ratios.items() if r > 1 / RECOVERY_SPEED}
            if figures:
                membership.set_profile(replace(node, **figures))

    def _list_connected(self, cluster: Cluster) -> list[Node]:
        return [node for node in cluster.nodes if node.name in self._context.membership.members]


def _compute_disk_ratios(probes: ProbeRound) -> dict[str, float]:
    """The disk of a connected node that has not answered is still writing."""
    return {
        node.host: probes.disk_rates.get(node.name, 0.0) / node.disk_write_mb_s
        for node in probes.disk_nodes
    }


def _compare_disk_with_link(node: Node, disk_ratio: float) -> float:
    """Return `DETECTION_SPEED` for a disk that writes at twice the rate of its node's link."""
    link_mb_s = node.network_gbit_s * 1e3 / 8
    return DETECTION_SPEED * disk_ratio * node.disk_write_mb_s / (COPY_COUNT * link_mb_s)


def _compute_link_ratios(hosts: Iterable[Node], rates: Mapping[str, float]) -> dict[str, float]:
    return {n.host: rates[n.host] / n.network_gbit_s for n in hosts if n.host in rates}


def _select_hosts(nodes: Iterable[Node]) -> list[Node]:
    """Return one node of each host, because they share its link and disk."""
    return list({node.host: node for node in nodes if not node.loopback}.values())
