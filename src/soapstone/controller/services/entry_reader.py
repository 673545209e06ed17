"""Reads single archive entries for requests that arrive before the index has reached them."""

import asyncio

from soapstone.controller.archive.archiver import MAX_JOBS_PER_REQUEST, Archiver
from soapstone.controller.metadata.archive import ArchiveStore
from soapstone.controller.shared_calls import CoalescedRead


class EntryReader:
    """Concurrent requests share one read. Unlike a restore, it writes nothing."""

    def __init__(self, archive: Archiver, store: ArchiveStore) -> None:
        self._archive = archive
        self._store = store
        self._requested_ids: list[str] = []
        self._next_read = CoalescedRead(self._read_requested_entries)

    async def read_entry(self, job_id: str) -> None:
        """Try to add the entry of `job_id` to the index. A job that is left out is restored."""
        if self._archive.is_unread(job_id):
            self._requested_ids.append(job_id)
            await self._next_read.read_value()

    async def _read_requested_entries(self) -> None:
        job_ids = sorted(set(self._requested_ids))[:MAX_JOBS_PER_REQUEST]
        self._requested_ids = []
        for entry in await asyncio.to_thread(self._store.read_entries, job_ids):
            if self._archive.is_unread(entry.job_id):  # It may have been restored meanwhile.
                self._archive.index.add_entry(entry)
