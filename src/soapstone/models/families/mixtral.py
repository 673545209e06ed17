"""Mixtral."""

from typing import ClassVar

from soapstone.models.config_keys import ConfigKeys
from soapstone.models.families.mistral import Mistral
from soapstone.models.sparse_llama_like import SparseLlamaLike


class Mixtral(SparseLlamaLike, Mistral):
    """Has the attention of Mistral, and always renormalizes the probabilities of its experts."""

    class_name = "MixtralForCausalLM"
    layout = Mistral.layout.add_layer_modules(
        {
            "mlp.router": "block_sparse_moe.gate",
            "mlp.experts.gate": "block_sparse_moe.experts.*.w1",
            "mlp.experts.up": "block_sparse_moe.experts.*.w3",
            "mlp.experts.down": "block_sparse_moe.experts.*.w2",
        }
    )
    expert_count_key = "num_local_experts"
    defaults: ClassVar = {
        **Mistral.defaults,
        "num_local_experts": 8,
        "num_experts_per_tok": 2,
        "rms_norm_eps": 1e-5,
        "rope_theta": 1e6,
        "sliding_window": None,
    }

    def __init__(self, keys: ConfigKeys) -> None:
        super().__init__(keys)
        keys.require_value("router_jitter_noise", 0)

    def read_renormalization(self, keys: ConfigKeys) -> bool:
        return True
