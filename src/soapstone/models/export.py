"""Write weights as a Hugging Face model directory."""

import json
import math
import shutil
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from soapstone.atomic_files import create_directory, sync_path
from soapstone.data.tokenizer import write_tokenizer
from soapstone.graph.graph import Graph
from soapstone.models.architecture import parse_architecture
from soapstone.models.config import CONFIG_NAME, WEIGHTS_INDEX_NAME, WEIGHTS_NAME
from soapstone.models.stored_tensors import StoredTensor, list_stored_tensors
from soapstone.models.tensor_writer import TensorWriter, WeightReader
from soapstone.spec.errors import InputError, refuse_unwritable
from soapstone.spec.job import Job

MAX_SHARD_BYTES = 5 * 10**9

_DTYPE_CODES = {"float32": "F32", "bfloat16": "BF16", "float16": "F16"}
_CLASS_NAMES = {
    "gpt2": "GPT2LMHeadModel",
    "llama": "LlamaForCausalLM",
    "mistral": "MistralForCausalLM",
    "qwen2": "Qwen2ForCausalLM",
}
_STAGING_PREFIX = ".export-"


def write_model(
    job: Job,
    graph: Graph,
    read_weights: WeightReader,
    directory: Path | str,
    dtype: str = "float32",
    max_shard_bytes: int = MAX_SHARD_BYTES,
    thread_count: int = 1,
) -> None:
    """Write the config, tokenizer and weights. `read_weights` is called once for each chunk.

    `thread_count` threads call it, and memory holds about two tensors. `directory` is loadable only
    when it is complete; a model that it already holds is replaced, and its other files stay.
    """
    with stage_model(job, graph, read_weights, directory, dtype, max_shard_bytes, thread_count):
        pass


@contextmanager
def stage_model(
    job: Job,
    graph: Graph,
    read_weights: WeightReader,
    directory: Path | str,
    dtype: str = "float32",
    max_shard_bytes: int = MAX_SHARD_BYTES,
    thread_count: int = 1,
) -> Iterator[None]:
    """Like `write_model`, but `directory` changes only when the block ends without an error."""
    if dtype not in _DTYPE_CODES:
        raise InputError(f"dtype = {dtype!r} is not one of {', '.join(_DTYPE_CODES)}")
    directory = Path(directory).absolute()
    if directory.exists() and not directory.is_dir():
        raise InputError(f"{directory} exists and is not a directory")
    parent = directory if directory.exists() else directory.parent
    with refuse_unwritable("directory", directory):
        create_directory(parent)
        temporary_directory = tempfile.TemporaryDirectory(prefix=_STAGING_PREFIX, dir=parent)
    with temporary_directory as temporary:
        staging = Path(temporary) / "model"
        staging.mkdir()
        if job.model.tokenizer is not None:
            write_tokenizer(job.model.tokenizer, staging)
        _write_json(staging / CONFIG_NAME, _build_config(job.model.config, dtype))
        writer = TensorWriter(graph, read_weights, _DTYPE_CODES[dtype], thread_count)
        _write_weights(job, graph, writer, staging, max_shard_bytes)
        for path in (*staging.iterdir(), staging):
            sync_path(path)
        yield
        _publish_directory(staging, directory)


def remove_partial_exports(directory: Path) -> None:
    """Remove what killed exports to `directory` left. No export may be running in its parent."""
    for parent in (directory, directory.parent):
        for path in parent.glob(f"{_STAGING_PREFIX}*"):
            shutil.rmtree(path)


def _build_config(config: dict[str, Any], dtype: str) -> dict[str, Any]:
    # Transformers takes a mistral config with any layer_types key, even null, for another family.
    kept = {key: value for key, value in config.items() if (key, value) != ("layer_types", None)}
    if rope := config.get("rope_parameters"):  # Transformers 4 reads only the older keys.
        kept["rope_scaling"] = rope
        kept |= {"rope_theta": rope["rope_theta"]} if "rope_theta" in rope else {}
    class_name = _CLASS_NAMES[config["model_type"]]
    return kept | {"architectures": [class_name], "dtype": dtype, "torch_dtype": dtype}


def _write_json(path: Path, values: dict[str, Any]) -> None:
    path.write_text(json.dumps(values, indent=2, sort_keys=True) + "\n")


def _write_weights(
    job: Job, graph: Graph, writer: TensorWriter, directory: Path, max_shard_bytes: int
) -> None:
    dtype = writer.dtype
    tensors = list_stored_tensors(parse_architecture(job.model.config))
    shards = _group_shards(tensors, max_shard_bytes // dtype.itemsize)
    names = [f"model-{n:05}-of-{len(shards):05}.safetensors" for n in range(1, len(shards) + 1)]
    for name, shard in zip(names if len(shards) > 1 else [WEIGHTS_NAME], shards, strict=True):
        writer.write_file(directory / name, shard)
    if len(shards) > 1:
        weight_map = {t.name: n for n, shard in zip(names, shards, strict=True) for t in shard}
        metadata = {"total_size": graph.parameter_count * dtype.itemsize}
        _write_json(
            directory / WEIGHTS_INDEX_NAME, {"metadata": metadata, "weight_map": weight_map}
        )


def _group_shards(tensors: Sequence[StoredTensor], max_elements: int) -> list[list[StoredTensor]]:
    shards: list[list[StoredTensor]] = []
    element_count = 0
    for tensor in tensors:
        if not shards or element_count + math.prod(tensor.shape) > max_elements:
            shards.append([])
            element_count = 0
        shards[-1].append(tensor)
        element_count += math.prod(tensor.shape)
    return shards


def _publish_directory(staging: Path, directory: Path) -> None:
    """Rename `staging` to `directory`, or move its files in, with the config last."""
    if not directory.exists():
        staging.rename(directory)
        sync_path(directory.parent)
        return
    for name in (CONFIG_NAME, WEIGHTS_NAME, WEIGHTS_INDEX_NAME, "model-*-of-*.safetensors"):
        for path in directory.glob(name):
            path.unlink()
    for path in sorted(staging.iterdir(), key=lambda path: path.name == CONFIG_NAME):
        sync_path(directory)
        path.replace(directory / path.name)
    sync_path(directory)
