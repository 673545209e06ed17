"""What a node can do next for a task, and the slot in which it does so."""

from collections.abc import Mapping, Sequence
from enum import IntEnum
from typing import NamedTuple

from soapstone.program.instructions import Instruction, Template, Wait
from soapstone.spec.plan import Task


class Slot(NamedTuple):
    """What one micro-batch has in one stage of one node.

    `offsets[pool]` is where each pool of `template` starts in the task memory. `replicas[stage]`
    are the nodes that run the micro-batch in `stage`. Only a receiver looks up its sender there, so
    a policy may add a stage just before it opens that inbox.
    """

    template: Template
    offsets: list[int]
    replicas: Mapping[int, Sequence[int]]


class ActionKind(IntEnum):
    """What a node does for a task."""

    CLOSE_OUTBOX = 0  # Wait for the task's sends to other stages.
    OPEN_INBOX = 1  # Post the task's receives from other stages.
    RUN = 2  # Run the task's instructions.


class Action(NamedTuple):
    """The unit of work that a task policy chooses."""

    kind: ActionKind
    task: Task
    slot: Slot

    def list_instructions(self) -> Sequence[Instruction]:
        """Return the instructions that carry out the action."""
        template = self.slot.template
        if self.kind == ActionKind.OPEN_INBOX:
            return template.inbox[self.task.phase]
        if self.kind == ActionKind.CLOSE_OUTBOX:
            return [Wait(send) for send in template.outbox[self.task.phase]]
        return template.phases[self.task.phase]

    def replace_micro_batch(self, micro_batch: int) -> "Action":
        """Return the same action, in the same slot, for another micro-batch."""
        return Action(self.kind, Task(self.task.stage, micro_batch, self.task.phase), self.slot)
