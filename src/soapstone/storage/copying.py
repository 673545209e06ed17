"""Copies chains from other stores into the local one, without replaying them."""

import shutil
import threading
from contextlib import ExitStack, suppress

from soapstone.protocol.messages import CopyChunks
from soapstone.storage.chain import PieceStream, verify_links
from soapstone.storage.client import Fill, StateReader
from soapstone.storage.errors import CopySpaceError, StoreError
from soapstone.storage.messages import ChunkStart
from soapstone.storage.segment import ChunkEntry, SegmentWriter
from soapstone.storage.store import ChunkStore


class _ReservedSpaceError(Exception):
    """The next chain would take reserved disk space."""


def copy_chunks(
    store: ChunkStore, request: CopyChunks, secret: str, is_cancelled: threading.Event
) -> int:
    """Give `store` an fsynced, verified copy of each chunk, and return the bytes received.

    Chains of different lengths go to different files, because later snapshots free them in turn.
    Raises CopySpaceError if only some chunks fit.
    """
    job_id, key = request.job_id, request.source.key
    entries: dict[int, ChunkEntry] = {}
    open_segment = ExitStack()
    writer: SegmentWriter

    def has_valid_copy(number: int) -> bool:
        chain = store.find_chain(job_id, key, number)
        store.disk.transferred_bytes += sum(chunk.entry.byte_count for chunk in chain)
        return bool(chain) and all(map(store.verify_chunk, chain))

    def start_segment() -> SegmentWriter:
        return open_segment.enter_context(store.write_segment(job_id, request.generation, key))

    def finish_segment() -> None:
        writer.finish(job_id, key, list(entries.values()))
        open_segment.close()
        entries.clear()

    def receive_chain(number: int, start: ChunkStart, fill: Fill) -> str | None:
        nonlocal writer
        if is_cancelled.is_set():
            raise StoreError(f"copy {request.copy_id} was cancelled")
        with store.disk.track_write():
            free_bytes = shutil.disk_usage(store.disk.directory).free - writer.buffered_bytes
        if request.reserved_bytes > max(0, free_bytes - start.byte_count):
            raise _ReservedSpaceError
        if entries and len(next(iter(entries.values())).links) != len(start.links):
            finish_segment()
            writer = start_segment()
        entry = ChunkEntry(number, writer.offset, start.links)
        stream = PieceStream(writer.append_bytes(entry.byte_count, fill))
        if not verify_links(number, key.step, entry.links, stream):
            return None
        entries[number] = entry
        return entry.links[-1].digest

    store.restore_indexes(job_id)
    with StateReader(request.source, secret, store.disk.timeout_seconds) as reader:
        numbers = [number for number in reader.chunk_numbers if not has_valid_copy(number)]
        if not numbers:
            store.check_generation(job_id, request.generation)
            return 0
        with suppress(_ReservedSpaceError), open_segment:
            writer = start_segment()
            try:
                reader.read_chains(numbers, receive_chain)
            except _ReservedSpaceError:
                if not entries:
                    raise
            finish_segment()
        byte_count = reader.received_bytes.total()
        if skipped := numbers - reader.digests.keys():
            raise CopySpaceError(set(reader.chunk_numbers) - skipped, byte_count)
        return byte_count
