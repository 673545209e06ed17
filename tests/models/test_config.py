"""Configs mean what they mean to Transformers, or are refused by key name."""

import json
import re

import pytest
import transformers

from soapstone.models.config import get_default_blocks
from soapstone.models.registry import parse_architecture
from soapstone.spec.errors import InputError
from tests.support.jobs import FAMILY_CONFIGS
from tests.support.models import read_model

YARN = {"rope_type": "yarn", "factor": 2.0}


@pytest.mark.parametrize("family", FAMILY_CONFIGS)
@pytest.mark.parametrize("use_diff", [True, False])
def test_absent_keys_have_the_defaults_of_transformers(family, use_diff):
    saved = json.loads(transformers.AutoConfig.for_model(family).to_json_string(use_diff))
    assert vars(parse_architecture({"model_type": family})) == vars(parse_architecture(saved))


def test_old_and_new_rope_spellings_agree():
    scaling = {"factor": 8.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0}
    older = {"rope_theta": 5e5, "rope_scaling": {"type": "llama3", **scaling}}
    newer = {"rope_parameters": {"rope_type": "llama3", "rope_theta": 5e5, **scaling}}
    first, second = (parse_architecture(FAMILY_CONFIGS["llama"] | keys) for keys in (older, newer))
    assert vars(first) == vars(second)
    assert (first.rotary.theta, first.rotary.original_position_count) == (5e5, 256)


def test_accepts_metadata_and_neutral_values():
    extra = {"_name_or_path": "x", "torch_dtype": "bfloat16", "rope_interleaved": False, "x": None}
    base = FAMILY_CONFIGS["llama"]
    assert vars(parse_architecture(base | extra)) == vars(parse_architecture(base))


@pytest.mark.parametrize(
    ("family", "keys", "message"),
    [
        ("llama", {"model_type": "mamba"}, 'model_type = "mamba" is not supported'),
        ("llama", {"model_type": None}, "model_type = null"),
        ("llama", {"hidden_act": "mish"}, 'hidden_act = "mish"'),
        ("llama", {"hidden_size": "48"}, 'hidden_size = "48" must be an integer'),
        ("llama", {"num_hidden_layers": True}, "num_hidden_layers = true"),
        ("llama", {"num_hidden_layers": 0}, "num_hidden_layers = 0"),
        ("llama", {"num_hiden_layers": 2}, "nearest valid key: num_hidden_layers"),
        ("llama", {"num_key_value_heads": 4}, "num_key_value_heads = 4 must divide"),
        ("llama", {"hidden_size": 50}, "must divide hidden_size = 50"),
        ("llama", {"head_dim": 7}, "head_dim = 7"),
        ("llama", {"attention_dropout": 1}, "attention_dropout = 1"),
        ("llama", {"rms_norm_eps": float("nan")}, "rms_norm_eps = NaN"),
        ("llama", {"tie_word_embeddings": "no"}, 'tie_word_embeddings = "no"'),
        ("llama", {"pad_token_id": 101}, "pad_token_id = 101"),
        ("llama", {"sliding_window": 8}, "sliding_window = 8"),
        ("llama", {"partial_rotary_factor": 0.5}, "partial_rotary_factor = 0.5"),
        ("llama", {"rope_interleaved": True}, "rope_interleaved = true"),
        ("llama", {"is_causal": False}, "is_causal = false"),
        ("llama", {"attn_logit_softcapping": 50}, "attn_logit_softcapping = 50"),
        ("llama", {"quantization_config": {"bits": 4}}, "quantization_config"),
        ("llama", {"rope_scaling": {"rope_type": "yarn"}}, "rope_scaling.factor (not set)"),
        ("llama", {"rope_scaling": YARN | {"beta_fast": 0.5}}, "must be at least beta_slow"),
        ("llama", {"rope_scaling": YARN, "rope_theta": 1}, "must exceed 1 with yarn"),
        ("llama", {"rope_scaling": {"type": "dynamic"}}, 'rope_scaling.type = "dynamic"'),
        ("llama", {"rope_scaling": {"type": "linear"}}, "rope_scaling.factor (not set)"),
        ("llama", {"rope_scaling": {"factor": 2}}, "rope_scaling.factor = 2"),
        ("llama", {"rope_scaling": 2}, "rope_scaling = 2 must be an object"),
        ("llama", {"rope_theta": 1, "rope_parameters": {"rope_theta": 2}}, "rope_theta = 1 contra"),
        ("mistral", {"attention_bias": True}, "attention_bias = true"),
        ("mistral", {"layer_types": ["full_attention"] * 3}, "layer_types"),
        ("qwen2", {"mlp_bias": True}, "mlp_bias = true"),
        ("qwen2", {"layer_types": ["full_attention"]}, "num_hidden_layers = 3"),
        ("qwen2", {"layer_types": ["linear_attention"] * 3}, "may hold only"),
        ("qwen2", {"layer_types": ["sliding_attention"] * 3}, "use_sliding_window"),
        ("qwen3", {"mlp_bias": True}, "mlp_bias = true"),
        ("smollm3", {"no_rope_layers": [1, 0]}, "num_hidden_layers = 4"),
        ("smollm3", {"no_rope_layers": [3, 7, 11, 15]}, "may hold only 0 and 1"),
        ("olmo2", {"vocab_size": 1}, "pad_token_id (not set, so 1) must be"),
        ("olmo2", {"clip_qkv": 8}, "clip_qkv = 8"),
        ("gpt_neox", {"rotary_pct": 0.3}, "rotary_pct = 0.3 must select a positive even number"),
        ("gpt_neox", {"rotary_pct": 2}, "rotary_pct = 2 must select"),
        ("gpt_neox", {"rope_theta": 5}, "rope_theta = 5 contradicts rotary_emb_base = 10000"),
        ("gpt_neox", {"partial_rotary_factor": 1}, "contradicts rotary_pct = 0.25"),
        ("gemma3_text", {"hidden_act": "silu"}, "contradicts hidden_activation"),
        ("gemma3_text", {"attn_logit_softcapping": 50}, "attn_logit_softcapping = 50"),
        ("gemma3_text", {"use_bidirectional_attention": True}, "only false is"),
        ("gemma3_text", {"rope_parameters": YARN}, "rope_parameters.rope_type"),
        ("gemma3_text", {"rope_parameters": {"sliding_attention": YARN}}, "cannot be scaled"),
        ("gemma3_text", {"rope_scaling": YARN | {"truncate": False}}, "truncate = false"),
        ("olmo3", {"rope_theta": 1e4}, "500000 in Transformers 5, but 10000 in Transformers 4"),
        ("gpt2", {"add_cross_attention": True}, "add_cross_attention = true"),
        ("gpt2", {"n_head": 3}, "n_head = 3 must divide"),
        ("gpt2", {"hidden_size": 80}, "hidden_size = 80 contradicts n_embd = 40"),
    ],
)
def test_refuses_by_file_key_and_value(tmp_path, family, keys, message):
    path = tmp_path / "config.json"
    path.write_text(json.dumps(FAMILY_CONFIGS[family] | keys))
    with pytest.raises(InputError, match=f"{re.escape(str(path))}: .*{re.escape(message)}"):
        read_model(str(path))


def test_reads_a_config_with_byte_order_mark_and_crlf(tmp_path):
    text = json.dumps(FAMILY_CONFIGS["llama"], indent=2).replace("\n", "\r\n")
    (tmp_path / "config.json").write_bytes(text.encode("utf-8-sig"))
    assert read_model(str(tmp_path / "config.json")).config == FAMILY_CONFIGS["llama"]


@pytest.mark.parametrize(
    ("content", "message"), [(None, "cannot read"), ("{", "not valid JSON"), ("[]", "JSON object")]
)
def test_refuses_an_unreadable_config(tmp_path, content, message):
    if content is not None:
        (tmp_path / "config.json").write_text(content)
    with pytest.raises(InputError, match=message):
        read_model(str(tmp_path / "config.json"))


@pytest.mark.parametrize(
    ("hidden_size", "sequence_length", "expected"),
    [(4096, 2048, (512, 512)), (576, 512, (512, 512)), (512, 100, (100, 256)), (48, 9, (9, 32))],
)
def test_default_blocks(hidden_size, sequence_length, expected):
    config = {"model_type": "llama", "hidden_size": hidden_size, "num_attention_heads": 2}
    assert get_default_blocks(config, sequence_length) == expected


def test_refuses_a_sequence_beyond_the_learned_positions():
    with pytest.raises(InputError, match=r"sequence_length = 257 .* n_positions = 256"):
        get_default_blocks(FAMILY_CONFIGS["gpt2"], 257)
