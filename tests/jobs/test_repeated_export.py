"""Exporting the same weights again does not change the `init_from` of another job."""

import pytest
from safetensors import safe_open

from soapstone.jobs.compare import list_changes
from soapstone.jobs.resolve import resolve_job
from tests.support.checkpoints import write_constant_model
from tests.support.commands import write_job_file


@pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")
def test_a_job_resumes_after_its_init_from_is_exported_with_a_tokenizer(tmp_path):
    job_path = write_job_file(tmp_path)
    parent = resolve_job(job_path)
    directory = write_constant_model(parent, tmp_path / "base", tokenizer_files={})
    overrides = ["model.config=", f"model.init_from={directory}"]
    child = resolve_job(job_path, overrides)
    write_constant_model(parent, directory, tokenizer_files={"tokenizer.model": b"first"})
    resumed = resolve_job(job_path, overrides, previous=child)
    assert list_changes(child, resumed) == []
    assert resumed.model.config == child.model.config


def test_weight_files_have_the_metadata_of_earlier_releases(tmp_path):
    directory = write_constant_model(resolve_job(write_job_file(tmp_path)), tmp_path / "base")
    assert safe_open(directory / "model.safetensors", "np").metadata() == {"format": "pt"}
