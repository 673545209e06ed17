"""The job record: the one value per job that the controller changes by compare-and-swap."""

from typing import Literal

import msgspec

from soapstone.protocol.checkpoint import CheckpointMetadata
from soapstone.protocol.events import Event
from soapstone.protocol.identity import OPERATOR, format_owner
from soapstone.spec.job import Ancestor

JobState = Literal["queued", "starting", "running", "paused", "finished", "failed", "cancelled"]
FINAL_STATES: tuple[JobState, ...] = ("finished", "failed", "cancelled")
PROGRESS_PIN = "recomputation-progress"


class StoredCheckpoint(msgspec.Struct, frozen=True):
    """A checkpoint, and the id of the blob with its `Placement`."""

    checkpoint: CheckpointMetadata
    placement_id: str

    @property
    def step(self) -> int:
        """The step whose state the checkpoint holds."""
        return self.checkpoint.key.step


class Pin(msgspec.Struct, frozen=True, omit_defaults=True):
    """Keeps a checkpoint stored until it is removed, or unrenewed for `lifetime_seconds`.

    A pin of a user with whom the job is shared names that `reader`. Jobs that start from the same
    checkpoint share a pin, which then has `other_names`.
    """

    name: str
    stored: StoredCheckpoint
    lifetime_seconds: float | None = None
    reader: str | None = None
    other_names: tuple[str, ...] = ()


class Origin(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A kept step of another job, from whose full state a new job starts.

    `starts_new_epoch` only tells submissions with one idempotency key apart.
    """

    job_id: str
    step: int
    starts_new_epoch: bool = False


class Sizing(msgspec.Struct, frozen=True, tag=True):
    """The planner's estimates at submission."""

    # The least node count on which the job fits.
    min_nodes: int
    # The node count at which scaling flattens, or None if that is beyond the cluster.
    max_nodes: int | None
    # The size of one copy of one step.
    state_bytes: int
    # The time of a step on `max_nodes`, multiplied by the node count.
    step_node_seconds: float
    # The most that a redo log adds to `state_bytes`.
    log_bytes: int = 0
    # The node count up to which scaling is nearly linear.
    efficient_nodes: int | None = None
    # The memory of a process that writes a backup to a path.
    writer_bytes: int = 0
    # Whether `min_nodes` may be up to twice too high, until a further sizing replaces this one.
    is_provisional: bool = False


StepRanges = tuple[tuple[int, int, int], ...]


class MissingBackups(msgspec.Struct, frozen=True):
    """The steps that were due for a backup and have none."""

    # The number of all such steps.
    count: int = 0
    # The steps, or the newest ones, each as the start, stop and stride of a `range`.
    ranges: StepRanges = ()


class WrittenBackups(msgspec.Struct, frozen=True, array_like=True):
    """The steps, as in `MissingBackups`, whose backups were written under `ROOT/JOB_ID`."""

    root: str
    ranges: StepRanges = ()


class InactiveState(msgspec.Struct, frozen=True):
    """The fields of the record of a job that has ended, or that a user has paused."""

    state: JobState
    reason: str | None
    is_held: bool
    is_input_error: bool


class Recomputation(msgspec.Struct, frozen=True, kw_only=True):
    """A `rebuild` or a `verify` of committed steps."""

    # The command that it serves.
    purpose: Literal["rebuild", "verify"]
    # Rises with each recomputation of the job.
    number: int
    # The first step to compute again.
    first_step: int
    # The last step to compute again.
    last_step: int
    # The step that it has reached.
    step: int
    # The last step whose digest equalled the history's.
    matched_step: int
    # False once it has ended.
    is_active: bool = True
    # Why it has failed, if it has.
    error: str | None = None
    # True if a node has recomputed steps that it had computed before.
    has_shared_nodes: bool = False
    # The state to which the job returns afterwards. Without one, the job trains on.
    previous: InactiveState | None = None
    # The blob with the plan to which the job returns afterwards.
    previous_plan_id: str | None = None
    # True if a quarantine has started it.
    is_automatic: bool = False
    # The blob with the step and the `InitialState` of the backup that it starts from.
    backup_id: str | None = None
    # The latest step whose backup it may start from.
    max_backup_step: int = 0
    # Why it does not start from a later backup, if one exists or may exist.
    backup_error: str | None = None


class InheritedSuspicion(msgspec.Struct, frozen=True):
    """The inclusive range of `steps` of the ancestor `job_id` that may be wrong.

    If that step `is_lost`, the metadata has no record of it, and so no verdict.
    """

    job_id: str
    steps: tuple[int, int]
    is_awaiting_verification: bool
    is_lost: bool = False


class DeletedSteps(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The steps of a deleted job, the Unix time of the last, and their `nodes` (None: any)."""

    first_step: int
    last_step: int
    committed_at: float
    nodes: tuple[str, ...] | None


class LossTrend(msgspec.Struct, frozen=True, array_like=True):
    """The recent `mean` loss and its mean absolute `deviation`, over `step_count` steps."""

    step_count: int = 0
    mean: float = 0.0
    deviation: float = 0.0


class LossSpike(msgspec.Struct, frozen=True, kw_only=True):
    """A job's spike `number`, from 1. The pin `before-spike-FIRST_STEP` keeps `kept_step`."""

    number: int
    first_step: int
    last_step: int
    peak_loss: float
    previous_loss: float
    kept_step: int | None

    @property
    def rollback_step(self) -> int | None:
        """The `kept_step`, unless its weights gave the spike's first loss."""
        return None if self.kept_step == self.first_step - 1 else self.kept_step

    def describe(self) -> str:
        """Return the spike, and how to roll it back."""
        text = (
            f"loss spike {self.number} at step {self.first_step}, from {self.previous_loss:.3g} "
            f"to {self.peak_loss:.3g}"
        )
        if self.kept_step is None:
            return text
        if self.rollback_step is None:
            return (
                f"{text}; step {self.kept_step} is kept, but its weights gave that loss. Unless "
                "the batch was the cause, roll back by starting the job again"
            )
        return f"{text}; `--resume-from` with `--step {self.kept_step}` rolls it back"


def get_origin_step(start_step: int) -> int:
    """Return the `wrong_step` of a job whose initial weights are wrong. No job has a step 0."""
    return max(start_step, 1)


class JobRecord(msgspec.Struct, frozen=True, kw_only=True):
    """The durable state of a job.

    The record of a deleted job stays as a tombstone, so that a node that returns later deletes its
    chunks too. All times are Unix seconds. A blob is immutable, and its id is its hash.
    """

    # Derived from the owner, the idempotency key and the timeline.
    job_id: str
    # The name that users see. An update can change it.
    name: str
    # The time of the submission, which orders the queue.
    submitted_at: float
    # The step of the initial state. The job trains the steps after it.
    start_step: int
    # The step with which the job finishes.
    last_step: int
    # The blob with the `Specification`.
    specification_id: str
    # The name of the account that submitted the job.
    user: str = OPERATOR
    # Tells that account from others that have had the name `user`.
    account_id: int | None = None
    # The accounts, as `owner` names them, that may export the job and resume from it.
    readers: tuple[str, ...] = ()
    # The planner's estimates, or None until the job has been sized.
    sizing: Sizing | None = None
    # Tells a repeated submission from another with the same idempotency key. None accepts any.
    submission_hash: str | None = None

    # The stored step of another job that this job starts from.
    origin: Origin | None = None
    # The digest that the state `origin` must have, if it is known.
    origin_digest: str | None = None
    # The steps of other jobs that the initial weights descend from, oldest first.
    ancestors: tuple[Ancestor, ...] = ()

    # Rises with every change, so no two writes have equal values.
    sequence: int = 0
    # Rises with every restart. Stores refuse the workers of lower generations.
    generation: int = 0
    # The name of the controller that has begun or adopted the generation.
    controller: str = ""
    # The state of the job's workers. Users see `visible_state`.
    state: JobState = "queued"
    # Why the job is in `state`.
    reason: str | None = None
    # True from a user's pause to the resume.
    is_held: bool = False
    # True if bad input has caused the job's failure.
    is_input_error: bool = False
    # True in a tombstone.
    is_deleted: bool = False
    # When the `visible_state` became final. None if it is not final, or the time is unknown.
    ended_at: float | None = None
    # The current or the last `rebuild` or `verify`.
    recomputation: Recomputation | None = None
    # The job that continues this sealed one.
    successor_job_id: str | None = None
    # True while that job has yet to be created.
    is_successor_due: bool = False
    # The ids of the latest commands, as in `RequestLog`.
    request_ids: tuple[str, ...] = ()
    # The number of commands so far, as in `RequestLog`.
    request_count: int = 0
    # The job's last events that the event log lacked at this write.
    events: tuple[Event, ...] = ()

    # The last committed step. The data cursor is a function of it (`Job.get_positions`).
    latest: StoredCheckpoint | None = None
    # The further steps that stay stored, and the pending backups.
    pins: tuple[Pin, ...] = ()
    # Stores keep all states up to this generation, because the record may lack pins on them.
    protected_generation: int = 0
    # The steps that were due for a backup and have none.
    missing_backups: MissingBackups = MissingBackups()
    # The backups at each `backup_url` that the job has had, oldest first. Version 4 lists none.
    written_backups: tuple[WrittenBackups, ...] = ()
    # The blob with the `StoredPlan` of the current or the last run.
    plan_id: str | None = None
    # How often a fault has interrupted the running job.
    recovery_count: int = 0
    # The time of the steps committed since the submission or the last resume.
    used_seconds: float = 0.0
    # The input tokens of all committed steps that were not skipped.
    trained_tokens: int = 0
    # The time of those steps.
    trained_seconds: float = 0.0
    # The most memory that the job has used on any node.
    peak_memory_bytes: int = 0
    # The loss of the last validation.
    validation_loss: float | None = None
    # The recent training loss, against which spikes are detected.
    loss_trend: LossTrend = LossTrend()
    # The latest spike of the training loss.
    loss_spike: LossSpike | None = None

    # The first step that a recomputation has proved wrong, or `get_origin_step` if an ancestor is.
    wrong_step: int | None = None
    # The inclusive range of the unverified steps of the quarantines `quarantine_ids`.
    suspect_steps: tuple[int, int] | None = None
    # True until the controller starts the verification of `suspect_steps`.
    is_verification_due: bool = False
    # The node name and start time of each quarantine that has made steps of the job suspect.
    quarantine_ids: tuple[tuple[str, float], ...] = ()
    # The same for the quarantines that were examined, and concern no step.
    unrelated_quarantines: tuple[tuple[str, float], ...] = ()
    # The oldest suspect steps of an ancestor.
    inherited_suspicion: InheritedSuspicion | None = None
    # The blob with the steps that each node has computed.
    participation_id: str | None = None
    # The last step that this blob covers.
    participation_step: int | None = None
    # What a tombstone keeps about its steps, for later quarantines.
    deleted_steps: DeletedSteps | None = None

    @property
    def owner(self) -> str:
        """The account that submitted the job. A later account named `user` is another owner."""
        return format_owner(self.user, self.account_id)

    @property
    def step(self) -> int:
        """The last committed step, or `start_step` before the first commit."""
        return self.start_step if self.latest is None else self.latest.step

    @property
    def visible_state(self) -> JobState:
        """The state that users see. A job that has stopped keeps its state in a recomputation."""
        previous = self.recomputation.previous if self.recomputation else None
        return previous.state if previous and self.state not in FINAL_STATES else self.state

    @property
    def end_order(self) -> float:
        """The Unix time by which ended jobs are ordered."""
        return self.ended_at or self.submitted_at

    @property
    def stop_reason(self) -> str | None:
        """The reason for which the job has stopped, also while `reason` is a recomputation's."""
        previous = self.recomputation.previous if self.recomputation else None
        return previous.reason if previous else self.reason

    @property
    def is_recomputing(self) -> bool:
        """Whether the job's workers compute committed steps again, instead of new ones."""
        return self.recomputation is not None and self.recomputation.is_active

    @property
    def has_wrong_origin(self) -> bool:
        """Whether the state that the job has started from has proved wrong."""
        return self.wrong_step == get_origin_step(self.start_step)

    @property
    def is_awaiting_verification(self) -> bool:
        """Whether the `suspect_steps` are being verified, or will be without a user's command."""
        may_compute = not (self.is_held or self.state in ("failed", "cancelled"))
        may_compute |= self.successor_job_id is not None and self.state != "failed"
        is_pending = self.is_recomputing or self.is_verification_due
        return self.suspect_steps is not None and may_compute and is_pending

    def list_checkpoints(self) -> list[StoredCheckpoint]:
        """Return the latest and the pinned checkpoints, each once, newest first."""
        stored = [pin.stored for pin in self.pins] + ([self.latest] if self.latest else [])
        by_key = {item.checkpoint.key: item for item in stored}
        return [by_key[key] for key in sorted(by_key, reverse=True)]

    def find_checkpoint(self, step: int, digest: str | None = None) -> StoredCheckpoint | None:
        """Return the newest checkpoint of `step` that has `digest`, or any digest if None."""
        of_step = (item for item in self.list_checkpoints() if item.step == step)
        return next((s for s in of_step if digest in (None, s.checkpoint.row.digest)), None)

    def list_lasting_pins(self) -> list[Pin]:
        """Return the pins that neither expire nor move with every recomputed step."""
        return [p for p in self.pins if p.lifetime_seconds is None and p.name != PROGRESS_PIN]

    def get_blob_ids(self) -> set[str]:
        """Return the ids of all blobs that the record refers to."""
        if self.is_deleted:
            return set()
        stored = filter(None, (self.latest, *(pin.stored for pin in self.pins)))
        blob_ids = {self.specification_id, *(item.placement_id for item in stored)}
        if self.recomputation is not None and self.recomputation.backup_id is not None:
            blob_ids.add(self.recomputation.backup_id)
        previous_plan_id = self.recomputation.previous_plan_id if self.recomputation else None
        return blob_ids.union(filter(None, (self.plan_id, previous_plan_id, self.participation_id)))
