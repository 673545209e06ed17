"""The first level of the search: exact minimization, and the splits that it finds."""

from itertools import product

import numpy as np
import pytest

from soapstone.planner.assembly import Assembler
from soapstone.planner.cost.operator_costs import StageCost
from soapstone.planner.layout import RecomputationScope
from soapstone.planner.problem import Problem
from soapstone.planner.search.elimination import minimize_sum
from soapstone.planner.search.shapes import LayoutBuilder
from soapstone.spec.plan import Stage, Strategy
from tests.support.planning import describe_cluster, describe_job


@pytest.mark.parametrize("seed", range(5))
def test_elimination_finds_the_minimum_of_brute_force(seed):
    random = np.random.default_rng(seed)
    sizes = random.integers(1, 4, 6)
    scopes = [(0, 1, 2), (3, 1), (2, 4), (4, 3, 5), (5, 0), (2,)]
    tables = [(scope, random.random(sizes[list(scope)])) for scope in scopes]

    def sum_costs(values):
        return sum(costs[tuple(values[v] for v in scope)] for scope, costs in tables)

    optimum = min(map(sum_costs, product(*map(range, sizes))))
    assert sum_costs(minimize_sum(tables)) == pytest.approx(optimum)


@pytest.fixture(scope="module")
def long_context():
    job = describe_job(1024, 2, sequence_length=16384, batch_size=1)
    problem = Problem(job, describe_cluster(4, cores=16, memory_bytes=1 << 36))
    return problem, LayoutBuilder(problem).get_styles(4, 16384)


def test_a_long_context_cuts_attention_by_heads_and_the_rest_by_tokens(long_context):
    problem, styles = long_context
    splits = styles.get_frontier(RecomputationScope.NONE)[0].splits
    by_name = dict(zip((op.name for op in problem.graph.operators), splits, strict=True))
    assert by_name["layers.1.attention.core"].feature_degrees == (4,)
    assert by_name["layers.1.mlp.up"].token_degree == 4


def test_the_frontier_trades_transfers_for_weights(long_context):
    costs = [
        StageCost(*style.prefix_costs[-1])
        for style in long_context[1].get_frontier(RecomputationScope.NONE)
    ]
    assert len(costs) > 2
    assert costs[-1].weight_elements < 0.5 * costs[0].weight_elements
    assert costs[-1].transfer_bytes > 2 * costs[0].transfer_bytes


@pytest.mark.parametrize("recomputation", RecomputationScope)
@pytest.mark.parametrize("index", [0, -1])
def test_a_style_has_about_the_traffic_of_its_lowering(long_context, recomputation, index):
    problem, styles = long_context
    style = styles.get_frontier(recomputation)[index]
    strategy = Strategy((Stage(style.splits, ((0, 1, 2, 3),)),), 16384)
    (profiles,) = Assembler(problem, strategy).assemble({}).profiles
    sent_bytes = sum(size for profile in profiles for size, _ in profile.traffic.values())
    assert StageCost(*style.prefix_costs[-1]).transfer_bytes == pytest.approx(
        sent_bytes / 4, rel=0.2
    )
