"""Has nodes write the backups that commits have pinned, one at a time for each job."""

from soapstone.controller.job.ancestry import extend_ancestors
from soapstone.controller.job.context import JobContext
from soapstone.controller.membership import Member
from soapstone.controller.replication.backup_schedule import (
    abandon_backups,
    correct_missing_backups,
    get_backup_root,
    list_uncertain_steps,
    list_waiting_pins,
)
from soapstone.controller.replication.repair import Transfer
from soapstone.controller.replication.retention import list_backup_pins
from soapstone.controller.replication.survey import Survey
from soapstone.data.roots import is_url
from soapstone.protocol.encoding import compress_value
from soapstone.protocol.messages import AbortUploads, CopyFinished, WriteBackup
from soapstone.protocol.record import FINAL_STATES, Pin
from soapstone.spec.job import Job

MAX_RETRY_DOUBLINGS = 6
# While a backup keeps its step, a job stores its latest step and the next one beside that.
RESERVED_STEP_COUNT = 2


class Backups:
    """A backup is repeated until it succeeds, and never stops the job.

    Its pin is the durable note that it is pending. `error` says why the last attempt failed.
    """

    def __init__(self, context: JobContext) -> None:
        self.error: str | None = None
        self._context = context
        self._active: tuple[int, Transfer, Pin] | None = None
        self._result: CopyFinished | None = None
        self._checked_steps: tuple[int, ...] = ()
        self._attempted_settings_version: int | None = None
        self._checked_settings_version: int | None = None
        self._url = self._last_writer = ""
        self._backup_url: str | None = None
        self._attempted_backup_url: str | None = None
        self._failure_count = 0
        self._retry_at = 0.0
        self._unfinished_uploads: set[tuple[str, int]] = set()  # Each has a backup_url and a step.

    def advance(self, job: Job, survey: Survey) -> None:
        """Start the oldest pending backup whose step is available, unless one is being written."""
        context, url = self._context, get_backup_root(job)
        self._backup_url = url
        if url != self._attempted_backup_url:  # Attempts at an earlier URL no longer count.
            self._active = self.error = None
            self._failure_count = 0
            self._retry_at = 0.0
        self._apply_result()
        if self.error is not None:
            self._free_disk_space(survey)
        if self._active is not None:
            transfer = self._active[1]
            if transfer.has_stalled():
                self._note_failure(f"node {transfer.target} made no progress")
            return
        pins = list_backup_pins(context.writer.desired.pins)
        if not pins:
            self.error = None
        elif url is None:
            self._remove_pin(pins[0])
        elif survey.is_complete and context.environment.get_time() >= self._retry_at:
            available = (pin for pin in pins if survey.is_available(pin.stored.checkpoint))
            self._start_backup(job, url, next(available, pins[0]), survey)

    def abort_abandoned_uploads(self) -> None:
        """Have a node clean the URL of each attempted backup that is no longer pending there.

        The node that wrote it may be dead, and never start again.
        """
        context = self._context
        if not (self._unfinished_uploads and context.membership.members):
            return
        record = context.writer.desired
        pins = list_backup_pins(record.pins)
        if self._active is not None and not record.is_deleted:
            pins = [*pins, self._active[2]]
        pending = {(self._backup_url, pin.stored.step) for pin in pins}
        for url, step in sorted(self._unfinished_uploads - pending):
            names = (member.node.name for member in self._list_writers())
            target = min(names, key=lambda name: name == self._last_writer)
            context.environment.send([target], AbortUploads(url=self._build_step_url(url, step)))
        self._unfinished_uploads &= pending

    def handle_copy_finished(self, message: CopyFinished) -> None:
        """Keep the result for `advance`, which knows whether `backup_url` has changed since."""
        if self._active is not None and message.copy_id == self._active[0]:
            self._result = message

    def forget_node(self, name: str) -> None:
        """Let another node write the backup of node `name`, whose session has ended."""
        if self._active is not None and self._active[1].target == name and self._result is None:
            self._active = None

    def _apply_result(self) -> None:
        """Release the pin of a backup that has been written."""
        result, self._result = self._result, None
        if self._active is None or result is None:
            return
        if result.error is None:
            writer = self._context.writer
            correct_missing_backups(writer, self._checked_steps, set(result.absent_steps))
            self._checked_settings_version = self._attempted_settings_version
            self._remove_pin(self._active[2])
            self._unfinished_uploads -= {(self._backup_url, self._active[2].stored.step)}
            self._active, self.error, self._failure_count = None, None, 0
        else:
            self._note_failure(f"{self._url}: {result.error}")

    def _free_disk_space(self, survey: Survey) -> None:
        """Give up the failing backups whose steps are on a disk that has become full."""
        context = self._context
        record = context.writer.desired
        is_held = record.is_held or record.visible_state != record.state  # Also in a `verify`.
        if record.state in FINAL_STATES or is_held:
            return
        members = context.membership.members
        for pin in list_waiting_pins(record):
            placement = survey.get_placement(pin.stored.checkpoint)
            holders = (members[name] for shard in placement for name in shard.holders)
            if pin.stored.step < record.step and any(member.is_disk_full for member in holders):
                abandon_backups(context.writer, [pin])

    def _start_backup(self, job: Job, url: str, pin: Pin, survey: Survey) -> None:
        context, checkpoint = self._context, pin.stored.checkpoint
        record = context.writer.confirmed
        if record is None or pin not in record.pins:
            return
        self._attempted_backup_url = url
        if is_url(url):  # Also without an attempt, since an earlier controller may have made one.
            self._unfinished_uploads.add((url, pin.stored.step))
        if not survey.is_available(checkpoint):
            self.error = survey.describe_missing(pin.stored)
            self._retry_at = context.environment.get_time() + context.timeouts.retry_seconds
            return
        if self._failure_count == 0:  # Chunks that were missing have returned.
            self.error = None
        step_bytes = context.membership.sum_step_bytes()
        members = self._list_writers()
        if is_url(url) and record.sizing is not None:
            state_bytes = record.sizing.state_bytes
            members.sort(
                key=lambda member: (
                    member.heartbeat.free_disk_bytes
                    < state_bytes + RESERVED_STEP_COUNT * step_bytes[member.disk_name]
                )
            )
        writer = members[self._failure_count % len(members)]
        target = writer.node.name
        timeout_seconds = context.timeouts.stall_seconds * self._get_backoff_factor()
        self._attempted_settings_version = record.get_settings_version()
        is_checked = record.get_settings_version() == self._checked_settings_version
        self._checked_steps = () if is_checked else list_uncertain_steps(record, job)
        message = WriteBackup(
            job_id=context.job_id,
            generation=survey.generation,
            copy_id=next(context.copy_ids),
            source=survey.build_location(checkpoint.key, survey.get_placement(checkpoint), target),
            job=compress_value(job),
            digest=checkpoint.row.digest,
            gradient_exponent=checkpoint.row.metrics.next_gradient_exponent,
            url=self._build_step_url(url, pin.stored.step),
            user=record.user,
            ancestors=extend_ancestors(record, job, pin.stored.step),
            account_id=record.account_id,
            checked_steps=self._checked_steps,
            reserved_bytes=RESERVED_STEP_COUNT * step_bytes[writer.disk_name],
            timeout_seconds=timeout_seconds,
            submitted_at=record.submitted_at,
        )
        self._url, self._last_writer = message.url, target
        transfer = Transfer(context, target, 2 * timeout_seconds)  # The node reports first.
        self._active = (message.copy_id, transfer, pin)
        context.environment.send([target], message)

    def _build_step_url(self, backup_url: str, step: int) -> str:
        return f"{backup_url}/{self._context.job_id}/step-{step}"

    def _list_writers(self) -> list[Member]:
        """Return the nodes to try, idle ones first. A backup to a path needs no local disk."""
        membership = self._context.membership
        connected = list(membership.members.values())
        trusted = [m for m in connected if m.node.name not in membership.quarantines]
        healthy = [m for m in trusted if membership.get_problem(m.node.name) is None]
        members = healthy or trusted or connected
        return sorted(members, key=lambda m: (m.heartbeat.worker is not None, m.node.name))

    def _get_backoff_factor(self) -> float:
        """The timeout doubles too, so that a destination that is only slow finally succeeds."""
        return 2.0 ** min(self._failure_count, MAX_RETRY_DOUBLINGS)

    def _note_failure(self, error: str) -> None:
        context = self._context
        seconds = context.timeouts.retry_seconds * self._get_backoff_factor()
        self._retry_at = context.environment.get_time() + seconds
        self._active, self.error = None, error
        self._failure_count += 1

    def _remove_pin(self, removed: Pin) -> None:
        writer = self._context.writer
        writer.update(pins=tuple(pin for pin in writer.desired.pins if pin.name != removed.name))
