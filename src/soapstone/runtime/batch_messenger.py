"""Messages that belong to one batch. Nodes start a batch at different times."""

from collections import deque
from collections.abc import Callable
from typing import Any, TypeVar

from soapstone.runtime.monitor import Monitor
from soapstone.runtime.peers import BatchMessage, Peers

_M = TypeVar("_M", bound=BatchMessage)


class BatchMessenger:
    """Delivers the messages of batch number `batch`, keeps later ones and drops earlier ones.

    A node may send to itself. Handlers run one at a time under the monitor's lock, which callers
    must hold too. `event_count` rises whenever the executor may have something new to do.
    """

    def __init__(self, peers: Peers, monitor: Monitor) -> None:
        self.node = peers.node
        self.batch = 0
        self.event_count = 0
        self._peers = peers
        self._monitor = monitor
        self._handlers: dict[type, Callable[[Any], None]] = {}
        self._later: list[BatchMessage] = []
        self._undelivered: deque[BatchMessage] = deque()
        self._is_delivering = False

    def register(self, message_type: type[_M], handle: Callable[[_M], None]) -> None:
        """Call `handle` with each message of `message_type`."""
        self._handlers[message_type] = handle
        self._peers.register(message_type, self._receive_message)

    def open_batch(self) -> None:
        """Begin the next batch. Its early messages are handled in `deliver_messages`."""
        self.batch += 1
        self._undelivered += [message for message in self._later if message.batch == self.batch]
        self._later = [message for message in self._later if message.batch > self.batch]

    def send(self, peer: int, message: BatchMessage) -> None:
        """Send `message`. If `peer` is this node, it is handled in `deliver_messages`."""
        if peer == self.node:
            self._undelivered.append(message)
        else:
            self._peers.send(peer, message)

    def deliver_messages(self) -> None:
        """Handle the node's own messages, and wake the executor. Handlers need not call this."""
        if self._is_delivering:
            return
        self._is_delivering = True
        while self._undelivered:
            message = self._undelivered.popleft()
            self._handlers[type(message)](message)
        self._is_delivering = False
        self.event_count += 1
        self._monitor.notify()

    def _receive_message(self, _: int, message: BatchMessage) -> None:
        if message.batch > self.batch:
            self._later.append(message)
        elif message.batch == self.batch:
            self._undelivered.append(message)
            self.deliver_messages()
