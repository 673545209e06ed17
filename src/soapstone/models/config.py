"""Resolve the `[model]` table of a job file, and the defaults that depend on the model."""

from collections.abc import Mapping
from typing import Any

from soapstone.data.files import exists, read_json_object, read_status, refuse_unreadable_files
from soapstone.data.fingerprints import choose_check, freeze_file
from soapstone.data.hub import resolve_directory
from soapstone.data.tokenizer import TOKENIZER_FILES, list_tokenizer_files, resolve_tokenizer
from soapstone.models.architecture import Architecture, parse_architecture
from soapstone.models.weights import match_tensors
from soapstone.spec.errors import InputError
from soapstone.spec.job import InputFile, Model

CONFIG_NAME = "config.json"
WEIGHTS_NAME = "model.safetensors"
WEIGHTS_INDEX_NAME = "model.safetensors.index.json"
_MAX_BLOCK = 512


def read_model(
    config: str | None = None,
    init_from: str | None = None,
    tokenizer: str | None = None,
    full_hash: bool = False,
) -> Model:
    """Read and validate a model, given its `config` file or a checkpoint to `init_from`.

    `init_from` and `tokenizer` are directories, URLs or hub ids. With both `config` and
    `init_from`, `config` replaces the checkpoint's own. The default tokenizer is the checkpoint's.
    With `full_hash`, every byte of the weights is hashed whatever their size.
    """
    if init_from is not None:
        patterns = [CONFIG_NAME, WEIGHTS_INDEX_NAME, *TOKENIZER_FILES]
        directory = resolve_directory(init_from, "model.init_from", patterns)
        config = config or f"{directory}/{CONFIG_NAME}"
        if tokenizer is None and list_tokenizer_files(directory):
            tokenizer = directory
    if config is None:
        raise InputError("the model table needs either config or init_from")
    values = read_json_object(config)
    architecture = parse_architecture(values, config)
    weights: tuple[InputFile, ...] = ()
    if init_from is not None:
        weights = _freeze_weights(init_from, _list_weight_names(directory), full_hash)
        with refuse_unreadable_files():
            match_tensors(architecture, weights)
    return Model(
        values,
        weights,
        None if tokenizer is None else resolve_tokenizer(tokenizer, "model.tokenizer"),
    )


def _freeze_weights(init_from: str, names: list[str], full_hash: bool) -> tuple[InputFile, ...]:
    directory = resolve_directory(init_from, "model.init_from", names)
    if missing := [name for name in names if not exists(f"{directory}/{name}")]:
        raise InputError(f"model.init_from = {init_from!r} has no file {missing[0]}")
    urls = [f"{directory}/{name}" for name in names]
    with refuse_unreadable_files():
        check = choose_check(sum(read_status(url).size_bytes for url in urls), full_hash)
    return tuple(freeze_file(url, check).frozen for url in urls)


def _list_weight_names(directory: str) -> list[str]:
    index_url = f"{directory}/{WEIGHTS_INDEX_NAME}"
    if exists(f"{directory}/{WEIGHTS_NAME}") or not exists(index_url):
        return [WEIGHTS_NAME]
    weight_map = read_json_object(index_url).get("weight_map")
    if not isinstance(weight_map, dict) or not all(isinstance(n, str) for n in weight_map.values()):
        raise InputError(f"{index_url}: weight_map must map tensor names to file names")
    return sorted(set(weight_map.values()))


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
    return min(_MAX_BLOCK, sequence_length), min(_MAX_BLOCK, largest_smaller_power)
