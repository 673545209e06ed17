"""The messages between the controller, node agents and workers.

Session. An agent finds the active controller with `find_channel_address`, opens an
authenticated channel and sends `Join`. After `Welcome` it sends a `Heartbeat` every
`heartbeat_seconds` and the controller answers each with `Ping`. Either side closes the channel
after `timeout_seconds` without a byte. When the channel closes, the agent cancels its copies
and joins again. A worker that is training continues, and the `Join` describes it. The agent then
repeats that worker's last `StepStored`; no other message is carried over to another session. A new
controller may adopt the worker, and sends `StepCommitted`. Otherwise it sends `StopWorker`.

An agent that has got SIGTERM sends heartbeats with `is_leaving`, and exits at `MayLeave`.

Recovery, which is also how a job starts::

    Fence        ->                       stores refuse older generations from here on
                 <- Inventory
    StartWorker  ->                       a fresh process, or one that `StopWorker` has kept
                 <- WorkerListening       as early as possible
    ConnectMesh  ->
                 <- WorkerLoaded          the partial digests must sum to the committed digest
    RunSteps     ->

Step N on a worker, for N up to `Job.last_step`::

    compute_gradients(N)                  overlaps the storing of N - 1
    wait for StepCommitted(N - 1)         not for the first step of the generation
    apply_update(N), then store N in the background; validation, if N is a validation step
                 <- StepStored(N)         after both holders' fsync, and after validation
                                          with all reports, the controller commits
    StepCommitted(N) ->                   to the worker
    Retain           ->                   to the store

Stores. A store keeps one fsynced generation per job. It refuses to write, acknowledge or delete
for any other generation than that one, and accepts reads from every generation. Messages name
states (`StateKey`), never files, so a store is free to choose how it represents a state.

An agent applies `Fence`, `Retain`, `DiscardChunks` and `DeleteJob` in order of arrival, and a slow
disk must not delay its heartbeats or the messages of its worker. It passes `ToWorker` messages to
its worker if job and generation match, and otherwise drops them. Every message is idempotent.
"""

import math
from typing import Literal

import msgspec

from soapstone.protocol.checkpoint import Address, CheckpointMetadata, StateKey, StateLocation
from soapstone.protocol.identity import OPERATOR
from soapstone.protocol.ranges import ChunkRanges
from soapstone.protocol.versions import Versions
from soapstone.spec.cluster import Node
from soapstone.spec.job import Ancestor
from soapstone.spec.metrics import StepMetrics
from soapstone.spec.plan import Task
from soapstone.spec.waits import WaitReason

CHANNEL_LABEL = "controller"
DEFAULT_GRACE_SECONDS = 600.0  # The longest wait of an agent for `MayLeave`.


class Message(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """The base of all messages, which are tagged with their class name."""


class JobMessage(Message, frozen=True, kw_only=True):
    """A message about one generation of one job. A job id matches `[a-z0-9-]+`."""

    job_id: str
    generation: int


class RunningWorker(msgspec.Struct, frozen=True, kw_only=True):
    """A worker that has got `RunSteps`, `load_seconds` after its `StartWorker`, and has not failed.

    `committed_step` is the last one that it may build on. It reads files only within `data_roots`.
    """

    job_id: str
    generation: int
    plan_hash: str
    node_index: int
    holders: tuple[str, ...]
    start_step: int
    committed_step: int
    load_seconds: float
    data_roots: tuple[str, ...]


class Join(Message, frozen=True, kw_only=True):
    """The first message of an agent. Every version must decode it, to refuse a node by name.

    `disk_id` is random and is created with the node's directory. `job_ids` are the jobs that its
    store has a generation for. A `draining` node gets no worker, and gets chunks only if
    there is no other second host.

    The directory belongs to the cluster `cluster_id` if it `has_cluster_file`; otherwise that id is
    a proposal. It `has_other_secret` if it last joined with another secret.
    A node whose host is not named by the operator sends its kernel's `boot_id`.
    `miscomputation` is the last report of that kind that a worker of the node has ever sent.
    `free_disk_bytes` holds until the first `Heartbeat`, and defaults to `node.disk_bytes`.
    """

    versions: Versions
    node: Node
    disk_id: str
    store_address: Address
    job_ids: tuple[str, ...] = ()
    draining: bool = False
    needs_link_measurement: bool = False
    cluster_id: str | None = None
    has_cluster_file: bool = False
    has_other_secret: bool = False
    boot_id: str | None = None
    is_container: bool = False
    miscomputation: "WorkerFailed | None" = None
    free_disk_bytes: int | None = None
    has_legacy_jobs: bool = False
    is_foreign: bool = False  # A `Refusal` has said so, and the node offers none of its files.
    worker: RunningWorker | None = None  # It has outlived the previous session.


class Welcome(Message, frozen=True, kw_only=True):
    """Accepts a `Join`. The node opens no job's file outside `data_roots`, unless that is empty."""

    heartbeat_seconds: float
    timeout_seconds: float
    data_roots: tuple[str, ...] = ()
    cluster_id: str | None = None
    log_id: str = ""


class Refusal(Message, frozen=True, kw_only=True):
    """Rejects a `Join`. The agent exits with `reason` if `is_permanent`, and otherwise retries.

    If its directory `is_foreign`, it joins again without its store, whose error is `reason`.
    """

    reason: str
    is_permanent: bool
    is_foreign: bool = False


class WorkerProgress(msgspec.Struct, frozen=True, kw_only=True):
    """The last report of a worker to its agent, received `silent_seconds` ago.

    A worker reports from a thread of its own, so `silent_seconds` grows only if it is frozen.
    `progress_count` rises with any work: loading, instructions, messages and stored bytes.
    `step_fraction` of `step` is computed. `is_waiting` is true while the worker is blocked on
    another worker or on the controller.
    `overflow_count` computations of `step` have overflowed so far.
    """

    job_id: str
    generation: int
    progress_count: int = 0
    step: int = 0
    step_fraction: float = 0.0
    is_waiting: bool = False
    silent_seconds: float = 0.0
    overflow_count: int = 0


class Heartbeat(Message, frozen=True, kw_only=True):
    """An agent's periodic report.

    `memory_bytes` is the resident memory of all of the node's processes, and
    `peak_memory_bytes` its maximum since the worker started. `store_progress_count` rises with
    the bytes that the store reads or writes for others. `store_error` is set for as long as the
    disk is full, failing or stuck; the node is then used for reads only. `total_disk_bytes` is the
    size of the file system. `disk_bytes` replaces that of the node's profile if it is higher.
    `entry_counts` has the stored chunks of each job whose count has changed in this session. The
    profile's idle memory includes `initial_entry_count` of them.
    """

    worker: WorkerProgress | None = None
    memory_bytes: int = 0
    peak_memory_bytes: int = 0
    free_disk_bytes: int = 0
    total_disk_bytes: int = 0
    disk_bytes: int = 0
    store_progress_count: int = 0
    entry_counts: dict[str, int] = {}
    initial_entry_count: int = 0
    store_error: str | None = None
    set_aside_paths: tuple[str, ...] = ()  # Other histories' files, which only an operator deletes.
    is_leaving: bool = False


class Ping(Message, frozen=True, kw_only=True):
    """The controller's answer to a `Heartbeat`. Read credentials expire by its `unix_time`."""

    unix_time: float


class MayLeave(Message, frozen=True, kw_only=True):
    """The node that `is_leaving` has handed over its work and its copies."""


class SetGrants(Message, frozen=True, kw_only=True):
    """Until the session ends, accept only the read credentials of `grant_ids`."""

    version: int
    grant_ids: tuple[str, ...]


class GrantsSet(Message, frozen=True, kw_only=True):
    """Answers the `SetGrants` with `version`."""

    version: int


class MeasureLinks(Message, frozen=True, kw_only=True):
    """Download from the stores at `addresses` for `seconds`, and answer if that succeeds.

    Then do the same with `cross_rack_addresses`, as `rack_host_count` hosts of this rack do, which
    have `rack_node_count` measuring nodes. A measurement that `is_repeated` may run beside a job.
    With `max_gflops_per_core`, an idle node then measures its cores, and reports at most that rate.
    """

    addresses: tuple[Address, ...]
    seconds: float
    cross_rack_addresses: tuple[Address, ...] = ()
    rack_host_count: int = 1
    rack_node_count: int = 1
    is_repeated: bool = False
    max_gflops_per_core: float = 0.0


MIN_LINK_CORRECTION_FACTOR = 2
MIN_SPEED_CORRECTION_FACTOR = 1.25


class LinksMeasured(Message, frozen=True, kw_only=True):
    """Answers `MeasureLinks` with the figures of the node's host.

    `min_uplink_gbit_s` is the rate of the measurement's own downloads into the rack.
    `gflops_per_core` is 0 unless the cores were measured.
    """

    network_gbit_s: float
    network_cpu_seconds_per_gb: float
    round_trip_ms: float
    cross_rack_round_trip_ms: float | None = None
    rack_uplink_gbit_s: float | None = None
    min_uplink_gbit_s: float = 0.0
    gflops_per_core: float = 0.0

    def update_node(self, node: Node) -> Node:
        """Return `node` with these figures.

        A repeated measurement competes with running jobs, so it only replaces far lower rates.
        """
        figures = msgspec.structs.asdict(self)
        del figures["min_uplink_gbit_s"], figures["gflops_per_core"]
        if node.round_trip_ms is None:
            return msgspec.structs.replace(node, **figures)
        if self.gflops_per_core > MIN_SPEED_CORRECTION_FACTOR * node.gflops_per_core:
            node = msgspec.structs.replace(node, gflops_per_core=self.gflops_per_core)
        keys = []
        if self.network_gbit_s >= MIN_LINK_CORRECTION_FACTOR * node.network_gbit_s:
            keys += ["network_gbit_s", "round_trip_ms"]
        if self.cross_rack_round_trip_ms is not None and (
            self.min_uplink_gbit_s >= MIN_LINK_CORRECTION_FACTOR * node.rack_uplink_gbit_s
            if node.rack_uplink_gbit_s
            else keys  # The congestion may have hidden the uplink's limit.
        ):
            keys += ["rack_uplink_gbit_s", "cross_rack_round_trip_ms"]
        if keys and self.network_cpu_seconds_per_gb < node.network_cpu_seconds_per_gb:
            keys.append("network_cpu_seconds_per_gb")
        return msgspec.structs.replace(node, **{key: figures[key] for key in keys})


class ProbeStores(JobMessage, frozen=True, kw_only=True):
    """Connect to the stores at `addresses`, by node name, and send `StoreReached` for each."""

    addresses: dict[str, Address]


class StoreReached(JobMessage, frozen=True, kw_only=True):
    """The store of node `peer` has answered the sender."""

    peer: str


class Fence(JobMessage, frozen=True, kw_only=True):
    """Kill the job's worker of any older generation, fsync `generation`, and send `Inventory`.

    A store that has a newer generation keeps it, and still answers. `job_hash` is that of the job's
    checkpoints, if it has any. A store first moves aside a job with this id and another hash,
    or whose history contradicts the record's `latest` checkpoint.
    """

    job_hash: str | None = None
    latest: CheckpointMetadata | None = None


class Holding(msgspec.Struct, frozen=True, array_like=True):
    """The chunks of the state `key` that are fsynced in a store and not known to be corrupt."""

    key: StateKey
    chunks: ChunkRanges


class Inventory(JobMessage, frozen=True, kw_only=True):
    """Answers the `Fence` of `generation`.

    `store_generation` is the generation that the store has fsynced: a higher one if the fence
    is stale, a lower one (or 0) if the disk failed. `confirmed` is the checkpoint with the
    highest key of all `Retain` messages. `holdings` may have several entries for a key.
    A store that `is_compacting` needs a `Retain` to free the links that its snapshots replace.
    """

    store_generation: int
    confirmed: CheckpointMetadata | None = None
    holdings: tuple[Holding, ...] = ()
    is_compacting: bool = False


class ReadInventories(Message, frozen=True, kw_only=True):
    """Answer with `Inventories`, and change nothing."""

    job_ids: tuple[str, ...]


class Inventories(Message, frozen=True, kw_only=True):
    """An inventory for each job of a `ReadInventories`."""

    inventories: tuple[Inventory, ...]


class Retain(JobMessage, frozen=True, kw_only=True):
    """Tells a store which states of a job to keep.

    `confirmed` is committed. Store it durably, then delete each state that `is_obsolete`. A store
    ignores this message unless `generation` is its own and `confirmed.key` is at least that of its
    confirmed checkpoint. There is no answer. A generation that `is_recomputing` writes steps up to
    the confirmed one, and pins each in turn. Apart from those, all states of generations up to
    `protected_generation` stay.
    """

    confirmed: CheckpointMetadata
    pinned: tuple[StateKey, ...] = ()
    is_recomputing: bool = False
    protected_generation: int = 0

    def is_obsolete(self, key: StateKey) -> bool:
        """Return whether the state `key` is neither confirmed, pinned nor still to be committed."""
        if key == self.confirmed.key or key in self.pinned:
            return False
        if self.is_recomputing and key.generation == self.generation:
            return any(key < other for other in self.pinned if other.generation == key.generation)
        if key.generation <= self.protected_generation:
            return False
        return key.generation < self.generation or key < self.confirmed.key


class CopyChunks(JobMessage, frozen=True, kw_only=True):
    """Read the chunks of `source`, verify them, fsync them under `source.key`, and answer.

    The copy ends before the first chunk that would leave less than `reserved_bytes` of free disk.
    If it `checks_replay`, the holders first replay their chains, and drop those that fail.
    """

    copy_id: int
    source: StateLocation
    reserved_bytes: int = 0
    checks_replay: bool = False


class BackupFollower(msgspec.Struct, frozen=True, array_like=True):
    """A node that may write parts of another node's backup, if they fit `free_memory_bytes`."""

    name: str
    address: Address
    free_memory_bytes: int


class WriteBackup(JobMessage, frozen=True, kw_only=True):
    """Write the full state of `source`, which has all chunks, to the directory `url`, and answer.

    `job` is a compressed `Job` of `user`, and `digest` the committed one. `store_progress_count`
    rises meanwhile. A complete backup with that digest at `url` is left as it is. The backup fails
    after `timeout_seconds` without progress. `gradient_exponent` is that of the next step.
    `blocks` are the compressed blocks of the job's attachments, by id.
    The node also looks for the job's backups of `checked_steps`. A backup that is staged on the
    node's disk fails unless that leaves `reserved_bytes` free. If it `is_check_only`, the node only
    looks for those backups. A new backup names `writer_nodes`, the nodes of the recipient's host.
    The recipient leads the backup, and shares the work with the first `followers` that it can use.
    """

    copy_id: int
    source: StateLocation
    job: bytes
    digest: str
    gradient_exponent: int = 0
    url: str
    user: str = OPERATOR
    account_id: int | None = None
    checked_steps: tuple[int, ...] = ()
    reserved_bytes: int = 0
    timeout_seconds: float = math.inf
    blocks: dict[str, bytes] = {}
    ancestors: tuple[Ancestor, ...] = ()
    is_check_only: bool = False
    writer_nodes: tuple[str, ...] = ()
    followers: tuple[BackupFollower, ...] = ()


class CopyFinished(JobMessage, frozen=True, kw_only=True):
    """Answers `CopyChunks` or `WriteBackup`. Without an `error`, all chunks are durable.

    The store received `moved_bytes` from other nodes. If the error is a lack of disk space,
    `stored_chunks` are those that are durable nevertheless. `absent_steps` are those of the
    `checked_steps` of a backup that have none. `writer_nodes` are those that the backup at the
    request's path names. `step_digests` has the digest of each other backup that it could read, and
    `writerless_steps` are those of them that name no writer.
    """

    copy_id: int
    error: str | None = None
    moved_bytes: int = 0
    stored_chunks: ChunkRanges | None = None
    absent_steps: tuple[int, ...] = ()
    writer_nodes: tuple[str, ...] = ()
    step_digests: tuple[tuple[int, str], ...] = ()
    writerless_steps: tuple[int, ...] = ()


class ChunksLost(Message, frozen=True, kw_only=True):
    """Chunks are corrupt or unreadable, or fail replay. The store no longer lists them."""

    job_id: str
    holding: Holding
    has_failed_replay: bool = False


class ChunksFound(Message, frozen=True, kw_only=True):
    """Lost chunks are valid again. `holdings` are all that the store has of the job."""

    job_id: str
    holdings: tuple[Holding, ...]


class DiscardChunks(JobMessage, frozen=True, kw_only=True):
    """Delete the chunks of `holding`, except those that a later state builds on, and answer."""

    holding: Holding


class ChunksDiscarded(JobMessage, frozen=True, kw_only=True):
    """Answers `DiscardChunks`. `remaining` is all that the store still has of that state."""

    remaining: Holding


class DeleteJob(Message, frozen=True, kw_only=True):
    """The job is deleted for good: kill its worker and remove everything that is stored for it."""

    job_id: str


class StartWorker(JobMessage, frozen=True, kw_only=True):
    """Start a worker as node `node_index` of the plan. Kill any other than the job's standby.

    `job` is for `decompress_value`, and `plan` for `decompress_broadcast`. The worker begins
    with the state of `step`. It reads its own chunks from `source`, whose job may be another one,
    or initializes them if `source` is None. It writes each later step N under
    `StateKey(N, generation)` to the two stores in `holders`, of which the first is its own node's.
    `holders` is empty if the worker owns no chunk. The first step starts at `gradient_exponent`.

    A kept process that `continues_step` may compute on in its old mesh. It then sends
    `WorkerListening` once it is idle, and stops at `ConnectMesh`.
    """

    job: bytes
    plan: bytes
    node_index: int
    step: int
    source: StateLocation | None
    holders: dict[str, Address]
    gradient_exponent: int = 0
    continues_step: bool = False


class WorkerListening(JobMessage, frozen=True, kw_only=True):
    """The worker accepts mesh connections at `address`."""

    address: Address


class ConnectMesh(JobMessage, frozen=True, kw_only=True):
    """The mesh address of every worker, by node index."""

    addresses: tuple[Address, ...]


class WorkerLoaded(JobMessage, frozen=True, kw_only=True):
    """The worker has its chunks and serves its peers.

    `partial_digest` is `format_digest` of the sum of `hash_chunk` over its chunks in memory.
    It read `moved_bytes` of them from other nodes.
    """

    partial_digest: str
    moved_bytes: int = 0


class RunSteps(JobMessage, frozen=True, kw_only=True):
    """Train from `StartWorker.step + 1` to the last step, then serve peers until killed."""


class TaskSpan(msgspec.Struct, frozen=True, array_like=True):
    """The measured time of consecutive tasks.

    `task_count` tasks from `task` on, or the whole step. Time 0 is the end of the step.
    """

    start_seconds: float
    stop_seconds: float
    wait_seconds: float = 0.0
    task: Task | None = None
    task_count: int = 1


class WaitSpan(msgspec.Struct, frozen=True, array_like=True):
    """A wait of a worker's executor, in the time of `TaskSpan`."""

    start_seconds: float
    stop_seconds: float
    reason: WaitReason


class StepWork(msgspec.Struct, frozen=True):
    """A worker's compute time in a step. At `Node.gflops_per_core` = 1 it should take
    `gflop_per_core` seconds. All workers send `spans` and `wait_spans` in the same few steps.

    For `preempted_seconds` of `busy_seconds` the executor had no CPU. For each of its cores, the
    worker's other threads used `background_seconds` and its host moved `network_gb`. Besides the
    executor's CPU time, the host's cores were busy or stolen for `host_seconds` on average.
    The node's speedups shorten `bfloat16_gflop_per_core` and `int8_gflop_per_core` of the work. A
    worker without tasks runs a probe, which gets `idle_cpu_share` of the time of its cores.
    `recomputation_count` sampled passes were computed twice, with equal results.

    The step took `step_seconds` from barrier to barrier, `tail_seconds` of them after the worker's
    last task. `wait_seconds` has all its waits, and `sent_bytes` its payloads by message type.
    `model_gflop` counts the matrix products and attention of its tasks, without recomputation.
    """

    busy_seconds: float = 0.0
    gflop_per_core: float = 0.0
    spans: tuple[TaskSpan, ...] = ()
    preempted_seconds: float = 0.0
    background_seconds: float = 0.0
    network_gb: float = 0.0
    host_seconds: float = 0.0
    bfloat16_gflop_per_core: float = 0.0
    int8_gflop_per_core: float = 0.0
    idle_cpu_share: float | None = None
    recomputation_count: int = 0
    step_seconds: float = 0.0
    tail_seconds: float = 0.0
    model_gflop: float = 0.0
    wait_seconds: dict[WaitReason, float] = {}
    sent_bytes: dict[str, int] = {}
    wait_spans: tuple[WaitSpan, ...] = ()


class StepStored(JobMessage, frozen=True, kw_only=True):
    """The worker's chunks of `metrics.step` are fsynced in the stores of the nodes `holders`.

    Every worker sends it, also one without chunks. `holders` are the names in the stores'
    acknowledgements. To send `stored_bytes` to each, the worker waited `store_seconds[holder]`.
    That holder's disk took `disk_seconds[holder]`, also while the worker waited for the other.
    In the step, `received_bytes` of payloads arrived, at best at `receive_rate` bytes a second,
    which is 0 if it is unknown.
    """

    metrics: StepMetrics
    partial_digest: str
    holders: tuple[str, ...]
    work: StepWork = StepWork()
    stored_bytes: int = 0
    store_seconds: dict[str, float] = {}
    disk_seconds: dict[str, float] = {}
    received_bytes: int = 0
    receive_rate: float = 0.0


class StepCommitted(JobMessage, frozen=True, kw_only=True):
    """The worker may apply the update of `step + 1`."""

    step: int


class StopWorker(JobMessage, frozen=True, kw_only=True):
    """Kill the job's worker if it is of `generation` or an older one. There is no answer.

    If the job `is_restarting`, the node prepares a process for the next generation. If it also
    `keeps_process`, that is the present one, which computes on until the job's next `StartWorker`.
    """

    is_restarting: bool = False
    keeps_process: bool = False


FailureKind = Literal[
    "overflow",  # GradientOverflowError
    "corruption",  # CorruptionError
    "miscomputation",  # MiscomputationError
    "data_unavailable",  # DataUnavailableError
    "data_changed",  # DataChangedError
    "input",  # InputError
    "memory",  # the node exceeded its memory limit
    "system",  # the operating system refused a descriptor, a thread, a port or a mapping
    "allocation",  # MemoryError
    "load",  # no holder served a valid copy of a chunk
    "store",  # the store of node `peer` refused a write, failed or was unreachable
    "peer",  # the mesh connection to node `peer` failed
    "crash",  # the process ended without a report, and not because the agent killed it
    "internal",  # any other exception
]


class WorkerFailed(JobMessage, frozen=True, kw_only=True):
    """The worker cannot continue. `reason` is for the user; `peer` is a node name, if known."""

    kind: FailureKind
    reason: str
    peer: str | None = None


ToWorker = ConnectMesh | RunSteps | StepCommitted
FromWorker = WorkerListening | WorkerLoaded | StepStored | WorkerFailed
ToAgent = (
    Welcome
    | Refusal
    | Ping
    | MayLeave
    | SetGrants
    | MeasureLinks
    | ProbeStores
    | Fence
    | Retain
    | ReadInventories
    | CopyChunks
    | WriteBackup
    | DiscardChunks
    | DeleteJob
    | StartWorker
    | StopWorker
    | ToWorker
)
ToController = (
    Join
    | Heartbeat
    | GrantsSet
    | LinksMeasured
    | StoreReached
    | Inventory
    | Inventories
    | CopyFinished
    | ChunksLost
    | ChunksFound
    | ChunksDiscarded
    | FromWorker
)
