"""Keep the `--set` values of a job in the jobs that resume from it.

An override lasts until a later one, or an edit of the job file, changes its key. The job stores
only hashes of the file's values, which may be long or hold credentials.
"""

import json
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain
from pathlib import PurePath
from typing import Any

import xxhash
from msgspec.structs import asdict, replace

from soapstone.data.roots import is_url
from soapstone.jobs.compare import format_changes, list_resume_changes
from soapstone.jobs.row_overrides import follow_rows, iterate_row_identities
from soapstone.models.overrides import SPELLINGS
from soapstone.spec.errors import InputError
from soapstone.spec.job import Invocation, Job, Optimizer, Resources
from soapstone.spec.job_file import LENGTH_KEYS, JobFile, normalize_skip_steps
from soapstone.spec.redaction import redact_text
from soapstone.spec.settings import find_value, get_override_key

_EXCLUSIVE_KEYS = (LENGTH_KEYS, ("data.paths", "data.sources"), ("model.config", "model.init_from"))
_SPELLING_KEYS = [tuple(f"model.overrides.{path}" for path in paths) for paths in SPELLINGS]
_ROTARY_PREFIXES = ("model.overrides.rope_", "model.overrides.rotary_emb_base")
_TRAINING_KEY = re.compile(
    r"seed|optimizer\..*|model\.overrides\..*|data\.(sequence_length|document_attention)"
    r"|training\.(global_batch_size|precision|z_loss)"
)
_KEPT_NAMES = ("skip_steps", "precision", "z_loss", "validate_every", "validation_samples")
"""The keys of `[training]` that are fields of `Job`, and that a resume does not otherwise pin."""

_BACKUP_KEY = "checkpoint.backup_url"
_POSITIONS_KEY = "model.overrides.max_position_embeddings"


def build_invocation(
    table: dict[str, Any],
    overrides: Sequence[str],
    previous: Job | None,
    origin: tuple[Job, int] | None,
) -> Invocation:
    """Return the invocation of the job file `table`. The other arguments are `resolve_job`'s."""
    source = Invocation()
    if previous is not None:
        source = replace(previous.invocation, overrides=())
    elif origin is not None:
        source = _get_source_invocation(table, *origin)
    values = dict(_iterate_values(table))
    values |= dict(iterate_row_identities(values))
    hashes = {key: _hash_value(value) for key, value in values.items()}
    source = follow_rows(source, hashes, list(map(get_override_key, overrides)))
    candidates = remove_replaced((*source.kept_overrides, *source.overrides))
    keys = [
        *map(get_override_key, (*candidates, *overrides)),
        *LENGTH_KEYS,
        *chain(*_SPELLING_KEYS),
    ]
    keys += [key for key in chain(*_EXCLUSIVE_KEYS) if key not in source.file_hashes]
    hashes |= {key: value for key in keys if (value := _hash_setting(table, key))}
    hashes |= {key: _hash_value(value) for key, value in _iterate_source_paths(table)}
    edits = [f"{key}=edited" for key in keys if _is_edited(key, source.file_hashes, hashes)]
    kept = tuple(item for item in candidates if not _is_replaced(item, [*edits, *overrides]))
    _refuse_redacted(kept)
    return Invocation(tuple(overrides), kept, hashes)


def _is_edited(key: str, old_hashes: Mapping[str, str], hashes: Mapping[str, str]) -> bool:
    """Return whether the job file has another value of `key` than when it had `old_hashes`."""
    is_source_key = key.startswith("data.sources.")
    if is_source_key and old_hashes.get("data.sources") == hashes.get("data.sources"):
        return False  # An earlier release has no hash for a key that only `update` has set.
    if key == "plan.splits":
        keys = {item for item in {*old_hashes, *hashes} if item.startswith(f"{key}.")}
        return any(old_hashes.get(item) != hashes.get(item) for item in keys)
    return old_hashes.get(key) != hashes.get(key)


def _refuse_redacted(overrides: Iterable[str]) -> None:
    if keys := [get_override_key(item) for item in overrides if "REDACTED" in item]:
        raise InputError(
            f"--resume-from: the job had --set {', '.join(keys)}, with a URL whose query or "
            "password is not stored; pass that --set again"
        )


def list_unrecorded_overrides(invocation: Invocation, file: JobFile, origin: Job) -> list[str]:
    """Return the settings that a program gave `origin`, and that `file` would undo.

    `file` has the overrides of `invocation`. Of its other keys, those without an edit stay.
    """

    def list_settings(
        job: Job | JobFile, resources: Resources, **training: object
    ) -> dict[str, Any]:
        tables = {
            "training": training,
            "optimizer": asdict(job.optimizer),
            "checkpoint": asdict(job.checkpoint),
            "resources": asdict(resources),
            "plan": asdict(replace(job.plan, splits={})),
        }
        settings = dict(_iterate_values({"seed": job.seed} | tables))
        settings["plan.splits"] = job.plan.splits
        if seconds := settings.pop("resources.time_limit_seconds", None):
            settings["resources.time_limit"] = f"{seconds:f}s"
        return settings

    if not (old_hashes := origin.invocation.file_hashes):
        return []
    old = list_settings(origin, origin.resources, **{n: getattr(origin, n) for n in _KEPT_NAMES})
    training = {name: getattr(file.training, name) for name in _KEPT_NAMES}
    training["skip_steps"] = normalize_skip_steps(file.training.skip_steps)
    new = list_settings(file, file.resources.build_resources(), **training)
    old["data.document_attention"] = origin.document_attention
    new["data.document_attention"] = file.data.document_attention
    old_keys = *old_hashes, *origin.invocation.kept_overrides, *origin.invocation.overrides
    if not any(key.strip().startswith("phases") for key in old_keys):  # Phases set the batch size.
        old["training.global_batch_size"] = origin.global_batch_size
        new["training.global_batch_size"] = file.training.global_batch_size
    if _is_implied_location(origin.checkpoint.backup_url, file.checkpoint.backup_url):
        old[_BACKUP_KEY] = new[_BACKUP_KEY] = file.checkpoint.backup_url
        if file.checkpoint.backup_url is None:
            old.pop("checkpoint.backup_every", None)
    settings = (
        f"{key}={_format_toml(old[key]) if key in old else ''}"
        for key in old | new
        if old.get(key) != new.get(key) and not _is_edited(key, old_hashes, invocation.file_hashes)
    )
    overrides = [item for item in settings if not _is_replaced(item, invocation.overrides)]
    _refuse_redacted(overrides)
    return overrides


def _is_implied_location(stored_url: str | None, file_url: str | None) -> bool:
    """Return whether a job has the backup location `stored_url` without a program's change.

    Under Slurm, `train` chooses one. A relative path moves with the job file.
    """
    name = PurePath(stored_url or "").name
    if file_url is None:
        return name == "saves" and not is_url(stored_url or "")
    if is_url(file_url):
        return redact_text(file_url).rstrip("/") == redact_text(stored_url or "").rstrip("/")
    return PurePath(file_url).name in (name, "", "..")


def _format_toml(value: object) -> str:
    return json.dumps(value, ensure_ascii=False, separators=(", ", " = "))


def add_overrides(job: Job, overrides: Sequence[str]) -> Job:
    """Return `job` with a record of the `overrides` that an update has applied to it."""
    recorded = remove_replaced((*job.invocation.overrides, *overrides))
    return replace(job, invocation=replace(job.invocation, overrides=recorded))


def refuse_unrecorded_changes(origin: Job, job: Job) -> None:
    """Raise InputError if `origin` has no recorded job file, and only that of `job` changes it.

    Such a change is either an edit of the file, or the loss of a `--set` value of `origin`.
    """
    if origin.invocation.file_hashes:
        return
    changes = []
    for change in list_resume_changes(origin, job):
        key = change.key.replace("model.config.", "model.overrides.")
        keys: tuple[str, ...] = _ROTARY_PREFIXES if key.startswith(_ROTARY_PREFIXES) else (key,)
        keys += ("phases",) * (key == "training.global_batch_size")
        is_stated = any(item.startswith(keys) for item in job.invocation.overrides)
        is_stated |= _is_replaced(f"{key}=value", job.invocation.overrides)
        if _TRAINING_KEY.fullmatch(key) and not is_stated:
            changes.append(change._replace(key=key))
    if changes:
        raise InputError(
            "--resume-from names a job of an earlier release, which has not recorded its --set "
            f"values, and the job file has other settings: {format_changes(changes)}. State each "
            "value that you want with --set"
        )


def _get_source_invocation(table: dict[str, Any], origin: Job, step: int) -> Invocation:
    """Return the overrides of `origin` that a resume after `step` can use.

    Those are all but a length that `origin` has reached.
    """
    invocation = origin.invocation
    overrides = (*invocation.kept_overrides, *invocation.overrides)
    if not invocation.file_hashes:
        overrides = (*_infer_overrides(table, origin), *overrides)
    overrides = remove_replaced(overrides)
    if step >= origin.last_step:
        overrides = tuple(o for o in overrides if get_override_key(o) not in ("steps", "tokens"))
    return Invocation(overrides, file_hashes=invocation.file_hashes)


def _infer_overrides(table: dict[str, Any], job: Job) -> list[str]:
    """Return the settings of `job`, which has no recorded job file, that are not defaults."""

    def list_settings(model_config: object, optimizer: Optimizer, **values: object) -> set[str]:
        values |= {"model": {"overrides": model_config}, "optimizer": asdict(optimizer)}
        return {f"{key}={json.dumps(value)}" for key, value in _iterate_values(values)}

    model = job.model
    training = {"precision": job.precision, "z_loss": job.z_loss, "skip_steps": job.skip_steps}
    settings = list_settings(model.config, job.optimizer, seed=job.seed, training=training)
    training = {"precision": "fp32", "z_loss": 0.0, "skip_steps": ()}
    defaults = list_settings(
        model.base_config or model.config, Optimizer(), seed=0, training=training
    )
    # A resume refuses other changes of the model. RoPE has several spellings of one setting.
    prefixes: tuple[str, ...] = ("seed", "training.", "optimizer.", _POSITIONS_KEY)
    if not any(key.startswith(_ROTARY_PREFIXES) for key, _ in _iterate_values(table)):
        prefixes += _ROTARY_PREFIXES
    return sorted(item for item in settings - defaults if item.startswith(prefixes))


def remove_replaced(overrides: Sequence[str]) -> tuple[str, ...]:
    """Return those of `overrides` that no later override replaces."""
    return tuple(o for n, o in enumerate(overrides) if not _is_replaced(o, overrides[n + 1 :]))


def _is_replaced(override: str, later_overrides: Iterable[str]) -> bool:
    """Return whether a later override sets the key, an alias, its table or an exclusive key."""
    keys = set()
    for later in later_overrides:
        keys.add(key := get_override_key(later))
        if _has_value(override) and _has_value(later):
            keys.update(*(group for group in (*_EXCLUSIVE_KEYS, *_SPELLING_KEYS) if key in group))
    return any(f"{get_override_key(override)}.".startswith((f"{k}.", f"{k}[")) for k in keys)


def _has_value(override: str) -> bool:
    return override.partition("=")[2].strip() not in ("", "[]")


def _iterate_values(table: Mapping[str, object], prefix: str = "") -> Iterator[tuple[str, object]]:
    """Yield the dotted key and value of each setting. An array is one value."""
    for name, value in table.items():
        if isinstance(value, dict):
            yield from _iterate_values(value, f"{prefix}{name}.")
        elif value is not None:
            yield prefix + name, value


def _iterate_source_paths(table: dict[str, Any]) -> Iterator[tuple[str, object]]:
    """Yield the keys of sources that `update` can set, with their values. `table` is unchecked."""
    sources = dict(_iterate_values(table)).get("data.sources")
    for source in sources if isinstance(sources, list) else ():
        for name in ("paths", "validation_paths"):
            if isinstance(source, dict) and name in source:
                yield f"data.sources.{source.get('name')}.{name}", source[name]


def _hash_setting(table: dict[str, Any], key: str) -> str | None:
    """Return the hash of the value of `key`, or None if `table` could have one but does not."""
    try:
        value = find_value(table, key)
    except InputError as error:  # As for a source that the file does not have.
        value = str(error)
    return None if value is None else _hash_value(value)


def _hash_value(value: object) -> str:
    return xxhash.xxh3_64_hexdigest(json.dumps(value, sort_keys=True, default=str).encode())
