"""The paths on which resident weights and accumulators travel from and to their owners."""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from soapstone.graph.operator import ParameterShard
from soapstone.program.instructions import find_whole_uses
from soapstone.program.lowering import Lowering
from soapstone.spec.plan import Strategy

Domains = Sequence[tuple[int, ...]]
"""For each node, the key of its host or rack."""


class Hop(NamedTuple):
    """A node adds the sums of `child_count` other nodes to its own, and sends that to `target`."""

    target: int
    child_count: int = 0


class Neighborhood(NamedTuple):
    """The `members` of a node's domain in `domains` that have the same shard.

    The member that leads the domain for a chunk relays it for `child_count` others.
    """

    domains: Domains
    members: list[int]
    child_count: int


def list_relay_levels(strategy: Strategy) -> list[Domains]:
    """Return the nested domains that each chunk enters and leaves only once, smallest first."""
    if strategy.gradient_exchange == "host":
        return [list(zip(strategy.hosts))]
    if strategy.gradient_exchange != "rack":
        return []
    hosts = [list(zip(strategy.racks, strategy.hosts, strict=True))] if strategy.hosts else []
    return [*hosts, list(zip(strategy.racks))]


class ExchangeRoutes:
    """Routes among the nodes that have the same resident shard.

    Integer sums make every route give the same bits. Weights descend the tree of relays that
    gradients ascend, and never use the ring. Shards that are not resident are not relayed, nor
    are single rows.
    """

    def __init__(self, lowering: Lowering) -> None:
        strategy = lowering.strategy
        self.is_packed = strategy.pack_gradients
        self._is_ring = strategy.gradient_exchange == "ring"
        self._levels = list_relay_levels(strategy)
        self._groups: dict[tuple[ParameterShard, bool], tuple[tuple[int, ...], ...]]
        self._groups = defaultdict(tuple)
        self._neighborhoods: dict[tuple[tuple[int, ...], ...], dict[int, list[Neighborhood]]] = {}
        for stage, templates in zip(strategy.stages, lowering.templates, strict=True):
            for rank, template in enumerate(templates):
                nodes = tuple(replica[rank] for replica in stage.replicas)
                for shard in {use.shard for use in find_whole_uses([template])}:
                    self._groups[shard, False] += (nodes,) * (shard in template.resident_weights)
                    self._groups[shard, True] += (nodes,) * (
                        shard in template.resident_accumulators
                    )

    def get_gradient_hop(self, shard: ParameterShard, chunk: int, owner: int, node: int) -> Hop:
        """Return what `node` does with the part of the accumulator `shard` in chunk `chunk`."""
        if not self.has_whole_shard(shard, node, True):
            return Hop(owner)
        if self._is_ring and node != owner:
            members = sorted(set().union(*self._groups[shard, True]))
            ring = [m for m in members if m > owner] + [m for m in members if m < owner] + [owner]
            position = ring.index(node)
            return Hop(ring[position + 1], min(position, 1))
        return _find_hop(self.get_neighborhoods(shard, True)[node], chunk, owner, node)

    def get_weight_hop(self, shard: ParameterShard, chunk: int, owner: int, node: int) -> Hop:
        """Return the node that gives `node` the part of the weights `shard` in chunk `chunk`.

        `child_count` other nodes get that part from `node`.
        """
        return _find_hop(self.get_neighborhoods(shard, False)[node], chunk, owner, node)

    def has_whole_shard(self, shard: ParameterShard, node: int, is_accumulator: bool) -> bool:
        """Return whether `node` exchanges all rows of the resident `shard`, not single ones."""
        return node in self.get_neighborhoods(shard, is_accumulator)

    def get_neighborhoods(
        self, shard: ParameterShard, is_accumulator: bool
    ) -> dict[int, list[Neighborhood]]:
        """Return each relay level's neighborhood of each node that has `shard`."""
        groups = self._groups[shard, is_accumulator]
        if groups not in self._neighborhoods:
            nodes = sorted(set().union(*groups))
            self._neighborhoods[groups] = _build_neighborhoods(nodes, self._levels)
        return self._neighborhoods[groups]


def _build_neighborhoods(nodes: list[int], levels: list[Domains]) -> dict[int, list[Neighborhood]]:
    """Return each node's neighborhood at each of `levels`.

    A leader's children are its children at the level below, and the other subdomains' leaders.
    """
    neighborhoods: dict[int, list[Neighborhood]] = {node: [] for node in nodes}
    for level, domains in enumerate(levels):
        members_by_domain = defaultdict(list)
        for node in nodes:
            members_by_domain[domains[node]].append(node)
        for members in members_by_domain.values():
            subdomain_count = len({levels[level - 1][m] for m in members} if level else members)
            for node in members:
                lower_count = neighborhoods[node][-1].child_count if level else 0
                child_count = lower_count + subdomain_count - 1
                neighborhoods[node].append(Neighborhood(domains, members, child_count))
    return neighborhoods


def _find_hop(neighborhoods: list[Neighborhood], chunk: int, owner: int, node: int) -> Hop:
    target = owner
    for domains, members, child_count in reversed(neighborhoods):
        if domains[node] != domains[target]:
            if (leader := members[chunk % len(members)]) == node:
                return Hop(target, child_count)
            target = leader
    return Hop(target)
