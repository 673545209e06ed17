"""A job that a program has edited has the learning rate limits of a job file."""

import pytest
from msgspec.structs import replace

from soapstone.spec.errors import InputError
from soapstone.spec.job_checks import check_job_values
from tests.support.jobs import build_tiny_job


def test_min_learning_rate_may_not_exceed_learning_rate(tmp_path):
    job = build_tiny_job(tmp_path)
    optimizer = replace(job.optimizer, learning_rate=0.1, min_learning_rate=0.1)
    check_job_values(replace(job, optimizer=optimizer))
    with pytest.raises(InputError, match=r"min_learning_rate = 0\.2: exceeds"):
        check_job_values(replace(job, optimizer=replace(optimizer, min_learning_rate=0.2)))
