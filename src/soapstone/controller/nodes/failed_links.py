"""The links between nodes that probes have found to be down, and the nodes that avoid them.

`FailedLinks.list_exclusions` is the only source of the sets of nodes that a job may leave out.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

from soapstone.spec.cluster import Node

MAX_DESCRIBED_PAIRS = 4
MAX_SIDE_COUNT = 6

Link = tuple[str, str]
"""A connection from the first node to the store of the second."""


class FailedLinks:
    """Two nodes are unlinked if either cannot connect to the other.

    `links` outlive the sessions of their nodes, because a restart repairs no switch. `version`
    rises whenever they change.
    """

    def __init__(self) -> None:
        self.links: frozenset[Link] = frozenset()
        self.version = 0
        self._unlinked: dict[str, set[str]] = {}

    def set_links(self, links: Iterable[Link]) -> None:
        """Replace `links`."""
        if (links := frozenset(links)) == self.links:
            return
        unlinked = defaultdict(set)
        for source, target in links:
            unlinked[source].add(target)
            unlinked[target].add(source)
        self.links, self._unlinked = links, dict(unlinked)
        self.version += 1

    def get_unlinked(self, name: str) -> Collection[str]:
        """Return the nodes that node `name` has a failed link with."""
        return self._unlinked.get(name, ())

    def reaches_any(self, name: str, others: Iterable[str]) -> bool:
        """Return whether node `name` is one of `others`, or can connect to the store of one."""
        return any((name, other) not in self.links for other in others)

    def are_linked(self, names: Collection[str], others: Collection[str]) -> bool:
        """Return whether no link between one of `names` and one of `others` has failed."""
        unlinked = [self._unlinked[name] for name in names if name in self._unlinked]
        other_set = set(others) if unlinked else ()
        return all(item.isdisjoint(other_set) for item in unlinked)

    def list_exclusions(
        self,
        nodes: Sequence[Node],
        store_nodes: Sequence[Node],
        holder_groups: Collection[Collection[str]] = (),
        workers: Collection[str] = (),
    ) -> list[list[str]]:
        """Return alternative sets of `nodes` without which all others are linked and can run a job.

        To run it, a node must reach one holder of each of `holder_groups`, and one of `store_nodes`
        on another host. The first set spares `workers` if they are linked, and each further one
        a node that all earlier ones have. Nodes that are linked to all remaining ones come last.
        """
        weights = {node.name: node.memory_bytes for node in nodes if node.name in self._unlinked}

        def can_run(node: Node) -> bool:
            partners = (other.name for other in store_nodes if other.host != node.host)
            return all(self.reaches_any(node.name, group) for group in (partners, *holder_groups))

        unable = {node.name for node in nodes if node.name in weights and not can_run(node)}
        staying = set(workers) if self.are_linked(workers, workers) else set()
        exclusions = [self._select_cover(weights, unable, staying)]
        never_kept = set(exclusions[0]) - unable
        while never_kept and len(exclusions) < MAX_SIDE_COUNT:
            exclusions.append(self._select_cover(weights, unable, never_kept))
            never_kept.intersection_update(exclusions[-1])
        return exclusions

    def _select_cover(
        self, weights: Mapping[str, int], unable: set[str], preferred: set[str]
    ) -> list[str]:
        """Keep the node whose unlinked nodes weigh least, leave those out, and repeat."""
        costs = {name: sum(weights.get(n, 0) for n in self._unlinked[name]) for name in weights}
        excluded: list[str] = []
        while costs:
            kept = min(costs, key=lambda n: (n in unable, n not in preferred, costs[n], n))
            del costs[kept]
            for name in sorted(self._unlinked[kept] & costs.keys()):
                del costs[name]
                excluded.append(name)
                for other in self._unlinked[name] & costs.keys():
                    costs[other] -= weights[name]
        return excluded + sorted(unable.difference(excluded))

    def describe(self, nodes: Mapping[str, Node]) -> str | None:
        """Name the failed links among `nodes` by racks, hosts or nodes, or return None."""
        links = [(nodes[a], nodes[b]) for a, b in self.links if a in nodes and b in nodes]
        if not links:
            return None
        groups: dict[tuple[str, str], set[tuple[Node, Node]]] = defaultdict(set)
        for link in links:
            first, second = sorted(link, key=lambda node: (node.rack or "", node.host, node.name))
            groups[first.rack or "", second.rack or ""].add((first, second))
        sizes = Counter(name for node in nodes.values() for name in _list_labels(node))
        phrases = []
        for _, pairs in sorted(groups.items()):
            ends = (_describe_nodes({pair[index] for pair in pairs}, sizes) for index in (0, 1))
            phrases.append("between " + " and ".join(ends))
        surplus_count = len(phrases) - MAX_DESCRIBED_PAIRS
        suffix = f", and between {surplus_count} more pairs of racks" if surplus_count > 0 else ""
        return f"the network is down {', '.join(phrases[:MAX_DESCRIBED_PAIRS])}{suffix}"


def _list_labels(node: Node) -> list[str]:
    return [*([f"rack {node.rack}"] if node.rack else []), f"host {node.host}"]


def _describe_nodes(nodes: Collection[Node], sizes: Mapping[str, int]) -> str:
    """Return the rack or host that `nodes` fill, or else their count and the first of them."""
    first = min(nodes, key=lambda node: node.name)
    shared = [
        label for label in _list_labels(first) if all(label in _list_labels(n) for n in nodes)
    ]
    if label := next((label for label in shared if sizes[label] == len(nodes)), None):
        return label
    names = first.name if len(nodes) == 1 else f"{first.name} with {len(nodes) - 1} more nodes"
    return f"{names} in {shared[0]}" if shared else names
