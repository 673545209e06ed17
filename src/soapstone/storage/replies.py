"""Orders the replies that list chunks against the reports of lost chunks.

A loss is reported once, after the catalog has changed. A reply that lists the chunk must not follow
that report, so its chunks are looked up, and it is queued, under one hold of the catalog's lock.
"""

from collections.abc import Callable

from msgspec.structs import replace

from soapstone.protocol.messages import (
    ChunksDiscarded,
    CopyChunks,
    CopyFinished,
    Holding,
    Inventories,
    Inventory,
    ToController,
)
from soapstone.protocol.ranges import ChunkRanges, build_ranges, iterate_chunks, subtract_ranges
from soapstone.storage.catalog import Catalog

Reply = Callable[[ToController], None]
"""Queues a message for the controller, without blocking."""


def send_inventory(catalog: Catalog, inventory: Inventory, reply: Reply) -> None:
    """Send `inventory` without the chunks that were lost after it was built."""
    with catalog.lock:
        reply(_remove_lost_chunks(catalog, inventory))


def send_inventories(catalog: Catalog, inventories: list[Inventory], reply: Reply) -> None:
    """Like `send_inventory`, in one message."""
    with catalog.lock:
        reply(Inventories(inventories=tuple(_remove_lost_chunks(catalog, i) for i in inventories)))


def send_discard_result(catalog: Catalog, result: ChunksDiscarded, reply: Reply) -> None:
    """Send `result` without the chunks that were lost after it was built."""
    with catalog.lock:
        chunks = _select_available(catalog, result.job_id, result.remaining)
        reply(replace(result, remaining=Holding(result.remaining.key, chunks)))


def send_copy_result(
    catalog: Catalog, request: CopyChunks, result: CopyFinished, reply: Reply
) -> None:
    """Send `result`, or an error if one of its chunks was lost after its verification."""
    chunks = result.stored_chunks or ()
    if result.error is None:
        chunks = build_ranges(n for s in request.source.shards for n in iterate_chunks(s.chunks))
    with catalog.lock:
        available = _select_available(catalog, request.job_id, Holding(request.source.key, chunks))
        if subtract_ranges(chunks, available):
            error = "a copied chunk was lost after its verification"
            result = replace(result, error=error, stored_chunks=None)
        reply(result)


def _remove_lost_chunks(catalog: Catalog, inventory: Inventory) -> Inventory:
    holdings = [
        Holding(holding.key, chunks)
        for holding in inventory.holdings
        if (chunks := _select_available(catalog, inventory.job_id, holding))
    ]
    return replace(inventory, holdings=tuple(holdings))


def _select_available(catalog: Catalog, job_id: str, holding: Holding) -> ChunkRanges:
    if (job := catalog.jobs.get(job_id)) is None:
        return ()
    unavailable = job.ledger.find_unavailable(holding.key, iterate_chunks(holding.chunks))
    return subtract_ranges(holding.chunks, build_ranges(unavailable))
