"""The costs of split operators against their lowering, and the exact search over them."""

from itertools import chain, product
from random import Random

import pytest

from soapstone.planner.cost.prices import COMPUTE_PRICES, get_transfer_prices
from soapstone.planner.memory.templates import lower_for_memory
from soapstone.planner.problem import Problem
from soapstone.planner.search.constraints import get_degrees
from soapstone.planner.search.layer_search import LayerSearch
from soapstone.planner.search.shapes import Shape, ShapeBuilder
from soapstone.planner.search.splits import list_splits
from soapstone.planner.search.styles import Style
from soapstone.program.arena_layout import ArenaLayout
from soapstone.program.instructions import Send
from soapstone.program.lowering import lower_strategy
from soapstone.spec.plan import Stage, Strategy
from tests.support.planning import describe_cluster, describe_job


def test_long_samples_get_attention_cut_by_heads_and_products_cut_by_tokens():
    job = describe_job(1024, 3, sequence_length=32768, batch_size=1)
    problem = Problem(job, describe_cluster(8, cores=64, network_gbit_s=25.0))
    fastest = LayerSearch(problem, 32768, 8).list_frontier()[0]
    for operator, split in zip(problem.graph.operators, fastest, strict=True):
        if operator.name.endswith(".core"):
            assert get_degrees(operator, split) == {"tokens": 1, "heads": 8}
        elif ".mlp." in operator.name:
            assert split.token_degree == 8


def test_the_frontier_trades_time_for_memory():
    problem = Problem(describe_job(2048, 2, sequence_length=2048), describe_cluster(4))
    styles = ShapeBuilder(problem).styles
    fastest, smallest = (styles.get_splits(Style(2048, 4, index)).total for index in (0, 9))
    prices = COMPUTE_PRICES + get_transfer_prices(problem, 4)
    assert prices @ fastest < prices @ smallest
    assert fastest.resident_weight_bytes > 2 * smallest.resident_weight_bytes


@pytest.mark.parametrize("gbit_s", [1.0, 100.0])
def test_no_change_of_three_consecutive_splits_improves_the_result(gbit_s):
    job = describe_job(1024, 2, sequence_length=1024)
    problem = Problem(job, describe_cluster(2, network_gbit_s=gbit_s))
    prices = COMPUTE_PRICES + get_transfer_prices(problem, 2)
    best = LayerSearch(problem, 1024, 2).find_splits(prices)
    options = [list_splits(operator, 2, 2) for operator in problem.graph.operators]

    def get_seconds(splits):
        return problem.get_costs(1024).list_costs(0, splits).sum(axis=0) @ prices

    changed = (
        (*best[:start], *window, *best[start + 3 :])
        for start in range(len(best) - 2)
        for window in product(*options[start : start + 3])
    )
    assert get_seconds(best) == pytest.approx(min(map(get_seconds, changed)))


@pytest.mark.parametrize("seed", range(4))
def test_the_bytes_between_ranks_are_those_of_the_lowered_program(seed):
    job = describe_job(1024, 2, sequence_length=2048, feature_block=256)
    problem = Problem(job, describe_cluster(4))
    random = Random(seed)
    splits = tuple(random.choice(list_splits(op, 4, 4)) for op in problem.graph.operators)
    strategy = Strategy((Stage(splits, ((0, 1, 2, 3),)),), 2048)
    (templates,) = lower_strategy(job, problem.graph, strategy).templates
    sent_bytes = max(
        sum(4 * item.view.region.element_count for item in items if isinstance(item, Send))
        for items in (chain(*template.phases.values()) for template in templates)
    )
    costs = problem.list_loads(strategy)[0].costs
    # The costs add the busiest rank of each transfer, which is not always the same one.
    assert sent_bytes <= costs.forward_bytes + costs.backward_bytes < 1.25 * sent_bytes


@pytest.mark.parametrize(
    ("precision", "frontier_index", "recomputation", "is_resident"),
    [("fp32", 0, 0, True), ("bf16", None, 1, False), ("int8", 0, 4, True)],
)
@pytest.mark.parametrize("offset", [1, 7])
def test_repeated_stages_get_the_memory_of_the_whole_lowering(
    precision, frontier_index, recomputation, is_resident, offset
):
    job = describe_job(256, 6, sequence_length=2048, precision=precision)
    problem = Problem(job, describe_cluster(3))
    shape = Shape(Style(2048, 3, frontier_index, recomputation), 1)
    (whole,) = ShapeBuilder(problem).build_strategy(shape).stages
    cuts = [0, *range(offset, len(whole.splits), 15), len(whole.splits)]
    parts = map(whole.splits.__getitem__, map(slice, cuts, cuts[1:]))
    stages = (Stage(part, whole.replicas, is_resident, is_resident, True) for part in parts)
    strategy = Strategy(tuple(stages), 2048)
    reduced, complete = (
        list(chain(*lowering.templates))
        for lowering in (
            lower_for_memory(problem, strategy, True)[0],
            lower_strategy(job, problem.graph, strategy),
        )
    )
    assert any(not template.phases[0] for template in reduced) == is_resident
    for pair in zip(reduced, complete, strict=True):
        assert pair[0].pool_bytes == pair[1].pool_bytes
        assert pair[0].resident_weights == pair[1].resident_weights
        assert len({ArenaLayout(problem.graph, [t], 0, []).size_bytes for t in pair}) == 1
