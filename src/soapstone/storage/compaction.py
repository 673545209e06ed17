"""Frees the redo logs on a full disk, by replacing their chains with snapshots of the same state.

After the loss of nodes, the first step of the new plan may not fit beside the old plan's log, and
only a commit would otherwise delete that log. The store's inventory of retained states is the same
before and after.
"""

import logging
import shutil
import threading
from collections.abc import Iterable
from contextlib import ExitStack
from typing import NamedTuple

from soapstone.protocol.messages import Retain
from soapstone.storage.catalog import StoredChunk
from soapstone.storage.chain import Link, PieceStream, verify_links
from soapstone.storage.errors import ReplayError, StoreError
from soapstone.storage.ledger import SegmentId
from soapstone.storage.replay_check import connect_to_replayer, replay_in_child
from soapstone.storage.segment import ChunkEntry
from soapstone.storage.store import ChunkStore
from soapstone.transport.connection import Connection

logger = logging.getLogger(__name__)

MAX_FREE_SPACE_FRACTION = 0.9


class _LoggedSegment(NamedTuple):
    """A segment with gradients, and the best chain to its state for each of its chunks."""

    segment_id: SegmentId
    chains: list[list[StoredChunk]]

    def list_uncompacted(self) -> list[list[StoredChunk]]:
        return [chain for chain in self.chains if len(chain) > 1 or len(chain[0].entry.links) > 1]

    def count_links(self) -> int:
        return max(sum(len(chunk.entry.links) for chunk in chain) for chain in self.chains)


def _delete_compacted_segments(store: ChunkStore, retain: Retain) -> bool:
    """Delete the logged segments whose chunks have verified snapshots. Return whether any was.

    Their older links go when `retain` is applied again.
    """
    has_deleted = False
    for logged in _list_logged_segments(store, retain):
        snapshots = (chain[0] for chain in logged.chains)
        if not logged.list_uncompacted() and all(map(store.reader.verify_chunk, snapshots)):
            store.delete_segment(
                retain.job_id, retain.generation, logged.segment_id, threading.Event()
            )
            has_deleted = True
    return has_deleted


def _write_snapshots(store: ChunkStore, retain: Retain) -> None:
    """Write as many snapshots as fit, for the longest chains first."""
    with ExitStack() as stack:
        child = None
        segments = _list_logged_segments(store, retain)
        for logged in sorted(segments, key=_LoggedSegment.count_links, reverse=True):
            chains = logged.list_uncompacted()
            byte_count = sum(chain[0].entry.links[0].byte_count for chain in chains)
            with store.disk.track_write():
                free_bytes = shutil.disk_usage(store.disk.directory).free
            if 0 < byte_count <= MAX_FREE_SPACE_FRACTION * free_bytes:
                child = child or stack.enter_context(connect_to_replayer())
                try:
                    _write_segment(store, retain, child, logged.segment_id, chains)
                except StoreError:
                    remaining = _list_logged_segments(store, retain)
                    if logged.segment_id in (item.segment_id for item in remaining):
                        raise
                    return  # A commit or a new generation has made the snapshots unnecessary.


def _list_logged_segments(store: ChunkStore, retain: Retain) -> list[_LoggedSegment]:
    """Return those of the retained states, unless one of a segment's chunks is unavailable."""
    keys = {retain.confirmed.key, *retain.pinned}
    with store.lock:
        job = store.jobs.get(retain.job_id)
        if job is None or not job.ledger.accepts_generation(retain.generation):
            return []
        numbers = {
            segment_id: list(entries)
            for segment_id, entries in job.entries.items()
            if segment_id.key in keys and any(e.links[-1].update for e in entries.values())
        }
    segments = (
        _LoggedSegment(s, [store.find_chain(retain.job_id, s.key, n) for n in numbers[s]])
        for s in numbers
    )
    return [logged for logged in segments if all(logged.chains)]


def _write_segment(
    store: ChunkStore,
    retain: Retain,
    child: Connection,
    segment_id: SegmentId,
    chains: Iterable[list[StoredChunk]],
) -> None:
    key = segment_id.key
    with store.write_segment(retain.job_id, retain.generation, key) as writer:
        entries = []
        for chain in chains:
            last = chain[-1].entry
            link = Link(chain[0].entry.links[0].byte_count, last.links[-1].digest)
            entries.append(ChunkEntry(last.number, writer.offset, (link,)))
            replay_in_child(store, child, chain, returns_state=True)
            stream = PieceStream(writer.append_bytes(link.byte_count, child.receive_into))
            if not verify_links(last.number, key.step, [link], stream):
                raise ReplayError(f"chunk {last.number} of step {key.step} fails replay")
        writer.finish(retain.job_id, key, entries)


def compact_logs(store: ChunkStore, retain: Retain) -> bool:
    """Do one round for the job of `retain`, and return whether `retain` can free more links.

    A round deletes what the previous one has replaced, so that running reads can end first.
    """
    has_deleted = False
    try:
        has_deleted = _delete_compacted_segments(store, retain)
        if not has_deleted:
            _write_snapshots(store, retain)
    except (StoreError, OSError) as error:
        logger.warning("the redo log of job %s is not compacted: %s", retain.job_id, error)
    return has_deleted
