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
    """Plan the compressed `Specification` for `cluster`, by repair if there is a `previous` plan.

    A request in the background must not delay the others. It is to replace the `running` plan.
    `speeds` correct the profiles in `cluster`. A repair `keeps_stages` for workers with kept work.
    """

    job_id: str
    specification: bytes
    cluster: Cluster
    previous: bytes | None
    is_background: bool
    speeds: Speeds = {}
    running: bytes | None = None
    keeps_stages: bool = False


class SizingRequest(msgspec.Struct, frozen=True, tag=True):
    """Find the `Sizing` of the compressed `Specification` on `cluster`."""

    specification: bytes
    cluster: Cluster


Request = PlanRequest | SizingRequest


class PlanOutline(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """A compressed `Plan`, and the few facts about it that the controller needs.

    `owned_chunks` is indexed like `nodes`. `state_bytes` is the size of one copy of one step, to
    which the redo log adds at most `log_bytes`. `running_step_seconds` is that of the request's
    `running` plan at the same speeds. `owned_bytes` divides `state_bytes` among `nodes`, and is
    empty in a plan that an earlier release stored. If it `may_improve`, a longer search can pay.
    Losses are expected to cost a step `saved_loss_seconds` less than the `running` plan's.
    """

    plan: bytes
    nodes: tuple[str, ...]
    node_count: int
    owned_chunks: tuple[ChunkRanges, ...]
    chunk_count: int
    state_bytes: int
    owned_bytes: tuple[int, ...] = ()
    log_bytes: int = 0
    step_seconds: float
    running_step_seconds: float | None = None
    may_improve: bool = False
    saved_loss_seconds: float = 0.0


class PlanFailure(msgspec.Struct, frozen=True, tag=True):
    """Why there is no plan: the request cannot be met (`is_input_error`), or the planner failed."""

    reason: str
    is_input_error: bool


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

        The job's previous request with the same `is_background` may be cancelled.
        """

    def request_history(self, request: HistoryRequest) -> None:
        """Start reading, and later call `handle_history` with `request` and at least its rows."""

    def request_file_list(self, job_id: str, segments: Segments) -> None:
        """Start reading the file list of `segments`, and later call `handle_file_list`."""
