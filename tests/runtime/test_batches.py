"""When a node reads micro-batches, and how long it keeps them."""

import weakref

import pytest
from msgspec.structs import replace

from soapstone.data.schedule import SampleSchedule
from soapstone.planner.planning import build_plan, plan_job
from soapstone.runtime import batches
from soapstone.spec.errors import DataUnavailableError
from tests.support.engines import build_cluster, run_engines
from tests.support.jobs import build_tiny_job

MICRO_BATCH_TOKENS = 32


def test_missing_data_is_reported_before_any_micro_batch_is_routed(tmp_path):
    job = build_tiny_job(tmp_path)
    loader = batches.BatchLoader(job, True, MICRO_BATCH_TOKENS, 1000.0, None)
    (tmp_path / "train.bin").unlink()
    with pytest.raises(DataUnavailableError, match=r"train\.bin"):
        loader.load_batch(SampleSchedule(job).get_step(1), 2, prefetch=True)
    loader.close()


@pytest.mark.parametrize("strategy_name", ["data", "pipeline"])
def test_finished_micro_batches_are_freed(tmp_path, monkeypatch, strategy_name):
    live_batches = weakref.WeakSet()
    live_counts = []
    read_micro_batch = batches.BatchLoader._read_micro_batch

    def count_live_batches(*arguments):
        live_batches.add(micro_batch := read_micro_batch(*arguments))
        live_counts.append(len(live_batches))
        return micro_batch

    monkeypatch.setattr(batches.BatchLoader, "_read_micro_batch", count_live_batches)
    monkeypatch.setattr(batches, "_MAX_PREFETCHED_TOKENS", 2 * MICRO_BATCH_TOKENS)
    job = build_tiny_job(tmp_path, global_batch_size=100, last_step=1)
    cluster = build_cluster(2)
    strategy = plan_job(job, cluster, strategy_name).strategy
    plan = build_plan(job, cluster, replace(strategy, micro_batch_tokens=MICRO_BATCH_TOKENS))
    slot_counts = tuple((2,) * len(stage.replicas) for stage in strategy.stages)
    run_engines(job, replace(plan, schedule=replace(plan.schedule, slot_counts=slot_counts)))
    assert len(live_counts) >= 100
    assert max(live_counts) <= 16
