"""`[model.overrides]`, hub revisions, text values of `--set`, and suggested keys."""

import re
import shutil

import pytest
from msgspec.structs import replace

from soapstone.jobs.compare import list_changes
from soapstone.jobs.resolve import resolve_job
from soapstone.jobs.update import update_settings
from soapstone.models.overrides import override_model
from soapstone.models.registry import parse_architecture
from soapstone.spec.errors import InputError
from soapstone.spec.fingerprint import compute_job_fingerprint
from tests.support.checkpoints import write_constant_model
from tests.support.commands import write_job_file

DEFAULT = {"rope_type": "default"}
LINEAR = {"rope_type": "linear", "factor": 2.0, "rope_theta": 500.0}
LLAMA3 = {"rope_type": "llama3", "factor": 2.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0}


def test_overrides_give_the_job_of_an_edited_config(tmp_path):
    model = {"overrides": {"hidden_size": 96, "rope_theta": 5.0, "num_hidden_layers": 1}}
    overrides = ["model.overrides.num_hidden_layers=5", "model.overrides.rope_theta="]
    job = resolve_job(write_job_file(tmp_path, model=model), overrides)
    edited_path = write_job_file(tmp_path, config={"hidden_size": 96, "num_hidden_layers": 5})
    assert compute_job_fingerprint(job) == compute_job_fingerprint(resolve_job(edited_path))


@pytest.mark.parametrize(
    ("family", "config", "expected"),
    [
        ("gpt2", {}, {"n_layer": 5}),
        (
            "llama",
            {"model_type": "smollm3", "no_rope_layers": [1, 0, 1], "pad_token_id": 0},
            {"no_rope_layers": [1, 0, 1, 0, 1]},
        ),
    ],
)
def test_the_layer_count_changes_the_keys_that_repeat_it(tmp_path, family, config, expected):
    path = write_job_file(tmp_path, family, config=config)
    config = resolve_job(path, ["model.overrides.num_hidden_layers=5"]).model.config
    assert {key: config[key] for key in expected} == expected


@pytest.mark.parametrize(
    "config",
    [
        {},
        {"rope_theta": 500.0, "rope_scaling": LLAMA3},
        {"rope_parameters": LINEAR},
        {"rope_parameters": LINEAR, "rope_scaling": LINEAR, "rope_theta": 500.0},
    ],
)
@pytest.mark.parametrize(
    "overrides",
    [
        ["rope_theta=1e6", 'rope_scaling={rope_type="yarn", factor=4.0}'],
        ["rope_scaling.rope_type=yarn", "rope_scaling.factor=4", "rope_theta=1e6"],
        ['rope_parameters={rope_type="yarn", factor=4.0, rope_theta=1e6}'],
    ],
)
def test_a_resume_extends_the_context_in_any_spelling(tmp_path, config, overrides):
    path = write_job_file(tmp_path, config=config)
    overrides = [f"model.overrides.{item}" for item in (*overrides, "max_position_embeddings=512")]
    origin = resolve_job(path)
    job = resolve_job(path, [*overrides, "data.sequence_length=64"], origin=(origin, 2))
    rotary = parse_architecture(job.model.config).rotary
    assert (rotary.theta, rotary.scaling, rotary.factor) == (1e6, "yarn", 4)
    assert list_changes(origin, resolve_job(path, overrides, previous=origin))


@pytest.mark.parametrize(
    ("family", "override"),
    [("llama", "num_hidden_layers=2"), ("gpt2", "max_position_embeddings=64")],
)
def test_a_resume_refuses_overrides_that_change_weights(tmp_path, family, override):
    path = write_job_file(tmp_path, family)
    with pytest.raises(InputError, match="cannot change the model"):
        resolve_job(path, [f"model.overrides.{override}"], origin=(resolve_job(path), 2))


def test_a_new_theta_keeps_the_scaling_of_an_older_config(tmp_path):
    path = write_job_file(tmp_path, config={"rope_scaling": LLAMA3})
    job = resolve_job(path, ["model.overrides.rope_parameters.rope_theta=1e6"])
    rotary = parse_architecture(job.model.config).rotary
    assert (rotary.theta, rotary.scaling) == (1e6, "llama3")


def test_a_hub_revision_is_resolved_once_and_takes_overrides(tmp_path, monkeypatch):
    path = write_job_file(tmp_path)
    directory = write_constant_model(resolve_job(path), tmp_path / "snapshot")
    requests = set()

    def download_snapshot(repository, revision, allow_patterns):
        requests.add((repository, revision))
        return str(directory)

    monkeypatch.setattr("huggingface_hub.snapshot_download", download_snapshot)
    source = ["model.config=", "model.init_from=owner/name@refs/pr/1"]
    with pytest.raises(InputError, match="shape"):
        resolve_job(path, [*source, "model.overrides.intermediate_size=64"])
    job = resolve_job(path, [*source, "model.overrides.rope_theta=1e6"])
    assert requests == {("owner/name", "refs/pr/1")}
    shutil.rmtree(directory)
    assert resolve_job(path, [*source, "model.overrides.rope_theta=1e6"], previous=job) == job
    resumed = resolve_job(path, ["model.overrides.rope_theta="], origin=(job, 2))
    assert parse_architecture(resumed.model.config).rotary.theta == 10000


@pytest.mark.parametrize("text", ["3e-4", "1_000", "0.10", "true", "2027-01-08", "inf"])
def test_a_name_keeps_its_spelling(tmp_path, text):
    job = resolve_job(write_job_file(tmp_path), [f"name={text}"])
    assert job.name == update_settings(job, [f"name={text}"]).name == text


@pytest.mark.parametrize(
    ("override", "message"),
    [
        ("model.overrides.num_hiden_layers=2", "nearest valid key: num_hidden_layers"),
        ("model.overrides.hidden_size=0", "model.overrides: hidden_size = 0 must be"),
        ("model.overrides.temperature=2027-01-08", "expected a finite value"),
        ("model.overrides=3", "model.overrides = 3"),
        ("data.weights=[1, 2]", "the nearest valid key is data.sources.weight"),
        ("training.batch_size=8", "the nearest valid key is training.global_batch_size"),
        ("optimizer.warmup=8", "the nearest valid key is optimizer.warmup_steps"),
        ("optimizer.momentum=0.9", "unknown key; expected one of learning_rate, betas"),
        ("optimizer.name=muon", "unknown key; expected one of learning_rate, betas"),
        ("optimizer.type=muon", "unknown key; expected one of learning_rate, betas"),
        ("training.seed=3", "the nearest valid key is seed"),
        ("data.shuffle=true", "unknown key; expected one of sequence_length"),
        ("checkpoint.keep_steps=[0]", "checkpoint.keep_steps = [0]"),
        (f"checkpoint.keep_steps={list(range(1, 34))}", "length <= 32"),
    ],
)
def test_refuses_bad_keys(tmp_path, override, message):
    with pytest.raises(InputError, match=re.escape(message)):
        resolve_job(write_job_file(tmp_path), [override])


@pytest.mark.parametrize(
    ("family", "key", "text", "value"),
    [
        ("llama", "rope_scaling", "false", False),
        ("llama", "rope_parameters", "0", 0),
        ("gemma3_text", "rope_parameters", "{full_attention=false}", {"full_attention": False}),
        (
            "gemma3_text",
            "rope_scaling",
            '{type="linear", factor=2}',
            {"type": "linear", "factor": 2},
        ),
    ],
)
def test_only_a_stored_job_may_have_an_ambiguous_rope_table(tmp_path, family, key, text, value):
    path = write_job_file(tmp_path, family)
    overrides = [f"model.overrides.{key}={text}"]
    with pytest.raises(InputError, match=f"{key} = .* is not supported.*rope_type"):
        resolve_job(path, overrides)
    job = resolve_job(path)
    stored = replace(job, model=override_model(job.model, {key: value}))
    assert resolve_job(path, overrides, previous=stored) == stored


@pytest.mark.parametrize("scaling", ["linear", "default"])
def test_an_override_states_the_rope_type_of_a_gemma_config(tmp_path, scaling):
    config = {"rope_scaling": {"type": "linear", "factor": 2}}
    path = write_job_file(tmp_path, "gemma3_text", config=config)
    job = resolve_job(path, [f"model.overrides.rope_scaling.rope_type={scaling}"])
    assert parse_architecture(job.model.config).rotary.scaling == scaling


def test_an_empty_nested_value_restores_that_of_the_config(tmp_path):
    path = write_job_file(tmp_path, config={"rope_parameters": {"rope_type": "yarn", "factor": 8}})
    overrides = ["model.overrides.rope_scaling.factor="]
    job = resolve_job(path)
    assert resolve_job(path, overrides).model == job.model
    assert resolve_job(path, overrides, previous=job) == job
    stored = replace(job, model=override_model(job.model, {"rope_scaling": {"factor": None}}))
    assert resolve_job(path, overrides, previous=stored) == stored


def test_a_resume_with_another_override_keeps_a_stored_null(tmp_path):
    table = {"rope_type": "yarn", "factor": 8, "beta_fast": 16}
    path = write_job_file(tmp_path, config={"rope_parameters": table})
    job = resolve_job(path)
    stored = replace(job, model=override_model(job.model, {"rope_scaling": {"factor": None}}))
    settings = ["rope_scaling.factor=", "rope_scaling.beta_fast=", "rope_theta=20000"]
    resumed = resolve_job(path, [f"model.overrides.{s}" for s in settings], origin=(stored, 1))
    assert resumed.model.config["rope_parameters"] == table | {"factor": None}


@pytest.mark.parametrize(
    ("family", "config"),
    [
        ("llama", {"rope_parameters": False}),
        ("llama", {"rope_scaling": False, "rope_parameters": {"rope_type": "linear", "factor": 2}}),
        ("gemma3_text", {"rope_parameters": False}),
        ("gemma3_text", {"rope_parameters": {"full_attention": False}}),
    ],
)
def test_the_named_override_lifts_the_refusal_of_a_false_table(tmp_path, family, config):
    path = write_job_file(tmp_path, family, config=config)
    with pytest.raises(InputError, match="must be tables") as error:
        resolve_job(path)
    override = str(error.value).rpartition(", set ")[2].replace(" ", "")
    job = resolve_job(path, [override])
    assert parse_architecture(job.model.config).rotary.scaling == "default"
    assert resolve_job(path, [override], previous=job) == job


@pytest.mark.parametrize(
    ("scaling", "sliding_table"),
    [(False, {"rope_type": "default"}), ({"rope_type": "linear", "factor": 2.0}, False)],
)
def test_the_named_override_works_without_a_full_attention_table(tmp_path, scaling, sliding_table):
    config = {"rope_scaling": scaling, "rope_parameters": {"sliding_attention": sliding_table}}
    path = write_job_file(tmp_path, "gemma3_text", config=config)
    with pytest.raises(InputError, match="must be tables") as error:
        resolve_job(path)
    job = resolve_job(path, [str(error.value).rpartition(", set ")[2].replace(" ", "")])
    assert job.model.config["rope_parameters"]["sliding_attention"]["rope_type"] == "default"


def test_an_override_of_the_full_attention_table_keeps_rope_scaling(tmp_path):
    config = {"rope_scaling": LINEAR, "rope_parameters": {"sliding_attention": DEFAULT}}
    path = write_job_file(tmp_path, "gemma3_text", config=config)
    job = resolve_job(path, ["model.overrides.rope_parameters.full_attention.rope_theta=700"])
    rotary = parse_architecture(job.model.config).rotary
    assert (rotary.scaling, rotary.factor, rotary.theta) == ("linear", 2.0, 700)
