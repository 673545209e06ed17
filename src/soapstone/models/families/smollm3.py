"""SmolLM3."""

from collections.abc import Mapping
from typing import Any, ClassVar

from soapstone.graph.operators.rotary import RotarySettings
from soapstone.models.config_keys import ConfigKeys
from soapstone.models.llama_like import LlamaLike


class SmolLm3(LlamaLike):
    """Has layers without RoPE, which are also those with the optional sliding window."""

    class_name = "SmolLM3ForCausalLM"
    defaults: ClassVar = {
        "vocab_size": 128256,
        "hidden_size": 2048,
        "num_hidden_layers": 36,
        "num_attention_heads": 16,
        "num_key_value_heads": 4,
        "max_position_embeddings": 32768,
        "pad_token_id": 128004,
        "rope_theta": 2e6,
        "tie_word_embeddings": True,
    }
    pattern_keys: ClassVar = {"no_rope_layers": ("no_rope_layer_interval",), "layer_types": ()}

    def __init__(self, keys: ConfigKeys) -> None:
        super().__init__(keys)
        self.read_attention_bias(keys)
        self.has_mlp_bias = keys.get_flag("mlp_bias", False)
        interval = keys.get_count("no_rope_layer_interval", 4)
        # Despite the key's name, 1 means that the layer has RoPE.
        flags = keys.get_layer_list("no_rope_layers", self.layer_count, (0, 1))
        self.have_rotary = flags or [(i + 1) % interval != 0 for i in range(self.layer_count)]
        self.read_optional_windows(keys, [not has_rotary for has_rotary in self.have_rotary])
        keys.ignore_keys("max_window_layers")

    def get_layer_rotary(self, index: int) -> RotarySettings | None:
        return self.rotary if self.have_rotary[index] else None

    def get_export_keys(self, config: Mapping[str, Any]) -> dict[str, Any]:
        flags = {"no_rope_layers": [int(has_rotary) for has_rotary in self.have_rotary]}
        return super().get_export_keys(config) | (flags if "no_rope_layers" in config else {})
