"""Resolve the `[model]` table, also for a resumed job whose sources have changed or are gone."""

import posixpath
from pathlib import Path

from msgspec.structs import asdict, replace

from soapstone.data.hub import find_cached_hub_id, is_hub_id
from soapstone.data.locations import get_parent_url
from soapstone.data.tokenizer_files import BYTES_TOKENIZER, Files
from soapstone.models.config import (
    attach_tokenizer,
    find_tokenizer,
    freeze_model,
    hash_files,
    locate_sources,
)
from soapstone.spec.errors import InputError, warn_user
from soapstone.spec.job import Model
from soapstone.spec.job_file import JobFile


def resolve_model(
    directory: Path, file: JobFile, pinned: Model | None, reads_tokenizer: bool = True
) -> Model:
    """Return the model of `file`, whose paths are relative to `directory`.

    `pinned` is the model of the job that is resumed. It stands in for a source that `file` still
    names but that cannot be read any more, and for a hub id, whose revision may have changed.
    """
    sources = locate_sources(**asdict(file.model), base_directory=directory)
    if pinned is None:
        model = freeze_model(sources, file.data.full_hash)
        return attach_tokenizer(model, *find_tokenizer(model)) if reads_tokenizer else model
    pinned_sources = get_sources(pinned)

    def is_same_source(key: str) -> bool:
        """A project directory may have moved, so a relative path is compared as written."""
        name = getattr(file.model, key)
        old = pinned_sources.get(key)
        return old == sources.get(key) or bool(
            name and old and old.endswith(f"/{posixpath.normpath(name)}")
        )

    for key, source in sources.items():
        if is_hub_id(source) and is_same_source(key):  # A deleted directory looks like a hub id.
            sources[key] = pinned_sources[key]
    if "init_from" in sources and is_same_source("init_from"):
        model = _read_checkpoint_again(sources, file.data.full_hash, pinned)
    else:
        model = freeze_model(sources, file.data.full_hash)
    if is_same_source("tokenizer") and ("tokenizer" in sources or is_same_source("init_from")):
        return _read_tokenizer_again(model, pinned)
    model = attach_tokenizer(model, *find_tokenizer(model))
    if (model.attachments or model.tokenizer) != (pinned.attachments or pinned.tokenizer):
        warn_user(
            f"the tokenizer changes from {pinned.tokenizer or 'none'} to "
            f"{model.tokenizer or 'none'} in exports; the token files and the weights do not"
        )
    return model


def get_sources(model: Model) -> dict[str, str]:
    """Return `model.sources`, which for a job of metadata version 1 follow from its files."""
    if model.sources:
        return model.sources
    checkpoint = get_parent_url(model.weights[0].url) if model.weights else None
    tokenizer = None if model.tokenizer == checkpoint else model.tokenizer
    directories = {"init_from": checkpoint, "tokenizer": tokenizer}
    return {key: find_cached_hub_id(path) or path for key, path in directories.items() if path}


def _read_checkpoint_again(sources: dict[str, str], full_hash: bool, pinned: Model) -> Model:
    if not is_hub_id(sources["init_from"]):
        try:
            model = freeze_model(sources, full_hash)
        except InputError as error:
            warn_user(f"continuing from the stored state, without model.init_from: {error}")
        else:
            stored = pinned if pinned.sources else model
            return replace(model, generation_config=stored.generation_config)
    return replace(pinned, sources=sources)


def _read_tokenizer_again(model: Model, pinned: Model) -> Model:
    """Keep the stored tokenizer if files of its source are missing, and refuse edited ones."""
    directory = pinned.tokenizer
    files: Files = {}
    if directory != BYTES_TOKENIZER and not is_hub_id(model.sources.get("tokenizer", "")):
        try:
            directory, files = find_tokenizer(model)
        except InputError:
            files = {}
    if files and pinned.tokenizer is None:
        return attach_tokenizer(model, directory, files)
    edited = sorted(dict(hash_files(files).items() - pinned.tokenizer_hashes.items()))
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
    )
