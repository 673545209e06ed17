"""Frees the redo logs on a full disk, by replacing their chains with snapshots of the same state.

After the loss of nodes, the first step of the new plan may not fit beside the old plan's log, and
only a commit would otherwise delete that log. The store's inventory of retained states is the same
before and after.

If no segment's snapshots fit, chunks are replaced a few at a time, and their links become holes.
"""

import logging
import shutil
import threading
from collections.abc import Iterable, Iterator
from contextlib import ExitStack
from itertools import accumulate, takewhile
from typing import NamedTuple

from soapstone.protocol.messages import Retain
from soapstone.storage.catalog import StoredChunk
from soapstone.storage.disk import can_punch_holes
from soapstone.storage.errors import StoreError
from soapstone.storage.job_files import JobFiles
from soapstone.storage.ledger import SegmentId
from soapstone.storage.replay_check import connect_to_replayer, replay_in_child
from soapstone.storage.replayer import append_snapshot
from soapstone.storage.store import ChunkStore
from soapstone.transport.connection import Connection

logger = logging.getLogger(__name__)

MAX_FREE_SPACE_FRACTION = 0.9


class _LoggedSegment(NamedTuple):
    """A segment with gradients, and the best chain to its state for each of its chunks."""

    segment_id: SegmentId
    chains: list[list[StoredChunk]]

    def list_uncompacted(self) -> list[list[StoredChunk]]:
        """Return the chains that are no snapshot outside this segment, which may have some."""
        return [
            chain
            for chain in self.chains
            if not _is_snapshot(chain) or chain[0].segment_id == self.segment_id
        ]

    def count_links(self) -> int:
        return max(sum(len(chunk.entry.links) for chunk in chain) for chain in self.chains)


def _is_snapshot(chain: list[StoredChunk]) -> bool:
    return len(chain) == len(chain[0].entry.links) == 1


def _delete_compacted_segments(store: ChunkStore, retain: Retain) -> bool:
    """Delete the logged segments whose chunks have verified snapshots elsewhere.

    Return whether any was. Their older links go when `retain` is applied again.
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


def _free_replaced_links(store: ChunkStore, retain: Retain) -> None:
    """Free the links of the chunks that have a snapshot, in the segments that others still need."""
    for logged in _list_logged_segments(store, retain):
        for chain in filter(_is_snapshot, logged.chains):
            _free_unneeded_copies(store, retain, chain[0].entry.number)


def _free_unneeded_copies(store: ChunkStore, retain: Retain, number: int) -> None:
    """Punch out the copies of chunk `number` that no retained state needs."""
    with store.lock:
        job = store.jobs.get(retain.job_id)
        if job is None or (needed := job.ledger.find_needed_copies(retain, number)) is None:
            return
        copies = {
            segment_id: StoredChunk(retain.job_id, segment_id, entries[number])
            for segment_id, entries in job.entries.items()
            if number in job.ledger.valid_chunks[segment_id]
        }
    unneeded = sorted(copies.keys() - needed)
    if not (unneeded and all(store.reader.verify_chunk(copies[item]) for item in needed)):
        return
    with store.lock:
        is_same_job = store.jobs.get(retain.job_id) is job
        if not is_same_job or job.ledger.find_needed_copies(retain, number) != needed:
            return
        for segment_id in unneeded:
            job.ledger.set_validity(segment_id, number, False)
    for segment_id in unneeded:
        with store.disk.track_call():
            job.punch_chunk(segment_id, copies[segment_id].entry)


def _select_fitting_chains(store: ChunkStore, retain: Retain) -> Iterator[_LoggedSegment]:
    """Yield the chains whose snapshots fit next: whole segments, or else a part of one."""
    segments = _list_logged_segments(store, retain)
    fitting_part, has_whole_segment = None, False
    for logged in sorted(segments, key=_LoggedSegment.count_links, reverse=True):
        chains = logged.list_uncompacted()
        is_worthwhile = sum(_count_saved_bytes(chain, retain) for chain in chains) > 0
        if is_worthwhile and _count_fitting_snapshots(store, chains) == len(chains):
            has_whole_segment = True
            yield logged._replace(chains=chains)
        elif fitting_part is None:
            chains = [chain for chain in chains if _count_saved_bytes(chain, retain) > 0]
            if count := _count_fitting_snapshots(store, chains):
                fitting_part = logged._replace(chains=chains[:count])
    if fitting_part and not has_whole_segment:
        with store.disk.track_call():
            can_free_links = can_punch_holes(store.get_path(fitting_part.chains[0][-1]))
        if can_free_links:
            yield fitting_part


def _count_fitting_snapshots(store: ChunkStore, chains: list[list[StoredChunk]]) -> int:
    with store.disk.track_write():
        max_bytes = MAX_FREE_SPACE_FRACTION * shutil.disk_usage(store.disk.directory).free
    totals = accumulate(chain[0].entry.links[0].byte_count for chain in chains)
    return sum(total_bytes <= max_bytes for total_bytes in totals)


def _count_saved_bytes(chain: list[StoredChunk], retain: Retain) -> int:
    """Return the size of the links that no earlier retained state needs, less a snapshot's."""
    earlier = takewhile(lambda chunk: retain.is_obsolete(chunk.segment_id.key), chain[-2::-1])
    freed_bytes = sum(chunk.entry.byte_count for chunk in (chain[-1], *earlier))
    return freed_bytes - chain[0].entry.links[0].byte_count


def _write_snapshots(store: ChunkStore, job: JobFiles, retain: Retain) -> None:
    """Write as many snapshots as fit, for the longest chains first."""
    with ExitStack() as stack:
        child = None
        for logged in _select_fitting_chains(store, retain):
            child = child or stack.enter_context(connect_to_replayer(store))
            with store.disk.track_call():
                job.set_compacting(True)
            try:
                _write_segment(store, retain, child, logged.segment_id, logged.chains)
            except StoreError:
                remaining = _list_logged_segments(store, retain)
                if logged.segment_id in (item.segment_id for item in remaining):
                    raise
                return  # A commit or a new generation has made the snapshots unnecessary.


def _list_logged_segments(store: ChunkStore, retain: Retain) -> list[_LoggedSegment]:
    """Return those of the retained states, unless one of a segment's chunks is unavailable.

    A discarded or corrupt chunk without another chain is left out.
    """
    keys = {retain.confirmed.key, *retain.pinned}
    with store.lock:
        job = store.jobs.get(retain.job_id)
        if job is None or not job.ledger.accepts_generation(retain.generation):
            return []
        is_intact = {
            segment_id: {
                number: _is_intact(store, StoredChunk(retain.job_id, segment_id, entry))
                for number, entry in entries.items()
            }
            for segment_id, entries in job.entries.items()
            if segment_id.key in keys and any(e.links[-1].update for e in entries.values())
        }
    segments = []
    for segment_id, flags in is_intact.items():
        found = {n: store.find_chain(retain.job_id, segment_id.key, n) for n in flags}
        chains = [chain for number, chain in found.items() if chain or flags[number]]
        if chains and all(chains):
            segments.append(_LoggedSegment(segment_id, chains))
    return segments


def _is_intact(store: ChunkStore, chunk: StoredChunk) -> bool:
    """Return whether `chunk` is listed, or may be after a read error. The caller holds the lock."""
    return store.is_valid(chunk) or store.reader.is_unreadable(chunk)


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
            replay_in_child(store, child, chain, returns_state=True)
            entries.append(append_snapshot(writer, chain, child))
        writer.finish(retain.job_id, key, entries)


def compact_logs(store: ChunkStore, retain: Retain, writes_snapshots: bool = True) -> bool:
    """Do one round for the job of `retain`, and return whether `retain` can free more links.

    A round deletes what the previous one has replaced, so that running reads can end first.
    Unless `writes_snapshots`, it does only that, and the last such round clears `is_compacting`.
    """
    if (job := store.jobs.get(retain.job_id)) is None:
        return False
    was_applied = job.ledger.is_applied(retain)
    has_deleted = False
    try:
        has_deleted = _delete_compacted_segments(store, retain)
        if not has_deleted:
            _free_replaced_links(store, retain)
            if writes_snapshots:
                _write_snapshots(store, job, retain)
    except (StoreError, OSError) as error:
        logger.warning("the redo log of job %s is not compacted: %s", retain.job_id, error)
    if not (has_deleted or writes_snapshots) and was_applied and job.ledger.is_applied(retain):
        with store.disk.track_call():
            job.set_compacting(False)
    return has_deleted
