from itertools import pairwise
from random import Random
from statistics import fmean

import pytest

from soapstone.controller.stragglers.adaptation import compute_min_gain
from soapstone.protocol.api import Planning
from tests.support.adaptation import ClosedLoop

SEEDS = range(5)


def draw_speeds(loop, random, jitter, **lasting):
    return {n: lasting.get(n, 1.0) * random.lognormvariate(0, jitter) for n in loop.names}


@pytest.mark.parametrize("seed", SEEDS)
def test_shares_follow_a_step_change_and_its_end_within_three_steps(seed):
    loop, random = ClosedLoop(32, 32 * 24), Random(seed)
    normal, slowed, recovered = (
        [loop.run_step(draw_speeds(loop, random, 0.01, node7=speed)) for _ in range(20)]
        for speed in (1, 1 / 3, 1)
    )
    assert min(slowed[:2]) > 2.8 * fmean(normal)
    assert max(slowed[2:]) < 1.1 * fmean(normal) * 32 / (31 + 1 / 3)
    assert max(recovered[2:]) < 1.07 * fmean(normal)
    assert loop.counts["node7"] >= 23
    assert loop.reschedule_count <= 4
    assert not loop.switches


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("jitter", [0.02, 0.1])
def test_jitter_causes_no_restart_and_costs_little(seed, jitter):
    loop, random = ClosedLoop(16, 16 * 16), Random(seed)
    steps = [draw_speeds(loop, random, jitter) for _ in range(300)]
    seconds = sum(map(loop.run_step, steps))
    assert seconds < 1.03 * sum(16 / min(speeds.values()) for speeds in steps)
    assert not loop.switches
    assert loop.reschedule_count <= len(steps) * (0.01 if jitter < 0.05 else 0.15)


def test_an_error_common_to_all_nodes_changes_nothing():
    loop = ClosedLoop(8, 64)
    for step in range(50):
        loop.run_step(dict.fromkeys(loop.names, 1 / (1 + step % 3)), model_error=0.4)
    assert (loop.request_count, loop.switches) == (0, [])


@pytest.mark.parametrize("seed", SEEDS)
def test_shares_follow_a_drift(seed):
    loop, random = ClosedLoop(8, 8 * 32), Random(seed)
    for step in range(120):
        speed = 0.99**step
        seconds = loop.run_step(draw_speeds(loop, random, 0.01, node3=speed))
        assert seconds < 1.17 * 8 * 32 / (7 + speed)
    assert not loop.switches


def test_a_single_slow_step_causes_no_restart_and_its_share_returns():
    loop = ClosedLoop(8, 64, owner_seconds=4)
    for step in range(40):
        loop.run_step({"node1": 0.2} if step == 20 else {})
    assert set(loop.counts.values()) == {8}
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


def test_a_node_without_a_share_gets_it_back_soon_after_it_recovers():
    loop = ClosedLoop(4, 32, planning=Planning("data"))
    for _ in range(3):
        loop.run_step({"node0": 0.05})
    assert loop.counts["node0"] == 0
    for _ in range(8):
        loop.run_step({})
    assert loop.counts["node0"] == 8


def test_retries_of_a_node_that_stays_very_slow_become_rare():
    loop = ClosedLoop(4, 32, planning=Planning("data"))
    seconds = [loop.run_step({"node0": 0.05}) for _ in range(3000)]
    assert fmean(seconds[2000:]) < 1.03 * 11


def test_a_node_that_keeps_changing_causes_ever_fewer_restarts():
    loop = ClosedLoop(4, 16, owner_seconds=2)
    while loop.now < 20_000:
        loop.run_step({"node2": 0.1} if loop.now // 200 % 2 else {})
    assert 2 <= len(loop.switches) <= 24  # The node changes 100 times.


def test_a_fixed_strategy_is_not_searched_and_a_given_plan_is_not_rebalanced():
    fixed = ClosedLoop(4, 16, owner_seconds=2, planning=Planning("data"))
    given = ClosedLoop(4, 16, owner_seconds=2, planning=Planning(plan=object()))
    for _ in range(20):
        fixed.run_step({"node2": 0.1})
        given.run_step({"node2": 0.1})
    assert fixed.counts["node2"] <= 1 and not fixed.switches
    assert (given.request_count, given.switches) == (0, [])
    assert given.membership.speeds.get_lasting(["node2"])["node2"].cpu == pytest.approx(0.1)


@pytest.mark.parametrize(
    ("measured_seconds", "jitter", "expected"),
    [(9.0, 0.0, 0.05), (9.0, 0.08, 0.13), (12.5, 0.0, 0.25), (100.0, 0.1, 0.3)],
)
def test_a_new_plan_must_gain_more_than_the_errors(measured_seconds, jitter, expected):
    assert compute_min_gain([8.0, 10.0], measured_seconds, jitter) == pytest.approx(expected)


@pytest.mark.parametrize("normal_count", [0, 10])
def test_heartbeats_leave_only_one_slow_step(normal_count):
    loop = ClosedLoop(32, 32 * 24)
    for _ in range(normal_count):
        assert loop.run_step({}, has_heartbeats=True) == 24
    slowed = [loop.run_step({"node7": 1 / 3}, has_heartbeats=True) for _ in range(5)]
    assert slowed == pytest.approx([72, 25, 25, 25, 25])
    assert loop.reschedule_count == 1


def test_a_node_without_a_share_is_retried_only_when_its_probe_allows():
    loop = ClosedLoop(4, 8, planning=Planning("data"))
    seconds = [loop.run_step({"node0": 0.05}, has_probes=True) for _ in range(50)]
    assert set(seconds[2:]) == {3}
    assert [loop.run_step({}, has_probes=True) for _ in range(12)][-1] == 2


def test_a_failed_request_is_repeated_without_a_further_change_of_speed():
    loop = ClosedLoop(4, 32, planning=Planning("data"))
    loop.run_step({"node0": 0.2})
    loop.fail_rebalance()
    assert [loop.run_step({"node0": 0.2}) for _ in range(3)][-1] == 10


def test_small_differences_change_the_shares_only_once_they_have_lasted():
    loop = ClosedLoop(2, 64)
    for _ in range(2):
        loop.run_step({"node0": 0.88})
    assert loop.counts["node0"] == 32
    for _ in range(10):
        loop.run_step({"node0": 0.88})
    assert loop.counts["node0"] == 30
