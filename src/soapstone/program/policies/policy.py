"""The interface between a task policy and the executor or simulator that follows it."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping, Sequence, Set
from typing import Any, ClassVar, Protocol

from soapstone.program.actions import Action
from soapstone.program.lowering import Lowering
from soapstone.spec.mode import Mode
from soapstone.spec.plan import Phase


class PolicyEnvironment(Protocol):
    """All that the policy of one node can observe and do, besides choosing actions."""

    def is_ready(self, action: Action) -> bool:
        """Return whether `action` would wait for no transfer from or to another stage."""

    def get_time(self) -> float:
        """Return the node's monotonic time in seconds."""

    def get_task_seconds(self, stage: int, phase: Phase) -> float | None:
        """Return how long the node's last such training task computed, also in an earlier step."""

    def send_message(self, node: int, message: object) -> None:
        """Queue `message` for the policy of `node`, which may be this one, in the same batch."""


class TaskPolicy(ABC):
    """Chooses the actions of one node for one batch. No method blocks or is called concurrently.

    The policies of all nodes together must run each task of the batch once, on one replica, in
    slots that do not overlap while in use, and without a wait cycle. No result depends on their
    choices. Messages are values of `message_type`. They can arrive until the next batch starts.
    """

    message_type: ClassVar[Any] = None

    @property
    @abstractmethod
    def is_finished(self) -> bool:
        """Whether `choose_action` will return no further action."""

    @abstractmethod
    def choose_action(self) -> Action | None:
        """Return the action that the node runs now. Its previous one has ended.

        An action that is not ready blocks the node until it is. After None, the method is called
        again when a message has arrived or a transfer has ended.
        """

    @abstractmethod
    def count_remaining_tasks(self, stage: int, phase: Phase) -> int:
        """Return about how many more such tasks the node will start. A result of 0 is final.

        A resident accumulator is sent once no started or remaining task adds to it.
        """

    @abstractmethod
    def holds_micro_batch(self, micro_batch: int) -> bool:
        """Return whether a later action needs `micro_batch`. Otherwise the node may forget it."""

    def handle_message(self, sender: int, message: Any) -> None:
        """Process a `message` from the policy of the node `sender`."""
        raise NotImplementedError(f"{type(self).__name__} got {message} from node {sender}")


class Assignment(Protocol):
    """One node's rule for all batches, until the nodes agree on another.

    Its slots lie in the first `task_bytes` of the arena. Samples are packed into a multiple of
    `micro_batch_count` micro-batches, and those whose remainders are in `expected_micro_batches`
    are read ahead.
    """

    task_bytes: int
    micro_batch_count: int
    expected_micro_batches: Set[int]

    def create_policy(
        self, mode: Mode, micro_batches: Sequence[int], environment: PolicyEnvironment
    ) -> TaskPolicy:
        """Return the node's policy for a batch whose non-empty `micro_batches` are ascending."""


AssignmentBuilder = Callable[[Mapping[Mode, Lowering], int], Assignment]
"""Returns the assignment of a node, given the lowerings of the plan and the node's index."""
