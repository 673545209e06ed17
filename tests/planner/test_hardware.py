"""The usage of resources by transfers and collectives."""

import numpy as np
import pytest

from soapstone.planner.cost.hardware import Hardware, Resource
from soapstone.planner.cost.traffic import spread_among_ranks, spread_between, spread_from_owners
from tests.support.planning import describe_cluster

HOSTS = [f"host{index // 2}" for index in range(8)]
HARDWARE = Hardware(describe_cluster(8, nodes_per_rack=4, uplink_gbit_s=4.0, host=HOSTS))


def spread_transfer(source, target):
    return np.array(spread_between(HARDWARE, np.eye(8)[[source]], np.eye(8)[[target]]))


@pytest.mark.parametrize(
    ("target", "nic_seconds", "uplink_seconds"), [(1, 0, 0), (2, 0.8, 0), (4, 0.8, 2)]
)
def test_a_transfer_uses_only_the_links_that_it_crosses(target, nic_seconds, uplink_seconds):
    usage = HARDWARE.measure_usage(spread_transfer(0, target), np.array(1e9), np.array(0))
    expected = [0.7, 0.7, nic_seconds, nic_seconds, uplink_seconds, uplink_seconds, 0]
    assert [usage[resource].sum() for resource in Resource] == pytest.approx(expected)


def test_an_exchange_equals_its_transfers():
    needed = np.array([[1.0, 1, 1, 0, 0, 1, 0, 0]])
    owned = np.array([[0.1, 0, 0, 0.4, 0, 0.2, 0, 0.3]])
    traffic = spread_from_owners(HARDWARE, needed, owned, np.zeros(1, np.int64))
    pairs = np.ndindex(8, 8)
    expected = sum(owned[0, i] * needed[0, j] * spread_transfer(i, j) for i, j in pairs)
    assert np.array(traffic) == pytest.approx(expected, abs=1e-9)


def test_an_all_to_all_equals_its_transfers():
    replicas = ((0, 1, 2), (3, 4, 5))
    expected = sum(spread_transfer(i, j) / 2 for nodes in replicas for i in nodes for j in nodes)
    assert np.array(spread_among_ranks(HARDWARE, [replicas])) == pytest.approx(expected)
