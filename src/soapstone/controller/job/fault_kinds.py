"""The faults that end a run, and what each kind says about its cause. See journal/blame.md."""

from enum import Enum, auto
from typing import Literal, NamedTuple

import msgspec

from soapstone.protocol.messages import FailureKind

FaultKind = FailureKind | Literal["disconnect", "silence", "stall"]


class FaultCause(Enum):
    """What a fault points to. Faults of a `JOB` never affect the nodes of other jobs."""

    JOB = auto()
    NODE = auto()
    LINK = auto()
    DISK = auto()


class FaultRule(NamedTuple):
    """How faults of one kind are treated.

    The job avoids a node from its `suspicion_count`th fault. It may fail from `max_attempts`
    faults in one step, once they have shown that no node is to blame. A fault that has moved
    between nodes `max_move_count` times follows the job. One that `keeps_workers` casts no doubt on
    what the remaining workers have computed.
    """

    cause: FaultCause
    suspicion_count: int = 1
    max_attempts: int | None = None
    max_move_count: int = 20
    keeps_workers: bool = False


FAULT_RULES: dict[FaultKind, FaultRule] = {
    "input": FaultRule(FaultCause.JOB, max_attempts=1),
    # One node's copy or page cache may be damaged, so a second node must find a change too.
    "data_changed": FaultRule(FaultCause.JOB, max_attempts=2, max_move_count=2),
    "overflow": FaultRule(FaultCause.JOB, max_attempts=2, max_move_count=5),
    "memory": FaultRule(FaultCause.JOB, max_attempts=3),
    "data_unavailable": FaultRule(FaultCause.JOB, suspicion_count=2),
    "stall": FaultRule(FaultCause.JOB),
    "load": FaultRule(FaultCause.JOB, suspicion_count=3, keeps_workers=True),
    "system": FaultRule(FaultCause.NODE),
    "allocation": FaultRule(FaultCause.NODE, max_attempts=3),
    "internal": FaultRule(FaultCause.NODE, max_attempts=3),
    "crash": FaultRule(FaultCause.NODE, suspicion_count=2, max_attempts=20, keeps_workers=True),
    "silence": FaultRule(FaultCause.NODE, suspicion_count=2, keeps_workers=True),
    "corruption": FaultRule(FaultCause.NODE, suspicion_count=3),
    "miscomputation": FaultRule(FaultCause.NODE),
    "disconnect": FaultRule(FaultCause.NODE, keeps_workers=True),
    "peer": FaultRule(FaultCause.LINK, suspicion_count=2, keeps_workers=True),
    "store": FaultRule(FaultCause.DISK, suspicion_count=2, keeps_workers=True),
}

# The kinds of fault that a failed link causes.
NETWORK_FAULT_KINDS = ("peer", "load", "store", "stall")


class Fault(msgspec.Struct, frozen=True):
    """Why a run cannot continue. It occurred on the `suspects`, or between one and `peer`."""

    kind: FaultKind
    reason: str
    suspects: tuple[str, ...] = ()
    peer: str | None = None

    @property
    def rule(self) -> FaultRule:
        """How the fault is treated."""
        return FAULT_RULES[self.kind]
