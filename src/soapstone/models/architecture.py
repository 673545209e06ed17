"""The mathematics that a Hugging Face config describes, in terms common to all families."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, Literal

from soapstone.graph.operators.rotary import RotarySettings
from soapstone.models.config_keys import ConfigKeys
from soapstone.spec.nesting import check_nested_values

MAX_LAYER_COUNT = 2048

ActivationName = Literal["silu", "gelu", "gelu_tanh", "relu"]

_ACTIVATIONS: Mapping[str, ActivationName] = {
    "silu": "silu",
    "swish": "silu",
    "gelu": "gelu",
    "gelu_python": "gelu",
    "gelu_new": "gelu_tanh",
    "gelu_fast": "gelu_tanh",
    "gelu_accurate": "gelu_tanh",
    "gelu_pytorch_tanh": "gelu_tanh",
    "gelu_python_tanh": "gelu_tanh",
    "relu": "relu",
}

# The values that Transformers assumes for absent keys, where the three Llama-like families differ.
_FAMILY_DEFAULTS: Mapping[str, Mapping[str, int]] = {
    "llama": {"vocab_size": 32000, "intermediate_size": 11008, "max_position_embeddings": 2048},
    "mistral": {
        "vocab_size": 32000,
        "intermediate_size": 14336,
        "max_position_embeddings": 131072,
        "num_key_value_heads": 8,
    },
    "qwen2": {
        "vocab_size": 151936,
        "intermediate_size": 22016,
        "max_position_embeddings": 32768,
        "num_key_value_heads": 32,
    },
}


@dataclass(frozen=True, kw_only=True)
class Architecture:
    """A pre-norm decoder. `sliding_windows` and `attention_scales` have one entry per layer.

    Positions are either learned (`position_count`) or `rotary`. `residual_deviation` initializes
    the projections that write to the residual stream, and `initial_deviation` all other matrices.
    """

    family: str
    vocabulary_size: int
    hidden_size: int
    intermediate_size: int
    layer_count: int
    head_count: int
    group_count: int
    head_size: int
    sliding_windows: tuple[int | None, ...]
    attention_scales: tuple[float, ...]
    activation: ActivationName
    is_gated: bool
    norm: Literal["rms", "layer"]
    norm_epsilon: float
    is_tied: bool
    has_query_key_value_bias: bool
    has_attention_output_bias: bool
    has_mlp_bias: bool
    initial_deviation: float
    residual_deviation: float
    attention_dropout: float
    embedding_dropout: float = 0.0
    residual_dropout: float = 0.0
    position_count: int | None = None
    rotary: RotarySettings | None = None
    padding_index: int | None = None


def parse_architecture(config: Mapping[str, Any], source: str = "model config") -> Architecture:
    """Validate `config`, which came from the file `source`, and return its architecture."""
    check_nested_values(source, config)
    keys = ConfigKeys(config, source)
    for key in ("num_hidden_layers", "n_layer"):
        if type(config.get(key)) is int and config[key] > MAX_LAYER_COUNT:
            keys.refuse(key, f"exceeds the limit of {MAX_LAYER_COUNT} layers")
    parsers = {"gpt2": _parse_gpt2, **dict.fromkeys(_FAMILY_DEFAULTS, _parse_llama_like)}
    architecture: Architecture = keys.get_choice("model_type", parsers)(keys)
    keys.refuse_unused_keys()
    return architecture


def _parse_gpt2(keys: ConfigKeys) -> Architecture:
    def get_aliased_count(key: str, alias: str, default: int) -> int:
        count = keys.get_count(alias, keys.get_count(key, default))
        if keys.values.get(key, count) != count:
            keys.refuse(alias, f"contradicts {key} = {keys.values[key]}")
        return count

    hidden_size = get_aliased_count("n_embd", "hidden_size", 768)
    layer_count = get_aliased_count("n_layer", "num_hidden_layers", 12)
    head_count = get_aliased_count("n_head", "num_attention_heads", 12)
    if hidden_size % head_count:
        keys.refuse("n_head", f"must divide n_embd = {hidden_size}")
    head_size = hidden_size // head_count
    scale = 1 / math.sqrt(head_size) if keys.get_flag("scale_attn_weights", True) else 1.0
    scales_by_layer = keys.get_flag("scale_attn_by_inverse_layer_idx", False)
    deviation = keys.get_positive("initializer_range", 0.02)
    return Architecture(
        family="gpt2",
        vocabulary_size=keys.get_count("vocab_size", 50257),
        hidden_size=hidden_size,
        intermediate_size=keys.get_optional_count("n_inner") or 4 * hidden_size,
        layer_count=layer_count,
        head_count=head_count,
        group_count=head_count,
        head_size=head_size,
        sliding_windows=(None,) * layer_count,
        attention_scales=tuple(
            scale / (layer + 1) if scales_by_layer else scale for layer in range(layer_count)
        ),
        activation=keys.get_choice("activation_function", _ACTIVATIONS, "gelu_new"),
        is_gated=False,
        norm="layer",
        norm_epsilon=keys.get_positive("layer_norm_epsilon", 1e-5),
        is_tied=keys.get_flag("tie_word_embeddings", True),
        has_query_key_value_bias=True,
        has_attention_output_bias=True,
        has_mlp_bias=True,
        initial_deviation=deviation,
        residual_deviation=deviation / math.sqrt(2 * layer_count),
        attention_dropout=keys.get_probability("attn_pdrop", 0.1),
        embedding_dropout=keys.get_probability("embd_pdrop", 0.1),
        residual_dropout=keys.get_probability("resid_pdrop", 0.1),
        position_count=get_aliased_count("n_positions", "max_position_embeddings", 1024),
    )


def _parse_llama_like(keys: ConfigKeys) -> Architecture:
    family = keys.get_value("model_type")
    defaults = _FAMILY_DEFAULTS[family]
    vocabulary_size = keys.get_count("vocab_size", defaults["vocab_size"])
    hidden_size = keys.get_count("hidden_size", 4096)
    layer_count = keys.get_count("num_hidden_layers", 32)
    head_count = keys.get_count("num_attention_heads", 32)
    default_groups = defaults.get("num_key_value_heads")
    group_count = keys.get_optional_count("num_key_value_heads", default_groups) or head_count
    if head_count % group_count:
        keys.refuse("num_key_value_heads", f"must divide num_attention_heads = {head_count}")
    if family == "llama" and hidden_size % head_count:
        keys.refuse("num_attention_heads", f"must divide hidden_size = {hidden_size}")
    head_size = keys.get_optional_count("head_dim") or hidden_size // head_count
    if head_size % 2 or not head_size:
        keys.refuse("head_dim", f"gives heads of size {head_size}; RoPE needs a positive even size")
    has_attention_bias = family == "llama" and keys.get_flag("attention_bias", False)
    deviation = keys.get_positive("initializer_range", 0.02)
    max_positions = keys.get_count("max_position_embeddings", defaults["max_position_embeddings"])
    return Architecture(
        family=family,
        vocabulary_size=vocabulary_size,
        hidden_size=hidden_size,
        intermediate_size=keys.get_count("intermediate_size", defaults["intermediate_size"]),
        layer_count=layer_count,
        head_count=head_count,
        group_count=group_count,
        head_size=head_size,
        sliding_windows=_parse_sliding_windows(keys, family, layer_count),
        attention_scales=(1 / math.sqrt(head_size),) * layer_count,
        activation=keys.get_choice("hidden_act", _ACTIVATIONS, "silu"),
        is_gated=True,
        norm="rms",
        norm_epsilon=keys.get_positive("rms_norm_eps", 1e-6),
        is_tied=keys.get_flag("tie_word_embeddings", False),
        has_query_key_value_bias=has_attention_bias or family == "qwen2",
        has_attention_output_bias=has_attention_bias,
        has_mlp_bias=family == "llama" and keys.get_flag("mlp_bias", False),
        initial_deviation=deviation,
        residual_deviation=deviation,
        attention_dropout=keys.get_probability("attention_dropout", 0.0),
        rotary=_parse_rotary(keys, max_positions),
        padding_index=_parse_padding_index(keys, vocabulary_size),
    )


def _parse_padding_index(keys: ConfigKeys, vocabulary_size: int) -> int | None:
    """Return the embedding row that lookups give no gradient. Negative ids count from the end."""
    token_id = keys.get_value("pad_token_id")
    if token_id is None:
        return None
    if type(token_id) is not int or not -vocabulary_size <= token_id < vocabulary_size:
        keys.refuse("pad_token_id", f"must be an integer below vocab_size = {vocabulary_size}")
    return token_id % vocabulary_size


def _parse_sliding_windows(
    keys: ConfigKeys, family: str, layer_count: int
) -> tuple[int | None, ...]:
    if family == "llama":
        return (None,) * layer_count
    window = keys.get_optional_count("sliding_window", 4096)
    if family == "mistral":
        return (window,) * layer_count
    window = window if keys.get_flag("use_sliding_window", False) else None
    first_sliding_layer = keys.get_count("max_window_layers", 28, minimum=0)
    layer_types = keys.get_value("layer_types")
    if layer_types is None:
        return tuple(window if i >= first_sliding_layer else None for i in range(layer_count))
    if not isinstance(layer_types, list) or len(layer_types) != layer_count:
        keys.refuse("layer_types", f"must list num_hidden_layers = {layer_count} entries")
    if any(kind not in ("full_attention", "sliding_attention") for kind in layer_types):
        keys.refuse("layer_types", "may hold only full_attention and sliding_attention")
    if "sliding_attention" in layer_types and window is None:
        keys.refuse("layer_types", "needs use_sliding_window = true and a sliding_window")
    return tuple(window if kind == "sliding_attention" else None for kind in layer_types)


def _parse_rotary(keys: ConfigKeys, max_positions: int) -> RotarySettings:
    """Read `rope_parameters`, or the older `rope_theta` and `rope_scaling`."""
    older, newer = keys.get_value("rope_scaling"), keys.get_value("rope_parameters")
    if older and newer and older != newer:
        keys.refuse("rope_scaling", "contradicts rope_parameters; keep one of them")
    table_key, values = ("rope_scaling", older) if older else ("rope_parameters", newer or {})
    if not isinstance(values, dict):
        keys.refuse(table_key, "must be an object")
    table = ConfigKeys(values, keys.source, f"{table_key}.")
    theta = table.get_positive("rope_theta", keys.get_positive("rope_theta", 10000.0))
    if keys.values.get("rope_theta", theta) != theta:
        keys.refuse("rope_theta", f"contradicts {table_key}.rope_theta = {theta}")
    kinds = {kind: kind for kind in ("default", "linear", "llama3")}
    kind = table.get_choice("rope_type", kinds, table.get_choice("type", kinds, "default"))
    if kind == "default":
        settings = RotarySettings(theta, max_positions)
    elif kind == "linear":
        settings = RotarySettings(theta, max_positions, kind, table.get_positive("factor"))
    else:
        low, high = table.get_positive("low_freq_factor"), table.get_positive("high_freq_factor")
        if high <= low:
            table.refuse("high_freq_factor", f"must exceed low_freq_factor = {low}")
        original_positions = table.get_count("original_max_position_embeddings", max_positions)
        factor = table.get_positive("factor")
        settings = RotarySettings(theta, max_positions, kind, factor, low, high, original_positions)
    table.refuse_unused_keys()
    return settings
