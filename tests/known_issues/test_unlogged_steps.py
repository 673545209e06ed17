"""Open bugs of `train` after `steps.jsonl` has lost all rows."""

import pytest

from soapstone.jobs.resolve import resolve_job
from tests.outputs.test_lost_step_log import run_until_submission
from tests.support.commands import write_job_file


@pytest.mark.xfail(strict=True, reason="the job is checked as a new one before the cluster starts")
def test_a_job_resumes_without_its_log_and_its_config(tmp_path, monkeypatch):
    job_path = write_job_file(tmp_path)
    job = resolve_job(job_path)
    (tmp_path / "config.json").unlink()
    assert run_until_submission(monkeypatch, job_path, job, 1).model.config == job.model.config
