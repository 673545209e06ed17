"""Resolve the `[model]` table, also for a resumed job whose sources have changed or are gone."""

import os
import posixpath
from contextlib import suppress
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from soapstone.data.file_status import exists
from soapstone.data.files import read_json_object
from soapstone.data.filesystems import refuse_unreadable_files
from soapstone.data.hub import find_cached_hub_id, is_hub_id
from soapstone.data.locations import get_parent_url, locate_file
from soapstone.data.tokenizer_files import (
    ADDED_VOCABULARY_FILES,
    BYTES_TOKENIZER,
    CONFIG_NAME,
    Files,
    read_json_text,
)
from soapstone.data.urls import join_url
from soapstone.models.attachments import (
    find_generation_config,
    get_tokenizer_source,
    warn_of_unrecorded_tokenizer,
)
from soapstone.models.config import (
    attach_tokenizer,
    find_tokenizer,
    freeze_model,
    hash_files,
    locate_sources,
)
from soapstone.models.config_checks import check_new_config, warn_of_unused_window
from soapstone.models.export import has_same_exported_config, is_exported_text
from soapstone.models.overrides import override_model, remove_unset_overrides
from soapstone.spec.errors import InputError, warn_user
from soapstone.spec.job import Job, Model
from soapstone.spec.job_file import JobFile

_ATTENTION_KEY = "_attn_implementation"
"""A repeated export of an earlier release's job may add this key, which training ignores."""

_LENGTH_KEY = "max_position_embeddings"
"""RoPE defaults depend on this key, and an export states them for its own value."""


def resolve_model(
    directory: Path,
    file: JobFile,
    pinned: Model | None,
    reads_tokenizer: bool = True,
    is_same_job: bool = False,
) -> Model:
    """Return the model of `file`, whose paths are relative to `directory`.

    `pinned` is the model of the job that is resumed. It replaces a source that `file` still
    names but that cannot be read any more, and a hub id, whose revision may have changed.
    With `is_same_job`, a job without a stored tokenizer gets none, because the tokenizer's
    directory may hold another one by now.
    """
    overrides = remove_unset_overrides(file.model.overrides, pinned)
    file = replace(file, model=replace(file.model, overrides=overrides))
    model = _read_model(directory, file, pinned, reads_tokenizer, is_same_job)
    checkpoint_config = (model.base_config or model.config) if model.weights else {}
    check_new_config(model.config, pinned.config if pinned else {}, checkpoint_config, overrides)
    warn_of_unused_window(model.config, file.model.overrides)
    return model


def _read_model(
    directory: Path, file: JobFile, pinned: Model | None, reads_tokenizer: bool, is_same_job: bool
) -> Model:
    table = file.model
    sources = locate_sources(table.config, table.init_from, table.tokenizer, directory)
    if pinned is None:
        model = freeze_model(sources, file.data.full_hash, table.overrides)
        return attach_tokenizer(model, *find_tokenizer(model)) if reads_tokenizer else model
    pinned_sources = dict(get_sources(pinned))
    if not pinned.sources:  # Metadata version 1 does not show these two sources.
        if "config" in sources and not pinned.weights:
            pinned_sources["config"] = sources["config"]
        if pinned.weights and file.model.tokenizer == file.model.init_from:
            pinned_sources.setdefault("tokenizer", pinned_sources["init_from"])
    if pinned.tokenizer is not None and sources.get("tokenizer") == pinned.tokenizer:
        pinned_sources.setdefault("tokenizer", pinned.tokenizer)
    for key in sources:
        name = getattr(file.model, key)
        if _is_same_path(pinned_sources.get(key, ""), name, directory):
            # A deleted directory would otherwise be parsed as a hub id.
            sources[key] = locate_file(name, directory)
            pinned_sources[key] = sources[key]
    changed_keys = {key for key, _ in sources.items() ^ pinned_sources.items()}
    has_same_model = changed_keys <= {"tokenizer"}
    if has_same_model:
        model = _read_model_again(sources, file, pinned)
    else:
        model = freeze_model(sources, file.data.full_hash, table.overrides)
    tokenizer_keys = {"tokenizer"} if "tokenizer" in sources else {"tokenizer", "init_from"}
    if changed_keys.isdisjoint(tokenizer_keys):
        return _read_tokenizer_again(model, pinned, is_same_job)
    model = attach_tokenizer(model, *find_tokenizer(model, may_lack_weights=has_same_model))
    has_same_files = bool(model.attachments) and (
        model.attachments == pinned.attachments or model.tokenizer_hashes == pinned.tokenizer_hashes
    )
    if not has_same_files and (model.attachments or model.tokenizer != pinned.tokenizer):
        warn_user(
            f"the tokenizer changes from {pinned.tokenizer or 'none'} to "
            f"{model.tokenizer or 'none'} in exports; the token files and the weights do not"
        )
    return model


def replace_tokenizer(job: Job, source: str) -> Job:
    """Return `job` with the tokenizer `source`, which exports then have."""
    sources = get_sources(job.model) | locate_sources(None, None, source)
    model = replace(job.model, sources=sources)
    model = attach_tokenizer(model, *find_tokenizer(model))
    if not job.model.sources:  # Metadata version 1 is recognized by its lack of sources.
        model = replace(model, sources={})
    return replace(job, model=model)


def get_sources(model: Model) -> dict[str, str]:
    """Return `model.sources`, which for a job of metadata version 1 follow from its files."""
    if model.sources:
        return model.sources
    checkpoint = get_parent_url(model.weights[0].url) if model.weights else None
    tokenizer = None if model.tokenizer == checkpoint else model.tokenizer
    directories = {"init_from": checkpoint, "tokenizer": tokenizer}
    return {key: find_cached_hub_id(path) or path for key, path in directories.items() if path}


def _is_same_path(old_source: str, name: str, directory: Path) -> bool:
    """Return whether `name`, relative to `directory`, is the path `old_source`.

    If `old_source` no longer exists, the project may have moved, and an equal suffix suffices.
    """
    if name == BYTES_TOKENIZER or not old_source.startswith("/"):
        return False
    has_same_suffix = old_source.endswith(f"/{posixpath.normpath(name)}")
    has_moved = has_same_suffix and not os.path.lexists(old_source)
    return has_moved or old_source == locate_file(name, directory)


def _read_model_again(sources: dict[str, str], file: JobFile, pinned: Model) -> Model:
    model = override_model(pinned, file.model.overrides)
    if not is_hub_id(sources.get("init_from", "")):
        try:
            model = freeze_model(sources, file.data.full_hash, file.model.overrides)
        except InputError as error:
            if "config" in sources and exists(sources["config"]):
                raise
            warn_user(f"continuing from the stored state, although {error}")
    model = _ignore_export_changes(model, pinned, file.model.overrides)
    generation_config = find_generation_config(pinned) or model.generation_config
    return replace(model, sources=sources, generation_config=generation_config)


def _ignore_export_changes(model: Model, pinned: Model, overrides: dict[str, Any]) -> Model:
    """Return `model` without the changes that a repeated export has made to its config."""
    config = dict(model.base_config or model.config)
    pinned_config = pinned.base_config or pinned.config
    if _ATTENTION_KEY not in pinned_config:
        config.pop(_ATTENTION_KEY, None)
    model = override_model(replace(model, config=config, base_config=None), overrides)
    if config == pinned_config or not has_same_exported_config(config, pinned_config):
        return model
    if not model.weights and not _has_exported_config(model):
        return model
    try:
        kept = override_model(replace(model, config=pinned_config, base_config=None), overrides)
    except InputError:
        return model
    if has_same_exported_config(model.config, kept.config):
        return kept
    # An override changes a default that only one config states, after an edit or a new export.
    has_same_length = kept.config.get(_LENGTH_KEY) == pinned.config.get(_LENGTH_KEY)
    if not has_same_length or not _has_exported_config(model):
        return model
    warn_user(
        "the model's config.json now states RoPE defaults, as after a repeated export; the job "
        "keeps its own RoPE settings. To change them, set model.overrides.rope_scaling"
    )
    return kept


@refuse_unreadable_files()
def _has_exported_config(model: Model) -> bool:
    url = model.sources.get("config") or join_url(get_parent_url(model.weights[0].url), CONFIG_NAME)
    return is_exported_text(read_json_text(url), read_json_object(url))


def _read_tokenizer_again(model: Model, pinned: Model, is_same_job: bool) -> Model:
    """Keep the stored tokenizer if files of its source are missing, and refuse edited ones."""
    directory = pinned.tokenizer
    files: Files = {}
    # A hub's cache gains files of the same revision when another program needs them.
    source = get_tokenizer_source(model) if pinned.attachments else model.sources.get("tokenizer")
    if directory != BYTES_TOKENIZER and not is_hub_id(source or ""):
        try:
            directory, files = find_tokenizer(model)
        except InputError:
            files = {}
    if files and pinned.tokenizer is None:
        return attach_tokenizer(model, directory, files)
    if files and not pinned.attachments and not is_same_job:
        with suppress(InputError):  # Metadata version 1 accepted any tokenizer.
            model = attach_tokenizer(model, directory, files, may_round_scores=True)
            warn_of_unrecorded_tokenizer(str(directory))
            return model
    hashes = hash_files(files)
    omitted = (hashes.keys() - pinned.tokenizer_hashes.keys()) & set(ADDED_VOCABULARY_FILES)
    edited = sorted(dict(hashes.items() - pinned.tokenizer_hashes.items()).keys() - omitted)
    if (
        omitted
        and not edited
        and pinned.attachments
        and hashes.keys() >= pinned.tokenizer_hashes.keys()
    ):
        return attach_tokenizer(model, directory, files)
    if edited and pinned.attachments:
        raise InputError(
            f"model.tokenizer: {directory}/{edited[0]} has changed since submission. To keep the "
            "submitted tokenizer, `soapstone export` the job and set model.tokenizer to that "
            "export; to use the new one, set model.tokenizer to a copy of it"
        )
    return replace(
        model,
        tokenizer=directory if files else pinned.tokenizer,
        attachments=pinned.attachments,
        tokenizer_hashes=pinned.tokenizer_hashes,
        has_exact_pipeline=pinned.has_exact_pipeline,
        end_of_turn_id=pinned.end_of_turn_id,
    )
