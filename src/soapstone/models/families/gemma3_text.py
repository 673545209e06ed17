"""The text models of Gemma 3."""

import math
from collections.abc import Mapping
from typing import Any, ClassVar

from soapstone.graph.operators.activation import ActivationFunction
from soapstone.graph.operators.rotary import RotarySettings
from soapstone.graph.operators.scale import Scale
from soapstone.graph.tensor import Tensor
from soapstone.models.alternating_llama_like import AlternatingLlamaLike
from soapstone.models.builder import GraphBuilder
from soapstone.models.config_keys import ConfigKeys
from soapstone.models.llama_like import LlamaLike
from soapstone.models.rotary_keys import (
    parse_rotary,
)


class Gemma3Text(AlternatingLlamaLike):
    """Normalizes each block's input and output, and each head of the query and the key.

    Every norm multiplies by 1 + weight. Sliding layers have their own unscaled RoPE.
    """

    class_name = "Gemma3ForCausalLM"
    layout = LlamaLike.layout.add_layer_modules(
        {
            "attention.output_norm": "post_attention_layernorm",
            "mlp.norm": "pre_feedforward_layernorm",
            "mlp.output_norm": "post_feedforward_layernorm",
        }
    )
    defaults: ClassVar = {
        "vocab_size": 262208,
        "hidden_size": 2304,
        "intermediate_size": 9216,
        "num_hidden_layers": 26,
        "num_attention_heads": 8,
        "num_key_value_heads": 4,
        "head_dim": 256,
        "max_position_embeddings": 131072,
        "pad_token_id": 0,
        "rope_theta": 1e6,
        "tie_word_embeddings": True,
    }
    block_norm_count = 2
    pattern_keys: ClassVar = {"layer_types": ("sliding_window_pattern",)}

    def __init__(self, keys: ConfigKeys) -> None:
        super().__init__(keys)
        self.check_head_count(keys)
        self.read_attention_bias(keys)
        self.attention_scale = 1 / math.sqrt(keys.get_count("query_pre_attn_scalar", 256))
        self.read_alternating_windows(keys, keys.get_count("sliding_window_pattern", 6))

    def read_activation(self, keys: ConfigKeys) -> ActivationFunction:
        key = "hidden_activation"
        name = keys.get_value(key, "gelu_pytorch_tanh")
        keys.require_equal("hidden_act", key, name)
        return keys.get_activation(key, name)

    def read_sliding_rotary(self, keys: ConfigKeys, table: ConfigKeys) -> RotarySettings:
        return parse_rotary(keys, table, "rope_local_base_freq")

    def complete_embedding(self, builder: GraphBuilder, tokens: Tensor) -> Tensor:
        return builder.add_operator(Scale("embedding.scale", tokens, math.sqrt(self.hidden_size)))

    def add_norm(self, builder: GraphBuilder, name: str, source: Tensor) -> Tensor:
        return builder.add_rms_norm(
            name, source, self.norm_epsilon, self.zero_padding_index, has_unit_offset=True
        )

    def add_output_norm(self, builder: GraphBuilder, name: str, source: Tensor) -> Tensor:
        return builder.add_rms_norm(name, source, self.norm_epsilon, has_unit_offset=True)

    def add_query_key_norm(self, builder: GraphBuilder, name: str, source: Tensor) -> Tensor:
        return builder.add_head_norm(name, source, self.norm_epsilon, has_unit_offset=True)

    def get_rotary_keys(self, config: Mapping[str, Any]) -> dict[str, Any]:
        return super().get_rotary_keys(config) | {"rope_local_base_freq": self.sliding_rotary.theta}
