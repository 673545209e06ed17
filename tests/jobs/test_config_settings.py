"""A config key or an override takes effect, or is refused by name."""

import json
import math
import re

import msgspec
import pytest
import transformers
from msgspec.structs import replace

from soapstone.jobs.compare import format_changes, list_changes
from soapstone.jobs.resolve import resolve_job
from soapstone.models.config_checks import MAX_GROUP_HEAD_COUNT, MAX_HEAD_SIZE
from soapstone.models.registry import parse_architecture
from soapstone.spec.errors import InputError, InputWarning
from soapstone.spec.job_checks import check_job_values
from tests.support.checkpoints import write_constant_model
from tests.support.commands import write_job_file
from tests.support.jobs import FAMILY_CONFIGS, build_tiny_job, compute_reference_digests

SLIDING = "sliding_attention"
FULL = "full_attention"


def resolve_config(directory, config, overrides=(), **options):
    path = write_job_file(directory)
    (directory / "other.json").write_text(json.dumps(config))
    settings = ["model.config=other.json", *(f"model.overrides.{item}" for item in overrides)]
    return resolve_job(path, settings, **options)


def resolve_architecture(directory, config, overrides=()):
    return vars(parse_architecture(resolve_config(directory, config, overrides).model.config))


def save_config(config):
    return json.loads(transformers.AutoConfig.for_model(**config).to_json_string())


@pytest.mark.parametrize(
    ("family", "overrides"),
    [
        ("qwen3", ["use_sliding_window=true", "sliding_window=4", "max_window_layers=1"]),
        ("gemma3_text", ["sliding_window_pattern=3"]),
        ("gemma3_text", ["sliding_window_pattern=6"]),
        ("smollm3", ["no_rope_layer_interval=2"]),
        ("smollm3", ["use_sliding_window=true", "sliding_window=4"]),
        ("smollm3", ["use_sliding_window=true", "sliding_window=4", "no_rope_layers=[0,1,1,1]"]),
    ],
)
def test_a_saved_layer_list_hides_no_override(tmp_path, family, overrides):
    config = FAMILY_CONFIGS[family]
    expected = resolve_architecture(tmp_path, config, overrides)
    assert expected != resolve_architecture(tmp_path, config)
    assert resolve_architecture(tmp_path, save_config(config), overrides) == expected


def test_a_new_window_size_keeps_a_custom_layer_list(tmp_path):
    keys = {"use_sliding_window": True, "layer_types": [SLIDING, FULL, SLIDING]}
    model = resolve_architecture(tmp_path, FAMILY_CONFIGS["qwen2"] | keys, ["sliding_window=4"])
    assert model["sliding_windows"] == [4, None, 4]


def test_a_window_that_no_layer_has_gets_a_warning(tmp_path):
    with pytest.warns(InputWarning, match="sliding_window = 4: no layer has a sliding window"):
        resolve_config(tmp_path, FAMILY_CONFIGS["qwen2"], ["sliding_window=4"])


@pytest.mark.parametrize(
    ("family", "key"),
    [
        ("mistral", "use_sliding_window"),
        ("gemma3_text", "use_sliding_window"),
        ("qwen2", "attention_bias"),
        ("gpt_neox", "mlp_bias"),
        ("gpt2", "attention_bias"),
        ("gpt2", "mlp_bias"),
    ],
)
def test_a_flag_that_disables_nothing_is_refused_except_in_a_stored_job(tmp_path, family, key):
    config = FAMILY_CONFIGS[family] | {key: False}
    with pytest.raises(InputError, match=f"{key} = false is not supported"):
        resolve_config(tmp_path, FAMILY_CONFIGS[family], [f"{key}=false"])
    with pytest.raises(InputError, match=f"{key} = false is not supported"):
        resolve_config(tmp_path, config)
    job = resolve_config(tmp_path, FAMILY_CONFIGS[family])
    stored = replace(job, model=replace(job.model, config=config))
    assert not list_changes(stored, resolve_config(tmp_path, config, previous=stored))
    write_constant_model(stored, tmp_path / "base")
    resolve_job(tmp_path / "job.toml", ["model.config=", "model.init_from=base"])


@pytest.mark.parametrize(
    ("family", "key"), [("mistral", "sliding_window"), ("olmo2", "pad_token_id")]
)
def test_a_resume_distinguishes_null_from_an_absent_key(tmp_path, family, key):
    absent = {name: value for name, value in FAMILY_CONFIGS[family].items() if name != key}
    origin = resolve_config(tmp_path, absent | {key: None})
    message = f"model.config.{key} (was null, now unset)"
    with pytest.raises(InputError, match=re.escape(message)):
        resolve_config(tmp_path, absent, origin=(origin, 2))
    assert format_changes(list_changes(origin, resolve_config(tmp_path, absent))) == message


@pytest.mark.parametrize("value", [math.inf, math.nan, [-math.inf]])
def test_a_job_with_non_finite_metadata_resumes(tmp_path, value):
    config = FAMILY_CONFIGS["llama"] | {"model_max_length": value}
    job = resolve_config(tmp_path, config)
    stored = msgspec.json.decode(msgspec.json.encode(job), type=type(job))
    assert not list_changes(stored, resolve_config(tmp_path, config, previous=stored))
    resolve_config(tmp_path, config, origin=(stored, 2))


def test_a_resume_accepts_null_where_it_is_the_default(tmp_path):
    origin = resolve_config(tmp_path, FAMILY_CONFIGS["llama"])
    resolve_config(tmp_path, FAMILY_CONFIGS["llama"] | {"head_dim": None}, origin=(origin, 2))


@pytest.mark.parametrize(
    "keys",
    [
        {},
        {"rotary_pct": 0.25, "partial_rotary_factor": 0.25}
        | {"rotary_emb_base": 10000, "rope_theta": 10000},
        {"rope_parameters": {"rope_theta": 1e4, "partial_rotary_factor": 0.25}},
    ],
)
@pytest.mark.parametrize(
    "overrides",
    [
        ["rotary_pct=0.5", "rotary_emb_base=1e6"],
        ["partial_rotary_factor=0.5", "rope_theta=1e6"],
        ["rope_parameters.partial_rotary_factor=0.5", "rope_parameters.rope_theta=1e6"],
    ],
)
def test_every_spelling_of_a_gpt_neox_rope_key_follows_an_override(tmp_path, keys, overrides):
    model = resolve_architecture(tmp_path, FAMILY_CONFIGS["gpt_neox"] | keys, overrides)
    assert (model["rotary_fraction"], model["rotary"].theta) == (0.5, 1e6)


def test_the_older_gemma_keys_follow_an_override(tmp_path):
    keys = {"rope_local_base_freq": 1e4, "rope_theta": 1e6, "hidden_activation": "gelu"}
    overrides = ["rope_parameters.sliding_attention.rope_theta=5e4", "hidden_act=silu"]
    model = resolve_architecture(tmp_path, FAMILY_CONFIGS["gemma3_text"] | keys, overrides)
    assert (model["sliding_rotary"].theta, model["rotary"].theta) == (5e4, 1e6)
    assert model["activation"] == "silu"


@pytest.mark.parametrize(
    ("head_size", "head_count"), [(MAX_HEAD_SIZE, 1), (2, MAX_GROUP_HEAD_COUNT)]
)
def test_heads_train_up_to_their_limits_and_are_refused_beyond(tmp_path, head_size, head_count):
    keys = {"head_dim": head_size, "num_attention_heads": head_count, "num_key_value_heads": 1}
    keys["num_hidden_layers"] = 1
    job = build_tiny_job(tmp_path / "job", "qwen3", config=keys, last_step=1, global_batch_size=1)
    compute_reference_digests(job)
    larger = {"head_dim": head_size + 2, "num_attention_heads": head_count + 1}
    with pytest.raises(InputError, match=f"the limit is {max(head_size, head_count)}"):
        resolve_config(tmp_path, job.model.config | larger)


def test_metadata_that_transformers_refuses_is_refused(tmp_path):
    with pytest.raises(InputError, match="use_cache = 0 has a type"):
        resolve_config(tmp_path, FAMILY_CONFIGS["llama"], ["use_cache=0"])


def test_the_nesting_limit_applies_to_the_base_config(tmp_path):
    job = build_tiny_job(tmp_path)
    base_config = json.loads('{"a":' * 40 + "1" + "}" * 40)
    with pytest.raises(InputError, match=r"model\.base_config.*nested more than 32"):
        check_job_values(replace(job, model=replace(job.model, base_config=base_config)))


def test_an_edit_replaces_a_kept_override_of_another_spelling(tmp_path):
    path = write_job_file(tmp_path, steps=20)
    source = resolve_job(path, ["model.overrides.rope_parameters.rope_theta=1e6"])
    write_job_file(tmp_path, steps=20, model={"overrides": {"rope_theta": 5e5}})
    config = resolve_job(path, origin=(source, 5)).model.config
    assert config["rope_theta"] == 5e5 and "rope_parameters" not in config
