"""The bodies of the HTTP API's requests and responses."""

from typing import Annotated, Literal

import msgspec

from soapstone.protocol.checkpoint import Address, CheckpointMetadata, HistoryRow, StateLocation
from soapstone.protocol.credentials import ReadCredential
from soapstone.protocol.identity import OPERATOR
from soapstone.protocol.messages import TaskSpan, WaitSpan
from soapstone.protocol.record import (
    FINAL_STATES,
    InheritedSuspicion,
    JobState,
    LossSpike,
    Origin,
    Recomputation,
)
from soapstone.protocol.registry import Count, Limits, Quarantine, TokenHash
from soapstone.protocol.speed import Speed
from soapstone.protocol.usage import Usage
from soapstone.protocol.versions import Versions
from soapstone.spec.cluster import Cluster, Node
from soapstone.spec.job import Ancestor, BlockChecksums, InitialState, Job
from soapstone.spec.plan import Plan, StrategyName
from soapstone.spec.units import format_seconds
from soapstone.spec.waits import WaitReason

WAIT_HEADER = "Soapstone-Wait"
API_PREFIX = "/api/v1"
MAX_REQUEST_BYTES = 64 * 2**20
"""The limit on a request that carries a job. Other requests have `MAX_SMALL_REQUEST_BYTES`."""
MAX_SMALL_REQUEST_BYTES = 256 * 2**10
MAX_HISTORY_ROWS = 1000
MAX_ENDED_JOBS = 1000
"""The default and the largest number of ended jobs in one listing."""
JobOrder = Literal["submission", "end"]


MAX_SEARCH_SECONDS = 300
"""A planner that has not answered after 900 s is killed."""


class Planning(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """How a job is planned. A given `plan` is used for as long as enough nodes are available.

    Without `search_seconds`, the length of a search depends on those of the step and the job.
    """

    strategy: StrategyName = "search"
    search_seed: int = 0
    plan: Plan | None = None
    search_seconds: Annotated[float, msgspec.Meta(ge=0, le=MAX_SEARCH_SECONDS)] | None = None

    @property
    def is_searching(self) -> bool:
        """Whether the planner is free to choose any strategy."""
        return self.strategy == "search" and self.plan is None

    def count_required_nodes(self, min_nodes: int | None) -> int:
        """Return the nodes that these options and the job's `min_nodes` ask for."""
        strategy_count = 1 if self.strategy == "search" else 2
        return max(min_nodes or 1, len(self.plan.nodes) if self.plan else strategy_count)


class Specification(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What a user asked for."""

    job: Job
    planning: Planning = Planning()


class Submission(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A new job. Submissions with the same `idempotency_key` create one job."""

    specification: Specification
    idempotency_key: str
    origin: Origin | None = None


class KnownHashes(msgspec.Struct, frozen=True):
    """What an earlier submission has stated about a file with the same location and status."""

    content_hash: str
    blocks: BlockChecksums


class StepProfile(msgspec.Struct, frozen=True, kw_only=True):
    """Where the time of one step went. Seconds are means over the workers' cores."""

    step: int
    step_seconds: float  # From the previous step's barrier to its own.
    predicted_seconds: float  # Simulated again at the speeds of earlier steps.
    peak_fraction: float  # The model's FLOP/s over the product rate that the nodes joined with.
    slowdown: str | None  # Why the step took clearly longer than planned, if it did.
    task_seconds: float  # Compute in forward and backward tasks.
    max_task_seconds: float  # The same for the busiest worker.
    wait_seconds: dict[WaitReason, float]
    sent_bytes: dict[str, int]  # From all workers to other nodes, by message type.

    def describe(self) -> str:
        """Return one line with the share of the peak, and the `slowdown`."""
        text = (
            f"step {self.step} took {format_seconds(self.step_seconds)} at "
            f"{self.peak_fraction:.0%} of the cores' peak, predicted "
            f"{format_seconds(self.predicted_seconds)}"
        )
        return f"{text}: {self.slowdown}" if self.slowdown else text


class JobStatus(msgspec.Struct, frozen=True, kw_only=True):
    """A job as of a linearizable read. `step` is committed and never decreases.

    `reason` explains the state; a running job has one only while its next step keeps failing.
    `is_input_error` is true if the job failed on bad input. `latest` is the history row of `step`.
    `step_fraction` is the computed part of the next step. `plan_id` changes with the plan.
    `peak_memory_bytes` is measured, on the largest node. `copy_count` is the least number of hosts
    that are known to hold a chunk of `step`, or None while that is unknown. `pending_backup_step`
    waits to be written to the job's `backup_url`, and `backup_error` says why the last attempt
    failed. `moved_bytes` of stored state have gone from node to node for restarts and new copies,
    since the controller became active.

    `missing_backup_count` steps were due and have no backup; `missing_backup_steps` has the newest
    1,000 of them. `kept_copy_counts` has each kept or pinned step with fewer than two copies.
    Unless `are_copies_counted`, a step that it omits may have any number of copies.
    `is_held` is true while a user has paused the job. A running job needs `remaining_seconds`
    more, within its time limit. That and `tokens_per_second` are averages over recent steps.
    An ended job's rate is that of all its steps. `profile` is of a running job's last step.

    `recomputation` is the current or last `rebuild` or `verify`, and `wrong_step` the first step
    that one has proved wrong. `quarantines` are those of the nodes that have computed for the job.
    A job that has stopped keeps its `state` in a `verify`; `recomputation_state` is its workers'.
    The steps in the inclusive range `suspect_steps` may be wrong, and no `verify` has confirmed
    them. While `is_awaiting_verification`, one is running or about to start. They include
    the `inherited_suspicion`, which is about a job that this one descends from.
    The job `successor_job_id` continues this one, which `recover --accept-loss` has sealed.

    `validation_loss` and `loss_spike` are the latest ones. `overrides` are the `--set` arguments,
    without long ones and URLs. The users `shared_with` may export the job and resume from it.
    `ended_at` is in Unix seconds, and None unless the job has ended under this or a later release.
    `backup_url` is that of an unfinished job. `initial_weight_directories` have the local files
    that the job starts from; they are None for a job that release 4 or an earlier one archived.
    """

    job_id: str
    name: str
    state: JobState
    reason: str | None
    is_input_error: bool
    submitted_at: float
    generation: int
    start_step: int
    step: int
    last_step: int
    step_fraction: float
    latest: HistoryRow | None
    loss: float | None
    tokens_per_second: float | None
    plan_id: str | None
    nodes: tuple[str, ...]
    recovery_count: int
    peak_memory_bytes: int
    copy_count: int | None
    pending_backup_step: int | None = None
    backup_error: str | None = None
    is_held: bool = False
    missing_backup_count: int = 0
    missing_backup_steps: tuple[int, ...] = ()
    kept_copy_counts: dict[int, int] = {}
    moved_bytes: int = 0
    user: str = OPERATOR
    priority: int = 0
    recomputation: Recomputation | None = None
    recomputation_state: JobState | None = None
    wrong_step: int | None = None
    quarantines: dict[str, Quarantine] = {}
    suspect_steps: tuple[int, int] | None = None
    is_awaiting_verification: bool = False
    inherited_suspicion: InheritedSuspicion | None = None
    successor_job_id: str | None = None
    remaining_seconds: float | None = None
    profile: StepProfile | None = None
    validation_loss: float | None = None
    loss_spike: LossSpike | None = None
    overrides: tuple[str, ...] = ()
    shared_with: tuple[str, ...] = ()
    ended_at: float | None = None
    backup_url: str | None = None
    initial_weight_directories: tuple[str, ...] | None = None
    are_copies_counted: bool = True

    @property
    def is_final(self) -> bool:
        """Whether the job has finished, failed or been cancelled."""
        return self.state in FINAL_STATES

    @property
    def is_underreplicated(self) -> bool:
        """Whether a stored step is known to have fewer than two copies."""
        return self.copy_count in (0, 1) or bool(self.kept_copy_counts)


class JobSummary(msgspec.Struct, frozen=True, kw_only=True):
    """Totals over all jobs. `jobs_at_risk` has up to 100 that lack copies or whose backup fails.

    `lost_count` jobs have a stored step without a reachable copy, and `recent_failure_count` have
    failed in the last 24 hours. Unless `is_counted`, the controller is still reading the archive.
    The copies of `uncounted_count` other jobs are not counted yet.
    """

    job_counts: dict[JobState, int]
    underreplicated_count: int
    jobs_at_risk: list[JobStatus]
    is_counted: bool
    lost_count: int = 0
    recent_failure_count: int = 0
    uncounted_count: int = 0


class QueueEntry(JobStatus, frozen=True, kw_only=True):
    """A job that has not ended. `estimated_start_at` is in Unix seconds, if it is known."""

    estimated_start_at: float | None


def build_queue_entry(status: JobStatus, estimated_start_at: float | None) -> QueueEntry:
    """Return `status` with an estimate, which only a queued job has."""
    start_at = estimated_start_at if status.state == "queued" else None
    return QueueEntry(**msgspec.structs.asdict(status), estimated_start_at=start_at)


class UserUsage(msgspec.Struct, frozen=True, kw_only=True):
    """A user holds `node_count` nodes, and is due `fair_share_nodes` of the unreserved ones."""

    user: str
    limits: Limits
    active_job_count: int
    node_count: int
    fair_share_nodes: float
    node_seconds: Usage
    stored_bytes: int


class LimitsChange(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """New values for some fields of an account's `Limits`. The others keep theirs."""

    is_operator: bool | msgspec.UnsetType = msgspec.UNSET
    node_quota: Count | msgspec.UnsetType | None = msgspec.UNSET
    storage_quota_bytes: Count | msgspec.UnsetType | None = msgspec.UNSET

    def update_limits(self, limits: Limits) -> Limits:
        """Return `limits` with the fields that are set here."""
        return msgspec.structs.replace(limits, **msgspec.to_builtins(self))


class TokenChange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The SHA-256 of an account's new token, in hexadecimal."""

    token_hash: TokenHash


class DrainChange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Takes the nodes `names` out of service, or returns them to it."""

    names: tuple[str, ...]
    is_draining: bool


class NodeRemoval(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Forgets the drained and disconnected nodes `names`."""

    names: tuple[str, ...]


class ShareChange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Lets `users` export a job and resume from it, or ends that."""

    users: tuple[str, ...]
    is_shared: bool = True


class BackupDescription(msgspec.Struct, frozen=True):
    """A backup of `job` after `step`, which a node wrote for `user`, if that is known."""

    job: Job
    step: int
    state: InitialState
    user: str | None
    account_id: int | None = None


class DrainBlocker(msgspec.Struct, frozen=True):
    """Why a drained node is still needed. If `is_permanent`, waiting does not change that."""

    reason: str
    is_permanent: bool = False


class NodeStatus(msgspec.Struct, frozen=True, kw_only=True):
    """A node that has joined. `problem` says why a connected node gets no work.

    `relative_compute_time` is its compute time in recent steps over the median of its job's nodes.
    `speed` is measured in steps, relative to the figures in `node`.
    `set_aside_paths` hold files of other histories, which only an operator deletes.
    `link_problem` names the failed links of the cluster, if this node is at an end of one.
    """

    node: Node
    is_connected: bool
    is_draining: bool
    problem: str | None = None
    job_id: str | None = None
    memory_bytes: int = 0
    free_disk_bytes: int = 0
    total_disk_bytes: int = 0
    set_aside_paths: tuple[str, ...] = ()
    store_address: Address | None = None
    relative_compute_time: float | None = None
    speed: Speed | None = None
    quarantine: Quarantine | None = None
    link_problem: str | None = None


class MeasuredStep(msgspec.Struct, frozen=True):
    """The `spans` of each of `plan.nodes` in `step`, and the `cluster` that `plan` assumed.

    `calibrated` is that cluster at the speeds that were measured up to `step`. `wait_spans` are
    each node's longest waits.
    """

    step: int
    plan: Plan
    cluster: Cluster
    spans: list[tuple[TaskSpan, ...]]
    calibrated: Cluster | None = None
    wait_spans: list[tuple[WaitSpan, ...]] = []


class CheckpointStatus(msgspec.Struct, frozen=True):
    """A step that can be exported, and the names of the pins that keep it."""

    row: HistoryRow
    pins: tuple[str, ...]


class VerifyRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Recompute the steps from `from_step` (None: the earliest possible) to `to_step`."""

    from_step: int | None = None
    to_step: int | None = None


class RebuildRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Unless it `resumes_job`, a job that is not training returns to its state afterwards."""

    resumes_job: bool = True


class PinRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Pin `step` (None: the latest) for `lifetime_seconds` (None: until it is unpinned)."""

    step: int | None = None
    lifetime_seconds: float | None = None


class BackupRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Back up `step` (None: the latest), whether it is due or not.

    If it `is_urgent`, it is written before the other pending backups.
    """

    step: int | None = None
    is_urgent: bool = False


class BackupList(msgspec.Struct, frozen=True):
    """A job's committed `step`, and the step of each pin that does not expire, by name.

    `written_steps` have a backup at the present or an earlier `backup_url`, unless it has been
    deleted. They are the pinned ones and the newest 1,000 of each location, from version 5 on.
    """

    step: int
    pins: dict[str, int]
    written_steps: tuple[int, ...]


class PinnedState(msgspec.Struct, frozen=True):
    """A pinned checkpoint, its connected holders, and a credential for reading from them.

    `ancestors` end with this step. `warning` says why its weights are or may be wrong.
    """

    checkpoint: CheckpointMetadata
    location: StateLocation
    credential: ReadCredential
    ancestors: tuple[Ancestor, ...] = ()
    warning: str | None = None


class AncestorVerdict(msgspec.Struct, frozen=True):
    """Why a state with the ancestors of the request is wrong, or else may be, if either applies."""

    error: str | None = None
    warning: str | None = None


class ControllerStatus(msgspec.Struct, frozen=True):
    """One controller. Nodes join the active one at `channel_port` of the same host.

    It has found `corrupt_member_count` members of etcd to be corrupt. A standby can take over only
    if it `reaches_metadata`. One that `is_waiting` for nodes says why in `MetadataHealth`.
    """

    name: str
    is_active: bool
    channel_port: int
    versions: Versions
    corrupt_member_count: int = 0
    reaches_metadata: bool = True
    is_waiting: bool = False


class WitnessStatus(msgspec.Struct, frozen=True, kw_only=True):
    """A node that keeps a replica of the metadata."""

    name: str
    host: str
    rack: str | None = None
    is_connected: bool = False  # With the disk that has the replica.
    is_current: bool = False  # It receives each transaction.
    is_retired: bool = False  # It has a new disk, or was drained while absent.
    error: str | None = None  # Why it cannot write.


class LogStatus(msgspec.Struct, frozen=True, kw_only=True):
    """The replication of the metadata."""

    witnesses: tuple[WitnessStatus, ...] = ()
    problem: str | None = None  # Why requests get status 503.
    needed_nodes: tuple[str, ...] = ()  # The witnesses whose return would help.
    is_restoring: bool = False  # The metadata store was rolled back, lost or corrupted.
    source_node: str | None = None  # Its replica is the latest so far, and is to replace it.
    diverged_nodes: tuple[str, ...] = ()  # Their replicas have changes that a restore has lost.
    timeline: int = 0  # It is 0 until the first `recover --accept-loss`.

    @property
    def lacks_witness(self) -> bool:
        """Whether the metadata waits for its first node."""
        return self.problem is not None and not (self.witnesses or self.is_restoring)


class Recovery(msgspec.Struct, frozen=True, kw_only=True):
    """What `recover --accept-loss` would do, or has done."""

    problem: str | None = None  # Why it is needed, or None if it is not.
    source_node: str | None = None  # The node with the latest replica, unless the store has it.
    job_ids: tuple[str, ...] = ()  # The unfinished jobs, which would continue as new ones.
    successors: dict[str, str] = {}  # Their new ids.


class MetadataHealth(msgspec.Struct, frozen=True, kw_only=True):
    """What the controller that has the term knows about faults of the metadata.

    `corrupt_members` has the evidence against each etcd member that is not used, by endpoint. The
    values of `repaired_keys` were corrected, and those of `lost_keys` could not be. Nodes store
    jobs `unknown_job_ids`, which have no record. `has_alarm` is true if etcd's own last corruption
    check failed. `slow_members` has the seconds of an fsync of each slow member, by endpoint.

    The last complete comparison of etcd's members began `comparison_age_seconds` ago. That is None
    before the first one has ended, and 0 without a second member. `controller_errors` has the
    last exception of each node, job or task that the controller could not handle in its term.
    """

    corrupt_members: dict[str, str] = {}
    comparison_age_seconds: float | None = 0.0
    has_alarm: bool = False
    slow_members: dict[str, float] = {}
    repaired_keys: tuple[str, ...] = ()
    lost_keys: tuple[str, ...] = ()
    unknown_job_ids: tuple[str, ...] = ()
    log: LogStatus = LogStatus()
    controller_errors: dict[str, str] = {}


class ErrorResponse(msgspec.Struct, frozen=True, omit_defaults=True):
    """The body of every response with a status of 400 or more.

    While etcd is slow, an attempt with `WAIT_HEADER` may take `wait_seconds` longer.
    """

    error: str
    wait_seconds: float = 0.0
