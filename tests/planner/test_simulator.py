"""Simulated steps against figures that can be derived by hand."""

from statistics import fmean

import pytest
from msgspec.structs import replace

from soapstone.planner.cost import rates
from soapstone.planner.cost.hardware import Resource
from soapstone.planner.planning import build_plan, find_plan, plan_job, simulate_plan
from soapstone.planner.simulator import folding
from tests.support.planning import FULL_STATE, describe_cluster, describe_job


def get_link_bytes(simulated, kind, location, gbit_s):
    index = simulated.problem.hardware.resources.index(Resource(kind, location))
    return simulated.simulation.busy_seconds[index] * gbit_s * 1e9 / 8


def get_step_seconds(job, cluster, plan, contention=True):
    return simulate_plan(job, cluster, plan, contention).simulation.step_seconds


def test_one_node_takes_about_six_flops_per_weight_and_token():
    job = describe_job(2048, 4, sequence_length=512, batch_size=32)
    simulated = find_plan(job, describe_cluster(1), "data")
    weight_count = simulated.problem.graph.parameter_count - 4096 * 2048
    ideal_seconds = 6 * weight_count * 32 * 512 / 100e9
    assert ideal_seconds < simulated.plan.predicted.step_seconds < 1.3 * ideal_seconds


def test_data_parallel_traffic_is_weights_gradients_and_the_second_copy():
    simulated = find_plan(
        describe_job(is_tied=True, checkpoint=FULL_STATE), describe_cluster(4), "data"
    )
    count = simulated.problem.graph.parameter_count
    expected = count * (
        3 / 4 * (4 - rates.DELTA_SAVED_BYTES + rates.PACKED_GRADIENT_BYTES) + 12 / 4
    )
    assert get_link_bytes(simulated, "NIC out", "host0", 10) == pytest.approx(expected, rel=0.02)


def test_a_replica_without_micro_batches_still_receives_its_weights():
    job = describe_job(is_tied=True, checkpoint=FULL_STATE)
    cluster = describe_cluster(2)
    strategy = replace(plan_job(job, cluster, "data").strategy, micro_batch_tokens=24 * 256)
    simulated = simulate_plan(job, cluster, build_plan(job, cluster, strategy))
    assert simulated.simulation.shares == [[1, 0]]
    remote_count, own_count = simulated.assembly.owned_elements
    expected = (4 - rates.DELTA_SAVED_BYTES + 12) * remote_count
    expected += rates.PACKED_GRADIENT_BYTES * own_count
    assert get_link_bytes(simulated, "NIC in", "host1", 10) == pytest.approx(expected, rel=0.02)


def test_pipeline_traffic_is_the_activations_that_cross_the_cut():
    simulated = find_plan(describe_job(checkpoint=FULL_STATE), describe_cluster(2), "pipeline")
    cut = len(simulated.plan.strategy.stages[0].splits)
    activation_bytes = 24 * 256 * simulated.problem.structure.packed_bytes[cut]
    expected = activation_bytes + 12 * simulated.assembly.owned_elements[0]
    assert get_link_bytes(simulated, "NIC out", "host0", 10) == pytest.approx(expected)


def test_a_capped_uplink_bounds_the_step_only_with_contention():
    job = describe_job()
    cluster = describe_cluster(12, nodes_per_rack=6, uplink_gbit_s=1.0)
    simulated = find_plan(job, cluster, "data")
    uplink_seconds = get_link_bytes(simulated, "uplink out", "rack0", 1.0) * 8e-9
    assert simulated.plan.predicted.step_seconds >= 0.98 * uplink_seconds
    assert get_step_seconds(job, cluster, simulated.plan, contention=False) < uplink_seconds / 2


@pytest.mark.parametrize(("gbit_s", "expected"), [(1.0, True), (None, False)])
def test_a_plan_tells_its_workers_whether_uplinks_are_limited(gbit_s, expected):
    cluster = describe_cluster(4, nodes_per_rack=2, uplink_gbit_s=gbit_s)
    assert plan_job(describe_job(), cluster, "data").has_limited_uplinks == expected


def test_rack_leaders_relieve_the_uplink():
    job = describe_job()
    cluster = describe_cluster(12, nodes_per_rack=6, uplink_gbit_s=1.0)
    direct = plan_job(job, cluster, "data")
    strategy = replace(direct.strategy, gradient_exchange="rack", racks=(0,) * 6 + (1,) * 6)
    relayed = build_plan(job, cluster, strategy)
    assert relayed.predicted.step_seconds < 0.8 * direct.predicted.step_seconds


def test_nodes_of_one_host_share_its_interface():
    job = describe_job()
    separate = describe_cluster(12, network_gbit_s=0.5)
    shared = describe_cluster(12, network_gbit_s=0.5, host=[f"h{i // 4}" for i in range(12)])
    plan = plan_job(job, separate, "data")
    assert get_step_seconds(job, shared, plan) > 2 * plan.predicted.step_seconds


def test_sending_takes_the_cpu_of_a_single_core_node():
    job = describe_job()
    cheap = describe_cluster(4, network_cpu_seconds_per_gb=0.0)
    simulated = find_plan(job, cheap, "data")
    cpu_seconds = 2 * 4e-9 * get_link_bytes(simulated, "NIC out", "host0", 10)
    costly = describe_cluster(4, network_cpu_seconds_per_gb=4.0)
    increase = get_step_seconds(job, costly, simulated.plan) - simulated.simulation.step_seconds
    assert increase == pytest.approx(cpu_seconds, rel=0.2)


def test_a_slow_disk_bounds_the_step():
    simulated = find_plan(
        describe_job(checkpoint=FULL_STATE), describe_cluster(2, disk_write_mb_s=5.0), "data"
    )
    write_seconds = 12 * simulated.problem.graph.parameter_count / 5e6
    assert simulated.plan.predicted.step_seconds == pytest.approx(write_seconds, rel=0.02)


def test_a_straggler_costs_about_its_capacity():
    job = describe_job(batch_size=940)
    slow = describe_cluster(32, gflops_per_core=[100 / 3] + [100.0] * 31)
    plan = plan_job(job, describe_cluster(32), "data")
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


@pytest.mark.parametrize(("tokens", "expected"), [(32 * 256, 1.155), (256, 1.02)])
def test_uncertain_speeds_cost_the_wait_for_the_slowest_node_unless_work_moves(tokens, expected):
    job = describe_job(batch_size=256)
    exact = describe_cluster(8)
    strategy = replace(plan_job(job, exact, "data").strategy, micro_batch_tokens=tokens)
    plan = build_plan(job, exact, strategy)
    drifting = describe_cluster(8, speed_deviation=0.1)
    # The expected maximum of 8 normal variables is 1.42 deviations.
    rise_seconds = get_step_seconds(job, drifting, plan) - plan.predicted.step_seconds
    _, problem, _, simulation = simulate_plan(job, exact, plan)
    busy = [simulation.busy_seconds[node.cores] for node in problem.hardware.node_resources]
    assert (max(busy) + rise_seconds) / fmean(busy) == pytest.approx(expected, abs=0.01)


def test_the_delay_between_racks_applies_only_to_replicas_that_span_them():
    job = describe_job(batch_size=1)
    plan = plan_job(job, describe_cluster(2), "tensor")
    together, apart = (
        get_step_seconds(job, replace(cluster, cross_rack_round_trip_ms=20.0), plan)
        for cluster in (describe_cluster(2, nodes_per_rack=count) for count in (2, 1))
    )
    assert together == plan.predicted.step_seconds
    assert apart > together + 6 * 4 * 0.02


def test_a_sample_of_the_replicas_predicts_the_whole_step(monkeypatch):
    job = describe_job(256, 2, batch_size=390)
    cluster = describe_cluster(26, nodes_per_rack=13, uplink_gbit_s=10.0)
    strategy = plan_job(job, describe_cluster(2), "pipeline").strategy
    stages = tuple(
        replace(stage, replicas=tuple((13 * index + offset,) for offset in range(13)))
        for index, stage in enumerate(strategy.stages)
    )
    plan = build_plan(job, cluster, replace(strategy, stages=stages, micro_batch_tokens=256))
    whole = simulate_plan(job, cluster, plan)
    monkeypatch.setattr(folding, "_SAMPLED_TASK_COUNT", 100)
    sampled = simulate_plan(job, cluster, plan)
    assert len(sampled.simulation.executor_spans) < 0.6 * len(whole.simulation.executor_spans)
    assert sampled.simulation.step_seconds == pytest.approx(plan.predicted.step_seconds, rel=0.03)
    assert sum(sampled.simulation.shares[0]) == pytest.approx(390)
    uplinks = (get_link_bytes(item, "uplink out", "rack0", 10) for item in (sampled, whole))
    assert next(uplinks) == pytest.approx(next(uplinks), rel=0.02)


def test_a_sample_of_a_sliced_step_has_as_many_slots_for_each_micro_batch(monkeypatch):
    job = describe_job(256, 2, batch_size=360)
    cluster = describe_cluster(22)
    strategy = plan_job(job, describe_cluster(3), "pipeline").strategy
    groups = (range(4), range(4, 13), range(13, 22))
    stages = tuple(
        replace(stage, replicas=tuple(zip(nodes)), defer_weight_gradients=True)
        for stage, nodes in zip(strategy.stages, groups, strict=True)
    )
    plan = build_plan(job, cluster, replace(strategy, stages=stages, micro_batch_tokens=256))
    slots = ((3,) * 4, (8,) * 9, (8,) * 9)
    schedule = replace(plan.schedule, slots=slots, sliced_count=360, backward_sliced_count=360)
    _, problem, assembly, _ = simulate_plan(job, cluster, replace(plan, schedule=schedule))
    # The 3,240 tasks would give a factor of 2, and their 2,160 further slices make it 3.
    monkeypatch.setattr(folding, "_SAMPLED_TASK_COUNT", 800)
    sample = folding.Folding(problem.hardware, assembly).sample.schedule
    assert sample.micro_batch_count == 120
    assert sample.slots == ((4,), (8,) * 3, (8,) * 3)
    assert folding.get_fold_factor(problem.hardware, [stages[1].replicas], 5400, 72, True) == 1
