"""The entries of the event log, as the metadata stores them and the API returns them."""

from typing import Annotated, Literal

import msgspec

MAX_LISTED_EVENTS = 1000

EventKind = Literal[
    "controller_active",
    "node_joined",
    "node_lost",
    "node_excluded",
    "node_drained",
    "node_undrained",
    "node_quarantined",
    "node_unquarantined",
    "job_started",
    "job_resumed",
    "job_paused",
    "job_ended",
    "loss_spike",
    "fault",
    "replan",
    "preemption",
    "restart",
    "resource_slow",
    "resource_recovered",
    "backup_written",
    "backup_failed",
    "backup_missed",
    "events_dropped",
]


class Event(msgspec.Struct, frozen=True, kw_only=True):
    """What happened to `nodes`, to a job whose last committed step was `step`, or to both.

    `sequence` rises from one stored event to the next, with gaps.
    """

    sequence: int
    unix_time: float
    kind: EventKind
    message: str
    nodes: tuple[str, ...] = ()
    job_id: str | None = None
    job_name: str | None = None
    step: int | None = None


class EventQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Selects the first `limit` events whose `sequence` exceeds `after`, or else the last ones."""

    job_id: str | None = None
    node: str | None = None
    after: Annotated[int, msgspec.Meta(ge=0)] | None = None
    limit: Annotated[int, msgspec.Meta(ge=1, le=MAX_LISTED_EVENTS)] = MAX_LISTED_EVENTS
