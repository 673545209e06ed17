"""The tokens of a time limit in the other precisions, which other processes plan."""

from contextlib import ExitStack
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from soapstone.data import parallel
from soapstone.planner.report.time_limit import start_other_searches
from soapstone.spec.errors import InputError
from soapstone.spec.job import Resources
from soapstone.spec.precision import Precision
from tests.support.jobs import build_tiny_job


def plan_job(job):
    if job.precision == "fp32":
        raise InputError("the job does not fit")
    step_seconds = {"bf16": 2.0, "int8": 1.0}[job.precision]
    return SimpleNamespace(simulation=SimpleNamespace(step_seconds=step_seconds))


@pytest.mark.parametrize("cpu_count", [1, 4])
def test_a_precision_that_does_not_fit_is_omitted(tmp_path, monkeypatch, cpu_count):
    monkeypatch.setattr(parallel, "count_usable_cpus", lambda: cpu_count)
    job = build_tiny_job(tmp_path, resources=Resources(time_limit_seconds=100))
    job = replace(job, precision=Precision.INT8)
    with ExitStack() as stack:
        allowances = start_other_searches(stack, job, plan_job)(plan_job(job))
    step_tokens = job.global_batch_size * job.data.sequence_length
    actual = [(item.precision, item.token_count) for item in allowances]
    assert actual == [("bf16", 50 * step_tokens), ("int8", 100 * step_tokens)]
