"""Pipelines of equal stages, on overlapping groups of nodes."""

import copy
from collections import defaultdict
from unittest.mock import Mock

import pytest

from soapstone.planner.assembly import Assembler
from soapstone.planner.cost.hardware import Hardware
from soapstone.planner.problem import Problem
from soapstone.planner.search import finalists
from soapstone.planner.search.staggering import build_staggered_pipeline
from soapstone.planner.simulator.step import simulate_step
from soapstone.program.checker import check_strategy
from soapstone.spec.plan import Split, Stage, Strategy
from soapstone.spec.precision import Precision
from tests.support.planning import describe_cluster, describe_job


def build_groups(problem, group_count):
    """Return a pipeline with equally many operators on each of `group_count` separate groups."""
    operator_count = len(problem.graph.operators)
    size = len(problem.hardware) // group_count
    stages = [
        Stage(
            (Split(),) * len(range(index, operator_count, group_count)),
            tuple((node,) for node in range(index * size, (index + 1) * size)),
            defer_weight_gradients=True,
        )
        for index in range(group_count)
    ]
    return Strategy(tuple(stages), problem.job.data.max_sample_tokens)


def list_stages_by_node(strategy):
    stages = defaultdict(list)
    for index, stage in enumerate(strategy.stages):
        for (node,) in stage.replicas:
            stages[node].append(index)
    return stages


@pytest.mark.parametrize("precision", Precision)
@pytest.mark.parametrize("node_count", [12, 24])
def test_each_node_takes_consecutive_stages(node_count, precision):
    job = describe_job(layer_count=10, precision=precision)
    problem = Problem(job, describe_cluster(node_count))
    strategy = build_staggered_pipeline(problem, build_groups(problem, 2))
    check_strategy(problem.job, problem.graph, strategy, node_count)
    stages = list_stages_by_node(strategy)
    assert len(stages) == node_count
    assert max(row[-1] - row[0] + 1 for row in stages.values()) == 2


@pytest.mark.parametrize("node_count", [4, 60])
def test_groups_overlap_neither_with_few_nodes_nor_with_many_for_each_layer(node_count):
    problem = Problem(describe_job(layer_count=10), describe_cluster(node_count))
    assert build_staggered_pipeline(problem, build_groups(problem, 2)) is None


def test_a_fast_node_takes_more_stages_and_a_slow_one_fewer():
    cores = [2] * 5 + [6, 2, 1] + [2] * 6
    problem = Problem(describe_job(layer_count=10), describe_cluster(14, cores=cores))
    strategy = build_staggered_pipeline(problem, build_groups(problem, 2))
    stages = list_stages_by_node(strategy)
    assert len(stages[5]) > len(stages[6]) > len(stages[7]) == 1


def test_overlapping_groups_pass_the_work_of_a_slow_node_on_to_other_stages():
    problem = Problem(describe_job(layer_count=8, batch_size=96), describe_cluster(12))
    strategy = build_staggered_pipeline(problem, build_groups(problem, 4))
    assembly = Assembler(problem, strategy).assemble({})
    slowed = copy.copy(problem)
    speeds = [100.0] * 12
    speeds[5] = 50.0
    slowed.hardware = Hardware(describe_cluster(12, gflops_per_core=speeds))
    seconds = simulate_step(problem, assembly).step_seconds
    # A separate group of three nodes, with as many copies of a weight, has 2.5 / 3 of its speed.
    assert simulate_step(slowed, assembly).step_seconds < seconds * 3 / 2.5


def test_three_nodes_have_no_regular_pipeline_for_one_layer_and_a_large_head():
    problem = Problem(describe_job(layer_count=1), describe_cluster(3))
    assert build_staggered_pipeline(problem, build_groups(problem, 2)) is None


def test_a_memory_bound_pipeline_is_also_simulated_with_all_micro_batches_in_slices(monkeypatch):
    simulate_strategy = Mock(wraps=finalists.simulate_strategy)
    monkeypatch.setattr(finalists, "simulate_strategy", simulate_strategy)
    job = describe_job(256, 4, sequence_length=1024, batch_size=16, vocabulary_size=1024)
    problem = Problem(job, describe_cluster(8, memory_bytes=464 << 20, network_gbit_s=1.0))
    finalists.search_strategy(problem, seconds=1.5)
    slices = [call.args[-1] for call in simulate_strategy.call_args_list if call.args[-1]]
    assert slices and all(s.backward_sliced_count == s.micro_batch_count for s in slices)
