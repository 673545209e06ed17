"""The record of a run: every request with its reply, and every fault, as JSON Lines.

Times are Unix seconds that follow the monotonic clock of one machine, so they order the events
even if the system clock is changed.
"""

import threading
import time
from pathlib import Path

import msgspec

from soapstone.protocol.api import JobStatus
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.spec.job import Job

FINAL_CLIENT = "final"
"""The client whose requests follow the last fault."""

_UNIX_OFFSET_SECONDS = time.time() - time.monotonic()


def get_time() -> float:
    """Return the current time on the record's clock."""
    return _UNIX_OFFSET_SECONDS + time.monotonic()


class Start(msgspec.Struct, tag=True):
    """The first event. Every submission in the record is of `job`."""

    time: float
    job: Job


class End(msgspec.Struct, tag=True):
    """The last event. It follows the final reads, which happen after all faults have ended."""

    time: float


class Fault(msgspec.Struct, tag=True):
    """A fault that lasted from `started_at` to `ended_at`.

    With `is_outage`, every copy of some chunk was unavailable for long enough to pause the job.
    """

    kind: str
    target: str
    started_at: float
    ended_at: float
    is_outage: bool = False


class Submitted(msgspec.Struct, tag=True):
    """The reply to a submission with `idempotency_key`."""

    idempotency_key: str
    job_id: str


class Statuses(msgspec.Struct, tag=True):
    """The status of one job or, with `is_listing`, of all jobs."""

    statuses: list[JobStatus]
    is_listing: bool = False


class Rows(msgspec.Struct, tag=True):
    """The reply to a request for the history after `after_step`."""

    job_id: str
    after_step: int
    rows: list[HistoryRow]


class Samples(msgspec.Struct, tag=True):
    """The samples of each step, as `steps.jsonl` lists them from the cluster's job and history."""

    job_id: str
    step_samples: dict[int, list[tuple[int, int]]]


class Exported(msgspec.Struct, tag=True):
    """A full-state export of the latest step, or with `is_kept` of an earlier one.

    `digest` was computed from the exported files.
    """

    job_id: str
    step: int
    digest: str
    is_kept: bool = False


class Planned(msgspec.Struct, tag=True):
    """A plan that a job has had. `exchange` is "direct" if no shard is resident."""

    job_id: str
    node_count: int
    exchange: str
    snapshot_interval: int


class Failure(msgspec.Struct, tag=True):
    """A request that raised an error."""

    error_type: str
    message: str


Reply = Submitted | Statuses | Rows | Samples | Exported | Planned | Failure


class Request(msgspec.Struct, tag=True):
    """One request of `client`. It took effect, if at all, between the two times."""

    client: str
    operation: str
    sent_at: float
    received_at: float
    reply: Reply


Event = Start | End | Fault | Request


class RecordWriter:
    """Appends events to the file `path` from any thread."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("wb", buffering=0)
        self._lock = threading.Lock()

    def write_event(self, event: Event) -> None:
        with self._lock:
            self._file.write(msgspec.json.encode(event) + b"\n")

    def close(self) -> None:
        self._file.close()


def read_events(path: Path) -> list[Event]:
    """Return the events in the whole lines of the file `path`."""
    content = path.read_bytes()
    return msgspec.json.Decoder(Event).decode_lines(content[: content.rfind(b"\n") + 1])
