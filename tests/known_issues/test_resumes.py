"""Open bugs of `--resume-from`."""

import json

import pytest
from msgspec.structs import replace

from soapstone.cli.origin import OriginOptions
from soapstone.jobs.resolve import resolve_job
from soapstone.outputs.directory import OutputDirectory
from soapstone.spec.errors import InputError
from soapstone.spec.job import Ancestor, InitialState
from tests.simulation.training import build_job
from tests.support.checkpoints import write_constant_model
from tests.support.commands import write_job_file

pytestmark = pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")


def build_resumed_job(parent_id):
    state = InitialState((), (), (), "0", ancestors=(Ancestor(parent_id, 5),))
    return replace(build_job(start_step=5), initial_state=state)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a recorded job id requires no cluster"
)
def test_a_recorded_job_id_without_an_address_is_refused(tmp_path):
    directory, job_id = OutputDirectory(tmp_path), "job-0123456789ab"
    OriginOptions(job_id, None, None, None).record_origin(directory)
    with pytest.raises(InputError, match="no cluster given"):
        OriginOptions(None, None, None, None).check_verdict(build_resumed_job(job_id), directory)


@pytest.mark.xfail(strict=True, raises=InputError, reason="any absent `job-*` counts as a job id")
def test_a_deleted_origin_directory_is_no_job_id(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    directory, job = OutputDirectory(tmp_path), build_resumed_job("job-0123456789ab")
    (tmp_path / "job-1").mkdir()
    OriginOptions("job-1", None, None, None).record_origin(directory)
    (tmp_path / "job-1").rmdir()
    OriginOptions("job-1", None, None, None).check_verdict(job, directory)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the added key counts as an edit")
def test_a_repeated_export_of_the_parent_keeps_the_rope_of_a_resumed_child(tmp_path):
    scaling = {"rope_type": "llama3", "factor": 4, "low_freq_factor": 1, "high_freq_factor": 4}
    job_path = write_job_file(tmp_path, config={"rope_scaling": scaling})
    config_path = write_constant_model(resolve_job(job_path), tmp_path / "base") / "config.json"
    exported_text = config_path.read_text()
    first_release_config = json.loads(exported_text) | {"rope_scaling": scaling}
    first_release_config.pop("rope_parameters", None)
    config_path.write_text(json.dumps(first_release_config))
    overrides = ["model.config=", "model.init_from=base", "steps=4"]
    overrides.append("model.overrides.max_position_embeddings=9999")
    child = resolve_job(job_path, overrides)
    config_path.write_text(exported_text)
    resumed = resolve_job(job_path, overrides, origin=(child, 2))
    assert resumed.model.config["rope_scaling"] == child.model.config["rope_scaling"]
