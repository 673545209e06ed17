"""A store's decisions about one job, without I/O: fencing, inventory and deletion.

The caller makes each change durable before it applies it here: a `StoreRecord` before it assigns
`record`, and a segment before `add_segment`.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from soapstone.protocol.checkpoint import Checkpoint, StateKey
from soapstone.protocol.messages import Fence, Holding, Inventory, Retain
from soapstone.protocol.ranges import build_ranges


class StoreRecord(msgspec.Struct, frozen=True):
    """What a store has fsynced about a job. No fence has generation 0."""

    generation: int = 0
    confirmed: Checkpoint | None = None


class SegmentId(NamedTuple):
    """A segment of the state `key`. `sequence` is higher for segments that were written later."""

    key: StateKey
    sequence: int


class Ledger:
    """The record of one job, and the valid chunks of each of its fsynced segments."""

    def __init__(self, record: StoreRecord) -> None:
        self.record = record
        self.valid_chunks: dict[SegmentId, set[int]] = {}

    def accepts_generation(self, generation: int) -> bool:
        """Return whether `generation` may write, be acknowledged and delete."""
        return generation == self.record.generation != 0

    def decide_fence(self, fence: Fence) -> StoreRecord | None:
        """Return the record to fsync before answering `fence`, or None if `fence` is stale."""
        if fence.generation < self.record.generation:
            return None
        return StoreRecord(fence.generation, self.record.confirmed)

    def decide_retain(self, retain: Retain) -> StoreRecord | None:
        """Return the record to fsync before deleting for `retain`, or None to ignore `retain`."""
        confirmed = self.record.confirmed
        is_stale = confirmed is not None and retain.confirmed.key < confirmed.key
        if is_stale or not self.accepts_generation(retain.generation):
            return None
        return StoreRecord(retain.generation, retain.confirmed)

    def add_segment(self, segment_id: SegmentId, chunk_numbers: Iterable[int]) -> None:
        """List the chunks of an fsynced segment."""
        self.valid_chunks[segment_id] = set(chunk_numbers)

    def remove_obsolete(self, retain: Retain) -> list[SegmentId]:
        """Remove and return the segments to delete, once the record for `retain` is durable."""
        obsolete = [segment for segment in self.valid_chunks if retain.is_obsolete(segment.key)]
        for segment_id in obsolete:
            del self.valid_chunks[segment_id]
        return obsolete

    def find_segment(self, key: StateKey, chunk_number: int) -> SegmentId | None:
        """Return the latest segment with a valid copy of a chunk of the state `key`."""
        segments = self.valid_chunks.items()
        return max((s for s, c in segments if s.key == key and chunk_number in c), default=None)

    def set_validity(self, segment_id: SegmentId, chunk_number: int, is_valid: bool) -> bool:
        """Record the result of a verification. Return whether the last valid copy was lost."""
        chunks = self.valid_chunks.get(segment_id, set())
        if is_valid:
            chunks.add(chunk_number)
        elif chunk_number in chunks:
            chunks.remove(chunk_number)
            return self.find_segment(segment_id.key, chunk_number) is None
        return False

    def build_inventory(self, fence: Fence) -> Inventory:
        """Return the answer to `fence`."""
        chunks_by_key: dict[StateKey, set[int]] = defaultdict(set)
        for segment_id, chunks in self.valid_chunks.items():
            chunks_by_key[segment_id.key] |= chunks
        return Inventory(
            job_id=fence.job_id,
            generation=fence.generation,
            store_generation=self.record.generation,
            confirmed=self.record.confirmed,
            holdings=tuple(Holding(k, build_ranges(c)) for k, c in chunks_by_key.items() if c),
        )
