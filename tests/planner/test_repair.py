import pytest

from soapstone.planner import finalists, planning
from soapstone.planner.planning import find_plan, plan_job
from tests.support.planning import describe_cluster, describe_job


@pytest.mark.parametrize("name", ["search", "fsdp", "pipeline"])
def test_a_repair_is_not_simulated_and_its_estimate_is_close(monkeypatch, name):
    job, survivors = describe_job(batch_size=56), describe_cluster(7)
    previous = plan_job(job, describe_cluster(8), name)
    simulated = find_plan(job, survivors, name, previous=previous).plan
    for module in (finalists, planning):
        monkeypatch.delattr(module, "simulate_step")
    plan = plan_job(job, survivors, name, previous=previous)
    assert (plan.strategy, plan.owners) == (simulated.strategy, simulated.owners)
    assert plan.predicted.peak_memory_bytes == simulated.predicted.peak_memory_bytes
    assert plan.predicted.step_seconds == pytest.approx(simulated.predicted.step_seconds, rel=0.2)


def test_a_fixed_strategy_does_not_gather_weights_twice_for_one_extra_sample():
    job = describe_job(batch_size=8)
    previous = plan_job(job, describe_cluster(8), "fsdp")
    plan = plan_job(job, describe_cluster(7), "fsdp", previous=previous)
    assert plan.schedule.routes == ((0, 1, 2, 3),)
    assert plan.strategy.micro_batch_tokens == 2 * previous.strategy.micro_batch_tokens
    assert set(plan.list_owners()) == set(range(7))
