from collections import Counter

import pytest
from msgspec.structs import replace

from soapstone.controller.stragglers.speeds import scale_cluster
from soapstone.planner.planning import build_plan, plan_job, simulate_plan
from soapstone.planner.replan.rebalance import rebalance_plan, search_with_eviction
from soapstone.protocol.speed import Speed
from soapstone.spec.job import Resources
from soapstone.spec.plan import Strategy
from tests.support.planning import GIB, describe_cluster, describe_job


@pytest.mark.parametrize("strategy", ["data", "search"])
def test_one_slow_node_of_32_costs_little_more_than_its_capacity(strategy):
    job, cluster = describe_job(batch_size=512), describe_cluster(32)
    plan = plan_job(job, cluster, strategy)
    slowed = scale_cluster(cluster, {"node5": Speed(1 / 3)})
    result = rebalance_plan(job, slowed, plan, plan.schedule)
    assert result.running_step_seconds > 2.5 * plan.predicted.step_seconds
    assert result.step_seconds < 1.1 * plan.predicted.step_seconds * 32 / (31 + 1 / 3)
    assert rebalance_plan(job, slowed, plan, result.schedule).schedule == result.schedule
    recovered = rebalance_plan(job, cluster, plan, result.schedule)
    assert recovered.step_seconds <= plan.predicted.step_seconds


def test_shares_are_in_proportion_to_speed():
    job, cluster = describe_job(batch_size=48), describe_cluster(3)
    plan = plan_job(job, cluster, "data")
    slowed = scale_cluster(cluster, {"node0": Speed(1 / 3), "node1": Speed(2 / 3)})
    schedule = rebalance_plan(job, slowed, plan, plan.schedule).schedule
    counts = Counter(plan.strategy.stages[0].replicas[r][0] for r in schedule.routes[0])
    shares = [counts[node] / schedule.micro_batch_count for node in range(3)]
    assert shares == pytest.approx([1 / 6, 2 / 6, 3 / 6], abs=0.03)


def test_the_planned_schedule_is_simulated_as_the_planner_did():
    job, cluster = describe_job(), describe_cluster(4)
    plan = plan_job(job, cluster, "3d")
    expected = simulate_plan(job, cluster, plan).plan.predicted.step_seconds
    result = rebalance_plan(job, cluster, plan, plan.schedule)
    assert result.running_step_seconds == pytest.approx(expected)


@pytest.mark.parametrize("speed", [Speed(cpu=0.001), Speed(link=1e-4), Speed(disk=1e-4)])
def test_a_very_slow_node_costs_no_more_than_its_absence(speed):
    job, cluster = describe_job(), describe_cluster(5)
    plan = search_with_eviction(job, scale_cluster(cluster, {"node4": speed}), 0)
    without = plan_job(job, describe_cluster(4))
    assert plan.predicted.step_seconds <= without.predicted.step_seconds


def test_eviction_respects_min_nodes():
    job = describe_job(resources=Resources(min_nodes=5))
    cluster = scale_cluster(describe_cluster(5), {"node4": Speed(link=1e-4)})
    assert len(search_with_eviction(job, cluster, 0).nodes) == 5


@pytest.mark.parametrize("slow_node", ["node0", "node23"])
def test_a_pipeline_is_rebalanced_within_the_predicted_peak_memory(slow_node):
    job = describe_job(1024, 12, batch_size=384)
    cluster = describe_cluster(24, memory_bytes=3 * GIB // 2, network_gbit_s=1.0)
    plan = plan_job(job, cluster, "3d")
    assert len(plan.strategy.stages) > 1
    slowed = scale_cluster(cluster, {slow_node: Speed(1 / 3)})
    result = rebalance_plan(job, slowed, plan, plan.schedule)
    assert result.step_seconds < 0.7 * result.running_step_seconds
    predicted = simulate_plan(job, slowed, replace(plan, schedule=result.schedule)).plan.predicted
    assert predicted.peak_memory_bytes <= plan.predicted.peak_memory_bytes


def test_replicas_of_a_short_pipeline_hold_the_micro_batches_of_a_straggler():
    job, cluster = describe_job(512, 12, batch_size=52), describe_cluster(96)
    strategy = plan_job(job, describe_cluster(6), "pipeline").strategy
    stages = tuple(
        replace(stage, replicas=tuple((16 * index + offset,) for offset in range(16)))
        for index, stage in enumerate(strategy.stages)
    )
    plan = build_plan(job, cluster, Strategy(stages, job.data.max_sample_tokens))
    slowed = scale_cluster(cluster, {"node2": Speed(1 / 3)})
    result = rebalance_plan(job, slowed, plan, plan.schedule)
    assert result.step_seconds < 1.05 * plan.predicted.step_seconds


@pytest.mark.parametrize(("share", "is_subdivided"), [(2, True), (3, False)])
def test_only_micro_batches_that_cannot_be_reassigned_are_subdivided(share, is_subdivided):
    job, cluster = describe_job(batch_size=72), describe_cluster(3)
    strategy = plan_job(job, cluster, "data").strategy
    plan = build_plan(job, cluster, replace(strategy, micro_batch_tokens=24 // share * 256))
    slowed = scale_cluster(cluster, {"node0": Speed(0.75)})
    schedule = rebalance_plan(job, slowed, plan, plan.schedule).schedule
    assert (schedule.micro_batch_count > 3 * share) == is_subdivided
