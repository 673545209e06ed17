"""Everything that the controller's state machines need from the outside.

The controller process implements `Environment` with sockets, a metadata store and planner
processes. The fault simulator implements it with a seeded event queue.
"""

from collections.abc import Iterable
from typing import Protocol

import msgspec

from soapstone.protocol.archive import ArchiveEntry, ArchiveTotals
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.messages import ToAgent
from soapstone.protocol.ranges import ChunkRanges
from soapstone.protocol.record import JobRecord
from soapstone.protocol.specification_blobs import BlobTable, Segments
from soapstone.protocol.speed import Speeds
from soapstone.spec.cluster import Cluster


class RecordWrite(msgspec.Struct, frozen=True, kw_only=True):
    """Replace `expected` (None: no record) by `record`, and append `rows`, atomically.

    `blobs` are those that only `record` refers to. They are written first.
    """

    expected: JobRecord | None
    record: JobRecord
    rows: tuple[HistoryRow, ...] = ()
    blobs: dict[str, bytes] = {}


class PlanRequest(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """Asks the planner for a plan."""

    # The job to plan.
    job_id: str
    # Its compressed `Specification`.
    specification: bytes
    # The nodes that the plan may use.
    cluster: Cluster
    # The compressed plan to repair, or None for a search.
    previous: bytes | None
    # The `base_plan` of the outline of `previous`.
    base_plan: bytes = b""
    # True if the job is running meanwhile. Such a request must not delay the others.
    is_background: bool
    # The measured speeds, which correct the profiles in `cluster`.
    speeds: Speeds = {}
    # The compressed plan that the result is to replace, and is compared with.
    running: bytes | None = None
    # True if a repair must keep the stages, because workers keep their finished work.
    keeps_stages: bool = False
    # The nodes of `cluster` that the repair of `running` must leave out.
    omitted_nodes: tuple[str, ...] = ()
    user: str = ""  # The job's owner, whose searches take turns with those of others.
    # True if `running` is only to be simulated. A step of it has sent `sent_gradient_bytes`.
    is_forecast: bool = False
    sent_gradient_bytes: int = 0


class SizingRequest(msgspec.Struct, frozen=True, tag=True):
    """Find the `Sizing` of the compressed `Specification` on `cluster`."""

    specification: bytes
    cluster: Cluster
    allows_provisional: bool = False


Request = PlanRequest | SizingRequest


class PlanOutline(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """A plan, and the few facts about it that the controller needs."""

    # The compressed `Plan`.
    plan: bytes
    # If this plan is a repair for fewer nodes, the compressed plan from before the first loss.
    base_plan: bytes = b""
    # The names of the nodes that run workers.
    nodes: tuple[str, ...]
    # The plan's `node_count`.
    node_count: int
    # The chunks of each of `nodes`.
    owned_chunks: tuple[ChunkRanges, ...]
    # The number of chunks in a state.
    chunk_count: int
    # The size of one copy of one step.
    state_bytes: int
    # The part of `state_bytes` on each of `nodes`. A stored plan may lack it.
    owned_bytes: tuple[int, ...] = ()
    # The most that the redo log adds to `state_bytes`.
    log_bytes: int = 0
    # The predicted time of a step.
    step_seconds: float
    # The same for the request's `running` plan, at the same speeds.
    running_step_seconds: float | None = None
    # True if a longer search may find a faster plan.
    may_improve: bool = False
    # By how much less node losses are expected to delay a step than with the `running` plan.
    saved_loss_seconds: float = 0.0
    # True if the search was cut short, so that the job's nodes could start.
    is_preliminary: bool = False
    # The `Cluster.gradient_size_ratio` that a forecast has found.
    gradient_size_ratio: float = 1.0


class PlanFailure(msgspec.Struct, frozen=True, tag=True):
    """Why there is no plan: the request cannot be met (`is_input_error`), or the planner failed.

    It `was_killed` if a signal from elsewhere ended it, as under memory pressure.
    """

    reason: str
    is_input_error: bool
    was_killed: bool = False


class HistoryRequest(msgspec.Struct, frozen=True):
    """Asks for the history rows of the committed `steps` of a job."""

    job_id: str
    steps: range


class ReadIndex(msgspec.Struct, frozen=True):
    """Read the next entries whose sort keys are above `after`."""

    after: str


class IndexPage(msgspec.Struct, frozen=True):
    """Answers `ReadIndex`."""

    entries: list[ArchiveEntry]
    is_last: bool


class ArchiveJobs(msgspec.Struct, frozen=True):
    """Move each record into the archive, under its entry. The result is None."""

    jobs: list[tuple[JobRecord, ArchiveEntry]]


class RestoreJobs(msgspec.Struct, frozen=True):
    """Move those of `job_ids` that are in the archive out of it."""

    job_ids: list[str]


class RestoredJobs(msgspec.Struct, frozen=True):
    """Answers `RestoreJobs` with each job's record and blobs, and the `totals` without them."""

    jobs: list[tuple[JobRecord, BlobTable]]
    totals: ArchiveTotals


ArchiveRequest = ReadIndex | ArchiveJobs | RestoreJobs
ArchiveResult = IndexPage | RestoredJobs | None


class Environment(Protocol):
    """The effects of the state machines. No method blocks, or calls back before it returns."""

    def get_time(self) -> float:
        """Return monotonic seconds, for timeouts."""

    def get_unix_time(self) -> float:
        """Return Unix seconds, for history rows."""

    def send(self, names: Iterable[str], message: ToAgent) -> None:
        """Send `message` to each of the nodes `names` that is connected."""

    def disconnect(self, name: str) -> None:
        """Close the channel of node `name`, and deliver none of its further messages."""

    def write_record(self, write: RecordWrite) -> None:
        """Repeat `write` until it is settled; then call `handle_written`, or end the term."""

    def access_archive(self, request: ArchiveRequest) -> None:
        """Repeat `request` until it is settled; then call `handle_result`, or end the term."""

    def request_plan(self, request: PlanRequest) -> None:
        """Start planning, and later call `handle_plan` with `request` and its result.

        The job's previous request with the same `is_background` and `is_forecast` may be cancelled.
        """

    def cancel_plans(self, job_id: str) -> None:
        """Stop planning for the job `job_id`, whose answers would be ignored."""

    def request_history(self, request: HistoryRequest) -> None:
        """Start reading, and later call `handle_history` with `request` and at least its rows."""

    def request_file_list(self, job_id: str, segments: Segments) -> None:
        """Start reading the file list of `segments`, and later call `handle_file_list`."""
