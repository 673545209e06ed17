"""OLMo 3."""

from typing import ClassVar

from soapstone.graph.operators.rotary import RotarySettings
from soapstone.models.alternating_llama_like import AlternatingLlamaLike
from soapstone.models.config_keys import ConfigKeys
from soapstone.models.families.olmo2 import Olmo2
from soapstone.models.rotary_keys import parse_rotary

_FULL_LAYER_PERIOD = 4


class Olmo3(AlternatingLlamaLike, Olmo2):
    """Has the layers of OLMo 2, by default with a sliding window in three of four."""

    class_name = "Olmo3ForCausalLM"
    defaults: ClassVar = {**Olmo2.defaults, "rope_theta": 5e5}

    def __init__(self, keys: ConfigKeys) -> None:
        super().__init__(keys)
        self.read_alternating_windows(keys, _FULL_LAYER_PERIOD)
        theta = self.rotary.theta
        if any(self.sliding_windows) and self.sliding_rotary.theta != theta:
            keys.refuse(
                "rope_theta" if "rope_theta" in keys.values else "rope_parameters",
                f"gives sliding layers a RoPE base of {self.sliding_rotary.theta:g} in "
                f"Transformers 5, but {theta:g} in Transformers 4; set "
                f"rope_parameters.sliding_attention.rope_theta to {theta:g} too",
            )

    def read_sliding_rotary(self, keys: ConfigKeys, table: ConfigKeys) -> RotarySettings:
        # Transformers 5 applies the config's own `rope_theta` only to layers with full attention.
        values = {key: value for key, value in keys.values.items() if key != "rope_theta"}
        other_keys = ConfigKeys(values, keys.source)
        other_keys.defaults = self.defaults
        return parse_rotary(other_keys, table)
