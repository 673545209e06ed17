"""The messages between the controller, node agents and workers.

Session. An agent finds the active controller with `find_channel_address`, opens an
authenticated channel and sends `Join`. After `Welcome` it sends a `Heartbeat` every
`heartbeat_seconds` and the controller answers each with `Ping`. Either side closes the channel
after `timeout_seconds` without a byte. When the channel closes, the agent cancels its copies
and joins again. A worker that is training continues, and the `Join` describes it. The agent then
repeats that worker's last `StepStored`; no other message is carried over to another session. A new
controller may adopt the worker, and sends `StepCommitted`. Otherwise it sends `StopWorker`.

An agent that has got SIGTERM sets `is_leaving` in all later heartbeats and joins, whichever
controller they go to, and exits at `MayLeave`.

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

An agent applies `Fence`, `Retain` and `DeleteJob` in order of arrival, and a slow disk must not
delay its heartbeats or the messages of its worker. It passes `ToWorker` messages to its worker if
job and generation match, and otherwise drops them. Every message is idempotent.
"""

import math
from typing import Literal

import msgspec

from soapstone.protocol.checkpoint import Address, CheckpointMetadata, StateKey, StateLocation
from soapstone.protocol.identity import OPERATOR
from soapstone.protocol.ranges import ChunkRanges
from soapstone.protocol.versions import Versions
from soapstone.spec.cluster import Node
from soapstone.spec.job import Ancestor, InitialState
from soapstone.spec.metrics import OptimizerScalars, StepMetrics
from soapstone.spec.plan import Task
from soapstone.spec.waits import WaitReason

CHANNEL_LABEL = "controller"
STANDBY_SECONDS = 30.0
DEFAULT_GRACE_SECONDS = 600.0  # The longest wait of an agent for `MayLeave`.


class Message(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """The base of all messages, which are tagged with their class name."""


class JobMessage(Message, frozen=True, kw_only=True):
    """A message about one generation of one job. A job id matches `[a-z0-9-]+`."""

    job_id: str
    generation: int


class RunningWorker(msgspec.Struct, frozen=True, kw_only=True):
    """A worker that has not failed by itself. A standby has the `generation` that it is kept for.

    One that `is_training` has got `RunSteps`, `load_seconds` after its `StartWorker`, and has lost
    no peer or store. It began its step `step_seconds` ago.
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
    is_training: bool = True
    is_standby: bool = False
    step_seconds: float = 0.0


class Join(Message, frozen=True, kw_only=True):
    """The first message of an agent. Every version must decode it, to refuse a node by name."""

    # The node's protocol, arithmetic and storage versions.
    versions: Versions
    # The node's profile.
    node: Node
    # Random, and created with the node's directory.
    disk_id: str
    # Where other nodes reach its store.
    store_address: Address
    # The jobs for which its store has a generation.
    job_ids: tuple[str, ...] = ()
    # True if the node gets no worker, and gets chunks only if there is no other second host.
    draining: bool = False
    # True if the network figures of `node` are nominal.
    needs_link_measurement: bool = False
    # The cluster of the node's directory if it `has_cluster_file`, and otherwise a proposal.
    cluster_id: str | None = None
    # True if the directory names its cluster.
    has_cluster_file: bool = False
    # True if the node last joined with another secret.
    has_other_secret: bool = False
    # The kernel's boot id, unless the operator has named the node's host.
    boot_id: str | None = None
    # True if the node does not see its machine's host name.
    is_container: bool = False
    # The last report of a miscomputation that a worker of the node has ever sent.
    miscomputation: "WorkerFailed | None" = None
    # Valid until the first `Heartbeat`. None means `node.disk_bytes`.
    free_disk_bytes: int | None = None
    # Tells the file system of the node's directory from the others of its machine.
    device_number: int = 0
    # True if the directory has jobs that only migrated metadata can have records of.
    has_legacy_jobs: bool = False
    # True after a `Refusal` for another cluster's directory. The node then offers no files.
    is_foreign: bool = False
    # The worker that has outlived the previous session.
    worker: RunningWorker | None = None
    # True once the node has got SIGTERM.
    is_leaving: bool = False
    # The backups that have outlived the previous session. A `WriteBackup` of one waits for it.
    backup_urls: tuple[str, ...] = ()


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
    """The last report of a worker to its agent."""

    # The worker's job.
    job_id: str
    # The worker's generation.
    generation: int
    # Rises with any work: loading, instructions, messages and stored bytes.
    progress_count: int = 0
    # The step in progress.
    step: int = 0
    # The part of `step` that is computed.
    step_fraction: float = 0.0
    # True while the worker is blocked on another worker or on the controller.
    is_waiting: bool = False
    # The age of the report. A separate thread sends it, so only a frozen worker is silent.
    silent_seconds: float = 0.0
    # How many computations of `step` have overflowed so far.
    overflow_count: int = 0


class Heartbeat(Message, frozen=True, kw_only=True):
    """An agent's periodic report."""

    # None if the node has no worker.
    worker: WorkerProgress | None = None
    # The resident memory of all of the node's processes.
    memory_bytes: int = 0
    # The maximum of `memory_bytes` since the worker started.
    peak_memory_bytes: int = 0
    # The disk space that the store can still use.
    free_disk_bytes: int = 0
    # The size of the file system.
    total_disk_bytes: int = 0
    # Replaces `Node.disk_bytes` if it is higher.
    disk_bytes: int = 0
    # Rises with the bytes that the store reads or writes for others.
    store_progress_count: int = 0
    # By job id, the number of stored chunks, if that has changed in this session.
    entry_counts: dict[str, int] = {}
    # The number of stored chunks that the profile's idle memory includes.
    initial_entry_count: int = 0
    # Set while the disk is full, failing or stuck. The node is then used for reads only.
    store_error: str | None = None
    # The files of other histories, which only an operator deletes.
    set_aside_paths: tuple[str, ...] = ()
    # True once the node has got SIGTERM.
    is_leaving: bool = False


class Ping(Message, frozen=True, kw_only=True):
    """The controller's answer to a `Heartbeat`. Read credentials expire by its `unix_time`.

    `timeout_seconds` replaces that of the `Welcome`.
    """

    unix_time: float
    timeout_seconds: float | None = None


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
    """Measure the network by downloading from other stores, and answer if that succeeds."""

    # The stores to download from first.
    addresses: tuple[Address, ...]
    # The duration of each download.
    seconds: float
    # The stores in other racks to download from next.
    cross_rack_addresses: tuple[Address, ...] = ()
    # The number of hosts in this rack that download from other racks at the same time.
    rack_host_count: int = 1
    # The number of measuring nodes on those hosts.
    rack_node_count: int = 1
    # True if the node has measured before. It may then be running a worker.
    is_repeated: bool = False
    # Unless 0, an idle node also measures its cores, and reports at most this rate.
    max_gflops_per_core: float = 0.0


MIN_LINK_CORRECTION_FACTOR = 2
MIN_SPEED_CORRECTION_FACTOR = 1.25
MIN_COST_CORRECTION_FACTOR = 1.5


class LinksMeasured(Message, frozen=True, kw_only=True):
    """Answers `MeasureLinks` with the figures of the node's host.

    `min_uplink_gbit_s` is the rate of the measurement's own downloads into the rack.
    `gflops_per_core` and `disk_write_mb_s` are 0 unless they were measured. If it `is_loaded`,
    other processes used the host's cores, and their time counts as the traffic's.
    """

    network_gbit_s: float
    network_cpu_seconds_per_gb: float
    round_trip_ms: float
    cross_rack_round_trip_ms: float | None = None
    rack_uplink_gbit_s: float | None = None
    min_uplink_gbit_s: float = 0.0
    gflops_per_core: float = 0.0
    disk_write_mb_s: float = 0.0
    is_loaded: bool = False

    def update_node(self, node: Node) -> Node:
        """Return `node` with these figures.

        A repeated measurement competes with running jobs, so it only replaces far worse figures.
        """
        figures = msgspec.structs.asdict(self)
        if node.round_trip_ms is None:
            for key in ("min_uplink_gbit_s", "gflops_per_core", "disk_write_mb_s", "is_loaded"):
                del figures[key]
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
        min_factor = 1 if keys else MIN_COST_CORRECTION_FACTOR
        if min_factor * self.network_cpu_seconds_per_gb < node.network_cpu_seconds_per_gb:
            keys.append("network_cpu_seconds_per_gb")
        if self.disk_write_mb_s >= MIN_LINK_CORRECTION_FACTOR * node.disk_write_mb_s:
            keys.append("disk_write_mb_s")
        return msgspec.structs.replace(node, **{key: figures[key] for key in keys})


class ProbeStores(Message, frozen=True, kw_only=True):
    """Connect to the stores at `addresses`, by node name, and answer with `StoresProbed`."""

    round_id: int
    addresses: dict[str, Address]
    timeout_seconds: float


class StoresProbed(Message, frozen=True, kw_only=True):
    """The sender could connect to all stores of a `ProbeStores` but those of `unreached_names`."""

    round_id: int
    unreached_names: tuple[str, ...]


class Fence(JobMessage, frozen=True, kw_only=True):
    """Kill the job's worker of any older generation, fsync `generation`, and send `Inventory`.

    A store that has a newer generation keeps it, and still answers. `job_hash` is that of the job's
    checkpoints, if it has any. A store first moves aside a job with this id and another hash,
    or whose history contradicts the record's `latest` checkpoint. The store keeps the record's
    `wrong_step` and reports it in each `Inventory`, so that it outlasts a loss of the metadata.
    """

    job_hash: str | None = None
    latest: CheckpointMetadata | None = None
    wrong_step: int | None = None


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
    wrong_step: int | None = None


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
    If it `is_reversed`, it begins with the last chunk.
    """

    copy_id: int
    source: StateLocation
    reserved_bytes: int = 0
    checks_replay: bool = False
    is_reversed: bool = False


class BackupFollower(msgspec.Struct, frozen=True, array_like=True):
    """A node that may write parts of another node's backup, if they fit `free_memory_bytes`."""

    name: str
    address: Address
    free_memory_bytes: int


class WriteBackup(JobMessage, frozen=True, kw_only=True):
    """Write a backup of the full state of one step, and answer with `CopyFinished`.

    The recipient leads the backup. Its `store_progress_count` rises meanwhile. A complete backup
    with the same digest at `url` is left as it is.
    """

    # Identifies the answer.
    copy_id: int
    # Where all chunks of the step are stored.
    source: StateLocation
    # The compressed `Job`.
    job: bytes
    # The committed digest of the step.
    digest: str
    # The gradient exponent of the next step.
    gradient_exponent: int = 0
    # The scalars of the next step.
    optimizer_scalars: OptimizerScalars = OptimizerScalars()
    # The directory of the backup.
    url: str
    # The name of the job's owner.
    user: str = OPERATOR
    # The id of the owner's account.
    account_id: int | None = None
    # The steps whose backups the node also looks for.
    checked_steps: tuple[int, ...] = ()
    # A backup that is staged on the node's disk fails unless it leaves this much free.
    reserved_bytes: int = 0
    # The backup fails after this time without progress.
    timeout_seconds: float = math.inf
    # The compressed blocks of the job's attachments, by id.
    blocks: dict[str, bytes] = {}
    # The ancestors of a job that would start from the backup.
    ancestors: tuple[Ancestor, ...] = ()
    # True if the node only looks for the backups of `checked_steps`.
    is_check_only: bool = False
    # The nodes of the recipient's host, which a new backup names as its writers.
    writer_nodes: tuple[str, ...] = ()
    # The nodes that may write parts. The leader takes the first ones that it can use.
    followers: tuple[BackupFollower, ...] = ()
    # True if its processes yield the CPU to training, from their start.
    has_low_priority: bool = False


class CopyFinished(JobMessage, frozen=True, kw_only=True):
    """Answers `CopyChunks` or `WriteBackup`."""

    # That of the request.
    copy_id: int
    # None if all chunks are durable.
    error: str | None = None
    # The bytes that the store has received from other nodes.
    moved_bytes: int = 0
    # If `error` is a lack of disk space, the chunks that are durable nevertheless.
    stored_chunks: ChunkRanges | None = None
    # Those of a backup's `checked_steps` that have no backup.
    absent_steps: tuple[int, ...] = ()
    # The writers that the backup at the request's path names.
    writer_nodes: tuple[str, ...] = ()
    # The step and digest of each other backup that the node could read.
    step_digests: tuple[tuple[int, str], ...] = ()
    # The steps of those backups that name no writer.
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
    """Delete the chunks of `holding`, except those that a later state builds on, and answer.

    `keepers` names the stores whose copies stay. Each deletion requires that all of them confirm
    their chunks at that time. It is None if no record refers to the state.
    """

    holding: Holding
    keepers: StateLocation | None = None


class ChunksDiscarded(JobMessage, frozen=True, kw_only=True):
    """Answers `DiscardChunks`. `remaining` is all that the store still has of that state."""

    remaining: Holding


class DeleteJob(Message, frozen=True, kw_only=True):
    """The job is deleted for good: kill its worker and remove everything that is stored for it."""

    job_id: str


class JobReference(msgspec.Struct, frozen=True):
    """The job of a compressed `Specification` of `byte_count` bytes, with two fields replaced."""

    specification_id: str
    byte_count: int
    initial_state: InitialState | None
    skip_steps: tuple[int, ...]


class ReadSpecification(JobMessage, frozen=True, kw_only=True):
    """Asks for the `SpecificationPiece` at `offset`, for the `StartWorker` of this generation."""

    offset: int


class SpecificationPiece(JobMessage, frozen=True, kw_only=True):
    """Answers `ReadSpecification`."""

    offset: int
    content: bytes


class StartWorker(JobMessage, frozen=True, kw_only=True):
    """Start a worker, and kill any other except the job's standby."""

    # For `job_transfer.decode_job`. With a `reference`, the agent puts the specification here.
    job: bytes
    reference: JobReference | None = None
    # The `Plan`, for `decompress_broadcast`.
    plan: bytes
    # The worker's index among the nodes of the plan.
    node_index: int
    # The step whose state the worker begins with.
    step: int
    # Where it reads its own chunks, which may be another job's. None initializes them.
    source: StateLocation | None
    # The two stores to which it writes each later step N under `StateKey(N, generation)`, its own
    # node's first. Empty if the worker owns no chunk.
    holders: dict[str, Address]
    # The exponent at which the first step starts.
    gradient_exponent: int = 0
    # The scalars with which the first step starts.
    optimizer_scalars: OptimizerScalars = OptimizerScalars()
    # True if a kept process may compute on in its old mesh. It then sends `WorkerListening` once it
    # is idle, and stops at `ConnectMesh`.
    continues_step: bool = False
    # True if the worker computes nothing, and stores `step` itself, with a skipped step's metrics.
    stores_loaded_step: bool = False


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
    """A worker's measurements of one step."""

    # The executor's compute time.
    busy_seconds: float = 0.0
    # The work: at `Node.gflops_per_core` = 1 it should take this many seconds.
    gflop_per_core: float = 0.0
    # The times of the tasks. All workers send them in the same few steps.
    spans: tuple[TaskSpan, ...] = ()
    # The part of `busy_seconds` in which the executor had no CPU.
    preempted_seconds: float = 0.0
    # The CPU time of the worker's other threads, for each of its cores.
    background_seconds: float = 0.0
    # The traffic of the worker's host, for each of its cores.
    network_gb: float = 0.0
    # The mean time for which the host's cores were busy or stolen, without that of the worker's
    # threads other than the mesh's.
    host_seconds: float = 0.0
    # The part of the work that the node's bfloat16 speedup shortens.
    bfloat16_gflop_per_core: float = 0.0
    # The part of the work that the node's int8 speedup shortens.
    int8_gflop_per_core: float = 0.0
    # For a worker without tasks, the fraction of its cores' time that its probe got.
    idle_cpu_share: float | None = None
    # The number of sampled passes that were computed twice, with equal results.
    recomputation_count: int = 0
    # The time from barrier to barrier.
    step_seconds: float = 0.0
    # The part of `step_seconds` after the worker's last task.
    tail_seconds: float = 0.0
    # The matrix products and attention of its tasks, without recomputation.
    model_gflop: float = 0.0
    # The time of all its waits.
    wait_seconds: dict[WaitReason, float] = {}
    # The bytes of its payloads, by message type.
    sent_bytes: dict[str, int] = {}
    # The times of the waits, in the steps that have `spans`.
    wait_spans: tuple[WaitSpan, ...] = ()
    # The number of the step's samples that the worker read from the token files.
    read_sample_count: int = 0
    # The time of those reads, which normally overlap the previous step.
    read_seconds: float = 0.0


class StepStored(JobMessage, frozen=True, kw_only=True):
    """The worker's chunks of `metrics.step` are fsynced in the stores of the nodes `holders`.

    Every worker sends it, also one without chunks. `holders` are the names in the stores'
    acknowledgements. To send `stored_bytes` to each, the worker waited `store_seconds[holder]`.
    That holder's disk took `disk_seconds[holder]`, also while the worker waited for the other.
    In the step, `received_bytes` of payloads arrived, at best at `receive_rate` bytes a second,
    which is 0 if it is unknown. `replay_seconds` has the holder that read and replayed
    `replayed_bytes` of the redo log, if any did.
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
    replayed_bytes: int = 0
    replay_seconds: dict[str, float] = {}


class StepCommitted(JobMessage, frozen=True, kw_only=True):
    """The worker may apply the update of `step + 1`."""

    step: int


class StopWorker(JobMessage, frozen=True, kw_only=True):
    """Kill the job's worker if it is of `generation` or an older one. There is no answer.

    If the job `is_restarting`, the node prepares a process for the next generation. If it also
    `keeps_process`, that is the present one, which computes on until the job's next `StartWorker`.
    The node kills either after `STANDBY_SECONDS`, unless the message is repeated.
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
# The failures of other nodes, after which the worker can compute again.
REMOTE_FAILURE_KINDS = ("peer", "store", "load")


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
    | SpecificationPiece
    | StopWorker
    | ToWorker
)
ToController = (
    Join
    | Heartbeat
    | GrantsSet
    | LinksMeasured
    | StoresProbed
    | ReadSpecification
    | Inventory
    | Inventories
    | CopyFinished
    | ChunksLost
    | ChunksFound
    | ChunksDiscarded
    | FromWorker
)
