"""The packed weights that a node last packed or received, for further nodes that ask for them."""

import threading

import numpy as np
from numpy.typing import NDArray

PieceKey = tuple[int, tuple[int, ...]]
"""A chunk's number and a shard's region."""


class DeltaCache:
    """A ring buffer in `memory`, in which new entries overwrite the oldest. For any thread."""

    def __init__(self, memory: NDArray[np.uint8]) -> None:
        self._memory = memory
        self._lock = threading.Lock()
        self._entries: dict[PieceKey, tuple[int, range]] = {}  # The step, and the unwrapped bytes.
        self._position = 0

    def store_entry(self, step: int, key: PieceKey, data: NDArray[np.uint8]) -> None:
        """Keep `data`, which leads to the weights of `step`, unless it exceeds the memory."""
        if len(data) > (size := len(self._memory)):
            return
        with self._lock:
            start = self._position
            if start % size + len(data) > size:
                start += -start % size
            self._position = start + len(data)
            self._memory[start % size :][: len(data)] = data
            self._entries[key] = step, range(start, self._position)

    def copy_entry(self, step: int, key: PieceKey, buffer: NDArray[np.uint8]) -> int:
        """Copy an entry to the start of `buffer`. Return its size, or 0 if there is none."""
        size = len(self._memory)
        with self._lock:
            entry_step, span = self._entries.get(key, (None, range(0)))
            if entry_step != step or span.start < self._position - size:
                return 0
            buffer[: len(span)] = self._memory[span.start % size :][: len(span)]
            return len(span)
