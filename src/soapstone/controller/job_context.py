"""What the state machines of one job share."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import count

from soapstone.controller.environment import Environment
from soapstone.controller.nodes.disk_account import DiskAccount
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.records.writer import RecordWriter
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol.events import EventKind


@dataclass(frozen=True)
class JobContext:
    """The controller's environment, membership and `disks`, and the writer of the job's record.

    `copy_ids` numbers the copies and backups of all jobs during one term.
    A job that `is_sealed` is of an earlier timeline: it never trains, and keeps all its files.
    """

    job_id: str
    environment: Environment
    timeouts: Timeouts
    membership: Membership
    writer: RecordWriter
    disks: DiskAccount
    copy_ids: Iterator[int] = field(default_factory=count)
    is_sealed: bool = False

    def record_event(
        self, kind: EventKind, message: str, nodes: Iterable[str] = (), step: int | None = None
    ) -> None:
        """Add an event of the job to the event log. `step` defaults to the job's last one."""
        self.membership.events.record_job_event(self.writer, kind, message, nodes, step)
