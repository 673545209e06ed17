"""Resolve the `[model]` table of a job file, and the defaults that depend on the model."""

import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from soapstone.data.file_status import check_readable, exists, list_existing_files, read_status
from soapstone.data.files import read_json_object
from soapstone.data.filesystems import refuse_unreadable_files
from soapstone.data.fingerprints import choose_check, freeze_file
from soapstone.data.hub import (
    find_cached_hub_id,
    is_hub_id,
    locate_source,
    pin_revision,
    resolve_directory,
)
from soapstone.data.locations import get_parent_url, locate_file
from soapstone.data.parallel import map_files
from soapstone.data.tokenizer import BYTES_VOCABULARY_SIZE, ExportedTokenizer
from soapstone.data.tokenizer_files import (
    BYTES_TOKENIZER,
    CONFIG_NAME,
    TOKENIZER_PATTERNS,
    TOKENIZER_SUBSTITUTES,
    Files,
    encode_class_keys,
    read_tokenizer_files,
    resolve_tokenizer,
)
from soapstone.data.urls import join_url
from soapstone.models.ancestor_file import read_ancestors
from soapstone.models.architecture import Architecture
from soapstone.models.attachments import prepare_model_tokenizer, read_generation_config
from soapstone.models.export_layout import GENERATION_CONFIG_NAME, WEIGHTS_INDEX_NAME, WEIGHTS_NAME
from soapstone.models.inference_settings import find_end_of_turn_id
from soapstone.models.overrides import override_model
from soapstone.models.registry import parse_architecture
from soapstone.models.weights import check_checkpoint
from soapstone.spec.attachments import hash_block, split_files
from soapstone.spec.errors import InputError, prefix_errors, warn_user
from soapstone.spec.job import Model

_MAX_BLOCK = 512
_MAX_SPARSE_TOKEN_BLOCK = 2048
"""An expert gets only a few of a token block's tokens (journal/experts.md)."""

_SMALL_FILE_PATTERNS = (
    CONFIG_NAME,
    GENERATION_CONFIG_NAME,
    WEIGHTS_INDEX_NAME,
    *TOKENIZER_PATTERNS,
)
_SUBSTITUTES = TOKENIZER_SUBSTITUTES | {WEIGHTS_INDEX_NAME: WEIGHTS_NAME}


def locate_sources(
    config: str | None, init_from: str | None, tokenizer: str | None, base_directory: Path = Path()
) -> dict[str, str]:
    """Return `Model.sources`, for paths that are relative to `base_directory`."""
    if tokenizer is not None and tokenizer != BYTES_TOKENIZER:
        tokenizer = locate_source(tokenizer, base_directory)
    sources = {
        "config": config and locate_file(config.removeprefix("file://"), base_directory),
        "init_from": init_from and locate_source(init_from, base_directory),
        "tokenizer": tokenizer,
    }
    return {key: source for key, source in sources.items() if source}


def freeze_model(sources: dict[str, str], full_hash: bool, overrides: Mapping[str, Any]) -> Model:
    """Return the model of `sources` with the config `overrides`, and without its tokenizer."""
    if "init_from" not in sources:
        if "config" not in sources:
            raise InputError("the model table needs either config or init_from")
        return override_model(Model(_read_config(sources["config"]), sources=sources), overrides)
    key = "model.init_from"
    directory = resolve_directory(sources["init_from"], key, _SMALL_FILE_PATTERNS, _SUBSTITUTES)
    config_url = sources.get("config") or join_url(directory, CONFIG_NAME)
    config = _read_config(config_url)
    source = pin_revision(sources["init_from"], directory)
    # After a failed request, the hub client has returned whichever small files its cache had.
    resolve_directory(source, key, (*_SMALL_FILE_PATTERNS, WEIGHTS_NAME), _SUBSTITUTES)
    urls = list_weight_urls(source, directory, key)
    with refuse_unreadable_files():
        check = choose_check(sum(read_status(url).size_bytes for url in urls), full_hash)
    generation_config = read_generation_config(directory)
    weights = tuple(freeze_file(url, check).frozen for url in urls)
    # `check_checkpoint` detects a replacement only after the first shard has been hashed.
    if (config, generation_config) != (_read_config(config_url), read_generation_config(directory)):
        raise InputError(f"{key} = {source!r} changed while it was read; repeat the command")
    model = Model(config, weights, generation_config=generation_config, sources=sources)
    model = override_model(replace(model, ancestors=read_ancestors(directory, urls[0])), overrides)
    check_checkpoint(parse_architecture(model.config), weights, "vocab_size" in overrides)
    return model


def find_tokenizer(model: Model, may_lack_weights: bool = False) -> tuple[str | None, Files]:
    """Return `bytes`, None or the directory of the model's tokenizer, and its present files.

    Unless it `may_lack_weights`, a checkpoint that shows no tokenizer must still be readable.
    """
    source = model.sources.get("tokenizer")
    if source == BYTES_TOKENIZER or not (source or model.weights):
        return source, {}
    checkpoint = model.sources.get("init_from", "")
    if source is None:
        directory = get_parent_url(model.weights[0].url)
    else:
        if source == checkpoint:
            source = pin_revision(source, get_parent_url(model.weights[0].url))
        directory = resolve_tokenizer(source, "model.tokenizer")
    files = read_tokenizer_files(directory)
    if not files and source is not None:
        raise InputError(f"model.tokenizer = {source!r} became unreadable; repeat the command")
    if not files and not may_lack_weights:
        check_readable(model.weights[0].url)
        files = read_tokenizer_files(directory)  # An outage may have ended since the first read.
    if not files and is_hub_id(checkpoint):
        warn_user(
            f"model.init_from = {checkpoint!r} has no tokenizer, or the hub cannot be reached and "
            "its cache has none; exports get no tokenizer unless model.tokenizer names one"
        )
    return directory if files else None, files


def attach_tokenizer(
    model: Model, directory: str | None, files: Files, may_round_scores: bool = False
) -> Model:
    """Return `model` with the result of `find_tokenizer`, which must fit its vocabulary."""
    with prefix_errors(f"model.tokenizer = {directory!r}"):
        if directory == BYTES_TOKENIZER:
            exported = ExportedTokenizer({}, BYTES_VOCABULARY_SIZE)
        else:
            exported = prepare_model_tokenizer(model, files, may_round_scores)
        _check_vocabulary_size(model, exported)
    if exported.warning:
        name = directory and (find_cached_hub_id(directory) or directory)
        warn_user(f"model.tokenizer = {name!r}: {exported.warning}")
    return replace(
        model,
        tokenizer=directory,
        attachments=split_files(exported.files)[0],
        tokenizer_hashes=hash_files(files),
        has_exact_pipeline=bool(exported.files),
        end_of_turn_id=find_end_of_turn_id(exported),
    )


def _check_vocabulary_size(model: Model, exported: ExportedTokenizer) -> None:
    """Raise InputError if the tokenizer has more ids than `vocab_size`.

    Only warn if the model has weights and the further ids are added tokens, as in Gemma 3.
    """
    size = get_vocabulary_size(model.config)
    excess_count = (exported.vocabulary_size or 0) - size
    if excess_count <= 0:
        return
    problem = (
        f"the tokenizer has {exported.vocabulary_size} ids, more than the model's vocabulary of "
        f"vocab_size = {size}"
    )
    if not model.weights:
        raise InputError(f"{problem}; raise vocab_size, or name another tokenizer")
    if excess_count > exported.trailing_added_count:
        raise InputError(f"{problem}; name another tokenizer")
    warn_user(
        f"{problem}; the others are added tokens, which the data must not contain unless "
        f"model.overrides.vocab_size = {exported.vocabulary_size}"
    )


def hash_files(files: Files) -> dict[str, str]:
    """Return `Model.tokenizer_hashes` for `files`."""
    if CONFIG_NAME in files:  # Stored jobs have the hash of a config without transformers_version.
        files = files | {CONFIG_NAME: encode_class_keys(json.loads(files[CONFIG_NAME]), {})}
    return {name: hash_block(content) for name, content in files.items()}


def _read_config(url: str) -> dict[str, Any]:
    config = read_json_object(url)
    parse_architecture(config, url)
    # A job is stored as strict JSON, in which Python's Infinity and NaN become null.
    return dict(json.loads(json.dumps(config), parse_constant=lambda _: None))


def list_weight_urls(source: str, directory: str, key: str) -> list[str]:
    """Return the safetensors files in the `directory` of `source`, which is the value of `key`."""
    names = _list_weight_names(directory)
    directory = resolve_directory(source, key, names)
    urls = [join_url(directory, name) for name in names]
    if not all(results := map_files(exists, urls, urls, 0)):
        raise InputError(f"{key} = {source!r} has no file {names[results.index(False)]}")
    return urls


def _list_weight_names(directory: str) -> list[str]:
    url = join_url(directory, WEIGHTS_NAME)
    index_url = join_url(directory, WEIGHTS_INDEX_NAME)
    if exists(url) or list_existing_files([url, index_url]) != [index_url]:
        return [WEIGHTS_NAME]
    weight_map = read_json_object(index_url).get("weight_map")
    if not isinstance(weight_map, dict) or not all(isinstance(n, str) for n in weight_map.values()):
        raise InputError(f"{index_url}: weight_map must map tensor names to file names")
    return sorted(set(weight_map.values())) or [WEIGHTS_NAME]


def get_vocabulary_size(config: Mapping[str, Any]) -> int:
    """Return the number of token ids of the model."""
    return parse_architecture(config).vocabulary_size


def check_sequence_length(architecture: Architecture, sequence_length: int) -> None:
    """Refuse a `sequence_length` for which the model has no learned positions."""
    if architecture.position_count is not None and sequence_length > architecture.position_count:
        raise InputError(
            f"data.sequence_length = {sequence_length} exceeds the model's "
            f"n_positions = {architecture.position_count}"
        )


def get_default_blocks(config: Mapping[str, Any], sequence_length: int) -> tuple[int, int]:
    """Return (token_block, feature_block). The hidden dimension can always be cut in two."""
    architecture = parse_architecture(config)
    check_sequence_length(architecture, sequence_length)
    largest_smaller_power = 1 << max(1, (architecture.hidden_size - 1).bit_length() - 1)
    max_token_block = _MAX_SPARSE_TOKEN_BLOCK if architecture.experts else _MAX_BLOCK
    return min(max_token_block, sequence_length), min(_MAX_BLOCK, largest_smaller_power)
