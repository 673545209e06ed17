"""A standby reads and decodes large specifications, so that their size delays no takeover."""

import asyncio
import time
from contextlib import suppress

from soapstone.controller.job.phases import JobPhase, get_initial_phase
from soapstone.controller.metadata.blobs import read_specifications
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.store import DeposedError, MetadataUnavailableError
from soapstone.controller.records.specification import decode_blob
from soapstone.protocol.record import JobRecord
from soapstone.protocol.specification_blobs import BlobTable

MIN_INTERVAL_SECONDS = 2.0
MAX_SCAN_TIME_FRACTION = 0.05
BATCH_SIZE = 8
MIN_PREFETCHED_BYTES = 16 << 10


class SpecificationPrefetcher:
    """Fills `metadata.prefetched`. A blob's id is its hash, so no entry can become stale."""

    def __init__(self, metadata: Metadata) -> None:
        self._metadata = metadata
        self._tables = metadata.prefetched
        self._read_ids: set[tuple[str, bool]] = set()

    async def prefetch_forever(self) -> None:
        """Follow the stored jobs until cancelled. The election reports errors of the store."""
        scan_seconds = 0.0
        while True:
            await asyncio.sleep(max(MIN_INTERVAL_SECONDS, scan_seconds / MAX_SCAN_TIME_FRACTION))
            with suppress(DeposedError, MetadataUnavailableError):
                started_at = time.monotonic()
                records = await asyncio.to_thread(self._metadata.read_records)
                scan_seconds = time.monotonic() - started_at
                await self._prefetch_jobs([record for record in records if not record.is_deleted])

    async def _prefetch_jobs(self, records: list[JobRecord]) -> None:
        records_by_key = {(r.specification_id, _needs_decoding(r)): r for r in records}
        for blob_id in self._tables.keys() - {record.specification_id for record in records}:
            del self._tables[blob_id]
        self._read_ids.intersection_update(records_by_key)
        new_keys = sorted(records_by_key.keys() - self._read_ids, key=lambda key: key[1])
        for start in range(0, len(new_keys), BATCH_SIZE):
            keys = new_keys[start : start + BATCH_SIZE]
            batch = [records_by_key[key] for key in keys]
            self._tables.update(await asyncio.to_thread(self._read_large_blobs, batch))
            self._read_ids.update(keys)

    def _read_large_blobs(self, records: list[JobRecord]) -> dict[str, BlobTable]:
        tables = {}
        results = read_specifications(self._metadata.store, records)
        for record, table in zip(records, results, strict=True):
            blob_id = record.specification_id
            if table.get_segments(blob_id) or len(table[blob_id]) >= MIN_PREFETCHED_BYTES:
                tables[blob_id] = table
                if _needs_decoding(record):
                    with suppress(Exception):  # An invalid blob fails its job at the takeover.
                        table.decoded[blob_id] = decode_blob(table, blob_id)
        return tables


def _needs_decoding(record: JobRecord) -> bool:
    return get_initial_phase(record) is not JobPhase.ENDED
