"""The policy that follows the routes and the order of a stored schedule."""

import heapq
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable

from soapstone.program.actions import Action, ActionKind
from soapstone.program.node_program import NodeProgram
from soapstone.program.policies.policy import TaskPolicy
from soapstone.spec.plan import Phase


class StoredOrderPolicy(TaskPolicy):
    """Runs `program` on `micro_batches`, as often as they need, and omits those that are absent.

    While the next action is not ready, deferred weight gradients run ahead of their turn
    (journal/scheduler.md). They read only memory that is reserved until that turn. Those with
    transfers keep their turn, which the other ranks expect.
    """

    def __init__(
        self, program: NodeProgram, micro_batches: Iterable[int], is_ready: Callable[[Action], bool]
    ) -> None:
        self._is_ready = is_ready
        numbers_by_run = defaultdict(set)
        for micro_batch in micro_batches:
            remainder = micro_batch % program.micro_batch_count
            numbers_by_run[micro_batch - remainder].add(remainder)
        # Each run of the program is its first micro-batch and its actions.
        self._runs = deque(
            (first, actions)
            for first, numbers in numbers_by_run.items()
            if (actions := [item for item in program.actions if item.task.micro_batch in numbers])
        )
        self._task_counts = Counter(
            (action.task.stage, action.task.phase)
            for _, actions in self._runs
            for action in actions
            if action.kind == ActionKind.RUN
        )
        # The remaining fields describe the current run, and index its actions by position.
        self._pending: OrderedDict[int, Action] = OrderedDict()
        self._action_counts: Counter[int] = Counter()
        self._movable_indices: dict[tuple[int, int], int] = {}
        self._runnable_indices: list[int] = []

    @property
    def is_finished(self) -> bool:
        """Whether every action has been chosen."""
        return not (self._pending or self._runs)

    def choose_action(self) -> Action | None:
        """Return the next action, or the first runnable weight gradient if that is not ready."""
        if self.is_finished:
            return None
        if not self._pending:
            self._start_run(*self._runs.popleft())
        index = next(iter(self._pending))
        runnable = self._runnable_indices
        if runnable and (runnable[0] == index or not self._is_ready(self._pending[index])):
            index = heapq.heappop(runnable)
        action = self._pending.pop(index)
        task = action.task
        self._action_counts[task.micro_batch] -= 1
        if action.kind == ActionKind.RUN:
            self._task_counts[task.stage, task.phase] -= 1
            key = (task.stage, task.micro_batch)
            if task.phase == Phase.INPUT_GRADIENT and key in self._movable_indices:
                heapq.heappush(runnable, self._movable_indices[key])
        return action

    def count_remaining_tasks(self, stage: int, phase: Phase) -> int:
        """Return exactly how many more such tasks the node will start."""
        return self._task_counts[stage, phase]

    def holds_micro_batch(self, micro_batch: int) -> bool:
        """Return whether an action of the current run needs `micro_batch`."""
        return self._action_counts[micro_batch] > 0

    def _start_run(self, first: int, actions: list[Action]) -> None:
        if first:
            actions = [item.replace_micro_batch(first + item.task.micro_batch) for item in actions]
        self._pending = OrderedDict(enumerate(actions))
        self._action_counts = Counter(action.task.micro_batch for action in actions)
        self._movable_indices = {
            (task.stage, task.micro_batch): index
            for index, (_, task, slot) in enumerate(actions)
            if task.phase == Phase.WEIGHT_GRADIENT and slot.template.has_local_weight_gradients
        }
