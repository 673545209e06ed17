"""No choice of the task policy, and no order of delivery, changes a bit."""

from random import Random

import pytest
from msgspec.structs import replace

from soapstone.planner.planning import build_plan, plan_job
from soapstone.program import preemption
from soapstone.program.policy.router import Router
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.jobs import SPARSE_FAMILIES, build_tiny_job
from tests.support.planning import build_deferring_plan
from tests.support.random_cases import draw_case


def draw_schedule(plan, random):
    """Return `plan` with so few slots and lanes that they are the limit."""
    slots = tuple(tuple(random.randint(1, 3) for _ in row) for row in plan.schedule.slots)
    schedule = replace(plan.schedule, slots=slots, lane_count=random.randint(1, 3))
    return replace(plan, schedule=replace(schedule, sliced_count=random.randint(0, 3)))


def choose_random_replica(random, router):
    return random.choice(sorted(router._accepting)) if router._accepting else None


@pytest.mark.parametrize("seed", range(24))
def test_random_strategies_equal_the_reference_with_any_routes_and_deliveries(
    tmp_path, monkeypatch, seed
):
    random = Random(seed)
    monkeypatch.setattr(
        Router, "_choose_replica", lambda self, _: choose_random_replica(random, self)
    )
    monkeypatch.setattr(preemption, "MIN_PIECE_FLOPS", 0)
    job, plan = draw_case(tmp_path, seed, ("gpt2", "llama", "qwen2", *SPARSE_FAMILIES))
    with use_one_cpu():
        results = run_engines(job, draw_schedule(plan, random), delivery_seed=seed)
    assert results == run_reference(job)


def test_weight_gradients_in_pieces_equal_the_reference(tmp_path, monkeypatch):
    monkeypatch.setattr(preemption, "MIN_PIECE_FLOPS", 0)
    config = {"num_hidden_layers": 1, "tie_word_embeddings": True}
    job = build_tiny_job(
        tmp_path, packing="document", global_batch_size=12, config=config, last_step=2
    )
    expected, fractions = run_reference(job), set()

    def record_fractions(index, engine, step):
        fractions.update(timing.fraction for timing in engine._executor.timings)

    for seed in range(8):
        plan = draw_schedule(
            build_deferring_plan(job, build_cluster(4), "random", seed), Random(seed)
        )
        with use_one_cpu():
            results = run_engines(job, plan, before_step=record_fractions, delivery_seed=seed)
        assert results == expected, seed
    assert min(fractions) < 0.5


@pytest.mark.parametrize("topology", ["direct", "ring"])
def test_only_workers_without_tasks_probe_their_cpu(tmp_path, monkeypatch, topology):
    monkeypatch.setattr(
        Router, "_choose_replica", lambda self, _: 1 if 1 in self._accepting else None
    )
    job, cluster = build_tiny_job(tmp_path, last_step=3, global_batch_size=9), build_cluster(3)
    strategy = replace(plan_job(job, cluster, "data").strategy, gradient_exchange=topology)
    plan, shares = build_plan(job, cluster, strategy), {}

    def record_share(index, engine, step):
        shares[index] = engine.work.idle_cpu_share

    assert run_engines(job, plan, before_step=record_share) == run_reference(job)
    assert shares.pop(plan.strategy.stages[0].replicas[1][0]) is None
    assert min(shares.values()) > 0
