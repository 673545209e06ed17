"""Finds the archived jobs that have too few copies because nodes have left, failed or drained."""

from collections import Counter
from collections.abc import Iterator

from soapstone.controller.archive.index import ArchiveIndex
from soapstone.controller.nodes.membership import Member, Membership
from soapstone.controller.replication.placement import (
    COPY_COUNT,
    count_hosts,
    count_racks,
    plan_copies,
    plan_rack_copies,
)
from soapstone.protocol.archive import ArchiveEntry, HolderGroup
from soapstone.protocol.checkpoint import ChunkShard

MAX_GROUPS_PER_ADVANCE = 1000
# A repair that has failed, such as for lack of disk space, is repeated after this time.
REPAIR_RETRY_SECONDS = 300.0


class RedundancyMonitor:
    """Tracks the archived jobs that need a repair.

    `degraded_ids` are the archived jobs with a chunk on too few reliable hosts or racks.
    `underreplicated_ids` are those of them with a chunk on fewer than two connected hosts, and
    `lost_ids` those with a chunk on none. Only the jobs of a node that has changed are examined. In
    a cluster with one rack, one suffices.
    """

    def __init__(self, index: ArchiveIndex, membership: Membership) -> None:
        self.degraded_ids: set[str] = set()
        self.underreplicated_ids: set[str] = set()
        self.lost_ids: set[str] = set()
        self._index = index
        self._membership = membership
        self._membership_version: int | None = None
        self._node_states: dict[str, tuple[object, ...] | None] = {}
        self._required_rack_count = 1
        # Dictionaries serve as sets whose order does not depend on the hash seed.
        self._unexamined_ids: dict[str, None] = {}
        self._unrepaired_ids: dict[str, None] = {}
        self._surplus_ids: set[str] = set()  # Their extra copies were needed while degraded.
        self._retry_at = 0.0

    @property
    def is_current(self) -> bool:
        """Whether `degraded_ids` reflects the present members."""
        return self._membership_version == self._membership.version and not self._unexamined_ids

    @property
    def has_due_repairs(self) -> bool:
        """Whether a job has yet to be examined, or to be taken by `pop_repairable_jobs`."""
        return bool(self._unexamined_ids or self._unrepaired_ids)

    def advance(self, now: float) -> None:
        """Examine a bounded number of the jobs that changes of the members may have affected."""
        if not (self._index.is_complete and self._membership.has_started()):
            return
        if self._membership_version != self._membership.version:
            self._membership_version = self._membership.version
            self._find_affected_jobs()
        if now >= self._retry_at and not self._unexamined_ids:
            self._retry_at = now + REPAIR_RETRY_SECONDS
            self._unexamined_ids |= dict.fromkeys(sorted(self.degraded_ids))
        group_count = 0
        while self._unexamined_ids and group_count < MAX_GROUPS_PER_ADVANCE:
            job_id, _ = self._unexamined_ids.popitem()
            if (entry := self._index.entries.get(job_id)) is not None:
                group_count += len(entry.groups) or 1
                may_have_surplus = job_id in self.degraded_ids or job_id in self._surplus_ids
                if self.examine_entry(entry):
                    self._unrepaired_ids[job_id] = None
                elif may_have_surplus and self._has_surplus(entry):
                    self._unrepaired_ids[job_id] = None
                    self._surplus_ids.add(job_id)

    def add_stored_entry(self, entry: ArchiveEntry) -> None:
        """Examine `entry` later if an earlier controller archived it with too few copies."""
        if any(len(group.holders) < COPY_COUNT for group in entry.groups):
            self._unexamined_ids[entry.job_id] = None

    def examine_entry(self, entry: ArchiveEntry) -> bool:
        """Bring the sets up to date for `entry`, and return whether it is degraded."""
        self.forget_job(entry.job_id)
        for group in entry.groups:
            holders = self.list_holders(entry, group)
            nodes = [item.node for item in holders if item.is_reliable_holder]
            if count_hosts(nodes) < COPY_COUNT or count_racks(nodes) < self._required_rack_count:
                self.degraded_ids.add(entry.job_id)
            if count_hosts(item.node for item in holders) < COPY_COUNT:
                self.underreplicated_ids.add(entry.job_id)
            if not holders:
                self.lost_ids.add(entry.job_id)
        return entry.job_id in self.degraded_ids

    def forget_job(self, job_id: str) -> None:
        """Stop counting `job_id` as degraded."""
        self.degraded_ids.discard(job_id)
        self.underreplicated_ids.discard(job_id)
        self.lost_ids.discard(job_id)
        self._surplus_ids.discard(job_id)
        self._unrepaired_ids.pop(job_id, None)

    def pop_repairable_jobs(self, limit: int) -> Iterator[str]:
        """Take `limit` jobs that await a repair, and yield those that can gain or lose a copy."""
        if self._membership.is_awaiting_return() and not self._membership.leaving:
            return
        for _ in range(min(limit, len(self._unrepaired_ids))):
            job_id, _ = self._unrepaired_ids.popitem()
            if job_id in self._surplus_ids or self.can_repair(self._index.entries[job_id]):
                yield job_id

    def can_repair(self, entry: ArchiveEntry) -> bool:
        """Return whether a chunk of `entry` lacks a copy, and has both a source and a target."""
        shards = tuple(
            ChunkShard(
                ((0, group.chunk_count),),
                tuple(member.node.name for member in self.list_holders(entry, group)),
            )
            for group in entry.groups
        )
        members = self._membership.members
        writable = self._membership.list_writable()
        return any(plan(shards, members, writable) for plan in (plan_copies, plan_rack_copies))

    def count_copies(self, entry: ArchiveEntry) -> dict[int, int]:
        """Return, by stored step, the least number of connected hosts that hold a chunk."""
        counts: dict[int, int] = {}
        for group in entry.groups:
            host_count = count_hosts(member.node for member in self.list_holders(entry, group))
            counts |= {step: min(host_count, counts.get(step, host_count)) for step in group.steps}
        return counts

    def list_holders(self, entry: ArchiveEntry, group: HolderGroup) -> list[Member]:
        """Return the connected holders of `group` that still have the job."""
        members = filter(None, map(self._membership.members.get, group.holders))
        return [member for member in members if entry.job_id in member.job_ids]

    def _has_surplus(self, entry: ArchiveEntry) -> bool:
        return any(len(self.list_holders(entry, group)) > COPY_COUNT for group in entry.groups)

    def _find_affected_jobs(self) -> None:
        members = self._membership.members
        reliable = [member.node for member in members.values() if member.is_reliable_holder]
        self._required_rack_count = min(COPY_COUNT, count_racks(reliable))
        has_racks = self._required_rack_count > 1
        node_counts = Counter(node.host for node in reliable)
        affected_ids: set[str] = set()
        for name in self._index.job_ids_by_holder.keys() | members.keys():
            member = members.get(name)
            state = None
            if member is not None:
                is_writable = self._membership.get_problem(name) is None
                location = (member.node.host, has_racks, member.is_leaving)
                state = (member.joined_at, member.is_reliable_holder, is_writable, location)
            if name in self._node_states and self._node_states[name] == state:
                continue
            self._node_states[name] = state
            self._retry_at = 0.0
            job_ids = self._index.job_ids_by_holder[name]
            if member is not None and member.is_reliable_holder:
                may_share_location = has_racks or node_counts[member.node.host] > 1
                job_ids = job_ids if may_share_location else job_ids - member.job_ids
            affected_ids |= job_ids
        self._unexamined_ids |= dict.fromkeys(sorted(affected_ids))
