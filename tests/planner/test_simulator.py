"""Simulated steps against figures that can be derived by hand."""

import pytest
from msgspec.structs import replace

from soapstone.planner.cost import rates
from soapstone.planner.cost.hardware import Resource
from soapstone.planner.planning import (
    build_plan,
    find_plan,
    plan_job,
    predict_step_seconds,
    simulate_plan,
)
from soapstone.planner.simulator.step import StepSimulator
from tests.support.planning import FULL_STATE, describe_cluster, describe_job

NO_TWINS = {"network_cpu_seconds_per_gb": 0.1}


def get_link_bytes(simulated, resource, gbit_s):
    return simulated.simulation.busy_seconds[resource, 0] * gbit_s * 1e9 / 8


def test_one_node_takes_about_six_flops_per_weight_and_token():
    job = describe_job(2048, 4, sequence_length=512, batch_size=32)
    simulated = find_plan(job, describe_cluster(1), "data")
    weight_count = simulated.problem.graph.parameter_count - 4096 * 2048
    ideal_seconds = 6 * weight_count * 32 * 512 / 100e9
    assert ideal_seconds < simulated.plan.predicted.step_seconds < 1.3 * ideal_seconds


def test_data_parallel_traffic_is_weights_gradients_and_the_second_copy():
    simulated = find_plan(
        describe_job(is_tied=True, checkpoint=FULL_STATE), describe_cluster(4, **NO_TWINS), "data"
    )
    count = simulated.problem.graph.parameter_count
    expected = count * (3 / 4 * (4 + rates.PACKED_GRADIENT_BYTES) + 12 / 4)
    assert get_link_bytes(simulated, Resource.NIC_OUT, 10) == pytest.approx(expected, rel=0.02)


@pytest.mark.parametrize("batch_size", [96, 100])
def test_a_folded_simulation_is_close_to_the_whole_one(batch_size):
    job = describe_job(batch_size=batch_size)
    strategy = plan_job(job, describe_cluster(3), "pipeline").strategy
    stages = tuple(
        replace(stage, replicas=tuple((8 * index + offset,) for offset in range(8)))
        for index, stage in enumerate(strategy.stages)
    )
    cluster = describe_cluster(24)
    plan = build_plan(job, cluster, replace(strategy, stages=stages, micro_batch_tokens=256))
    _, problem, assembly, whole = simulate_plan(job, cluster, plan)
    spans = []
    folded = StepSimulator(problem, plan.strategy, plan.schedule, assembly.ownership, 60).run(spans)
    assert len({span.nodes for span in spans}) == 6
    assert folded.step_seconds == pytest.approx(whole.step_seconds, rel=0.04)


def test_pipeline_traffic_is_the_activations_that_cross_the_cut():
    simulated = find_plan(
        describe_job(checkpoint=FULL_STATE), describe_cluster(2, **NO_TWINS), "pipeline"
    )
    cut = len(simulated.plan.strategy.stages[0].splits)
    activation_bytes = 4 * 24 * 256 * simulated.problem.structure.live_features[cut]
    expected = activation_bytes + 12 * simulated.assembly.ownership.elements[0]
    assert get_link_bytes(simulated, Resource.NIC_OUT, 10) == pytest.approx(expected)


def test_a_capped_uplink_bounds_the_step():
    job, cluster = describe_job(), describe_cluster(12, nodes_per_rack=6, uplink_gbit_s=1.0)
    simulated = find_plan(job, cluster, "data")
    uplink_seconds = get_link_bytes(simulated, Resource.UPLINK_OUT, 1.0) * 8e-9
    assert simulated.plan.predicted.step_seconds >= 0.98 * uplink_seconds
    assert predict_step_seconds(job, describe_cluster(12), simulated.plan) < uplink_seconds / 2


@pytest.mark.parametrize(("gbit_s", "expected"), [(1.0, True), (None, False)])
def test_a_plan_tells_its_workers_whether_uplinks_are_limited(gbit_s, expected):
    cluster = describe_cluster(4, nodes_per_rack=2, uplink_gbit_s=gbit_s)
    assert plan_job(describe_job(), cluster, "data").has_limited_uplinks == expected


def test_rack_leaders_relieve_the_uplink():
    job, cluster = describe_job(), describe_cluster(12, nodes_per_rack=6, uplink_gbit_s=1.0)
    direct = plan_job(job, cluster, "data")
    strategy = replace(direct.strategy, gradient_exchange="rack", racks=(0,) * 6 + (1,) * 6)
    relayed = build_plan(job, cluster, strategy)
    assert relayed.predicted.step_seconds < 0.8 * direct.predicted.step_seconds


def test_nodes_of_one_host_share_its_interface():
    job, separate = describe_job(), describe_cluster(12, network_gbit_s=0.5)
    shared = describe_cluster(12, network_gbit_s=0.5, host=[f"h{i // 4}" for i in range(12)])
    plan = plan_job(job, separate, "data")
    assert predict_step_seconds(job, shared, plan) > 2 * plan.predicted.step_seconds


def test_sending_takes_the_cpu_of_a_single_core_node():
    job, cheap = describe_job(), describe_cluster(4, network_cpu_seconds_per_gb=0.0)
    simulated = find_plan(job, cheap, "data")
    cpu_seconds = 2 * 4e-9 * get_link_bytes(simulated, Resource.NIC_OUT, 10)
    costly = describe_cluster(4, network_cpu_seconds_per_gb=4.0)
    increase = predict_step_seconds(job, costly, simulated.plan) - simulated.simulation.step_seconds
    assert increase == pytest.approx(cpu_seconds, rel=0.2)


def test_a_slow_disk_bounds_the_step():
    simulated = find_plan(
        describe_job(checkpoint=FULL_STATE), describe_cluster(2, disk_write_mb_s=5.0), "data"
    )
    write_seconds = 12 * simulated.problem.graph.parameter_count / 5e6
    assert simulated.plan.predicted.step_seconds == pytest.approx(write_seconds, rel=0.02)


def test_a_straggler_gets_a_smaller_share():
    job, even = describe_job(batch_size=940), describe_cluster(32)
    slow = describe_cluster(32, gflops_per_core=[100 / 3] + [100.0] * 31)
    plan = plan_job(job, even, "data")
    assert predict_step_seconds(job, slow, plan) < 1.1 * plan.predicted.step_seconds
    adapted = plan_job(job, slow, previous=plan).predicted.step_seconds
    assert adapted < 1.1 * plan.predicted.step_seconds * 32 / (31 + 1 / 3)


def test_faster_bfloat16_products_shorten_only_bfloat16_jobs():
    def predict_step(precision, speedup):
        job = describe_job(2048, 4, sequence_length=512, batch_size=8, precision=precision)
        cluster = describe_cluster(1, bfloat16_speedup=speedup)
        return plan_job(job, cluster, "data").predicted.step_seconds

    seconds = predict_step("fp32", 1.0)
    assert predict_step("fp32", 2.0) == predict_step("bf16", 1.0) == seconds
    assert 0.5 * seconds < predict_step("bf16", 2.0) < 0.65 * seconds


def test_uncertain_speeds_cost_little_where_work_is_routed():
    job, exact = describe_job(batch_size=256), describe_cluster(8)
    strategy = replace(plan_job(job, exact, "data").strategy, micro_batch_tokens=256)
    plan, drifting = build_plan(job, exact, strategy), describe_cluster(8, speed_deviation=0.1)
    seconds = plan.predicted.step_seconds
    assert predict_step_seconds(job, drifting, plan) < 1.04 * seconds


def test_the_delay_between_racks_applies_only_to_replicas_that_span_them():
    job = describe_job(batch_size=1)
    plan = plan_job(job, describe_cluster(2), "tensor")
    together, apart = (
        predict_step_seconds(job, replace(cluster, cross_rack_round_trip_ms=20.0), plan)
        for cluster in (describe_cluster(2, nodes_per_rack=count) for count in (2, 1))
    )
    assert together == plan.predicted.step_seconds
    assert apart > together + 6 * 4 * 0.02


def test_stages_that_route_independently_on_the_same_replicas_cost_a_further_task():
    job, cluster = describe_job(batch_size=4), describe_cluster(4)
    plan = plan_job(job, cluster, "data")
    (stage,) = plan.strategy.stages
    stages = replace(stage, splits=stage.splits[:1]), replace(stage, splits=stage.splits[1:])
    divided = build_plan(job, cluster, replace(plan.strategy, stages=stages))
    task_seconds = simulate_plan(job, cluster, plan).simulation.task_seconds.mean()
    assert divided.predicted.step_seconds > 1.9 * task_seconds
