"""RoPE in a config: `rope_parameters`, or the keys of Transformers 4."""

from collections.abc import Mapping
from dataclasses import replace
from typing import Any

from soapstone.graph.operators.rotary import RotarySettings, YarnSettings
from soapstone.models.config_keys import ConfigKeys

_SCALINGS = {name: name for name in ("default", "linear", "llama3", "yarn")}
_TABLE_KEYS = {"rope_scaling", "rope_parameters", "full_attention", "sliding_attention"}


def find_rotary_table(keys: ConfigKeys, newer: ConfigKeys | None = None) -> ConfigKeys:
    """Return `rope_scaling` if it is set, and otherwise `newer` (default: `rope_parameters`)."""
    older = keys.get_table("rope_scaling")
    newer = newer or keys.get_table("rope_parameters")
    if older.values and newer.values and older.values != newer.values:
        keys.refuse("rope_scaling", "contradicts rope_parameters; keep one of them")
    return older if older.values else newer


def remove_false_tables(config: Mapping[str, Any]) -> dict[str, Any]:
    """Return `config` without the RoPE tables that are false, 0, "" or [].

    Training treats these as absent, but Transformers may fail to load them.
    """
    kept = dict(config)
    for key in _TABLE_KEYS & kept.keys():
        if isinstance(kept[key], dict):
            kept[key] = remove_false_tables(kept[key])
        elif kept[key] is not None and not kept[key]:
            del kept[key]
    return kept


def get_moved_number(
    keys: ConfigKeys, older_key: str, table: ConfigKeys, key: str, default: float
) -> float:
    """Return the positive `key` of `table`, which was `older_key` of `keys` in Transformers 4."""
    value = table.get_positive(key, keys.get_positive(older_key, default))
    keys.require_equal(older_key, table.prefix + key, value)
    return value


def parse_rotary(
    keys: ConfigKeys, table: ConfigKeys, theta_key: str = "rope_theta"
) -> RotarySettings:
    """Return the settings of `table`, which is a part of the config `keys`."""
    max_positions = keys.get_count("max_position_embeddings", 2048)
    theta = get_moved_number(keys, theta_key, table, "rope_theta", 10000.0)
    older_scaling = table.get_choice("type", _SCALINGS, "default")
    scaling = table.get_choice("rope_type", _SCALINGS, older_scaling)
    settings = RotarySettings(theta, max_positions, scaling)
    if scaling in ("llama3", "yarn"):
        position_count = table.get_count("original_max_position_embeddings", max_positions)
        settings = replace(settings, original_position_count=position_count)
    if scaling in ("linear", "llama3"):
        settings = replace(settings, factor=table.get_positive("factor"))
    if scaling == "llama3":
        low = table.get_positive("low_freq_factor")
        high = table.get_positive("high_freq_factor")
        if high <= low:
            table.refuse("high_freq_factor", f"must exceed low_freq_factor = {low}")
        settings = replace(settings, low_frequency_factor=low, high_frequency_factor=high)
    if scaling == "yarn":
        settings = _parse_yarn(table, settings)
    table.refuse_unused_keys()
    return settings


def _parse_yarn(table: ConfigKeys, settings: RotarySettings) -> RotarySettings:
    def get_number(key: str) -> float | None:
        """Return the positive value of `key`, or None if it is absent, null or 0."""
        return table.get_positive(key) if table.get_value(key) not in (0, None) else None

    if settings.theta <= 1:
        table.refuse("rope_theta", f"must exceed 1 with yarn, but is {settings.theta}")
    yarn = YarnSettings(
        beta_fast=get_number("beta_fast") or YarnSettings.beta_fast,
        beta_slow=get_number("beta_slow") or YarnSettings.beta_slow,
        truncate=table.get_flag("truncate", True),
        attention_factor=table.get_optional_positive("attention_factor"),
    )
    if yarn.beta_fast < yarn.beta_slow:
        table.refuse("beta_fast", f"must be at least beta_slow = {yarn.beta_slow}")
    mscale = get_number("mscale")
    mscale_all_dim = get_number("mscale_all_dim")
    if mscale and mscale_all_dim:
        yarn = replace(yarn, mscale=mscale, mscale_all_dim=mscale_all_dim)
    if "factor" not in table.values:
        table.refuse("factor", "must be a positive number, or null for the ratio of the lengths")
    length_ratio = settings.max_position_count / settings.original_position_count
    factor = table.get_optional_positive("factor") or length_ratio
    return replace(settings, factor=factor, yarn=yarn)


def complete_rotary_table(values: dict[str, Any], settings: RotarySettings) -> dict[str, Any]:
    """Return the table `values` with the keys that Transformers 4 requires."""
    values = values | {"rope_type": settings.scaling}
    if "type" in values:  # Transformers 4 prefers this spelling, and Transformers 5 the other.
        values["type"] = settings.scaling
    if settings.scaling == "llama3":
        values["original_max_position_embeddings"] = settings.original_position_count
    has_null_factor = settings.scaling == "yarn" and values["factor"] is None
    return values | {"factor": settings.factor} if has_null_factor else values


def get_rotary_export_keys(config: Mapping[str, Any], settings: RotarySettings) -> dict[str, Any]:
    """Return the RoPE table of `config` under its own key, and under those of Transformers 4."""
    exported: dict[str, Any] = {}
    for key in ("rope_parameters", "rope_scaling"):
        if values := config.get(key):
            exported[key] = complete_rotary_table(values, settings)
            exported["rope_scaling"] = exported[key]
            if "rope_theta" in values:
                exported["rope_theta"] = values["rope_theta"]
    return exported
