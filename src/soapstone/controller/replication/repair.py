"""Restores two copies, in two racks, of every chunk of a job's committed and pinned steps."""

from collections.abc import Callable, Container, Mapping, Sequence
from functools import partial
from itertools import chain

from msgspec.structs import replace

from soapstone.controller.job_context import JobContext
from soapstone.controller.nodes.membership import Member
from soapstone.controller.replication.pairs import (
    find_avoided_pairs,
    list_kept_steps,
    may_keep_three_copies,
    plan_pair_copies,
)
from soapstone.controller.replication.placement import (
    COPY_COUNT,
    add_recorded_holders,
    count_hosts,
    count_loads,
    count_margin_bytes,
    count_spare_bytes,
    is_readable_holder,
    plan_copies,
    plan_rack_copies,
)
from soapstone.controller.replication.retention import REQUIRED_FREE_STEPS
from soapstone.controller.replication.survey import Survey
from soapstone.controller.replication.transfers import RunningCopies
from soapstone.protocol.checkpoint import ChunkShard, Placement, StateKey
from soapstone.protocol.encoding import compress_value
from soapstone.protocol.messages import CopyFinished, Holding
from soapstone.protocol.record import StoredCheckpoint


class CopyRepair:
    """Copies chunks from store to store in rounds, and then records the new placement.

    A target keeps `count_reserved_bytes` of its disk free. What does not fit goes to other targets,
    and the full one gets no copy for the stall timeout. A target that has failed is tried last.
    What fits nowhere else takes the reserved space, unless the job is about to need it.
    The space for the step of another, paused job is taken last, unless that adds a rack.
    While a node is leaving, no round waits for a slow copy, and the chunks that only leaving nodes
    have go first, in all jobs.
    With no copy missing, the newest kept step gets third copies as `pairs` describes.
    `reserve_taken_at` has, by node, the time of the job's last copy into reserved disk space.
    """

    def __init__(
        self,
        context: JobContext,
        survey: Survey,
        count_reserved_bytes: Callable[[Member], int],
        reserve_taken_at: dict[str, float],
    ) -> None:
        self._context = context
        self._survey = survey
        self._count_own_reserved_bytes = count_reserved_bytes
        self._contended_targets: set[str] = set()  # No room beside another, paused job's step.
        self._first_attempt_ids: set[int] = set()  # The running copies that reserve such a step.
        self._full_targets: set[str] = set()
        self._exhausted_targets: set[str] = set()
        self._failed_targets: set[str] = set()
        self._full_until = 0.0
        self._running = RunningCopies(context, survey)
        self._copies = self._running.copies
        self._endangered_versions: tuple[object, ...] | None = None
        self._is_postponed = False  # A copy waits for the first copies of other chunks.
        self._checked_versions: tuple[object, ...] | None = None
        self._retry_at = 0.0
        self._copied_keys: set[StateKey] = set()
        self._reserve_taken_at = reserve_taken_at
        for name in self._reserve_taken_at:  # The last generation's copy may have run until now.
            self._reserve_taken_at[name] = context.environment.get_time()

    @property
    def is_idle(self) -> bool:
        """Whether no copy is running or due, and no chunk waits for a store that may have one."""
        if self._survey.unanswered and any(
            self._survey.count_copies(stored.checkpoint) < COPY_COUNT
            for stored in self._context.writer.desired.list_checkpoints()
        ):
            return False
        versions = self._get_versions()
        is_due = self._is_postponed or self._full_targets or versions != self._checked_versions
        return not (self._copies or is_due)

    @property
    def is_only_postponed(self) -> bool:
        """Whether no copy is running, because the due ones wait for other chunks' first copies."""
        return self._is_postponed and not self._copies

    def is_free_space_known(self, names: Container[str]) -> bool:
        """Return whether the heartbeats of `names` count each copy into reserved space."""
        members = self._context.membership.members
        copying = {copy.transfer.target for copy in self._copies.values()}
        for name, taken_at in list(self._reserve_taken_at.items()):
            if name not in copying and members[name].heartbeat_at > taken_at:
                del self._reserve_taken_at[name]
        return not any(name in names for name in self._reserve_taken_at)

    def advance(self, busy_nodes: set[str]) -> None:
        """Start a round of copies if the last one has ended and the holders have changed.

        `busy_nodes` get no copy.
        """
        self._expire_copies()
        self._expire_full_targets()
        self._running.find_slow_copies()
        self._report_endangered()
        versions = self._get_versions()
        is_round_running = len(self._copies) > len(self._running.slow_copies)
        if is_round_running or versions == self._checked_versions or not self._survey.is_complete:
            return
        if self._context.environment.get_time() < self._retry_at:
            return
        self._is_postponed = False
        self._running.begin_round()
        self._first_attempt_ids &= self._copies.keys()
        checkpoints = self._context.writer.desired.list_checkpoints()
        for stored in checkpoints:
            self._start_copies(stored, busy_nodes)
            self._repeat_slow_copies(stored, busy_nodes)
            has_new_holders = stored.checkpoint.key in self._copied_keys
            if has_new_holders or self._survey.count_copies(stored.checkpoint) >= COPY_COUNT:
                self._record_placement(stored)
        self._copied_keys.clear()
        self._checked_versions = self._get_versions()
        if self._is_postponed:
            return
        for stored in () if self._copies else checkpoints:
            self._start_rack_copies(stored, busy_nodes | self._full_targets)
        if not self._copies:
            self._start_pair_copies(busy_nodes | self._full_targets)
        if not (self._copies or self._full_targets) and self._survey.is_complete:
            self._contended_targets.clear()

    def handle_copy_finished(self, name: str, message: CopyFinished) -> None:
        """Count a successful copy, or schedule another attempt."""
        if name in self._reserve_taken_at:
            self._reserve_taken_at[name] = self._context.environment.get_time()
        copy = self._copies.get(message.copy_id)
        if copy is None:
            return
        if message.error is None or message.stored_chunks:
            self._copied_keys.add(copy.holding.key)
        if message.error is None:
            self._running.pop_copy(message.copy_id)
            self._survey.add_holding(name, copy.holding)
        elif message.stored_chunks is not None:
            self._running.pop_copy(message.copy_id)
            now = self._context.environment.get_time()
            self._contended_targets.add(name)
            if message.copy_id not in self._first_attempt_ids:
                self._full_targets.add(name)
            if copy.reserved_bytes <= count_margin_bytes(self._context.membership.known[name]):
                self._exhausted_targets.add(name)
            self._full_until = now + self._context.timeouts.repair_seconds
            self._checked_versions = None
            if message.stored_chunks:
                self._survey.add_holding(name, Holding(copy.holding.key, message.stored_chunks))
        else:
            self._abandon_copy(message.copy_id)

    def forget_node(self, name: str) -> None:
        """Abandon the copies to node `name`, whose session has ended."""
        self._reserve_taken_at.pop(name, None)
        for copy in list(self._copies.values()):
            if copy.transfer.target == name:
                self._running.pop_copy(copy.copy_id)

    def _get_versions(self) -> tuple[object, ...]:
        """Return values that change whenever a further copy may be due."""
        record = self._context.writer.desired
        kept_steps = [stored.step for stored in list_kept_steps(record)[:2]]
        placement_id = record.latest.placement_id if record.latest and kept_steps else None
        membership = self._context.membership
        versions = self._survey.version, membership.version, kept_steps, placement_id
        slow_count = len(self._running.slow_copies)
        traffic_version = membership.copy_traffic.version if slow_count else None
        is_postponed = self._is_postponed and self._awaits_first_copies()
        return *versions, slow_count, traffic_version, self._is_postponed == is_postponed

    def _awaits_first_copies(self) -> bool:
        membership = self._context.membership
        return bool(membership.leaving) and membership.copy_traffic.awaits_first_copies

    def _is_endangered(self, shard: ChunkShard) -> bool:
        return bool(shard.holders) and self._context.membership.leaving.issuperset(shard.holders)

    def _report_endangered(self) -> None:
        """Tell the other jobs whether only leaving nodes have one of this job's chunks."""
        context = self._context
        if (versions := self._get_versions()) == self._endangered_versions:
            return
        self._endangered_versions = versions
        context.membership.copy_traffic.endangered_ids.discard(context.job_id)
        steps = context.writer.desired.list_checkpoints() if context.membership.leaving else ()
        placements = (self._survey.get_placement(stored.checkpoint) for stored in steps)
        if any(map(self._is_endangered, chain.from_iterable(placements))):
            context.membership.copy_traffic.endangered_ids.add(context.job_id)

    def _select_due_shards(self, stored: StoredCheckpoint) -> Placement:
        """Return the shards of `stored` that are neither postponed nor in slow copies."""
        leaving = self._context.membership.leaving
        shards = []
        for shard in self._survey.get_placement(stored.checkpoint):
            is_second = not (leaving.isdisjoint(shard.holders) or self._is_endangered(shard))
            if is_second and self._awaits_first_copies():
                self._is_postponed = True
            elif not self._running.list_slow_ids(stored.checkpoint.key, shard.chunks):
                shards.append(shard)
        return tuple(shards)

    def _start_copies(self, stored: StoredCheckpoint, busy_nodes: set[str]) -> None:
        members = self._context.membership.list_writable()
        writable = [member for member in members if member.node.name not in busy_nodes]
        preferred = [member for member in writable if member.node.name not in self._failed_targets]
        placement = self._select_due_shards(stored)
        if self._copy_to_targets(stored, placement, preferred) or not self._failed_targets:
            return
        if self._copy_to_targets(stored, placement, writable):
            self._failed_targets = set()

    def _repeat_slow_copies(self, stored: StoredCheckpoint, busy_nodes: set[str]) -> None:
        """Copy the chunks of slow copies to idle nodes, or else from idle holders."""
        membership, running = self._context.membership, self._running
        received_bytes = membership.copy_traffic.received_bytes
        excluded = busy_nodes | self._full_targets
        for shard in self._survey.get_placement(stored.checkpoint) if running.slow_copies else ():
            if not (slow_ids := running.list_slow_ids(stored.checkpoint.key, shard.chunks)):
                continue
            if self._awaits_first_copies() and not self._is_endangered(shard):
                self._is_postponed = True
                continue
            targets = [m for m in membership.list_writable() if m.node.name not in excluded]
            idle = [member for member in targets if not received_bytes[member.node.name]]
            copies = self._plan_copies(stored, (shard,), idle)
            if not copies and len(slow_ids) == 1 and running.has_idle_source(shard):
                copies = self._plan_copies(stored, (shard,), targets)
            self._send_copies(stored, copies, self._count_reserved_bytes)

    def _plan_copies(
        self, stored: StoredCheckpoint, placement: Placement, candidates: Sequence[Member]
    ) -> dict[str, list[ChunkShard]]:
        """Rank the targets by their part of `stored`, and by what all jobs are copying to them."""
        loads = count_loads(self._survey.get_placement(stored.checkpoint))
        loads.subtract(count_loads(placement))

        def get_other_load(name: str) -> float:
            return loads[name] + self._running.count_incoming_chunks(name, stored.checkpoint)

        members = self._context.membership.members
        return plan_copies(placement, members, candidates, self._contended_targets, get_other_load)

    def _copy_to_targets(
        self, stored: StoredCheckpoint, placement: Placement, targets: Sequence[Member]
    ) -> bool:
        """Return whether any of `targets` is to get a missing copy of a shard of `placement`."""
        candidates = [m for m in targets if m.node.name not in self._full_targets]
        if copies := self._plan_copies(stored, placement, candidates):
            self._send_copies(stored, copies, self._count_reserved_bytes)
        elif self._full_targets:
            is_urgent = self._is_endangered if self._is_job_running() else self._lacks_copy
            candidates = [m for m in targets if m.node.name not in self._exhausted_targets]
            copies = self._plan_copies(stored, tuple(filter(is_urgent, placement)), candidates)
            self._send_copies(stored, copies, lambda target: 0)
            self._reserve_taken_at |= dict.fromkeys(copies, self._context.environment.get_time())
        return bool(copies)

    def _select_uncontended(self, targets: Sequence[Member]) -> list[Member]:
        return [member for member in targets if member.node.name not in self._contended_targets]

    def _lacks_copy(self, shard: ChunkShard) -> bool:
        """Return whether `shard` needs another copy even at the cost of reserved disk space.

        A copy on a full disk counts, since its replacement would fill the next disk. A copy on a
        drained or leaving node does not, because the drain ends only after its replacement.
        """
        holders = [self._context.membership.members[name] for name in shard.holders]
        if any(member.is_drained or member.is_leaving for member in holders):
            return True
        return count_hosts(m.node for m in holders if is_readable_holder(m)) < COPY_COUNT

    def _count_reserved_bytes(self, target: Member) -> int:
        """Return the bytes that `target` must keep free.

        That is the space of this job's next step. While this job is stopped, it includes the next
        steps of the running jobs.
        """
        own_bytes = self._count_own_reserved_bytes(target)
        if self._is_job_running():
            return own_bytes
        return own_bytes + self._context.disks.count_reserved_bytes(target.disk_name)

    def _is_job_running(self) -> bool:
        return self._context.writer.desired.state in ("starting", "running")

    def _start_rack_copies(self, stored: StoredCheckpoint, excluded: set[str]) -> None:
        """Copy to a second rack the chunks of `stored` that are in only one.

        The latest step of a running job is skipped, because it is soon replaced.
        """
        membership = self._context.membership
        record = self._context.writer.desired
        if self._is_job_running() and stored.step == record.step:
            return
        candidates = [m for m in membership.list_writable() if m.node.name not in excluded]
        placement = self._survey.get_placement(stored.checkpoint)
        preferred = [m for m in candidates if m.node.name not in self._failed_targets]
        copies = (
            plan_rack_copies(placement, membership.members, self._select_uncontended(preferred))
            or plan_rack_copies(placement, membership.members, preferred)
            or plan_rack_copies(placement, membership.members, candidates)
        )
        if stored.step != record.step:
            self._send_copies(stored, copies, self._count_third_copy_reserve)
            return
        # It may take the space of the job's own next step, since `Trimming` frees that for a run.
        self._send_copies(stored, copies, partial(self._count_third_copy_reserve, step_count=0))
        self._reserve_taken_at |= dict.fromkeys(copies, self._context.environment.get_time())

    def _start_pair_copies(self, excluded: set[str]) -> None:
        """Begin to move the newest kept step off the pairs of hosts that the one before it has."""
        membership = self._context.membership
        record = self._context.writer.desired
        for stored in list_kept_steps(record)[:1]:
            members = membership.members
            placement = self._survey.get_placement(stored.checkpoint)
            pairs = find_avoided_pairs(record, stored.checkpoint.key, self._survey, members)
            candidates = [m for m in membership.list_writable() if m.node.name not in excluded]
            preferred = [m for m in candidates if m.node.name not in self._failed_targets]
            is_spread = may_keep_three_copies(record, stored.checkpoint.key, members)
            copies = plan_pair_copies(placement, members, preferred, pairs, is_spread)
            copies = copies or plan_pair_copies(placement, members, candidates, pairs, is_spread)
            reserve = partial(self._count_third_copy_reserve, step_count=REQUIRED_FREE_STEPS)
            self._send_copies(stored, copies, reserve)

    def _count_third_copy_reserve(self, target: Member, step_count: int = 1) -> int:
        """Return the space of `step_count` own steps and of every other run, waiting ones too."""
        disks, job_id = self._context.disks, self._context.job_id
        byte_count = step_count * self._count_own_reserved_bytes(target)
        byte_count += disks.count_reserved_bytes(target.disk_name, job_id)
        byte_count += disks.count_awaited_bytes(target.disk_name)
        return max(byte_count, count_spare_bytes(target.node))

    def _send_copies(
        self,
        stored: StoredCheckpoint,
        copies: Mapping[str, Sequence[ChunkShard]],
        count_reserved_bytes: Callable[[Member], int],
    ) -> None:
        members = {name: self._context.membership.members[name] for name in copies}
        own_bytes = {
            name: max(count_reserved_bytes(member), count_margin_bytes(member.node))
            for name, member in members.items()
        }
        reserved = {n: max(own_bytes[n], self._count_paused_bytes(m)) for n, m in members.items()}
        for copy in self._running.start_copies(stored.checkpoint, copies, reserved):
            if copy.reserved_bytes > own_bytes[copy.transfer.target]:
                self._first_attempt_ids.add(copy.copy_id)

    def _count_paused_bytes(self, target: Member) -> int:
        if target.node.name in self._contended_targets:
            return 0
        return self._context.disks.count_paused_bytes(target.disk_name, self._context.job_id)

    def _expire_copies(self) -> None:
        for copy_id, copy in list(self._copies.items()):
            if copy.transfer.has_stalled():
                self._abandon_copy(copy_id)

    def _expire_full_targets(self) -> None:
        """Offer copies to the full targets again, once their timeout has passed.

        All expire together, so that each other target has been tried in between.
        """
        if self._full_targets and self._context.environment.get_time() > self._full_until:
            self._full_targets = set()
            self._checked_versions = None
            self._exhausted_targets = set()

    def _abandon_copy(self, copy_id: int) -> None:
        target = self._running.pop_copy(copy_id).transfer.target
        self._failed_targets.add(target)
        self._context.membership.network_faults.append(((target,), self._survey.fenced.copy()))
        self._checked_versions = None
        self._retry_at = self._context.environment.get_time() + self._context.timeouts.retry_seconds

    def _record_placement(self, stored: StoredCheckpoint) -> None:
        writer = self._context.writer
        placement = self._survey.get_placement(stored.checkpoint)
        if any(len(shard.holders) < COPY_COUNT for shard in placement):
            recorded = self._survey.read_recorded_placement(stored)
            placement = add_recorded_holders(placement, recorded, lambda name: True)
        placement_id = writer.add_blob(compress_value(placement))

        def update_placement(other: StoredCheckpoint) -> StoredCheckpoint:
            is_same_state = other.checkpoint.key == stored.checkpoint.key
            return replace(other, placement_id=placement_id) if is_same_state else other

        record = writer.desired
        writer.update(
            latest=record.latest and update_placement(record.latest),
            pins=tuple(replace(pin, stored=update_placement(pin.stored)) for pin in record.pins),
        )
