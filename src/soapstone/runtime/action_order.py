"""The order in which a node runs its actions when their inputs come late."""

import heapq
from collections.abc import Callable, Iterator, Sequence

from soapstone.program.instructions import Receive, Send
from soapstone.program.node_program import Action, ActionKind
from soapstone.spec.plan import Phase


def iterate_actions(actions: Sequence[Action], is_blocked: Callable[[int], bool]) -> Iterator[int]:
    """Yield the index of each of `actions`, which are one run of a schedule, when it should run.

    While the next one `is_blocked`, deferred weight gradients run ahead of their turn
    (journal/scheduler.md). They read only memory that is reserved until that turn. Those with
    transfers keep their turn, which the other ranks expect.
    """
    deferred = {
        (action.task.stage, action.task.micro_batch): index
        for index, action in enumerate(actions)
        if action.task.phase == Phase.WEIGHT_GRADIENT
        and not any(type(item) in (Send, Receive) for item in action.list_instructions())
    }
    ready: list[int] = []
    early: set[int] = set()
    for index, (kind, task, _, _) in enumerate(actions):
        if index in early:
            continue
        if ready and ready[0] == index:
            heapq.heappop(ready)
        while ready and is_blocked(index):
            early.add(ready[0])
            yield heapq.heappop(ready)
        yield index
        key = (task.stage, task.micro_batch)
        if kind == ActionKind.RUN and task.phase == Phase.INPUT_GRADIENT and key in deferred:
            heapq.heappush(ready, deferred[key])
