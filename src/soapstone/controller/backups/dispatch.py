"""Has nodes write the backups that commits have pinned, one at a time for each job."""

import logging
from collections.abc import Set

from msgspec.structs import replace

from soapstone.controller.backups.backup_digests import compare_digests
from soapstone.controller.backups.backup_schedule import (
    MAX_WAITING_STEP_COUNT,
    abandon_backups,
    correct_missing_backups,
    get_backup_root,
    list_missing_steps,
    list_uncertain_steps,
    list_waiting_pins,
    remove_missing_backup,
)
from soapstone.controller.backups.backup_visibility import (
    BackupVisibility,
    list_hosts,
    list_node_ids,
)
from soapstone.controller.backups.followers import can_read, select_followers
from soapstone.controller.backups.written_backups import record_backups
from soapstone.controller.job_context import JobContext
from soapstone.controller.nodes.membership import BackupLeader, Member, abbreviate_list
from soapstone.controller.records.ancestry import extend_ancestors
from soapstone.controller.records.digests import CommittedDigests
from soapstone.controller.replication.placement import COPY_COUNT
from soapstone.controller.replication.retention import list_backup_pins
from soapstone.controller.replication.survey import Availability, Survey
from soapstone.controller.replication.transfers import Transfer
from soapstone.data.roots import is_url
from soapstone.planner.memory.backups import PROCESS_BYTES, estimate_upload_bytes
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.encoding import compress_value
from soapstone.protocol.messages import CopyFinished, WriteBackup
from soapstone.protocol.record import FINAL_STATES, Pin
from soapstone.spec.commit_streams import count_max_streams
from soapstone.spec.job import Job
from soapstone.spec.store_buffers import estimate_large_bytes

logger = logging.getLogger(__name__)

MAX_RETRY_DOUBLINGS = 6
# While a backup keeps its step, a job stores its latest step and the next one beside that.
RESERVED_STEP_COUNT = 2
# A smaller backup takes about a second of CPU time, which the lowest priority could make a minute.
MIN_LOW_PRIORITY_BYTES = 1 << 28


class Backups:
    """Has nodes write one job's pending backups.

    A backup is repeated until it succeeds, and never stops the job. Its pin is the durable record
    that it is pending. `error` says why the last attempt failed. A backup to a path stays pending
    until another host has found it too: see `BackupVisibility`.
    """

    def __init__(self, context: JobContext) -> None:
        self.error: str | None = None
        self.digests = CommittedDigests(context.environment, context.writer)
        self._context = context
        self._active: tuple[int, Transfer, Pin] | None = None
        self._result: CopyFinished | None = None
        self._is_check_only = False
        self._visibilities: dict[StateKey, BackupVisibility] = {}
        self._unshared_hosts: set[str] = set()  # They may lack the mount, and are tried last.
        self._checked_steps: tuple[int, ...] = ()
        self._is_check_due = True
        self._is_checking = False
        self._url = ""
        self._last_writer = ""
        self._last_host = ""
        self._attempted_backup_url: str | None = None
        self._failure_count = 0
        self._retry_at = 0.0
        self._leader = BackupLeader(lambda: bool(list_backup_pins(context.writer.desired.pins)))

    def advance(self, job: Job, survey: Survey) -> None:
        """Start the oldest pending backup whose step is available, unless one is being written."""
        self._advance_backups(job, survey)
        self._reserve_memory(get_backup_root(job))

    def _advance_backups(self, job: Job, survey: Survey) -> None:
        context = self._context
        url = get_backup_root(job)
        if url != self._attempted_backup_url:  # Attempts at an earlier URL no longer count.
            self._active = None
            self.error = None
            self._failure_count = 0
            self._retry_at = 0.0
            self._visibilities = {}
            self._unshared_hosts = set()
        self._apply_result()
        if self.error is not None:
            self._free_disk_space(survey)
        if self._active is not None:
            transfer = self._active[1]
            # A result that waits for the history outlasts the session of its node.
            if transfer.target in context.membership.members and transfer.has_stalled():
                self._record_failure(f"node {transfer.target} made no progress")
            return
        self._abandon_unconfirmed_backups()
        pins = list_backup_pins(context.writer.desired.pins)
        keys = [pin.stored.checkpoint.key for pin in pins]
        if any(item.writer_hosts and key not in keys for key, item in self._visibilities.items()):
            self.schedule_check()  # A written backup has been given up.
        self._visibilities = {
            key: self._visibilities.get(key) or BackupVisibility() for key in keys
        }
        if not pins:
            self.error = None
        elif url is None:
            self._remove_pin(pins[0])
        elif survey.is_complete and context.environment.get_time() >= self._retry_at:
            self._start_next_backup(job, url, pins, survey)

    def handle_copy_finished(self, message: CopyFinished) -> None:
        """Keep the result for `advance`, which knows whether `backup_url` has changed since."""
        if self._active is not None and message.copy_id == self._active[0]:
            self._result = message
            self.digests.discard_page()

    def list_unconfirmed_keys(self) -> set[StateKey]:
        """Return the keys of the written backups that other hosts fail to confirm."""
        record = self._context.writer.desired
        membership = self._context.membership
        is_training = record.state not in FINAL_STATES and not record.is_held
        return {
            key
            for key, item in self._visibilities.items()
            if item.failure_count or (is_training and item.is_awaiting_host(membership))
        }

    def list_dispensable_keys(self, survey: Survey) -> set[StateKey]:
        """Return the keys of the pending backups that are written, or whose steps are lost."""
        pins = list_backup_pins(self._context.writer.desired.pins)
        return self.list_unconfirmed_keys().union(
            pin.stored.checkpoint.key
            for pin in pins
            if survey.get_availability(pin.stored.checkpoint) is Availability.MISSING
        )

    def schedule_check(self) -> None:
        """Have the next backup look for the missing ones, also if a check is under way."""
        self._is_check_due = True
        self._is_checking = False

    def forget_node(self, name: str) -> None:
        """Let another node write the backup of node `name`, whose session has ended."""
        if self._active is not None and self._active[1].target == name and self._result is None:
            self._active = None

    def _reserve_memory(self, url: str | None) -> None:
        """Have other jobs' plans count the writer on the leader of the next or active attempt."""
        membership = self._context.membership
        leader = self._leader
        if url is None or not leader.is_needed():
            leader.name = ""
            return
        if self._active is not None:
            leader.name = self._active[1].target
        elif leader.name not in membership.members:
            leader.name = next((member.node.name for member in self._list_writers(url)), "")
        leader.memory_bytes = self._estimate_memory_bytes(url)
        membership.backup_leaders[self._context.job_id] = leader

    def _estimate_memory_bytes(self, url: str) -> int:
        """Return the memory of a writer. An earlier release's sizing has no `writer_bytes`."""
        sizing = self._context.writer.desired.sizing
        return max(PROCESS_BYTES, sizing.writer_bytes if sizing else 0) + estimate_upload_bytes(url)

    def _lacks_memory(self, member: Member, url: str) -> bool:
        """Return whether another job's worker leaves too little of `member` for a writer."""
        worker = member.heartbeat.worker
        if worker is None or worker.job_id == self._context.job_id:
            return False
        # The store's buffers are planned, but take memory only while they are used.
        buffer_bytes = estimate_large_bytes(count_max_streams(member.node.cores))
        used_bytes = member.heartbeat.memory_bytes + buffer_bytes
        return used_bytes + self._estimate_memory_bytes(url) > member.node.memory_bytes

    def _apply_result(self) -> None:
        """Release the pin of a backup that has been written, and that other hosts have too."""
        result = self._result
        self._result = None
        if self._active is None or result is None:
            return
        if result.error is not None:
            self._record_failure(f"{self._url}: {result.error}")
            return
        result = compare_digests(result, self._context.writer.desired, self.digests)
        if result.step_digests:
            self._result = result
            return
        pin = self._active[2]
        self._active = None
        visibility = self._get_visibility(pin)
        visibility.found_steps |= set(self._checked_steps).difference(result.absent_steps)
        visibility.writerless_steps.update(result.writerless_steps)
        # A copy without a writer confirms nothing. A write adds the writer to its manifest.
        if self._is_check_only and (
            pin.stored.step in result.absent_steps or not result.writer_nodes
        ):
            visibility.failed_hosts.add(self._last_host)
        elif is_url(self._url):
            self._complete_backup(pin, set())
        else:
            self._apply_copy(pin, result)

    def _apply_copy(self, pin: Pin, result: CopyFinished) -> None:
        """Complete a backup to a path if the copy of `result` is shared, or each host has one."""
        membership = self._context.membership
        visibility = self._get_visibility(pin)
        host = membership.known[self._last_writer].host
        if visibility.record_copy(host, result.writer_nodes, membership):
            visibility.found_steps -= set(result.absent_steps)  # Those are on a local disk.
            hosts = list_hosts(result.writer_nodes, membership)
            self._complete_backup(pin, set(visibility.writer_hosts) - hosts)
            return
        self.error = None
        self._failure_count = 0
        visibility.absent_steps.update(result.absent_steps)
        if visibility.list_remaining_hosts(membership) or visibility.is_awaiting_host(membership):
            return
        missing_steps = list_missing_steps(self._context.writer.desired.missing_backups)
        visibility.found_steps -= visibility.list_local_steps().intersection(missing_steps)
        hosts = set(visibility.writer_hosts)
        self._complete_backup(pin, hosts if len(hosts) > 1 else set())

    def _complete_backup(self, pin: Pin, unconfirmed_hosts: set[str]) -> None:
        visibility = self._visibilities.pop(pin.stored.checkpoint.key)
        if hosts := unconfirmed_hosts - self._unshared_hosts:
            logger.warning(
                "other hosts did not find %s after %s wrote it; mount its file system on all nodes",
                self._url,
                abbreviate_list(sorted(hosts)),
            )
            self._unshared_hosts |= hosts
        written_steps = {pin.stored.step}
        if self._is_checking:
            written_steps |= visibility.found_steps
            absent_steps = set(self._checked_steps) - visibility.found_steps
            correct_missing_backups(self._context.writer, self._checked_steps, absent_steps)
            self._is_check_due = False
        assert self._attempted_backup_url is not None
        record_backups(self._context.writer, self._attempted_backup_url, sorted(written_steps))
        self._remove_pin(pin)
        self._context.record_event("backup_written", self._url, step=pin.stored.step)
        remove_missing_backup(self._context.writer, pin.stored.step)  # A commit may have listed it.
        self.error = None
        self._failure_count = 0

    def _get_visibility(self, pin: Pin) -> BackupVisibility:
        return self._visibilities[pin.stored.checkpoint.key]

    def _abandon_unconfirmed_backups(self) -> None:
        """Keep written backups that other hosts fail to confirm from displacing unwritten ones.

        They count as missing until the check of a later backup finds them.
        """
        keys = self.list_unconfirmed_keys()
        pins = list_waiting_pins(self._context.writer.desired) if keys else []
        if len(pins) >= MAX_WAITING_STEP_COUNT:
            unconfirmed = [pin for pin in pins if pin.stored.checkpoint.key in keys]
            abandon_backups(self._context.writer, unconfirmed)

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

    def _start_next_backup(self, job: Job, url: str, pins: list[Pin], survey: Survey) -> None:
        """Start the first due backup of `pins`, preferring available steps without a failure.

        A written backup that waits for other hosts to confirm it delays no later one.
        """
        membership = self._context.membership
        if ready := [p for p in pins if not self._get_visibility(p).is_awaiting_host(membership)]:
            now = self._context.environment.get_time()
            if due := [pin for pin in ready if self._get_visibility(pin).retry_at <= now]:
                due.sort(key=lambda pin: self._get_visibility(pin).failure_count > 0)
                available = (pin for pin in due if survey.is_available(pin.stored.checkpoint))
                self._start_backup(job, url, next(available, due[0]), survey)
        elif not membership.is_awaiting_return():
            self.error = (
                f"{self._build_step_url(url, pins[0].stored.step)} is written, but counts only "
                "once another host has found it, or `drain` has given up the others"
                + membership.describe_unavailable()
            )

    def _start_backup(self, job: Job, url: str, pin: Pin, survey: Survey) -> None:
        context = self._context
        checkpoint = pin.stored.checkpoint
        record = context.writer.confirmed
        if record is None or pin not in record.pins:
            return
        self._attempted_backup_url = url
        visibility = self._get_visibility(pin)
        checking_hosts = visibility.list_checking_hosts(context.membership)
        if not (checking_hosts or survey.is_available(checkpoint)):
            self.error = survey.describe_missing(pin.stored)
            self._retry_at = context.environment.get_time() + context.timeouts.retry_seconds
            return
        failure_count = self._failure_count + visibility.failure_count
        if failure_count == 0:  # Chunks that were missing have returned.
            self.error = None
        count_step_bytes = context.disks.count_reserved_bytes
        self._is_check_only = bool(checking_hosts)
        if checking_hosts:
            members = self._list_writers(url, checking_hosts)
        else:
            members = self._list_writers(url, visibility.list_remaining_hosts(context.membership))
            visibility.failed_hosts.clear()
        if is_url(url) and record.sizing is not None:
            state_bytes = record.sizing.state_bytes  # It may have to stage a part that large.
            members.sort(
                key=lambda member: (
                    member.heartbeat.free_disk_bytes
                    < state_bytes + RESERVED_STEP_COUNT * count_step_bytes(member.disk_name)
                )
            )
        placement = survey.get_placement(checkpoint)
        if not checking_hosts:
            readers = [m for m in members if can_read(context.membership, m.node.name, placement)]
            members = readers or members
        step_url = self._build_step_url(url, pin.stored.step)
        members.sort(key=lambda member: step_url not in member.join.backup_urls)
        writer = members[failure_count % len(members)]
        target = writer.node.name
        timeout_seconds = context.timeouts.stall_seconds * _get_backoff_factor(failure_count)
        self._is_checking = self._is_check_due
        desired = context.writer.desired  # `record` may lack steps that were just given up.
        self._checked_steps = list_uncertain_steps(desired) if self._is_checking else ()
        own_steps = (pin.stored.step,) if self._is_check_only else ()
        message = WriteBackup(
            job_id=context.job_id,
            generation=survey.generation,
            copy_id=next(context.copy_ids),
            source=survey.build_location(checkpoint.key, placement, target),
            job=b"" if self._is_check_only else compress_value(job),
            digest=checkpoint.row.digest,
            gradient_exponent=checkpoint.row.metrics.next_gradient_exponent,
            optimizer_scalars=checkpoint.row.metrics.optimizer_scalars,
            url=step_url,
            user=record.user,
            ancestors=extend_ancestors(record, pin.stored.step, context.membership.cluster_id),
            account_id=record.account_id,
            checked_steps=(*self._checked_steps, *own_steps),
            reserved_bytes=RESERVED_STEP_COUNT * count_step_bytes(writer.disk_name),
            timeout_seconds=timeout_seconds,
            is_check_only=self._is_check_only,
            writer_nodes=list_node_ids(writer.node.host, context.membership),
            has_low_priority=self._estimate_state_bytes() >= MIN_LOW_PRIORITY_BYTES,
        )
        if not self._is_check_only:
            followers = select_followers(context.membership, target, message.source.stores.keys())
            followers = tuple(
                f for f in followers if can_read(context.membership, f.name, placement)
            )
            message = replace(message, followers=followers)
        self._url = message.url
        self._last_writer = target
        self._last_host = writer.node.host
        transfer = Transfer(context, target, 2 * timeout_seconds)  # The node reports first.
        self._active = (message.copy_id, transfer, pin)
        context.environment.send([target], message)

    def _estimate_state_bytes(self) -> int:
        """Return the size of one step, or 0 for a job that has no sizing and is not running."""
        context = self._context
        if (sizing := context.writer.desired.sizing) is not None:
            return sizing.state_bytes
        return sum(context.disks.get_holder_bytes(context.job_id).values()) // COPY_COUNT

    def _build_step_url(self, backup_url: str, step: int) -> str:
        return f"{backup_url}/{self._context.job_id}/step-{step}"

    def _list_writers(self, url: str, hosts: Set[str] = frozenset()) -> list[Member]:
        """Return the nodes to try, and only those of `hosts` if there are any.

        Those with memory for a writer come first, idle ones before others. A backup to a path needs
        no local disk.
        """
        membership = self._context.membership
        connected = [m for m in membership.members.values() if not hosts or m.node.host in hosts]
        trusted = [m for m in connected if m.node.name not in membership.quarantines]
        healthy = [m for m in trusted if membership.get_problem(m.node.name) is None]
        members = healthy or trusted or connected
        members.sort(key=lambda m: (m.heartbeat.worker is not None, m.node.name))
        members.sort(key=lambda m: m.node.name != self._leader.name and self._lacks_memory(m, url))
        return sorted(members, key=lambda m: m.node.host in self._unshared_hosts)

    def _record_failure(self, error: str) -> None:
        """End the active attempt, and schedule a retry.

        A failed check sets no `error`: another host repeats it, or writes the backup.
        """
        if self._active is not None and self._is_check_only:
            self._get_visibility(self._active[2]).failed_hosts.add(self._last_host)
            self._unshared_hosts.add(self._last_host)
            self._active = None
            return
        visibility = self._get_visibility(self._active[2]) if self._active else None
        if self._active is not None and error != self.error:
            step = self._active[2].stored.step
            self._context.record_event("backup_failed", error, [self._last_writer], step)
        self._active = None
        self.error = error
        if visibility and visibility.writer_hosts:
            self.error += (
                f". {abbreviate_list(visibility.writer_hosts)} wrote this backup, but "
                f"{self._last_host} can neither find nor write it; "
                "mount its file system on all nodes"
            )
            visibility.retry_at = self._get_retry_time(visibility.failure_count)
            visibility.failure_count += 1
        else:
            self._retry_at = self._get_retry_time(self._failure_count)
            self._failure_count += 1

    def _get_retry_time(self, failure_count: int) -> float:
        seconds = self._context.timeouts.retry_seconds * _get_backoff_factor(failure_count)
        return self._context.environment.get_time() + seconds

    def _remove_pin(self, removed: Pin) -> None:
        writer = self._context.writer
        writer.update(pins=tuple(pin for pin in writer.desired.pins if pin.name != removed.name))


def _get_backoff_factor(failure_count: int) -> float:
    """Return the factor on the retry delay and on the timeout after `failure_count` failures.

    The timeout grows too, so that a destination that is only slow finally succeeds.
    """
    return 2.0 ** min(failure_count, MAX_RETRY_DOUBLINGS)
