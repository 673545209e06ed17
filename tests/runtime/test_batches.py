"""Each sample is read once, and a worker builds only the micro-batches that are in flight."""

import weakref

import pytest
from msgspec.structs import replace

from soapstone.failpoints import set_failpoint
from soapstone.planner.planning import plan_job
from soapstone.runtime import all_reduce
from soapstone.spec.errors import CorruptionError
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.jobs import build_tiny_job


def test_a_step_larger_than_the_schedule_holds_few_micro_batches(tmp_path):
    job = build_tiny_job(tmp_path, config={"num_hidden_layers": 1}, global_batch_size=1)
    plan = plan_job(job, build_cluster(1), "data")
    live_batches = weakref.WeakSet()
    live_counts = []

    def count_batches(batch):
        live_batches.add(batch)
        live_counts.append(len(live_batches))

    set_failpoint("micro_batch.read", count_batches)
    job = replace(job, global_batch_size=40, last_step=2)
    assert run_engines(job, plan) == run_reference(job)
    assert len(live_counts) == 80
    assert max(live_counts) <= 6


@pytest.mark.parametrize("strategy", ["pipeline", "tensor", "data"])
def test_each_sample_is_read_on_one_node(tmp_path, monkeypatch, strategy):
    monkeypatch.setattr(all_reduce, "FAN_OUT", 2)
    job = build_tiny_job(tmp_path, global_batch_size=6, last_step=3)
    expected = run_reference(job)
    reads = []
    set_failpoint("samples.read", lambda arrays: reads.extend(arrays))
    assert run_engines(job, plan_job(job, build_cluster(4), strategy)) == expected
    assert len(reads) == 18


@pytest.mark.parametrize("offset", [0, 1, 2, 3, 5, 12, 13, 20, -3, -1])
def test_a_flip_in_gathered_samples_is_detected(tmp_path, offset):
    def flip_bit(parts):
        parts[0] = bytearray(parts[0])
        parts[0][offset] ^= 1

    job = build_tiny_job(tmp_path, config={"num_hidden_layers": 1})
    set_failpoint("samples.gathered", flip_bit)
    with pytest.raises(CorruptionError, match="the tokens of a sample"):
        run_engines(job, plan_job(job, build_cluster(1), "data"))
