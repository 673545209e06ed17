"""Llama 1 to 3, and the models that use its config, such as SmolLM2."""

from collections.abc import Mapping
from typing import Any, ClassVar

from soapstone.models.config_keys import ConfigKeys
from soapstone.models.llama_like import LlamaLike


class Llama(LlamaLike):
    """Has optional biases."""

    class_name = "LlamaForCausalLM"
    defaults: ClassVar = {"vocab_size": 32000}

    def __init__(self, keys: ConfigKeys) -> None:
        super().__init__(keys)
        self.check_head_count(keys)
        self.read_attention_bias(keys)
        self.has_mlp_bias = keys.get_flag("mlp_bias", False)

    def get_export_keys(self, config: Mapping[str, Any]) -> dict[str, Any]:
        # Transformers 5 refuses a larger value in this family. It affects no loaded weight.
        limited = {"initializer_range": 1.0} if self.initial_deviation > 1 else {}
        return super().get_export_keys(config) | limited
