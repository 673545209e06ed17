from itertools import pairwise
from random import Random

import pytest

from soapstone.controller.stragglers.adaptation import compute_min_gain
from soapstone.protocol.api import Planning
from tests.support.adaptation import ClosedLoop

SEEDS = range(5)


def draw_speeds(loop, random, jitter, **lasting):
    return {n: lasting.get(n, 1.0) * random.lognormvariate(0, jitter) for n in loop.names}


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("jitter", [0.02, 0.1])
def test_jitter_causes_no_restart(seed, jitter):
    loop = ClosedLoop(16, 16 * 16)
    random = Random(seed)
    steps = [draw_speeds(loop, random, jitter) for _ in range(300)]
    for speeds in steps:
        loop.run_step(speeds)
    assert not loop.switches


def test_an_error_common_to_all_nodes_changes_nothing():
    loop = ClosedLoop(8, 64)
    for step in range(50):
        loop.run_step(dict.fromkeys(loop.names, 1 / (1 + step % 3)), model_error=0.4)
    assert not loop.switches


@pytest.mark.parametrize("seed", SEEDS)
def test_a_drift_causes_no_restart(seed):
    loop = ClosedLoop(8, 8 * 32)
    random = Random(seed)
    for step in range(120):
        loop.run_step(draw_speeds(loop, random, 0.01, node3=0.99**step))
    assert not loop.switches


def test_a_single_slow_step_causes_no_restart():
    loop = ClosedLoop(8, 64, owner_seconds=4)
    for step in range(40):
        loop.run_step({"node1": 0.2} if step == 20 else {})
    assert not loop.switches


def test_an_evicted_node_is_retried_at_doubling_intervals_until_it_recovers():
    loop = ClosedLoop(4, 16, owner_seconds=2)
    while len(loop.switches) < 7:
        loop.run_step({"node2": 0.1})
        assert loop.now < 10**5
    assert [count for _, count in loop.switches] == [3, 4, 3, 4, 3, 4, 3]
    absences = [b[0] - a[0] for a, b in pairwise(loop.switches) if a[1] == 3]
    assert all(later > 1.5 * earlier for earlier, later in pairwise(absences))
    for _ in range(2000):
        loop.run_step({})
    assert [count for _, count in loop.switches[7:]] == [4]


@pytest.mark.parametrize(("start_seconds", "slow_step_count"), [(3, 2), (100, 4)])
def test_eviction_needs_more_steps_if_a_restart_takes_longer(start_seconds, slow_step_count):
    loop = ClosedLoop(4, 16, owner_seconds=2, start_seconds=start_seconds)
    for _ in range(200):
        loop.run_step({})
    for _ in range(slow_step_count):
        assert not loop.switches
        loop.run_step({"node2": 0.1})
    assert [count for _, count in loop.switches] == [3]


def test_a_node_that_keeps_changing_causes_ever_fewer_restarts():
    loop = ClosedLoop(4, 16, owner_seconds=2)
    while loop.now < 20_000:
        loop.run_step({"node2": 0.1} if loop.now // 200 % 2 else {})
    assert 2 <= len(loop.switches) <= 24  # The node changes 100 times.


def test_neither_a_fixed_strategy_nor_a_given_plan_is_searched():
    fixed = ClosedLoop(4, 16, owner_seconds=2, planning=Planning("data"))
    given = ClosedLoop(4, 16, owner_seconds=2, planning=Planning(plan=object()))
    for _ in range(20):
        fixed.run_step({"node2": 0.1})
        given.run_step({"node2": 0.25})
    assert fixed.switches == given.switches == []
    assert given.membership.speeds.get_lasting(["node2"])["node2"].cpu == pytest.approx(0.25)


@pytest.mark.parametrize(
    ("measured_seconds", "jitter", "expected"),
    [(10.0, 0.0, 0.05), (10.0, 0.08, 0.13), (12.5, 0.0, 0.25), (100.0, 0.1, 0.3)],
)
def test_a_new_plan_must_gain_more_than_the_errors(measured_seconds, jitter, expected):
    assert compute_min_gain(10.0, measured_seconds, jitter) == pytest.approx(expected)
