"""Which node the delays of one step name."""

import pytest

from soapstone.controller.stragglers.delays import DelayMeter, Part
from soapstone.protocol.messages import StepStored, StepWork
from soapstone.protocol.speed import Speed
from tests.support.planning import describe_cluster

NODES = {node.name: node for node in describe_cluster(6).nodes}
PAIRS = (1, 0, 3, 2, 5, 4)
RING = (1, 2, 3, 4, 5, 0)


def build_report(**fields):
    fields = {"work": StepWork(1.0, 100.0), "holders": ()} | fields
    return StepStored(job_id="job", generation=1, metrics=None, partial_digest="", **fields)


@pytest.mark.parametrize(
    ("work", "cpu", "expected_factors"),
    [
        (StepWork(2.0, 20.0, preempted_seconds=1.8, background_seconds=0.6), 0.7, [10]),
        (StepWork(2.0, 50.0, preempted_seconds=1.5, background_seconds=1.5), 1.0, []),
        (StepWork(2.0, 20.0), 0.1, [10]),
        (StepWork(0.5, 5.0), 0.1, []),
        (StepWork(1.0, 100.0), 0.1, []),
        (StepWork(idle_cpu_share=0.1), 0.5, [10]),
        (StepWork(), 0.1, [10]),
        (StepWork(idle_cpu_share=0.1), 1.0, []),
    ],
    ids=[
        "preempted",
        "traffic",
        "slow cores",
        "small tasks",
        "recovered",
        "no share",
        "no probe yet",
        "never had a share",
    ],
)
def test_the_delay_of_a_cpu(work, cpu, expected_factors):
    reports = dict.fromkeys(NODES, build_report()) | {"node2": build_report(work=work)}
    delays = DelayMeter().measure_step(reports, 2.0, NODES, {"node2": Speed(cpu)})
    assert [delay.factor for delay in delays] == pytest.approx(expected_factors)
    assert {(delay.name, delay.part) for delay in delays} <= {("node2", Part.CPU)}


@pytest.mark.parametrize(
    ("partner_indices", "slow_owners", "expected"),
    [
        (RING, {1, 2}, {"node2": True}),
        (RING, {2}, {"node2": False, "node3": False}),
        (PAIRS, {2, 3}, {"node2": False, "node3": False}),
        ((1, 0, 0, 0, 5, 4), {1, 2, 3}, {"node0": True}),
        ((1, 0, 0, 0, 5, 4), {2}, {"node2": True}),
        (RING, {0, 1, 3, 4}, {}),
    ],
    ids=["both directions", "one direction", "pair", "shared holder", "one owner", "most"],
)
def test_slow_copies_name_the_ends_that_can_explain_them(partner_indices, slow_owners, expected):
    names = list(NODES)
    reports = {
        name: build_report(
            stored_bytes=10**8,
            store_seconds={name: 0.1, names[partner_index]: 9.0 if index in slow_owners else 0.2},
        )
        for index, (name, partner_index) in enumerate(zip(names, partner_indices, strict=True))
    }
    delays = DelayMeter().measure_step(reports, 9.0, NODES, {})
    assert {delay.name: delay.is_certain for delay in delays} == expected
