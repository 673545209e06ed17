"""Apply `[model.overrides]` to a config, under each spelling that the config has for a key."""

import copy
import json
from collections.abc import Mapping
from itertools import cycle, islice
from typing import Any

from msgspec.structs import replace

from soapstone.models.registry import parse_architecture
from soapstone.spec.errors import InputError
from soapstone.spec.job import Model
from soapstone.spec.settings import format_setting

_ALIAS_PAIRS = {
    "hidden_size": "n_embd",
    "num_hidden_layers": "n_layer",
    "num_attention_heads": "n_head",
    "max_position_embeddings": "n_positions",
    "rope_theta": "rotary_emb_base",
}
_ALIASES = _ALIAS_PAIRS | {alias: key for key, alias in _ALIAS_PAIRS.items()}
_LAYER_LIST_KEYS = ("layer_types", "no_rope_layers")
_UNSCALED_ROTARY_KEYS = ("rope_theta", "partial_rotary_factor")


def override_model(model: Model, overrides: Mapping[str, Any]) -> Model:
    """Return `model` with `overrides` instead of those that it has."""
    base_config = model.base_config or model.config
    if not overrides:
        return replace(model, config=base_config, base_config=None)
    config = copy.deepcopy(base_config)
    for key, value in overrides.items():
        _check_json_value(key, value)
        _set_value(config, key, value)
    layer_count = overrides.get("num_hidden_layers")
    for key in _LAYER_LIST_KEYS:
        if config.get(key) and key not in overrides and isinstance(layer_count, int):
            config[key] = _repeat_pattern(config[key], min(max(layer_count, 0), 1 << 16))
    parse_architecture(config, "model.overrides")
    return replace(model, config=config, base_config=base_config)


def _check_json_value(key: str, value: object) -> None:
    try:
        json.dumps(value, allow_nan=False)
    except (TypeError, ValueError):
        setting = format_setting(f"model.overrides.{key}", value)
        raise InputError(f"{setting}: expected a finite value that JSON can hold") from None


def _set_value(config: dict[str, Any], key: str, value: Any) -> None:
    """Set `key`, its alias, and its equivalent in the `rope_parameters` of Transformers 5."""
    tables = config.get("rope_parameters")
    tables = tables if isinstance(tables, dict) else {}
    table = tables.get("full_attention") or tables
    if key == "rope_scaling" and table and isinstance(value, dict):
        key = "rope_parameters"
        value = value if table is tables else {"full_attention": value}
    elif key == "rope_parameters" and not tables and (scaling := config.get("rope_scaling")):
        has_layer_tables = config["model_type"] == "gemma3_text"
        config[key] = {"full_attention": scaling} if has_layer_tables else scaling
    config[key] = _merge_values(config.get(key), value)
    if _ALIASES.get(key) in config:
        config[_ALIASES[key]] = value
    if key == "rope_parameters" and isinstance(value, dict):
        table = config[key].get("full_attention") or config[key]
        if config.get("rope_scaling"):
            config["rope_scaling"] = table
        if "rope_theta" in config and isinstance(table, dict):
            config["rope_theta"] = table.get("rope_theta", config["rope_theta"])
    elif key in ("rope_theta", "rotary_emb_base", "rope_local_base_freq"):
        is_local = key == "rope_local_base_freq"
        copies = (
            [tables.get("sliding_attention")] if is_local else [table, config.get("rope_scaling")]
        )
        for item in copies:
            if isinstance(item, dict) and "rope_theta" in item:
                item["rope_theta"] = value


def _merge_values(old: Any, new: Any) -> Any:
    """Merge tables key by key. A new RoPE type discards the parameters of the old one."""
    if not (isinstance(old, dict) and isinstance(new, dict)):
        return copy.deepcopy(new)
    old_type = old.get("rope_type") or old.get("type")
    if (new.get("rope_type") or new.get("type") or old_type) != old_type:
        old = {key: old[key] for key in _UNSCALED_ROTARY_KEYS if key in old}
    return old | {key: _merge_values(old.get(key), value) for key, value in new.items()}


def _repeat_pattern(values: list[Any], count: int) -> list[Any]:
    """Return `count` entries of the shortest pattern that `values` repeats."""
    period = next(n for n in range(1, len(values) + 1) if values[n:] == values[:-n])
    return list(islice(cycle(values[:period]), count))
