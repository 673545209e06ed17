"""Fences the stores for one generation of a job, and tracks which chunks they hold.

A copy that no store has reported is not thereby lost. Code that deletes a step or gives one up must
use `get_availability`, and treat `NOT_COUNTED` as neither available nor missing.
"""

from collections import defaultdict
from collections.abc import Container, Iterable, Mapping
from enum import Enum, auto

from soapstone.controller.job_context import JobContext
from soapstone.controller.nodes.membership import abbreviate_list
from soapstone.controller.replication.placement import (
    build_placement,
    count_hosts,
    get_missing_chunks,
    split_placement,
)
from soapstone.protocol.checkpoint import (
    CheckpointMetadata,
    ChunkShard,
    Placement,
    StateKey,
    StateLocation,
)
from soapstone.protocol.encoding import decompress_value
from soapstone.protocol.messages import DiscardChunks, Fence, Holding, Inventory
from soapstone.protocol.ranges import ChunkRanges, format_ranges, merge_ranges, subtract_ranges
from soapstone.protocol.record import StoredCheckpoint

UNFENCED_REASON = "its store has not recorded the job's generation"


class Availability(Enum):
    """Whether a checkpoint can be read from the connected nodes."""

    AVAILABLE = auto()  # A connected store has reported each chunk.
    MISSING = auto()  # Every connected store has answered, and some chunk is on none.
    NOT_COUNTED = auto()  # A store that has not joined or answered yet may have the other chunks.


class Survey:
    """The copies that connected nodes have reported or acknowledged in `generation`.

    `fenced` are the nodes whose stores have fsynced the generation. `version` rises whenever
    an inventory or a loss changes what is known. A copy of each state in `failed_replays` has
    failed replay. `confirmed` has the checkpoints that the stores know to be committed.
    `unanswered` are the nodes that were asked and have sent no inventory, also after the timeout.
    `discards` are the deletions, by node and state, whose outcome is not known yet.
    """

    def __init__(self, context: JobContext, generation: int) -> None:
        self.generation = generation
        self.fenced: set[str] = set()
        self.unanswered: set[str] = set()
        self.discards: dict[tuple[str, StateKey], DiscardChunks] = {}
        self.version = 0
        self.failed_replays: set[StateKey] = set()
        self.confirmed: dict[StateKey, CheckpointMetadata] = {}
        self.wrong_steps: set[int] = set()  # The verdicts that the stores have kept.
        self._context = context
        self._fence_sent_at: dict[str, float] = {}
        self._awaited: set[str] = set()
        self._new_stores: set[str] = set()  # They lacked the job when they were first asked.
        self._membership_version: int | None = None
        self._holdings: dict[StateKey, dict[str, ChunkRanges]] = defaultdict(dict)
        self._dropped_holders: dict[StateKey, set[str]] = {}
        self._placements: dict[StateKey, Placement] = {}

    @property
    def is_complete(self) -> bool:
        """Whether every node that may hold chunks has answered, or has timed out."""
        return self.is_current and not self._awaited

    @property
    def are_copies_counted(self) -> bool:
        """Like `is_complete`, but without waiting for stores that have never had the job."""
        return self.is_current and self._awaited <= self._new_stores

    @property
    def has_all_answers(self) -> bool:
        """Whether the nodes have joined, and each store with the job has said what it holds."""
        is_answered = self.is_current and self.unanswered <= self._new_stores
        return is_answered and not self.discards and self._context.membership.has_started()

    @property
    def is_current(self) -> bool:
        """Whether every member that may hold chunks has been asked."""
        return self._membership_version == self._context.membership.version

    def advance(self) -> None:
        """Fence the members that hold the job, and repeat the fences that have not succeeded."""
        membership = self._context.membership
        job_id = self._context.job_id
        if self._membership_version != membership.version:
            self._membership_version = membership.version
            self.fence(name for name, item in membership.members.items() if job_id in item.job_ids)
        deadline = self._context.environment.get_time() - self._context.timeouts.silence_seconds
        overdue = [name for name, sent_at in self._fence_sent_at.items() if sent_at < deadline]
        overdue = [name for name in overdue if not self._is_answering_earlier(name, deadline)]
        for name in overdue:
            membership.exclude(name, UNFENCED_REASON)
        self._awaited.difference_update(overdue)
        self._send_fences(overdue)

    def _is_answering_earlier(self, name: str, deadline: float) -> bool:
        """Return whether the store is working through the fences of other jobs before this one."""
        sent_at, answered_at = self._context.membership.members[name].last_fence_times
        return sent_at <= self._fence_sent_at[name] and answered_at >= deadline

    def fence(self, names: Iterable[str]) -> bool:
        """Fence those of the nodes `names` that are not yet, and return whether all are fenced."""
        unfenced = [name for name in names if name not in self.fenced]
        unasked = [name for name in unfenced if name not in self._fence_sent_at]
        members = self._context.membership.members
        job_id = self._context.job_id
        self._new_stores.update(name for name in unasked if job_id not in members[name].job_ids)
        self._awaited.update(unasked)
        self.unanswered.update(unasked)
        self._send_fences(unasked)
        return not unfenced

    def repeat_fences(self, names: list[str]) -> None:
        """Ask the fenced nodes `names` for new inventories."""
        self.fenced.difference_update(names)
        self.fence(names)

    def handle_inventory(self, name: str, inventory: Inventory) -> bool:
        """Replace the holdings of node `name`. Return False for an inventory that is a repeat."""
        if inventory.generation != self.generation or name not in self._fence_sent_at:
            return False
        self._awaited.discard(name)
        self.unanswered.discard(name)
        if inventory.store_generation == self.generation:
            times = self._fence_sent_at.pop(name), self._context.environment.get_time()
            self._context.membership.members[name].last_fence_times = times
            self.fenced.add(name)
            self._context.membership.end_exclusion(name, UNFENCED_REASON)
        else:
            self._context.membership.exclude(name, UNFENCED_REASON)
        self._remove_holdings(name)
        if inventory.confirmed is not None:
            self.confirmed[inventory.confirmed.key] = inventory.confirmed
        if inventory.wrong_step is not None:
            self.wrong_steps.add(inventory.wrong_step)
        for holding in inventory.holdings:
            self.add_holding(name, holding)
        return True

    def forget_node(self, name: str) -> None:
        """Drop what is known about node `name`, whose session has ended."""
        self.fenced.discard(name)
        self.unanswered.discard(name)
        self._awaited.discard(name)
        self._new_stores.discard(name)
        self._fence_sent_at.pop(name, None)
        self.discards = {key: item for key, item in self.discards.items() if key[0] != name}
        self._remove_holdings(name)

    def add_holding(self, name: str, holding: Holding) -> None:
        """Note that node `name` has fsynced `holding`."""
        holdings = self._holdings[holding.key]
        holdings[name] = merge_ranges(holdings.get(name, ()) + holding.chunks)
        self._invalidate(holding.key)

    def remove_holding(self, name: str, holding: Holding) -> None:
        """Note that node `name` has lost `holding`."""
        holdings = self._holdings[holding.key]
        holdings[name] = subtract_ranges(holdings.get(name, ()), holding.chunks)
        self._invalidate(holding.key)

    def restrict_holding(self, name: str, holding: Holding) -> None:
        """Note that node `name` has no chunk of `holding.key` outside `holding`."""
        lost = subtract_ranges(self._holdings[holding.key].get(name, ()), holding.chunks)
        self.remove_holding(name, Holding(holding.key, lost))

    def list_holdings(self, step: int) -> dict[StateKey, dict[str, ChunkRanges]]:
        """Return the chunks on each node of every stored state of `step`."""
        return {
            key: {name: chunks for name, chunks in holdings.items() if chunks}
            for key, holdings in self._holdings.items()
            if key.step == step and any(holdings.values())
        }

    def add_step(
        self, key: StateKey, holdings: Mapping[str, ChunkRanges], placement: Placement
    ) -> None:
        """Note the acknowledged copies of a new step, and forget the states that were dropped."""
        kept = {item.checkpoint.key for item in self._context.writer.desired.list_checkpoints()}
        for dropped in self._holdings.keys() - kept:
            self._dropped_holders[dropped] = set(self._holdings.pop(dropped))
            self._placements.pop(dropped, None)
        self._holdings[key] = dict(holdings)
        self._placements[key] = placement

    def list_affected_stores(self, confirmed: StateKey, pinned: Iterable[StateKey]) -> set[str]:
        """Return the holders of `confirmed`, and of each other state that is not `pinned`.

        Those of a state that `add_step` has dropped are returned only once.
        """
        names: set[str] = set()
        pinned_keys = set(pinned) - {confirmed}
        for key in self._holdings.keys() - pinned_keys:
            names.update(self._holdings[key])
        for key in self._dropped_holders.keys() - pinned_keys:
            is_obsolete = key != confirmed
            names |= self._dropped_holders.pop(key) if is_obsolete else self._dropped_holders[key]
        return names

    def get_placement(self, checkpoint: CheckpointMetadata) -> Placement:
        """Return the connected holders of every chunk of `checkpoint`."""
        key = checkpoint.key
        if key not in self._placements:
            self._placements[key] = build_placement(self._holdings[key], checkpoint.chunk_count)
        return self._placements[key]

    def is_available(self, checkpoint: CheckpointMetadata) -> bool:
        """Return whether every chunk of `checkpoint` is known to have a connected holder."""
        return not get_missing_chunks(self.get_placement(checkpoint))

    def get_availability(self, checkpoint: CheckpointMetadata) -> Availability:
        """Like `is_available`, with a reason. No timeout makes a silent store count as empty."""
        if self.is_available(checkpoint):
            return Availability.AVAILABLE
        return Availability.MISSING if self.has_all_answers else Availability.NOT_COUNTED

    def count_copies(self, checkpoint: CheckpointMetadata) -> int:
        """Return the least number of connected hosts that hold a chunk of `checkpoint`."""
        known = self._context.membership.known
        return min(
            count_hosts(known[name] for name in shard.holders)
            for shard in self.get_placement(checkpoint)
        )

    def read_recorded_placement(self, stored: StoredCheckpoint) -> Placement:
        """Return the holders of `stored` that the job's record names, connected or not."""
        return decompress_value(self._context.writer.blobs[stored.placement_id], Placement)

    def count_recorded_copies(self, stored: StoredCheckpoint) -> int | None:
        """Like `count_copies`, from the recorded holders. Return None if a chunk has none."""
        members = self._context.membership.members
        recorded = self.read_recorded_placement(stored)
        if get_missing_chunks(recorded):
            return None
        return min(
            count_hosts(members[name].node for name in shard.holders if name in members)
            for shard in recorded
        )

    def build_location(
        self,
        key: StateKey,
        shards: Iterable[ChunkShard],
        reader: str | None = None,
        avoided_nodes: Container[str] = (),
    ) -> StateLocation:
        """Return where to read `shards`: from node `reader` itself first, doubtful nodes last.

        Leaving nodes and the slow `avoided_nodes` serve only the chunks that no other node has.
        """
        membership = self._context.membership

        unlinked = membership.failed_links.get_unlinked(reader or "")

        def rank_holder(name: str) -> tuple[bool, ...]:
            has_problem = membership.get_problem(name) is not None
            is_spared = name in membership.leaving or name in avoided_nodes
            return name in unlinked, has_problem, name != reader, is_spared

        ordered = tuple(
            ChunkShard(s.chunks, tuple(sorted(s.holders, key=rank_holder))) for s in shards
        )
        stores = membership.get_addresses(name for shard in ordered for name in shard.holders)
        return StateLocation(job_id=self._context.job_id, key=key, shards=ordered, stores=stores)

    def list_missing_shards(self, stored: StoredCheckpoint) -> list[ChunkShard]:
        """Return the recorded shards of the chunks of `stored` that have no connected holder."""
        missing = get_missing_chunks(self.get_placement(stored.checkpoint))
        (shards,) = split_placement(self.read_recorded_placement(stored), [missing])
        return list(shards)

    def list_missing_holders(self, stored: StoredCheckpoint) -> list[str]:
        """Return the recorded holders of the chunks of `stored` that have no connected one."""
        return sorted({name for item in self.list_missing_shards(stored) for name in item.holders})

    def may_become_available(self, stored: StoredCheckpoint) -> bool:
        """Return whether each missing chunk of `stored` has a silent holder that is not drained."""
        membership = self._context.membership
        return all(
            any(
                name not in membership.members or name in self._fence_sent_at
                for name in set(shard.holders) - membership.drained_by_operator
            )
            for shard in self.list_missing_shards(stored)
        )

    def describe_missing(self, stored: StoredCheckpoint) -> str:
        """Name the chunks of `stored` that have no connected holder, and their recorded holders."""
        missing = get_missing_chunks(self.get_placement(stored.checkpoint))
        names = self.list_missing_holders(stored)
        holders = [f"{name} ({self._describe_holder(name)})" for name in names]
        return (
            f"chunks {format_ranges(missing)} of step {stored.step} have no reachable valid copy; "
            f"they were stored on {abbreviate_list(holders) or 'unknown nodes'}"
        )

    def _describe_holder(self, name: str) -> str:
        if name not in self._context.membership.members:
            return "disconnected"
        return "not answering" if name in self._fence_sent_at else "copy lost or corrupt"

    def _send_fences(self, names: list[str]) -> None:
        if not names:
            return
        context = self._context
        for name in names:
            self._fence_sent_at[name] = context.environment.get_time()
            context.membership.members[name].job_ids.add(context.job_id)
        latest = context.writer.desired.latest
        job_hash = latest.checkpoint.job_hash if latest else None
        fence = Fence(
            job_id=context.job_id,
            generation=self.generation,
            job_hash=job_hash,
            latest=latest.checkpoint if latest else None,
            wrong_step=context.writer.desired.wrong_step,
        )
        context.environment.send(names, fence)

    def _remove_holdings(self, name: str) -> None:
        self.version += 1
        for key, holdings in self._holdings.items():
            if holdings.pop(name, None) is not None:
                self._invalidate(key)

    def _invalidate(self, key: StateKey) -> None:
        self._placements.pop(key, None)
        self.version += 1
