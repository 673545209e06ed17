"""The states of a job's state machine, and the transitions that its components request."""

from enum import Enum, auto

import msgspec

from soapstone.protocol.record import FINAL_STATES, JobRecord, JobState


class JobPhase(Enum):
    """What a `JobMachine` is doing. Users see the coarser `JobState` of the record."""

    ADOPTING = auto()
    """Waiting for the workers of the previous controller to join."""
    PREPARING = auto()
    """Waiting for nodes, a plan and fenced stores."""
    LOADING = auto()
    """The workers have been started, and are loading their state."""
    RUNNING = auto()
    """The workers are computing steps."""
    BACKING_OFF = auto()
    """Waiting for the next attempt after a fault, with its nodes."""
    SUSPENDED = auto()
    """Waiting for the next attempt after repeated faults, without nodes."""
    AWAITING_CHUNKS = auto()
    """Waiting for a holder of missing chunks, without nodes."""
    HELD = auto()
    """Paused by a user."""
    ENDED = auto()
    """Finished, failed or cancelled."""


class Restart(msgspec.Struct, frozen=True):
    """A request to stop the workers, and to enter `state` in a new generation.

    The generation is above both the current one and `floor`. If `keeps_workers`, it gets the
    processes and the finished work of the current workers.
    """

    state: JobState
    reason: str | None
    floor: int = 0
    keeps_workers: bool = False


def get_initial_phase(record: JobRecord) -> JobPhase:
    """Return the phase in which a generation of the job of `record` begins."""
    if record.state in FINAL_STATES:
        return JobPhase.ENDED
    return JobPhase.HELD if record.is_held else JobPhase.PREPARING
