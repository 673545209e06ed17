"""Memory that a standby worker makes resident while the controller repairs the plan."""

import ctypes
import errno
import mmap
import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels.threadpool.pool import allocate_huge_pages

_HUGE_PAGE_BYTES = 2 << 20
_PIECE_BYTES = 32 << 20
_MREMAP_MAYMOVE = 1
_MREMAP_FIXED = 2
_MREMAP_DONTUNMAP = 4


class MemoryReservation:
    """Touches `size_bytes` in the background, on `thread_count` threads with `niceness`.

    Besides overlapping the repair, this takes the previous worker's pages before a virtual
    machine returns them to its host, after which they are slow to touch (journal/recovery.md).
    """

    def __init__(self, size_bytes: int, thread_count: int, niceness: int = 0) -> None:
        self._memory = allocate_huge_pages(size_bytes)
        self._threads = ThreadPoolExecutor(thread_count, "reservation", os.nice, (niceness,))
        for start in range(0, size_bytes, _PIECE_BYTES):
            self._threads.submit(self._touch_piece, start)

    def move_pages(self, *targets: NDArray[np.uint8]) -> None:
        """Move the zeroed pages into the untouched `targets`, and free the others. Call it once.

        The caller must still touch `targets`: there may be too few pages, and Linux before 5.7
        refuses the move.
        """
        self._threads.shutdown(cancel_futures=True)
        for target in targets:
            aligned = target[-target.ctypes.data % _HUGE_PAGE_BYTES :]
            byte_count = min(len(aligned), len(self._memory)) // _HUGE_PAGE_BYTES * _HUGE_PAGE_BYTES
            if byte_count:
                _remap_pages(self._memory.ctypes.data, aligned.ctypes.data, byte_count)
                self._memory = self._memory[byte_count:]
        del self._memory

    def _touch_piece(self, start: int) -> None:
        np.copyto(self._memory[start : start + _PIECE_BYTES : mmap.PAGESIZE], 0)


def _remap_pages(source_address: int, target_address: int, byte_count: int) -> None:
    """Move `byte_count` bytes of pages from `source_address` to `target_address`.

    The source stays mapped. Otherwise its owner would later unmap whatever took its addresses.
    """
    size = ctypes.c_size_t(byte_count)
    flags = _MREMAP_MAYMOVE | _MREMAP_FIXED | _MREMAP_DONTUNMAP
    mremap = ctypes.CDLL(None, use_errno=True).mremap
    mremap.restype = ctypes.c_void_p
    source = ctypes.c_void_p(source_address)
    target = ctypes.c_void_p(target_address)
    is_moved = mremap(source, size, size, flags, target) == target_address
    # Any error but that for an unknown flag may leave the target unmapped.
    if not is_moved and (code := ctypes.get_errno()) != errno.EINVAL:
        raise MemoryError(f"mremap of {byte_count} bytes failed: {os.strerror(code)}")
