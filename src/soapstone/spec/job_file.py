"""The job file as users write it, with the checks that need no other file."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import msgspec

from soapstone.spec.checkpoint_steps import MAX_KEPT_COUNT
from soapstone.spec.errors import InputError
from soapstone.spec.job import (
    BatchSize,
    Checkpoint,
    LossWeight,
    Optimizer,
    Packing,
    PlanConstraints,
    Resources,
)
from soapstone.spec.precision import Precision
from soapstone.spec.settings import (
    Duration,
    NonNegativeFloat,
    NonNegativeInt,
    PositiveInt,
    Text,
    convert_settings,
    format_setting,
    get_override_key,
)

JobName = Annotated[str, msgspec.Meta(min_length=1, max_length=200)]

MAX_SKIPPED_RANGES = 256
"""Each checkpoint in a job's record stores the ranges of `skip_steps`, so this bounds its size."""

MAX_VALIDATED_SOURCES = 1000
"""Each checkpoint in a job's record stores their losses, so this bounds its size."""

MAX_PHASE_COUNT = 1000

DEFAULT_SOURCE_WEIGHT = 1.0

LENGTH_KEYS = ("steps", "tokens", "epochs")


class ModelTable(msgspec.Struct, frozen=True):
    """The `[model]` table."""

    config: Text | None = None
    """A Hugging Face `config.json`. The weights start random."""
    init_from: Text | None = None
    """A directory, URL or hub id with a config and safetensors weights. A hub id may end in
    `@revision`."""
    tokenizer: Text | None = None
    """The tokenizer for exports: a directory, URL, hub id or `bytes`. Default: that of
    `init_from`."""
    overrides: dict[str, Any] = {}
    """A table of config keys that replace those of the config."""


class SourceTable(msgspec.Struct, frozen=True):
    """One `[[data.sources]]` table. None selects the value of `[data]`."""

    name: JobName
    """A unique name. Together with `seed`, it determines the source's order."""
    paths: list[Text]
    """Token files, globs or URLs."""
    weight: NonNegativeFloat = DEFAULT_SOURCE_WEIGHT
    """The source's share of the samples, relative to the other weights. It may be 0."""
    dtype: Text | None = None
    """Default: `data.dtype`."""
    packing: Packing | None = None
    """Default: `data.packing`."""
    eos_token_id: NonNegativeInt | None = None
    """Default: `data.eos_token_id`."""
    validation_paths: list[Text] = []
    """Token files for this source's own validation loss."""
    loss_masks: bool | None = None
    """Default: `data.loss_masks`."""


class DataTable(msgspec.Struct, frozen=True):
    """The `[data]` table."""

    sequence_length: PositiveInt
    """The maximum number of input tokens in a sample."""
    paths: list[Text] = []
    """Token files, globs or URLs. Required unless the job has `[[data.sources]]`."""
    sources: list[SourceTable] = []
    dtype: Text | None = None
    """The token type of files without a header, such as `uint16`."""
    packing: Packing = "concatenate"
    """`concatenate` joins documents, and `document` starts a new sample with each one."""
    eos_token_id: NonNegativeInt | None = None
    """The token that ends a document in files without an index."""
    validation_paths: list[Text] = []
    """Token files for the validation loss."""
    full_hash: bool = True
    """Hash every byte of the inputs. `false` skips that above 2 GiB, and can then miss an edit."""
    loss_masks: bool = True
    """Use the loss masks that lie beside the token files."""
    document_attention: bool = False
    """Let each token attend only to its own document."""

    @property
    def has_validation(self) -> bool:
        """Whether this table or any source has `validation_paths`."""
        return bool(self.validation_paths) or any(item.validation_paths for item in self.sources)


class PhaseTable(msgspec.Struct, frozen=True):
    """One `[[phases]]` table, which changes only what it names."""

    start_step: PositiveInt
    """The phase's first step. Phases must be in ascending order."""
    weights: dict[str, NonNegativeFloat] = {}
    """New weights by source name. An omitted source keeps its weight."""
    global_batch_size: BatchSize | None = None
    """A new number of samples in a step."""


class PhaseSettings(NamedTuple):
    """All settings from `start_step` on. `weights` has every source, by name."""

    start_step: int
    global_batch_size: int
    weights: dict[str, float]


class TrainingTable(msgspec.Struct, frozen=True):
    """The `[training]` table."""

    global_batch_size: BatchSize
    """The number of samples in a step."""
    precision: Precision = Precision.FLOAT32
    """The type in which matrices are multiplied: `fp32`, `bf16` or `int8`."""
    z_loss: LossWeight = 0.0
    """The weight, from 0 to 1, of `logsumexp(logits)^2` in the objective. The logged `loss`
    excludes it."""
    token_block: PositiveInt | None = None
    """The tokens in one partial sum of a gradient. It affects rounding, and how finely a plan can
    split work. Default: `sequence_length`, but at most 512, or 2,048 with experts."""
    feature_block: Annotated[int, msgspec.Meta(ge=2, le=2**30, multiple_of=2)] | None = None
    """The same for sums over features. It must be even. Default: the largest power of two below the
    hidden size, but at most 512."""
    validate_every: PositiveInt | None = None
    """The steps between validations. The last step is always validated."""
    validation_samples: PositiveInt | None = None
    """Validate at most this many evenly spaced samples of each source."""
    skip_steps: list[PositiveInt] = []
    """Steps that consume their samples but apply no update."""


class ResourcesTable(msgspec.Struct, frozen=True):
    """The `[resources]` table."""

    min_nodes: PositiveInt | None = None
    """The job waits until this many nodes are free. Default: 1."""
    max_nodes: PositiveInt | None = None
    """The most nodes that the job takes. Default: as many as make it clearly faster, or all if it
    is the only job."""
    priority: Annotated[int, msgspec.Meta(ge=-1000, le=1000)] = 0
    """Among one user's jobs, a higher priority runs first."""
    time_limit: Duration | None = None
    """Cancel the job after this much training time, such as `"12h"` or `"3 days"`. `resume` of an
    ended job renews the limit."""

    def build_resources(self) -> Resources:
        """Return the resolved form."""
        seconds = None if self.time_limit is None else float(self.time_limit)
        return Resources(self.min_nodes, self.max_nodes, self.priority, seconds)


class JobFile(msgspec.Struct, frozen=True, kw_only=True):
    """A whole job file. `make docs` copies the docstrings of all keys to docs/job-file.md."""

    name: JobName | None = None
    """A label. Default: the file's name without its extension."""
    seed: NonNegativeInt = 0
    """The seed of the initial weights, the sample order and dropout."""
    steps: PositiveInt | None = None
    """The last step. Steps count from 1."""
    tokens: PositiveInt | None = None
    """The length in tokens, masked ones too, rounded up to whole steps. With document packing,
    samples count at their mean length."""
    epochs: PositiveInt | None = None
    """The length in passes over the data. The last batch may be short."""
    model: ModelTable
    data: DataTable
    training: TrainingTable
    optimizer: Optimizer = Optimizer()
    checkpoint: Checkpoint = Checkpoint()
    resources: ResourcesTable = ResourcesTable()
    plan: PlanConstraints = msgspec.field(default_factory=PlanConstraints)
    phases: list[PhaseTable] = []

    def list_phases(self) -> list[PhaseSettings]:
        """Return the settings of step 1, and of each later phase."""
        weights = {source.name: source.weight for source in self.data.sources}
        batch_size = self.training.global_batch_size
        phases = {1: PhaseSettings(1, batch_size, weights)}
        for phase in self.phases:
            weights = weights | phase.weights
            batch_size = phase.global_batch_size or batch_size
            phases[phase.start_step] = PhaseSettings(phase.start_step, batch_size, weights)
        return list(phases.values())


def convert_job_file(path: Path, table: dict[str, Any], overrides: Sequence[str]) -> JobFile:
    """Return the checked `table` of `path`. An override of any length key replaces all three."""
    if any(get_override_key(override) in LENGTH_KEYS for override in overrides):
        overrides = [*(f"{key}=" for key in LENGTH_KEYS), *overrides]
    file = convert_settings(str(path), table, JobFile, overrides)
    _require_one(path, {key: getattr(file, key) for key in LENGTH_KEYS})
    _require_one(path, {"model.config": file.model.config, "model.init_from": file.model.init_from})
    _check_related_keys(str(path), file)
    return file


def _require_one(path: Path, values: dict[str, object]) -> None:
    given = [format_setting(key, value) for key, value in values.items() if value is not None]
    if len(given) != 1:
        found = " and ".join(given) or "none"
        raise InputError(f"{path}: expected exactly one of {', '.join(values)}; found {found}")


def _check_related_keys(source: str, file: JobFile) -> None:
    optimizer = file.optimizer
    if file.data.sources:
        _check_sources(source, file)
    elif not file.data.paths:
        reason = "expected at least one path, or [[data.sources]]"
        raise _build_error(source, "data.paths", [], reason)
    _check_phases(source, file)
    for name in ("validate_every", "validation_samples"):
        value = getattr(file.training, name)
        if value is not None and not file.data.has_validation:
            raise _build_error(source, f"training.{name}", value, "requires data.validation_paths")
    if optimizer.min_learning_rate > optimizer.learning_rate:
        reason = f"exceeds optimizer.learning_rate = {optimizer.learning_rate}"
        raise _build_error(
            source, "optimizer.min_learning_rate", optimizer.min_learning_rate, reason
        )
    check_scheduling_keys(source, file.checkpoint, file.resources)


def _check_sources(source: str, file: JobFile) -> None:
    if file.data.paths:
        reason = "excludes [[data.sources]]; move these paths into a source"
        raise _build_error(source, "data.paths", file.data.paths, reason)
    if file.epochs is not None:
        reason = "each of [[data.sources]] counts its own epochs; set steps or tokens"
        raise _build_error(source, "epochs", file.epochs, reason)
    indices: dict[str, int] = {}
    for index, table in enumerate(file.data.sources):
        key = f"data.sources[{index}]"
        if (first_index := indices.setdefault(table.name, index)) != index:
            reason = f"data.sources[{first_index}] has the same name"
            raise _build_error(source, f"{key}.name", table.name, reason)
        if not table.paths:
            raise _build_error(source, f"{key}.paths", [], "expected at least one path")
    validated_count = sum(bool(table.validation_paths) for table in file.data.sources)
    if validated_count > MAX_VALIDATED_SOURCES:
        raise InputError(
            f"{source}: {validated_count} of [[data.sources]] have validation_paths; the limit is "
            f"{MAX_VALIDATED_SOURCES}"
        )


def _check_phases(source: str, file: JobFile) -> None:
    if len(file.phases) > MAX_PHASE_COUNT:
        raise InputError(f"{source}: {len(file.phases)} [[phases]]; the limit is {MAX_PHASE_COUNT}")
    names = {table.name for table in file.data.sources}
    for index, phase in enumerate(file.phases):
        key = f"phases[{index}]"
        if index and phase.start_step <= (previous_step := file.phases[index - 1].start_step):
            reason = f"expected a step after phases[{index - 1}].start_step = {previous_step}"
            raise _build_error(source, f"{key}.start_step", phase.start_step, reason)
        if not phase.weights and phase.global_batch_size is None:
            raise InputError(f"{source}: {key}: expected weights or global_batch_size")
        for name, weight in phase.weights.items():
            if name not in names:
                reason = "none of [[data.sources]] has this name"
                raise _build_error(source, f"{key}.weights.{name}", weight, reason)
    for settings in file.list_phases():
        if names and not any(settings.weights.values()):
            raise InputError(
                f"{source}: from step {settings.start_step} on, each of [[data.sources]] has "
                "weight = 0; expected a positive weight"
            )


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
