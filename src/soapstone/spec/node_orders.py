"""Orders nodes of unequal memory and disk, so that a prefix is a candidate for a job's nodes."""

from collections.abc import Sequence
from math import ceil

from soapstone.spec.cluster import Node

# A node is in the size class of a larger one if it has this fraction of its memory and disk.
SIZE_CLASS_RATIO = 0.9
MAX_SIZE_CLASS_COUNT = 8


def list_node_orders(nodes: Sequence[Node]) -> list[list[Node]]:
    """Return `nodes` largest first: by memory, by disk, and by the scarcer of the two."""
    memory_bytes = max((node.memory_bytes for node in nodes), default=0) or 1
    disk_bytes = max((node.disk_bytes for node in nodes), default=0) or 1

    def get_least_fraction(node: Node) -> float:
        return min(node.memory_bytes / memory_bytes, node.disk_bytes / disk_bytes)

    by_memory = sorted(nodes, key=lambda node: (-node.memory_bytes, -node.disk_bytes))
    return [
        by_memory,
        sorted(by_memory, key=lambda node: -node.disk_bytes),
        sorted(by_memory, key=get_least_fraction, reverse=True),
    ]


def list_class_boundaries(order: Sequence[Node]) -> list[int]:
    """Return lengths of the prefixes of `order` that a node of a smaller size class follows."""
    counts = []
    first = order[0]
    for index, node in enumerate(order):
        has_less_memory = node.memory_bytes < SIZE_CLASS_RATIO * first.memory_bytes
        if has_less_memory or node.disk_bytes < SIZE_CLASS_RATIO * first.disk_bytes:
            counts.append(index)
            first = node
    return counts[:: ceil(len(counts) / MAX_SIZE_CLASS_COUNT) or 1]


def list_node_counts(node_count: int) -> list[int]:
    """Return the powers of two below `node_count`, and `node_count`."""
    return sorted({min(2**power, node_count) for power in range(node_count.bit_length() + 1)})
