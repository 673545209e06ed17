from collections import Counter

from soapstone.protocol.links import MEASUREMENT_SECONDS, PEER_COUNT, request_link_measurements
from soapstone.protocol.membership import Membership
from soapstone.protocol.messages import Join, LinksMeasured
from soapstone.protocol.timeouts import Timeouts
from soapstone.protocol.versions import VERSIONS
from soapstone.spec.cluster import Cluster
from tests.support.engines import build_cluster

LINKS = LinksMeasured(network_gbit_s=0.8, network_cpu_seconds_per_gb=4.0, round_trip_ms=2.0)


class RecordingEnvironment:
    def __init__(self):
        self.now, self.requests = 1.0, []

    def get_time(self):
        return self.now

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
    environment.now += MEASUREMENT_SECONDS + Timeouts().silence_seconds
    assert membership.is_settled()
