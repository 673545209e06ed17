"""The quality and the repeatability of the search."""

from itertools import product
from random import Random

import pytest

from soapstone.planner.cost.rates import STEP_SECONDS
from soapstone.planner.memory.fit import select_allowed_nodes
from soapstone.planner.memory.slots import Policy
from soapstone.planner.planning import plan_job
from soapstone.planner.problem import Problem
from soapstone.planner.search.baselines import BASELINE_NAMES
from soapstone.planner.search.evaluation import Evaluator
from soapstone.planner.search.moves import MoveSampler
from soapstone.planner.search.shapes import Shape, ShapeBuilder
from soapstone.planner.search.styles import Style
from soapstone.planner.workload import list_token_budgets
from soapstone.program.checker import check_strategy
from soapstone.spec.job import Resources
from soapstone.spec.plan import Split, Stage, Strategy
from tests.support.planning import describe_cluster, describe_job

SLOW_NETWORK = {"network_gbit_s": 1.0, "network_cpu_seconds_per_gb": 4.0}
CLUSTERS = {
    "fast network": describe_cluster(6),
    "slow network": describe_cluster(7, **SLOW_NETWORK),
    "mixed speeds": describe_cluster(5, gflops_per_core=[150.0, 50.0, 100.0, 50.0, 150.0]),
    "capped uplinks": describe_cluster(8, nodes_per_rack=4, uplink_gbit_s=0.5),
}


def get_step_seconds(job, cluster, name):
    return plan_job(job, cluster, name, search_seconds=1).predicted.step_seconds


def list_two_node_strategies(problem):
    """Yield every budget, cut, node order and deferral, and every regular split, on two nodes."""
    count, builder = len(problem.graph.operators), ShapeBuilder(problem)
    for tokens in list_token_budgets(problem.job):
        yield Strategy((Stage((Split(),) * count, ((0,), (1,))),), tokens)
        for first, second in [(0, 1), (1, 0)]:
            yield Strategy((Stage((Split(),) * count, ((first,),)),), tokens)
            for style in (Style(tokens, 2), Style(tokens, 2, None)):
                splits = builder.styles.get_splits(style).splits
                yield Strategy((Stage(splits, ((first, second),)),), tokens)
            for cut, early, late in product(range(1, count), [False, True], [False, True]):
                stages = (
                    Stage((Split(),) * cut, ((first,),), defer_weight_gradients=early),
                    Stage((Split(),) * (count - cut), ((second,),), defer_weight_gradients=late),
                )
                yield Strategy(stages, tokens)


@pytest.mark.parametrize("options", [{}, SLOW_NETWORK, {"gflops_per_core": [40.0, 130.0]}])
@pytest.mark.parametrize("batch_size", [1, 4])
def test_the_search_finds_the_brute_force_optimum(options, batch_size):
    job, cluster = describe_job(512, 1, batch_size=batch_size), describe_cluster(2, **options)
    problem = Problem(job, cluster)
    evaluator = Evaluator(problem)
    for strategy in list_two_node_strategies(problem):
        evaluator.evaluate_strategy(strategy, Policy())
    predicted = plan_job(job, cluster, search_seconds=1).predicted
    best_seconds = evaluator.assemble_best().simulation.step_seconds
    assert predicted.step_seconds <= 1.01 * best_seconds + STEP_SECONDS
    assert predicted.lower_bound_seconds <= predicted.step_seconds


def test_more_time_never_gives_a_slower_plan():
    job = describe_job(layer_count=4, batch_size=8)
    plans = (plan_job(job, CLUSTERS["slow network"], search_seconds=s) for s in (0, 0.3, 1))
    seconds = [plan.predicted.step_seconds for plan in plans]
    assert seconds == sorted(seconds, reverse=True)
    assert seconds[-1] < seconds[0]


@pytest.mark.parametrize(
    "fields",
    [
        {"gflops_per_core": [100.0] * 4 + [0.1]},
        {"network_gbit_s": [10.0] * 4 + [1e-3]},
        {"disk_write_mb_s": [1000.0] * 4 + [0.1]},
        {"disk_bytes": [1 << 40] * 4 + [0]},
    ],
)
def test_a_very_weak_node_costs_no_more_than_its_absence(fields):
    job = describe_job(layer_count=2, batch_size=240)
    seconds = get_step_seconds(job, describe_cluster(5, **fields), "search")
    assert seconds <= 1.01 * get_step_seconds(job, describe_cluster(4), "search")


def test_a_node_limit_selects_the_fastest_nodes():
    cluster = describe_cluster(4, gflops_per_core=[50.0, 100.0, 50.0, 100.0])
    selected = select_allowed_nodes(describe_job(resources=Resources(max_nodes=2)), cluster)
    assert [node.name for node in selected.nodes] == ["node1", "node3"]


@pytest.mark.parametrize("cluster", CLUSTERS.values(), ids=CLUSTERS)
def test_the_search_is_never_worse_than_a_baseline(cluster):
    job = describe_job(layer_count=4, batch_size=16)
    baseline_seconds = min(get_step_seconds(job, cluster, name) for name in BASELINE_NAMES)
    assert get_step_seconds(job, cluster, "search") <= baseline_seconds


def test_a_batch_smaller_than_the_cluster_uses_all_nodes():
    job = describe_job(2048, 2, sequence_length=2048, batch_size=2)
    cluster = describe_cluster(8, cores=4, network_gbit_s=25.0)
    plan = plan_job(job, cluster)
    assert plan.node_count == 8
    assert plan.predicted.step_seconds < 0.4 * get_step_seconds(job, cluster, "data")


def test_a_fast_rank_gets_more_shards_of_a_single_sample():
    job = describe_job(2048, 2, sequence_length=512, batch_size=1)
    cluster = describe_cluster(2, gflops_per_core=[180.0, 60.0])
    plan = plan_job(job, cluster)
    assert plan.predicted.step_seconds < 0.85 * get_step_seconds(job, cluster, "tensor")


def test_the_same_seed_gives_the_same_plan():
    job, cluster = describe_job(layer_count=3), CLUSTERS["mixed speeds"]
    first, second = (plan_job(job, cluster, search_seed=3) for _ in range(2))
    assert (first.strategy, first.schedule) == (second.strategy, second.schedule)
    assert (first.owners, first.predicted) == (second.owners, second.predicted)


@pytest.mark.parametrize("mean_sample_tokens", [None, 90])
def test_moves_keep_strategies_valid_and_groups_disjoint(mean_sample_tokens):
    job = describe_job(128, 2, mean_sample_tokens=mean_sample_tokens, token_block=64)
    speeds = [50.0, 100.0] * 4
    cluster = describe_cluster(8, nodes_per_rack=3, uplink_gbit_s=1.0, gflops_per_core=speeds)
    problem, random = Problem(job, cluster), Random(0)
    builder = ShapeBuilder(problem)
    sampler = MoveSampler(problem, builder, random)
    strategy = builder.build_strategy(Shape(Style(256), 8, 3))
    widths, stage_counts = set(), set()
    for _ in range(200):
        strategy = sampler.draw_neighbor(strategy)
        check_strategy(job, problem.graph, strategy, 8)
        groups = {stage.replicas for stage in strategy.stages}
        nodes = [node for replicas in groups for replica in replicas for node in replica]
        assert len(set(nodes)) == len(nodes)
        assert 0 < Evaluator(problem).evaluate_strategy(strategy, Policy(2)).cost < 100
        widths |= {stage.width for stage in strategy.stages}
        stage_counts.add(len(strategy.stages))
    assert len(widths) > 2 and len(stage_counts) > 2


def test_nodes_with_slow_disks_compute_without_owning_chunks():
    cluster = describe_cluster(4, disk_write_mb_s=[1000.0, 1.0, 1.0, 1.0])
    plan = plan_job(describe_job(layer_count=2), cluster, search_seconds=0.3)
    assert plan.node_count == 4
    assert set(plan.list_owners()) == {0}
