"""The base of the families whose sliding and full layers each have their own RoPE table."""

from abc import abstractmethod
from collections.abc import Mapping
from typing import Any

from soapstone.graph.operators.rotary import RotarySettings
from soapstone.models.config_keys import ConfigKeys
from soapstone.models.llama_like import LlamaLike
from soapstone.models.rotary_keys import complete_rotary_table, find_rotary_table, parse_rotary


class AlternatingLlamaLike(LlamaLike):
    """Scales only the RoPE of layers with full attention."""

    def read_alternating_windows(self, keys: ConfigKeys, period: int) -> None:
        """Read `layer_types`, in which by default each `period`-th layer has full attention."""
        are_sliding = [(index + 1) % period != 0 for index in range(self.layer_count)]
        self.read_layer_types(keys, keys.get_count("sliding_window", 4096), are_sliding)

    def list_fixed_features(self) -> tuple[str, ...]:
        return ("use_sliding_window",) if any(self.sliding_windows) else ()

    def read_rotary(self, keys: ConfigKeys) -> RotarySettings:
        tables = keys.get_table("rope_parameters")
        full = find_rotary_table(keys, tables.get_table("full_attention"))
        sliding = tables.get_table("sliding_attention")
        tables.refuse_unused_keys()
        self.sliding_rotary = self.read_sliding_rotary(keys, sliding)
        if self.sliding_rotary.scaling != "default":
            tables.refuse("sliding_attention", "cannot be scaled: Transformers 4 would ignore that")
        if full.values.get("truncate") is False:
            full.refuse("truncate", "is not supported: Transformers 5 ignores it in this family")
        return parse_rotary(keys, full)

    @abstractmethod
    def read_sliding_rotary(self, keys: ConfigKeys, table: ConfigKeys) -> RotarySettings:
        """Return the RoPE settings of sliding layers, whose `table` is a part of `keys`."""

    def get_layer_rotary(self, index: int) -> RotarySettings | None:
        return self.sliding_rotary if self.sliding_windows[index] else self.rotary

    def get_export_keys(self, config: Mapping[str, Any]) -> dict[str, Any]:
        # Without this list, Transformers could apply a saved `_sliding_window_pattern`.
        kinds = ["sliding_attention" if size else "full_attention" for size in self.sliding_windows]
        return super().get_export_keys(config) | {"layer_types": kinds}

    def get_rotary_keys(self, config: Mapping[str, Any]) -> dict[str, Any]:
        tables = config.get("rope_parameters") or {}
        exported: dict[str, Any] = {"rope_theta": self.rotary.theta}
        if values := config.get("rope_scaling") or tables.get("full_attention"):
            exported["rope_scaling"] = complete_rotary_table(values, self.rotary)
            exported["rope_parameters"] = tables | {"full_attention": exported["rope_scaling"]}
        return exported
