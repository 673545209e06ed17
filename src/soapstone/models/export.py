"""Write weights as a Hugging Face model directory."""

import json
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from soapstone.data.tokenizer import prepare_export
from soapstone.data.tokenizer_files import CONFIG_NAME, SETTINGS_NAME, Files, write_files
from soapstone.graph.graph import Graph
from soapstone.models.ancestor_file import write_ancestors
from soapstone.models.attachments import collect_tokenizer, convert_stored_tokenizer
from soapstone.models.config_keys import NEUTRAL_VALUES, has_loadable_type
from soapstone.models.export_layout import (
    GENERATION_CONFIG_NAME,
    WEIGHTS_INDEX_NAME,
    check_model_target,
)
from soapstone.models.inference_settings import (
    build_generation_config,
    extend_config_length,
    extend_tokenizer_length,
    find_end_of_turn_id,
    find_trained_end_of_turn_id,
)
from soapstone.models.publishing import stage_directory
from soapstone.models.registry import parse_architecture
from soapstone.models.rotary_keys import remove_false_tables
from soapstone.models.stored_tensors import split_stored_tensors
from soapstone.models.tensor_file import ELEMENT_BYTES
from soapstone.models.tensor_writer import TensorWriter, WeightReader
from soapstone.models.weight_files import MAX_SHARD_BYTES, WeightFile, list_weight_files
from soapstone.spec.errors import InputError
from soapstone.spec.job import Ancestor, Job

_DTYPE_CODES = {"float32": "F32", "bfloat16": "BF16", "float16": "F16"}
_FLOAT_KEYS = (
    "initializer_range",
    "layer_norm_eps",
    "layer_norm_epsilon",
    "rms_norm_eps",
    "router_jitter_noise",
)
"""Transformers 5 refuses an integer in these keys."""

# With these defaults for its calls, Transformers 5 may fail to load or run a model.
_BREAKING_SETTINGS = (("return_dict", False), ("output_attentions", True))
_NON_NULL_KEYS = ("layer_types", *NEUTRAL_VALUES)
"""Training treats their null as absent, but Transformers fails or builds another model."""


def write_model(
    job: Job,
    graph: Graph,
    read_weights: WeightReader,
    directory: Path | str,
    dtype: str = "float32",
    max_shard_bytes: int = MAX_SHARD_BYTES,
    thread_count: int = 1,
    tokenizer_files: Files | None = None,
    ancestors: tuple[Ancestor, ...] = (),
) -> None:
    """Write the config, tokenizer and weights. `read_weights` is called once for each chunk.

    `thread_count` threads call it, and memory holds about two tensors. A model that `directory`
    already holds is replaced as a whole, and its other files stay.
    """
    if dtype not in _DTYPE_CODES:
        raise InputError(f"dtype = {dtype!r} is not one of {', '.join(_DTYPE_CODES)}")
    with stage_directory(Path(directory), check_model_target) as staging:
        write_ancestors(ancestors, staging)
        write_small_files(job, staging, tokenizer_files)
        write_tensors(job, graph, read_weights, staging, dtype, max_shard_bytes, thread_count)


def write_small_files(
    job: Job,
    directory: Path,
    tokenizer_files: Files | None,
    is_backup: bool = False,
    is_node: bool = False,
) -> bytes | None:
    """Write the generation config and `tokenizer_files` (None: read them from their source).

    A resume finds the job's attachment blocks in a backup, so that keeps the stored pipeline.
    Return the stored settings of the tokenizer if the written ones differ.
    A node must not run the job's chat template.
    """
    files = collect_tokenizer(job) if tokenizer_files is None else tokenizer_files
    settings = files.get(SETTINGS_NAME)
    if not is_backup:
        files = convert_stored_tokenizer(job.model, files)
    files = extend_tokenizer_length(files, job.data.max_sample_tokens)
    end_of_turn_id = None
    if job.data.has_masks or job.data.unmasked_parts:
        end_of_turn_id = job.model.end_of_turn_id
        if end_of_turn_id is None and is_node:  # Earlier releases did not store it.
            end_of_turn_id = find_trained_end_of_turn_id(job, files)
        elif end_of_turn_id is None:
            end_of_turn_id = find_end_of_turn_id(prepare_export(files, job.model.config))
    write_files(files, directory)
    if (text := build_generation_config(job, files, end_of_turn_id)) is not None:
        (directory / GENERATION_CONFIG_NAME).write_bytes(text.encode())
    return None if settings == files.get(SETTINGS_NAME) else settings


def write_tensors(
    job: Job,
    graph: Graph,
    read_weights: WeightReader,
    directory: Path,
    dtype: str = "float32",
    max_shard_bytes: int = MAX_SHARD_BYTES,
    thread_count: int = 1,
) -> None:
    """Write the config and the safetensors files into `directory`, after its small files."""
    code = _DTYPE_CODES[dtype]
    model = parse_architecture(job.model.config)
    files = list_weight_files(model, max_shard_bytes // ELEMENT_BYTES[code])
    write_config_and_index(job, graph, files, directory, dtype)
    writer = TensorWriter(graph, read_weights, code, thread_count)
    for file in files:
        writer.write_file(directory / file.name, file.tensors)


def write_config_and_index(
    job: Job, graph: Graph, files: Sequence[WeightFile], directory: Path, dtype: str = "float32"
) -> None:
    """Write the config, and if there are several `files`, the index of their tensors."""
    config = _build_config(job.model.config, dtype)
    _write_json(directory / CONFIG_NAME, extend_config_length(config, job.data.max_sample_tokens))
    if len(files) > 1:
        weight_map = {t.name: f.name for f in files for t in split_stored_tensors(f.tensors)}
        metadata = {"total_size": graph.parameter_count * ELEMENT_BYTES[_DTYPE_CODES[dtype]]}
        index = {"metadata": metadata, "weight_map": weight_map}
        _write_json(directory / WEIGHTS_INDEX_NAME, index)


def has_same_exported_config(first: dict[str, Any], second: dict[str, Any]) -> bool:
    """Return whether the configs `first` and `second` give the same config in an export."""
    return _build_config(first, "float32") == _build_config(second, "float32")


def is_exported_text(text: str, config: dict[str, Any]) -> bool:
    """Return whether `text` is exactly the config file that an export writes for `config`."""
    return text == _encode_json(_build_config(config, config.get("dtype", "float32")))


def _build_config(config: dict[str, Any], dtype: str) -> dict[str, Any]:
    config = remove_false_tables(config)
    kept = {k: value for k, value in config.items() if value is not None or k not in _NON_NULL_KEYS}
    kept = {key: value for key, value in kept.items() if has_loadable_type(key, value)}
    kept = {key: value for key, value in kept.items() if (key, value) not in _BREAKING_SETTINGS}
    kept |= {key: float(kept[key]) for key in _FLOAT_KEYS if kept.get(key) is not None}
    model = parse_architecture(config)
    metadata = {"architectures": [model.class_name], "dtype": dtype, "torch_dtype": dtype}
    return kept | model.get_export_keys(config) | metadata


def _write_json(path: Path, values: dict[str, Any]) -> None:
    path.write_text(_encode_json(values))


def _encode_json(values: dict[str, Any]) -> str:
    return json.dumps(values, indent=2, sort_keys=True) + "\n"
