"""The disk space that plans may use on a node."""

from soapstone.node.options import NodeOptions
from soapstone.storage.store import ChunkStore

_MIN_GROWTH_RATIO = 1.05


class DiskCapacity:
    """A fraction of the free space plus the size of `store`, which rises when others free space.

    It never falls, because a disk that is full for a while must pause jobs and not fail them.
    """

    def __init__(self, store: ChunkStore, options: NodeOptions) -> None:
        self._store = store
        self._fraction = options.disk_fraction or (0.0 if options.disk_bytes else 1.0)
        self._least_free_bytes = store.disk.free_bytes
        self._capacity_bytes = options.disk_bytes or self._compute_bytes()

    def measure_bytes(self) -> int:
        """Return the capacity, without a system call. It changes in steps of at least 5%."""
        free_bytes = self._store.disk.free_bytes
        self._least_free_bytes = min(self._least_free_bytes, free_bytes)
        if free_bytes > _MIN_GROWTH_RATIO * self._least_free_bytes:
            self._least_free_bytes = free_bytes
            if (byte_count := self._compute_bytes()) > _MIN_GROWTH_RATIO * self._capacity_bytes:
                self._capacity_bytes = byte_count
        return self._capacity_bytes

    def _compute_bytes(self) -> int:
        stored_bytes = sum(chunk.entry.byte_count for chunk in self._store.list_chunks())
        return int(self._fraction * (self._store.disk.free_bytes + stored_bytes))
