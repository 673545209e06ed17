"""Turns a job's transitions into events, and links each resumption to its cause."""

from soapstone.controller.job.context import JobContext
from soapstone.controller.job.phases import Restart
from soapstone.controller.job.plans import PlanSelector
from soapstone.controller.job.run import Run
from soapstone.protocol.record import FINAL_STATES, JobRecord
from soapstone.spec.units import format_seconds


class JobEvents:
    """`used_nodes` are those of the last run, until the job is queued, paused by a user or ended.

    So all nodes that fail together are linked to the job, although the first has ended its run.
    """

    def __init__(self, context: JobContext) -> None:
        self.used_nodes: set[str] = set()
        self._context = context
        self._plan_id = context.writer.desired.plan_id
        self._has_run = context.writer.desired.latest is not None
        self._interruption: tuple[str, float] | None = None
        self._causing_nodes: set[str] = set()
        self._pause_reason: str | None = None
        self._is_taking_over = context.writer.desired.state == "running"
        if self._is_taking_over:
            self._interruption = ("the controller changed", context.environment.get_time())

    def record_loss(self, name: str) -> None:
        """Record that node `name` has disconnected, if it is one of `used_nodes`."""
        if name in self.used_nodes:
            self._add_loss(name, "disconnected")

    def record_takeover(self, plans: PlanSelector) -> None:
        """Record the workers that failed with the last controller. The others have joined."""
        if self._is_taking_over and plans.current is not None:
            for name in plans.current.outline.nodes:
                if name not in self._context.membership.members:
                    self._add_loss(name, "has not joined the new controller")
        self._is_taking_over = False

    def record_restart(self, restart: Restart, has_workers: bool) -> None:
        """Record `restart`, unless it ends the job, which counts only when it is confirmed."""
        context = self._context
        reason = (restart.reason or f"the job is {restart.state}").removeprefix("recovering: ")
        if restart.state in ("queued", *FINAL_STATES) or context.writer.desired.is_held:
            self.used_nodes = set()
        if has_workers:
            self._interruption = (reason, context.environment.get_time())
            self._causing_nodes.update(restart.cause.nodes)
        is_loss = restart.cause.kind == "node_lost"  # `record_loss` has added its event.
        if restart.state == "paused":
            self.record_pause(reason)
        elif has_workers and restart.state not in FINAL_STATES and not is_loss:
            context.add_event(restart.cause.kind, reason, restart.cause.nodes)

    def record_pause(self, reason: str | None) -> None:
        """Record a pause, unless the job has not run since one for the same `reason`."""
        if reason is not None and reason != self._pause_reason:
            self._pause_reason = reason
            self._context.add_event("job_paused", reason, self._causing_nodes)

    def record_start(self, run: Run) -> None:
        """Record that the workers of `run` have loaded their state."""
        context = self._context
        plan_id = context.writer.desired.plan_id
        node_count = run.outline.node_count
        message = f"from step {run.start_step} on {node_count} node{'s' * (node_count != 1)}"
        if self._plan_id not in (None, plan_id):
            message += " with a new plan"
        if self._interruption is not None:
            reason, interrupted_at = self._interruption
            seconds = context.environment.get_time() - interrupted_at
            message += f", after {format_seconds(seconds)} ({reason})"
        if self._has_run:
            context.add_event("job_resumed", f"resumed {message}", self._causing_nodes)
        else:
            context.add_event("job_started", f"started {message}", self._causing_nodes)
        self._plan_id = plan_id
        self._has_run = True
        self._interruption = None
        self._causing_nodes = set()
        self._pause_reason = None

    def record_confirmation(self, previous: JobRecord, record: JobRecord) -> None:
        """Record the end of the job, and missed backups, if `previous` did not have them."""
        events = self._context.membership.events
        if (count := record.missing_backups.count - previous.missing_backups.count) > 0:
            events.add_event("backup_missed", f"due backups skipped: {count}", record=record)
        if record.state in FINAL_STATES and record.state != previous.state:
            suffix = f": {record.reason}" if record.reason else ""
            events.add_event("job_ended", record.state + suffix, record=record)

    def _add_loss(self, name: str, message: str) -> None:
        context = self._context
        self._causing_nodes.add(name)
        context.membership.events.add_node_event("node_lost", message, name, context.writer.desired)
