"""The policy with which replicas of one node claim micro-batches (journal/stragglers.md)."""

from collections import deque
from collections.abc import Mapping, Sequence

import msgspec

from soapstone.program.actions import Action
from soapstone.program.node_program import NodeProgram
from soapstone.program.policies.dispatcher import Dispatcher
from soapstone.program.policies.policy import PolicyEnvironment, TaskPolicy
from soapstone.spec.plan import Phase

DISPATCHER_NODE = 0


class Claim(msgspec.Struct, array_like=True, tag=True):
    """Asks for a micro-batch to follow the one that starts now. The last one took `seconds`."""

    seconds: float | None


class ClaimAnswer(msgspec.Struct, array_like=True, tag=True):
    """The micro-batch that a `Claim` was given, if any."""

    micro_batch: int | None


class ClaimPolicy(TaskPolicy):
    """Runs the first of `queues[node]`, and then those that the dispatcher gives the node.

    All of them use the slot that the first has in `program`. A node has at most one claim open,
    and none when it has finished, so no message outlives the step.
    """

    message_type = Claim | ClaimAnswer

    def __init__(
        self,
        program: NodeProgram,
        queues: Mapping[int, Sequence[int]],
        node: int,
        environment: PolicyEnvironment,
    ) -> None:
        self._environment = environment
        queue = queues.get(node, ())
        self._next_micro_batch = queue[0] if queue else None
        self._unstarted_count = len(queue)
        self._actions = [a for a in program.actions if a.task.micro_batch == self._next_micro_batch]
        self._pending: deque[Action] = deque()
        self._has_open_claim = False
        if node == DISPATCHER_NODE:
            self._dispatcher = Dispatcher(queues, environment.get_time())

    @property
    def is_finished(self) -> bool:
        """Whether the node has been refused, and has no action left."""
        return not (self._pending or self._may_continue)

    def choose_action(self) -> Action | None:
        """Return the micro-batch's next action. With its first, claim the following one."""
        if not self._pending and (number := self._next_micro_batch) is not None:
            self._pending.extend(action.replace_micro_batch(number) for action in self._actions)
            self._next_micro_batch = None
            self._unstarted_count -= 1
            self._has_open_claim = True
            get_seconds = self._environment.get_task_seconds
            seconds = sum(get_seconds(0, action.task.phase) or 0.0 for action in self._actions)
            self._environment.send_message(DISPATCHER_NODE, Claim(seconds or None))
        return self._pending.popleft() if self._pending else None

    def count_remaining_tasks(self, stage: int, phase: Phase) -> int:
        """Return the count for the node's own queue, and at least 1 until it is refused."""
        later_count = max(1, self._unstarted_count) if self._may_continue else 0
        return later_count + sum(action.task.phase == phase for action in self._pending)

    def holds_micro_batch(self, micro_batch: int) -> bool:
        """Return whether `micro_batch` is the running one."""
        return bool(self._pending) and self._pending[0].task.micro_batch == micro_batch

    def handle_message(self, sender: int, message: Claim | ClaimAnswer) -> None:
        """Answer a claim, or record the answer to this node's."""
        if isinstance(message, Claim):
            now = self._environment.get_time()
            number = self._dispatcher.claim_micro_batch(sender, message.seconds, now)
            self._environment.send_message(sender, ClaimAnswer(number))
        else:
            self._next_micro_batch = message.micro_batch
            self._has_open_claim = False

    @property
    def _may_continue(self) -> bool:
        return self._has_open_claim or self._next_micro_batch is not None
