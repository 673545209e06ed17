"""OLMo 2."""

from collections.abc import Mapping
from typing import Any, ClassVar

from soapstone.graph.tensor import Tensor
from soapstone.models.builder import GraphBuilder
from soapstone.models.config_keys import ConfigKeys
from soapstone.models.llama_like import LlamaLike


class Olmo2(LlamaLike):
    """Normalizes each block's output instead of its input, and the whole query and key."""

    class_name = "Olmo2ForCausalLM"
    layout = LlamaLike.layout.add_layer_modules(
        {
            "attention.output_norm": "post_attention_layernorm",
            "mlp.output_norm": "post_feedforward_layernorm",
        }
    )
    defaults: ClassVar = {"vocab_size": 50304, "pad_token_id": 1, "rms_norm_eps": 1e-5}

    def __init__(self, keys: ConfigKeys) -> None:
        super().__init__(keys)
        self.read_attention_bias(keys)

    def add_input_norm(self, builder: GraphBuilder, name: str, source: Tensor) -> Tensor:
        return source

    def add_output_norm(self, builder: GraphBuilder, name: str, source: Tensor) -> Tensor:
        return builder.add_rms_norm(
            name, source, self.norm_epsilon, self.zero_padding_index, is_branch=True
        )

    def add_query_key_norm(self, builder: GraphBuilder, name: str, source: Tensor) -> Tensor:
        return builder.add_rms_norm(name, source, self.norm_epsilon)

    def get_rotary_keys(self, config: Mapping[str, Any]) -> dict[str, Any]:
        # Transformers 4 refuses any other `rope_scaling` in this family.
        tables = {"default": None, "linear": {"type": "linear", "factor": self.rotary.factor}}
        if self.rotary.scaling not in tables:
            return super().get_rotary_keys(config)
        table = tables[self.rotary.scaling]
        return {"rope_parameters": None, "rope_scaling": table, "rope_theta": self.rotary.theta}
