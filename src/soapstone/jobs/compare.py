"""Names the job-file keys in which the mathematics of two resolved jobs differ."""

import json
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import msgspec
import xxhash
from msgspec.structs import replace

from soapstone.data.fingerprints import get_content_hash
from soapstone.data.sources import find_epoch, get_mixture
from soapstone.jobs.phases import list_phase_settings
from soapstone.spec.input_files import find_edited_file
from soapstone.spec.job import Dataset, DatasetPart, InputFile, Job
from soapstone.spec.precision import Precision

_FREE_KEYS = (
    "max_position_embeddings",
    "rope_local_base_freq",
    "rope_parameters",
    "rope_scaling",
    "rope_theta",
    "rotary_emb_base",
    "router_aux_loss_coef",
)
"""The config keys that a resume may change: those of RoPE and of the balancing loss."""

_NULL = object()
"""A config's null, which differs from an absent key: that has the family's default."""


class Change(NamedTuple):
    """One key with its old and new value."""

    key: str
    old: object
    new: object


def list_changes(old: Job, new: Job) -> list[Change]:
    """Return every difference that can alter a result. Files are compared by content."""
    changes = [
        *_compare_values(_get_training_values(old), _get_training_values(new)),
        *_list_start_changes(old, new),
        *_list_arithmetic_changes(old, new),
        *_compare_values(_get_model_values(old), _get_model_values(new)),
        *_compare_values(_get_source_values(old), _get_source_values(new)),
    ]
    if not changes and (edited := find_edited_file(old, new)):
        _, old_file, new_file = edited
        return [Change(f"hash of {new_file.url}", old_file.content_hash, new_file.content_hash)]
    # With equal keys, only the jobs that they continue can give them different orders.
    return changes or _compare_values(_get_order_values(old), _get_order_values(new))


def list_resume_changes(origin: Job, job: Job) -> list[Change]:
    """Return every setting in which `job` differs from `origin`, the job that it resumes."""

    def get_values(item: Job) -> dict[str, object]:
        item = replace(item, start_step=job.start_step)
        values = _get_training_values(item) | _get_model_values(item) | _get_source_values(item)
        for phase in list_phase_settings(item)[:1]:
            values["training.global_batch_size"] = phase.global_batch_size
        for table in ("checkpoint", "resources", "plan"):
            settings = msgspec.structs.asdict(getattr(item, table))
            values |= {f"{table}.{name}": value for name, value in settings.items()}
        return values | {
            "name": item.name,
            "training.skip_steps": item.skip_steps,
            "data.full_hash": all(get_content_hash(f) for f in item.data.list_input_files()),
            "gradient_version": item.gradient_version,
        }

    return _compare_values(get_values(origin), get_values(job))


def list_model_changes(old: Job, new: Job) -> list[Change]:
    """Return the differences that make the state of `old` unusable for `new`."""
    # This module imports the operators, which commands that only compare jobs do not need.
    from soapstone.models.registry import is_same_architecture, parse_architecture

    def is_equivalent(change: Change) -> bool:
        """Return whether `change` is between null and an absent key with the same meaning."""
        key = change.key.removeprefix("model.config.")
        absent = {name: value for name, value in old.model.config.items() if name != key}
        is_null_change = all(value in (None, _NULL) for value in (change.old, change.new))
        return is_null_change and is_same_architecture(absent, absent | {key: None})

    changes = _compare_values(_get_model_values(old), _get_model_values(new))
    changes = [change for change in changes if not is_equivalent(change)]
    if parse_architecture(old.model.config).position_count is not None:
        return changes  # Learned positions are weights.
    return [item for item in changes if item.key.removeprefix("model.config.") not in _FREE_KEYS]


def list_layout_changes(old: Dataset, new: Dataset) -> dict[str, list[Change]]:
    """Return, for each part that both have, the differences that give its files other samples."""
    old_parts = {part.name: part for part in old.list_parts()}
    return {
        part.name: compare_layouts(old, old_parts[part.name], new, part)
        for part in new.list_parts()
        if part.name in old_parts
    }


def compare_layouts(
    old: Dataset, old_part: DatasetPart, new: Dataset, part: DatasetPart
) -> list[Change]:
    """Return the differences by which `part` gives the files of `old_part` other samples.

    `eos_token_id` divides only files without an index, so it counts only if one of those is kept.
    """
    layouts = old.apply_layout(old_part), new.apply_layout(part)
    changes = _compare_values(*map(_get_layout_values, layouts))
    if _list_unindexed_keys(old, old_part).isdisjoint(_list_unindexed_keys(new, part)):
        return [change for change in changes if change.key != "data.eos_token_id"]
    return changes


def _list_unindexed_keys(data: Dataset, part: DatasetPart) -> set[str]:
    files = [item.file for item in data.files[part.start_file : part.stop_file] if not item.index]
    return {key for file in files for key in (file.url, file.fingerprint)}


def format_changes(changes: Iterable[Change]) -> str:
    """Return text such as `seed (was 1, now 2), optimizer.epsilon (was 1e-08, now 1e-06)`."""

    def format_value(value: object) -> str:
        return "unset" if value is None else json.dumps(None if value is _NULL else value)

    return ", ".join(
        f"{key} (was {format_value(old)}, now {format_value(new)})" for key, old, new in changes
    )


def _compare_values(old: Mapping[str, object], new: Mapping[str, object]) -> list[Change]:
    keys = [key for key in {**old, **new} if old.get(key) != new.get(key)]
    return [Change(key, old.get(key), new.get(key)) for key in keys]


def _list_start_changes(old: Job, new: Job) -> list[Change]:
    """Compare the hashes of the initial states, where both jobs have them."""

    def get_hashes(job: Job) -> dict[str, object]:
        hashes = [file.content_hash for file in job.model.weights if file.content_hash]
        state = job.initial_state
        return {
            "content of model.init_from": " ".join(hashes),
            "digest of --resume-from": state.digest if state else job.origin_digest,
        }

    changes = _compare_values(get_hashes(old), get_hashes(new))
    return [change for change in changes if change.old and change.new]


def _list_arithmetic_changes(old: Job, new: Job) -> list[Change]:
    """Compare what releases have chosen differently, where that can give `old` other bits."""
    names = []
    if old.precision == Precision.INT8 or old.skip_steps or old.data.has_masks:
        names.append("gradient_version")
    if old.precision != Precision.FLOAT32:
        names += ["float32_attention_layers", "has_float32_head"]
    return _compare_values(*({name: getattr(job, name) for name in names} for job in (old, new)))


def _get_training_values(job: Job) -> dict[str, object]:
    optimizer = msgspec.structs.asdict(job.optimizer)
    return {
        "seed": job.seed,
        "steps": job.last_step,
        "epochs": job.stop_position and find_epoch(get_mixture(job), job.stop_position) + 1,
        "model.init_from": _describe_files(job.model.weights),
        "training.global_batch_size": job.global_batch_size,
        "training.precision": str(job.precision),
        "training.z_loss": job.z_loss,
        "data.document_attention": job.document_attention,
        **{
            f"{part.table_key}.eos_token_id": part.eos_token_id
            for part in job.data.list_parts()
            if job.document_attention and part.packing == "concatenate"
        },
        "training.token_block": job.token_block,
        "training.validate_every": job.validate_every,
        "training.validation_samples": job.validation_samples,
        **{f"optimizer.{name}": value for name, value in optimizer.items()},
        "start of the warm-up": job.warmup_start_step,
        "--step": job.start_step,
        "arithmetic version": job.arithmetic_version,
    }


def _get_model_values(job: Job) -> dict[str, object]:
    return {
        **{
            f"model.config.{name}": _NULL if value is None else value
            for name, value in job.model.config.items()
        },
        "training.feature_block": job.feature_block,
    }


def _get_order_values(job: Job) -> dict[str, object]:
    order_hash = xxhash.xxh3_64_hexdigest(msgspec.json.encode(job.mixture))
    return {"--resume-from": f"position {job.start_position} of sample order {order_hash}"}


def _get_source_values(job: Job) -> dict[str, object]:
    """Return the keys of `[data]`, `[[data.sources]]` and `[[phases]]`."""
    # The mixture refers to files by index, so the order of the sources counts.
    values: dict[str, object] = {"data.sources": [part.name for part in job.data.parts]}
    for paths_key, data in (("validation_paths", job.validation), ("paths", job.data)):
        if data is not None:
            for part in data.list_parts():
                values |= _get_part_values(data, part, paths_key)
    phases = list_phase_settings(job)
    if phases:
        values |= {f"data.sources.{n}.weight": weight for n, weight in phases[0].weights.items()}
    for index, phase in enumerate(phases[1:]):
        values[f"phases[{index}].start_step"] = phase.start_step
        values[f"phases[{index}].global_batch_size"] = phase.global_batch_size
        values |= {f"phases[{index}].weights.{n}": weight for n, weight in phase.weights.items()}
    return values


def _get_part_values(data: Dataset, part: DatasetPart, paths_key: str) -> dict[str, object]:
    table = part.table_key
    data = replace(data.apply_layout(part), files=data.files[part.start_file : part.stop_file])
    return {
        f"{table}.{paths_key}": _describe_files(data.list_input_files()),
        f"{table}.dtype": ", ".join(sorted({file.dtype for file in data.files})),
        f"{table}.loss_masks": data.has_masks,
        **_get_layout_values(data, table),
    }


def _get_layout_values(data: Dataset, table: str = "data") -> dict[str, object]:
    return {
        "data.sequence_length": data.sequence_length,
        f"{table}.packing": data.packing,
        f"{table}.eos_token_id": data.eos_token_id if data.packing == "document" else None,
    }


def _describe_files(files: Iterable[InputFile]) -> str | None:
    contents = [(file.size_bytes, file.fingerprint) for file in files]
    if not contents:
        return None
    byte_count = sum(size_bytes for size_bytes, _ in contents)
    content_hash = xxhash.xxh3_64_hexdigest(msgspec.json.encode(contents))
    return f"{len(contents)} file(s), {byte_count} bytes, hash {content_hash}"
