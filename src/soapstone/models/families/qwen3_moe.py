"""The mixtures of experts of Qwen3."""

from typing import ClassVar

from soapstone.graph.tensor import Tensor
from soapstone.models.builder import GraphBuilder
from soapstone.models.config_keys import ConfigKeys
from soapstone.models.sparse_decoder import SparseDecoder


class Qwen3Moe(SparseDecoder):
    """Normalizes each head of the query and the key. Some layers may have a dense MLP."""

    class_name = "Qwen3MoeForCausalLM"
    expert_size_key: ClassVar = "moe_intermediate_size"
    defaults: ClassVar = {
        "vocab_size": 151936,
        "hidden_size": 2048,
        "intermediate_size": 6144,
        "moe_intermediate_size": 768,
        "num_experts": 128,
        "num_hidden_layers": 24,
        "num_key_value_heads": 4,
        "max_position_embeddings": 32768,
    }

    def __init__(self, keys: ConfigKeys) -> None:
        super().__init__(keys)
        self.read_attention_bias(keys)
        window = keys.get_optional_count("sliding_window", 4096)
        if keys.get_flag("use_sliding_window", False):
            self.sliding_windows = [window] * self.layer_count
        keys.ignore_keys("max_window_layers")
        dense_layers = keys.get_value("mlp_only_layers") or []
        if not isinstance(dense_layers, list) or any(type(i) is not int for i in dense_layers):
            keys.refuse("mlp_only_layers", "must be a list of layer indices")
        interval = keys.get_count("decoder_sparse_step", 1)
        indices = range(interval - 1, self.layer_count, interval)
        self.sparse_layers = [index for index in indices if index not in dense_layers]

    def add_query_key_norm(self, builder: GraphBuilder, name: str, source: Tensor) -> Tensor:
        return builder.add_head_norm(name, source, self.norm_epsilon)
