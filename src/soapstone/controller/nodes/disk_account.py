"""The one account of each disk's space over all jobs (journal/disk-account.md).

A disk's spare space is what its nodes report as free, less what the runs on it are yet to write.
Admission, the start of a run, kept steps, copies and backups all ask this account, and nothing
else subtracts one job's needs from another's space.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from math import inf
from typing import NamedTuple

from soapstone.controller.environment import Environment
from soapstone.controller.nodes.membership import Member, Membership, abbreviate_list
from soapstone.controller.timeouts import Timeouts
from soapstone.spec.units import format_bytes

CACHE_SECONDS = 1.0
# In units of `exclusion_seconds`: how long a disk is short before a step is released for it, and
# how long a job that nothing helps stays in the queue.
RELEASE_PERIODS = 8
DEFERRAL_PERIODS = 2

DiskBytes = Counter[str]  # By `Member.disk_name`.


class DiskDemand(NamedTuple):
    """A job is yet to write `unwritten_bytes`."""

    job_id: str
    unwritten_bytes: int
    has_started: bool
    has_nodes: bool


class OtherRuns(NamedTuple):
    """The runs of other jobs store `written_bytes` a step on a node, and need `reserved_bytes`."""

    written_bytes: int = 0
    reserved_bytes: int = 0


class Remedy(Enum):
    """What the stored steps of all jobs can do for a `Shortage`."""

    PENDING = auto()  # Copies are being moved or counted, or the heartbeats are out of date.
    RELEASE = auto()  # Optional steps will be released, unless the shortage passes.
    NONE = auto()


@dataclass
class Shortage:
    """A run that needs `needed_bytes` cannot start, because disks lack `missing_bytes`.

    Each of those disks has been short at every check since its time in `started_at`, and steps may
    be released for it after `delay_seconds`. `optional_bytes` is what the job could release.
    """

    needed_bytes: DiskBytes = field(default_factory=Counter)
    missing_bytes: DiskBytes = field(default_factory=Counter)
    started_at: dict[str, float] = field(default_factory=dict)
    delay_seconds: float = inf
    checked_at: float = -inf
    remedy: Remedy = Remedy.PENDING
    remedy_due_at: float = -inf
    optional_bytes: DiskBytes = field(default_factory=Counter)


class _RunSpace(NamedTuple):
    """A run stores `holder_bytes` of each step on a node, and may take `reserved_bytes` more."""

    holder_bytes: Mapping[str, int]
    reserved_bytes: DiskBytes


class DiskAccount:
    """What each job takes, needs and has claimed of the disks of `membership`.

    `shortages` are by job id, oldest first. The queue has refused `blocked_ids` for lack of space
    or quota, so those release nothing. `estimate_paused_steps` returns the next step of each
    unfinished job without a run.
    """

    def __init__(
        self,
        environment: Environment,
        timeouts: Timeouts,
        membership: Membership,
        estimate_paused_steps: Callable[[], dict[str, DiskBytes]] = dict,
    ) -> None:
        self.shortages: dict[str, Shortage] = {}
        self.blocked_ids: frozenset[str] = frozenset()
        self._environment = environment
        self._timeouts = timeouts
        self._membership = membership
        self._estimate_paused_steps = estimate_paused_steps
        self._paused_steps: tuple[float, dict[str, DiskBytes]] = (-inf, {})
        self._members_by_disk: tuple[int, dict[str, list[Member]]] = (-1, {})
        self._runs: dict[str, _RunSpace] = {}
        self._written_bytes: Counter[str] = Counter()  # The sums over `_runs`.
        self._reserved_bytes: DiskBytes = Counter()
        self._admitted_ids: set[str] = set()
        self._avoided_disks: dict[str, DiskBytes] = {}
        self._deferrals: dict[str, tuple[float, DiskBytes]] = {}

    def list_members(self, disk_name: str) -> list[Member]:
        """Return the members that store on `disk_name`."""
        if self._members_by_disk[0] != self._membership.version:
            by_disk = defaultdict(list)
            for member in self._membership.members.values():
                by_disk[member.disk_name].append(member)
            self._members_by_disk = self._membership.version, by_disk
        return self._members_by_disk[1].get(disk_name, [])

    def sum_by_disk(self, node_bytes: Mapping[str, int]) -> DiskBytes:
        """Return the sums of `node_bytes` over the connected nodes of each disk."""
        members = self._membership.members
        totals: DiskBytes = Counter()
        for name in filter(members.__contains__, node_bytes):
            totals[members[name].disk_name] += node_bytes[name]
        return totals

    def reserve_run(
        self, job_id: str, holder_bytes: Mapping[str, int], reserved_bytes: DiskBytes | None = None
    ) -> None:
        """Keep `reserved_bytes` free for the run of `job_id`, by default those of one step."""
        reserved_bytes = reserved_bytes or self.sum_by_disk(holder_bytes)
        self.end_run(job_id)
        self._runs[job_id] = _RunSpace(holder_bytes, reserved_bytes)
        self._written_bytes.update(holder_bytes)
        self._reserved_bytes.update(reserved_bytes)
        self.shortages.pop(job_id, None)

    def end_run(self, job_id: str) -> None:
        """Give up the reservation of `job_id`."""
        if (run := self._runs.pop(job_id, None)) is not None:
            self._written_bytes.subtract(run.holder_bytes)
            self._reserved_bytes.subtract(run.reserved_bytes)

    def forget_job(self, job_id: str) -> None:
        """Drop the claim and the needs of a job that has stopped."""
        self._admitted_ids.discard(job_id)
        for table in (self.shortages, self._avoided_disks, self._deferrals):
            table.pop(job_id, None)

    def get_holder_bytes(self, job_id: str) -> Mapping[str, int]:
        """Return what each node stores of a step of the run of `job_id`, if it has one."""
        return self._runs[job_id].holder_bytes if job_id in self._runs else {}

    def get_other_runs(self, member: Member, job_id: str) -> OtherRuns:
        """Return what the runs of other jobs than `job_id` store on `member`, and need there."""
        name = member.node.name
        written_bytes = self._written_bytes[name] - self.get_holder_bytes(job_id).get(name, 0)
        return OtherRuns(written_bytes, self.count_reserved_bytes(member.disk_name, job_id))

    def count_reserved_bytes(self, disk_name: str, excluded_job_id: str | None = None) -> int:
        """Return the space that the runs of the other jobs may yet take on `disk_name`."""
        run = self._runs.get(excluded_job_id or "")
        return self._reserved_bytes[disk_name] - (run.reserved_bytes[disk_name] if run else 0)

    def count_awaited_bytes(self, disk_name: str) -> int:
        """Return the space on `disk_name` that the runs of all `shortages` need."""
        return sum(item.needed_bytes[disk_name] for item in self.shortages.values())

    def count_paused_bytes(self, disk_name: str, excluded_job_id: str) -> int:
        """Return the largest next step on `disk_name` of another job without a run."""
        now = self._environment.get_time()
        if now - self._paused_steps[0] >= CACHE_SECONDS:
            self._paused_steps = now, self._estimate_paused_steps()
        steps = self._paused_steps[1]
        others = (sizes for job_id, sizes in steps.items() if job_id != excluded_job_id)
        return max((sizes[disk_name] for sizes in others), default=0)

    def count_spare_bytes(self, disk_name: str, job_id: str | None = None) -> int:
        """Return the space on `disk_name` that `job_id` can take without stopping another run.

        This errs on the low side by the steps that other runs had written at the last heartbeat.
        """
        members = self.list_members(disk_name)
        free_bytes = min((member.heartbeat.free_disk_bytes for member in members), default=0)
        return free_bytes - self.count_reserved_bytes(disk_name, job_id)

    def count_missing_bytes(self, job_id: str, needed_bytes: DiskBytes) -> DiskBytes:
        """Return by how much each short disk lacks the `needed_bytes` of `job_id`."""
        spare_bytes = {disk: self.count_spare_bytes(disk, job_id) for disk in +needed_bytes}
        return +Counter({disk: needed_bytes[disk] - size for disk, size in spare_bytes.items()})

    def check_space(
        self, job_id: str, needed_bytes: DiskBytes, release_periods: int = RELEASE_PERIODS
    ) -> Shortage | None:
        """Return and record the shortage of a run of `job_id` that has `needed_bytes`, if any.

        The free space varies with the steps of other runs. So a release gets the least
        `missing_bytes` of the last `exclusion_seconds` before it.
        """
        missing_bytes = self.count_missing_bytes(job_id, needed_bytes)
        if not missing_bytes:
            self.shortages.pop(job_id, None)
            return None
        now = self._environment.get_time()
        period_seconds = self._timeouts.exclusion_seconds
        shortage = self.shortages.setdefault(job_id, Shortage())
        if needed_bytes != shortage.needed_bytes:
            shortage.missing_bytes.clear()
            shortage.remedy = Remedy.PENDING
            shortage.remedy_due_at = min(shortage.remedy_due_at, now)
        shortage.delay_seconds = release_periods * period_seconds
        shortage.started_at = {disk: shortage.started_at.get(disk, now) for disk in missing_bytes}
        for disk, started_at in shortage.started_at.items():
            is_due = now > started_at + shortage.delay_seconds - period_seconds
            if is_due and shortage.missing_bytes[disk]:
                missing_bytes[disk] = min(missing_bytes[disk], shortage.missing_bytes[disk])
        shortage.needed_bytes, shortage.missing_bytes = needed_bytes, missing_bytes
        shortage.checked_at = now
        return shortage

    def describe_missing(self, missing_bytes: DiskBytes) -> str:
        """Return the reason of a job that waits for `missing_bytes`."""
        names = [item.node.name for disk in missing_bytes for item in self.list_members(disk)]
        location = f" on {abbreviate_list(sorted(names))}" if names else ""
        return f"waiting for {format_bytes(missing_bytes.total())} of free disk space{location}"

    def avoid_disks(self, job_id: str, needed_bytes: DiskBytes) -> None:
        """Make `job_id` leave out each disk of `needed_bytes` until it has that much to spare."""
        self._avoided_disks[job_id] = self._avoided_disks.get(job_id, Counter()) | needed_bytes

    def clear_avoided_disks(self, job_id: str) -> bool:
        """Let `job_id` use every disk again, and return whether it has avoided any."""
        return bool(self._avoided_disks.pop(job_id, None))

    def list_avoided_nodes(self, job_id: str) -> list[str]:
        """Return the nodes that `job_id` leaves out for lack of disk space."""
        if not (needed_bytes := self._avoided_disks.get(job_id)):
            return []
        for disk in needed_bytes.keys() - self.count_missing_bytes(job_id, needed_bytes).keys():
            del needed_bytes[disk]
        return [member.node.name for disk in needed_bytes for member in self.list_members(disk)]

    def defer_job(self, job_id: str) -> None:
        """Keep a job in the queue for a while, unless its shortage ends."""
        ends_at = self._environment.get_time() + DEFERRAL_PERIODS * self._timeouts.exclusion_seconds
        self._deferrals[job_id] = ends_at, self.shortages.pop(job_id).needed_bytes

    def explain_deferral(self, job_id: str) -> str | None:
        """Return why `job_id` is kept in the queue by `defer_job`, or None if it is not."""
        if job_id not in self._deferrals:
            return None
        ends_at, needed_bytes = self._deferrals[job_id]
        missing_bytes = self.count_missing_bytes(job_id, needed_bytes)
        if missing_bytes and self._environment.get_time() < ends_at:
            return self.describe_missing(missing_bytes)
        del self._deferrals[job_id]
        return None

    def is_admitted(self, demand: DiskDemand) -> bool:
        """Return whether other jobs must leave room for all that the job of `demand` writes."""
        return demand.has_started and (demand.has_nodes or demand.job_id in self._admitted_ids)

    def count_claimable_bytes(self) -> int:
        """Return the free space of the disks that can store."""
        members = self._membership.list_writable()
        free_bytes = {member.disk_name: member.heartbeat.free_disk_bytes for member in members}
        return sum(free_bytes.values())

    def admit_jobs(self, demands: Sequence[DiskDemand]) -> dict[str, str]:
        """Return, by job id, why a job must wait for disk space. `demands` are in order.

        A job that has been stopped goes before new ones, and waits only for the claims of others.
        """
        admitted = list(filter(self.is_admitted, demands))
        self._admitted_ids.update(demand.job_id for demand in admitted)
        claimed_bytes = sum(demand.unwritten_bytes for demand in admitted)
        claimable_bytes = self.count_claimable_bytes() if self._membership.list_writable() else inf
        reasons = {}
        for demand in sorted(demands, key=lambda item: not item.has_started):
            job_id, needed_bytes, has_started, has_nodes = demand
            is_short = needed_bytes > max(0, claimable_bytes - claimed_bytes)
            if self.is_admitted(demand):
                pass
            elif is_short and (claimed_bytes or not has_started):
                reasons[job_id] = f"waiting for {format_bytes(needed_bytes)} of free disk space"
            elif has_started or has_nodes:
                claimed_bytes += needed_bytes
                self._admitted_ids.update([job_id] if has_started else [])
            if reason := self.explain_deferral(job_id):
                reasons[job_id] = reason
        return reasons
