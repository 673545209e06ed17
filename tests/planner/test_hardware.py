"""The usage of resources by transfers and collectives."""

import pytest

from soapstone.planner.cost.hardware import Hardware, create_usage
from tests.support.planning import describe_cluster


def build_hardware():
    hosts = [f"host{index // 2}" for index in range(8)]
    return Hardware(describe_cluster(8, nodes_per_rack=4, uplink_gbit_s=4.0, host=hosts))


@pytest.mark.parametrize(
    ("target", "expected"),
    [
        (1, {}),
        (2, {"NIC out": 0.8, "NIC in": 0.8}),
        (4, {"NIC out": 0.8, "NIC in": 0.8, "uplink out": 2.0, "uplink in": 2.0}),
    ],
)
def test_a_transfer_uses_only_the_links_that_it_crosses(target, expected):
    hardware = build_hardware()
    usage = create_usage()
    hardware.add_transfer(usage, 0, target, 1e9, 0)
    seconds = {hardware.resources[index].kind: value for index, value in usage.items()}
    assert seconds == pytest.approx({"cores": 0.35, "I/O thread": 0.35} | expected)


@pytest.mark.parametrize("is_outbound", [False, True])
def test_a_collective_equals_its_transfers(is_outbound):
    hardware = build_hardware()
    collective = create_usage()
    pairwise = create_usage()
    nodes = [0, 1, 2, 5]
    transfers = {0: (1e6, 1), 3: (5e6, 2), 5: (2e6, 7), 7: (3e6, 1)}
    hardware.add_collective(collective, nodes, transfers, is_outbound)
    for node in nodes:
        for peer, sizes in transfers.items():
            hardware.add_transfer(pairwise, *(node, peer)[:: 1 if is_outbound else -1], *sizes)
    assert dict(collective) == pytest.approx(dict(pairwise))
