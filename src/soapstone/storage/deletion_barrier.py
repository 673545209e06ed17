"""On a nearly full disk, orders a step's writes after the deletions of the previous commit.

A plan has disk space for two steps. Owners write step N + 1 as soon as step N is committed, which
can be before a store has received or applied the `Retain` that deletes step N - 1.
"""

import shutil
import time
from contextlib import suppress

from soapstone.protocol.checkpoint import StateKey
from soapstone.storage.disk import BUFFER_BYTES
from soapstone.storage.job_files import JobFiles
from soapstone.storage.store import ChunkStore

# Each concurrent writer, also of another store on the same disk, takes one buffer between checks.
MIN_FREE_BYTES = 64 * BUFFER_BYTES
# Of the disk's timeout, so that the wait neither times out the owner nor counts as a stuck disk.
MAX_WAIT_FRACTION = 0.5
POLL_INTERVAL_SECONDS = 0.002


class DeletionBarrier:
    """Delays one segment that an owner writes to `store` for the new state `key`, at most once."""

    def __init__(self, store: ChunkStore, job_id: str, key: StateKey) -> None:
        self._store, self._job_id = store, job_id
        self._previous_key = StateKey(key.step - 1, key.generation)
        self._has_waited = False

    def wait_for_space(self) -> None:
        """Wait for the job's due deletions if less than `MIN_FREE_BYTES` are free."""
        disk, job = self._store.disk, self._store.jobs.get(self._job_id)
        if self._has_waited or job is None:
            return
        if shutil.disk_usage(disk.directory).free >= MIN_FREE_BYTES:
            return
        self._has_waited = True
        deadline = time.monotonic() + MAX_WAIT_FRACTION * disk.timeout_seconds
        while self._is_retain_due(job) and time.monotonic() < deadline:
            time.sleep(POLL_INTERVAL_SECONDS)
        with suppress(OSError):
            self._store.deletions.release_directory(job.directory)

    def _is_retain_due(self, job: JobFiles) -> bool:
        """The first step of a generation follows no commit of that generation."""
        key = self._previous_key
        with self._store.lock:
            if key in job.retained_keys or not job.ledger.accepts_generation(key.generation):
                return False
            return any(segment_id.key == key for segment_id in job.entries)
