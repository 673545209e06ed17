import numpy as np
import pytest

from soapstone.planner.cost.drift import compute_expected_rise, get_reassigned_seconds
from tests.support.policy_cluster import build_data_parallel


@pytest.mark.parametrize("deviation", [0.02, 0.1, 0.3])
@pytest.mark.parametrize("busy_seconds", [[4.0] * 480, [4.0] * 4, [4.0, 3.6, 1.0, 0.0]])
def test_the_expected_rise_equals_the_mean_of_random_draws(busy_seconds, deviation):
    factors = np.random.default_rng(0).lognormal(0, deviation, (4000, len(busy_seconds)))
    expected = (factors * busy_seconds).max(axis=1).mean() - 4
    rise = compute_expected_rise(np.array(busy_seconds), deviation)
    assert rise == pytest.approx(expected, abs=0.2 * deviation)


def test_exact_speeds_lose_nothing():
    assert compute_expected_rise(np.array([1.0, 2.0]), 0.0) == 0


@pytest.mark.parametrize("share", [4, 16])
def test_the_reassignment_loss_equals_that_of_the_router(share):
    random, cluster, ends = np.random.default_rng(0), build_data_parallel(32), []
    for _ in range(40):
        speeds = random.lognormal(0, 0.1, 32)
        seconds = speeds.mean() / speeds
        ends.append(cluster.run_step(32 * share, lambda node, _, s=seconds: s[node]))
    assert get_reassigned_seconds([1.0] * 32, 32 * share) == pytest.approx(np.mean(ends), abs=0.15)


def test_reassignment_balances_the_fetch_of_a_costly_node_but_not_its_flush():
    seconds = get_reassigned_seconds([1.0] * 4, 40, np.array([8.0, 0.0, 0.0, 0.0]))
    assert seconds == pytest.approx((40 + 4) / 4 + 4)
