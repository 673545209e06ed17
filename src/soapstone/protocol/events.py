"""The entries of the event log. docs/monitoring.md lists the kinds."""

from typing import Annotated, Literal, get_args

import msgspec

MAX_LISTED_EVENTS = 1000
"""The default and the largest number of events in one response."""

InfoKind = Literal[
    "controller_started",
    "node_joined",
    "node_left",
    "node_drained",
    "node_undrained",
    "node_unquarantined",
    "node_removed",
    "submitted",
    "started",
    "recovered",
    "replanned",
    "resumed",
    "updated",
    "finished",
    "cancelled",
    "deleted",
    "recomputation_started",
    "recomputation_ended",
    "backup_written",
]
WarningKind = Literal[
    "node_avoided",
    "preempted",
    "paused",
    "loss_spike",
    "backup_skipped",
    "step_released",
]
ErrorKind = Literal[
    "node_lost",
    "node_missing",
    "node_quarantined",
    "store_failed",
    "link_failed",
    "fault",
    "failed",
    "recomputation_failed",
    "backup_failed",
]
EventKind = InfoKind | WarningKind | ErrorKind
Severity = Literal["info", "warning", "error"]

SEVERITIES: dict[str, Severity] = {
    **dict.fromkeys(get_args(InfoKind), "info"),
    **dict.fromkeys(get_args(WarningKind), "warning"),
    **dict.fromkeys(get_args(ErrorKind), "error"),
}


class Event(msgspec.Struct, frozen=True, kw_only=True, gc=False):
    """Something that has happened to a job, to nodes, or to the cluster."""

    number: int = 0  # It rises along the log, by any amount.
    time: float  # In Unix seconds.
    kind: str  # An `EventKind` of the release that has recorded the event.
    severity: Severity
    message: str
    nodes: tuple[str, ...] = ()
    job_id: str | None = None
    job_name: str | None = None
    step: int | None = None  # The job's last committed step, or the step that the event is about.


class EventQuery(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Selects the last `limit` matching events before `before`, or the first ones after `after`."""

    job_id: str | None = None
    node: str | None = None
    only_problems: bool = False  # Leaves out the severity "info".
    after: int | None = None
    before: int | None = None
    limit: Annotated[int, msgspec.Meta(ge=0, le=MAX_LISTED_EVENTS)] = MAX_LISTED_EVENTS

    def matches(self, event: Event) -> bool:
        """Return whether `event` has the query's job, node and severity."""
        return (
            self.job_id in (None, event.job_id)
            and (self.node is None or self.node in event.nodes)
            and not (self.only_problems and event.severity == "info")
        )
