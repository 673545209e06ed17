"""Lends the aligned buffers of reads and writes, within the bound of `spec/store_buffers.py`."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager

from soapstone.spec.store_buffers import MIN_BUFFER_BYTES, SMALL_BUFFER_BYTES, SMALL_BUFFER_COUNT
from soapstone.storage.disk import BUFFER_BYTES, allocate_buffer


class BufferPool:
    """Lends up to `large_count` buffers of `BUFFER_BYTES`, and then smaller and slower ones."""

    def __init__(self, large_count: int) -> None:
        self._large_slots = threading.Semaphore(large_count)
        self._small_slots = threading.Semaphore(SMALL_BUFFER_COUNT)
        self._free_buffers: list[memoryview] = []

    @contextmanager
    def borrow_buffer(self) -> Iterator[memoryview]:
        """Lend page-aligned memory, without waiting."""
        if self._large_slots.acquire(blocking=False):
            try:
                with self._borrow_large_buffer() as buffer:
                    yield buffer
            finally:
                self._large_slots.release()
        elif self._small_slots.acquire(blocking=False):
            try:
                yield allocate_buffer(SMALL_BUFFER_BYTES)
            finally:
                self._small_slots.release()
        else:
            yield allocate_buffer(MIN_BUFFER_BYTES)

    def release_buffers(self) -> None:
        """Return the memory of the buffers that are not borrowed to the operating system."""
        self._free_buffers.clear()

    @contextmanager
    def _borrow_large_buffer(self) -> Iterator[memoryview]:
        try:
            buffer = self._free_buffers.pop()
        except IndexError:
            buffer = allocate_buffer(BUFFER_BYTES)
        try:
            yield buffer
        finally:
            self._free_buffers.append(buffer)
