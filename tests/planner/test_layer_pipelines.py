"""Pipelines of whole layers on separate groups, and the nodes that their stages get."""

from random import Random

import pytest
from msgspec.structs import replace

from soapstone.planner.planning import build_plan, find_plan, plan_job
from soapstone.planner.problem import Problem
from soapstone.planner.search.candidates import Explorer
from soapstone.planner.search.layer_pipelines import PipelineBuilder, PipelineShape
from soapstone.program.checker import check_strategy
from soapstone.spec.job import Model
from soapstone.spec.precision import Precision
from tests.support.planning import describe_cluster, describe_job

JOB = describe_job(layer_count=8, vocabulary_size=16384, sequence_length=512, batch_size=32)
SHAPE = PipelineShape(tokens=512, layer_count=1, head_width=2, exchange="direct")


def build_pipeline(cluster, job=JOB, shape=SHAPE):
    problem = Problem(job, cluster)
    layout = PipelineBuilder(Explorer(problem, "search")).build_layout(shape)
    return layout and layout.build_strategy(problem.hardware)


def list_nodes(*stages):
    return [node for stage in stages for nodes in stage.replicas for node in nodes]


@pytest.mark.parametrize("precision", Precision)
def test_stages_start_at_an_mlp_in_every_precision(precision):
    problem = Problem(describe_job(layer_count=10, precision=precision), describe_cluster(60))
    layout = PipelineBuilder(Explorer(problem, "search")).find_candidate().layout
    names = [problem.graph.operators[cut - 1].name for cut in layout.cuts[1:-2]]
    assert names == [f"layers.{layer}.attention.residual" for layer in range(10)]


def test_there_is_no_pipeline_with_about_one_node_for_each_layer():
    problem = Problem(describe_job(layer_count=10), describe_cluster(12))
    assert PipelineBuilder(Explorer(problem, "search")).find_candidate() is None


@pytest.mark.parametrize("seed", range(30))
def test_each_node_is_in_one_stage_on_any_cluster(seed):
    random = Random(seed)
    count = random.randint(4, 90)
    cluster = describe_cluster(
        count,
        nodes_per_rack=random.choice([None, 1, 3, 16, 40]),
        cores=random.choices([1, 1, 1, 2, 8][: random.randint(3, 5)], k=count),
        network_cpu_seconds_per_gb=[random.uniform(1, 12) for _ in range(count)],
    )
    job = describe_job(layer_count=random.randint(2, 6), batch_size=96, is_tied=seed % 2 == 0)
    shape = PipelineShape(256, random.randint(1, 3), random.choice([1, 2, 4]), "direct")
    if strategy := build_pipeline(cluster, job, shape):
        check_strategy(job, Problem(job, cluster).graph, strategy, count)
        nodes = list_nodes(*strategy.stages)
        assert count - shape.head_width < len(nodes) == len(set(nodes))
    else:
        assert count < 30


def test_slow_nodes_and_expensive_links_get_no_stage_with_many_parameters():
    speeds = [50.0 if node % 16 == 3 else 100.0 for node in range(48)]
    costs = [16.0 if node % 16 == 7 else 8.0 for node in range(48)]
    cluster = describe_cluster(48, gflops_per_core=speeds, network_cpu_seconds_per_gb=costs)
    first, *_, head = build_pipeline(cluster).stages
    assert {3, 7, 19, 23, 35, 39} <= set(list_nodes(first, head))


def test_no_layer_has_replicas_in_two_racks():
    _, *layers, _ = build_pipeline(describe_cluster(96, nodes_per_rack=24, uplink_gbit_s=5)).stages
    assert [len({node // 24 for node in list_nodes(stage)}) for stage in layers] == [1] * 8


def test_equal_stages_get_equal_sums_of_speeds():
    random = Random(0)
    speeds = [random.uniform(60, 140) for _ in range(96)]
    _, *layers, _, _ = build_pipeline(describe_cluster(96, gflops_per_core=speeds)).stages
    sums = [sum(speeds[node] for node in list_nodes(stage)) for stage in layers]
    assert max(sums) - min(sums) < max(speeds)


def test_the_head_owns_the_first_experts_whose_replicas_are_in_all_racks():
    config = JOB.model.config | {"model_type": "olmoe", "num_experts": 16, "num_experts_per_tok": 2}
    job = replace(JOB, model=Model(config), precision=Precision.BFLOAT16, global_batch_size=64)
    cluster = describe_cluster(
        64, nodes_per_rack=16, uplink_gbit_s=6, network_cpu_seconds_per_gb=8.0
    )
    plan, problem, *_ = find_plan(job, cluster, is_quick=True)
    _, first, *_, head = plan.strategy.stages
    assert len({node // 16 for node in list_nodes(first)}) == 4
    survivors = cluster.select_nodes(cluster.nodes[:-1])
    for item in (plan, plan_job(job, survivors, previous=plan, keeps_stages=True)):
        chunks = zip(problem.graph.chunks, item.list_owners(), strict=True)
        owners = [node for chunk, node in chunks if "layers.0.mlp.experts" in chunk.parameter.name]
        assert sum(node in list_nodes(head) for node in owners) > 0.8 * len(owners)


@pytest.mark.parametrize(("uplink_gbit_s", "exchange"), [(2, "rack"), (20, "direct")])
def test_only_thin_uplinks_get_relays(uplink_gbit_s, exchange):
    cluster = describe_cluster(
        96, nodes_per_rack=24, uplink_gbit_s=uplink_gbit_s, network_cpu_seconds_per_gb=8.0
    )
    builder = PipelineBuilder(Explorer(Problem(JOB, cluster), "search"))
    assert builder.find_candidate().layout.exchange == exchange


def test_a_wide_head_keeps_the_slices_of_the_other_stages():
    cluster = describe_cluster(48)
    schedule = build_plan(JOB, cluster, build_pipeline(cluster)).schedule
    assert schedule.sliced_count == schedule.backward_sliced_count == schedule.micro_batch_count


@pytest.mark.parametrize("keeps_stages", [True, False])
def test_a_pipeline_is_repaired_after_the_loss_of_a_rank_of_its_head(keeps_stages):
    cluster = describe_cluster(48, network_cpu_seconds_per_gb=8.0)
    previous = build_plan(JOB, cluster, build_pipeline(cluster))
    lost = previous.strategy.stages[-1].replicas[0][1]
    survivors = cluster.select_nodes([n for index, n in enumerate(cluster.nodes) if index != lost])
    plan = plan_job(JOB, survivors, previous=previous, keeps_stages=keeps_stages)
    assert [stage.width for stage in plan.strategy.stages] == [1] * 9 + [2]
    assert plan.schedule.backward_sliced_count == previous.schedule.backward_sliced_count
    rebuilt = build_plan(JOB, survivors, plan.strategy)
    head_count = len(previous.strategy.stages[-1].replicas)
    slowdown = head_count / (head_count - 1)
    assert rebuilt.predicted.step_seconds < slowdown * previous.predicted.step_seconds


def test_a_quick_search_is_not_slower_than_the_pipeline():
    cluster = describe_cluster(48, network_cpu_seconds_per_gb=8.0, speed_deviation=0.1)
    problem = Problem(JOB, cluster)
    layout = PipelineBuilder(Explorer(problem, "search")).find_candidate().layout
    pipeline = build_plan(JOB, cluster, layout.build_strategy(problem.hardware))
    plan = find_plan(JOB, cluster, is_quick=True).plan
    assert plan.predicted.step_seconds <= 1.01 * pipeline.predicted.step_seconds
