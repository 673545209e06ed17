"""A queue of memory that tile products prefetch while they compute.

A head's rows are too short and too far apart for the hardware's prefetchers. The queue is a ring of
addresses in scratch memory, after its read and write counts. It affects only speed.
"""

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.attention.tiles import TILE_SIZE, VECTOR_BYTES
from soapstone.kernels.jit.compiler import inline_function, unspecialized_function

_CAPACITY = 1024
_ENTRY_BYTES = 2 * VECTOR_BYTES
_BURST_ENTRIES = 4

QUEUE_BYTES = VECTOR_BYTES + 8 * _CAPACITY


@inline_function
def clear_queue(queue: int) -> None:
    """Discard all entries."""
    simd.store(queue, simd.broadcast(np.int32, 0))


@inline_function
def _get_entry(queue: int, index: int) -> int:
    return queue + VECTOR_BYTES + 8 * (index & (_CAPACITY - 1))


@unspecialized_function
def enqueue_tile(queue: int, head: tuple[int, int, int], row: int, stop: int, size: int) -> None:
    """Add `size` elements of up to 64 rows of `head`: (address, row stride, element size)."""
    start, stride, element_bytes = head
    write_count = simd.load_scalar(np.int64, queue + 8)
    for index in range(max(row, 0), min(row + TILE_SIZE, stop)):
        for offset in range(0, size * element_bytes, _ENTRY_BYTES):
            simd.store(_get_entry(queue, write_count), start + index * stride + offset)
            write_count += 1
    simd.store(queue + 8, write_count)


@inline_function
def prefetch_entries(queue: int) -> None:
    """Prefetch and remove the next few entries."""
    read_count = simd.load_scalar(np.int64, queue)
    if read_count + _BURST_ENTRIES <= simd.load_scalar(np.int64, queue + 8):
        for index in range(_BURST_ENTRIES):
            address = simd.load_scalar(np.int64, _get_entry(queue, read_count) + 8 * index)
            simd.prefetch(address)
            simd.prefetch(address + VECTOR_BYTES)
        simd.store(queue, read_count + _BURST_ENTRIES)
