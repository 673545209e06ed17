"""Gives every worker one part from each worker, over the tree of `AllReduce`."""

from collections import defaultdict

from soapstone.runtime.all_reduce import list_children, list_parents
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.peers import GatheredParts, GatherKey, Peers
from soapstone.spec.waits import WaitReason

Part = bytes | bytearray


class AllGather:
    """Parts travel to the root and back in the background, and in no defined order."""

    def __init__(self, peers: Peers, monitor: Monitor, node_count: int) -> None:
        self._peers = peers
        self._monitor = monitor
        self._node_count = node_count
        self._children = list_children(peers.node, node_count)
        self._parents = list_parents(peers.node)
        self._inboxes: dict[tuple[GatherKey, int], list[Part]] = {}
        self._subtrees: dict[GatherKey, list[list[Part]]] = defaultdict(list)
        self._complete: dict[GatherKey, list[Part]] = {}
        peers.register(GatheredParts, self._handle_parts, self._allocate_parts)

    def select_share(self, item_count: int) -> range:
        """Return the indices of the items that this node contributes."""
        return range(self._peers.node, item_count, self._node_count)

    def add_part(self, key: GatherKey, part: Part) -> None:
        """Contribute this node's non-empty `part` to `key`. Any thread may call this."""
        with self._monitor.lock:
            self._add_subtree(key, [part])

    def pop_parts(self, key: GatherKey) -> list[Part]:
        """Return the parts of all nodes, once they have arrived."""
        self._monitor.wait_until(lambda: key in self._complete, WaitReason.SAMPLES)
        return self._complete.pop(key)

    def _allocate_parts(self, message: GatheredParts, _: int) -> list[memoryview]:
        parts = self._inboxes[message.key, message.sender] = list(map(bytearray, message.sizes))
        return [memoryview(part) for part in parts]

    def _handle_parts(self, sender: int, message: GatheredParts) -> None:
        parts = self._inboxes.pop((message.key, sender))
        if sender in self._parents:
            self._distribute_parts(message.key, parts)
        else:
            self._add_subtree(message.key, parts)

    def _add_subtree(self, key: GatherKey, parts: list[Part]) -> None:
        self._subtrees[key].append(parts)
        if len(self._subtrees[key]) <= len(self._children):
            return
        parts = [part for subtree in self._subtrees.pop(key) for part in subtree]
        if self._parents:
            self._send_parts(self._parents[0], key, parts)
        else:
            self._distribute_parts(key, parts)

    def _distribute_parts(self, key: GatherKey, parts: list[Part]) -> None:
        for child in self._children:
            self._send_parts(child, key, parts)
        self._complete[key] = parts
        self._monitor.notify()

    def _send_parts(self, peer: int, key: GatherKey, parts: list[Part]) -> None:
        message = GatheredParts(key, self._peers.node, list(map(len, parts)))
        self._peers.send(peer, message, [memoryview(part) for part in parts])
