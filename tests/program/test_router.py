"""The routers and task policies of a step, on a simulated clock."""

from itertools import chain
from random import Random

import pytest

from tests.support.pipeline_model import PipelineModel
from tests.support.routing import simulate_routing


def test_every_micro_batch_is_granted_once_whatever_the_speeds():
    for random in map(Random, range(300)):
        count = random.randint(1, 40)
        previous = {replica: random.expovariate(1) for replica in range(random.randint(0, 8))}
        _, taken = simulate_routing(
            random.randint(1, 8), count, lambda _, r=random: r.lognormvariate(0, 2), previous
        )
        assert sorted(chain(*taken)) == list(range(count))


def test_every_pipeline_finishes_within_its_slots():
    for random in map(Random, range(300)):
        slot_counts = [
            [random.choice([1, 1, 2, 9]) for _ in range(random.randint(1, 5))]
            for _ in range(random.randint(1, 6))
        ]
        count = random.randint(1, 15)
        model = PipelineModel(slot_counts, count, lambda *_, r=random: r.lognormvariate(0, 2))
        for _ in range(3):
            model.run_step()
            for replicas in model.replicas:
                assert sum(replica.granted_count for replica in replicas) == count


def test_equal_replicas_get_equal_shares():
    seconds, taken = simulate_routing(3, 12, lambda _: 1.0, dict.fromkeys(range(3), 1.0))
    assert (seconds, list(map(len, taken))) == (4, [4, 4, 4])


def test_a_replica_that_has_just_slowed_is_relieved_within_the_step():
    previous = dict.fromkeys(range(32), 1.0)
    seconds, taken = simulate_routing(32, 512, lambda index: 3.0 if index == 7 else 1.0, previous)
    assert (seconds, len(taken[7])) == (17, 5)


@pytest.mark.parametrize(("stage_count", "slow_stage"), [(1, 0), (6, 0), (6, 3), (6, 5)])
@pytest.mark.parametrize("micro_batch_count", [12, 64, 256])
def test_a_tenfold_slower_replica_costs_about_as_much_as_its_absence(
    stage_count, slow_stage, micro_batch_count
):
    def time_steps(slow_stage_size):
        sizes = [slow_stage_size if stage == slow_stage else 4 for stage in range(stage_count)]
        model = PipelineModel(
            [[16] * size for size in sizes],
            micro_batch_count,
            lambda stage, replica, _: 10.0 if (stage, replica) == (slow_stage, 3) else 1.0,
        )
        return max([model.run_step() for _ in range(5)][2:])

    assert time_steps(4) <= 1.05 * time_steps(3)


@pytest.mark.parametrize("stage_count", [1, 3])
def test_a_recovered_replica_gets_its_share_in_the_next_step(stage_count):
    seconds = [1.0, 1.0, 1.0, 10.0]
    model = PipelineModel([[4] * 4] * stage_count, 16, lambda _, replica, __: seconds[replica])
    for _ in range(3):
        model.run_step()
    assert model.replicas[0][3].granted_count == 0
    seconds[3] = 1.0
    model.run_step()
    assert [replicas[3].granted_count for replicas in model.replicas] == [4] * stage_count


@pytest.mark.parametrize("slow_step", [0, 1, 4])
def test_one_slow_step_does_not_leave_a_replica_idle(slow_step):
    seconds = [1.0, 1.0]
    model = PipelineModel([[2] * 2], 2, lambda _, replica, __: seconds[replica])
    for step in range(7):
        seconds[0] = 10.0 if step == slow_step else 1.0
        assert model.run_step() == pytest.approx(3 * seconds[0])
