"""Copies chains from other stores into the local one, without replaying them."""

import threading

from soapstone.protocol.messages import CopyChunks
from soapstone.storage.chain import PieceStream, verify_links
from soapstone.storage.client import Fill, StateReader
from soapstone.storage.errors import StoreError
from soapstone.storage.messages import ChunkStart
from soapstone.storage.segment import ChunkEntry
from soapstone.storage.store import ChunkStore


def copy_chunks(
    store: ChunkStore, request: CopyChunks, secret: str, is_cancelled: threading.Event
) -> int:
    """Give `store` an fsynced, verified copy of each chunk, and return the bytes received."""
    job_id, key = request.job_id, request.source.key
    entries: dict[int, ChunkEntry] = {}

    def has_valid_copy(number: int) -> bool:
        chain = store.find_chain(job_id, key, number)
        store.disk.transferred_bytes += sum(chunk.entry.byte_count for chunk in chain)
        return bool(chain) and all(map(store.verify_chunk, chain))

    def receive_chain(number: int, start: ChunkStart, fill: Fill) -> str | None:
        if is_cancelled.is_set():
            raise StoreError(f"copy {request.copy_id} was cancelled")
        entry = ChunkEntry(number, writer.offset, start.links)
        entries[number] = entry  # Replaces that of an invalid copy.
        stream = PieceStream(writer.append_bytes(entry.byte_count, fill))
        return (
            entry.links[-1].digest if verify_links(number, key.step, entry.links, stream) else None
        )

    store.restore_indexes(job_id)
    with StateReader(request.source, secret, store.disk.timeout_seconds) as reader:
        numbers = [number for number in reader.chunk_numbers if not has_valid_copy(number)]
        if not numbers:
            store.check_generation(job_id, request.generation)
            return 0
        with store.write_segment(job_id, request.generation, key) as writer:
            reader.read_chains(numbers, receive_chain)
            writer.finish(job_id, key, list(entries.values()))
        return reader.received_bytes.total()
