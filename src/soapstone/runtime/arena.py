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
    """Zeroed memory, which `touch_arenas` makes resident so that no step can run out of it."""

    def __init__(self, size_bytes: int) -> None:
        self.memory = allocate_huge_pages(size_bytes)

    @property
    def resident_bytes(self) -> int:
        """The bytes that `touch_arenas` touches."""
        return len(self.memory)

    @property
    def address(self) -> int:
        """The address of the byte at offset 0."""
        return self.memory.ctypes.data

    def get_array(self, offset: int, shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
        """Return the contiguous array that starts at `offset` bytes."""
        return np.ndarray(shape, dtype, self.memory, offset)

    def get_matrix(self, offset: int, region: Region, dtype: DTypeLike) -> NDArray[Any]:
        """Return the matrix for `region` that starts at `offset` bytes."""
        return self.get_array(offset, (region.row_count, region.column_count), dtype)


def touch_arenas(arenas: Iterable[Arena], reservation: Reservation | None) -> None:
    """Make the unused `arenas` resident, with the pages of `reservation` as far as they suffice."""
    parts = [arena.memory for arena in arenas]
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
