"""Deletes copies beyond the two that a chunk needs, and a first step that was never committed."""

from collections import defaultdict
from collections.abc import Mapping, Sequence, Set
from itertools import combinations
from math import inf
from typing import NamedTuple

from soapstone.controller.job_context import JobContext
from soapstone.controller.nodes.membership import Member
from soapstone.controller.replication.pairs import (
    HostPair,
    choose_pair,
    choose_third_keeper,
    find_avoided_pairs,
    may_keep_three_copies,
)
from soapstone.controller.replication.placement import (
    COPY_COUNT,
    build_placement,
    count_hosts,
    count_loads,
    count_racks,
    split_placement,
)
from soapstone.controller.replication.survey import Survey
from soapstone.controller.replication.transfers import Copy, start_copy
from soapstone.protocol.checkpoint import CheckpointMetadata, ChunkShard, Placement, StateKey
from soapstone.protocol.messages import ChunksDiscarded, CopyFinished, DiscardChunks, Holding
from soapstone.protocol.ranges import ChunkRanges, merge_ranges, subtract_ranges
from soapstone.protocol.record import FINAL_STATES

MAX_ROUND_COUNT = 4
MAX_PASS_COUNT = 8
# In steps of a holder: the free space that its step needs with indexes and padding, the space that
# a move leaves free, and the space below which it makes room for the chunks of fuller holders.
REQUIRED_FREE_STEPS = 1.02
RESERVED_FREE_STEPS = 1.05
AMPLE_FREE_STEPS = 2.0


class Trim(NamedTuple):
    """By node, the shards of one state that stay, and the chunks that are deleted."""

    kept: dict[str, list[ChunkShard]]
    surplus: dict[str, ChunkRanges]


def plan_trim(
    placement: Placement,
    members: Mapping[str, Member],
    avoided_pairs: Set[HostPair] = frozenset(),
    may_keep_three: bool = False,
) -> Trim:
    """Return what to delete so that each shard of `placement` is left with two reliable copies.

    If it `may_keep_three`, a third one stays beside two that are on one of `avoided_pairs`.
    """
    trim = Trim(defaultdict(list), defaultdict(tuple))
    loads = count_loads(placement)
    for shard in placement:
        if len(shard.holders) <= COPY_COUNT:
            continue
        holders = [members[name] for name in shard.holders]
        keepers = choose_pair(holders, avoided_pairs, loads)
        if may_keep_three:
            keepers += choose_third_keeper(holders, keepers, members, avoided_pairs)
        if len(keepers) == len(holders):
            continue
        for name in shard.holders if keepers else ():
            if name in keepers:
                trim.kept[name].append(shard)
            else:
                trim.surplus[name] = merge_ranges(trim.surplus[name] + shard.chunks)
    return trim


def plan_move(
    placement: Placement, target: Placement, full_nodes: Set[str], members: Mapping[str, Member]
) -> Trim:
    """Return chunks that `full_nodes` hold beyond the placement `target`, and their keepers.

    `members` are the holders of `target`.
    """
    trim = Trim(defaultdict(list), defaultdict(tuple))
    parts = split_placement(placement, (shard.chunks for shard in target))
    for target_shard, shards in zip(target, parts, strict=True):
        for shard in shards:
            names = [n for n in shard.holders if n in full_nodes and n not in target_shard.holders]
            if not names:
                continue
            fullest = min(names, key=lambda name: members[name].heartbeat.free_disk_bytes)
            remaining = [members[n] for n in shard.holders if n in members and n != fullest]
            keepers = _choose_move_keepers(remaining, [members[n] for n in target_shard.holders])
            for name in names:
                if name not in keepers:
                    trim.surplus[name] = merge_ranges(trim.surplus[name] + shard.chunks)
            for name in keepers:
                trim.kept[name].append(shard)
    return trim


def _choose_move_keepers(holders: Sequence[Member], targets: Sequence[Member]) -> list[str]:
    """Return those of `holders` and `targets` that need the fewest new copies.

    They are on as many hosts and racks as `targets`.
    """
    target_nodes = [member.node for member in targets]
    held_nodes = [m.node for m in holders if m.is_reliable_holder or m.node in target_nodes]
    nodes = [m.node for m in sorted(targets, key=lambda m: -m.heartbeat.free_disk_bytes)]
    nodes += [node for node in held_nodes if node not in nodes]
    groups = (
        group
        for group in combinations(nodes, COPY_COUNT)
        if count_hosts(group) >= count_hosts(target_nodes)
        if count_racks(group) >= count_racks(target_nodes)
    )
    keepers = max(groups, key=lambda group: sum(node in held_nodes for node in group))
    return [node.name for node in keepers]


def exclude_chunks(trim: Trim, excluded: ChunkRanges) -> Trim:
    """Return `trim` without the chunks `excluded`, of which it then deletes no copy."""
    kept = {
        name: [
            ChunkShard(subtract_ranges(shard.chunks, excluded), shard.holders) for shard in shards
        ]
        for name, shards in trim.kept.items()
    }
    surplus = {name: subtract_ranges(chunks, excluded) for name, chunks in trim.surplus.items()}
    return Trim(kept, {name: chunks for name, chunks in surplus.items() if chunks})


def list_keepers(trim: Trim) -> list[Placement]:
    """Return, for each node of `trim.surplus`, which nodes keep the chunks that it deletes."""
    kept = {
        name: merge_ranges(span for shard in shards for span in shard.chunks)
        for name, shards in trim.kept.items()
    }
    chunk_count = max((chunks[-1][1] for chunks in trim.surplus.values()), default=0)
    return split_placement(build_placement(kept, chunk_count), trim.surplus.values())


class Trimming:
    """Works in rounds: the copies that stay are read and verified, and then the others are deleted.

    The deleting store asks the keepers once more, because its deletion may begin much later.
    A copy stops counting when its deletion is sent. A store may keep it, so the delay before a
    round doubles until none is left, or until `MAX_ROUND_COUNT` rounds have had the same inputs.
    States before `min_step` keep their surplus copies.
    """

    def __init__(self, context: JobContext, survey: Survey, min_step: int) -> None:
        self._context = context
        self._min_step = min_step
        self._survey = survey
        self._trims: dict[StateKey, Trim] = {}
        self._verifications: dict[int, Copy] = {}
        self._repeat_at = 0.0
        self._inputs: tuple[int, list[StateKey]] | None = None
        self._survey_version: int | None = None
        self._round_count = 0
        self._due_at: float | None = None
        self._moved_keys: set[StateKey] = set()
        self._moved_at: dict[str, float] = {}
        self._pass_count = 1
        self._offload_due_at = 0.0
        self._is_moving = False
        self._has_moved = False
        self._has_pass_deleted = False

    @property
    def is_idle(self) -> bool:
        """Whether no round is running or due, as of the last `advance`."""
        return self._due_at is None and not (self._verifications or self._survey.discards)

    @property
    def discarding_nodes(self) -> set[str]:
        """The nodes that may delete a chunk at any time, and so must not be given a copy."""
        return {name for name, _ in self._survey.discards}

    def is_freeing_space(self, names: Set[str]) -> bool:
        """Return whether chunks are being moved, or one of the nodes `names` is deleting some."""
        return self._is_moving or not self.discarding_nodes.isdisjoint(names)

    def list_movable_checkpoints(self, omits_latest: bool) -> list[CheckpointMetadata]:
        """Return the states for `start_offload`, oldest first.

        The caller `omits_latest` if workers extend that step, or are about to replace it.
        """
        record = self._context.writer.desired
        is_due = self._context.environment.get_time() >= self._offload_due_at
        if record.is_recomputing or self._survey.discards or not is_due:
            return []
        steps = range(self._min_step, record.step + (not omits_latest))
        return [s.checkpoint for s in reversed(record.list_checkpoints()) if s.step in steps]

    def start_offload(self, trims: dict[StateKey, Trim], reserved_bytes: Mapping[str, int]) -> None:
        """Move chunks like `free_disk_space`. After a round that frees nothing, none is movable."""
        context = self._context
        self._offload_due_at = context.environment.get_time() + 2 * context.timeouts.stall_seconds
        self._start_moves(trims, reserved_bytes)

    def advance(self) -> None:
        """Start a round once there have been surplus copies for a while."""
        if any(copy.transfer.has_stalled() for copy in self._verifications.values()):
            self._abandon_round()
        context = self._context
        now = context.environment.get_time()
        if self._survey.discards and now >= self._repeat_at:
            self._send_discards()
        if self._verifications or self._survey.discards or not self._survey.is_complete:
            return
        inputs = (context.membership.version, [item.key for item in self._list_checkpoints()])
        if inputs != self._inputs:
            self._inputs = inputs
            self._survey_version = None
            self._round_count = 0
        if self._survey_version != self._survey.version:
            self._survey_version = self._survey.version
            if self._due_at is None and self._round_count < MAX_ROUND_COUNT and self._plan_trims():
                self._due_at = now + context.timeouts.repair_seconds * 2**self._round_count
        if self._due_at is not None and now >= self._due_at:
            self._start_round()

    def free_disk_space(self, target: Placement, step_bytes: Mapping[str, int]) -> bool:
        """Return whether a run that stores `step_bytes`, by holder, at `target` may start.

        The copies of a stopped job may have taken the space of the next step. A holder that lacks
        it first gives up the chunks that `target` assigns to others. A round moves as much of one
        state as fits, and up to `MAX_PASS_COUNT` passes over all states follow each other.
        """
        step = self._context.writer.desired.step
        discards = self._survey.discards
        discarding = {name for name, key in discards if self._has_moved or key.step == step}
        if self._is_moving or discarding & step_bytes.keys():
            return False
        members = self._context.membership.members

        def select_holders(free_steps: float) -> set[str]:
            limits = ((name, free_steps * size) for name, size in step_bytes.items())
            return {n for n, limit in limits if members[n].heartbeat.free_disk_bytes < limit}

        if any(members[name].heartbeat_at <= self._moved_at.get(name, -inf) for name in step_bytes):
            return False
        if not select_holders(REQUIRED_FREE_STEPS):
            return True
        full_nodes = select_holders(AMPLE_FREE_STEPS)
        holders = {name: members[name] for name in step_bytes}
        for stored in self._context.writer.desired.list_checkpoints():
            key = stored.checkpoint.key
            placement = self._survey.get_placement(stored.checkpoint)
            trim = plan_move(placement, target, full_nodes, holders)
            if key in self._moved_keys or not trim.surplus:
                continue
            if self.discarding_nodes.isdisjoint(trim.kept.keys() | trim.surplus.keys()):
                self._moved_keys.add(key)
                reserved = {name: int(RESERVED_FREE_STEPS * step_bytes[name]) for name in trim.kept}
                self._start_moves({key: trim}, reserved)
            return False
        if not self._has_pass_deleted or self._pass_count >= MAX_PASS_COUNT:
            return True
        self._pass_count += 1
        self._moved_keys = set()
        self._has_pass_deleted = False
        return False

    def handle_copy_finished(self, name: str, message: CopyFinished) -> None:
        """Delete the surplus copies once the last of those that stay is verified."""
        copy = self._verifications.pop(message.copy_id, None)
        if copy is None:
            return
        holding = copy.holding
        if self._is_moving and message.stored_chunks is not None:
            unverified = subtract_ranges(holding.chunks, message.stored_chunks)
            self._trims[holding.key] = exclude_chunks(self._trims[holding.key], unverified)
            holding = Holding(holding.key, message.stored_chunks)
        elif message.error is not None:
            self._abandon_round()
            return
        self._survey.add_holding(name, holding)  # It has replaced any corrupt chunk.
        if not self._verifications:
            self._start_discards()

    def handle_discarded(self, name: str, message: ChunksDiscarded) -> None:
        """Count the chunks that node `name` has kept."""
        if message.generation == self._survey.generation:
            self._survey.restrict_holding(name, message.remaining)
            if request := self._survey.discards.pop((name, message.remaining.key), None):
                self._survey.add_holding(name, message.remaining)
                deleted = subtract_ranges(request.holding.chunks, message.remaining.chunks)
                if deleted and self._has_moved:
                    self._has_pass_deleted = True
                    self._offload_due_at = 0.0
                    self._moved_at[name] = self._context.environment.get_time()

    def forget_node(self, name: str) -> None:
        """Stop waiting for node `name`, whose session has ended."""
        if any(copy.transfer.target == name for copy in self._verifications.values()):
            self._abandon_round()

    def _list_checkpoints(self) -> list[CheckpointMetadata]:
        """Return the stored states whose chains no worker may be about to extend."""
        record = self._context.writer.desired
        if record.is_recomputing:
            return []
        is_stopped = record.state in FINAL_STATES or record.is_held
        stored = record.list_checkpoints()
        return [item.checkpoint for item in stored if is_stopped or item.step < record.step]

    def _plan_trims(self) -> dict[StateKey, Trim]:
        trims = self._find_surplus()
        return {key: trim for key, trim in trims.items() if key.step >= self._min_step}

    def _find_surplus(self) -> dict[StateKey, Trim]:
        survey = self._survey
        record = self._context.writer.desired
        if record.latest is None and not (survey.confirmed or survey.unanswered):
            # Without a commit there is no `Retain`, which deletes every other aborted step.
            return {
                key: Trim({}, holdings)
                for key, holdings in survey.list_holdings(record.start_step + 1).items()
                if key.generation < survey.generation
            }
        members = self._context.membership.members
        trims = {}
        for checkpoint in self._list_checkpoints():
            placement = survey.get_placement(checkpoint)
            if any(len(shard.holders) > COPY_COUNT for shard in placement):
                pairs = find_avoided_pairs(record, checkpoint.key, survey, members)
                is_spread = may_keep_three_copies(record, checkpoint.key, members)
                trims[checkpoint.key] = plan_trim(placement, members, pairs, is_spread)
        if record.latest is not None and record.latest.checkpoint.key not in trims:
            trims[record.latest.checkpoint.key] = self._plan_full_disks(record.latest.checkpoint)
        return {key: trim for key, trim in trims.items() if trim.surplus}

    def _plan_full_disks(self, latest: CheckpointMetadata) -> Trim:
        """Return the surplus copies of a paused job's `latest` step that are on full disks.

        No worker extends a chain on a full disk, and the job may need that node to continue.
        """
        members = self._context.membership.members
        if self._context.writer.desired.state != "paused":
            return Trim({}, {})
        trim = plan_trim(self._survey.get_placement(latest), members)
        surplus = {n: chunks for n, chunks in trim.surplus.items() if members[n].is_disk_full}
        return Trim(trim.kept, {} if self._context.writer.desired.is_recomputing else surplus)

    def _start_round(self) -> None:
        self._due_at = None
        self._round_count += 1
        self._verify_keepers(self._plan_trims(), {})
        if not self._verifications:
            self._start_discards()

    def _start_moves(self, trims: dict[StateKey, Trim], reserved_bytes: Mapping[str, int]) -> None:
        """Replace the running round. Each keeper leaves its `reserved_bytes` free."""
        self._abandon_round()
        self._is_moving = True
        self._has_moved = True
        self._verify_keepers(trims, reserved_bytes)

    def _verify_keepers(self, trims: dict[StateKey, Trim], reserved: Mapping[str, int]) -> None:
        self._trims = trims
        for key, trim in trims.items():
            for name, shards in trim.kept.items():
                byte_count = reserved.get(name, 0)
                copy = start_copy(self._context, self._survey, name, key, shards, byte_count)
                self._verifications[copy.copy_id] = copy

    def _select_valid_trims(self) -> dict[StateKey, Trim]:
        """Return those trims of the round whose keepers have not changed since it began."""
        if not self._is_moving:
            planned = self._plan_trims()
            return {key: trim for key, trim in planned.items() if trim == self._trims.get(key)}
        trims = {}
        for key, trim in self._trims.items():
            holdings = self._survey.list_holdings(key.step).get(key, {})
            has_lost_chunks = any(
                subtract_ranges(shard.chunks, holdings.get(name, ()))
                for name, shards in trim.kept.items()
                for shard in shards
            )
            surplus = {name: chunks for name, chunks in trim.surplus.items() if name in holdings}
            if not has_lost_chunks:
                trims[key] = Trim(trim.kept, surplus)
        return trims

    def _start_discards(self) -> None:
        """Delete the surplus of each state whose holders have not changed during the round."""
        survey = self._survey
        self._survey_version = None
        for key, trim in self._select_valid_trims().items():
            for (name, chunks), shards in zip(
                trim.surplus.items(), list_keepers(trim), strict=True
            ):
                holding = Holding(key, chunks)
                survey.remove_holding(name, holding)
                self._survey.discards[name, key] = DiscardChunks(
                    job_id=self._context.job_id,
                    generation=survey.generation,
                    holding=holding,
                    keepers=survey.build_location(key, shards) if trim.kept else None,
                )
        self._is_moving = False
        self._send_discards()

    def _send_discards(self) -> None:
        environment = self._context.environment
        self._repeat_at = environment.get_time() + self._context.timeouts.stall_seconds
        for (name, _), message in self._survey.discards.items():
            environment.send([name], message)

    def _abandon_round(self) -> None:
        self._verifications = {}
        self._is_moving = False
        self._survey_version = None
