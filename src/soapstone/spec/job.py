"""A resolved job: every default filled in and every input file frozen."""

from collections.abc import Callable
from itertools import chain, groupby
from operator import attrgetter
from typing import Annotated, Any, Literal

import msgspec

from soapstone.spec.metrics import OptimizerScalars
from soapstone.spec.mode import Mode
from soapstone.spec.precision import Precision
from soapstone.spec.settings import (
    NonNegativeFloat,
    NonNegativeInt,
    PositiveFloat,
    PositiveInt,
    Text,
)

MAX_SNAPSHOT_INTERVAL = 32

LEAF_BYTES = 1 << 12
"""The smallest part of a file that has a checksum. Stored jobs depend on this value."""

MAX_LISTED_STEPS = 32
"""With this many `keep_steps` and all periodic checkpoints, a job still has pins for exports."""

EXPONENT_INCREMENT = 8
"""Every gradient exponent (`optimizer/scale.py`) is a multiple of this; an overflow adds it."""

MAX_EXPONENT = 88
"""With a larger one, a mean gradient could exceed float32, and the logit gradient underflow it."""

MIN_EXPONENT = -32
"""Small gradients lower the exponent at most to this, which resolves sums to 2 ** -62."""

SnapshotInterval = Annotated[int, msgspec.Meta(ge=1, le=MAX_SNAPSHOT_INTERVAL)]
BlockId = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{32}$", max_length=32)]
GradientExponent = Annotated[
    int, msgspec.Meta(ge=MIN_EXPONENT, le=MAX_EXPONENT, multiple_of=EXPONENT_INCREMENT)
]
Beta = Annotated[float, msgspec.Meta(ge=0, lt=1)]
LossWeight = Annotated[float, msgspec.Meta(ge=0, le=1)]
BatchSize = Annotated[int, msgspec.Meta(ge=1, le=2**20)]
Packing = Literal["concatenate", "document"]


class FileStamp(msgspec.Struct, frozen=True, array_like=True):
    """The metadata of a local file that no copy and no edit can preserve."""

    inode: int
    change_time_ns: int


class BlockChecksums(msgspec.Struct, frozen=True, array_like=True):
    """The concatenated checksums of each `block_bytes` of a file.

    Each is the sum of those of its leaves if `has_leaves`, and otherwise a hash of the whole block.
    """

    block_bytes: Annotated[int, msgspec.Meta(ge=1, le=2**30)]
    checksums: bytes
    has_leaves: bool = False

    def __post_init__(self) -> None:
        if self.has_leaves and self.block_bytes % LEAF_BYTES:
            raise ValueError(f"block_bytes = {self.block_bytes} is no multiple of {LEAF_BYTES}")


class InputFile(msgspec.Struct, frozen=True, omit_defaults=True):
    """An absolute path or URL, with the size and fingerprint that it had at submission.

    If `fingerprint` covers only probes, `version` is the modification time or ETag, and
    `content_hash` and `blocks` may cover every byte. The optional fields detect changes, and do
    not identify the file.
    """

    url: str
    size_bytes: int
    fingerprint: str
    version: str | None = None
    content_hash: str | None = None
    stamp: FileStamp | None = None
    blocks: BlockChecksums | None = None


class Segment(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive documents of a token file, which give `sample_count` samples.

    They end before `stop`: a document number if the file has an index, otherwise a token offset.
    """

    stop: int
    sample_count: int


_get_parts = attrgetter("file", "index", "mask")


class TokenFile(msgspec.Struct, frozen=True):
    """`token_count` tokens of `dtype` from `header_bytes` on, with an optional document index.

    With document packing, `segments` cover the file, so that a reader finds a sample without
    holding all document boundaries. The last `token_count` bytes of `mask` mark the targets.
    """

    file: InputFile
    dtype: str
    header_bytes: int
    token_count: int
    index: InputFile | None = None
    segments: tuple[Segment, ...] = ()
    mask: InputFile | None = None

    def list_files(self) -> list[InputFile]:
        """Return the tokens, followed by the index and the mask if there are any."""
        return list(filter(None, _get_parts(self)))

    def map_files(self, convert: Callable[[InputFile], InputFile]) -> "TokenFile":
        """Return this description with `convert` applied to the tokens, the index and the mask."""
        return msgspec.structs.replace(
            self,
            file=convert(self.file),
            index=self.index and convert(self.index),
            mask=self.mask and convert(self.mask),
        )


class DatasetPart(msgspec.Struct, frozen=True):
    """The files from `start_file` to `stop_file` of a dataset, which the source `name` has."""

    name: str
    start_file: NonNegativeInt
    stop_file: NonNegativeInt
    packing: Packing
    eos_token_id: int | None
    sample_count: int
    max_sample_tokens: int
    mean_sample_tokens: float

    @property
    def file_indices(self) -> range:
        """The indices into `Dataset.files`."""
        return range(self.start_file, self.stop_file)

    @property
    def table_key(self) -> str:
        """The table of the job file that names the files."""
        return f"data.sources.{self.name}" if self.name else "data"


_LAYOUT_FIELDS = DatasetPart.__struct_fields__[3:]


class Dataset(msgspec.Struct, frozen=True):
    """Token files and their division into samples of at most `max_sample_tokens` inputs.

    If local files have no hash, `checked_at_ns` is the Unix time after which no copy may change.
    With `parts`, each has its own layout, and the dataset's fields describe all together:
    `packing` is `document` if any sample can be shorter than `sequence_length`.
    `patterns_hash` identifies the patterns that selected the job's files. `unmasked_parts` names
    the parts with `loss_masks = false`. It is None for the jobs of earlier releases.
    """

    files: tuple[TokenFile, ...]
    sequence_length: int
    packing: Packing
    eos_token_id: int | None
    vocabulary_size: int
    sample_count: int
    max_sample_tokens: int
    mean_sample_tokens: float
    checked_at_ns: int | None = None
    parts: tuple[DatasetPart, ...] = ()
    patterns_hash: str | None = None
    unmasked_parts: tuple[str, ...] | None = None

    def list_parts(self) -> tuple[DatasetPart, ...]:
        """Return `parts`, or else one part without a name that has all files."""
        layout = {name: getattr(self, name) for name in _LAYOUT_FIELDS}
        return self.parts or (DatasetPart("", 0, len(self.files), **layout),)

    def apply_layout(self, part: DatasetPart) -> "Dataset":
        """Return the dataset with all its files, and the layout and sample counts of `part`."""
        layout = {name: getattr(part, name) for name in _LAYOUT_FIELDS}
        return msgspec.structs.replace(self, parts=(), **layout)

    def list_input_files(self) -> list[InputFile]:
        """Return each token file, followed by its index and its mask if it has them."""
        return list(filter(None, chain.from_iterable(map(_get_parts, self.files))))

    @property
    def has_masks(self) -> bool:
        """Whether any token file has a loss mask."""
        return any(item.mask for item in self.files)


SampleRanges = tuple[int, ...]
"""A set of sample indices: the ascending starts and stops of its ranges, alternately."""


class Shuffle(msgspec.Struct, frozen=True, tag=True):
    """The positions from `start` to `stop` of an epoch are permuted again, with `seed`."""

    start: NonNegativeInt
    stop: NonNegativeInt
    seed: int


class DroppedSamples(msgspec.Struct, frozen=True, tag=True):
    """Those of `samples` that are at the positions from `start` to `stop` of an epoch."""

    start: NonNegativeInt
    stop: NonNegativeInt
    samples: SampleRanges


class EpochOrder(msgspec.Struct, frozen=True):
    """The order of a source's epoch `epoch`, of which `position` positions are consumed.

    It is the permutation of `seed` after `edits`: a shuffle, or positions that are appended again
    for the samples of restored files. `dropped` were consumed while their files were removed.
    If `is_unconfirmed`, a resume added the files during this epoch, without `--continue-epoch`.
    """

    seed: int
    epoch: NonNegativeInt = 0
    position: NonNegativeInt = 0
    edits: tuple[Shuffle | DroppedSamples, ...] = ()
    dropped: tuple[DroppedSamples, ...] = ()
    is_unconfirmed: bool = False


class SampleSource(msgspec.Struct, frozen=True):
    """Token files whose `sample_count` samples have their own indices, order and epochs.

    A file is an index into `Job.data.files`, or the description of a removed file. Epochs after
    that of `order` use `Job.seed`. Logs count its samples from `first_index`. The order depends
    on `name`, or after a renaming on `original_name`.
    """

    files: tuple[NonNegativeInt | TokenFile, ...]
    sample_count: NonNegativeInt
    order: EpochOrder
    removed_samples: SampleRanges = ()
    first_index: NonNegativeInt = 0
    name: str = ""
    original_name: str | None = None

    @property
    def order_name(self) -> str:
        """The name in the keys of the source's permutations."""
        return self.name if self.original_name is None else self.original_name


class MixturePhase(msgspec.Struct, frozen=True):
    """The batch size, and the weight of each of `Mixture.list_names`, from `start_step` on."""

    start_step: PositiveInt
    global_batch_size: BatchSize
    weights: tuple[NonNegativeFloat, ...] = ()


class Mixture(msgspec.Struct, frozen=True):
    """Sources as of position 0, where the job is in `epoch` and has trained `token_count` tokens.

    Sources with one name are adjacent, and form a group whose epochs end together. A named group
    is in the epoch that `named_epochs` gives. With weights, the first of `phases` starts at
    position 0. `interrupted_epoch` is the last one that a resume cut short, as resumes also did
    the `earlier_interrupted_count` epochs directly before it.
    `deficits` are the samples by which earlier jobs left each group behind its share.
    """

    sources: Annotated[tuple[SampleSource, ...], msgspec.Meta(min_length=1)]
    phases: tuple[MixturePhase, ...] = ()
    epoch: NonNegativeInt = 0
    token_count: NonNegativeInt = 0
    interrupted_epoch: int | None = None
    named_epochs: dict[str, NonNegativeInt] = {}
    deficits: dict[str, Annotated[float, msgspec.Meta(ge=-1000, le=1000)]] = {}
    earlier_interrupted_count: NonNegativeInt = 0

    def __post_init__(self) -> None:
        steps = [phase.start_step for phase in self.phases]
        if steps != sorted(set(steps)):
            raise ValueError(f"the phases' values of start_step must ascend, got {steps}")
        names = self.list_names()
        if len(names) != len(set(names)):
            raise ValueError("the sources with one name must be adjacent")
        for phase in self.phases if self.has_weights else ():
            if len(phase.weights) != len(names) or not any(phase.weights):
                raise ValueError(
                    f"the phase at start_step = {phase.start_step} needs {len(names)} "
                    f"weights that are not all 0, got {phase.weights}"
                )

    @property
    def has_weights(self) -> bool:
        """Whether `phases` divide the positions among the groups."""
        return any(phase.weights for phase in self.phases)

    def list_names(self) -> list[str]:
        """Return the name of each group of sources."""
        return [name for name, _ in groupby(source.name for source in self.sources)]

    def count_positions(self, step: int) -> int:
        """Return the number of positions that `phases` give to the steps before `step`."""
        position_count = 0
        for phase in reversed(self.phases):
            position_count += max(step - phase.start_step, 0) * phase.global_batch_size
            step = min(step, phase.start_step)
        return position_count


class Attachment(msgspec.Struct, frozen=True):
    """The file `name` of an export. The controllers store its blocks under their hashes."""

    name: str
    block_ids: tuple[BlockId, ...]


MAX_ANCESTOR_COUNT = 1000
JOB_ID_PATTERN = "job-[0-9a-f]{12}(?:-[0-9a-f]{1,16})?"


class Ancestor(msgspec.Struct, frozen=True, array_like=True):
    """A `step` of the job `job_id` that a state is or descends from.

    The step was committed at the Unix time `committed_at` in the cluster `cluster_id`, with
    `digest`. The job id includes the timeline. An export may lack the optional fields.
    """

    job_id: Annotated[str, msgspec.Meta(max_length=64)]
    step: int
    submitted_at: float | None = None
    committed_at: float | None = None
    cluster_id: Annotated[str, msgspec.Meta(max_length=64)] | None = None
    digest: Annotated[str, msgspec.Meta(max_length=128)] | None = None


class Model(msgspec.Struct, frozen=True):
    """A Hugging Face config, and the safetensors files to start from (none: random weights).

    `tokenizer` is `bytes` or the directory that `attachments` were made from, whose files had
    `tokenizer_hashes`; jobs of metadata version 1 have only the directory. `sources` has the path,
    URL or hub id that each key of `[model]` named. `generation_config` is the text of that file.
    `base_config` is the config before `[model.overrides]`, if the job has any. `ancestors` end
    with the job that exported `weights`. The overrides of `restated_keys` equal `base_config`.
    """

    config: dict[str, Any]
    weights: tuple[InputFile, ...] = ()
    tokenizer: str | None = None
    attachments: tuple[Attachment, ...] = ()
    tokenizer_hashes: dict[str, str] = {}
    generation_config: str | None = None
    sources: dict[str, str] = {}
    base_config: dict[str, Any] | None = None
    ancestors: Annotated[tuple[Ancestor, ...], msgspec.Meta(max_length=MAX_ANCESTOR_COUNT)] = ()
    restated_keys: tuple[str, ...] = ()
    # Whether the attached `tokenizer.json` is known to give the ids of `tokenize` by itself.
    has_exact_pipeline: bool = False
    # The special token with which the attached chat template ends a reply.
    end_of_turn_id: NonNegativeInt | None = None


class InitialState(msgspec.Struct, frozen=True):
    """A full-state backup of `Job.start_step`, whose state digest is `digest`.

    Each part is a set of safetensors files with the tensor names and shapes of the model. The
    first step starts with `gradient_exponent` and `optimizer_scalars`. `ancestors` end with the job
    that wrote the backup.
    """

    weights: tuple[InputFile, ...]
    first_moment: tuple[InputFile, ...]
    second_moment: tuple[InputFile, ...]
    digest: str
    gradient_exponent: GradientExponent = 0
    ancestors: Annotated[tuple[Ancestor, ...], msgspec.Meta(max_length=MAX_ANCESTOR_COUNT)] = ()
    optimizer_scalars: OptimizerScalars = OptimizerScalars()


class Optimizer(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """AdamW with gradient clipping and a learning-rate schedule."""

    learning_rate: NonNegativeFloat = 3e-4
    """The peak learning rate."""
    betas: tuple[Beta, Beta] = (0.9, 0.95)
    """The decay rates of Adam's two moments."""
    epsilon: PositiveFloat = 1e-8
    """Adam's epsilon. A value near the gradient's rounding error gets a warning."""
    weight_decay: NonNegativeFloat = 0.1
    """It applies to parameters of two or more dimensions."""
    max_gradient_norm: NonNegativeFloat = 1.0
    """The norm to which the gradient is clipped. 0 disables clipping."""
    warmup_steps: NonNegativeInt = 0
    """Step N of the warm-up uses `learning_rate * N / warmup_steps`."""
    schedule: Literal["cosine", "linear", "constant", "wsd"] = "cosine"
    """`cosine`, `linear`, `constant`, or `wsd`, which is constant until a final linear decay."""
    min_learning_rate: NonNegativeFloat = 0.0
    """The learning rate at the end of the decay."""
    decay_steps: PositiveInt | None = None
    """The length of the decay. Default: all steps after the warm-up, or a fifth of all steps for
    `wsd`."""

    def __deepcopy__(self, memo: object) -> "Optimizer":
        return self  # It is immutable, and `protocol/updates.py` recognizes a read by it.


class Checkpoint(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """How committed steps are stored, and which are kept and backed up."""

    keep_every: PositiveInt | None = None
    """The steps between kept steps. Default: a quarter of the job, but at least 100."""
    keep_latest: NonNegativeInt | None = None
    """How many of those are kept, at most 64. Default: 3, or 64 with `keep_every`, but fewer while
    disk space is short. A value that you set is always kept."""
    backup_url: Text | None = None
    """A directory or URL for backups."""
    backup_every: PositiveInt | None = None
    """The steps between backups. Default: as for `keep_every`."""
    snapshot_every: SnapshotInterval | None = None
    """Store the full state at this interval, from 1 to 32, and only gradients for the steps
    between. Default: the planner's choice."""
    keep_steps: Annotated[tuple[PositiveInt, ...], msgspec.Meta(max_length=MAX_LISTED_STEPS)] = ()
    """Up to 32 further steps to keep. `update` can add a committed step only while it is stored."""


class Resources(msgspec.Struct, frozen=True):
    """What the job asks of the queue."""

    min_nodes: int | None = None
    max_nodes: int | None = None
    priority: int = 0
    time_limit_seconds: float | None = None


class PlanConstraints(msgspec.Struct, frozen=True):
    """What every plan of the job must have. The search chooses the rest."""

    width: PositiveInt | None = None
    """The number of nodes that share each micro-batch of a stage."""
    stages: PositiveInt | None = None
    """The number of pipeline stages. A node can have several."""
    splits: dict[str, dict[str, PositiveInt]] = {}
    """For each pattern of operator names, the number of parts of some dimensions. The last matching
    pattern applies."""


class Invocation(msgspec.Struct, frozen=True):
    """What a resume needs to know about the command and the job file that a job came from."""

    overrides: tuple[str, ...] = ()
    """The `key=value` arguments of `--set`."""
    kept_overrides: tuple[str, ...] = ()
    """The settings that the job has kept from its source, in the same form. They apply first."""
    file_hashes: dict[str, str] = {}
    """By key, the hash of the job file's own value, for keys that it has and a resume can keep."""
    starts_new_epoch: bool = False


class Job(msgspec.Struct, frozen=True, kw_only=True):
    """Everything that determines the result of training, and how the cluster should run it.

    The job trains steps `start_step + 1` to `last_step`. Step N takes `global_batch_size`
    positions of the sample order from `start_position + (N - start_step - 1) * global_batch_size`,
    and none from `stop_position` on. The phases of `mixture`, if any, replace `global_batch_size`.
    Without `mixture`, the order has one source, `data`.
    `origin_digest` identifies a starting state that another job of the cluster stores.
    `skip_steps` consume their samples and apply no update. Stored jobs keep their
    `gradient_version`. Version 1 has no negative gradient exponent and drops more of the gradient
    of padding. Before version 3, skipped steps advance the bias correction, and int8 neither checks
    its grid, nor separates padding, nor compensates attention. Ordinary float32 steps have the same
    bits in all versions.
    The warm-up follows `warmup_start_step`, which a resume with a new `warmup_steps` can set.
    """

    name: str
    seed: int
    last_step: int
    model: Model
    data: Dataset
    global_batch_size: int
    token_block: int
    feature_block: int
    arithmetic_version: int
    gradient_version: Literal[1, 2, 3] = 1
    precision: Precision = Precision.FLOAT32
    # The layers whose queries, keys and attention are float32 in every precision.
    float32_attention_layers: tuple[NonNegativeInt, ...] = ()
    # Whether the logits and their gradient products are float32 in every precision.
    has_float32_head: bool = False
    z_loss: LossWeight = 0.0
    document_attention: bool = False
    optimizer: Optimizer = Optimizer()
    warmup_start_step: NonNegativeInt = 0
    start_step: int = 0
    start_position: int = 0
    stop_position: int | None = None
    mixture: Mixture | None = None
    initial_state: InitialState | None = None
    origin_digest: str | None = None
    skip_steps: tuple[PositiveInt, ...] = ()
    validation: Dataset | None = None
    validate_every: int | None = None
    validation_samples: int | None = None
    checkpoint: Checkpoint = Checkpoint()
    # The kept steps of an earlier `keep_every`. The controller counts them at each change of it.
    irregular_kept_count: NonNegativeInt = 0
    resources: Resources = Resources()
    plan: PlanConstraints = msgspec.field(default_factory=PlanConstraints)
    invocation: Invocation = Invocation()

    @property
    def start_gradient_exponent(self) -> int:
        """The gradient exponent of the first step, unless it continues from another job's store."""
        return self.initial_state.gradient_exponent if self.initial_state else 0

    @property
    def start_optimizer_scalars(self) -> OptimizerScalars:
        """The scalars of the first step, unless it continues from another job's store."""
        return self.initial_state.optimizer_scalars if self.initial_state else OptimizerScalars()

    @property
    def last_warmup_step(self) -> int:
        """The step at which the learning rate reaches its peak."""
        return self.warmup_start_step + self.optimizer.warmup_steps

    @property
    def max_sample_tokens(self) -> int:
        """The inputs of the longest training or validation sample."""
        return max(self.data.max_sample_tokens, (self.validation or self.data).max_sample_tokens)

    def keep_arithmetic(self, stored: "Job") -> "Job":
        """Return this job with the arithmetic that a release chose for the same, `stored` one."""
        return msgspec.structs.replace(
            self,
            gradient_version=stored.gradient_version,
            float32_attention_layers=stored.float32_attention_layers,
            has_float32_head=stored.has_float32_head,
        )

    def get_positions(self, step: int) -> range:
        """Return the positions in the sample order that `step` trains on."""
        if self.mixture is not None and self.mixture.phases:
            offset = self.start_position - self.mixture.count_positions(self.start_step + 1)
            start = offset + self.mixture.count_positions(step)
            stop = offset + self.mixture.count_positions(step + 1)
        else:
            start = self.start_position + (step - self.start_step - 1) * self.global_batch_size
            stop = start + self.global_batch_size
        return range(start, stop if self.stop_position is None else min(stop, self.stop_position))

    def count_validation_samples(self, part: DatasetPart) -> int:
        """Return how many samples of `part`, a part of `validation`, are validated."""
        return min(part.sample_count, self.validation_samples or part.sample_count)

    def separates_documents(self, part: DatasetPart) -> bool:
        """Return whether the ends of the documents of `part` affect the result."""
        return self.document_attention or part.packing == "document"

    def list_modes(self) -> list[Mode]:
        """Return the modes in which the job runs its graph."""
        return list(Mode) if self.validation else [Mode.TRAINING]

    def is_validation_step(self, step: int) -> bool:
        """Return whether the validation loss is computed after the update of `step`."""
        periodic = self.validate_every is not None and step % self.validate_every == 0
        return self.validation is not None and (periodic or step == self.last_step)
