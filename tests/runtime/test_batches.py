"""A worker holds only a bounded number of a step's tokens."""

import weakref

from msgspec.structs import replace

from soapstone.failpoints import set_failpoint
from soapstone.planner.planning import plan_job
from soapstone.program import packing
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.jobs import build_tiny_job


def test_a_step_larger_than_the_schedule_is_read_through_a_window(tmp_path, monkeypatch):
    job = build_tiny_job(tmp_path, config={"num_hidden_layers": 1}, global_batch_size=1)
    plan = plan_job(job, build_cluster(1), "data")
    monkeypatch.setattr(packing, "_PREFETCHED_TOKENS", 2 * plan.strategy.micro_batch_tokens)
    live_batches, live_counts = weakref.WeakSet(), []

    def count_batches(batch):
        live_batches.add(batch)
        live_counts.append(len(live_batches))

    set_failpoint("micro_batch.read", count_batches)
    job = replace(job, global_batch_size=40, last_step=2)
    assert run_engines(job, plan) == run_reference(job)
    assert len(live_counts) == 80
    assert max(live_counts) <= 6
