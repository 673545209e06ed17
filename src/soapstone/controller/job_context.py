"""What the state machines of one job share."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import count

from soapstone.controller.environment import Environment
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.records.writer import RecordWriter
from soapstone.controller.replication.paused_steps import PausedSteps
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol.events import EventKind


@dataclass(frozen=True)
class JobContext:
    """The controller's environment and membership, and the writer of the job's record.

    `reserve_taken_at` has, by node, the time of the job's last copy into reserved disk space.
    A job that `is_sealed` is of an earlier timeline: it never trains, and keeps all its files.
    """

    job_id: str
    environment: Environment
    timeouts: Timeouts
    membership: Membership
    writer: RecordWriter
    copy_ids: Iterator[int] = field(default_factory=count)
    paused_steps: PausedSteps = field(default_factory=PausedSteps)
    reserve_taken_at: dict[str, float] = field(default_factory=dict)
    is_sealed: bool = False

    def record_event(
        self, kind: EventKind, message: str, nodes: Iterable[str] = (), step: int | None = None
    ) -> None:
        """Add an event of the job to the event log. `step` defaults to the job's last one."""
        self.membership.events.record_job_event(self.writer, kind, message, nodes, step)
