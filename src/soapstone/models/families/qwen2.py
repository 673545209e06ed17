"""Qwen1.5 to Qwen2.5."""

from typing import ClassVar

from soapstone.models.config_keys import ConfigKeys
from soapstone.models.llama_like import LlamaLike


class Qwen2(LlamaLike):
    """Has query, key and value biases, and optional sliding windows in its last layers."""

    class_name = "Qwen2ForCausalLM"
    defaults: ClassVar = {
        "vocab_size": 151936,
        "intermediate_size": 22016,
        "max_position_embeddings": 32768,
        "num_key_value_heads": 32,
        "sliding_window": 4096,
    }
    pattern_keys: ClassVar = {"layer_types": ("max_window_layers",)}

    def __init__(self, keys: ConfigKeys) -> None:
        super().__init__(keys)
        self.has_query_key_value_bias = True
        first_index = keys.get_count("max_window_layers", 28, minimum=0)
        self.read_optional_windows(keys, [i >= first_index for i in range(self.layer_count)])

    def list_fixed_features(self) -> tuple[str, ...]:
        return ("attention_bias",)
