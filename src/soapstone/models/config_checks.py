"""Checks of a config at submission. Stored jobs must still load, so parsing omits them."""

from collections.abc import Mapping
from typing import Any

from soapstone.models.config_keys import ConfigKeys, has_loadable_type
from soapstone.models.llama_like import LlamaLike
from soapstone.models.registry import has_layer_rope_tables, parse_architecture
from soapstone.models.rotary_keys import remove_false_tables
from soapstone.spec.errors import warn_user
from soapstone.spec.settings import format_setting

MAX_HEAD_SIZE = 1600
"""The tiles of a larger head exceed a thread's scratch memory in the attention kernels."""

MAX_GROUP_HEAD_COUNT = 1024
"""The query heads of one key-value group are the sources of one `combine_tree` call."""

_WINDOW_KEYS = ("use_sliding_window", "sliding_window", "max_window_layers")


def check_new_config(
    config: Mapping[str, Any],
    stored_config: Mapping[str, Any],
    checkpoint_config: Mapping[str, Any],
    overrides: Mapping[str, Any],
) -> None:
    """Refuse settings that cannot take effect, unless the resumed `stored_config` has them too.

    Flags of `checkpoint_config` are accepted, because the checkpoint was trained with them.
    """
    model = parse_architecture(config)
    keys = ConfigKeys(config, "model config")
    new_values = {k: v for k, v in config.items() if v is not None and v != stored_config.get(k)}
    for key, value in new_values.items():
        if not value and key in model.list_fixed_features() and key not in checkpoint_config:
            reason = f"cannot disable that feature in model_type = {config['model_type']}"
            keys.refuse(key, f"is not supported: it {reason}; remove the key")
        _check_rope_table(keys, key, value, overrides)
        if not has_loadable_type(key, value):
            keys.refuse(key, "has a type with which Transformers cannot load the export")
    if "rope_scaling" in new_values and _has_ignored_rope_type(config):
        keys.refuse(
            "rope_scaling",
            "is not supported: Transformers does not apply its type in model_type = "
            f"{config['model_type']}; "
            'set model.overrides.rope_scaling.rope_type to that type, or to "default"',
        )
    if stored_config:
        return
    if model.head_size > MAX_HEAD_SIZE:
        keys.refuse(
            "head_dim", f"gives heads of size {model.head_size}; the limit is {MAX_HEAD_SIZE}"
        )
    if (head_count := model.head_count // model.kv_head_count) > MAX_GROUP_HEAD_COUNT:
        keys.refuse(
            "num_key_value_heads",
            f"gives groups of {head_count} query heads; the limit is {MAX_GROUP_HEAD_COUNT}",
        )


def _check_rope_table(keys: ConfigKeys, key: str, value: Any, overrides: Mapping[str, Any]) -> None:
    """Refuse a false RoPE table, unless it is the base config's and `overrides` state the type."""
    kept = remove_false_tables({key: value})
    if kept == {key: value}:
        return
    scaling = overrides.get("rope_scaling")
    has_stated_type = isinstance(scaling, dict) and "rope_type" in scaling
    if not kept and has_stated_type and remove_false_tables(overrides) == overrides:
        return
    path = "rope_scaling"
    if kept:
        path = next(f"{key}.{name}" for name in value if value[name] != kept[key].get(name))
    keys.refuse(
        key,
        "is not supported: RoPE settings must be tables; to disable scaling, set "
        f'model.overrides.{path} = {{rope_type = "default"}}',
    )


def _has_ignored_rope_type(config: Mapping[str, Any]) -> bool:
    """Return whether Transformers 5 would replace the type of `rope_scaling` by "default"."""
    table = config["rope_scaling"]
    return (
        has_layer_rope_tables(config)
        and not (config.get("rope_parameters") or {}).get("full_attention")
        and "rope_type" not in table
        and table.get("type", "default") != "default"
    )


def warn_of_unused_window(config: Mapping[str, Any], overrides: Mapping[str, Any]) -> None:
    """Warn if `overrides` configure a sliding window that no layer of `config` has."""
    model = parse_architecture(config)
    has_window = isinstance(model, LlamaLike) and any(model.sliding_windows)
    if has_window or overrides.get("use_sliding_window") is False:
        return
    for key in _WINDOW_KEYS:
        if key in overrides:
            warn_user(
                f"{format_setting(f'model.overrides.{key}', overrides[key])}: no layer has a "
                f"sliding window, which depends on {', '.join(_WINDOW_KEYS)} and layer_types"
            )
            return
