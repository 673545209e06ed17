"""Describe the evaluation of a model on token files as a job that only validates."""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from soapstone.data.dataset import freeze_dataset
from soapstone.data.selection import select_table_files
from soapstone.kernels.constants import ARITHMETIC_VERSION
from soapstone.models.config import (
    freeze_model,
    get_default_blocks,
    get_vocabulary_size,
    locate_sources,
)
from soapstone.models.registry import parse_architecture
from soapstone.spec.job import Dataset, Job, Packing

MAX_DEFAULT_SEQUENCE_LENGTH = 2048

_BATCH_SIZE = 64


class EvaluationData(NamedTuple):
    """The token files of `eval`, and the settings that differ from the defaults."""

    patterns: Sequence[str]
    sequence_length: int | None
    packing: Packing | None
    dtype: str | None
    eos_token_id: int | None
    sample_count: int | None


def resolve_job_evaluation(source: Job, data: EvaluationData) -> Job:
    """Return the evaluation of `source`. Unset fields of `data` default to those of its dataset."""
    default = source.validation or source.data
    part = default.list_parts()[0]
    first_file = default.files[0]
    states_dtype = first_file.index is not None or first_file.header_bytes > 0
    completed = data._replace(
        sequence_length=data.sequence_length or default.sequence_length,
        packing=data.packing or part.packing,
        dtype=data.dtype or (None if states_dtype else first_file.dtype),
        eos_token_id=part.eos_token_id if data.eos_token_id is None else data.eos_token_id,
    )
    dataset = _freeze_data(completed, default.vocabulary_size)
    return replace(
        source,
        data=dataset,
        validation=dataset,
        validation_samples=data.sample_count,
        mixture=None,
        start_position=0,
        stop_position=None,
    )


def resolve_model_evaluation(name: str, data: EvaluationData) -> Job:
    """Return the evaluation of the checkpoint at the path, URL or hub id `name`."""
    model = freeze_model(locate_sources(None, name, None, Path()), False, {})
    position_count = parse_architecture(model.config).position_count
    stated_length = position_count or model.config.get("max_position_embeddings")
    default_length = min(stated_length or MAX_DEFAULT_SEQUENCE_LENGTH, MAX_DEFAULT_SEQUENCE_LENGTH)
    sequence_length = data.sequence_length or default_length
    token_block, feature_block = get_default_blocks(model.config, sequence_length)
    completed = data._replace(sequence_length=sequence_length)
    dataset = _freeze_data(completed, get_vocabulary_size(model.config))
    return Job(
        name=name,
        seed=0,
        last_step=1,
        model=model,
        data=dataset,
        validation=dataset,
        validation_samples=data.sample_count,
        global_batch_size=_BATCH_SIZE,
        token_block=token_block,
        feature_block=feature_block,
        arithmetic_version=ARITHMETIC_VERSION,
    )


def _freeze_data(data: EvaluationData, vocabulary_size: int) -> Dataset:
    assert data.sequence_length is not None
    return freeze_dataset(
        select_table_files({"data": (data.patterns, ())})["data"].training,
        data.dtype,
        data.sequence_length,
        data.packing or "concatenate",
        data.eos_token_id,
        vocabulary_size,
    )
