"""Has new nodes measure their links, all at the same time, and later repeats that."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from itertools import cycle, islice
from statistics import median, median_high

from msgspec.structs import replace

from soapstone.controller.environment import Environment
from soapstone.controller.nodes.calibration import (
    MAX_JOIN_DEVIATION,
    shrink_join_cost,
    shrink_join_speed,
)
from soapstone.controller.nodes.membership import Member, Membership
from soapstone.controller.nodes.speeds import MAX_RETRY_DOUBLINGS, MIN_RETRY_SECONDS
from soapstone.protocol.messages import MIN_SPEED_CORRECTION_FACTOR, MeasureLinks
from soapstone.spec.cluster import Node

PEER_COUNT = 3
MEASUREMENT_SECONDS = 2.0
MAX_NOISE_FACTOR = 2.5
REMEASUREMENT_INTERVAL_SECONDS = 1200.0

_NOISE_FACTORS = {
    "network_gbit_s": MAX_NOISE_FACTOR,
    "network_cpu_seconds_per_gb": MAX_NOISE_FACTOR,
    "bfloat16_speedup": 1.3,
    "int8_speedup": 1.3,
}
"""A figure that differs from the median by a larger factor is that of other hardware."""


def request_link_measurements(environment: Environment, membership: Membership) -> None:
    """Send `MeasureLinks` to each member that asked for it and has a peer on another host."""
    members = list(membership.members.values())
    _pool_measurements(membership)
    _repeat_measurements(environment, members)
    _repeat_all_measurements(environment, membership)
    waiting = [member for member in members if member.needs_link_measurement]
    if not waiting or not membership.has_started() or not membership.have_joins_settled():
        return
    for member, request in _build_requests(waiting, members):
        environment.send([member.node.name], request)
        seconds = MEASUREMENT_SECONDS * (1 + bool(request.cross_rack_addresses))
        membership.await_links(member.node.name, seconds)


def _build_requests(
    waiting: list[Member], members: list[Member]
) -> Iterator[tuple[Member, MeasureLinks]]:
    """Yield the requests with which those of `members` that are `waiting` measure together."""
    node_counts = Counter(member.node.rack for member in waiting)
    hosts = {(member.node.rack, member.node.host) for member in waiting}
    host_counts = Counter(rack for rack, _ in hosts)
    cross_rack_peers = _choose_cross_rack_peers(waiting)
    for position, member in enumerate(waiting):
        # Cyclic offsets give each node as many flows out as in. Other new nodes are idle.
        candidates = waiting[position + 1 :] + waiting[:position]
        if peers := _choose_peers(member, candidates) or _choose_peers(member, members):
            remote = cross_rack_peers[position]
            request = MeasureLinks(
                addresses=tuple(peer.join.store_address for peer in peers),
                seconds=MEASUREMENT_SECONDS,
                cross_rack_addresses=tuple(peer.join.store_address for peer in remote),
                rack_host_count=host_counts[member.node.rack],
                rack_node_count=node_counts[member.node.rack],
            )
            yield member, request


def _repeat_all_measurements(environment: Environment, membership: Membership) -> None:
    """Measure busy members too, and all together: an uplink's rate shows in no other way."""
    now = environment.get_time()
    if now < membership.links_remeasured_at + REMEASUREMENT_INTERVAL_SECONDS:
        return
    if not membership.is_settled():  # It would disturb a first measurement.
        return
    membership.links_remeasured_at = now
    members = list(membership.members.values())
    measured = [member for member in members if member.node.round_trip_ms is not None]
    for member, request in _build_requests(measured, members):
        environment.send([member.node.name], replace(request, is_repeated=True))


def _repeat_measurements(environment: Environment, members: list[Member]) -> None:
    """Measure idle members again if their rates are unusually low, or were taken under load.

    A node that plans leave out for its speed at join has no steps that could correct it.
    """
    now = environment.get_time()
    measured = [member for member in members if member.node.round_trip_ms is not None]
    min_gbit_s = median_high([m.node.network_gbit_s for m in measured] or [0]) / MAX_NOISE_FACTOR
    typical_gflops = {
        cores: median_high(member.node.gflops_per_core for member in group)
        for cores, group in _group_by_cores(measured).items()
    }
    for member in measured:
        node = member.node
        is_slow = MIN_SPEED_CORRECTION_FACTOR * node.gflops_per_core < typical_gflops[node.cores]
        is_unusual = is_slow or member.has_loaded_links or node.network_gbit_s <= min_gbit_s
        if not is_unusual or member.heartbeat.worker is not None:
            continue
        seconds = MIN_RETRY_SECONDS * 2 ** min(member.remeasurement_count, MAX_RETRY_DOUBLINGS)
        if now < (member.remeasured_at or member.joined_at) + seconds:
            continue
        member.remeasured_at = now
        member.remeasurement_count += 1
        candidates = [peer for peer in measured if peer.node.network_gbit_s > min_gbit_s]
        offset = measured.index(member) % len(candidates)
        if peers := _choose_peers(member, candidates[offset:] + candidates[:offset]):
            addresses = tuple(peer.join.store_address for peer in peers)
            request = MeasureLinks(
                addresses=addresses,
                seconds=MEASUREMENT_SECONDS,
                is_repeated=True,
                max_gflops_per_core=typical_gflops[node.cores] * is_slow,
            )
            environment.send([member.node.name], request)


def _pool_measurements(membership: Membership) -> None:
    """Give like nodes their median figures, unless a node's differ by more than noise does.

    A link rate depends on the node's few peers as much as on the node, and a speedup on a few short
    windows. Its speed and its CPU time per byte are partly the node's own.
    """
    measured = [m for m in membership.members.values() if m.node.round_trip_ms is not None]
    if all(member.has_pooled_links for member in measured) or not membership.is_settled():
        return
    keys = (*_NOISE_FACTORS, "gflops_per_core", "speed_deviation")
    for group in _group_by_cores(measured).values():
        medians = {key: median(getattr(member.node, key) for member in group) for key in keys}
        for member in (member for member in group if not member.has_pooled_links):
            membership.set_profile(_pool_figures(member.node, medians))
            member.has_pooled_links = True


def _pool_figures(node: Node, medians: Mapping[str, float]) -> Node:
    figures = {
        key: medians[key]
        for key, factor in _NOISE_FACTORS.items()
        if medians[key] / factor < getattr(node, key) < medians[key] * factor
    }
    if (key := "network_cpu_seconds_per_gb") in figures:
        figures[key] = shrink_join_cost(node.network_cpu_seconds_per_gb, medians[key])
    deviation = medians["speed_deviation"]
    if (gflops := medians["gflops_per_core"]) and node.gflops_per_core:
        figures["gflops_per_core"] = shrink_join_speed(node.gflops_per_core, gflops, deviation)
    return replace(node, speed_deviation=min(deviation, MAX_JOIN_DEVIATION), **figures)


def _group_by_cores(members: list[Member]) -> dict[int, list[Member]]:
    groups: dict[int, list[Member]] = defaultdict(list)
    for member in members:
        groups[member.node.cores].append(member)
    return groups


def _choose_cross_rack_peers(members: list[Member]) -> list[list[Member]]:
    """Return each member's peers in other racks, which are taken in turn to even out the flows."""
    ordered = sorted(members, key=lambda member: member.node.rack or "")
    sources: dict[str | None, Iterator[Member]] = {}
    for rack in {member.node.rack for member in members}:
        start = next(index for index, member in enumerate(ordered) if member.node.rack == rack)
        others = [peer for peer in ordered[start:] + ordered[:start] if peer.node.rack != rack]
        sources[rack] = cycle(others)
    return [list(islice(sources[member.node.rack], PEER_COUNT)) for member in members]


def _choose_peers(member: Member, candidates: list[Member]) -> list[Member]:
    """Prefer the member's own rack, so that an uplink is not mistaken for its interface."""
    remote = [peer for peer in candidates if peer.node.host != member.node.host]
    peers = [peer for peer in remote if peer.node.rack == member.node.rack] or remote
    return peers[:: max(1, len(peers) // PEER_COUNT)][:PEER_COUNT]
