"""Mixtral."""

from typing import ClassVar

from soapstone.models.architecture import ExpertLayout
from soapstone.models.config_keys import ConfigKeys
from soapstone.models.sparse_decoder import SparseDecoder


class Mixtral(SparseDecoder):
    """Always normalizes the weights of a token's experts, and may have a sliding window."""

    class_name = "MixtralForCausalLM"
    layout = SparseDecoder.layout._replace(
        experts=ExpertLayout(block="block_sparse_moe", gate="w1", up="w3", down="w2")
    ).add_layer_modules({"mlp.router": "block_sparse_moe.gate"})
    expert_count_key: ClassVar = "num_local_experts"
    defaults: ClassVar = {
        "vocab_size": 32000,
        "intermediate_size": 14336,
        "num_local_experts": 8,
        "num_experts_per_tok": 2,
        "num_key_value_heads": 8,
        "max_position_embeddings": 131072,
        "rms_norm_eps": 1e-5,
        "rope_theta": 1e6,
    }

    def __init__(self, keys: ConfigKeys) -> None:
        super().__init__(keys)
        self.sliding_windows = [keys.get_optional_count("sliding_window")] * self.layer_count

    def read_route_normalization(self, keys: ConfigKeys) -> bool:
        return True
