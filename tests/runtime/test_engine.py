import threading
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.data.schedule import SampleId
from soapstone.planner.planning import plan_job
from soapstone.runtime import parameters
from soapstone.runtime.batches import BatchLoader
from soapstone.runtime.gradient_collector import Payload
from soapstone.spec.errors import GradientOverflowError
from tests.support import engines
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.jobs import build_tiny_job


@pytest.mark.parametrize("strategy", ["data", "fsdp", "pipeline", "tensor", "3d", "search"])
@pytest.mark.parametrize("family", ["gpt2", "qwen2"])
def test_named_strategies_equal_the_reference(tmp_path, family, strategy):
    job = build_tiny_job(tmp_path, family, validation_token_count=400, validate_every=3)
    assert run_engines(job, plan_job(job, build_cluster(3), strategy)) == run_reference(job)


@pytest.mark.parametrize("batch_size", [2, 14])
@pytest.mark.parametrize("topology", ["ring", "host", "rack"])
def test_relayed_weights_and_gradients_equal_the_reference(tmp_path, topology, batch_size):
    job = build_tiny_job(tmp_path, "qwen2", global_batch_size=14)
    plan = plan_job(job, build_cluster(7), "data")
    strategy = replace(
        plan.strategy,
        gradient_exchange=topology,
        racks=(0, 0, 0, 0, 1, 1, 2),
        hosts=(0, 0, 1, 1, 2, 3, 4),
    )
    job = replace(job, global_batch_size=batch_size)
    assert run_engines(job, replace(plan, strategy=strategy)) == run_reference(job)


def test_received_gradients_are_added_under_an_accumulator_lock(tmp_path, monkeypatch):
    """The race is too rare for the comparisons with the reference to notice a missing lock."""
    holders = set()
    observations = set()
    add_to = Payload.add_to

    class RecordingLock(threading.Semaphore):
        def __enter__(self):
            self.acquire()
            holders.add(threading.get_ident())

        def __exit__(self, *_):
            holders.remove(threading.get_ident())
            self.release()

    def record_and_add(payload, piece):
        if not piece.flags.owndata:  # Embedding rows are first unpacked into a private array.
            observations.add(threading.get_ident() in holders)
        add_to(payload, piece)

    monkeypatch.setattr(parameters, "threading", SimpleNamespace(Lock=RecordingLock))
    monkeypatch.setattr(Payload, "add_to", record_and_add)
    job = build_tiny_job(tmp_path, last_step=1)
    plan = plan_job(job, build_cluster(3), "data")
    run_engines(job, replace(plan, strategy=replace(plan.strategy, gradient_exchange="ring")))
    assert observations == {True}


def test_sums_cross_two_levels_of_the_node_tree(tmp_path):
    job = build_tiny_job(tmp_path, global_batch_size=20, last_step=2)
    plan = plan_job(job, build_cluster(20), "data")
    assert len(plan.nodes) == 20
    assert run_engines(job, plan) == run_reference(job)


def test_a_sample_that_is_counted_twice_stops_the_step(tmp_path, monkeypatch):
    build_micro_batch = BatchLoader._build_micro_batch
    monkeypatch.setattr(
        BatchLoader,
        "_build_micro_batch",
        lambda self, ids, samples: build_micro_batch(self, [SampleId(0, 0, 0)] * len(ids), samples),
    )
    job = build_tiny_job(tmp_path)
    with pytest.raises(RuntimeError, match=r"chunk \d+ of step 1 has Coverage"):
        run_engines(job, plan_job(job, build_cluster(2), "data"))


def test_a_non_finite_weight_stops_the_step(tmp_path, monkeypatch):
    def load_infinite_weights(job, graph, targets):
        for weights in targets.values():
            weights[:] = np.inf

    monkeypatch.setattr(engines, "load_initial_weights", load_infinite_weights)
    job = build_tiny_job(tmp_path)
    with pytest.raises(GradientOverflowError, match="step 1"):
        run_engines(job, plan_job(job, build_cluster(3), "pipeline"))
