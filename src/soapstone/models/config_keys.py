"""Typed access to a Hugging Face config, which refuses any key that is not handled."""

import difflib
import json
import math
from collections.abc import Mapping, Sequence
from typing import Any, Literal, NoReturn

import msgspec

from soapstone.graph.operators.activation import ActivationFunction
from soapstone.spec.errors import InputError

IGNORED_KEYS = frozenset(
    """
    architectures attn_implementation bad_words_ids begin_suppress_tokens bos_token_id
    cache_implementation chunk_size_feed_forward classifier_dropout
    decoder_start_token_id diversity_penalty do_sample dtype early_stopping
    encoder_no_repeat_ngram_size eos_token_id exponential_decay_length_penalty finetuning_task
    forced_bos_token_id forced_eos_token_id gradient_checkpointing id2label is_decoder
    is_llama_config label2id length_penalty max_length max_position_embeddings max_sequence_length
    min_length model_max_length n_ctx name_or_path no_repeat_ngram_size num_beam_groups num_beams
    num_labels num_return_sequences output_attentions output_hidden_states output_past
    output_scores pad_token_id predict_special_tokens prefix pretraining_tp problem_type
    remove_invalid_values reorder_and_upcast_attn repetition_penalty return_dict
    return_dict_in_generate sep_token_id summary_activation summary_first_dropout
    summary_proj_to_labels summary_type summary_use_proj suppress_tokens task_specific_params
    temperature tf_legacy_loss tokenizer_class top_k top_p torch_dtype torchscript
    transformers.js_config transformers_version typical_p unsloth_fixed unsloth_version
    use_bfloat16 use_cache
    """.split()  # noqa: SIM905
)
"""Metadata, and settings of generation, storage or other heads: none affects training."""

NEUTRAL_VALUES: Mapping[str, Any] = {
    "add_cross_attention": False,
    "attention_bias": False,
    "is_causal": True,
    "is_encoder_decoder": False,
    "mlp_bias": False,
    "n_special": 0,
    "partial_rotary_factor": 1,
    "pruned_heads": {},
    "rope_interleaved": False,
    "tie_encoder_decoder": False,
    "use_bidirectional_attention": False,
    "use_mrope": False,
    "use_sliding_window": False,
}
"""The only accepted value of each of these keys, in a family that does not implement the key."""

_METADATA_TYPES: Mapping[str, Any] = {
    "add_cross_attention": bool,
    "bos_token_id": int | None,
    "chunk_size_feed_forward": int,
    "classifier_dropout": float,
    "eos_token_id": int | list[int] | None,
    "id2label": dict[str, str] | None,
    "is_causal": bool,
    "is_decoder": bool,
    "is_encoder_decoder": bool,
    "label2id": dict[str, int | str] | None,
    "mlp_only_layers": list[int] | None,
    "num_labels": int,
    "output_hidden_states": bool | None,
    "pad_token_id": int | None,
    "pretraining_tp": int | None,
    "problem_type": Literal[
        "regression", "single_label_classification", "multi_label_classification"
    ]
    | None,
    "reorder_and_upcast_attn": bool,
    "return_dict": bool,
    "router_jitter_noise": float,
    "summary_activation": str | None,
    "summary_first_dropout": float,
    "summary_proj_to_labels": bool,
    "summary_type": str,
    "summary_use_proj": bool,
    "transformers_version": str | None,
    "use_bidirectional_attention": bool | None,
    "use_cache": bool,
}
"""The types that Transformers 5 requires of keys that training ignores or reads more leniently."""

_ACTIVATIONS: Mapping[str, ActivationFunction] = {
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


def has_loadable_type(key: str, value: Any) -> bool:
    """Return False if `key` is metadata, and Transformers 5 refuses the type of its `value`."""
    try:
        msgspec.convert(value, _METADATA_TYPES.get(key, Any))
    except msgspec.ValidationError:
        return False
    return True


class ConfigKeys:
    """The keys of one JSON object. `source` and `prefix` locate them in error messages.

    An entry of `defaults` takes precedence over the `default` argument of each method.
    """

    def __init__(self, values: Mapping[str, Any], source: str, prefix: str = "") -> None:
        self.values = values
        self.source = source
        self.prefix = prefix
        self.defaults: Mapping[str, Any] = {}
        self._used_keys: set[str] = set()

    def refuse(self, key: str, reason: str) -> NoReturn:
        """Raise an InputError that names the file, `key` and its value."""
        value = f"= {json.dumps(self.values[key])[:200]}" if key in self.values else "(not set)"
        if key in self.defaults and key not in self.values:
            value = f"(not set, so {json.dumps(self.defaults[key])})"
        raise InputError(f"{self.source}: {self.prefix}{key} {value} {reason}")

    def get_value(self, key: str, default: Any = None) -> Any:
        """Return the value of `key`, or `default` if it is absent. JSON null is None."""
        self._used_keys.add(key)
        return self.values.get(key, self.defaults.get(key, default))

    def ignore_keys(self, *keys: str) -> None:
        """Accept any value of `keys`, which published configs have and Transformers ignores."""
        self._used_keys.update(keys)

    def require_equal(self, key: str, effective_key: str, value: Any) -> None:
        """Refuse `key` unless it is absent, null, or repeats the `value` of `effective_key`."""
        if self.values.get(key) not in (None, value):
            self.refuse(key, f"contradicts {effective_key} = {json.dumps(value)}")
        self._used_keys.add(key)

    def require_value(self, key: str, value: Any) -> None:
        """Refuse `key` unless it is absent, null, or the one supported `value`."""
        if self.values.get(key) not in (None, value):
            self.refuse(key, f"is not supported; only {json.dumps(value)} is")
        self._used_keys.add(key)

    def get_table(self, key: str) -> "ConfigKeys":
        """Return the keys of a nested object, which are none if it is absent or null."""
        values = self.get_value(key) or {}
        if not isinstance(values, dict):
            self.refuse(key, "must be an object")
        return ConfigKeys(values, self.source, f"{self.prefix}{key}.")

    def get_layer_list(self, key: str, layer_count: int, choices: Sequence[Any]) -> list[Any]:
        """Return one of `choices` for each layer, or an empty list for null."""
        values = self.get_value(key)
        if values is None:
            return []
        if not isinstance(values, list) or len(values) != layer_count:
            self.refuse(key, f"must list num_hidden_layers = {layer_count} entries")
        if any(value not in choices for value in values):
            self.refuse(key, f"may hold only {' and '.join(map(str, choices))}")
        return values

    def get_optional_count(self, key: str, default: int | None = None) -> int | None:
        """Return a positive integer, or None for null."""
        return None if self.get_value(key, default) is None else self.get_count(key, default)

    def get_count(self, key: str, default: int | None = None, minimum: int = 1) -> int:
        """Return an integer of at least `minimum`."""
        value = self.get_value(key, default)
        if type(value) is not int or not minimum <= value < 1 << 31:
            self.refuse(key, f"must be an integer from {minimum} to {(1 << 31) - 1}")
        return value

    def get_optional_positive(self, key: str) -> float | None:
        """Return a finite number above 0, or None if `key` is absent or null."""
        return None if self.get_value(key) is None else self.get_positive(key)

    def get_positive(self, key: str, default: float | None = None) -> float:
        """Return a finite number above 0."""
        value = self.get_value(key, default)
        if type(value) not in (int, float) or not 0 < value < math.inf:
            self.refuse(key, "must be a positive number")
        return float(value)

    def get_non_negative(self, key: str, default: float) -> float:
        """Return a finite number of at least 0."""
        value = self.get_value(key, default)
        if type(value) not in (int, float) or not 0 <= value < math.inf:
            self.refuse(key, "must be 0 or a positive number")
        return float(value)

    def get_probability(self, key: str, default: float) -> float:
        """Return a number in [0, 1)."""
        value = self.get_value(key, default)
        if type(value) not in (int, float) or not 0 <= value < 1:
            self.refuse(key, "must be at least 0 and below 1")
        return float(value)

    def get_flag(self, key: str, default: bool) -> bool:
        """Return a boolean."""
        value = self.get_value(key, default)
        if not isinstance(value, bool):
            self.refuse(key, "must be true or false")
        return value

    def get_choice(self, key: str, choices: Mapping[str, Any], default: str | None = None) -> Any:
        """Return the entry of `choices` that the value of `key` selects."""
        value = self.get_value(key, default)
        if not isinstance(value, str) or value not in choices:
            self.refuse(key, f"is not supported; use one of {', '.join(choices)}")
        return choices[value]

    def get_activation(self, key: str, default: str) -> ActivationFunction:
        """Return the function that one of Transformers' names selects."""
        function: ActivationFunction = self.get_choice(key, _ACTIVATIONS, default)
        return function

    def refuse_unused_keys(self) -> None:
        """Refuse any key that was not read, unless it is null, ignored or has its neutral value."""
        for key, value in self.values.items():
            if (
                key in self._used_keys
                or key in IGNORED_KEYS
                or key.startswith("_")
                or value is None
            ):
                continue
            if key not in NEUTRAL_VALUES:
                nearest = difflib.get_close_matches(key, self._used_keys, n=1)
                hint = f" (nearest valid key: {nearest[0]})" if nearest else ""
                self.refuse(key, f"is not supported{hint}; remove it to train without it")
            self.require_value(key, NEUTRAL_VALUES[key])
