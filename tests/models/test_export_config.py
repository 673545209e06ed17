"""Exported configs load in Transformers 5, and have the keys that 4.57 requires."""

import json

import pytest
import transformers

from soapstone.models.registry import parse_architecture
from tests.support.checkpoints import write_constant_model
from tests.support.jobs import build_tiny_job
from tests.support.models import read_model

LLAMA3 = {"rope_type": "llama3", "factor": 8.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0}


def export_config(directory, family, config):
    write_constant_model(build_tiny_job(directory, family, config=config), directory / "model")
    return json.loads((directory / "model/config.json").read_text())


@pytest.mark.parametrize(
    ("family", "config"),
    [
        ("llama", {"initializer_range": 1, "rms_norm_eps": 1}),
        ("llama", {"initializer_range": 2.0}),
        ("llama", {"rope_parameters": False}),
        ("gemma3_text", {"rope_scaling": False}),
        ("qwen2", {"use_cache": 0}),
        ("gpt2", {"layer_norm_epsilon": 1, "use_cache": None}),
        ("gpt_neox", {"layer_norm_eps": 1}),
        ("mixtral", {"router_jitter_noise": 0}),
        ("mixtral", {"router_jitter_noise": None}),
        ("qwen3_moe", {"mlp_only_layers": 0}),
        ("smollm3", {"no_rope_layers": [True, False, True, 1.0]}),
    ],
)
def test_an_accepted_config_loads_in_transformers(tmp_path, family, config):
    export_config(tmp_path, family, config)
    transformers.AutoConfig.from_pretrained(tmp_path / "model")


@pytest.mark.parametrize(
    ("config", "expected"),
    [
        ({}, None),
        ({"scale_attn_weights": False}, "eager"),
        ({"scale_attn_by_inverse_layer_idx": True}, "eager"),
    ],
)
def test_gpt2_selects_the_attention_that_applies_its_scaling(tmp_path, config, expected):
    assert export_config(tmp_path, "gpt2", config).get("_attn_implementation") == expected
    transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "model")
    read_model(init_from=str(tmp_path / "model"))


@pytest.mark.parametrize("config", [{"is_causal": 1}, {"return_dict": None}])
def test_a_value_with_which_a_call_fails_is_omitted(tmp_path, config):
    assert export_config(tmp_path, "llama", config).keys().isdisjoint(config)


def test_a_saved_private_key_does_not_change_the_window_pattern(tmp_path):
    config = export_config(tmp_path, "gemma3_text", {"_sliding_window_pattern": 6})
    assert config["layer_types"] == ["sliding_attention", "full_attention", "sliding_attention"]


@pytest.mark.parametrize(
    ("family", "table", "expected"),
    [
        ("llama", LLAMA3, {"original_max_position_embeddings": 256}),
        ("gemma3_text", {"type": "linear", "factor": 8.0}, {"rope_type": "linear"}),
        ("llama", LLAMA3 | {"type": "linear"}, {"type": "llama3", "rope_type": "llama3"}),
    ],
)
def test_the_rope_table_is_complete(tmp_path, family, table, expected):
    config = export_config(tmp_path, family, {"rope_scaling": table})
    assert config["rope_scaling"].items() >= expected.items()
    assert parse_architecture(config).rotary.factor == 8


def test_the_keys_that_transformers_4_misreads_as_null_are_stated_or_omitted(tmp_path):
    keys = {"is_causal": None, "partial_rotary_factor": None}
    table = {"rope_type": "yarn", "factor": 2.0}
    config = export_config(tmp_path, "mistral", keys | {"rope_scaling": table})
    assert config["head_dim"] == 8 and config.keys().isdisjoint(keys)
