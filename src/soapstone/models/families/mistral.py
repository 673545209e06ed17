"""Mistral."""

from collections.abc import Mapping
from typing import Any, ClassVar

from soapstone.models.config_keys import ConfigKeys
from soapstone.models.llama_like import LlamaLike


class Mistral(LlamaLike):
    """Has one sliding window for all layers."""

    class_name = "MistralForCausalLM"
    defaults: ClassVar = {
        "vocab_size": 32000,
        "intermediate_size": 14336,
        "max_position_embeddings": 131072,
        "num_key_value_heads": 8,
    }

    def __init__(self, keys: ConfigKeys) -> None:
        super().__init__(keys)
        self.sliding_windows = [keys.get_optional_count("sliding_window", 4096)] * self.layer_count

    def list_fixed_features(self) -> tuple[str, ...]:
        return ("use_sliding_window",) if any(self.sliding_windows) else ()

    def get_export_keys(self, config: Mapping[str, Any]) -> dict[str, Any]:
        # YaRN in Transformers 4 fails on this family's default `head_dim`, which is None.
        sizes = {"head_dim": self.head_size} if self.rotary.scaling == "yarn" else {}
        return super().get_export_keys(config) | sizes
