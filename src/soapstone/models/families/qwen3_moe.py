"""The mixtures of experts of Qwen3."""

from typing import ClassVar

from soapstone.graph.tensor import Tensor
from soapstone.models.builder import GraphBuilder
from soapstone.models.config_keys import ConfigKeys
from soapstone.models.sparse_llama_like import SparseLlamaLike


class Qwen3Moe(SparseLlamaLike):
    """Has the attention of Qwen3, with one optional window for all layers, and dense layers too."""

    class_name = "Qwen3MoeForCausalLM"
    expert_size_key = "moe_intermediate_size"
    defaults: ClassVar = {
        "vocab_size": 151936,
        "hidden_size": 2048,
        "intermediate_size": 6144,
        "moe_intermediate_size": 768,
        "num_hidden_layers": 24,
        "num_key_value_heads": 4,
        "num_experts": 128,
        "num_experts_per_tok": 8,
        "max_position_embeddings": 32768,
        "sliding_window": 4096,
    }

    def __init__(self, keys: ConfigKeys) -> None:
        super().__init__(keys)
        self.read_attention_bias(keys)
        window = keys.get_optional_count("sliding_window")
        if keys.get_flag("use_sliding_window", False):
            self.sliding_windows = [window] * self.layer_count
        period = keys.get_count("decoder_sparse_step", 1)
        dense_layers = keys.get_value("mlp_only_layers") or []
        if not isinstance(dense_layers, list) or any(type(i) is not int for i in dense_layers):
            keys.refuse("mlp_only_layers", "must be a list of layer indices")
        periodic_layers = frozenset(range(period - 1, self.layer_count, period))
        self.sparse_layers = periodic_layers.difference(dense_layers)
        # Published configs have these keys, which Transformers ignores.
        keys.ignore_keys("max_window_layers")
        keys.require_equal("qkv_bias", "attention_bias", self.has_query_key_value_bias)
        keys.require_value("use_qk_norm", True)
        keys.require_value("shared_expert_intermediate_size", 0)

    def add_query_key_norm(self, builder: GraphBuilder, name: str, source: Tensor) -> Tensor:
        return builder.add_head_norm(name, source, self.norm_epsilon)
