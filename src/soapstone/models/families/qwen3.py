"""The dense models of Qwen3."""

from typing import ClassVar

from soapstone.graph.tensor import Tensor
from soapstone.models.builder import GraphBuilder
from soapstone.models.config_keys import ConfigKeys
from soapstone.models.families.qwen2 import Qwen2


class Qwen3(Qwen2):
    """Normalizes each head of the query and the key. Its biases are optional."""

    class_name = "Qwen3ForCausalLM"
    defaults: ClassVar = {**Qwen2.defaults, "head_dim": 128}

    def __init__(self, keys: ConfigKeys) -> None:
        super().__init__(keys)
        self.read_attention_bias(keys)

    def list_fixed_features(self) -> tuple[str, ...]:
        return ()

    def add_query_key_norm(self, builder: GraphBuilder, name: str, source: Tensor) -> Tensor:
        return builder.add_head_norm(name, source, self.norm_epsilon)
