"""Remembers the node sets on which no plan of a job fits, and finds a set that may."""

from bisect import bisect_left, insort
from collections.abc import Sequence
from typing import NamedTuple

from soapstone.controller.environment import PlanFailure
from soapstone.spec.cluster import Node
from soapstone.spec.node_orders import SIZE_CLASS_RATIO, list_node_orders

# The memory bytes and disk bytes of each node of a set, in descending order.
Capacities = list[tuple[int, int]]


class Requirement(NamedTuple):
    """A job needs at least `node_count` nodes, and among them those named `names`."""

    node_count: int
    names: frozenset[str] = frozenset()


class UnfitSets:
    """The planner also tries subsets, so a failure covers every set that is no larger in any node.

    `failure` is the last one. `version` rises with every change.
    """

    def __init__(self) -> None:
        self.failure: PlanFailure | None = None
        self.version = 0
        self._sets: list[Capacities] = []

    def add_failure(self, nodes: Sequence[Node], failure: PlanFailure) -> None:
        """Record that no plan fits `nodes`."""
        capacities = _list_capacities(nodes)
        self._sets = [other for other in self._sets if not _is_covered(other, capacities)]
        self._sets.append(capacities)
        self.failure = failure
        self.version += 1

    def add_success(self, nodes: Sequence[Node]) -> None:
        """Drop the failures that a plan on `nodes` contradicts."""
        capacities = _list_capacities(nodes)
        self._sets = [other for other in self._sets if not _is_covered(capacities, other)]
        self.failure = self.failure if self._sets else None
        self.version += 1

    def is_unfit(self, nodes: Sequence[Node], disk_ratio: float = 1.0) -> bool:
        """Return whether a failure covers `nodes`, with `disk_ratio` of their disks."""
        capacities = _list_capacities(nodes, disk_ratio)
        return any(_is_covered(capacities, other) for other in self._sets)

    def has_candidate(self, nodes: Sequence[Node], max_count: int | None) -> bool:
        """Return whether the job may fit on up to `max_count` of `nodes`."""
        orders = list_node_orders(nodes)
        return bool(nodes) and not all(self.is_unfit(order[:max_count]) for order in orders)

    def find_requirement(
        self, pools: Sequence[Sequence[Node]], min_count: int, max_count: int | None
    ) -> Requirement | None:
        """Return as few nodes as may fit in the last of `pools`, from the first that has them.

        Disks differ by their use, so a slightly larger one is tried only if nothing else is left.
        """
        max_size = max(map(len, self._sets), default=0)
        for disk_ratio in (SIZE_CLASS_RATIO, 1.0):
            counts = range(min_count, min(len(pools[-1]), max_count or len(pools[-1])) + 1)
            index = bisect_left(
                counts[: max(1, max_size + 2 - min_count)],
                True,
                key=lambda count: bool(self._select_nodes(pools[-1], count, disk_ratio)),
            )
            if index == len(counts):
                continue
            if (count := counts[index]) > max_size:
                return Requirement(count)
            selections = (self._select_nodes(pool, count, disk_ratio) for pool in pools)
            return Requirement(count, next(filter(None, selections)))
        return None

    def _select_nodes(self, pool: Sequence[Node], count: int, disk_ratio: float) -> frozenset[str]:
        for order in list_node_orders(pool) if count <= len(pool) else ():
            if not self.is_unfit(order[:count], disk_ratio):
                return frozenset(node.name for node in order[:count])
        return frozenset()


def _list_capacities(nodes: Sequence[Node], disk_ratio: float = 1.0) -> Capacities:
    return sorted(((n.memory_bytes, int(n.disk_bytes * disk_ratio)) for n in nodes), reverse=True)


def _is_covered(smaller: Capacities, larger: Capacities) -> bool:
    """Return whether each node of `smaller` has its own in `larger` that is no smaller."""
    if len(smaller) > len(larger):
        return False
    disks: list[int] = []
    count = 0
    for memory_bytes, disk_bytes in smaller:
        while count < len(larger) and larger[count][0] >= memory_bytes:
            insort(disks, larger[count][1])
            count += 1
        if (index := bisect_left(disks, disk_bytes)) == len(disks):
            return False
        del disks[index]
    return True
