"""Collects the events of the state machines, without I/O.

Each write of a job's record has the job's events that the log lacks, so a stored change never
loses its event.
"""

from collections import deque
from collections.abc import Iterable
from itertools import islice

from msgspec.structs import replace

from soapstone.controller.environment import Environment
from soapstone.controller.records.record_size import shorten_text
from soapstone.controller.records.writer import RecordWriter
from soapstone.protocol.events import SEVERITIES, Event, EventKind
from soapstone.protocol.record import JobRecord
from soapstone.spec.redaction import redact_text

MAX_EVENT_COUNT = 100_000
MAX_MESSAGE_LENGTH = 500
MAX_JOB_NAME_LENGTH = 100
MAX_NODE_COUNT = 32
MAX_EVENTS_PER_RECORD = 8
# The events that interrupt a job until its event `recovered`.
FAULT_KINDS = ("node_lost", "fault")


class EventRecorder:
    """Keeps events in `pending` until the `EventLog` takes them.

    `interrupted_at` has, by job id, the time of the first loss or fault since its last commit.
    `inherited` has the events in the records of a takeover, until the log has examined them.
    """

    def __init__(self, environment: Environment) -> None:
        self.pending: deque[Event] = deque(maxlen=MAX_EVENT_COUNT)
        self.interrupted_at: dict[str, float] = {}
        self.inherited: list[Event] | None = []
        self._environment = environment
        self._unstored: dict[str, list[Event]] = {}
        self._unconfirmed: dict[str, list[tuple[int, Event]]] = {}

    def record_event(
        self,
        kind: EventKind,
        message: str,
        nodes: Iterable[str] = (),
        record: JobRecord | None = None,
        step: int | None = None,
    ) -> None:
        """Record an event about `nodes`, and about the job whose confirmed record is `record`."""
        self.pending.append(self._build_event(kind, message, nodes, record, step))

    def record_job_event(
        self,
        writer: RecordWriter,
        kind: EventKind,
        message: str,
        nodes: Iterable[str] = (),
        step: int | None = None,
    ) -> None:
        """Record an event of the job of `writer`, once the job's changes so far are confirmed."""
        record = writer.desired
        event = self._build_event(kind, message, nodes, record, step)
        if writer.is_idle:
            self.pending.append(event)
        else:
            self._unconfirmed.setdefault(record.job_id, []).append((record.sequence, event))

    def inherit_events(self, record: JobRecord) -> None:
        """Take the events of the stored `record`, if it is loaded at the start of the term."""
        if self.inherited is not None and record.events:
            self.inherited += record.events
            self._unstored[record.job_id] = list(record.events)

    def list_unstored_events(self, job_id: str) -> tuple[Event, ...]:
        """Return the last events of `job_id` that the log has not stored."""
        return tuple(self._unstored.get(job_id, ()))

    def mark_stored(self, events: Iterable[Event]) -> None:
        """Leave `events` out of later records."""
        for event in events:
            if (job_id := event.job_id or "") in self._unstored:
                stored = replace(event, number=0)
                self._unstored[job_id] = [item for item in self._unstored[job_id] if item != stored]
                if not self._unstored[job_id]:
                    del self._unstored[job_id]

    def set_interruption_time(self, job_id: str, unix_time: float) -> None:
        """Record that the job `job_id` has been recovering since `unix_time`."""
        elapsed_seconds = max(0.0, self._environment.get_unix_time() - unix_time)
        self.interrupted_at[job_id] = self._environment.get_time() - elapsed_seconds

    def release_events(self, record: JobRecord) -> None:
        """Move the events that have waited for the confirmed `record` to `pending`."""
        for sequence, event in self._unconfirmed.pop(record.job_id, ()):
            if sequence <= record.sequence:
                self.pending.append(event)
            else:
                self._unconfirmed.setdefault(record.job_id, []).append((sequence, event))

    def _build_event(
        self,
        kind: EventKind,
        message: str,
        nodes: Iterable[str],
        record: JobRecord | None,
        step: int | None,
    ) -> Event:
        if record is not None and kind in FAULT_KINDS:
            self.interrupted_at.setdefault(record.job_id, self._environment.get_time())
        redacted = redact_text(message)
        event = Event(
            time=self._environment.get_unix_time(),
            kind=kind,
            severity=SEVERITIES[kind],
            message=shorten_text(redacted, MAX_MESSAGE_LENGTH),
            nodes=tuple(islice(nodes, MAX_NODE_COUNT)),
            job_id=record.job_id if record else None,
            job_name=shorten_text(record.name, MAX_JOB_NAME_LENGTH) if record else None,
            step=record.step if record and step is None else step,
        )
        if record is not None:
            events = [*self._unstored.get(record.job_id, ()), event]
            self._unstored[record.job_id] = events[-MAX_EVENTS_PER_RECORD:]
        return event
