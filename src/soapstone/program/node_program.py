"""One node's tasks in schedule order, with the memory that each micro-batch uses."""

from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass

from soapstone.program.actions import Action, ActionKind, Slot
from soapstone.program.instructions import (
    INBOXES,
    OUTBOXES,
    Pool,
    Template,
)
from soapstone.program.layout import Lifetime, assign_offsets
from soapstone.program.lowering import Lowering
from soapstone.spec.mode import Mode
from soapstone.spec.plan import Phase, Schedule, Task


@dataclass(frozen=True)
class NodeProgram:
    """The actions of one run of the schedule, which need `task_bytes` of memory."""

    actions: list[Action]
    micro_batch_count: int
    task_bytes: int


class Program:
    """A lowering and a schedule, from which each node's program is expanded on demand.

    No wait cycle can form. Nodes run tasks in one global order; a task's inbox is opened before
    the node's previous task; and an outbox is closed only before a task that follows all of the
    receiving tasks. So the earliest unfinished task never waits for a later one. The policy
    moves only weight gradients without transfers, which wait for no other node's task.
    """

    def __init__(self, lowering: Lowering, schedule: Schedule) -> None:
        self.lowering, self.schedule = lowering, schedule
        phases = set(Phase) if lowering.mode is Mode.TRAINING else {Phase.FORWARD}
        order = [task for task in schedule.order if task.phase in phases]
        self._indices = {task: index for index, task in enumerate(order)}
        self._replica_tasks: dict[tuple[int, int], list[Task]] = defaultdict(list)
        for task in order:
            replica = schedule.routes[task.stage][task.micro_batch]
            self._replica_tasks[task.stage, replica].append(task)
        stages = list(zip(lowering.strategy.stages, schedule.routes, strict=True))
        self._replicas = [
            {index: stage.replicas[route[number]] for index, (stage, route) in enumerate(stages)}
            for number in range(schedule.micro_batch_count)
        ]

    def expand_node(self, node: int) -> NodeProgram:
        """Return the program of `node`, which is empty if it only owns chunks."""
        templates = self.lowering.get_templates(node)
        slots: dict[tuple[int, int], Slot] = {}
        actions = []
        for kind, task in self._order_actions(node, templates):
            if (key := (task.stage, task.micro_batch)) not in slots:
                replicas = self._replicas[task.micro_batch]
                slots[key] = Slot(templates[task.stage], [0] * len(Pool), replicas)
            actions.append(Action(kind, task, slots[key]))
        return NodeProgram(actions, self.schedule.micro_batch_count, _lay_out_pools(actions))

    def _order_actions(
        self, node: int, templates: dict[int, Template]
    ) -> list[tuple[ActionKind, Task]]:
        roles = self.lowering.roles[node].items()
        tasks = [t for stage, (replica, _) in roles for t in self._replica_tasks[stage, replica]]
        tasks.sort(key=self._indices.__getitem__)
        indices = [self._indices[task] for task in tasks]
        actions: list[tuple[int, ActionKind, Task]] = []
        for position, task in enumerate(tasks):
            template = templates[task.stage]
            actions.append((position, ActionKind.RUN, task))
            if template.inbox[task.phase]:
                actions.append((max(0, position - 1), ActionKind.OPEN_INBOX, task))
            if stages := {send.peer.stage for send in template.outbox[task.phase]}:
                last = max(self._indices[Task(s, task.micro_batch, task.phase)] for s in stages)
                actions.append((bisect_right(indices, last), ActionKind.CLOSE_OUTBOX, task))
        actions.sort(key=lambda action: action[:2])  # Between two tasks, outboxes close first.
        return [(kind, task) for _, kind, task in actions]


def _lay_out_pools(actions: list[Action]) -> int:
    """Fill in the slots' `offsets` and return the total size. All tasks share the scratch."""
    blocks: dict[tuple[int, int, Pool], tuple[Lifetime, list[int]]] = {}
    for position, (kind, task, (template, offsets, _)) in enumerate(actions):
        if kind == ActionKind.RUN:
            pools = [Pool.FRAME, Pool.FORWARD_INBOX]
            pools += [Pool.GRADIENT_INBOX] if task.phase != Phase.FORWARD else []
            pools += [OUTBOXES[task.phase]] if task.phase in OUTBOXES else []
        else:
            pools = [(INBOXES if kind == ActionKind.OPEN_INBOX else OUTBOXES)[task.phase]]
        for pool in pools:
            if size_bytes := template.pool_bytes[pool]:
                key = (task.stage, task.micro_batch, pool)
                first = blocks[key][0].first if key in blocks else position
                blocks[key] = (Lifetime(first, position, size_bytes), offsets)
    scratch_bytes = max(
        (item.slot.template.pool_bytes[Pool.SCRATCH] for item in actions), default=0
    )
    starts, total_bytes = assign_offsets([lifetime for lifetime, _ in blocks.values()])
    for ((_, _, pool), (_, offsets)), start in zip(blocks.items(), starts, strict=True):
        offsets[pool] = scratch_bytes + start
    return scratch_bytes + total_bytes
