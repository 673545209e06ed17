"""OLMoE."""

from typing import ClassVar

from soapstone.graph.tensor import Tensor
from soapstone.models.builder import GraphBuilder
from soapstone.models.config_keys import ConfigKeys
from soapstone.models.sparse_llama_like import SparseLlamaLike


class Olmoe(SparseLlamaLike):
    """Normalizes the whole query and key, like OLMo 2, but each block's input, like Llama."""

    class_name = "OlmoeForCausalLM"
    defaults: ClassVar = {
        "vocab_size": 50304,
        "hidden_size": 2048,
        "intermediate_size": 2048,
        "num_hidden_layers": 16,
        "num_attention_heads": 16,
        "num_experts": 64,
        "num_experts_per_tok": 8,
        "max_position_embeddings": 4096,
        "pad_token_id": 1,
        "rms_norm_eps": 1e-5,
        "router_aux_loss_coef": 0.01,
    }

    def __init__(self, keys: ConfigKeys) -> None:
        super().__init__(keys)
        self.check_head_count(keys)
        head_size = self.hidden_size // self.head_count
        keys.require_equal("head_dim", "hidden_size / num_attention_heads", head_size)
        self.read_attention_bias(keys)

    def add_query_key_norm(self, builder: GraphBuilder, name: str, source: Tensor) -> Tensor:
        return builder.add_rms_norm(name, source, self.norm_epsilon)
