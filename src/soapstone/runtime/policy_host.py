"""Connects a node's task policy to its clock, its slots and the other nodes' policies."""

import time
from collections import defaultdict, deque
from collections.abc import Mapping, Sequence

from soapstone.program.lowering import Lowering
from soapstone.program.policy.messages import Command, PolicyMessage
from soapstone.program.policy.node_policy import NodePolicy
from soapstone.program.policy.shapes import list_stage_shapes
from soapstone.program.policy.speeds import Speeds
from soapstone.program.slots import TaskLayout
from soapstone.runtime.arena import Arena
from soapstone.runtime.channels import Channels
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.peers import Peers, PolicyData
from soapstone.runtime.slot_table import SlotTable
from soapstone.spec.mode import Mode
from soapstone.spec.plan import Schedule


class PolicyHost:
    """Delivers messages and commands, on whichever thread has one. Calls need the monitor's lock.

    All nodes start the same batches in the same order, so a count identifies a batch. A message
    for a later batch waits for it, and one for an earlier batch is dropped.

    `wide_micro_batch_seconds` is the planned time of a micro-batch in the node's wide replicas,
    and `max_micro_batch_seconds` that in its slowest replica.
    """

    def __init__(
        self,
        lowerings: Mapping[Mode, Lowering],
        schedule: Schedule,
        layout: TaskLayout,
        arena: Arena,
        peers: Peers,
        monitor: Monitor,
    ) -> None:
        self.speeds = Speeds()
        self.channels = Channels(peers, monitor)
        self._lowerings = lowerings
        self._shapes = {mode: list_stage_shapes(lowering) for mode, lowering in lowerings.items()}
        self._schedule = schedule
        self._layout = layout
        self._arena = arena
        self._peers = peers
        self._monitor = monitor
        self._sequence = 0
        self._queues: dict[int, deque[PolicyMessage | Command]] = defaultdict(deque)
        self._is_delivering = False
        self._is_suspended = False
        roles = lowerings[Mode.TRAINING].roles[peers.node]
        seconds = {s: schedule.micro_batch_seconds[s][replica] for s, (replica, _) in roles.items()}
        self.wide_micro_batch_seconds = sum(seconds[s] for s in roles if len(layout.groups[s]) > 1)
        self.max_micro_batch_seconds = max(seconds.values(), default=0.0)
        peers.register(PolicyData, self._handle_data)

    def start_batch(self, mode: Mode, micro_batches: Sequence[int]) -> SlotTable:
        """Return the slots of the next batch, whose non-empty `micro_batches` are ascending."""
        lowering = self._lowerings[mode]
        node = self._peers.node
        self._queues.pop(self._sequence, None)
        self._sequence += 1
        self._slots = SlotTable(
            self._sequence,
            lowering,
            self._schedule,
            self._layout,
            self._arena,
            self.channels,
            self._queue_message,
            self._deliver_messages,
        )
        self._policy = NodePolicy(
            self._shapes[mode],
            self._schedule,
            {group: len(offsets) for group, offsets in self._layout.lanes.items()},
            {stage: index for stage, (index, rank) in lowering.roles[node].items() if not rank},
            micro_batches,
            self.speeds,
            self._queue_message,
            self._queue_command,
        )
        if self._is_suspended:
            self._policy.suspend()
        self._deliver_messages()
        return self._slots

    def suspend(self) -> None:
        """Let the node start no further micro-batch."""
        self._is_suspended = True
        if self._sequence:
            self._policy.suspend()

    def _queue_message(self, node: int, message: PolicyMessage | Command) -> None:
        """Send `message` to `node`. If that is this one, it waits for `_deliver_messages`."""
        if node == self._peers.node:
            self._queues[self._sequence].append(message)
        else:
            self._peers.send(node, PolicyData(self._sequence, message))

    def _deliver_messages(self) -> None:
        """Deliver the node's queued messages, and those that it sends itself as a result."""
        if self._is_delivering:
            return
        self._is_delivering = True
        queue = self._queues[self._sequence]
        now = time.monotonic()
        while True:
            while queue:
                if isinstance(message := queue.popleft(), Command):
                    self._slots.handle_command(message)
                    self._monitor.notify()
                else:
                    self._policy.handle_message(message, now)
            self._policy.dispatch(now)
            if not queue:
                break
        self._is_delivering = False

    def _queue_command(self, nodes: Sequence[int], command: Command) -> None:
        for node in nodes:
            self._queue_message(node, command)

    def _handle_data(self, _: int, data: PolicyData) -> None:
        if data.sequence >= self._sequence:
            self._queues[data.sequence].append(data.message)
        if data.sequence == self._sequence:
            self._deliver_messages()
