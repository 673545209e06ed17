from collections import Counter

import pytest
from msgspec.structs import replace

from soapstone.controller.nodes.membership import Membership
from soapstone.controller.nodes.speeds import MIN_RETRY_SECONDS
from soapstone.controller.stragglers.links import (
    MEASUREMENT_SECONDS,
    PEER_COUNT,
    REMEASUREMENT_INTERVAL_SECONDS,
    request_link_measurements,
)
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol.messages import Heartbeat, Join, LinksMeasured
from soapstone.protocol.versions import VERSIONS
from soapstone.spec.cluster import Cluster
from tests.support.engines import build_cluster

LINKS = LinksMeasured(network_gbit_s=0.8, network_cpu_seconds_per_gb=4.0, round_trip_ms=2.0)


class RecordingEnvironment:
    def __init__(self):
        self.now = 1.0
        self.requests = []

    def get_time(self):
        return self.now

    get_unix_time = get_time

    def send(self, names, message):
        self.requests += [(name, message) for name in names]


def join_nodes(nodes):
    environment = RecordingEnvironment()
    membership = Membership(environment, Timeouts(), expected_node_count=len(nodes))
    for node in nodes:
        fields = {"disk_id": node.name, "store_address": (node.name, 1)}
        membership.add_member(
            Join(versions=VERSIONS, node=node, needs_link_measurement=True, **fields)
        )
    for _ in range(2):
        request_link_measurements(environment, membership)
    return environment, membership


def test_each_node_measures_once_against_its_own_rack():
    nodes = {node.name: node for node in build_cluster(9).nodes}
    environment, _ = join_nodes(list(nodes.values()))
    assert [name for name, _ in environment.requests] == list(nodes)
    pairs = [
        (name, peer) for name, request in environment.requests for peer, _ in request.addresses
    ]
    assert all(name != peer and nodes[name].rack == nodes[peer].rack for name, peer in pairs)
    assert Counter(peer for _, peer in pairs) == dict.fromkeys(nodes, min(2, PEER_COUNT))


def test_planning_waits_for_the_results_and_uses_them():
    _, membership = join_nodes(build_cluster(2).nodes)
    for name in ("n0", "n1"):
        assert not membership.is_settled()
        membership.record_links(name, LINKS)
    assert membership.is_settled()
    cluster = Cluster(()).select_nodes(membership.list_usable())
    assert (cluster.round_trip_ms, cluster.nodes[0].network_gbit_s) == (2.0, 0.8)


def test_planning_does_not_wait_forever():
    environment, membership = join_nodes(build_cluster(2).nodes)
    environment.now += 2 * MEASUREMENT_SECONDS + Timeouts().silence_seconds
    assert membership.is_settled()


def test_each_node_also_measures_against_other_racks_with_even_flows():
    nodes = {node.name: node for node in build_cluster(9).nodes}
    environment, _ = join_nodes(list(nodes.values()))
    pairs = [(name, p) for name, r in environment.requests for p, _ in r.cross_rack_addresses]
    assert all(nodes[name].rack != nodes[peer].rack for name, peer in pairs)
    assert Counter(peer for _, peer in pairs) == dict.fromkeys(nodes, PEER_COUNT)
    assert {request.rack_host_count for _, request in environment.requests} == {3}


def test_an_uplink_limit_needs_half_of_the_nodes_and_yields_to_a_given_one():
    def select_nodes(limits, given=None):
        nodes = [
            replace(node, cross_rack_round_trip_ms=9.0, rack_uplink_gbit_s=limit)
            for node, limit in zip(build_cluster(4).nodes, limits, strict=True)
        ]
        return Cluster((), given).select_nodes(nodes)

    assert select_nodes([2.0, 3.0, 7.0, None]).rack_uplink_gbit_s == 3.0
    assert select_nodes([2.0, None, None, None]).rack_uplink_gbit_s is None
    assert select_nodes([2.0] * 4, given=5.0).rack_uplink_gbit_s == 5.0
    assert select_nodes([None] * 4).cross_rack_round_trip_ms == 9.0


def test_like_nodes_share_their_median_figures_and_an_outlier_keeps_its_own():
    environment, membership = join_nodes(build_cluster(5).nodes)
    for name, rate in zip(list(membership.members), [0.6, 0.8, 0.9, 1.4, 0.1], strict=True):
        membership.record_links(name, replace(LINKS, network_gbit_s=rate))
    request_link_measurements(environment, membership)
    assert [node.network_gbit_s for node in membership.list_usable()] == [0.8] * 4 + [0.1]


@pytest.mark.parametrize(
    ("deviation", "expected"), [(0.0, [40, 92, 100, 130, 200]), (0.1, [40, 100, 100, 100, 148])]
)
def test_differences_in_speed_count_only_beyond_the_probes_noise(deviation, expected):
    environment, membership = join_nodes(
        [
            replace(node, cores=1, gflops_per_core=gflops, speed_deviation=deviation)
            for node, gflops in zip(build_cluster(5).nodes, [40, 92, 100, 130, 200], strict=True)
        ]
    )
    for name in list(membership.members):
        membership.record_links(name, LINKS)
    request_link_measurements(environment, membership)
    assert [round(node.gflops_per_core) for node in membership.list_usable()] == expected


def test_a_disturbed_probe_gets_a_bounded_deviation_and_noisy_costs_per_byte_shrink():
    nodes = [replace(node, cores=1, speed_deviation=0.25) for node in build_cluster(5).nodes]
    environment, membership = join_nodes(nodes)
    for node, seconds in zip(nodes, [0.5, 4.0, 5.0, 7.0, 20.0], strict=True):
        membership.record_links(node.name, replace(LINKS, network_cpu_seconds_per_gb=seconds))
    request_link_measurements(environment, membership)
    assert {node.speed_deviation for node in membership.list_usable()} == {0.12}
    costs = [node.network_cpu_seconds_per_gb for node in membership.list_usable()]
    assert costs == pytest.approx([0.5, 4.277, 5.0, 6.328, 20.0], abs=1e-3)


def test_like_nodes_share_their_speedup_and_a_node_without_bfloat16_keeps_its_own():
    speedups = [1.0, 1.7, 1.9, 2.0, 2.3]
    pairs = zip(build_cluster(5).nodes, speedups, strict=True)
    environment, membership = join_nodes([replace(n, bfloat16_speedup=s) for n, s in pairs])
    for name in list(membership.members):
        membership.record_links(name, LINKS)
    request_link_measurements(environment, membership)
    assert [node.bfloat16_speedup for node in membership.list_usable()] == [1.0] + [1.9] * 4


def test_a_rate_from_a_past_congestion_is_measured_again():
    environment, membership = join_nodes(build_cluster(3).nodes)
    for name, rate in (("n0", 0.01), ("n1", 0.8), ("n2", 0.8)):
        membership.record_links(name, replace(LINKS, network_gbit_s=rate))
    request_times = []
    for environment.now in range(1, 1000, 10):
        environment.requests.clear()
        request_link_measurements(environment, membership)
        for name, _ in environment.requests:
            request_times.append((name, environment.now))
            assert membership.known[name].network_gbit_s == 0.01
            rate = 0.005 if len(request_times) == 1 else 0.8
            membership.record_links(name, replace(LINKS, network_gbit_s=rate))
    assert request_times == [("n0", 121), ("n0", 361)]
    assert (membership.known["n0"].network_gbit_s, membership.link_version) == (0.8, 1)


def build_links(gbit_s, uplink_gbit_s, min_uplink_gbit_s=None):
    return replace(
        LINKS,
        network_gbit_s=gbit_s,
        cross_rack_round_trip_ms=9.0,
        rack_uplink_gbit_s=uplink_gbit_s,
        min_uplink_gbit_s=min_uplink_gbit_s or uplink_gbit_s or 3 * gbit_s,
    )


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        (build_links(0.01, None), build_links(1.0, None), (1.0, None)),
        (build_links(0.01, None), build_links(1.0, 0.5), (1.0, 0.5)),
        (build_links(1.0, 0.01), build_links(1.0, 0.5), (1.0, 0.5)),
        (build_links(1.0, 0.01), build_links(1.0, None), (1.0, None)),
        # A job's traffic lowers the rates, or hides the uplink in the interface's counters.
        (build_links(1.0, 0.5), build_links(0.2, 0.1), (1.0, 0.5)),
        (build_links(1.0, 0.5), build_links(1.0, None, 0.4), (1.0, 0.5)),
    ],
)
def test_rates_expire_if_every_node_joined_during_a_congestion(first, second, expected):
    environment, membership = join_nodes(build_cluster(9).nodes)
    first_requests = [(n, replace(r, is_repeated=True)) for n, r in environment.requests]
    for name in membership.members:
        membership.record_links(name, first)
    environment.requests.clear()
    environment.now += REMEASUREMENT_INTERVAL_SECONDS
    for _ in range(2):
        request_link_measurements(environment, membership)
    assert environment.requests == first_requests
    assert membership.is_settled()
    for name in membership.members:
        membership.record_links(name, second)
    cluster = Cluster(()).select_nodes(membership.list_usable())
    assert (cluster.nodes[0].network_gbit_s, cluster.rack_uplink_gbit_s) == expected
    has_changed = expected != (first.network_gbit_s, first.rack_uplink_gbit_s)
    assert bool(membership.link_version) == has_changed


def test_an_agent_keeps_its_figures_for_the_next_controller_after_a_lower_measurement():
    node = build_links(1.0, 0.5).update_node(build_cluster(1).nodes[0])
    assert replace(LINKS, network_gbit_s=0.1).update_node(node) == node


@pytest.mark.parametrize(("gflops", "expected"), [(0.0, 40.0), (45.0, 40.0), (90.0, 90.0)])
def test_an_idle_node_that_was_slow_at_its_join_measures_its_cores_again(gflops, expected):
    nodes = [replace(node, gflops_per_core=100.0) for node in build_cluster(6).nodes]
    nodes[0] = replace(nodes[0], gflops_per_core=40.0)
    environment, membership = join_nodes(nodes)
    for name in membership.members:
        membership.record_links(name, LINKS)
    environment.requests.clear()
    environment.now += MIN_RETRY_SECONDS
    request_link_measurements(environment, membership)
    ((name, request),) = environment.requests
    assert (name, request.max_gflops_per_core) == ("n0", 100.0)
    membership.record_links(name, replace(LINKS, gflops_per_core=gflops))
    assert membership.members[name].node.gflops_per_core == pytest.approx(expected)
    assert bool(membership.link_version) == (expected > 40.0)


def test_figures_that_all_nodes_measured_under_load_are_replaced_once_they_are_idle():
    environment, membership = join_nodes(build_cluster(3).nodes)
    disk_mb_s = 3 * membership.known["n0"].disk_write_mb_s
    for name, member in membership.members.items():
        membership.record_links(name, replace(LINKS, network_cpu_seconds_per_gb=12, is_loaded=True))
        member.heartbeat = Heartbeat(worker=True)
    request_times = []
    for environment.now in range(1, 1000, 10):
        environment.requests.clear()
        for member in membership.members.values() if environment.now > 500 else ():
            member.heartbeat = Heartbeat()
        request_link_measurements(environment, membership)
        for name, _ in environment.requests:
            request_times.append(environment.now)
            membership.record_links(name, replace(LINKS, disk_write_mb_s=disk_mb_s))
    assert request_times == [501] * 3
    figures = {(n.network_cpu_seconds_per_gb, n.disk_write_mb_s) for n in membership.list_usable()}
    assert figures == {(4.0, disk_mb_s)}
