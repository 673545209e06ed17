"""The job file's limits, applied to a resolved job that a program has built or edited."""

import math
from typing import Any

import msgspec

from soapstone.spec.errors import InputError
from soapstone.spec.job import Dataset, Job, Mixture
from soapstone.spec.job_file import (
    MAX_PHASE_COUNT,
    MAX_VALIDATED_SOURCES,
    DataTable,
    JobFile,
    ResourcesTable,
    TrainingTable,
    normalize_skip_steps,
)
from soapstone.spec.nesting import check_nested_values
from soapstone.spec.settings import convert_value, format_setting
from soapstone.spec.size_limits import check_job_sizes

MAX_NAME_LENGTH = 200


def check_job_values(job: Job) -> None:
    """Raise InputError if no job file could resolve to `job`. No file is read."""
    check_job_sizes(job)
    check_nested_values("job", {"seed": job.seed, "model.config": job.model.config})
    check_nested_values("job", {"model.base_config": job.model.base_config})
    if not 0 <= job.start_step < job.last_step:
        raise InputError(f"last_step {job.last_step} is not after start_step {job.start_step}")
    if len(job.name) > MAX_NAME_LENGTH:
        raise InputError(f"name has {len(job.name)} characters; the limit is {MAX_NAME_LENGTH}")
    _check_fields("", job, JobFile, ("name", "seed"))
    training_keys = ("global_batch_size", "token_block", "feature_block", "validate_every")
    _check_fields("", job, TrainingTable, (*training_keys, "skip_steps", "z_loss"))
    _check_fields("", job, TrainingTable, ("validation_samples",))
    normalize_skip_steps(job.skip_steps)
    if job.validate_every is not None and job.validation is None:
        raise InputError(f"validate_every = {job.validate_every}: requires validation")
    if job.optimizer.min_learning_rate > job.optimizer.learning_rate:
        raise InputError(
            f"optimizer.min_learning_rate = {job.optimizer.min_learning_rate}: exceeds "
            f"optimizer.learning_rate = {job.optimizer.learning_rate}"
        )
    _check_dataset("data.", job.data)
    if job.validation is not None:
        _check_dataset("validation.", job.validation)
        if sum(bool(part.name) for part in job.validation.parts) > MAX_VALIDATED_SOURCES:
            raise InputError(f"validation.parts: expected at most {MAX_VALIDATED_SOURCES} sources")
    check_document_ends(job)
    if job.mixture is not None:
        _check_mixture(job.mixture, job.data)
        _check_phases(job.mixture, job.start_step)
    if job.data.parts and not (job.mixture and job.mixture.has_weights):
        raise InputError("data.parts: requires mixture.phases with weights")
    last_positions = job.get_positions(job.last_step)
    if job.start_position < 0 or not last_positions or last_positions.stop >= 2**63:
        raise InputError(
            f"start_position = {job.start_position} and stop_position = {job.stop_position} do "
            f"not give each step up to {job.last_step} a position from 0 to 2^63"
        )
    _check_resources(job)


def _check_fields(prefix: str, value: object, schema: Any, names: tuple[str, ...]) -> None:
    """Check the attributes `names` of `value` against the same fields of the table `schema`."""
    for field in msgspec.structs.fields(schema):
        if field.name in names and (item := getattr(value, field.name)) is not None:
            try:
                convert_value(item, field.type)
            except ValueError as error:
                raise InputError(f"{format_setting(prefix + field.name, item)}: {error}") from None


def check_document_ends(job: Job) -> None:
    """Raise InputError if `job` has `document_attention`, and a file without document ends."""
    for data in filter(None, (job.data, job.validation)) if job.document_attention else ():
        for part in data.list_parts():
            for item in data.files[part.start_file : part.stop_file]:
                if item.index is None and part.eos_token_id is None:
                    raise InputError(
                        f"{item.file.url} has no document index, so data.document_attention = true "
                        f"needs {part.table_key}.eos_token_id"
                    )


def _check_dataset(prefix: str, dataset: Dataset) -> None:
    _check_layout(prefix, dataset)
    if len({part.name for part in dataset.parts}) < len(dataset.parts):
        raise InputError(f"{prefix}parts: expected distinct names")
    for index, part in enumerate(dataset.parts):
        key = f"{prefix}parts[{index}]"
        _check_layout(f"{key}.", dataset.apply_layout(part))
        if len(part.name) > MAX_NAME_LENGTH:
            raise InputError(f"{key}.name: expected at most {MAX_NAME_LENGTH} characters")
        if not part.start_file < part.stop_file <= len(dataset.files):
            raise InputError(f"{key}: expected start_file < stop_file <= {len(dataset.files)}")
        is_covered = dataset.packing in (part.packing, "document")
        if not is_covered or part.max_sample_tokens > dataset.max_sample_tokens:
            raise InputError(f"{key}: {prefix}packing and max_sample_tokens do not cover it")


def _check_layout(prefix: str, dataset: Dataset) -> None:
    _check_fields(prefix, dataset, DataTable, ("sequence_length", "eos_token_id"))
    for name, maximum in (
        ("vocabulary_size", 2**31),
        ("sample_count", 2**62),
        ("max_sample_tokens", dataset.sequence_length),
        ("mean_sample_tokens", dataset.max_sample_tokens),
    ):
        if not 1 <= (value := getattr(dataset, name)) <= maximum:
            raise InputError(f"{prefix}{name} = {value}: expected a value from 1 to {maximum}")
    if dataset.packing == "concatenate" and dataset.max_sample_tokens != dataset.sequence_length:
        raise InputError(
            f"{prefix}max_sample_tokens = {dataset.max_sample_tokens}: expected sequence_length "
            f'({dataset.sequence_length}) with packing = "concatenate"'
        )


def _check_mixture(mixture: Mixture, data: Dataset) -> None:
    file_indices = {part.name: part.file_indices for part in data.parts}
    for index, source in enumerate(mixture.sources):
        allowed = file_indices.get(source.name, range(0 if data.parts else len(data.files)))
        if any(isinstance(file, int) and file not in allowed for file in source.files):
            raise InputError(f"mixture.sources[{index}].files: expected indices in {allowed}")
    names = {
        source.name
        for source in mixture.sources
        if source.sample_count and source.removed_samples != (0, source.sample_count)
    }
    if not names:
        raise InputError("mixture.sources: expected a source with sample_count > 0")
    columns = zip(*(phase.weights for phase in mixture.phases), strict=True)
    for name, weights in zip(mixture.list_names(), columns, strict=False):
        if not all(map(math.isfinite, weights)):
            raise InputError(f"mixture.phases: expected finite weights for {name!r}")
        if any(weights) and (name not in names or (data.parts and name not in file_indices)):
            raise InputError(f"mixture.sources: {name!r} has a weight, so it needs samples")


def _check_phases(mixture: Mixture, start_step: int) -> None:
    later_count = sum(phase.start_step > start_step + 1 for phase in mixture.phases)
    if later_count > MAX_PHASE_COUNT:
        raise InputError(f"mixture.phases: {later_count} follow; the limit is {MAX_PHASE_COUNT}")
    if mixture.phases and later_count == len(mixture.phases):
        raise InputError(f"mixture.phases: none includes the first step, {start_step + 1}")


def _check_resources(job: Job) -> None:
    resources = job.resources
    _check_fields("resources.", resources, ResourcesTable, ("min_nodes", "max_nodes", "priority"))
    seconds = resources.time_limit_seconds
    if seconds is not None and not 0 < seconds < math.inf:
        raise InputError(f"resources.time_limit_seconds = {seconds}: expected a positive number")
    if resources.max_nodes is not None and resources.max_nodes < (resources.min_nodes or 1):
        raise InputError(
            f"max_nodes {resources.max_nodes} is less than min_nodes {resources.min_nodes}"
        )
