"""The fingerprint of everything that determines a job's result.

Stores and checkpoints record it, so it never changes for an existing job: a field that version 1
of the metadata did not have counts only where it differs from its default.
"""

import functools
import hashlib

import msgspec

from soapstone.spec.job import (
    Dataset,
    EpochOrder,
    InitialState,
    InputFile,
    Job,
    Model,
    Optimizer,
    Segment,
    TokenFile,
)

_IGNORED_FIELDS: dict[type, set[str]] = {
    Job: {
        "name",
        "origin_digest",
        "checkpoint",
        "resources",
        "plan",
        "skip_steps",
        "invocation",
        "irregular_kept_count",
    },
    Model: {
        "tokenizer",
        "attachments",
        "tokenizer_hashes",
        "generation_config",
        "sources",
        "base_config",
        "ancestors",
        "restated_keys",
        "has_exact_pipeline",
        "end_of_turn_id",
    },
    Dataset: {"checked_at_ns", "patterns_hash", "unmasked_parts"},
    InitialState: {"ancestors"},
    InputFile: {"url", "version", "content_hash", "stamp", "blocks"},
    EpochOrder: {"is_unconfirmed"},
}
"""Fields that do not affect the result. Files count by content, not by location.

`skip_steps` may be extended while a job runs, so each checkpoint stores it instead.
"""

_VERSION_1_OPTIONAL_FIELDS: dict[type, set[str]] = {
    Job: {
        "precision",
        "optimizer",
        "start_step",
        "start_position",
        "stop_position",
        "initial_state",
        "validation",
        "validate_every",
    },
    Model: {"weights"},
    TokenFile: {"index", "segments"},
    Optimizer: {
        "learning_rate",
        "betas",
        "epsilon",
        "weight_decay",
        "max_gradient_norm",
        "warmup_steps",
        "schedule",
        "min_learning_rate",
        "decay_steps",
    },
}
"""Fields that count even at their defaults. Never extend this table."""


def compute_job_fingerprint(job: Job) -> str:
    """Return a 128-bit hash, in hexadecimal, of everything that affects the result of `job`."""
    encoded = msgspec.json.encode(_select_values(job), order="sorted")
    return hashlib.blake2b(encoded, digest_size=16).hexdigest()


@functools.cache
def _get_omitted_values(struct_type: type[msgspec.Struct]) -> dict[str, object]:
    """Return the fields that count, each with the value at which it does not (or NODEFAULT)."""
    ignored, required = (
        {name for base in struct_type.__mro__ for name in table.get(base, ())}
        for table in (_IGNORED_FIELDS, _VERSION_1_OPTIONAL_FIELDS)
    )
    omitted_values = {}
    for field in msgspec.structs.fields(struct_type):
        if field.name not in ignored:
            has_factory = field.default_factory is not msgspec.NODEFAULT
            default = field.default_factory() if has_factory else field.default
            omitted_values[field.name] = msgspec.NODEFAULT if field.name in required else default
    return omitted_values


@functools.lru_cache(maxsize=8)
def _encode_files(files: tuple[TokenFile, ...]) -> msgspec.Raw:
    """Return the JSON of `files`. It is cached, because 10,000 files take 0.1 s."""
    return msgspec.Raw(msgspec.json.encode(list(map(_select_values, files)), order="sorted"))


def _select_values(value: object) -> object:
    if isinstance(value, Segment):
        return value
    if isinstance(value, msgspec.Struct):
        return {
            name: _select_values(item)
            for name, omitted_value in _get_omitted_values(type(value)).items()
            if (item := getattr(value, name)) != omitted_value
        }
    if isinstance(value, dict):  # Version 1 also omitted these keys from a model's config.
        ignored = ("url", "version", "content_hash") if "fingerprint" in value else ("url",)
        return {key: _select_values(item) for key, item in value.items() if key not in ignored}
    if isinstance(value, tuple) and value and isinstance(value[0], TokenFile):
        return _encode_files(value)
    if isinstance(value, list | tuple):
        return [_select_values(item) for item in value]
    return value
