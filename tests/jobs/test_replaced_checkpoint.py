"""A job's mathematics do not change when its checkpoint is exported again or replaced."""

import json

import pytest

from soapstone.data.fingerprints import freeze_file
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import InputError, InputWarning
from tests.support.checkpoints import write_constant_model
from tests.support.commands import write_job_file
from tests.support.jobs import build_tiny_job
from tests.support.models import read_model

pytestmark = pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")

SCALING = {"rope_type": "llama3", "factor": 4, "low_freq_factor": 1, "high_freq_factor": 4}
ORIGINAL_KEY = "original_max_position_embeddings"


@pytest.mark.parametrize(
    "sources", [["model.config=", "model.init_from=base"], ["model.config=base/config.json"]]
)
def test_a_repeated_export_of_the_parent_keeps_the_rope_of_a_resumed_child(tmp_path, sources):
    job_path = write_job_file(tmp_path, config={"rope_scaling": SCALING})
    config_path = write_constant_model(resolve_job(job_path), tmp_path / "base") / "config.json"
    exported_text = config_path.read_text()
    first_release_config = json.loads(exported_text) | {"rope_scaling": SCALING}
    first_release_config.pop("rope_parameters", None)
    config_path.write_text(json.dumps(first_release_config))
    overrides = [*sources, "steps=4", "model.overrides.max_position_embeddings=9999"]
    child = resolve_job(job_path, overrides)
    config_path.write_text(exported_text)
    with pytest.warns(InputWarning, match="keeps its own RoPE settings"):
        resumed = resolve_job(job_path, overrides, origin=(child, 2))
    assert resumed.model.config == child.model.config
    assert resolve_job(job_path, overrides, origin=(resumed, 3)).model.config == child.model.config
    assert resolve_job(job_path, overrides, child).model.config == child.model.config

    original_length = json.loads(exported_text)["rope_scaling"][ORIGINAL_KEY]
    for override in (
        f"rope_scaling.{ORIGINAL_KEY}={original_length}",
        "max_position_embeddings=8888",
    ):
        job = resolve_job(job_path, [*overrides, f"model.overrides.{override}"], origin=(child, 2))
        assert job.model.config["rope_scaling"][ORIGINAL_KEY] == original_length


@pytest.mark.parametrize("shard_number", [1, 2])
def test_a_checkpoint_that_is_replaced_before_a_hash_is_refused(
    tmp_path, monkeypatch, shard_number
):
    for name, value in (("old", 0.25), ("new", 0.5)):
        job = build_tiny_job(tmp_path, config={"rms_norm_eps": value})
        write_constant_model(job, tmp_path / name, value, max_shard_bytes=50_000)
    (link := tmp_path / "latest").symlink_to("old")

    def replace_and_freeze(url, check):
        if f"model-{shard_number:05}-of" in url:
            link.unlink()
            link.symlink_to("new")
        return freeze_file(url, check)

    monkeypatch.setattr("soapstone.models.config.freeze_file", replace_and_freeze)
    with pytest.raises(InputError, match="changed"):
        read_model(init_from=str(link))
