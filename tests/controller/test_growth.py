"""Which free nodes a running job takes."""

from soapstone.controller.job.growth import GrowthSelector
from soapstone.spec.cluster import Cluster
from tests.support.simulation.world import build_node

COST_NODE_SECONDS = 20.0


def select_new_nodes(offers, now):
    """Return the names that a job on node a adds, given the offered names by time."""
    selector = GrowthSelector()
    for time, names in offers.items():
        selector.record_offer(Cluster(tuple(map(build_node, names))), time)
    cluster = selector.select_nodes({"a"}, COST_NODE_SECONDS, now)
    return "".join(node.name for node in cluster.nodes).removeprefix("a")


def test_a_node_that_returns_after_one_loss_is_taken_at_once():
    assert select_new_nodes({0: "ab", 5: "a", 6: "ab"}, now=6) == "b"
    assert select_new_nodes({0: "abc", 5: "ab", 6: "a", 7: "ab"}, now=7) == "b"


def test_between_frequent_withdrawals_only_nodes_that_stay_free_are_taken():
    offers = {0: "abcd", 5: "abc", 10: "ab", 14: "abc"}
    assert select_new_nodes(offers, now=14) == ""
    assert select_new_nodes(offers | {18: "ab", 19: "abc"}, now=21) == "b"
    assert select_new_nodes(offers, now=21) == "bc"


def test_many_nodes_repay_a_restart_sooner():
    offers = {0: "abc", 5: "ab", 10: "a"}
    assert select_new_nodes(offers | {11: "abcd"}, now=11) == ""
    assert select_new_nodes(offers | {11: "abcde"}, now=11) == "bcde"
