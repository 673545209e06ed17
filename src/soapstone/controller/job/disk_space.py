"""Lets a run start, or pass a kept step, only if its disks have room for its next two steps.

A shortage is met in this order: `DiskRelief` moves copies, the job leaves out the short disks,
`DiskRelief` releases its optional steps, and it waits in the queue or tries without the space.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from math import inf

from soapstone.controller.environment import PlanOutline
from soapstone.controller.job.fault_kinds import Fault
from soapstone.controller.job.phases import Restart
from soapstone.controller.job.plans import PlanSelector
from soapstone.controller.job.run import Run
from soapstone.controller.job_context import JobContext
from soapstone.controller.nodes.disk_account import (
    RELEASE_PERIODS,
    DiskBytes,
    Remedy,
    Shortage,
)
from soapstone.controller.nodes.membership import Member, is_space_error
from soapstone.controller.replication.chunk_sizes import ChunkSizes
from soapstone.controller.replication.offload import OffloadPlanner
from soapstone.controller.replication.placement import COPY_COUNT, count_hosts
from soapstone.controller.replication.replicas import Replicas
from soapstone.controller.replication.retention import MAX_SHARE_RATIO, REQUIRED_FREE_STEPS
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.record import PROGRESS_PIN, JobState, Pin, StoredCheckpoint
from soapstone.spec.job import Resources

# The space of a step with its indexes and padding, over that of its state.
OVERHEAD_RATIO = 1.02
# That ratio rises by this much whenever a disk fills that seemed to have room, until a commit.
OVERHEAD_INCREMENT = 0.25
MAX_OVERHEAD_RATIO = 2.0


class DiskSpace:
    """One job's side of the `DiskAccount`."""

    def __init__(self, context: JobContext, replicas: Replicas, plans: PlanSelector) -> None:
        self._context = context
        self._disks = context.disks
        self._replicas = replicas
        self._plans = plans
        self._sizes: ChunkSizes | None = None
        self._overhead_ratio = OVERHEAD_RATIO
        self._has_had_room = False
        self._is_interrupted = False  # A fault has ended the job's last run.
        self._may_avoid_disks = True
        self._decision_at: float | None = None
        self._reported_at = -inf
        self._growth_bytes: DiskBytes = Counter()  # What the restart of `find_restart` is for.
        self._released_disks: set[str] = set()
        self._pinned: tuple[Run, dict[StateKey, StoredCheckpoint]] | None = None

    @property
    def sizes(self) -> ChunkSizes | None:
        """The sizes of the job's chunks, if it has had a plan."""
        plan = self._plans.current
        if plan is not None and (self._sizes is None or self._sizes.outline is not plan.outline):
            self._sizes = ChunkSizes(plan.outline)
        return self._sizes

    def count_held_bytes(self, stored: StoredCheckpoint) -> DiskBytes:
        """Return the space that the state `stored` takes on each disk, without a redo log."""
        placement = self._replicas.survey.get_placement(stored.checkpoint)
        sizes = self.sizes
        return self._disks.sum_by_disk(sizes.count_holder_bytes(placement) if sizes else {})

    def check_run(self, run: Run, resources: Resources) -> tuple[JobState, str] | None:
        """Return the state and reason of a job whose `run` must wait, or reserve its space."""
        job_id = self._context.job_id
        members = self._context.membership.members
        if reason := self._disks.explain_deferral(job_id):
            return "queued", reason
        if not self._replicas.repair.is_free_space_known(run.holdings):
            return "starting", "waiting for copies that take the next step's space"
        if any(members[name].heartbeat_at < self._reported_at for name in run.holdings):
            return "starting", "waiting for the nodes to report their free disk space"
        step_bytes = self._disks.sum_by_disk(run.step_bytes)
        needed_bytes = self._count_needed_bytes(step_bytes, run.outline)
        shortage = self._check_space(needed_bytes)
        if not self._replicas.trimming.free_disk_space(run.placement, run.step_bytes):
            return "starting", "moving copies to free disk space for the next step"
        if shortage and (outcome := self._handle_shortage(shortage, run, resources)):
            return outcome
        self._has_had_room = shortage is None
        self._is_interrupted = False
        self._may_avoid_disks = True
        self._decision_at = None
        self._growth_bytes = Counter()
        self._disks.reserve_run(job_id, run.step_bytes, needed_bytes)
        return None

    def request_full_disks(
        self, resources: Resources, may_run: Callable[[Sequence[Member]], bool]
    ) -> None:
        """Ask for space on as few full disks as the job needs until it `may_run` on the members.

        Only a job that a fault has interrupted asks, since another may not get their nodes.
        """
        context = self._context
        plan = self._plans.current
        sizes = plan.outline if plan else None
        members = context.membership.members.values()
        full = [member for member in members if member.is_disk_full and not member.is_leaving]
        is_next = self._is_interrupted and context.job_id not in self._disks.blocked_ids
        if sizes is None or not (full and is_next):
            return
        optional_bytes = self._disks.shortages.get(context.job_id, Shortage()).optional_bytes
        full.sort(key=lambda item: -item.heartbeat.free_disk_bytes - optional_bytes[item.disk_name])
        writable = context.membership.list_writable()
        counts = range(1, len(full) + 1)
        if count := next((n for n in counts if may_run([*writable, *full[:n]])), 0):
            node_count = min(len(writable) + count, resources.max_nodes or len(members))
            share_bytes = _count_share_bytes(sizes, node_count)
            node_bytes = {member.node.name: share_bytes for member in full[:count]}
            self._check_space(self._count_needed_bytes(self._disks.sum_by_disk(node_bytes), sizes))

    def add_fault(self, fault: Fault) -> None:
        """Ask for more space from now on if `fault` shows that the estimate was too low."""
        self._is_interrupted = True
        if self._has_had_room and is_space_error(fault.reason):
            ratio = self._overhead_ratio + OVERHEAD_INCREMENT
            self._overhead_ratio = min(ratio, MAX_OVERHEAD_RATIO)

    def add_release(self, disk_names: Iterable[str]) -> None:
        """Note that optional steps on `disk_names` have been released for this job."""
        self._released_disks.update(disk_names)
        self._growth_bytes = Counter()

    def can_keep_step(self, run: Run) -> bool:
        """Return whether `run` can keep one more step, and leave room for every job's next one.

        A short disk does not prevent that if other disks can take its part of the step.
        """
        disks, job_id = self._disks, self._context.job_id
        step_count = REQUIRED_FREE_STEPS + self._count_unreported_steps(run)
        step_bytes = disks.sum_by_disk(run.step_bytes)

        def count_surplus_bytes(disk: str) -> int:
            other_bytes = int((MAX_SHARE_RATIO - 1) * disks.count_reserved_bytes(disk, job_id))
            other_bytes += disks.count_awaited_bytes(disk) + disks.count_paused_bytes(disk, job_id)
            own_bytes = int(OVERHEAD_RATIO * step_count * step_bytes[disk])
            return disks.count_spare_bytes(disk, job_id) - own_bytes - other_bytes

        short_bytes = Counter(
            {d: size for d, size in step_bytes.items() if count_surplus_bytes(d) < 0}
        )
        if not short_bytes or self.sizes is None:
            return not short_bytes
        membership = self._context.membership
        targets = [member for member in membership.list_writable() if member.is_reliable_holder]
        names = {member.disk_name for member in targets}
        spare_bytes = Counter({disk: count_surplus_bytes(disk) // step_count for disk in names})
        planner = OffloadPlanner(membership.members, targets, short_bytes, spare_bytes)
        planner.plan_moves(run.placement, self.sizes)
        return all(
            size <= len(run.placement) for size in planner.missing_bytes.values()
        )  # Rounding.

    def can_replace_step(self, run: Run, kept: StoredCheckpoint) -> bool:
        """Return whether `run` has room to keep its newest step in place of `kept`."""
        step_bytes = self._disks.sum_by_disk(run.step_bytes)
        if sum(pin.stored.step == kept.step for pin in self._context.writer.desired.pins) == 1:
            step_bytes -= self.count_held_bytes(kept)
        return not self._lacks_space(run, step_bytes)

    def observe_commit(self, run: Run, key: StateKey, previous_pins: Collection[Pin]) -> None:
        """Account for the committed state `key`, before the survey has forgotten released ones."""
        self._overhead_ratio = OVERHEAD_RATIO
        if self._pinned is None or self._pinned[0] is not run:
            self._pinned = run, _index_pins(previous_pins)
            self._disks.reserve_run(self._context.job_id, run.step_bytes)
        previous, pinned = self._pinned[1], _index_pins(self._context.writer.desired.pins)
        self._pinned = run, pinned
        if not (added_keys := pinned.keys() - previous.keys()):
            return
        growth_bytes = self._disks.sum_by_disk(run.step_bytes if key in added_keys else {})
        for added in added_keys - {key}:
            growth_bytes += self.count_held_bytes(pinned[added])
        for released in previous.keys() - pinned.keys():
            growth_bytes -= self.count_held_bytes(previous[released])
        if self._lacks_space(run, growth_bytes):
            self._growth_bytes = growth_bytes

    def find_restart(self) -> Restart | None:
        """Return a restart if the step just kept may have taken the space of the next two."""
        if not self._growth_bytes:
            return None
        context = self._context
        self._reported_at = context.environment.get_time() + context.timeouts.heartbeat_seconds
        return Restart("starting", "making room for a kept step", keeps_workers=True)

    def _check_space(self, needed_bytes: DiskBytes) -> Shortage | None:
        """A release comes sooner if the job's own kept step has used up the last one's space."""
        job_id = self._context.job_id
        is_repeated = all(
            disk in self._released_disks and size <= MAX_SHARE_RATIO * self._growth_bytes[disk]
            for disk, size in self._disks.count_missing_bytes(job_id, needed_bytes).items()
        )
        return self._disks.check_space(job_id, needed_bytes, 1 if is_repeated else RELEASE_PERIODS)

    def _count_freed_bytes(self) -> DiskBytes:
        """Return the space of the step that the first one of a run replaces."""
        record = self._context.writer.desired
        replaced = record.latest
        if record.is_recomputing:
            replaced = next((pin.stored for pin in record.pins if pin.name == PROGRESS_PIN), None)
        pinned = _index_pins(pin for pin in record.pins if pin.name != PROGRESS_PIN)
        is_freed = replaced is not None and replaced.checkpoint.key not in pinned
        return self.count_held_bytes(replaced) if replaced and is_freed else Counter()

    def _count_needed_bytes(self, step_bytes: DiskBytes, sizes: PlanOutline) -> DiskBytes:
        """Return the free space for two steps and their log, of which the first replaces one."""
        record = self._context.writer.desired
        freed_bytes = self._count_freed_bytes()
        chain_ratio = 1 + sizes.log_bytes / max(1, sizes.state_bytes)
        if record.step + 1 == record.last_step and not record.is_recomputing:
            chain_ratio = 0
        return Counter(
            {
                disk: int(self._overhead_ratio * (size + chain_ratio * max(0, size - freed)))
                for disk, size in step_bytes.items()
                for freed in [freed_bytes[disk]]
            }
        )

    def _lacks_space(self, run: Run, growth_bytes: DiskBytes) -> bool:
        """Return whether a disk whose kept steps grow by `growth_bytes` may be short afterwards.

        The heartbeats may not count the step that is being committed.
        """
        pins = self._context.writer.desired.pins
        step_count = 1 + any(pin.stored.step == run.step for pin in pins)
        step_count += self._count_unreported_steps(run, range(run.start_step + 1, run.step))
        step_bytes = self._disks.sum_by_disk(run.step_bytes)
        needed_bytes = {
            disk: int(OVERHEAD_RATIO * (step_count * step_bytes[disk] + growth_bytes[disk]))
            for disk in growth_bytes.keys() & step_bytes.keys()
        }
        return bool(self._disks.count_missing_bytes(self._context.job_id, Counter(needed_bytes)))

    def _count_unreported_steps(self, run: Run, steps: range | None = None) -> int:
        """Count the `steps` pinned since `silence_seconds` before the oldest heartbeat."""
        context = self._context
        heartbeat_at = min(context.membership.members[name].heartbeat_at for name in run.holdings)
        max_age = context.environment.get_time() - heartbeat_at + context.timeouts.silence_seconds
        now = context.environment.get_unix_time()
        return sum(
            abs(now - stored.checkpoint.row.committed_at) < max_age
            for stored in _index_pins(context.writer.desired.pins).values()
            if steps is None or stored.step in steps
        )

    def _handle_shortage(
        self, shortage: Shortage, run: Run, resources: Resources
    ) -> tuple[JobState, str] | None:
        """Take the next measure against `shortage`. Return None if `run` is to start anyway."""
        disks, job_id = self._disks, self._context.job_id
        now = self._context.environment.get_time()
        delay_seconds = self._context.timeouts.repair_seconds
        reason = disks.describe_missing(shortage.missing_bytes)
        if self._decision_at is None:  # Until then, heartbeats may count an aborted step.
            self._decision_at = now + delay_seconds
        if shortage.remedy is Remedy.PENDING:
            return "starting", reason
        avoided_bytes = self._select_avoided_disks(shortage, run, resources, Counter())
        if not avoided_bytes and shortage.remedy is Remedy.RELEASE:
            seconds = shortage.delay_seconds
            return "starting", f"{reason}; after {seconds:g} s, optional kept steps are released"
        optional_bytes = shortage.optional_bytes
        avoided_bytes = avoided_bytes or self._select_avoided_disks(
            shortage, run, resources, optional_bytes
        )
        may_try = all(self._may_fill_disk(disk, run) for disk in shortage.missing_bytes)
        if may_try and not (avoided_bytes or disks.list_avoided_nodes(job_id)):
            return None
        if now < self._decision_at:
            return "starting", reason
        self._decision_at = now + delay_seconds
        if avoided_bytes:
            names = [item.node.name for disk in avoided_bytes for item in disks.list_members(disk)]
            disks.avoid_disks(job_id, avoided_bytes)
            self._context.record_event("node_avoided", "its disk lacks space for this job", names)
        elif disks.clear_avoided_disks(job_id):
            self._may_avoid_disks = False
        else:
            disks.defer_job(job_id)
            self._may_avoid_disks = True
            self._decision_at = None
            return "queued", reason
        return "starting", reason

    def _may_fill_disk(self, disk_name: str, run: Run) -> bool:
        """Return whether an attempt harms no other run, and the estimate may be too high."""
        members = self._disks.list_members(disk_name)
        step_bytes = sum(run.step_bytes.get(member.node.name, 0) for member in members)
        is_large_enough = 2 * step_bytes <= sum(member.node.disk_bytes for member in members)
        return is_large_enough and not self._disks.count_reserved_bytes(disk_name)

    def _select_avoided_disks(
        self, shortage: Shortage, run: Run, resources: Resources, optional_bytes: DiskBytes
    ) -> DiskBytes:
        """Return the disks to leave out, and their needs, if equal shares fit on the others.

        Each disk also has its `optional_bytes` to spare. As many nodes as possible stay.
        """
        context, disks = self._context, self._disks
        avoided = set(disks.list_avoided_nodes(context.job_id))
        members = [item for item in context.membership.list_writable() if not item.is_draining]
        members = [member for member in members if member.node.name not in avoided]
        node_counts = Counter(member.disk_name for member in members)
        if not self._may_avoid_disks or not shortage.missing_bytes.keys() <= node_counts.keys():
            return Counter()
        spare_bytes = {
            disk: disks.count_spare_bytes(disk, context.job_id) + optional_bytes[disk]
            for disk in node_counts
        }
        short = {
            disk for disk, size in shortage.missing_bytes.items() if size > optional_bytes[disk]
        }
        sizing = context.writer.desired.sizing
        min_count = max(resources.min_nodes or 1, sizing.min_nodes if sizing else 1, COPY_COUNT)
        ratio = OVERHEAD_RATIO * (2 + run.outline.log_bytes / max(1, run.outline.state_bytes))
        count = min(len(members), max(min_count, len(run.outline.nodes)))
        freed_bytes = self._count_freed_bytes()
        while short and count >= min_count:
            peak_bytes = ratio * _count_share_bytes(run.outline, count)
            needed = {disk: int(peak_bytes * min(n, count)) for disk, n in node_counts.items()}
            excluded = short | {
                disk
                for disk, size in needed.items()
                if spare_bytes[disk] + min(freed_bytes[disk], size // 2) < size
            }
            nodes = [member.node for member in members if member.disk_name not in excluded]
            if count_hosts(nodes) < COPY_COUNT:
                break
            if len(nodes) >= count:
                step_bytes = disks.sum_by_disk(run.step_bytes)
                return Counter({d: max(needed[d], int(ratio * step_bytes[d])) for d in excluded})
            count = len(nodes)
        return Counter()


def _count_share_bytes(sizes: PlanOutline, node_count: int) -> int:
    """Return one holder's part of a step, if `node_count` nodes have equal shares."""
    return COPY_COUNT * sizes.state_bytes // max(COPY_COUNT, node_count)


def _index_pins(pins: Iterable[Pin]) -> dict[StateKey, StoredCheckpoint]:
    return {pin.stored.checkpoint.key: pin.stored for pin in pins}
