"""Data-parallel shares follow changes of speed, and jitter costs little."""

from random import Random
from statistics import fmean

import pytest

from tests.support.pipeline_model import PipelineModel

SEEDS = range(5)


@pytest.fixture(autouse=True)
def use_whole_weight_gradients(monkeypatch):
    monkeypatch.setattr("tests.support.pipeline_model.PART_COUNT", 1)


class Replicas:
    """One stage, in which a micro-batch takes 1 / speed seconds."""

    def __init__(self, replica_count, micro_batch_count, seed=0, jitter=0.0):
        self.speeds = [1.0] * replica_count
        self._random = Random(seed)
        self._jitter = jitter
        self._model = PipelineModel(
            [[2] * replica_count],
            micro_batch_count,
            lambda _, index, __: 1 / 3 / self.speeds[index],
        )

    def run_step(self, first_speed=1.0):
        """Return the time of a step in which replica 0 has `first_speed`, before jitter."""
        means = [first_speed] + [1.0] * (len(self.speeds) - 1)
        self.speeds = [mean * self._random.lognormvariate(0, self._jitter) for mean in means]
        return self._model.run_step()

    def get_first_share(self):
        return self._model.replicas[0][0].granted_count


@pytest.mark.parametrize("seed", SEEDS)
def test_shares_follow_a_step_change_and_its_end_within_three_steps(seed):
    replicas = Replicas(32, 32 * 24, seed, jitter=0.01)
    normal, slowed, recovered = (
        [replicas.run_step(speed) for _ in range(20)] for speed in (1, 1 / 3, 1)
    )
    assert max(slowed[2:]) < 1.1 * fmean(normal) * 32 / (31 + 1 / 3)
    assert max(recovered[2:]) < 1.07 * fmean(normal)
    assert replicas.get_first_share() >= 23


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("jitter", [0.02, 0.1])
def test_jitter_costs_little_more_than_with_equal_shares(seed, jitter):
    replicas = Replicas(16, 16 * 16, seed, jitter)
    seconds = 0.0
    equal_share_seconds = 0.0
    for _ in range(300):
        seconds += replicas.run_step()
        equal_share_seconds += 16 / min(replicas.speeds)
    assert seconds < 1.03 * equal_share_seconds


@pytest.mark.parametrize("seed", SEEDS)
def test_shares_follow_a_drift(seed):
    replicas = Replicas(8, 8 * 32, seed, jitter=0.01)
    for step in range(120):
        speed = 0.99**step
        assert replicas.run_step(speed) < 1.17 * 8 * 32 / (7 + speed)


def test_retries_of_a_very_slow_replica_become_rare_and_its_share_returns():
    replicas = Replicas(4, 32)
    seconds = [replicas.run_step(0.05) for _ in range(3000)]
    assert fmean(seconds[2000:]) < 1.03 * 11
    for _ in range(8):
        replicas.run_step()
    assert replicas.get_first_share() == 8


def test_a_lasting_small_difference_changes_the_shares():
    replicas = Replicas(2, 64)
    for _ in range(12):
        replicas.run_step(0.88)
    assert replicas.get_first_share() == 30
