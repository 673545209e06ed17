"""Settings and outputs that were misread, ignored or replaced without a message."""

import warnings

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.data.tokenize import tokenize_files
from soapstone.jobs.backup import Manifest, write_backup
from soapstone.jobs.resolve import resolve_job
from soapstone.jobs.update import update_settings
from soapstone.models.build import build_graph
from soapstone.spec.errors import InputError, InputWarning
from tests.support.checkpoints import write_constant_model
from tests.support.commands import write_job_file
from tests.support.recipes import SOURCES, write_recipe
from tests.support.resumes import Corpus


def test_a_backup_does_not_replace_that_of_a_job_with_another_origin(tmp_path):
    def write_job_backup(origin_digest):
        manifest = Manifest(2, "digest", replace(job, origin_digest=origin_digest))
        write_backup(manifest, build_graph(job), read_zeros, tmp_path / "backup")

    def read_zeros(chunk, _):
        return np.zeros(chunk.region.element_count, np.float32)

    job = resolve_job(write_job_file(tmp_path))
    write_job_backup("1")
    write_job_backup("1")
    with pytest.raises(InputError, match="of another job"):
        write_job_backup("2")


@pytest.mark.parametrize("names", [("train.bin", "train"), ("train", "train.bin")])
def test_tokenize_does_not_replace_the_index_of_another_file(tmp_path, names):
    (tmp_path / "a.txt").write_text("red kite")
    for _ in range(2):
        tokenize_files([f"{tmp_path}/a.txt"], "bytes", tmp_path / names[0])
    with pytest.raises(InputError, match=r"train\.idx would be the index of"):
        tokenize_files([f"{tmp_path}/a.txt"], "bytes", tmp_path / names[1])


@pytest.mark.parametrize("change", ["data.sequence_length=16", "data.packing=concatenate"])
def test_a_renamed_source_with_a_new_layout_starts_its_next_epoch(tmp_path, change):
    corpus = Corpus(tmp_path)
    settings = "data.packing=document", "data.eos_token_id=3"
    origin = corpus.resolve_job({"web": "a"}, *settings)
    with warnings.catch_warnings(action="ignore", category=InputWarning):
        job = corpus.resolve_job({"long": "a"}, *settings, change, origin=(origin, 40))
    assert job.mixture.named_epochs == {"long": 2}


def test_a_backup_url_is_read_alike_in_a_job_file_and_an_update(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    path = write_job_file(tmp_path)
    job = resolve_job(path)
    for url in ("~/backups", f"file://{tmp_path}/backups"):
        overrides = [f"checkpoint.backup_url={url}"]
        for changed in (resolve_job(path, overrides), update_settings(job, overrides)):
            assert changed.checkpoint.backup_url == f"{tmp_path}/backups"
    with pytest.raises(InputError, match="lowercase protocol"):
        update_settings(job, ["checkpoint.backup_url=S3://bucket/backups"])


@pytest.mark.parametrize("key", ["data.sources.web.weight", "training.global_batch_size"])
def test_a_resume_warns_of_a_changed_key_that_a_past_phase_overrides(tmp_path, key):
    phases = [{"start_step": 3, "global_batch_size": 4, "weights": {"web": 9}}]
    path = write_recipe(tmp_path, SOURCES, steps=9, phases=phases)
    origin = resolve_job(path)
    with warnings.catch_warnings(action="error", category=InputWarning):
        resolve_job(path, origin=(origin, 2))
        resolve_job(path, [f"{key}=2"], origin=(origin, 1))
    with pytest.warns(InputWarning, match=rf"{key} = 2.*phase"):
        resolve_job(path, [f"{key}=2"], origin=(origin, 2))


@pytest.mark.parametrize("key", ["data.sources.code.weight", "training.global_batch_size"])
def test_a_key_that_a_phase_of_step_1_replaces_is_reported(tmp_path, key):
    phases = [{"start_step": 1, "global_batch_size": 4, "weights": {"code": 9}}]
    path = write_recipe(tmp_path, SOURCES, phases=phases, training={"global_batch_size": 4})
    with warnings.catch_warnings(action="error", category=InputWarning):
        resolve_job(path)
    with pytest.warns(InputWarning, match=rf"{key} = 2.*start_step = 1"):
        resolve_job(path, [f"{key}=2"])


def test_a_resume_warns_of_other_initial_weights(tmp_path):
    def resolve_fine_tuning(name, **options):
        return resolve_job(path, ["model.config=", f"model.init_from={name}"], **options)

    path = write_job_file(tmp_path)
    for name in ("first", "second"):
        write_constant_model(resolve_job(path), tmp_path / name)
    origin = resolve_fine_tuning("first"), 2
    with warnings.catch_warnings(action="error", category=InputWarning):
        resolve_fine_tuning("second", origin=origin)
    weights_path = tmp_path / "second/model.safetensors"
    weights_path.write_bytes(weights_path.read_bytes()[:-4] + np.float32(0.123).tobytes())
    with pytest.warns(InputWarning, match=r"model\.init_from = .*second.*no step uses"):
        resolve_fine_tuning("second", origin=origin)
