"""The allocations that hold all of a worker's tensors."""

import mmap
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from soapstone.graph.tensor import Region
from soapstone.kernels.threadpool.pool import allocate_huge_pages, get_thread_count
from soapstone.runtime.reservation import Reservation


class Arena:
    """Zeroed memory, which `touch_arenas` makes resident so that no step can run out of it.

    Bytes `task_bytes` to `max_task_bytes` are only addresses until `commit_task_memory`.
    """

    def __init__(self, size_bytes: int, max_task_bytes: int = 0, task_bytes: int = 0) -> None:
        self._memory = allocate_huge_pages(size_bytes)
        self._task_bytes = task_bytes
        self._max_task_bytes = max_task_bytes

    @property
    def resident_bytes(self) -> int:
        """The bytes that have been touched."""
        return len(self._memory) - self._max_task_bytes + self._task_bytes

    @property
    def address(self) -> int:
        """The address of the byte at offset 0."""
        return self._memory.ctypes.data

    def list_resident_parts(self) -> list[NDArray[np.uint8]]:
        """Return the memory that `resident_bytes` counts."""
        return [self._memory[self._max_task_bytes :], self._memory[: self._task_bytes]]

    def commit_task_memory(self, task_bytes: int) -> None:
        """Make the first `task_bytes` resident. Those of earlier calls may be in use meanwhile."""
        if task_bytes > self._max_task_bytes:
            raise ValueError(f"task_bytes={task_bytes} exceeds the limit of {self._max_task_bytes}")
        _touch_pages(self._memory[self._task_bytes : task_bytes])
        self._task_bytes = max(self._task_bytes, task_bytes)

    def get_array(self, offset: int, shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
        """Return the contiguous array that starts at `offset` bytes."""
        return np.ndarray(shape, dtype, self._memory, offset)

    def get_matrix(self, offset: int, region: Region, dtype: DTypeLike) -> NDArray[Any]:
        """Return the matrix for `region` that starts at `offset` bytes."""
        return self.get_array(offset, (region.row_count, region.column_count), dtype)


def touch_arenas(arenas: Iterable[Arena], reservation: Reservation | None) -> None:
    """Make the unused `arenas` resident, with the pages of `reservation` as far as they suffice."""
    parts = [part for arena in arenas for part in arena.list_resident_parts()]
    if reservation is not None:
        reservation.move_pages(*parts)
    for part in parts:
        _touch_pages(part)


def _touch_pages(memory: NDArray[np.uint8]) -> None:
    # Linux zeroes the pages on the thread that touches them, and NumPy releases the GIL.
    parts = np.array_split(memory[:: mmap.PAGESIZE], get_thread_count())
    with ThreadPoolExecutor(len(parts), "arena") as threads:
        touches = [threads.submit(np.copyto, part, 0) for part in parts[1:]]
        np.copyto(parts[0], 0)
    for touch in touches:
        touch.result()
