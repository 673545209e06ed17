"""A store's decisions about one job, without I/O: fencing, chains, inventory and deletion.

The caller makes each change durable before it applies it here: a `StoreRecord` before it assigns
`record`, and a segment before `add_segment`.
"""

from bisect import insort
from collections.abc import Iterable
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from soapstone.protocol.checkpoint import CheckpointMetadata, StateKey
from soapstone.protocol.messages import Fence, Holding, Inventory, Retain
from soapstone.protocol.ranges import build_ranges, iterate_chunks


class StoreRecord(msgspec.Struct, frozen=True):
    """What a store has fsynced about a job. No fence has generation 0."""

    generation: int = 0
    confirmed: CheckpointMetadata | None = None
    wrong_step: int | None = None


class SegmentId(NamedTuple):
    """A segment of the state `key`. `sequence` is higher for segments that were written later."""

    key: StateKey
    sequence: int


class Ledger:
    """The record of one job, and the chunks of each of its fsynced segments.

    A state of a chunk is available if it has a valid snapshot, or a valid gradient and an available
    previous state.
    """

    def __init__(self, record: StoreRecord) -> None:
        self.record = record
        self.valid_chunks: dict[SegmentId, set[int]] = {}
        self.base_generations: dict[SegmentId, int | None] = {}
        self._listed_chunks: dict[SegmentId, frozenset[int]] = {}
        self._logged_chunks: dict[SegmentId, frozenset[int]] = {}
        self._unreadable_segments: set[SegmentId] = set()
        self._segments: dict[StateKey, list[SegmentId]] = {}

    def accepts_generation(self, generation: int) -> bool:
        """Return whether `generation` may write, be acknowledged and delete."""
        return generation == self.record.generation != 0

    def is_applied(self, retain: Retain) -> bool:
        """Return whether `record` has the generation and the confirmed checkpoint of `retain`."""
        is_confirmed = self.record.confirmed == retain.confirmed
        return is_confirmed and self.accepts_generation(retain.generation)

    def is_foreign(self, fence: Fence) -> bool:
        """Return whether the stored job is another one than that of `fence`, with the same id.

        The hash excludes the skipped steps, which two histories of one job must agree on.
        """
        confirmed, latest = self.record.confirmed, fence.latest
        if confirmed is not None and fence.job_hash not in (None, confirmed.job_hash):
            return True
        if latest is None:
            return False
        if confirmed and confirmed.key == latest.key and confirmed.row.digest != latest.row.digest:
            return True
        last_step = min(latest.key.step, confirmed.key.step if confirmed else 0)
        stored_steps, expected_steps = (
            {step for step in iterate_chunks(item.skip_steps) if step <= last_step}
            for item in (confirmed or latest, latest)
        )
        return stored_steps != expected_steps

    def decide_fence(self, fence: Fence) -> StoreRecord | None:
        """Return the record to fsync before answering `fence`, or None if `fence` is stale."""
        if fence.generation < self.record.generation:
            return None
        wrong_step = fence.wrong_step or self.record.wrong_step
        return replace(self.record, generation=fence.generation, wrong_step=wrong_step)

    def decide_retain(self, retain: Retain) -> StoreRecord | None:
        """Return the record to fsync before deleting for `retain`, or None to ignore `retain`."""
        confirmed = self.record.confirmed
        is_stale = confirmed is not None and retain.confirmed.key < confirmed.key
        if is_stale or not self.accepts_generation(retain.generation):
            return None
        return replace(self.record, confirmed=retain.confirmed)

    def add_segment(
        self,
        segment_id: SegmentId,
        chunk_numbers: Iterable[int],
        logged: Iterable[int] = (),
        base_generation: int | None = None,
    ) -> None:
        """List the chunks of an fsynced segment. For those in `logged` it has no snapshot.

        `base_generation` computed the previous step, if the segment's own generation did not.
        """
        self.base_generations[segment_id] = base_generation
        self.valid_chunks[segment_id] = set(chunk_numbers)
        self._listed_chunks[segment_id] = frozenset(self.valid_chunks[segment_id])
        self._logged_chunks[segment_id] = frozenset(logged)
        insort(self._segments.setdefault(segment_id.key, []), segment_id)

    def add_unreadable_segment(self, segment_id: SegmentId) -> None:
        """List a segment whose index could not be read, and which may extend any older chain."""
        self.add_segment(segment_id, ())
        self._unreadable_segments.add(segment_id)

    def remove_obsolete(self, retain: Retain) -> list[SegmentId]:
        """Remove and return the segments to delete, once the record for `retain` is durable."""
        keys = [key for key in self._segments if not retain.is_obsolete(key)]
        needed = self._find_needed_segments([s for key in keys for s in self._segments[key]])
        obsolete = [segment_id for segment_id in self.valid_chunks if segment_id not in needed]
        for segment_id in obsolete:
            self.remove_segment(segment_id)
        return obsolete

    def remove_segment(self, segment_id: SegmentId) -> None:
        """Stop listing `segment_id`."""
        del self.valid_chunks[segment_id], self.base_generations[segment_id]
        del self._listed_chunks[segment_id], self._logged_chunks[segment_id]
        self._segments[segment_id.key].remove(segment_id)
        if not self._segments[segment_id.key]:
            del self._segments[segment_id.key]
        self._unreadable_segments.discard(segment_id)

    def find_discardable(self, holding: Holding) -> dict[SegmentId, frozenset[int]]:
        """Return, by segment, the chunks of `holding` that no later state builds on."""
        if any(segment_id.key > holding.key for segment_id in self._unreadable_segments):
            return {}
        numbers = set(iterate_chunks(holding.chunks))
        for key, segment_ids in self._segments.items():
            if key.step == holding.key.step + 1 and self._get_previous_key(key) == holding.key:
                numbers -= self._merge_logged_chunks(segment_ids)
        listed = {s: self._listed_chunks[s] & numbers for s in self._segments.get(holding.key, ())}
        return {segment_id: chunks for segment_id, chunks in listed.items() if chunks}

    def find_needed_copies(self, retain: Retain, chunk_number: int) -> set[SegmentId] | None:
        """Return the segments in a chunk's chains to all states that `retain` keeps.

        Return None if `retain` is not applied, or if damage may make any other copy necessary.
        """
        if self._unreadable_segments or not self.is_applied(retain):
            return None
        keys = {s.key for s, numbers in self._listed_chunks.items() if chunk_number in numbers}
        chains = [self.find_chain(key, chunk_number) for key in keys if not retain.is_obsolete(key)]
        return set().union(*chains) if chains and all(chains) else None

    def find_chain(self, key: StateKey, chunk_number: int) -> list[SegmentId]:
        """Return the segments that reproduce a chunk's state `key`, oldest first, or none."""
        chain: list[SegmentId] = []
        while copies := [
            s for s in self._segments.get(key, ()) if chunk_number in self.valid_chunks[s]
        ]:
            if snapshots := [s for s in copies if chunk_number not in self._logged_chunks[s]]:
                return [snapshots[-1], *reversed(chain)]
            chain.append(copies[-1])
            key = self._get_previous_key(key)
        return []

    def find_unavailable(self, key: StateKey, chunk_numbers: Iterable[int]) -> set[int]:
        """Return those of `chunk_numbers` for which `find_chain` would find nothing."""
        remaining, unavailable = set(chunk_numbers), set[int]()
        while remaining:
            missing = set(remaining)
            for segment_id in self._segments.get(key, ()):
                missing -= self.valid_chunks[segment_id]
                remaining -= self.valid_chunks[segment_id] - self._logged_chunks[segment_id]
            unavailable |= missing
            remaining, key = remaining - missing, self._get_previous_key(key)
        return unavailable

    def set_validity(
        self, segment_id: SegmentId, chunk_number: int, is_valid: bool
    ) -> list[StateKey]:
        """Record the result of a verification. Return the chunk's states that were lost by it."""
        chunks = self.valid_chunks.get(segment_id, set())
        if is_valid:
            chunks.add(chunk_number)
        elif chunk_number in chunks:
            keys = [
                key for key in self._segments if segment_id in self.find_chain(key, chunk_number)
            ]
            chunks.remove(chunk_number)
            return sorted(key for key in keys if not self.find_chain(key, chunk_number))
        return []

    def list_holdings(self) -> tuple[Holding, ...]:
        """Return the available chunks of every state."""
        keys = dict.fromkeys(segment_id.key for segment_id in self.valid_chunks)
        return tuple(holding for holding in map(self.get_holding, keys) if holding.chunks)

    def get_holding(self, key: StateKey) -> Holding:
        """Return the available chunks of the state `key`."""
        chunks = set[int]().union(*(self.valid_chunks[s] for s in self._segments.get(key, ())))
        return Holding(key, build_ranges(chunks - self.find_unavailable(key, chunks)))

    def build_inventory(self, fence: Fence) -> Inventory:
        """Return the answer to `fence`."""
        return Inventory(
            job_id=fence.job_id,
            generation=fence.generation,
            store_generation=self.record.generation,
            confirmed=self.record.confirmed,
            holdings=self.list_holdings(),
            wrong_step=self.record.wrong_step,
        )

    def _get_previous_key(self, key: StateKey) -> StateKey:
        """Return the state that a gradient of `key` applies to. A generation loads only one."""
        generations = filter(None, map(self.base_generations.get, self._segments.get(key, ())))
        return StateKey(key.step - 1, next(generations, key.generation))

    def _merge_logged_chunks(self, segment_ids: list[SegmentId]) -> frozenset[int]:
        return frozenset().union(*map(self._logged_chunks.__getitem__, segment_ids))

    def _find_needed_segments(self, retained: list[SegmentId]) -> set[SegmentId]:
        """Return `retained` and the segments of all their links, also those that seem corrupt.

        `retained` has all segments of its states, so the chains of each state are walked once.
        """
        needed, needed_keys = set(retained), {segment_id.key for segment_id in retained}
        for key in needed_keys.copy():
            chunks = self._merge_logged_chunks(self._segments[key])
            while chunks and (key := self._get_previous_key(key)) in self._segments:
                links = [s for s in self._segments[key] if chunks & self._listed_chunks[s]]
                needed_keys.add(key)
                needed.update(links)
                chunks &= self._merge_logged_chunks(links)
        for last in {segment_id.key for segment_id in self._unreadable_segments} & needed_keys:
            needed.update(self._segments[last], self._list_possible_links(last))
        return needed

    def _list_possible_links(self, last: StateKey) -> list[SegmentId]:
        """Return the segments that an unreadable one of the state `last` may build on."""
        links: list[SegmentId] = []
        for step in reversed(range(last.step)):
            keys = [k for k in self._segments if k.step == step and k.generation <= last.generation]
            segments = [segment_id for key in keys for segment_id in self._segments[key]]
            links += segments
            if not any(self._logged_chunks[s] or s in self._unreadable_segments for s in segments):
                break
        return links
