"""The quality and the repeatability of the search."""

from itertools import product
from random import Random

import pytest
from msgspec.structs import replace

from soapstone.planner.layout import RecomputationScope
from soapstone.planner.planning import plan_job, search_nodes
from soapstone.planner.problem import Problem
from soapstone.planner.search import finalists
from soapstone.planner.search.candidates import Explorer
from soapstone.planner.search.finalists import _Search, get_default_seconds, simulate_strategy
from soapstone.planner.search.moves import Proposer
from soapstone.planner.search.shapes import LayoutBuilder, Shape
from soapstone.planner.search.space import BASELINE_NAMES, Space
from soapstone.program.checker import check_strategy
from soapstone.spec.job import Resources
from tests.support.enumeration import find_optimum
from tests.support.planning import FULL_STATE, GIB, describe_cluster, describe_job

SLOW_NETWORK = {"network_gbit_s": 1.0, "network_cpu_seconds_per_gb": 4.0}
CLUSTERS = {
    "fast network": describe_cluster(6),
    "slow network": describe_cluster(7, **SLOW_NETWORK),
    "mixed speeds": describe_cluster(5, gflops_per_core=[150.0, 50.0, 100.0, 50.0, 150.0]),
    "capped uplinks": describe_cluster(8, nodes_per_rack=4, uplink_gbit_s=0.5),
}


def get_step_seconds(job, cluster, name="search", seconds=None):
    return plan_job(job, cluster, name, search_seconds=seconds).predicted.step_seconds


@pytest.mark.parametrize(
    ("batch_size", "options"),
    list(product([1, 4], [{}, SLOW_NETWORK, {"gflops_per_core": [40.0, 130.0]}])),
)
@pytest.mark.parametrize("overrides", [{}, {"checkpoint": FULL_STATE}], ids=["log", "full_state"])
def test_the_search_finds_the_brute_force_optimum(options, batch_size, overrides):
    job = describe_job(512, 1, batch_size=batch_size, **overrides)
    cluster = describe_cluster(2, **options)
    assert get_step_seconds(job, cluster, seconds=1.5) <= 1.001 * find_optimum(job, cluster)


@pytest.mark.parametrize("cluster", CLUSTERS.values(), ids=CLUSTERS)
def test_the_search_is_never_worse_than_a_baseline(cluster):
    job = describe_job(layer_count=4, batch_size=16)
    baseline_seconds = min(get_step_seconds(job, cluster, name) for name in BASELINE_NAMES)
    assert get_step_seconds(job, cluster) <= baseline_seconds


def test_a_batch_smaller_than_the_cluster_uses_all_nodes():
    job = describe_job(2048, 2, sequence_length=2048, batch_size=2)
    cluster = describe_cluster(8, cores=4, network_gbit_s=25.0)
    plan = plan_job(job, cluster)
    assert plan.node_count == 8
    assert plan.predicted.step_seconds < 0.4 * get_step_seconds(job, cluster, "data")


def test_a_pipeline_of_single_nodes_is_a_seed_with_fewer_samples_than_nodes():
    problem = Problem(describe_job(batch_size=4), describe_cluster(9))
    seeds = Space(problem, "search", 9).list_seeds()
    assert (1, 9) in {(shape.width, shape.group_count) for shape in seeds}


def test_a_stage_for_each_layer_is_a_seed_of_two_widths():
    problem = Problem(describe_job(layer_count=9), describe_cluster(24))
    seeds = Space(problem, "search", 24).list_seeds()
    assert {shape.width for shape in seeds if shape.group_count == 11} == {1, 2}


def test_recomputation_without_deferral_is_a_neighbor_if_memory_is_scarce():
    problem = Problem(describe_job(), describe_cluster(4))
    shape = Shape(1, 256, 4, 4, 4, is_deferred=True)
    expected = shape._replace(recomputation=RecomputationScope.BLOCKS, is_deferred=False)
    assert expected in Space(problem, "search", 4).list_neighbors(shape, saves_memory=True)


def test_a_fast_rank_gets_more_shards_of_a_single_sample():
    job = describe_job(2048, 2, sequence_length=512, batch_size=1)
    cluster = describe_cluster(3, gflops_per_core=[120.0, 60.0, 60.0])
    tensor_seconds = get_step_seconds(job, cluster, "tensor")
    assert get_step_seconds(job, cluster, seconds=1) < 0.85 * tensor_seconds
    # A sliced pipeline is faster here, so the unequal shards are simulated by themselves.
    explorer = Explorer(Problem(job, cluster), "search")
    explorer.explore(0)
    search = _Search(explorer)
    search._simulate_unequal_shards(explorer.list_ranked()[0])
    (stage,) = search.best.assembly.strategy.stages
    assert sorted(stage.replicas[0][rank] for rank in stage.splits[-1].ranks) == [0, 0, 1, 2]
    assert search.best.simulation.step_seconds < 0.85 * tensor_seconds


def test_the_same_seed_gives_the_same_plan():
    job = describe_job(layer_count=3)
    cluster = CLUSTERS["mixed speeds"]
    first, second = (plan_job(job, cluster, search_seed=3) for _ in range(2))
    assert replace(first, search_seconds=0) == replace(second, search_seconds=0)


def test_more_time_never_gives_a_slower_plan():
    job = describe_job(layer_count=2, batch_size=8)
    cluster = CLUSTERS["slow network"]
    seconds = [get_step_seconds(job, cluster, seconds=budget) for budget in (0, 0.3, 0.8, 2)]
    assert seconds == sorted(seconds, reverse=True)
    assert seconds[-1] < seconds[0]


def test_a_short_search_of_a_wide_job_keeps_its_time():
    job = describe_job(4096, 16, sequence_length=32768, batch_size=2, last_step=10_000)
    problem = Problem(job, describe_cluster(32, cores=8, memory_bytes=256 * GIB))
    step_seconds = []
    for seconds in (1.5, 3.0):
        explorer = Explorer(problem, "search")
        search = _Search(explorer)
        search.run(seconds)
        assert explorer.effort + search._effort <= seconds
        step_seconds.append(search.best.simulation.step_seconds)
    assert step_seconds[1] <= step_seconds[0]


def test_small_nodes_do_not_change_the_plan():
    job = describe_job(layer_count=2, batch_size=8)
    larger = describe_cluster(
        5, gflops_per_core=[100.0] * 4 + [0.5], memory_bytes=[16 * GIB] * 4 + [GIB // 2]
    )
    expected = plan_job(job, describe_cluster(4))
    assert search_nodes(job, larger).plan.strategy == expected.strategy


def test_max_nodes_selects_the_fast_generation():
    job = describe_job(layer_count=2, batch_size=8, resources=Resources(max_nodes=2))
    cluster = describe_cluster(4, gflops_per_core=[60.0, 60.0, 120.0, 120.0])
    assert search_nodes(job, cluster).plan.nodes == ("node2", "node3")


@pytest.mark.parametrize("name", ["search", *BASELINE_NAMES])
def test_no_plan_beats_the_lower_bound(name):
    job = describe_job(layer_count=2, batch_size=10)
    cluster = CLUSTERS["mixed speeds"]
    predicted = plan_job(job, cluster, name).predicted
    assert 0 < predicted.lower_bound_seconds < predicted.step_seconds
    assert name != "search" or predicted.step_seconds < 2 * predicted.lower_bound_seconds


@pytest.mark.parametrize(("width", "stage_count"), [(1, 4), (1, 8), (2, 4)])
def test_an_estimate_is_close_to_the_simulation(width, stage_count):
    job = describe_job(1024, 12, batch_size=48)
    problem = Problem(job, describe_cluster(24, network_gbit_s=25.0))
    explorer = Explorer(problem, "search")
    shape = Shape(width, 256, 24, 4, stage_count, is_deferred=True)
    layout, _, estimate, *_ = explorer.add_layout(explorer.builder.build_layout(shape), shape)
    simulation = simulate_strategy(
        problem, layout.build_strategy(problem.hardware), {}, 1
    ).simulation
    assert estimate.step_seconds == pytest.approx(simulation.step_seconds, rel=0.1)


@pytest.mark.parametrize("mean_sample_tokens", [None, 90])
def test_moves_keep_strategies_valid_and_groups_disjoint(mean_sample_tokens):
    job = describe_job(128, 2, mean_sample_tokens=mean_sample_tokens, token_block=64)
    speeds = [50.0, 100.0] * 4
    cluster = describe_cluster(8, nodes_per_rack=3, uplink_gbit_s=1.0, gflops_per_core=speeds)
    explorer = Explorer(problem := Problem(job, cluster), "search")
    explorer.explore(0)
    ((layout, shape, *_),) = explorer.candidates.values()
    space = Space(problem, "search", 8)
    random = Random(0)
    proposer = Proposer(explorer.builder, random)
    proposer.saves_memory = True
    widths = set()
    stage_counts = set()
    for index in range(600):
        if index % 20 == 19:
            other = random.choice(space.list_neighbors(shape, saves_memory=True))
            if built := explorer.builder.build_layout(other):
                layout = built
                shape = other
        layout = proposer.propose_layout(layout, shape) or layout
        check_strategy(job, problem.graph, layout.build_strategy(problem.hardware), 8)
        nodes = [node for group in layout.list_groups() for node in group.nodes]
        assert len(set(nodes)) == len(nodes)
        explorer.add_layout(layout, shape)
        widths |= {stage.group.width for stage in layout.stages}
        stage_counts.add(len(layout.stages))
    assert len(widths) > 2 and len(stage_counts) > 2


@pytest.mark.parametrize(("speed_deviation", "max_ratio"), [(0.1, 1.05), (0.0, 1.25)])
def test_groups_mix_slow_and_fast_nodes_if_their_speeds_are_uncertain(speed_deviation, max_ratio):
    speeds = [100.0 + 2 * node for node in range(16)]
    cluster = describe_cluster(16, gflops_per_core=speeds, speed_deviation=speed_deviation)
    builder = LayoutBuilder(problem := Problem(describe_job(), cluster))
    layout = builder.build_layout(Shape(1, problem.job.max_sample_tokens, 16, 4, 4, sizing="equal"))
    sums = [sum(speeds[node] for node in group.nodes) for group in layout.list_groups()]
    assert max_ratio - 0.05 <= max(sums) / min(sums) < max_ratio


def test_the_estimate_of_data_parallelism_has_no_wait_for_slots():
    problem = Problem(describe_job(layer_count=1), describe_cluster(2))
    explorer = Explorer(problem, "search")
    shape = Shape(1, 256, 2)
    layout, _, estimate, *_ = explorer.add_layout(explorer.builder.build_layout(shape), shape)
    simulation = simulate_strategy(problem, layout.build_strategy(problem.hardware), {}).simulation
    assert estimate.step_seconds == pytest.approx(simulation.step_seconds, rel=0.05)


@pytest.mark.parametrize(
    ("node_count", "last_step", "expected_seconds"), [(2, 2, 0.4), (2, 100, 2), (8, 2, 4)]
)
def test_a_short_job_on_few_nodes_gets_a_short_search(node_count, last_step, expected_seconds):
    problem = Problem(describe_job(batch_size=4, last_step=last_step), describe_cluster(node_count))
    assert get_default_seconds(problem, 4.0) == pytest.approx(expected_seconds)


def test_a_quick_search_ends_once_it_stalls(monkeypatch):
    def count_simulations(is_quick):
        search = _Search(Explorer(problem, "search"), is_quick)
        search.run(1.0)
        assert search.best is not None
        return len(search._tried)

    monkeypatch.setattr(finalists, "_MAX_STALLED_SECONDS", 0.1)
    problem = Problem(describe_job(64, 2), describe_cluster(3))
    assert count_simulations(is_quick=True) < count_simulations(is_quick=False) / 2
