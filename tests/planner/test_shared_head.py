"""Plans whose last stage runs on the replicas of all groups."""

import pytest

from soapstone.planner.cost.estimator import estimate_layout
from soapstone.planner.planning import build_plan, plan_job
from soapstone.planner.problem import Problem
from soapstone.planner.search.finalists import simulate_strategy
from soapstone.planner.search.shapes import LayoutBuilder, Shape
from soapstone.planner.simulator import folding
from tests.support.planning import describe_cluster, describe_job

NODE_COUNT = 24


@pytest.fixture(scope="module")
def problem():
    job = describe_job(512, 8, vocabulary_size=8192, batch_size=192)
    return Problem(job, describe_cluster(NODE_COUNT, network_gbit_s=100.0))


def build_layout(problem, group_count):
    shape = Shape(1, 256, NODE_COUNT, group_count, 8, is_deferred=True, shares_head=True)
    return LayoutBuilder(problem).build_layout(shape)


def simulate_layout(problem, layout):
    return simulate_strategy(problem, layout.build_strategy(problem.hardware), {}).simulation


def test_the_head_does_not_stay_on_the_group_before_it(problem):
    layout = build_layout(problem, 4)
    simulation = simulate_layout(problem, layout)
    assert sum(simulation.shares[-1][-6:]) < 192 / 3
    estimate = estimate_layout(problem, layout)
    assert estimate.step_seconds == pytest.approx(simulation.step_seconds, rel=0.1)


def test_a_sample_of_the_replicas_predicts_the_whole_step(problem, monkeypatch):
    layout = build_layout(problem, 2)
    whole = simulate_layout(problem, layout)
    monkeypatch.setattr(folding, "_SAMPLED_TASK_COUNT", 1000)
    sampled = simulate_layout(problem, layout)
    assert len(sampled.executor_spans) < 0.6 * len(whole.executor_spans)
    assert sampled.step_seconds == pytest.approx(whole.step_seconds, rel=0.03)


def test_a_repair_keeps_the_head_on_all_nodes(problem):
    job = problem.job
    cluster = problem.hardware.cluster
    previous = build_plan(job, cluster, build_layout(problem, 4).build_strategy(problem.hardware))
    plan = plan_job(job, cluster.select_nodes(cluster.nodes[1:]), previous=previous)
    assert len(plan.strategy.stages) == 9
    assert len(plan.strategy.stages[-1].replicas) == NODE_COUNT - 1
