"""Exact sums of a few integers over all workers, which are also the step's barrier."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import product

from soapstone.runtime.monitor import Monitor
from soapstone.runtime.peers import OverflowNotice, PartialSums, Peers, TotalSums
from soapstone.spec.waits import WaitReason

FAN_OUT = 16

_MESSAGE_BYTES = 1 << 18
"""Sums are divided into messages of about this size, because a header has at most 1 MiB."""


def list_children(node: int, node_count: int) -> range:
    """Return the children of `node` in the tree of all nodes."""
    first_child = FAN_OUT * node + 1
    return range(first_child, min(first_child + FAN_OUT, node_count))


def list_parents(node: int) -> list[int]:
    """Return the parent of `node` in the tree of all nodes. The root has none."""
    return [(node - 1) // FAN_OUT] if node else []


class AllReduce:
    """Sums over a tree of nodes, so that no node's work grows with `node_count`."""

    def __init__(self, peers: Peers, monitor: Monitor, node_count: int) -> None:
        self._peers = peers
        self._monitor = monitor
        self._sequence = 0
        self._children = list_children(peers.node, node_count)
        self._received: dict[tuple[type, int], list[list[int]]] = defaultdict(list)
        self._incomplete: dict[int, list[int]] = defaultdict(list)
        self._parents = list_parents(peers.node)
        self._overflow_sequence = 0
        peers.register(OverflowNotice, self._forward_notice)
        peers.register(PartialSums, self._handle_sums)
        peers.register(TotalSums, self._handle_sums)

    @property
    def has_overflow(self) -> bool:
        """Whether any node has announced that its term of the next sum reports an overflow."""
        return self._overflow_sequence > self._sequence

    def announce_overflow(self) -> None:
        """Set `has_overflow` on all nodes, without waiting for them."""
        with self._monitor.lock:
            self._forward_notice(self._peers.node, OverflowNotice(self._sequence + 1))

    def sum_integers(self, values: Sequence[int]) -> list[int]:
        """Return the elementwise sum of all nodes' `values`."""
        self._sequence += 1
        rows = [values, *self._receive_sums(PartialSums, len(self._children))]
        totals = [sum(column) for column in zip(*rows, strict=True)]
        for parent in self._parents:
            self._send_sums([parent], PartialSums, totals)
            (totals,) = self._receive_sums(TotalSums, 1)
        self._send_sums(self._children, TotalSums, totals)
        return totals

    def _send_sums(
        self, peers: Sequence[int], message_type: type[PartialSums | TotalSums], sums: list[int]
    ) -> None:
        parts: list[list[str]] = [[]]
        byte_count = 0
        for text in map(hex, sums if peers else ()):
            if byte_count >= _MESSAGE_BYTES:
                parts.append([])
                byte_count = 0
            parts[-1].append(text)
            byte_count += len(text)
        for peer, part in product(peers, parts):
            self._peers.send(peer, message_type(self._sequence, part, part is parts[-1]))

    def _forward_notice(self, sender: int, notice: OverflowNotice) -> None:
        if notice.sequence > self._overflow_sequence:
            self._overflow_sequence = notice.sequence
            for neighbor in {*self._parents, *self._children} - {sender}:
                self._peers.send(neighbor, notice)

    def _receive_sums(self, message_type: type, count: int) -> list[list[int]]:
        key = (message_type, self._sequence)
        self._monitor.wait_until(lambda: len(self._received[key]) == count, WaitReason.GRADIENTS)
        return self._received.pop(key)

    def _handle_sums(self, sender: int, message: PartialSums | TotalSums) -> None:
        self._incomplete[sender] += (int(value, 16) for value in message.values)
        if message.is_last:
            self._received[type(message), message.sequence].append(self._incomplete.pop(sender))
            self._monitor.notify()
