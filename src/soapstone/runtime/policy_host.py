"""Connects a node's task policy to its clock, its transfers and the other nodes' policies."""

import time
from collections import defaultdict, deque
from collections.abc import Callable

import msgspec

from soapstone.program.actions import Action, ActionKind
from soapstone.program.policies.policy import PolicyEnvironment, TaskPolicy
from soapstone.runtime.channels import Channels
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.peers import ChannelKey, Peers, PolicyData
from soapstone.spec.plan import Phase, Task


class PolicyHost:
    """The `PolicyEnvironment` of a worker. Every call of `policy` needs the monitor's lock.

    All nodes start the same batches in the same order, so a count identifies a batch. A message
    for a later batch waits for it, and one for an earlier batch is dropped.
    """

    policy: TaskPolicy

    def __init__(self, peers: Peers, monitor: Monitor, channels: Channels) -> None:
        self._peers = peers
        self._monitor = monitor
        self._channels = channels
        self._sequence = 0
        self._messages: dict[int, deque[tuple[int, bytes]]] = defaultdict(deque)
        self._task_seconds: dict[tuple[int, Phase], float] = {}
        peers.register(PolicyData, self._handle_data)

    def start_batch(self, create_policy: Callable[[PolicyEnvironment], TaskPolicy]) -> None:
        """Replace `policy` by that of the next batch."""
        with self._monitor.lock:
            self._messages.pop(self._sequence, None)
            self._sequence += 1
            self.policy = create_policy(self)
            self._deliver_messages()

    def choose_action(self) -> Action | None:
        """Return the choice of `policy`, after it has handled its messages to itself."""
        while (action := self.policy.choose_action()) is None and self._messages[self._sequence]:
            self._deliver_messages()
        self._deliver_messages()
        return action

    def get_channel_key(self, task: Task, channel: int) -> ChannelKey:
        """Return the key that both ends give the transfer `channel` of `task`."""
        return self._sequence, task.micro_batch, channel

    def record_task_seconds(self, task: Task, seconds: float) -> None:
        """Record that the training task `task` computed for `seconds`."""
        self._task_seconds[task.stage, task.phase] = seconds

    def is_ready(self, action: Action) -> bool:
        """Return whether `action` would wait for no transfer from or to another stage."""
        kind, task, slot = action
        if kind == ActionKind.OPEN_INBOX:
            return True
        is_run = kind == ActionKind.RUN
        is_pending = self._channels.is_receiving if is_run else self._channels.is_sending
        transfers = (slot.template.inbox if is_run else slot.template.outbox)[task.phase]
        return not any(is_pending(self.get_channel_key(task, t.channel)) for t in transfers)

    def get_time(self) -> float:
        """Return the node's monotonic time in seconds."""
        return time.monotonic()

    def get_task_seconds(self, stage: int, phase: Phase) -> float | None:
        """Return how long the node's last such training task computed."""
        return self._task_seconds.get((stage, phase))

    def send_message(self, node: int, message: object) -> None:
        """Queue `message` for the policy of `node`."""
        data = msgspec.msgpack.encode(message)
        if node == self._peers.node:
            self._messages[self._sequence].append((node, data))
        else:
            self._peers.send(node, PolicyData(self._sequence, data))

    def _handle_data(self, peer: int, message: PolicyData) -> None:
        if message.sequence >= self._sequence:
            self._messages[message.sequence].append((peer, message.data))
            self._deliver_messages()
            self._monitor.notify()

    def _deliver_messages(self) -> None:
        messages = self._messages[self._sequence]
        while messages:
            sender, data = messages.popleft()
            message = msgspec.msgpack.decode(data, type=self.policy.message_type)
            self.policy.handle_message(sender, message)
