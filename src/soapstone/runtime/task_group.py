"""The order in which the ranks of a replica run their tasks."""

from collections import deque
from collections.abc import Callable

from soapstone.program.task_policy import TaskPolicy
from soapstone.runtime.batch_messenger import BatchMessenger
from soapstone.runtime.peers import StartTasks
from soapstone.spec.plan import Task


class TaskGroup:
    """The workspaces of all replicas that consist of `nodes`, whose first node is the leader.

    The leader starts a task once every rank has its slot and its inputs, and the other ranks run
    each workspace's tasks in the leader's order. So the earliest unfinished task runs on all ranks,
    and its transfers complete. Groups share no memory, and a waiting task does not block its node.
    """

    def __init__(
        self,
        messenger: BatchMessenger,
        nodes: tuple[int, ...],
        workspace_offsets: list[int],
        policy: TaskPolicy,
    ) -> None:
        self.policy = policy
        self.workspace_offsets = workspace_offsets
        self._messenger = messenger
        self._nodes = nodes
        self._free_workspaces = list(range(len(workspace_offsets)))
        self._orders: list[deque[StartTasks]] = [deque() for _ in workspace_offsets]

    def add_order(self, order: StartTasks) -> None:
        """Queue tasks that the leader has started."""
        self._orders[order.workspace].append(order)

    def start_tasks(self, is_next: Callable[[Task], bool]) -> StartTasks | None:
        """Take a workspace for the next tasks, if any. Each must be `is_next` in its slot."""
        for workspace in self._free_workspaces:
            orders = self._orders[workspace]
            if tasks := self.policy.pop_tasks():
                orders.append(StartTasks(self._messenger.batch, tasks, workspace))
                for node in self._nodes[1:]:
                    self._messenger.send(node, orders[0])
            if orders and all(map(is_next, orders[0].tasks)):
                self._free_workspaces.remove(workspace)
                return orders.popleft()
        return None

    def release_workspace(self, workspace: int) -> None:
        """Make `workspace` available, after its tasks have ended on this node."""
        self._free_workspaces.insert(0, workspace)
