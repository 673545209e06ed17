"""Versions of accounts, drains, quarantines and reservations, by which registries are merged."""

from collections.abc import Collection
from typing import Any

from soapstone.protocol.lineage import choose_version
from soapstone.protocol.registry import Registry
from soapstone.protocol.request_order import merge_request_logs
from soapstone.protocol.usage import Usage, charge_usage

MAX_REMOVAL_COUNT = 2000


def add_setting_versions(
    old: Registry, new: Registry, unix_time: float, renewed_keys: Collection[str] = ()
) -> dict[str, int]:
    """Return `setting_versions` with a new one for `renewed_keys` and each change from `old`."""
    before = _flatten_settings(old)
    after = _flatten_settings(new)
    if before == after and not renewed_keys:
        return old.setting_versions
    version = choose_version(max(old.setting_versions.values(), default=0), unix_time)
    changed_keys = [key for key in before | after if before.get(key) != after.get(key)]
    versions = old.setting_versions | dict.fromkeys((*changed_keys, *sorted(renewed_keys)), version)
    removed_keys = sorted((key for key in versions if key not in after), key=versions.__getitem__)
    for key in removed_keys[:-MAX_REMOVAL_COUNT]:
        del versions[key]
    return versions


def merge_registries(own: Registry, copy: Registry) -> dict[str, Any]:
    """Return the fields of `own` that change if each entry takes its newer value or removal."""
    changes: dict[str, Any] = merge_request_logs(own, copy)
    if copy.min_generation > own.min_generation:
        changes["min_generation"] = copy.min_generation
    if newer := _select_newer(_get_account_versions(own), _get_account_versions(copy)):
        changes["accounts"] = _merge_entries(own.accounts, copy.accounts, newer)
        changes["account_ids"] = _merge_entries(own.account_ids, copy.account_ids, newer)
        changes["account_versions"] = own.account_versions | newer
    if newer := _select_newer(_get_setting_versions(own), _get_setting_versions(copy)):
        settings = _merge_entries(_flatten_settings(own), _flatten_settings(copy), newer)
        changes["drained_nodes"] = tuple(sorted(_select_settings(settings, "drain/")))
        changes["quarantines"] = _select_settings(settings, "quarantine/")
        changes["lifted_quarantines"] = _select_settings(settings, "lifted/")
        changes["verdicts"] = _select_settings(settings, "verdict/")
        changes["reservations"] = _select_settings(settings, "reservation/")
        changes["setting_versions"] = own.setting_versions | newer
    return changes


def merge_usages(
    current: Registry, own: Registry, copy: Registry
) -> tuple[dict[str, Usage], float] | None:
    """Return each user's usage with the higher total and its time, or None if `own` has all.

    The usage of an account that `current` has removed or created again is omitted.
    """
    sources: dict[str, Registry] = {}
    for source in (own, copy):
        for user, usage in source.usages.items():
            is_same_account = source.get_owner(user) == current.get_owner(user)
            is_same_account &= (user in source.accounts) == (user in current.accounts)
            if is_same_account and (user not in sources or usage.total > own.usages[user].total):
                sources[user] = source
    if sources.keys() == own.usages.keys() and all(item is own for item in sources.values()):
        return None
    charged_at = max(own.charged_at or 0.0, copy.charged_at or 0.0)
    usages: dict[str, Usage] = {}
    for user, source in sources.items():
        elapsed_seconds = charged_at - (source.charged_at or charged_at)
        usages |= charge_usage({user: source.usages[user]}, {}, {}, elapsed_seconds)
    return usages, charged_at


def _flatten_settings(registry: Registry) -> dict[str, Any]:
    return {
        **{f"drain/{name}": True for name in registry.drained_nodes},
        **{f"quarantine/{name}": value for name, value in registry.quarantines.items()},
        **{f"lifted/{name}": value for name, value in registry.lifted_quarantines.items()},
        **{f"verdict/{job_id}": value for job_id, value in registry.verdicts.items()},
        **{f"reservation/{name}": value for name, value in registry.reservations.items()},
    }


def _select_settings(settings: dict[str, Any], prefix: str) -> dict[str, Any]:
    return {k.removeprefix(prefix): v for k, v in settings.items() if k.startswith(prefix)}


def _get_account_versions(registry: Registry) -> dict[str, int]:
    """An entry that has not changed since metadata version 1 has version 0."""
    return dict.fromkeys(registry.accounts, 0) | registry.account_versions


def _get_setting_versions(registry: Registry) -> dict[str, int]:
    return dict.fromkeys(_flatten_settings(registry), 0) | registry.setting_versions


def _select_newer(own: dict[str, int], copy: dict[str, int]) -> dict[str, int]:
    return {key: version for key, version in copy.items() if key not in own or version > own[key]}


def _merge_entries(
    own: dict[str, Any], copy: dict[str, Any], newer: dict[str, int]
) -> dict[str, Any]:
    unchanged = {key: value for key, value in own.items() if key not in newer}
    return unchanged | {key: value for key, value in copy.items() if key in newer}
