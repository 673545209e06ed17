"""Deletes surplus copies. A segment that also has other chunks is rewritten without them.

If the disk has no room for that, they become holes.
"""

import logging
import shutil
import threading
from collections.abc import Callable

from soapstone.protocol.messages import ChunksDiscarded, DiscardChunks
from soapstone.storage.catalog import StoredChunk
from soapstone.storage.disk import can_punch_holes
from soapstone.storage.errors import StoreError
from soapstone.storage.ledger import SegmentId
from soapstone.storage.segment import ChunkEntry, SegmentIndex
from soapstone.storage.store import ChunkStore

logger = logging.getLogger(__name__)

MAX_FREE_SPACE_FRACTION = 0.5


def discard_chunks(
    store: ChunkStore,
    request: DiscardChunks,
    is_cancelled: threading.Event,
    confirm_keepers: Callable[[], None],
) -> ChunksDiscarded:
    """Apply `request` as far as the disk allows, and return the answer.

    `confirm_keepers` precedes each deletion, and raises StoreError if the other copies are gone.
    """
    job_id = request.job_id
    remainders = store.plan_discard(job_id, request.holding)
    try:
        for segment_id, remainder in sorted(remainders.items(), key=lambda i: len(i[1].entries)):
            confirm_keepers()
            if remainder.entries and not _can_rewrite_segment(store, remainder):
                _punch_surplus(store, request.generation, segment_id, remainder, is_cancelled)
                continue
            if remainder.entries:
                _rewrite_segment(store, request.generation, segment_id, remainder)
                confirm_keepers()
            store.delete_segment(job_id, request.generation, segment_id, is_cancelled)
    except (StoreError, OSError) as error:
        logger.warning("surplus chunks of job %s stay: %s", job_id, error)
    store.disk.measure_free_bytes()  # The next heartbeat decides whether more chunks must move.
    remaining = store.get_holding(job_id, request.holding.key)
    return ChunksDiscarded(job_id=job_id, generation=request.generation, remaining=remaining)


def _can_rewrite_segment(store: ChunkStore, remainder: SegmentIndex) -> bool:
    with store.disk.track_write():
        free_bytes = shutil.disk_usage(store.disk.directory).free
    byte_count = sum(entry.byte_count for entry in remainder.entries)
    return byte_count <= MAX_FREE_SPACE_FRACTION * free_bytes


def _punch_surplus(
    store: ChunkStore,
    generation: int,
    segment_id: SegmentId,
    remainder: SegmentIndex,
    is_cancelled: threading.Event,
) -> None:
    """Free the valid entries of `segment_id` that `remainder` lacks, unless some extend chains.

    Such a hole would free only one gradient, and would exclude its segment from the compaction.
    """
    if (job := store.jobs.get(remainder.job_id)) is None:
        return
    with store.disk.track_call():
        if not can_punch_holes(job.get_path(segment_id)):
            raise StoreError("rewriting their segment could fill the disk, and a hole is refused")
    with store.lock:
        store.check_generation(remainder.job_id, generation)
        entries = job.entries.get(segment_id)
        if is_cancelled.is_set() or not (entries and all(e.has_snapshot for e in entries.values())):
            return
        numbers = job.ledger.valid_chunks[segment_id] - {e.number for e in remainder.entries}
        surplus = [entries[number] for number in sorted(numbers)]
        job.ledger.valid_chunks[segment_id] -= numbers
        job.punched_chunks.update((segment_id, number) for number in numbers)
    for entry in surplus:
        with store.disk.track_call():
            job.punch_chunk(segment_id, entry)
    if surplus:
        with store.disk.track_call():
            job.sync_corruptions()


def _rewrite_segment(
    store: ChunkStore, generation: int, segment_id: SegmentId, remainder: SegmentIndex
) -> None:
    """Copy the entries in `remainder` from `segment_id` to a new segment."""
    with store.write_segment(remainder.job_id, generation, remainder.key) as writer:
        entries = []
        for entry in remainder.entries:
            entries.append(ChunkEntry(entry.number, writer.offset, entry.links))
            store.reader.read_chunk(
                StoredChunk(remainder.job_id, segment_id, entry), writer.append_data
            )
        writer.finish(remainder.job_id, remainder.key, entries, remainder.base_generation)
