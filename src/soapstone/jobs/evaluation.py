"""An evaluation is a job of one skipped step, which changes no weight and is then validated."""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from soapstone.data.dataset import SourceFiles, freeze_sources
from soapstone.data.selection import select_files
from soapstone.jobs.datasets import resolve_pattern
from soapstone.kernels.constants import ARITHMETIC_VERSION
from soapstone.models.config import get_default_blocks, get_vocabulary_size
from soapstone.spec.errors import prefix_errors
from soapstone.spec.job import Dataset, Job, Model, Packing
from soapstone.spec.job_checks import check_job_values
from soapstone.spec.job_file import MAX_VALIDATED_SOURCES

MAX_DEFAULT_LENGTH = 2048
MAX_BATCH_SIZE = 256


class EvaluationData(NamedTuple):
    """Token files and their division into samples. None selects the trained job's setting."""

    patterns: Sequence[str]
    sequence_length: int | None = None
    dtype: str | None = None
    packing: Packing | None = None
    eos_token_id: int | None = None
    max_sample_count: int | None = None

    def group_patterns(self) -> list[Sequence[str]]:
        """Return the patterns of each separate loss."""
        if len(self.patterns) > MAX_VALIDATED_SOURCES:
            return [self.patterns]
        return [[pattern] for pattern in dict.fromkeys(self.patterns)]


def build_evaluation_job(model: Model, data: EvaluationData, trained: Job | None = None) -> Job:
    """Return a job that validates `model` on `data`, with the arithmetic of the job `trained`."""
    config = model.config
    position_count = config.get("max_position_embeddings") or config.get("n_positions") or 1024
    length = trained.data.sequence_length if trained else min(position_count, MAX_DEFAULT_LENGTH)
    length = data.sequence_length or length
    token_block, feature_block = get_default_blocks(config, length)
    if trained is not None:
        data = _apply_defaults(data, trained.validation or trained.data)
    validation = _freeze_data(data, length, get_vocabulary_size(config))
    first_part = validation.parts[0]
    job = Job(
        name="eval",
        seed=0,
        last_step=1,
        skip_steps=(1,),
        model=model,
        data=replace(
            validation.apply_layout(first_part), files=validation.files[: first_part.stop_file]
        ),
        validation=validation,
        validation_samples=data.max_sample_count,
        global_batch_size=min(MAX_BATCH_SIZE, data.max_sample_count or validation.sample_count),
        token_block=token_block,
        feature_block=feature_block,
        arithmetic_version=ARITHMETIC_VERSION,
    )
    if trained is not None:
        job = replace(
            job,
            token_block=min(trained.token_block, length),
            feature_block=trained.feature_block,
            precision=trained.precision,
            document_attention=trained.document_attention,
        )
    check_job_values(job)
    return job


def _apply_defaults(data: EvaluationData, dataset: Dataset) -> EvaluationData:
    part = dataset.list_parts()[0]
    dtypes = {file.dtype for file in dataset.files}
    return data._replace(
        dtype=data.dtype or (dtypes.pop() if len(dtypes) == 1 else None),
        packing=data.packing or part.packing,
        eos_token_id=part.eos_token_id if data.eos_token_id is None else data.eos_token_id,
    )


def _freeze_data(data: EvaluationData, sequence_length: int, vocabulary_size: int) -> Dataset:
    sources = []
    packing = data.packing or "concatenate"
    with prefix_errors("--data"):
        for number, group in enumerate(data.group_patterns(), 1):
            urls = select_files([resolve_pattern(Path.cwd(), item) for item in group], []).training
            sources.append(SourceFiles(str(number), urls, data.dtype, packing, data.eos_token_id))
        return freeze_sources(sources, sequence_length, vocabulary_size)
