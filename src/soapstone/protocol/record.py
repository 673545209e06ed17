"""The job record: the one value per job that the controller changes by compare-and-swap."""

from typing import Literal

import msgspec

from soapstone.protocol.checkpoint import Checkpoint
from soapstone.protocol.identity import OPERATOR, format_owner
from soapstone.protocol.lineage import INITIAL_LINEAGE, Lineage, contains_version, get_version
from soapstone.spec.job import Ancestor

JobState = Literal["queued", "starting", "running", "paused", "finished", "failed", "cancelled"]
FINAL_STATES: tuple[JobState, ...] = ("finished", "failed", "cancelled")
VersionKind = Literal["settings", "pins"]
PROGRESS_PIN = "recomputation-progress"


class StoredCheckpoint(msgspec.Struct, frozen=True):
    """A checkpoint, and the id of the blob with its `Placement`."""

    checkpoint: Checkpoint
    placement_id: str

    @property
    def step(self) -> int:
        """The step whose state the checkpoint holds."""
        return self.checkpoint.key.step


class Pin(msgspec.Struct, frozen=True):
    """Keeps a checkpoint stored until it is removed, or unrenewed for `lifetime_seconds`."""

    name: str
    stored: StoredCheckpoint
    lifetime_seconds: float | None = None


class Origin(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A kept step of another job, from whose full state a new job starts.

    `starts_new_epoch` only tells submissions with one idempotency key apart.
    """

    job_id: str
    step: int
    starts_new_epoch: bool = False


class Sizing(msgspec.Struct, frozen=True, tag=True):
    """The planner's estimates at submission.

    The job fits on `min_nodes`, and its scaling flattens at `max_nodes` (None: not within the
    cluster), where a step takes `step_node_seconds`. `state_bytes` is one copy of one step, to
    which a redo log adds at most `log_bytes`.
    """

    min_nodes: int
    max_nodes: int | None
    state_bytes: int
    step_node_seconds: float
    log_bytes: int = 0


StepRanges = tuple[tuple[int, int, int], ...]


class MissingBackups(msgspec.Struct, frozen=True):
    """`count` steps that were due and have no backup. `ranges` lists them, or the newest ones.

    Each is the start, stop and stride of a `range`.
    """

    count: int = 0
    ranges: StepRanges = ()


class InactiveState(msgspec.Struct, frozen=True):
    """The fields of the record of a job that has ended, or that a user has paused."""

    state: JobState
    reason: str | None
    is_held: bool
    is_input_error: bool


class Recomputation(msgspec.Struct, frozen=True, kw_only=True):
    """A `rebuild` or a `verify` of the committed steps from `first_step` to `last_step`.

    It has reached `step`, and `matched_step` is the last one whose digest equalled the history's.
    It has failed if there is an `error`. `number` rises with each recomputation of the job. If
    `has_shared_nodes`, a node has recomputed steps that it had computed before. Afterwards the job
    returns to its previous plan, and to the state `previous`; without one it trains on. If it
    `is_automatic`, a quarantine has started it.
    """

    purpose: Literal["rebuild", "verify"]
    number: int
    first_step: int
    last_step: int
    step: int
    matched_step: int
    is_active: bool = True
    error: str | None = None
    has_shared_nodes: bool = False
    previous: InactiveState | None = None
    previous_plan_id: str | None = None
    is_automatic: bool = False
    # The blob with the step and the `InitialState` of the backup that a rebuild starts from.
    backup_id: str | None = None


class InheritedSuspicion(msgspec.Struct, frozen=True):
    """The inclusive range of `steps` of the ancestor `job_id` that may be wrong."""

    job_id: str
    steps: tuple[int, int]
    is_awaiting_verification: bool


class DeletedSteps(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The steps of a deleted job, the Unix time of the last, and their `nodes` (None: any)."""

    first_step: int
    last_step: int
    committed_at: float
    nodes: tuple[str, ...] | None


def get_origin_step(start_step: int) -> int:
    """Return the `wrong_step` of a job whose initial weights are wrong. No job has a step 0."""
    return max(start_step, 1)


class JobRecord(msgspec.Struct, frozen=True, kw_only=True):
    """The durable state of a job. Fields that end in `_id` name immutable blobs.

    `sequence` rises with every write, so no two writes have equal values. `latest` is the last
    committed step; the data cursor is a function of it (`Job.get_positions`). `is_held` is true
    from a user's pause to the resume. `is_input_error` marks a failure caused by bad input.
    `is_rebuilding` is how version 1 marked a rebuild; a takeover makes it a `recomputation`. The
    record of a deleted job stays, so that a node that returns later deletes its chunks too.
    `used_seconds` is the time of the steps committed since the submission or the last resume.
    `recomputation` is the current or last one, and `wrong_step` the first committed step that one
    has proved wrong. `participation_id` lists the steps that each node has computed.
    `submission_hash` tells a repeated submission from another with the same idempotency key.
    `lineage` gains a version whenever the job's `Manifest` changes. A rollback may have lost pins
    of the inclusive range `protected_steps`, so stores keep whatever they have of it.

    `settings_version` is the version at which `get_settings` last changed. `due_version` says what
    has changed before the stores had answered, and has no version yet. The history rows of the
    inclusive range `missing_rows` have yet to be read from the stores. Those that the metadata
    lacks in the range `abandoned_rows` are on no store, or only on drained nodes.

    The inclusive range `suspect_steps` covers the unverified steps of the quarantines in
    `quarantine_ids`, which are node names and start times. While `is_verification_due`, the
    controller has yet to start their verification. `unrelated_quarantines` concern no step.
    The blob `participation_id` is complete up to `participation_step`. The job starts from a state
    with `ancestors`; if one of those is wrong, `wrong_step` is `get_origin_step`. A tombstone has
    `deleted_steps` for later quarantines, unless it is of version 2 or a restore has recreated it.

    `request_count` and `request_ids` are the job's `RequestLog`. `retained_at` is the Unix time of
    the last command that needs the job to exist. No earlier deletion is repeated after a restore.
    While it `has_unchecked_pins`, adopted pins have yet to be compared with the history.
    `updated_at` is the Unix time of the last `update`. `unpinned_names` has the Unix time and the
    pin name of the last `unpin` commands, oldest first. `state_requested_at` is the Unix time of
    the last pause, resumption, cancellation or failure of the job. For a job of the first release,
    `unrecorded_backups` is the `range` of the steps that were due for a backup before its first
    update under version 3. It is empty once a node has looked for them.
    `deferred_pins` are those of a lost history's steps beyond `step`,
    which a store may yet show to follow from it. The ranges `deferred_missing_backups` are those of
    its steps that lack a backup, or None if no such history is known.
    `origin_digest` is the digest that `origin` had at the submission; versions 1 and 2 lack it.
    """

    job_id: str
    name: str
    submitted_at: float
    start_step: int
    last_step: int
    specification_id: str
    user: str = OPERATOR
    sizing: Sizing | None = None
    origin: Origin | None = None
    sequence: int = 0
    generation: int = 0
    controller: str = ""
    state: JobState = "queued"
    reason: str | None = None
    is_held: bool = False
    is_input_error: bool = False
    is_rebuilding: bool = False
    recomputation: Recomputation | None = None
    wrong_step: int | None = None
    participation_id: str | None = None
    is_deleted: bool = False
    latest: StoredCheckpoint | None = None
    pins: tuple[Pin, ...] = ()
    plan_id: str | None = None
    recovery_count: int = 0
    used_seconds: float = 0.0
    # The sums over all committed steps that were not skipped.
    trained_tokens: int = 0
    trained_seconds: float = 0.0
    peak_memory_bytes: int = 0
    missing_backups: MissingBackups = MissingBackups()
    account_id: int | None = None
    submission_hash: str | None = None
    lineage: Lineage = INITIAL_LINEAGE
    settings_version: int | None = None
    due_version: VersionKind | None = None
    protected_steps: tuple[int, int] | None = None
    missing_rows: tuple[int, int] | None = None
    suspect_steps: tuple[int, int] | None = None
    quarantine_ids: tuple[tuple[str, float], ...] = ()
    is_verification_due: bool = False
    unrelated_quarantines: tuple[tuple[str, float], ...] = ()
    participation_step: int | None = None
    ancestors: tuple[Ancestor, ...] = ()
    inherited_suspicion: InheritedSuspicion | None = None
    deleted_steps: DeletedSteps | None = None
    request_ids: tuple[str, ...] = ()
    request_count: int = 0
    retained_at: float = 0.0
    has_unchecked_pins: bool = False
    updated_at: float = 0.0
    unpinned_names: tuple[tuple[float, str], ...] = ()
    state_requested_at: float = 0.0
    unrecorded_backups: tuple[int, int, int] | None = None
    deferred_pins: tuple[Pin, ...] = ()
    abandoned_rows: tuple[int, int] | None = None
    origin_digest: str | None = None
    deferred_missing_backups: StepRanges | None = None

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
    def stop_reason(self) -> str | None:
        """The reason for which the job has stopped, also while `reason` is a recomputation's."""
        previous = self.recomputation.previous if self.recomputation else None
        return previous.reason if previous else self.reason

    @property
    def is_recomputing(self) -> bool:
        """Whether the job's workers compute committed steps again, instead of new ones."""
        return self.recomputation is not None and self.recomputation.is_active

    @property
    def recomputed_count(self) -> int:
        """The number of the job's recomputations that have ended."""
        return self.recomputation.number - self.is_recomputing if self.recomputation else 0

    @property
    def has_wrong_origin(self) -> bool:
        """Whether the state that the job has started from has proved wrong."""
        return self.wrong_step == get_origin_step(self.start_step)

    @property
    def is_awaiting_verification(self) -> bool:
        """Whether the `suspect_steps` are being verified, or will be without a user's command."""
        may_compute = not (self.is_held or self.state in ("failed", "cancelled"))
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

    def is_ancestor_of(self, lineage: Lineage) -> bool:
        """Return whether the record with `lineage` is known to have had this record's changes.

        Metadata version 1 changed pins and states without adding a version, so those prove nothing.
        """
        has_changed = bool(self.list_lasting_pins()) or self.is_held or self.state in FINAL_STATES
        is_unversioned = self.lineage == INITIAL_LINEAGE and has_changed
        return not is_unversioned and contains_version(lineage, get_version(self.lineage))

    def get_settings_version(self) -> int:
        """Return `settings_version`, or its upper bound if metadata version 2 wrote the record."""
        return get_version(self.lineage) if self.settings_version is None else self.settings_version

    def get_versioned_values(self) -> tuple[object, ...]:
        """Return the values of which a change adds a version to `lineage`."""
        is_finished = self.state == "finished"  # That follows from the step.
        pins = self.list_lasting_pins()
        return self.get_settings(), is_finished, self.protected_steps, pins, self.recomputed_count

    def get_settings(self) -> tuple[object, ...]:
        """Return the versioned values of which a merge of two records can keep only one."""
        return (
            self.specification_id,
            self.is_held,
            self.state if self.state in ("failed", "cancelled") else None,
            self.wrong_step,
            self.suspect_steps,
            self.recomputation and self.recomputation.previous,
        )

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


class Manifest(msgspec.Struct, frozen=True):
    """A store's copy of a job's record and specification blob, from which lost metadata recovers.

    It is written when the job's settings or lasting pins change, not at every commit.
    `specification` is None if the store has lost it.
    """

    record: JobRecord
    specification: bytes | None
