from types import SimpleNamespace

import pytest

from soapstone.controller.stragglers.holders import select_fast_holders
from soapstone.protocol.speed import Speed
from tests.support.planning import describe_cluster

CONGESTED = Speed(uplink_gbit_s=0.1)
SLOW_DISK = Speed(disk=0.01)


@pytest.mark.parametrize(
    ("node_count", "speeds", "expected_indices"),
    [
        (2, {1: SLOW_DISK}, [0]),
        (4, {3: SLOW_DISK}, [0, 1, 2]),
        (4, {2: SLOW_DISK, 3: SLOW_DISK}, [0, 1, 2, 3]),
        (4, {1: SLOW_DISK, 2: CONGESTED, 3: CONGESTED}, [0, 2, 3]),
        (4, dict.fromkeys(range(4), CONGESTED), [0, 1, 2, 3]),
        (6, {2: CONGESTED, 3: CONGESTED}, [0, 1, 4, 5]),
    ],
)
def test_slow_holders_are_used_only_for_a_second_rack(node_count, speeds, expected_indices):
    nodes = describe_cluster(node_count, nodes_per_rack=2).nodes
    candidates = [SimpleNamespace(node=node) for node in nodes]
    holders = select_fast_holders(candidates, {nodes[i].name: speed for i, speed in speeds.items()})
    assert list(map(candidates.index, holders)) == expected_indices
