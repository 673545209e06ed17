"""Deletes surplus copies. A segment that also has other chunks is rewritten without them."""

import logging
import shutil
import threading

from soapstone.protocol.messages import ChunksDiscarded, DiscardChunks
from soapstone.storage.catalog import StoredChunk
from soapstone.storage.errors import StoreError
from soapstone.storage.ledger import SegmentId
from soapstone.storage.segment import ChunkEntry, SegmentIndex
from soapstone.storage.store import ChunkStore

logger = logging.getLogger(__name__)

MAX_FREE_SPACE_FRACTION = 0.5


def discard_chunks(
    store: ChunkStore, request: DiscardChunks, is_cancelled: threading.Event
) -> ChunksDiscarded:
    """Apply `request` as far as the disk allows, and return the answer."""
    job_id = request.job_id
    remainders = store.plan_discard(job_id, request.holding)
    try:
        for segment_id, remainder in sorted(remainders.items(), key=lambda i: len(i[1].entries)):
            if remainder.entries:
                _rewrite_segment(store, request.generation, segment_id, remainder)
            store.delete_segment(job_id, request.generation, segment_id, is_cancelled)
    except StoreError as error:
        logger.warning("surplus chunks of job %s stay: %s", job_id, error)
    remaining = store.get_holding(job_id, request.holding.key)
    return ChunksDiscarded(job_id=job_id, generation=request.generation, remaining=remaining)


def _rewrite_segment(
    store: ChunkStore, generation: int, segment_id: SegmentId, remainder: SegmentIndex
) -> None:
    """Copy the entries in `remainder` from `segment_id` to a new segment."""
    with store.disk.track_write():
        free_bytes = shutil.disk_usage(store.disk.directory).free
    byte_count = sum(entry.byte_count for entry in remainder.entries)
    if byte_count > MAX_FREE_SPACE_FRACTION * free_bytes:
        raise StoreError(f"rewriting {byte_count} bytes could fill the disk ({free_bytes} free)")
    with store.write_segment(remainder.job_id, generation, remainder.key) as writer:
        entries = []
        for entry in remainder.entries:
            entries.append(ChunkEntry(entry.number, writer.offset, entry.links))
            store.reader.read_chunk(
                StoredChunk(remainder.job_id, segment_id, entry), writer.append_data
            )
        writer.finish(remainder.job_id, remainder.key, entries, remainder.base_generation)
