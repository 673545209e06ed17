"""Detects a disk that accepts writes and fails reads, and chunks that can be read again."""

from contextlib import closing, suppress
from pathlib import Path

from soapstone.atomic_files import write_atomically
from soapstone.storage.catalog import StoredChunk
from soapstone.storage.disk import BLOCK_BYTES, Disk, allocate_buffer
from soapstone.storage.errors import ReadError, StoreError
from soapstone.storage.segment import read_file_range
from soapstone.storage.store import JOBS_DIRECTORY_NAME, ChunkStore

MAX_SKIPPED_CHECK_COUNT = 15


class ReadMonitor:
    """Keeps the inventory of `store` and the `read_error` of its disk true to what can be read."""

    def __init__(self, store: ChunkStore) -> None:
        self._store = store
        self._unreadable_count = 0
        self._backoff_count = 0
        self._skipped_count = 0

    def check_reads(self) -> None:
        """Call this periodically. On a healthy disk it reads one block."""
        store = self._store
        sample = store.get_sample_chunk()
        is_sample_lost = sample is not None and not self._is_readable(sample)
        if not (is_sample_lost or store.disk.read_error or self._is_retry_due()):
            return
        with suppress(StoreError):  # A disk that cannot write the probe has failed already.
            store.disk.read_error = _probe_disk(store.disk)
        if is_sample_lost or store.disk.read_error:
            for chunk in store.list_chunks():
                if not (store.reader.is_unreadable(chunk) or self._is_readable(chunk)):
                    store.reader.verify_chunk(chunk)
        if store.disk.read_error is None:
            store.reader.retry_unreadable()
        self._unreadable_count = store.reader.count_unreadable()

    def _is_retry_due(self) -> bool:
        """Back off while nothing changes, because a bad sector takes seconds to fail."""
        unreadable_count = self._store.reader.count_unreadable()
        if unreadable_count != self._unreadable_count or not unreadable_count:
            self._backoff_count = 0
            return unreadable_count > 0
        self._skipped_count += 1
        if self._skipped_count <= self._backoff_count:
            return False
        self._skipped_count = 0
        self._backoff_count = min(self._backoff_count + 1, MAX_SKIPPED_CHECK_COUNT)
        return True

    def _is_readable(self, chunk: StoredChunk) -> bool:
        """Read the first block of `chunk`. Its segment may be deleted meanwhile."""
        store = self._store
        read_error = _find_read_error(store.disk, store.get_path(chunk), chunk.entry.offset)
        return read_error is None or not store.contains_chunk(chunk)


def _probe_disk(disk: Disk) -> str | None:
    """Return why a new segment file cannot be read back, or None. A bad sector passes this."""
    path = disk.directory / JOBS_DIRECTORY_NAME / "probe.segment"
    with disk.track_write():
        path.parent.mkdir(exist_ok=True)
        write_atomically(path, bytes(BLOCK_BYTES))
        read_error = _find_read_error(disk, path, 0)
        path.unlink()
    return read_error


def _find_read_error(disk: Disk, path: Path, offset: int) -> str | None:
    try:
        with closing(
            read_file_range(disk, path, offset, 1, allocate_buffer(BLOCK_BYTES))
        ) as pieces:
            next(pieces)
    except StoreError as error:
        return str(error) if isinstance(error, ReadError) else None
    return None
