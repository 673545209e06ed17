"""The memory into which a thread's matrix products pack or quantize their operands.

Each product reuses it, which is safe because a thread's launches run in order.
"""

import threading
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels.threadpool.pool import allocate_huge_pages


class _State(threading.local):
    memory: NDArray[np.uint8] = np.empty(0, np.uint8)


_state = _State()


def reserve_workspace(byte_count: int) -> NDArray[np.uint8]:
    """Return the calling thread's whole workspace, after replacing it if it has too few bytes."""
    if len(_state.memory) < byte_count:
        _state.memory = allocate_huge_pages(byte_count)
    return _state.memory


@contextmanager
def use_workspace(memory: NDArray[np.uint8]) -> Iterator[None]:
    """Make the body's products on this thread use `memory`, unless it is too small."""
    previous_memory = _state.memory
    _state.memory = memory
    try:
        yield
    finally:
        _state.memory = previous_memory
