"""The job file as users write it, with the checks that need no other file."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from soapstone.spec.checkpoint_steps import MAX_KEPT_COUNT
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint, LossWeight, Optimizer, Resources
from soapstone.spec.settings import (
    Duration,
    NonNegativeInt,
    PositiveInt,
    Text,
    format_setting,
    read_settings,
)

JobName = Annotated[str, msgspec.Meta(min_length=1, max_length=200)]

MAX_SKIPPED_RANGES = 256
"""Each checkpoint in a job's record stores the ranges of `skip_steps`, so this bounds its size."""


class ModelTable(msgspec.Struct, frozen=True):
    """The `[model]` table."""

    config: Text | None = None
    init_from: Text | None = None
    tokenizer: Text | None = None


class DataTable(msgspec.Struct, frozen=True):
    """The `[data]` table."""

    paths: list[Text]
    sequence_length: PositiveInt
    dtype: Text | None = None
    packing: Literal["concatenate", "document"] = "concatenate"
    eos_token_id: NonNegativeInt | None = None
    validation_paths: list[Text] = []
    full_hash: bool = False


class TrainingTable(msgspec.Struct, frozen=True):
    """The `[training]` table."""

    global_batch_size: Annotated[int, msgspec.Meta(ge=1, le=2**20)]
    precision: Literal["fp32", "bf16"] = "fp32"
    z_loss: LossWeight = 0.0
    token_block: PositiveInt | None = None
    feature_block: Annotated[int, msgspec.Meta(ge=2, le=2**30, multiple_of=2)] | None = None
    validate_every: PositiveInt | None = None
    skip_steps: list[PositiveInt] = []


class ResourcesTable(msgspec.Struct, frozen=True):
    """The `[resources]` table."""

    min_nodes: PositiveInt | None = None
    max_nodes: PositiveInt | None = None
    priority: Annotated[int, msgspec.Meta(ge=-1000, le=1000)] = 0
    time_limit: Duration | None = None

    def build_resources(self) -> Resources:
        """Return the resolved form."""
        seconds = None if self.time_limit is None else float(self.time_limit)
        return Resources(self.min_nodes, self.max_nodes, self.priority, seconds)


class JobFile(msgspec.Struct, frozen=True, kw_only=True):
    """A whole job file. `name` defaults to the file's name without its extension."""

    name: JobName | None = None
    seed: NonNegativeInt = 0
    steps: PositiveInt | None = None
    tokens: PositiveInt | None = None
    epochs: PositiveInt | None = None
    model: ModelTable
    data: DataTable
    training: TrainingTable
    optimizer: Optimizer = Optimizer()
    checkpoint: Checkpoint = Checkpoint()
    resources: ResourcesTable = ResourcesTable()


def read_job_file(path: Path, overrides: Sequence[str] = ()) -> JobFile:
    """Read and check `path`. An override of steps, tokens or epochs replaces the file's length."""
    length_keys = ("steps", "tokens", "epochs")
    if any(override.partition("=")[0].strip() in length_keys for override in overrides):
        overrides = [*(f"{key}=" for key in length_keys), *overrides]
    file = read_settings(path, JobFile, overrides)
    _require_one(path, {key: getattr(file, key) for key in length_keys})
    _require_one(path, {"model.config": file.model.config, "model.init_from": file.model.init_from})
    _check_related_keys(str(path), file)
    return file


def _require_one(path: Path, values: dict[str, object]) -> None:
    given = [format_setting(key, value) for key, value in values.items() if value is not None]
    if len(given) != 1:
        found = " and ".join(given) or "none"
        raise InputError(f"{path}: expected exactly one of {', '.join(values)}; found {found}")


def _check_related_keys(source: str, file: JobFile) -> None:
    optimizer, validate_every = file.optimizer, file.training.validate_every
    if not file.data.paths:
        raise _build_error(source, "data.paths", [], "expected at least one path")
    if validate_every is not None and not file.data.validation_paths:
        reason = "requires data.validation_paths"
        raise _build_error(source, "training.validate_every", validate_every, reason)
    if optimizer.min_learning_rate > optimizer.learning_rate:
        reason = f"exceeds optimizer.learning_rate = {optimizer.learning_rate}"
        raise _build_error(
            source, "optimizer.min_learning_rate", optimizer.min_learning_rate, reason
        )
    check_scheduling_keys(source, file.checkpoint, file.resources)


def normalize_skip_steps(steps: Sequence[int]) -> tuple[int, ...]:
    """Return `steps` in order and without repeats, or raise InputError if they are too many."""
    unique_steps = set(steps)
    range_count = sum(step - 1 not in unique_steps for step in unique_steps)
    if range_count > MAX_SKIPPED_RANGES:
        raise InputError(
            f"training.skip_steps has {range_count} ranges of consecutive steps; the limit is "
            f"{MAX_SKIPPED_RANGES}"
        )
    return tuple(sorted(unique_steps))


def check_checkpoint_keys(source: str, checkpoint: Checkpoint) -> None:
    """Refuse keys of `[checkpoint]` that cannot take effect."""
    if (checkpoint.keep_latest or 0) > MAX_KEPT_COUNT:
        reason = f"expected at most {MAX_KEPT_COUNT}; checkpoint.backup_every has no limit"
        raise _build_error(source, "checkpoint.keep_latest", checkpoint.keep_latest, reason)
    if checkpoint.backup_every is not None and checkpoint.backup_url is None:
        reason = "requires checkpoint.backup_url"
        raise _build_error(source, "checkpoint.backup_every", checkpoint.backup_every, reason)


def check_scheduling_keys(source: str, checkpoint: Checkpoint, resources: ResourcesTable) -> None:
    """Refuse keys of `[checkpoint]` and `[resources]` that contradict each other."""
    check_checkpoint_keys(source, checkpoint)
    if resources.min_nodes and resources.max_nodes and resources.min_nodes > resources.max_nodes:
        reason = f"exceeds resources.max_nodes = {resources.max_nodes}"
        raise _build_error(source, "resources.min_nodes", resources.min_nodes, reason)


def _build_error(source: str, key: str, value: object, reason: str) -> InputError:
    return InputError(f"{source}: {format_setting(key, value)}: {reason}")
