"""No choice of a task policy, and no order of delivery, changes a bit."""

from functools import partial
from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace

from soapstone.models.build import build_graph
from soapstone.planner.planning import build_plan, plan_job
from soapstone.runtime.policy_host import PolicyHost
from soapstone.spec.plan import Split, Stage, Strategy
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.jobs import build_tiny_job
from tests.support.planning import build_deferring_plan
from tests.support.random_cases import draw_case
from tests.support.random_policy import RandomAssignment


def draw_pipeline(job, generator, node_count):
    """Return stages that are cut between residual blocks, on random and overlapping nodes."""
    operators = build_graph(job).operators
    cuts = [index + 1 for index, item in enumerate(operators) if type(item).__name__ == "Add"]
    cuts = [0, *sorted(generator.sample(cuts, generator.randint(0, 3))), len(operators)]
    stages = [
        Stage(
            (Split(),) * (stop - start),
            tuple((n,) for n in generator.sample(range(node_count), generator.randint(1, 3))),
            resident_weights=generator.random() < 0.7,
            resident_accumulators=generator.random() < 0.7,
            defer_weight_gradients=generator.random() < 0.5,
        )
        for start, stop in pairwise(cuts)
    ]
    exchange = generator.choice(["direct", "ring"])
    return Strategy(tuple(stages), job.max_sample_tokens, exchange)


@pytest.mark.parametrize("seed", range(12))
def test_routes_and_orders_drawn_at_run_time_equal_the_reference(tmp_path, seed):
    generator = Random(seed)
    job = build_tiny_job(
        tmp_path,
        generator.choice(["llama", "qwen2"]),
        config={"num_hidden_layers": 2},
        packing=generator.choice(["concatenate", "document"]),
        last_step=3,
        validation_token_count=100,
        validate_every=2,
    )
    plan = build_plan(job, build_cluster(4), draw_pipeline(job, generator, 4))
    build = partial(RandomAssignment, seed, generator.randint(1, 3), generator.choice([3, 8]))
    assignments = []

    def propose_assignment(index, engine, step):
        if step == 1:
            engine.propose_assignment(1, build).result()
        else:
            assignments.append(type(engine.assignment))

    with use_one_cpu():
        results = run_engines(job, plan, before_step=propose_assignment, delivery_seed=seed)
    assert results == run_reference(job)
    assert set(assignments) == {RandomAssignment}


@pytest.mark.parametrize("seed", range(12))
def test_random_strategies_equal_the_reference_in_any_order_of_delivery(tmp_path, seed):
    job, plan = draw_case(tmp_path, seed)
    with use_one_cpu():
        results = run_engines(job, replace(plan, may_reassign=True), delivery_seed=seed)
    assert results == run_reference(job)


def test_early_weight_gradients_of_random_strategies_equal_the_reference(tmp_path, monkeypatch):
    random = Random(0)
    monkeypatch.setattr(PolicyHost, "is_ready", lambda *_: random.random() >= 0.7)
    config = {"num_hidden_layers": 1, "tie_word_embeddings": True}
    job = build_tiny_job(
        tmp_path, packing="document", global_batch_size=12, config=config, last_step=2
    )
    expected = run_reference(job)
    for seed in range(8):
        plan = build_deferring_plan(job, build_cluster(4), "random", seed)
        assert run_engines(job, plan) == expected, seed


def test_claims_equal_the_reference_in_any_order_of_delivery(tmp_path):
    job = build_tiny_job(tmp_path, config={"num_hidden_layers": 1}, global_batch_size=12)
    cluster = build_cluster(3)
    strategy = replace(plan_job(job, cluster, "data").strategy, micro_batch_tokens=32)
    plan = replace(build_plan(job, cluster, strategy), may_reassign=True)
    expected = run_reference(job)
    for seed in range(4):
        assert run_engines(job, plan, delivery_seed=seed) == expected, seed
