"""What the state machines of one job share."""

from dataclasses import dataclass

from soapstone.protocol.environment import Environment
from soapstone.protocol.membership import Membership
from soapstone.protocol.timeouts import Timeouts
from soapstone.protocol.writer import RecordWriter


@dataclass(frozen=True)
class JobContext:
    """The controller's environment and membership, and the writer of the job's record."""

    job_id: str
    environment: Environment
    timeouts: Timeouts
    membership: Membership
    writer: RecordWriter
