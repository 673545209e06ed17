"""The allocations that hold all of a worker's tensors."""

import mmap
from collections.abc import Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from soapstone.graph.encoding import Encoding
from soapstone.graph.tensor import Region
from soapstone.kernels.threadpool.pool import allocate_huge_pages, get_thread_count
from soapstone.runtime.reservation import MemoryReservation

_MOVED_BYTES = 4 << 20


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

    def release_pages(self) -> None:
        """Return the memory to the operating system, although arrays may still refer to it."""
        _find_mapping(self.memory).madvise(mmap.MADV_DONTNEED)

    def get_array(self, offset: int, shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
        """Return the contiguous array that starts at `offset` bytes."""
        return np.ndarray(shape, dtype, self.memory, offset)

    def get_matrix(self, offset: int, region: Region, dtype: DTypeLike) -> NDArray[Any]:
        """Return the matrix for `region` that starts at `offset` bytes."""
        return self.get_array(offset, (region.row_count, region.column_count), dtype)


class SparseTable:
    """A zeroed `matrix` for `region`, of which only the pages that are written take memory."""

    def __init__(self, region: Region, encoding: Encoding) -> None:
        self._mapping = mmap.mmap(-1, region.get_size_bytes(encoding), flags=mmap.MAP_PRIVATE)
        with suppress(OSError):  # Linux may be built without transparent huge pages.
            self._mapping.madvise(mmap.MADV_NOHUGEPAGE)
        shape = (region.row_count, region.column_count)
        self.matrix: NDArray[Any] = np.ndarray(shape, encoding.dtype, self._mapping)

    def release_pages(self) -> None:
        """Zero the matrix, and return its memory to the operating system."""
        self._mapping.madvise(mmap.MADV_DONTNEED)


def move_array(source: NDArray[Any], target: NDArray[Any]) -> None:
    """Copy the contiguous `source`, and free its pages on the way. Both lie in arenas."""
    mapping = _find_mapping(source)
    offset = source.ctypes.data - np.frombuffer(mapping, np.uint8).ctypes.data
    start = offset + -offset % mmap.PAGESIZE
    source_bytes, target_bytes = (array.reshape(-1).view(np.uint8) for array in (source, target))
    for first in range(0, source.nbytes, _MOVED_BYTES):
        target_bytes[first : first + _MOVED_BYTES] = source_bytes[first : first + _MOVED_BYTES]
        copied_bytes = offset + min(first + _MOVED_BYTES, source.nbytes) - start
        if (length := copied_bytes - copied_bytes % mmap.PAGESIZE) > 0:
            mapping.madvise(mmap.MADV_DONTNEED, start, length)
            start += length


def touch_arenas(
    arenas: Iterable[Arena],
    reservation: MemoryReservation | None,
    filled: Collection[NDArray[Any]] = (),
) -> None:
    """Make `arenas` resident, with the pages of `reservation` as far as they suffice.

    They must be unused, except for the arrays `filled` if there is no `reservation`.
    """
    parts = [arena.memory for arena in arenas]
    if reservation is not None:
        reservation.move_pages(*parts)
    for part in parts:
        _touch_pages(part, filled)


def _find_mapping(array: NDArray[Any]) -> mmap.mmap:
    owner: Any = array
    while not isinstance(owner, mmap.mmap):
        owner = owner.obj if isinstance(owner, memoryview) else owner.base
    return owner


def _touch_pages(memory: NDArray[np.uint8], filled: Collection[NDArray[Any]]) -> None:
    first_bytes = memory[:: mmap.PAGESIZE]
    is_unused = np.ones(len(first_bytes), bool)
    for array in filled:
        if 0 <= (offset := array.ctypes.data - memory.ctypes.data) < len(memory):
            first, stop = (-(-end // mmap.PAGESIZE) for end in (offset, offset + array.nbytes))
            is_unused[first:stop] = False
    # Linux zeroes the pages on the thread that touches them, and NumPy releases the GIL.
    parts, masks = (np.array_split(item, get_thread_count()) for item in (first_bytes, is_unused))
    with ThreadPoolExecutor(len(parts), "arena") as threads:
        touches = [
            threads.submit(np.copyto, part, 0, where=mask)
            for part, mask in zip(parts[1:], masks[1:], strict=True)
        ]
        np.copyto(parts[0], 0, where=masks[0])
    for touch in touches:
        touch.result()
