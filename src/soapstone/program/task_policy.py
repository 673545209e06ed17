"""Decides which ready task runs next on a group of nodes (journal/task-policy.md)."""

import heapq
from collections import defaultdict

from soapstone.spec.plan import Phase, Task


class TaskPolicy:
    """The ready tasks of all replicas that consist of the same nodes.

    Input gradients go first, then forward tasks, each by micro-batch, or with `is_breadth_first`
    by the number of stages ahead. Weight gradients fill the
    remaining time, one matrix at a time. While their stage is open they run by micro-batch, which
    frees slots. Afterwards they run by matrix, so that each matrix can be sent during the next.
    """

    def __init__(self, weight_gradient_batch_size: int = 1, is_breadth_first: bool = False) -> None:
        self._is_breadth_first = is_breadth_first
        self._batch_size = weight_gradient_batch_size
        self._tasks: list[tuple[int, int, int, Task]] = []
        self._weight_gradients: dict[tuple[int, int], list[int]] = defaultdict(list)
        self._closed_stages: set[int] = set()

    def add_task(self, task: Task) -> None:
        """Add `task`, once its inputs have arrived and the previous task in its slot has ended."""
        if task.phase == Phase.WEIGHT_GRADIENT:
            heapq.heappush(self._weight_gradients[task.stage, task.part], task.micro_batch)
        elif self._is_breadth_first:
            position = task.stage if task.phase == Phase.FORWARD else -task.stage
            heapq.heappush(self._tasks, (-task.phase, position, task.micro_batch, task))
        else:
            heapq.heappush(self._tasks, (-task.phase, task.micro_batch, task.stage, task))

    def close_stage(self, stage: int) -> None:
        """Record that the router of `stage` grants this group no further micro-batch."""
        self._closed_stages.add(stage)

    @property
    def has_tasks(self) -> bool:
        """Whether any task is ready."""
        return bool(self._tasks or self._weight_gradients)

    def pop_tasks(self) -> list[Task]:
        """Return the next task, if any. Weight gradients of one matrix may run together."""
        if self._tasks:
            return [heapq.heappop(self._tasks)[-1]]
        if not self._weight_gradients:
            return []
        stage, part = min(self._weight_gradients, key=self._get_weight_gradient_priority)
        waiting = self._weight_gradients[stage, part]
        count = min(self._batch_size, len(waiting))
        micro_batches = [heapq.heappop(waiting) for _ in range(count)]
        if not waiting:
            del self._weight_gradients[stage, part]
        return [Task(stage, number, Phase.WEIGHT_GRADIENT, part) for number in micro_batches]

    def _get_weight_gradient_priority(self, key: tuple[int, int]) -> tuple[int, int, int]:
        stage, part = key
        if stage in self._closed_stages:
            return 1, -stage, part
        return 0, self._weight_gradients[key][0], -stage
