import numpy as np
import pytest

from soapstone.planner.cost.drift import compute_expected_rise


@pytest.mark.parametrize("deviation", [0.02, 0.1, 0.3])
@pytest.mark.parametrize("busy_seconds", [[4.0] * 480, [4.0] * 4, [4.0, 3.6, 1.0, 0.0]])
def test_the_expected_rise_equals_the_mean_of_random_draws(busy_seconds, deviation):
    factors = np.random.default_rng(0).lognormal(0, deviation, (4000, len(busy_seconds)))
    expected = (factors * busy_seconds).max(axis=1).mean() - 4
    rise = compute_expected_rise(np.array(busy_seconds), deviation)
    assert rise == pytest.approx(expected, abs=0.2 * deviation)


def test_a_noisy_stage_with_little_work_does_not_make_the_others_noisy():
    rise = compute_expected_rise(np.array([4.0, 4.0, 1.0]), np.array([0.02, 0.02, 0.1]))
    assert rise == pytest.approx(compute_expected_rise(np.array([4.0, 4.0]), 0.02), abs=0.005)


def test_exact_speeds_lose_nothing():
    assert compute_expected_rise(np.array([1.0, 2.0]), 0.0) == 0
