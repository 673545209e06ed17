"""The quality and the repeatability of the search."""

from itertools import product
from random import Random

import pytest

from soapstone.planner.planning import plan_job
from soapstone.planner.problem import Problem
from soapstone.planner.search.enumeration import BASELINE_NAMES, Enumerator, get_penalty
from soapstone.planner.search.finalists import simulate_strategy
from soapstone.planner.search.mcmc import search_mcmc
from soapstone.planner.search.proposer import Proposer
from soapstone.planner.search.styles import Style
from soapstone.planner.search.tiers import refine_candidate
from soapstone.planner.workload import list_token_budgets
from soapstone.program.checker import check_strategy
from soapstone.spec.plan import Split, Stage, Strategy
from tests.support.planning import FULL_STATE, describe_cluster, describe_job

SLOW_NETWORK = {"network_gbit_s": 1.0, "network_cpu_seconds_per_gb": 4.0}
CLUSTERS = {
    "fast network": describe_cluster(6),
    "slow network": describe_cluster(7, **SLOW_NETWORK),
    "mixed speeds": describe_cluster(5, gflops_per_core=[150.0, 50.0, 100.0, 50.0, 150.0]),
    "capped uplinks": describe_cluster(8, nodes_per_rack=4, uplink_gbit_s=0.5),
}


def get_step_seconds(job, cluster, name):
    return plan_job(job, cluster, name).predicted.step_seconds


def list_two_node_strategies(problem):
    """Yield every budget, cut, node order and deferral, and every regular split, on two nodes."""
    count, builder = len(problem.graph.operators), Enumerator(problem).builder
    for tokens in list_token_budgets(problem.job):
        yield Strategy((Stage((Split(),) * count, ((0,), (1,))),), tokens)
        for first, second in [(0, 1), (1, 0)]:
            yield Strategy((Stage((Split(),) * count, ((first,),)),), tokens)
            for style in (Style(2, 1), Style(1, 2)):
                splits = builder.get_splits(style, tokens)
                yield Strategy((Stage(splits, ((first, second),)),), tokens)
            for cut, early, late in product(range(1, count), [False, True], [False, True]):
                stages = (
                    Stage((Split(),) * cut, ((first,),), defer_weight_gradients=early),
                    Stage((Split(),) * (count - cut), ((second,),), defer_weight_gradients=late),
                )
                yield Strategy(stages, tokens)


def test_mcmc_leaves_a_local_minimum():
    def get_cost(state):
        return {2: 1.0, 9: 0.9}.get(state, 1.01)

    def propose_state(state, random):
        return min(9, max(0, state + random.choice([-1, 1])))

    costs = search_mcmc(2, propose_state, get_cost, 2000, Random(0))
    assert min(costs, key=costs.get) == 9


@pytest.mark.parametrize("options", [{}, SLOW_NETWORK, {"gflops_per_core": [40.0, 130.0]}])
@pytest.mark.parametrize("batch_size", [1, 4])
@pytest.mark.parametrize("overrides", [{}, {"checkpoint": FULL_STATE}], ids=["log", "full_state"])
def test_the_search_finds_the_brute_force_optimum(options, batch_size, overrides):
    job = describe_job(512, 1, batch_size=batch_size, **overrides)
    cluster = describe_cluster(2, **options)
    problem = Problem(job, cluster)
    strategies = list(list_two_node_strategies(problem))
    enumerator = Enumerator(problem)
    candidates = sorted(map(enumerator.evaluate_strategy, strategies), key=lambda c: c.cost)
    refined = refine_candidate(problem, enumerator, candidates[-1], 3000, Random(0))[0]
    assert refined.cost <= candidates[0].cost

    def simulate_cost(strategy):
        assembly, simulation = simulate_strategy(problem, strategy, {})
        task_count = assembly.schedule.micro_batch_count * sum(
            2 + stage.defer_weight_gradients for stage in strategy.stages
        )
        return simulation.step_seconds * get_penalty(strategy, problem.hardware, task_count)

    assert simulate_cost(plan_job(job, cluster).strategy) <= 1.01 * min(
        map(simulate_cost, strategies)
    )


@pytest.mark.parametrize("cluster", CLUSTERS.values(), ids=CLUSTERS)
def test_the_search_is_never_worse_than_a_baseline(cluster):
    job = describe_job(layer_count=4, batch_size=16)
    baseline_seconds = min(get_step_seconds(job, cluster, name) for name in BASELINE_NAMES)
    assert get_step_seconds(job, cluster, "search") <= 1.002 * baseline_seconds


def test_a_batch_smaller_than_the_cluster_uses_all_nodes():
    job = describe_job(2048, 2, sequence_length=2048, batch_size=2)
    cluster = describe_cluster(8, cores=4, network_gbit_s=25.0)
    plan = plan_job(job, cluster)
    assert plan.node_count == 8
    assert plan.predicted.step_seconds < 0.4 * get_step_seconds(job, cluster, "data")


def test_a_fast_rank_gets_more_shards_of_a_single_sample():
    job = describe_job(2048, 2, sequence_length=512, batch_size=1)
    cluster = describe_cluster(3, gflops_per_core=[120.0, 60.0, 60.0])
    plan = plan_job(job, cluster)
    (stage,) = plan.strategy.stages
    nodes = [stage.replicas[0][rank] for rank in stage.splits[-1].ranks]
    assert sorted(nodes) == [0, 0, 1, 2]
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
    enumerator = Enumerator(problem)
    proposer, strategy = (
        Proposer(problem, enumerator.builder),
        enumerator.list_regular()[0].strategy,
    )
    widths, stage_counts = set(), set()
    for _ in range(1500):
        strategy = proposer.propose_strategy(strategy, random) or strategy
        check_strategy(job, problem.graph, strategy, 8)
        groups = {stage.replicas for stage in strategy.stages}
        nodes = [node for replicas in groups for replica in replicas for node in replica]
        assert len(set(nodes)) == len(nodes)
        assert enumerator.evaluate_strategy(strategy).cost > 0
        widths |= {stage.width for stage in strategy.stages}
        stage_counts.add(len(strategy.stages))
    assert len(widths) > 2 and len(stage_counts) > 2
