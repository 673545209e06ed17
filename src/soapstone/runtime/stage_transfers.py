"""Transfers from a slot's outbox to the inbox of the same micro-batch in another stage."""

from collections.abc import Callable, Sequence
from functools import partial

import numpy as np

from soapstone.graph.operator import Matrix
from soapstone.program.instructions import Location, Send
from soapstone.runtime.arena import Arena
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.peers import InboxCredit, InboxData, Peers, get_byte_views
from soapstone.runtime.slots import Slot
from soapstone.spec.plan import Phase, Stage


class StageTransfers:
    """Moves data only into slots that have been admitted, so receiving never waits for a task.

    A forward transfer waits for the credit that its receiver sends on admission. A gradient needs
    none, because its receiver has held a slot since the forward phase. `get_slot` takes a stage
    and a micro-batch. `handle_change` is called under the monitor's lock whenever data has arrived
    in a slot, or has left it.
    """

    def __init__(
        self,
        peers: Peers,
        monitor: Monitor,
        arena: Arena,
        stages: Sequence[Stage],
        get_slot: Callable[[int, int], Slot],
        handle_change: Callable[[Slot], None],
    ) -> None:
        self._peers = peers
        self._monitor = monitor
        self._arena = arena
        self._stages = stages
        self._get_slot = get_slot
        self._handle_change = handle_change
        self._arriving: set[tuple[int, int]] = set()  # By micro-batch and channel.
        peers.register(InboxCredit, self._handle_credit)
        peers.register(InboxData, self._handle_data, self._begin_payload)

    @property
    def is_receiving(self) -> bool:
        """Whether a payload has begun to arrive, and is not complete."""
        return bool(self._arriving)

    def send_credits(self, slot: Slot) -> None:
        """Tell the senders of the forward inbox of `slot` that it is reserved. Hold the lock."""
        inbox = slot.program.template.inbox[Phase.FORWARD]
        for source in dict.fromkeys(receive.peer for receive in inbox):
            credit = InboxCredit(source.stage, slot.micro_batch, slot.stage, slot.program.role.rank)
            peer = self._get_upstream_node(slot, source)
            if peer == self._peers.node:
                self._handle_credit(peer, credit)
            else:
                self._peers.send(peer, credit)

    def post_send(self, slot: Slot, send: Send, source: Matrix, offset: int, row_stop: int) -> None:
        """Start sending `source`, which starts `offset` bytes into the view of `send`.

        It completes the view's part of the micro-batch's rows below `row_stop`, and may be empty.
        """
        message = InboxData(send.peer.stage, slot.micro_batch, send.channel, offset, row_stop)
        payload = get_byte_views(source) if source.size else []
        start_send = partial(self._start_send, slot, message, payload)
        with self._monitor.lock:
            slot.unsent_count += 1
            if send.peer.stage < slot.stage:
                start_send(self._get_upstream_node(slot, send.peer))
            elif send.peer in slot.receivers:
                start_send(slot.receivers[send.peer])
            else:
                slot.blocked_sends.setdefault(send.peer, []).append(start_send)

    def _get_upstream_node(self, slot: Slot, location: Location) -> int:
        return self._stages[location.stage].replicas[slot.route[location.stage]][location.rank]

    def _handle_credit(self, peer: int, credit: InboxCredit) -> None:
        slot = self._get_slot(credit.source_stage, credit.micro_batch)
        location = Location(credit.stage, credit.rank)
        slot.receivers[location] = peer
        for start_send in slot.blocked_sends.pop(location, ()):
            start_send(peer)

    def _start_send(
        self, slot: Slot, message: InboxData, payload: list[memoryview], peer: int
    ) -> None:
        if peer != self._peers.node:
            self._peers.send(peer, message, payload, partial(self._finish_send, slot))
            return
        for view in payload:  # An outbox is contiguous, so there is at most one.
            self._get_target(message, len(view))[:] = view
        self._handle_data(peer, message)
        self._finish_send(slot)

    def _finish_send(self, slot: Slot) -> None:
        with self._monitor.lock:
            slot.unsent_count -= 1
            self._handle_change(slot)

    def _get_target(self, message: InboxData, payload_bytes: int) -> memoryview:
        slot = self._get_slot(message.stage, message.micro_batch)
        buffer = slot.program.receives[message.channel][1].view.buffer
        offset = slot.offsets[buffer.pool] + buffer.offset
        memory = self._arena.get_array(offset, (buffer.size_bytes,), np.uint8)
        return memory[message.offset : message.offset + payload_bytes].data

    def _begin_payload(self, message: InboxData, payload_bytes: int) -> list[memoryview]:
        with self._monitor.lock:
            self._arriving.add((message.micro_batch, message.channel))
            self._monitor.notify()
            return [self._get_target(message, payload_bytes)]

    def _handle_data(self, _: int, message: InboxData) -> None:
        self._arriving.discard((message.micro_batch, message.channel))
        slot = self._get_slot(message.stage, message.micro_batch)
        phase, _receive = slot.program.receives[message.channel]
        slot.arrived_rows[phase][message.channel] = message.row_stop
        self._handle_change(slot)
