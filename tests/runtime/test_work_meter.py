"""The figures that workers report for a step."""

import pytest
from msgspec.structs import replace

from soapstone.planner.planning import build_plan, plan_job
from soapstone.program import preemption
from tests.support.engines import build_cluster, run_engines
from tests.support.jobs import build_tiny_job
from tests.support.planning import build_deferring_plan


def sum_model_gflop(job, plan):
    by_node = {}

    def record_work(index, engine, step):
        by_node[index] = engine.work.model_gflop

    run_engines(job, plan, before_step=record_work)
    return sum(by_node.values())


def test_the_models_flops_depend_on_neither_pieces_nor_recomputation(tmp_path, monkeypatch):
    job = build_tiny_job(tmp_path, last_step=2, global_batch_size=12)
    cluster = build_cluster(3)
    plan = plan_job(job, cluster, "data")
    (stage,) = plan.strategy.stages
    first, *middle, last = stage.splits
    splits = (first, *(replace(split, recompute=True) for split in middle), last)
    stages = (replace(stage, splits=splits),)
    recomputing = build_plan(job, cluster, replace(plan.strategy, stages=stages))
    expected = sum_model_gflop(job, plan)
    assert expected > 0
    monkeypatch.setattr(preemption, "MIN_PIECE_FLOPS", 0)
    for other in (recomputing, build_deferring_plan(job, cluster, "pipeline", 0)):
        assert sum_model_gflop(job, other) == pytest.approx(expected)
