"""A task policy that the package does not know, with routes and order drawn at run time.

It runs pipelines of width 1 whose stages exchange data only with their neighbours. Each stage of a
node has its own slots. A micro-batch takes them in stage order, and a slot holds all of its pools.
"""

import random
from collections import defaultdict, deque
from itertools import accumulate

import msgspec

from soapstone.program.actions import Action, ActionKind, Slot
from soapstone.program.instructions import Pool
from soapstone.program.layout import align_size
from soapstone.program.policies.policy import TaskPolicy
from soapstone.spec.plan import Phase, Task

ROUTER_NODE = 0
FORWARD, INPUT_GRADIENT, WEIGHT_GRADIENT = Phase


class FreeSlot(msgspec.Struct, tag=True):
    """The sender has one more free slot in `stage`."""

    stage: int


class Route(msgspec.Struct, tag=True):
    """`micro_batch` goes from the node `source` to a slot of the node `target` in `stage`."""

    stage: int
    micro_batch: int
    source: int | None
    target: int


class StageRouted(msgspec.Struct, tag=True):
    """Every micro-batch has a route in `stage`."""

    stage: int


class RandomAssignment:
    def __init__(self, seed, slot_count, micro_batch_count, lowerings, node):
        self.generator = random.Random(f"{seed} {node}")
        self.lowerings = lowerings
        self.node = node
        self.micro_batch_count = micro_batch_count
        self.expected_micro_batches = set()
        sizes = defaultdict(lambda: [0] * len(Pool))
        for lowering in lowerings.values():
            for stage, template in lowering.get_templates(node).items():
                sizes[stage] = [max(sizes[stage][p], template.pool_bytes[p]) for p in Pool]
        self.task_bytes = max((pools[Pool.SCRATCH] for pools in sizes.values()), default=0)
        self.slot_offsets = defaultdict(list)
        for stage, pools in sizes.items():
            for _ in range(slot_count):
                starts = accumulate(map(align_size, pools[1:]), initial=self.task_bytes)
                *offsets, self.task_bytes = starts
                self.slot_offsets[stage].append([0, *offsets])

    def create_policy(self, mode, micro_batches, environment):
        return RandomPolicy(self, self.lowerings[mode], micro_batches, environment)


class RandomPolicy(TaskPolicy):
    """Runs a random ready action. The router gives each micro-batch a random free slot."""

    message_type = FreeSlot | Route | StageRouted

    def __init__(self, assignment, lowering, micro_batches, environment):
        self._generator = assignment.generator
        self._node = assignment.node
        self._environment = environment
        self._stages = lowering.strategy.stages
        self._templates = lowering.get_templates(self._node)
        self._free_offsets = {s: list(slots) for s, slots in assignment.slot_offsets.items()}
        self._open_stages = set(self._templates)
        self._actions = {}  # The remaining actions of each slot, by (stage, micro-batch).
        # The router's state: the micro-batches that wait for each stage, and its free slots.
        self._queues = defaultdict(deque, {0: deque((n, None) for n in micro_batches)})
        self._free_nodes = defaultdict(list)
        self._unrouted_counts = [len(micro_batches)] * len(self._stages)
        for stage, slots in self._free_offsets.items():
            for _ in slots:
                environment.send_message(ROUTER_NODE, FreeSlot(stage))

    @property
    def is_finished(self):
        return not (self._open_stages or self._actions)

    def choose_action(self):
        ready = [key for key, actions in self._actions.items() if self._can_start(actions[0])]
        if not ready:
            return None
        key = self._generator.choice(ready)
        action = self._actions[key].popleft()
        if not self._actions[key]:
            # A later action is chosen only after this one has ended, so the slot is free by then.
            del self._actions[key]
            self._free_offsets[action.task.stage].append(action.slot.offsets)
            self._environment.send_message(ROUTER_NODE, FreeSlot(action.task.stage))
        return action

    def count_remaining_tasks(self, stage, phase):
        return (stage in self._open_stages) + sum(
            (kind, task.stage, task.phase) == (ActionKind.RUN, stage, phase)
            for actions in self._actions.values()
            for kind, task, _ in actions
        )

    def holds_micro_batch(self, micro_batch):
        return any(number == micro_batch for _, number in self._actions)

    def handle_message(self, sender, message):
        match message:
            case FreeSlot(stage):
                self._free_nodes[stage].append(sender)
                self._route_micro_batches()
            case StageRouted(stage):
                self._open_stages.remove(stage)
            case Route(stage, micro_batch, source, target):
                if source == self._node:
                    self._actions[stage - 1, micro_batch][0].slot.replicas[stage] = [target]
                if target == self._node:
                    self._fill_slot(stage, micro_batch, source)

    def _can_start(self, action):
        """An inbox needs its sender, and a slot stays until its route onward has arrived."""
        kind, task, slot = action
        is_routed = task.stage + 1 in slot.replicas or task.stage + 1 == len(self._stages)
        is_first = task.phase == FORWARD and kind != ActionKind.CLOSE_OUTBOX
        return (is_routed or is_first) and self._environment.is_ready(action)

    def _fill_slot(self, stage, micro_batch, source):
        template = self._templates[stage]
        slot = Slot(template, self._free_offsets[stage].pop(), {stage - 1: [source]})
        kinds = [(k, phase) for phase in Phase for k in (ActionKind.OPEN_INBOX, ActionKind.RUN)]
        kinds += [(ActionKind.CLOSE_OUTBOX, phase) for phase in Phase]
        actions = (Action(kind, Task(stage, micro_batch, phase), slot) for kind, phase in kinds)
        self._actions[stage, micro_batch] = deque(a for a in actions if a.list_instructions())

    def _route_micro_batches(self):
        send_message = self._environment.send_message
        for stage, options in enumerate(self._stages):
            queue, nodes = self._queues[stage], self._free_nodes[stage]
            while queue and nodes:
                micro_batch, source = queue.popleft()
                target = nodes.pop(self._generator.randrange(len(nodes)))
                for node in {source, target} - {None}:
                    send_message(node, Route(stage, micro_batch, source, target))
                self._queues[stage + 1].append((micro_batch, target))
                self._unrouted_counts[stage] -= 1
                for (node,) in () if self._unrouted_counts[stage] else options.replicas:
                    send_message(node, StageRouted(stage))
