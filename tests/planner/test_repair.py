import pytest
from msgspec.structs import replace

from soapstone.planner import planning
from soapstone.planner.planning import build_plan, plan_job, simulate_plan
from soapstone.planner.replan import repair
from soapstone.planner.search import finalists
from soapstone.spec.job import PlanConstraints
from tests.support.planning import (
    build_two_groups,
    describe_cluster,
    describe_job,
    list_replica_names,
)


@pytest.mark.parametrize("name", ["search", "fsdp", "pipeline"])
def test_a_repair_is_not_simulated_and_its_estimate_is_close(monkeypatch, name):
    job = describe_job(batch_size=56)
    survivors = describe_cluster(7)
    previous = plan_job(job, describe_cluster(8), name)
    with monkeypatch.context() as patch:
        for module in (finalists, planning):
            patch.delattr(module, "simulate_step")
        plan = plan_job(job, survivors, name, previous=previous)
    simulated = simulate_plan(job, survivors, plan).plan
    assert plan.predicted.peak_memory_bytes == simulated.predicted.peak_memory_bytes
    assert plan.predicted.step_seconds == pytest.approx(simulated.predicted.step_seconds, rel=0.2)


def test_a_fixed_strategy_does_not_gather_weights_twice_for_one_extra_sample():
    job = describe_job(batch_size=8)
    previous = plan_job(job, describe_cluster(8), "fsdp")
    survivors = describe_cluster(7, gflops_per_core=[80.0] * 3 + [100.0] * 4, disk_write_mb_s=20.0)
    plan = plan_job(job, survivors, "fsdp", previous=previous)
    assert plan.strategy.stages[0].replicas == ((3,), (4,), (5,), (6,))
    assert plan.schedule.micro_batch_count == 4
    assert plan.strategy.micro_batch_tokens == 2 * previous.strategy.micro_batch_tokens
    assert set(plan.list_owners()) == set(range(7))


def test_a_spare_node_takes_the_role_of_a_lost_one():
    job = describe_job(batch_size=48)
    cluster = describe_cluster(9)
    previous = build_two_groups(job, cluster.select_nodes(cluster.nodes[:8]), 2)
    plan = plan_job(job, cluster.select_nodes(cluster.nodes[1:]), previous=previous)
    assert list_replica_names(plan) == [["node1", "node8"], list_replica_names(previous)[1]]


def test_a_low_prediction_of_the_previous_plan_causes_no_reshape():
    job = describe_job(batch_size=56)
    cluster = describe_cluster(9)
    previous = plan_job(job, describe_cluster(8), "data")
    previous = replace(previous, predicted=replace(previous.predicted, step_seconds=1e-3))
    plan = plan_job(job, cluster.select_nodes(cluster.nodes[1:]), previous=previous)
    assert [len(stage.replicas) for stage in plan.strategy.stages] == [8]


def test_a_group_that_loses_its_only_replica_gets_one_from_another_group(monkeypatch):
    job = describe_job(batch_size=48)
    cluster = describe_cluster(8)
    previous = build_two_groups(job, cluster, 1)
    monkeypatch.setattr(repair, "_RESHAPE_PENALTY", 10)
    survivors = cluster.select_nodes(cluster.nodes[1:])
    plan = plan_job(job, survivors, previous=previous)
    assert plan.predicted.step_seconds < 1.2 * previous.predicted.step_seconds
    plan = plan_job(replace(job, plan=PlanConstraints(stages=2)), survivors, previous=previous)
    assert [len(stage.replicas) for stage in plan.strategy.stages] == [1, 6]
    assert plan.predicted.step_seconds < 1.2 * previous.predicted.step_seconds


def test_a_repair_gives_way_to_a_much_faster_shape():
    job = describe_job(batch_size=56)
    previous = plan_job(job, describe_cluster(8), "tensor")
    survivors = describe_cluster(7)
    plan = simulate_plan(job, survivors, plan_job(job, survivors, previous=previous)).plan
    assert plan.predicted.step_seconds < 1.05 * plan_job(job, survivors).predicted.step_seconds


def test_a_large_cluster_chooses_new_owners_for_a_new_shape(monkeypatch):
    job = describe_job(batch_size=48)
    previous = plan_job(job, describe_cluster(8), "tensor")
    cluster = describe_cluster(7)
    monkeypatch.setattr(repair, "LARGE_NODE_COUNT", 6)
    plan = plan_job(job, cluster, previous=previous)
    assert plan.owners == build_plan(job, cluster, plan.strategy).owners


def test_repairs_of_a_searched_plan_inherit_its_correction_of_the_estimate():
    job = describe_job(batch_size=4)
    cluster = describe_cluster(12, network_gbit_s=1.0, network_cpu_seconds_per_gb=5.0)
    searched = plan = plan_job(job, cluster)
    assert searched.estimate_scale != pytest.approx(1)
    for _ in range(2):
        plan = plan_job(job, cluster, previous=plan)
        assert plan.predicted.step_seconds == pytest.approx(searched.predicted.step_seconds)


def test_a_repair_keeps_the_slices_of_a_pipeline_with_scarce_slots():
    job = describe_job(256, 2, batch_size=24)
    plan = build_two_groups(job, describe_cluster(8), 4)
    stages = tuple(replace(stage, defer_weight_gradients=True) for stage in plan.strategy.stages)
    plan = build_plan(job, describe_cluster(8), replace(plan.strategy, stages=stages))
    schedule = replace(plan.schedule, sliced_count=24, backward_sliced_count=24)
    counts = [
        plan_job(job, describe_cluster(7), previous=previous).schedule.backward_sliced_count
        for previous in (plan, replace(plan, schedule=schedule))
    ]
    assert counts == [0, 24]
