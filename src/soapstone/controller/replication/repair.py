"""Restores two copies, in two racks, of every chunk of a job's committed and pinned steps."""

from collections.abc import Callable, Container, Mapping, Sequence
from functools import partial
from typing import NamedTuple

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
    count_margin_bytes,
    count_spare_bytes,
    is_readable_holder,
    plan_copies,
    plan_rack_copies,
)
from soapstone.controller.replication.retention import REQUIRED_FREE_STEPS
from soapstone.controller.replication.survey import Survey
from soapstone.protocol.checkpoint import ChunkShard, StateKey
from soapstone.protocol.encoding import compress_value
from soapstone.protocol.messages import CopyChunks, CopyFinished, Holding
from soapstone.protocol.ranges import merge_ranges, subtract_ranges
from soapstone.protocol.record import StoredCheckpoint

SLOW_RATE_FRACTION = 0.1
MAX_SLOW_COPY_COUNT = 2
# A slow copy that keeps less of its rate beside a further one shares a bottleneck with that one.
MIN_KEPT_RATE_FRACTION = 0.75


class Transfer:
    """A copy or a backup that node `target` is working on."""

    def __init__(self, context: JobContext, target: str, timeout_seconds: float) -> None:
        self.target = target
        self._context = context
        self._timeout_seconds = timeout_seconds
        self._progress_count = context.membership.members[target].heartbeat.store_progress_count
        self._progressed_at = self._started_at = context.environment.get_time()
        self._first_progress_count = self._progress_count

    def measure_rate(self) -> float | None:
        """Return the bytes a second of the target's store since the start, if it is known."""
        member = self._context.membership.members[self.target]
        seconds = member.heartbeat_at - self._started_at
        byte_count = member.heartbeat.store_progress_count - self._first_progress_count
        return byte_count / seconds if seconds >= self._context.timeouts.repair_seconds else None

    def is_slow(self) -> bool:
        """Return whether the target's store has worked far below its profile since the start."""
        node = self._context.membership.members[self.target].node
        expected_rate = min(1e6 * node.disk_write_mb_s, 1e9 / 8 * node.network_gbit_s)
        rate = self.measure_rate()
        return rate is not None and rate < SLOW_RATE_FRACTION * expected_rate

    def has_stalled(self) -> bool:
        """Return whether the target's store has made no progress for `timeout_seconds`."""
        now = self._context.environment.get_time()
        count = self._context.membership.members[self.target].heartbeat.store_progress_count
        if count != self._progress_count:
            self._progress_count = count
            self._progressed_at = now
        return now - self._progressed_at > self._timeout_seconds


class Copy(NamedTuple):
    """A transfer, and what its target will hold after it."""

    copy_id: int
    transfer: Transfer
    holding: Holding
    reserved_bytes: int


class SlowCopy(NamedTuple):
    """A copy had the `rate` when it was found slow, and `later` measures it from then on."""

    rate: float
    later: Transfer

    def has_kept_rate(self) -> bool:
        """Return whether the copies that have started since then have not slowed this one."""
        return (self.later.measure_rate() or 0.0) >= MIN_KEPT_RATE_FRACTION * self.rate


def start_copy(
    context: JobContext,
    survey: Survey,
    target: str,
    key: StateKey,
    shards: Sequence[ChunkShard],
    reserved_bytes: int = 0,
    is_reversed: bool = False,
) -> Copy:
    """Have node `target` verify the chunks of `shards` that it holds, and copy the others.

    A copy that `is_reversed` begins with the last chunk, and with the last holder.
    """
    holder_order = -1 if is_reversed else 1
    shards = [ChunkShard(shard.chunks, shard.holders[::holder_order]) for shard in shards]
    message = CopyChunks(
        job_id=context.job_id,
        generation=survey.generation,
        copy_id=next(context.copy_ids),
        source=survey.build_location(key, shards, target),
        reserved_bytes=reserved_bytes,
        checks_replay=key in survey.failed_replays,
        is_reversed=is_reversed,
    )
    context.environment.send([target], message)
    chunks = merge_ranges(span for shard in shards for span in shard.chunks)
    transfer = Transfer(context, target, context.timeouts.stall_seconds)
    return Copy(message.copy_id, transfer, Holding(key, chunks), reserved_bytes)


class CopyRepair:
    """Copies chunks from store to store in rounds, and then records the new placement.

    A target keeps `count_reserved_bytes` of its disk free. What does not fit goes to other targets,
    and the full one gets no copy for the stall timeout. A target that has failed is tried last.
    What fits nowhere else takes the reserved space, unless the job is about to need it.
    The space for the step of another, paused job is taken last, unless that adds a rack.
    While a node is leaving, no round waits for a slow copy, and a further one reads from the other
    holder in reverse. Even on one link, the two have every chunk no later than one alone would.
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
        self._copies: dict[int, Copy] = {}
        self._slow_copies: dict[int, SlowCopy] = {}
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
        return versions == self._checked_versions and not (self._copies or self._full_targets)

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
        self._find_slow_copies()
        versions = self._get_versions()
        is_round_running = len(self._copies) > len(self._slow_copies)
        if is_round_running or versions == self._checked_versions or not self._survey.is_complete:
            return
        slow_targets = {copy.transfer.target for copy in self._copies.values()} - busy_nodes
        busy_nodes = busy_nodes | slow_targets
        if self._context.environment.get_time() < self._retry_at:
            return
        self._checked_versions = versions
        self._first_attempt_ids &= self._slow_copies.keys()
        checkpoints = self._context.writer.desired.list_checkpoints()
        for stored in checkpoints:
            if not self._start_copies(stored, busy_nodes) and slow_targets:
                self._repeat_slow_copies(stored, slow_targets)
            has_new_holders = stored.checkpoint.key in self._copied_keys
            if has_new_holders or self._survey.count_copies(stored.checkpoint) >= COPY_COUNT:
                self._record_placement(stored)
        self._copied_keys.clear()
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
            del self._copies[message.copy_id]
            self._survey.add_holding(name, copy.holding)
        elif message.stored_chunks is not None:
            del self._copies[message.copy_id]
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
        self._copies = {
            key: copy for key, copy in self._copies.items() if copy.transfer.target != name
        }

    def _get_versions(self) -> tuple[object, ...]:
        """Return values that change whenever a further copy may be due."""
        record = self._context.writer.desired
        kept_steps = [stored.step for stored in list_kept_steps(record)[:2]]
        placement_id = record.latest.placement_id if record.latest and kept_steps else None
        return self._survey.version, self._context.membership.version, kept_steps, placement_id

    def _start_copies(self, stored: StoredCheckpoint, busy_nodes: set[str]) -> bool:
        """Return whether a node outside `busy_nodes` is to get a missing copy of `stored`."""
        members = self._context.membership.list_writable()
        writable = [member for member in members if member.node.name not in busy_nodes]
        preferred = [member for member in writable if member.node.name not in self._failed_targets]
        if self._copy_to_targets(stored, preferred):
            return True
        if is_started := bool(self._failed_targets) and self._copy_to_targets(stored, writable):
            self._failed_targets = set()
        return is_started

    def _repeat_slow_copies(self, stored: StoredCheckpoint, targets: Container[str]) -> None:
        """Have the `targets` of slow copies from leaving nodes also read from another holder."""
        membership = self._context.membership
        shards = tuple(
            shard
            for shard in self._survey.get_placement(stored.checkpoint)
            if len(shard.holders) > 1 and not membership.leaving.isdisjoint(shard.holders)
            if len(self._list_slow_copies(Holding(stored.checkpoint.key, shard.chunks))) == 1
        )
        candidates = [item for item in membership.list_writable() if item.node.name in targets]
        copies = plan_copies(shards, membership.members, candidates)
        self._send_copies(stored, copies, self._count_reserved_bytes)

    def _copy_to_targets(self, stored: StoredCheckpoint, targets: Sequence[Member]) -> bool:
        """Return whether any of `targets` is to get a missing copy of `stored`."""
        members = self._context.membership.members
        placement = self._survey.get_placement(stored.checkpoint)
        candidates = [m for m in targets if m.node.name not in self._full_targets]
        copies = plan_copies(placement, members, candidates, self._contended_targets)
        if copies:
            self._send_copies(stored, copies, self._count_reserved_bytes)
        elif self._full_targets and not self._is_job_running():
            candidates = [m for m in targets if m.node.name not in self._exhausted_targets]
            copies = plan_copies(tuple(filter(self._lacks_copy, placement)), members, candidates)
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
        if not self._survey.fence(copies):
            return
        context = self._context
        key = stored.checkpoint.key
        for target, shards in copies.items():
            member = context.membership.members[target]
            reserved_bytes = max(count_reserved_bytes(member), count_margin_bytes(member.node))
            byte_count = max(reserved_bytes, self._count_paused_bytes(member))
            chunks = merge_ranges(span for shard in shards for span in shard.chunks)
            is_reversed = len(self._list_slow_copies(Holding(key, chunks))) % 2 == 1
            copy = start_copy(context, self._survey, target, key, shards, byte_count, is_reversed)
            self._copies[copy.copy_id] = copy
            if byte_count > reserved_bytes:
                self._first_attempt_ids.add(copy.copy_id)

    def _count_paused_bytes(self, target: Member) -> int:
        if target.node.name in self._contended_targets:
            return 0
        return self._context.disks.count_paused_bytes(target.disk_name, self._context.job_id)

    def _expire_copies(self) -> None:
        for copy_id, copy in list(self._copies.items()):
            if copy.transfer.has_stalled():
                self._abandon_copy(copy_id)

    def _find_slow_copies(self) -> None:
        """Stop waiting for slow copies, unless a further one would only share their rate."""
        context = self._context
        self._slow_copies = {k: item for k, item in self._slow_copies.items() if k in self._copies}
        for copy_id, copy in self._copies.items() if context.membership.leaving else ():
            if copy_id in self._slow_copies or not copy.transfer.is_slow():
                continue
            others = self._list_slow_copies(copy.holding)
            if len(others) < MAX_SLOW_COPY_COUNT and all(item.has_kept_rate() for item in others):
                later = Transfer(context, copy.transfer.target, context.timeouts.stall_seconds)
                self._slow_copies[copy_id] = SlowCopy(copy.transfer.measure_rate() or 0.0, later)
                self._checked_versions = None

    def _list_slow_copies(self, holding: Holding) -> list[SlowCopy]:
        """Return the slow copies of any of the chunks of `holding`."""
        return [
            item
            for copy_id, item in self._slow_copies.items()
            if (other := self._copies[copy_id].holding).key == holding.key
            if subtract_ranges(holding.chunks, other.chunks) != holding.chunks
        ]

    def _expire_full_targets(self) -> None:
        """Offer copies to the full targets again, once their timeout has passed.

        All expire together, so that each other target has been tried in between.
        """
        if self._full_targets and self._context.environment.get_time() > self._full_until:
            self._full_targets = set()
            self._checked_versions = None
            self._exhausted_targets = set()

    def _abandon_copy(self, copy_id: int) -> None:
        target = self._copies.pop(copy_id).transfer.target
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
