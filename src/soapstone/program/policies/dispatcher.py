"""Decides which node takes each unstarted micro-batch of a step (journal/stragglers.md)."""

from collections import deque
from collections.abc import Mapping, Sequence

import numpy as np

HELD_COUNT = 2
"""A node claims its next micro-batch as it starts one, so that the answer is never waited for."""


class Dispatcher:
    """Gives each node its own micro-batches in `queues`, then those that would otherwise be last.

    Each node starts its first micro-batch unasked, and claims until it is refused.
    """

    def __init__(self, queues: Mapping[int, Sequence[int]], now: float) -> None:
        self._indices = {node: index for index, node in enumerate(queues)}
        self._queues = [deque(queue[1:]) for queue in queues.values()]
        self._lengths = np.array([len(queue) for queue in self._queues])
        self._claimed_at = np.full(len(queues), now)
        self._seconds = np.zeros(len(queues))
        self._is_active = np.ones(len(queues), bool)

    def claim_micro_batch(self, node: int, seconds: float | None, now: float) -> int | None:
        """Return the micro-batch to follow the one that `node` starts `now`, or None.

        The node's last micro-batch took `seconds`. It is refused if the other nodes would finish
        all remaining ones sooner than it would finish another, so the last node never is.
        """
        index = self._indices[node]
        self._claimed_at[index], self._is_active[index] = now, False
        self._seconds[index] = seconds or 0.0
        durations = np.maximum(self._seconds, now - self._claimed_at)
        is_timed = self._is_active & (self._seconds > 0)
        available_seconds = now + HELD_COUNT * self._seconds[index] - self._claimed_at[is_timed]
        capacities = np.floor(available_seconds / durations[is_timed]) - HELD_COUNT
        if np.maximum(capacities, 0).sum() >= self._lengths.sum():
            return None
        self._is_active[index] = True
        if self._lengths[index]:
            self._lengths[index] -= 1
            return self._queues[index].popleft()
        ends = np.where(self._is_active, self._claimed_at + self._lengths * durations, np.inf)
        source = int(np.argmax(np.where(self._lengths > 0, ends, -np.inf)))
        self._lengths[source] -= 1
        return self._queues[source].pop()
