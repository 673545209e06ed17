"""An export whose path has the form of a backup's counts as that job's private backup."""

import pytest

from soapstone.data.roots import is_under_roots
from tests.support.checkpoints import write_constant_model
from tests.support.jobs import build_tiny_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="backups are recognized by path")
def test_a_link_may_lead_to_an_export_that_is_named_after_its_job_and_step(tmp_path):
    directory = tmp_path / "exports/job-0123456789ab/step-2"
    (tmp_path / "latest").symlink_to(write_constant_model(build_tiny_job(tmp_path), directory))
    assert is_under_roots(f"{tmp_path}/latest/model.safetensors", [str(tmp_path)])
