"""Folded schedules against the simulator, and the descent that they guide."""

import pytest

from soapstone.planner.cost.folding import FoldedStep
from soapstone.planner.problem import Problem
from soapstone.planner.search.descent import Descent
from soapstone.planner.search.enumeration import Enumerator
from soapstone.planner.search.finalists import simulate_strategy
from soapstone.planner.search.layouts import Layout
from soapstone.planner.search.styles import Style
from tests.support.planning import describe_cluster, describe_job

PIPELINE = Layout(Style(), 256, (6,) * 4, defer_weight_gradients=True)


@pytest.fixture(scope="module")
def problem():
    job = describe_job(1024, 12, batch_size=48)
    return Problem(job, describe_cluster(24, network_gbit_s=25.0))


def simulate_seconds(problem, strategy):
    return simulate_strategy(problem, strategy, {}).simulation.step_seconds


@pytest.mark.parametrize("factor", [1.0, 3.0, 6.0])
@pytest.mark.parametrize("stages_per_group", [1, 2])
def test_a_folded_schedule_is_close_to_the_simulation(problem, stages_per_group, factor):
    enumerator = Enumerator(problem)
    strategy = enumerator.builder.build_strategy(
        PIPELINE._replace(stages_per_group=stages_per_group)
    )
    seconds = FoldedStep(problem, enumerator.estimator, strategy, factor).estimate_seconds()
    assert seconds == pytest.approx(simulate_seconds(problem, strategy), rel=0.1)


def test_lap_growth_shortens_the_first_stage_of_each_group(problem):
    layout = PIPELINE._replace(stages_per_group=2, lap_growth=2.0)
    builder = Enumerator(problem).builder
    sizes = [len(stage.splits) for stage in builder.build_strategy(layout).stages]
    assert sum(sizes[4:]) / sum(sizes[:4]) == pytest.approx(2.0, rel=0.2)


def test_the_descent_improves_a_poor_layout(problem):
    enumerator = Enumerator(problem)
    start = enumerator.evaluate_layout(PIPELINE._replace(defer_weight_gradients=False))
    descent = Descent(problem, enumerator)
    descent.descend([start], 0.3)
    best = descent.list_ranked()[0].strategy
    assert simulate_seconds(problem, best) < 0.9 * simulate_seconds(problem, start.strategy)
