"""The base of the families whose MLPs are mixtures of experts."""

from collections.abc import Mapping
from typing import Any, ClassVar

from soapstone.graph.tensor import Tensor
from soapstone.kernels.constants import MAX_EXPERT_COUNT
from soapstone.models.builder import ExpertSettings, GraphBuilder
from soapstone.models.config_keys import ConfigKeys
from soapstone.models.llama_like import LlamaLike

EXPERT_COUNT_KEYS = ("num_experts", "num_local_experts")
"""Transformers 5 treats these as aliases in every sparse family."""


class SparseLlamaLike(LlamaLike):
    """Has `experts` in place of the MLP of each of the `sparse_layers`, by default of all.

    Transformers 4 reads the number of experts only from `expert_count_key`.
    """

    layout = LlamaLike.layout.add_layer_modules(
        {
            "mlp.router": "mlp.gate",
            "mlp.experts.gate": "mlp.experts.*.gate_proj",
            "mlp.experts.up": "mlp.experts.*.up_proj",
            "mlp.experts.down": "mlp.experts.*.down_proj",
        }
    )
    expert_count_key: ClassVar[str] = "num_experts"
    expert_size_key: ClassVar[str] = "intermediate_size"

    experts: ExpertSettings

    def __init__(self, keys: ConfigKeys) -> None:
        super().__init__(keys)
        expert_count = self._read_expert_count(keys)
        top_k = keys.get_count("num_experts_per_tok")
        if top_k > expert_count:
            keys.refuse("num_experts_per_tok", f"exceeds the {expert_count} experts")
        keys.get_flag("output_router_logits", False)
        self.experts = ExpertSettings(
            expert_count=expert_count,
            expert_size=keys.get_count(self.expert_size_key),
            top_k=top_k,
            renormalize=self.read_renormalization(keys),
            balancing_coefficient=keys.get_non_negative("router_aux_loss_coef", 0.001),
        )
        self.sparse_layers = frozenset(range(self.layer_count))

    def _read_expert_count(self, keys: ConfigKeys) -> int:
        key = next((key for key in EXPERT_COUNT_KEYS if key in keys.values), self.expert_count_key)
        expert_count = keys.get_count(key)
        if expert_count > MAX_EXPERT_COUNT:
            keys.refuse(key, f"exceeds the limit of {MAX_EXPERT_COUNT} experts")
        for spelling in EXPERT_COUNT_KEYS:
            keys.require_equal(spelling, key, expert_count)
        return expert_count

    def read_renormalization(self, keys: ConfigKeys) -> bool:
        """Return whether the probabilities of a token's experts are scaled to a sum of 1."""
        return keys.get_flag("norm_topk_prob", False)

    def add_mlp(self, builder: GraphBuilder, name: str, source: Tensor, index: int) -> Tensor:
        if index not in self.sparse_layers:
            return super().add_mlp(builder, name, source, index)
        return builder.add_experts(name, source, self.experts, self.activation)

    def get_export_keys(self, config: Mapping[str, Any]) -> dict[str, Any]:
        counts = [key for key in EXPERT_COUNT_KEYS if key in config] + [self.expert_count_key]
        exported: dict[str, Any] = dict.fromkeys(counts, self.experts.expert_count)
        exported["router_aux_loss_coef"] = self.experts.balancing_coefficient
        exported["output_router_logits"] = False  # With true, generation fails.
        return super().get_export_keys(config) | exported
