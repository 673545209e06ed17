"""The base of the families whose MLPs are mixtures of experts."""

from collections.abc import Mapping, Sequence
from typing import Any, ClassVar

from soapstone.graph.tensor import Tensor
from soapstone.models.architecture import ExpertLayout
from soapstone.models.builder import BuildOptions, GraphBuilder
from soapstone.models.config_keys import ConfigKeys
from soapstone.models.llama_like import LlamaLike
from soapstone.models.sparse_builder import SparseBuilder

_EXPERT_COUNT_KEYS = ("num_experts", "num_local_experts")
_MAX_EXPERT_COUNT = 4096
_MAX_EXPERT_SIZE = 1 << 18


class SparseDecoder(LlamaLike):
    """Each of `sparse_layers` routes a token to `top_k` gated MLPs of `expert_size` features.

    `expert_count_key` is the spelling that Transformers 4 reads. Transformers 5 reads both.
    """

    layout = LlamaLike.layout.add_layer_modules({"mlp.router": "mlp.gate"})._replace(
        experts=ExpertLayout()
    )
    expert_count_key: ClassVar = "num_experts"
    expert_size_key: ClassVar = "intermediate_size"

    def __init__(self, keys: ConfigKeys) -> None:
        super().__init__(keys)
        count_key = next((k for k in _EXPERT_COUNT_KEYS if k in keys.values), self.expert_count_key)
        self.expert_count = keys.get_count(count_key)
        for key in _EXPERT_COUNT_KEYS:
            keys.require_equal(key, count_key, self.expert_count)
        if self.expert_count > _MAX_EXPERT_COUNT:
            keys.refuse(count_key, f"exceeds the limit of {_MAX_EXPERT_COUNT} experts")
        self.expert_size = keys.get_count(self.expert_size_key)
        if self.expert_size > _MAX_EXPERT_SIZE:
            keys.refuse(self.expert_size_key, f"exceeds the limit of {_MAX_EXPERT_SIZE} features")
        self.top_k = keys.get_count("num_experts_per_tok", 8)
        if self.top_k > self.expert_count:
            keys.refuse("num_experts_per_tok", f"exceeds {count_key} = {self.expert_count}")
        self.balance_coefficient = keys.get_non_negative("router_aux_loss_coef", 0.001)
        self.normalizes_routes = self.read_route_normalization(keys)
        self.sparse_layers: Sequence[int] = range(self.layer_count)
        keys.ignore_keys("output_router_logits")

    def read_route_normalization(self, keys: ConfigKeys) -> bool:
        """Return whether the probabilities of a token's experts are divided by their sum."""
        return keys.get_flag("norm_topk_prob", False)

    def create_builder(self, options: BuildOptions) -> GraphBuilder:
        return SparseBuilder(self, options)

    def add_mlp(self, builder: GraphBuilder, name: str, source: Tensor, index: int) -> Tensor:
        assert isinstance(builder, SparseBuilder)
        if index not in self.sparse_layers:
            return super().add_mlp(builder, name, source, index)
        return builder.add_experts(name, source, self.sparse_layers.index(index))

    def complete_layers(self, builder: GraphBuilder, stream: Tensor) -> Tensor:
        assert isinstance(builder, SparseBuilder)
        return builder.add_balance_total(stream)

    def get_export_keys(self, config: Mapping[str, Any]) -> dict[str, Any]:
        return super().get_export_keys(config) | {self.expert_count_key: self.expert_count}
