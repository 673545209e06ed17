"""Chooses the downloads of a link probe, and derives rates from them. All functions are pure.

Each node here stands for its host.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from soapstone.spec.cluster import Node

PEER_COUNT = 3


class Flow(NamedTuple):
    """A download by `target` from the store of `source`."""

    source: Node
    target: Node


FlowRates = dict[Flow, float]


def group_by_rack(nodes: Iterable[Node]) -> dict[str | None, list[Node]]:
    """Return `nodes` by rack, in their order."""
    racks = defaultdict(list)
    for node in nodes:
        racks[node.rack].append(node)
    return racks


def list_rack_flows(nodes: Sequence[Node]) -> list[Flow]:
    """Return flows within each rack, as many out of each node as into it."""
    return [
        Flow(rack[(index + offset) % len(rack)], target)
        for rack in group_by_rack(nodes).values()
        for index, target in enumerate(rack)
        for offset in range(1, min(PEER_COUNT + 1, len(rack)))
    ]


def list_cross_rack_flows(nodes: Sequence[Node]) -> list[Flow]:
    """Return flows into each node from the other racks, which take turns."""
    racks = list(group_by_rack(nodes).values())
    flows = []
    for rack_index, rack in enumerate(racks if len(racks) > 1 else ()):
        others = racks[rack_index + 1 :] + racks[:rack_index]
        for index in range(PEER_COUNT * len(rack)):
            turn, other_index = divmod(index, len(others))
            sources = others[other_index]
            source = sources[(turn + other_index) % len(sources)]
            flows.append(Flow(source, rack[index // PEER_COUNT]))
    return list(dict.fromkeys(flows))


def list_two_way_flows(nodes: Sequence[Node], peers: Sequence[Node]) -> list[Flow]:
    """Return flows in both directions between each of `nodes` and some of `peers`."""
    pairs = [
        (node, peers[(PEER_COUNT * index + offset) % len(peers)])
        for index, node in enumerate(nodes)
        for offset in range(min(PEER_COUNT, len(peers)))
    ]
    return [flow for node, peer in pairs for flow in (Flow(node, peer), Flow(peer, node))]


def sum_host_rates(rates: FlowRates) -> dict[str, float]:
    """Return the rate of each host in its slower direction."""
    return _sum_slower_direction((f.source.host, f.target.host, r) for f, r in rates.items())


def sum_rack_rates(rates: FlowRates) -> dict[str, float]:
    """Return the rate of each named rack's uplink in its slower direction."""
    totals = _sum_slower_direction(
        (source.rack or "", target.rack or "", rate)
        for (source, target), rate in rates.items()
        if source.rack != target.rack
    )
    return {rack: rate for rack, rate in totals.items() if rack}


def share_links(flows: Sequence[Flow], host_rates: Mapping[str, float]) -> FlowRates:
    """Return the least rate that each of `flows` gets if only the hosts' links limit them."""
    out_counts = Counter(flow.source.host for flow in flows)
    in_counts = Counter(flow.target.host for flow in flows)
    return {
        flow: min(
            host_rates[flow.source.host] / out_counts[flow.source.host],
            host_rates[flow.target.host] / in_counts[flow.target.host],
        )
        for flow in flows
    }


def _sum_slower_direction(transfers: Iterable[tuple[str, str, float]]) -> dict[str, float]:
    totals: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for source, target, rate in transfers:
        totals[source]["sent"] += rate
        totals[target]["received"] += rate
    return {name: min(directions.values()) for name, directions in totals.items()}
