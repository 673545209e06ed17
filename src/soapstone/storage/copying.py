"""Copies chunks from other stores into the local one."""

import threading
from collections.abc import Callable, Iterator
from typing import Any

from soapstone.protocol.messages import CopyChunks
from soapstone.storage.client import StateReader
from soapstone.storage.errors import StoreError
from soapstone.storage.segment import ChunkEntry
from soapstone.storage.store import ChunkStore


def copy_chunks(
    store: ChunkStore, request: CopyChunks, secret: str, is_cancelled: threading.Event
) -> None:
    """Return once `store` has an fsynced, verified copy of each chunk, or raise StoreError."""
    job_id, key = request.job_id, request.source.key
    positions: dict[int, tuple[int, int]] = {}

    def has_valid_copy(number: int) -> bool:
        chunk = store.find_chunk(job_id, key, number)
        if chunk is None:
            return False
        store.disk.transferred_bytes += chunk.entry.byte_count
        return store.verify_chunk(chunk)

    def receive_chunk(number: int, byte_count: int, fill: Callable[[Any], None]) -> Iterator[Any]:
        if is_cancelled.is_set():
            raise StoreError(f"copy {request.copy_id} was cancelled")
        positions[number] = writer.offset, byte_count  # Replaces that of an invalid copy.
        return writer.append_bytes(byte_count, fill)

    with StateReader(request.source, secret, store.disk.timeout_seconds) as reader:
        numbers = [number for number in reader.chunk_numbers if not has_valid_copy(number)]
        if not numbers:
            store.check_generation(job_id, request.generation)
            return
        with store.write_segment(job_id, request.generation, key) as writer:
            reader.read_chunks(numbers, receive_chunk)
            entries = [ChunkEntry(n, *positions[n], reader.digests[n]) for n in numbers]
            writer.finish(job_id, key, entries)
