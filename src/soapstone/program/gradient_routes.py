"""The paths on which resident accumulators travel to their owners."""

from collections import defaultdict
from typing import NamedTuple

from soapstone.graph.operator import ParameterShard
from soapstone.program.lowering import Lowering


class Hop(NamedTuple):
    """A node adds the sums of `child_count` other nodes to its own, and sends that to `target`."""

    target: int
    child_count: int = 0


class GradientRoutes:
    """Routes among the nodes that have the same resident accumulator.

    Integer sums make every route give the same bits. Accumulators that are not resident always
    go directly to their owners.
    """

    def __init__(self, lowering: Lowering) -> None:
        strategy = lowering.strategy
        self._topology, self._racks = strategy.gradient_exchange, strategy.racks
        self._groups: dict[ParameterShard, list[list[int]]] = defaultdict(list)
        self._members: dict[tuple[ParameterShard, int], list[int]] = {}
        for stage, templates in zip(strategy.stages, lowering.templates, strict=True):
            for rank, template in enumerate(templates):
                nodes = [replica[rank] for replica in stage.replicas]
                for shard in template.resident_accumulators:
                    self._groups[shard].append(nodes)

    def get_hop(self, shard: ParameterShard, chunk: int, owner: int, node: int) -> Hop:
        """Return what `node` does with the part of `shard` in chunk number `chunk`."""
        if self._topology == "direct" or node == owner:
            return Hop(owner)
        members = self._list_members(shard, node)
        if self._topology == "ring":
            ring = [m for m in members if m > owner] + [m for m in members if m < owner] + [owner]
            position = ring.index(node)
            return Hop(ring[position + 1], min(position, 1))
        if self._racks[node] == self._racks[owner]:
            return Hop(owner)
        leader = members[chunk % len(members)]
        return Hop(owner, len(members) - 1) if node == leader else Hop(leader)

    def _list_members(self, shard: ParameterShard, node: int) -> list[int]:
        """Return the nodes with `shard` that share a ring or a rack with `node`, in order."""
        if (shard, node) not in self._members:
            members = sorted({member for group in self._groups[shard] for member in group})
            if self._topology == "rack":
                members = [m for m in members if self._racks[m] == self._racks[node]]
            self._members[shard, node] = members
        return self._members[shard, node]
