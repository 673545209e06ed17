"""Plans at speeds other than those that they were made for."""

import pytest
from msgspec.structs import replace

from soapstone.controller.nodes.speeds import scale_cluster
from soapstone.planner.assembly import Assembler
from soapstone.planner.planning import (
    build_plan,
    find_plan,
    plan_job,
    predict_running_step,
    search_nodes,
    simulate_plan,
)
from soapstone.planner.problem import Problem
from soapstone.protocol.speed import Speed
from soapstone.spec.job import Resources
from soapstone.spec.plan import Strategy
from tests.support.planning import describe_cluster, describe_job


def build_data_parallel_plan(job, cluster):
    strategy = plan_job(job, cluster, "data").strategy
    return build_plan(job, cluster, replace(strategy, micro_batch_tokens=job.max_sample_tokens))


def test_one_slow_node_of_32_costs_little_more_than_its_capacity():
    job = describe_job(batch_size=512)
    cluster = describe_cluster(32)
    plan = build_data_parallel_plan(job, cluster)
    seconds = predict_running_step(job, scale_cluster(cluster, {"node5": Speed(1 / 3)}), plan)
    assert seconds < 1.1 * plan.predicted.step_seconds * 32 / (31 + 1 / 3)


def test_shares_are_in_proportion_to_speed():
    job = describe_job(batch_size=48)
    cluster = describe_cluster(3)
    plan = build_data_parallel_plan(job, cluster)
    slowed = scale_cluster(cluster, {"node0": Speed(1 / 3), "node1": Speed(2 / 3)})
    (shares,) = simulate_plan(job, slowed, plan).simulation.shares
    counts = dict(zip(plan.strategy.stages[0].replicas, shares, strict=True))
    assert [counts[node,] for node in range(3)] == pytest.approx([8, 16, 24], abs=1)


def test_the_running_plan_is_simulated_as_the_planner_did():
    job = describe_job()
    cluster = describe_cluster(4)
    plan = plan_job(job, cluster, "3d")
    assert predict_running_step(job, cluster, plan) == pytest.approx(plan.predicted.step_seconds)


@pytest.mark.parametrize("speed", [Speed(cpu=0.001), Speed(link=1e-4), Speed(disk=1e-4)])
def test_a_very_slow_node_costs_no_more_than_its_absence(speed):
    job = describe_job()
    cluster = describe_cluster(5)
    plan = search_nodes(job, scale_cluster(cluster, {"node4": speed})).plan
    without = plan_job(job, describe_cluster(4))
    assert plan.predicted.step_seconds <= without.predicted.step_seconds


def test_eviction_respects_min_nodes():
    job = describe_job(resources=Resources(min_nodes=5))
    cluster = scale_cluster(describe_cluster(5), {"node4": Speed(link=1e-4)})
    assert len(search_nodes(job, cluster).plan.nodes) == 5


def test_replicas_of_a_short_pipeline_hold_the_micro_batches_of_a_straggler():
    job = describe_job(512, 12, batch_size=52)
    cluster = describe_cluster(96)
    strategy = plan_job(job, describe_cluster(6), "pipeline").strategy
    stages = tuple(
        replace(stage, replicas=tuple((16 * index + offset,) for offset in range(16)))
        for index, stage in enumerate(strategy.stages)
    )
    plan = build_plan(job, cluster, Strategy(stages, job.data.max_sample_tokens))
    slowed = scale_cluster(cluster, {"node2": Speed(1 / 3)})
    assert predict_running_step(job, slowed, plan) < 1.05 * plan.predicted.step_seconds


def test_a_slow_cpu_owns_fewer_chunks():
    job = describe_job()
    cluster = describe_cluster(4, gflops_per_core=[100.0, 100.0, 80.0, 20.0])
    plan = build_data_parallel_plan(job, cluster)
    *usual_counts, slow_count = simulate_plan(job, cluster, plan).assembly.owned_elements
    assert max(usual_counts) < 1.2 * min(usual_counts)
    assert 0 < slow_count < 0.4 * min(usual_counts)


def test_other_stages_own_the_first_stages_chunks_if_a_sliced_pipeline_lacks_slots():
    job = describe_job(512, 16, sequence_length=512, batch_size=48)
    pipeline = plan_job(job, describe_cluster(16), "pipeline").strategy
    stages = tuple(
        replace(
            stage,
            replicas=tuple((3 * index + offset,) for offset in range(3)),
            defer_weight_gradients=True,
        )
        for index, stage in enumerate(pipeline.stages)
    )
    speeds = [100.0] * 3 + [30.0] + [100.0] * 44
    owned_counts = []
    for memory_bytes in (760 * 10**6, 1080 * 10**6):
        cluster = describe_cluster(48, gflops_per_core=speeds, memory_bytes=memory_bytes)
        assembly = Assembler(Problem(job, cluster), Strategy(stages, 512)).assemble({})
        assert max(assembly.memory_bytes) <= memory_bytes
        owned_counts.append(assembly.owned_elements[3:6])
    assert not any(owned_counts[0]) and all(owned_counts[1])


def test_a_node_with_expensive_traffic_owns_less_which_shortens_the_step():
    job = describe_job(batch_size=32)
    equal, unequal = (
        describe_cluster(8, network_cpu_seconds_per_gb=[cost] + [8.0] * 7) for cost in (8.0, 14.0)
    )
    plan, _, assembly, _ = find_plan(job, unequal, "data")
    first_count, *other_counts = assembly.owned_elements
    assert first_count < 0.25 * min(other_counts)
    equal_owners = replace(plan, owners=plan_job(job, equal, "data").owners)
    assert plan.predicted.step_seconds < 0.97 * predict_running_step(job, unequal, equal_owners)
