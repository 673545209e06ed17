"""Apply `[model.overrides]` to a config, under each alias that the config has for a key."""

import copy
import json
from collections.abc import Mapping
from contextlib import suppress
from itertools import cycle, islice
from typing import Any

from msgspec.structs import replace

from soapstone.models.registry import (
    has_layer_rope_tables,
    is_same_architecture,
    parse_architecture,
)
from soapstone.models.sparse_llama_like import EXPERT_COUNT_KEYS
from soapstone.spec.errors import InputError
from soapstone.spec.job import Model
from soapstone.spec.settings import format_setting

SPELLINGS = (
    ("hidden_size", "n_embd"),
    ("num_hidden_layers", "n_layer"),
    ("num_attention_heads", "n_head"),
    ("max_position_embeddings", "n_positions"),
    ("hidden_act", "hidden_activation"),
    EXPERT_COUNT_KEYS,
    ("attention_dropout", "attention_probs_dropout_prob"),
    ("hidden_dropout", "hidden_dropout_prob"),
    ("rope_local_base_freq", "rope_parameters.sliding_attention.rope_theta"),
    (
        "rope_theta",
        "rotary_emb_base",
        "rope_scaling.rope_theta",
        "rope_parameters.rope_theta",
        "rope_parameters.full_attention.rope_theta",
    ),
    (
        "partial_rotary_factor",
        "rotary_pct",
        "rope_scaling.partial_rotary_factor",
        "rope_parameters.partial_rotary_factor",
    ),
)
"""The dotted paths at which a config can state one setting."""

_GPT_NEOX_KEYS = {"rope_theta": "rotary_emb_base", "partial_rotary_factor": "rotary_pct"}
_WINDOW_KEYS = ("use_sliding_window", "sliding_window", "no_rope_layers", "no_rope_layer_interval")
"""These change the default of `layer_types`, but also apply beside another list."""

_LAYER_LIST_KEYS = ("layer_types", "no_rope_layers")
_UNSCALED_ROTARY_KEYS = ("rope_theta", "partial_rotary_factor")


def override_model(model: Model, overrides: Mapping[str, Any]) -> Model:
    """Return `model` with `overrides` instead of those that it has."""
    base_config = model.base_config or model.config
    if not overrides:
        return replace(model, config=base_config, base_config=None, restated_keys=())
    config = copy.deepcopy(base_config)
    for key, value in overrides.items():
        _check_json_value(key, value)
        _set_value(config, key, value)
        _set_other_spellings(config, {key: value})
    layer_count = overrides.get("num_hidden_layers")
    for key in _LAYER_LIST_KEYS:
        if config.get(key) and key not in overrides and isinstance(layer_count, int):
            config[key] = _repeat_pattern(config[key], min(max(layer_count, 0), 1 << 16))
    config = _remove_outdated_lists(config, base_config, overrides)
    parse_architecture(config, "model.overrides")
    restated_keys = tuple(
        sorted(key for key in overrides if config.get(key) == base_config.get(key))
    )
    return replace(model, config=config, base_config=base_config, restated_keys=restated_keys)


def remove_unset_overrides(overrides: dict[str, Any], pinned: Model | None) -> dict[str, Any]:
    """Return `overrides` without the nested keys that an empty `--set` value has made None.

    Earlier releases stored those as null. Each stays if the resumed model `pinned` has it.
    """
    remaining = _remove_nulls(overrides, pinned)
    if pinned is not None and remaining != overrides:
        with suppress(InputError):
            if override_model(pinned, overrides).config == pinned.config:
                return overrides
    return remaining


def _remove_nulls(
    table: dict[str, Any], pinned: Model | None, path: tuple[str, ...] = ()
) -> dict[str, Any]:
    """Return `table` without the nulls that `pinned` lacks, and the tables that had only those."""
    remaining = {}
    for key, value in table.items():
        if isinstance(value, dict) and value:
            value = _remove_nulls(value, pinned, (*path, key))
            if value:
                remaining[key] = value
        elif value is not None or (pinned is not None and _has_null(pinned, (*path, key))):
            remaining[key] = value
    return remaining


def _has_null(model: Model, path: tuple[str, ...]) -> bool:
    """Return whether a null override of the keys `path` leaves `model.config` unchanged."""
    override: Any = None
    for key in reversed(path):
        override = {key: override}
    with suppress(InputError):
        return override_model(replace(model, base_config=None), override).config == model.config
    return False


def _check_json_value(key: str, value: object) -> None:
    try:
        json.dumps(value, allow_nan=False)
    except (TypeError, ValueError):
        setting = format_setting(f"model.overrides.{key}", value)
        raise InputError(f"{setting}: expected a finite value that JSON can hold") from None


def _set_value(config: dict[str, Any], key: str, value: Any) -> None:
    """Set `key`, and keep `rope_scaling` equal to its table in `rope_parameters`."""
    has_scaled_table = bool(_get_scaled_table(config))
    if key == "rope_scaling" and has_scaled_table and isinstance(value, dict):
        key = "rope_parameters"
        value = _nest_scaled_table(config, value)
    elif key == "rope_parameters" and not has_scaled_table and config.get("rope_scaling"):
        nested = _nest_scaled_table(config, config["rope_scaling"])
        config[key] = _merge_values(config.get(key), nested)
    config[key] = _merge_values(config.get(key), value)
    if key == "rope_parameters" and isinstance(value, dict):
        table = _get_scaled_table(config)
        if config.get("rope_scaling"):
            config["rope_scaling"] = table
        if "rope_theta" in config:
            config["rope_theta"] = table.get("rope_theta", config["rope_theta"])


def _get_scaled_table(config: dict[str, Any]) -> dict[str, Any]:
    """Return the part of `rope_parameters` that corresponds to `rope_scaling`, or {}."""
    table = config.get("rope_parameters")
    if has_layer_rope_tables(config) and isinstance(table, dict):
        table = table.get("full_attention")
    return table if isinstance(table, dict) else {}


def _nest_scaled_table(config: dict[str, Any], table: Any) -> Any:
    """Return the `rope_parameters` that hold only `table`, a value of `rope_scaling`."""
    return {"full_attention": table} if has_layer_rope_tables(config) else table


def _set_other_spellings(config: dict[str, Any], override: dict[str, Any]) -> None:
    """Copy each value of `override` to the other spellings that `config` has."""
    for paths in SPELLINGS:
        for source, source_key in _find_entries(override, paths):
            for table, key in _find_entries(config, paths):
                table[key] = source[source_key]
    if config["model_type"] == "gpt_neox":  # This family reads the newer keys only from a table.
        for key in override.keys() & _GPT_NEOX_KEYS.keys():
            if not _find_entries(config, (f"rope_parameters.{key}", f"rope_scaling.{key}")):
                config[_GPT_NEOX_KEYS[key]] = override[key]


def _find_entries(
    values: dict[str, Any], paths: tuple[str, ...]
) -> list[tuple[dict[str, Any], str]]:
    """Return the (table, key) of each of the dotted `paths` that exists in `values`."""
    entries = []
    for path in paths:
        *table_keys, key = path.split(".")
        table: Any = values
        for table_key in table_keys:
            table = table.get(table_key) if isinstance(table, dict) else None
        if isinstance(table, dict) and key in table:
            entries.append((table, key))
    return entries


def _remove_outdated_lists(
    config: dict[str, Any], base_config: dict[str, Any], overrides: Mapping[str, Any]
) -> dict[str, Any]:
    """Remove each layer list that would hide one of `overrides`.

    Transformers saves these lists even if it derived them from other keys, and then prefers them.
    """
    for list_key, pattern_keys in parse_architecture(base_config).pattern_keys.items():
        is_outdated = not overrides.keys().isdisjoint(pattern_keys)
        if list_key == "layer_types" and not overrides.keys().isdisjoint(_WINDOW_KEYS):
            is_outdated |= _is_redundant(base_config, list_key)
        if is_outdated and list_key not in overrides and not _is_redundant(config, list_key):
            config = _remove_key(config, list_key)
    return config


def _is_redundant(config: dict[str, Any], key: str) -> bool:
    return is_same_architecture(config, _remove_key(config, key))


def _remove_key(config: dict[str, Any], removed_key: str) -> dict[str, Any]:
    return {key: value for key, value in config.items() if key != removed_key}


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
