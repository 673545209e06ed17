"""A fixed strategy whose worker an equal node replaces (journal/slow-parts.md)."""

import pytest

from soapstone.planner.planning import plan_job
from tests.support.planning import describe_cluster, describe_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a repair estimates all shapes anew")
def test_a_pipeline_keeps_its_micro_batches_when_an_equal_node_replaces_a_worker():
    job = describe_job(256, 2, vocabulary_size=256, sequence_length=128)
    figures = {"gflops_per_core": 56.0, "network_gbit_s": 0.48, "network_cpu_seconds_per_gb": 308.0}
    first, second = (describe_cluster(2, name=list(names), **figures) for names in ("ab", "ac"))
    plan = plan_job(job, first, "pipeline")
    repair = plan_job(job, second, "pipeline", previous=plan, keeps_stages=True)
    assert repair.strategy.micro_batch_tokens == plan.strategy.micro_batch_tokens
