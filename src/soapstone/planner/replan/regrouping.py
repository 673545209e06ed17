"""New replicas for the groups of a strategy that has lost or gained nodes."""

from collections.abc import Iterator, Mapping
from itertools import islice
from math import ceil, inf

from msgspec.structs import replace

from soapstone.planner.cost.node_groups import Replicas
from soapstone.planner.search.enumeration import Candidate, Enumerator
from soapstone.spec.plan import Strategy

Groups = dict[Replicas, Replicas]
"""The new replicas for each group of the previous strategy."""

_Sizes = dict[Replicas, int]

_MAX_RECIPIENT_COUNT, _MAX_DONOR_COUNT = 4, 12
"""Bounds on the groups that are tried, because each pair costs an estimate."""


class Regrouper:
    """Regroups the previous `strategy`. `indices` has the new index of each node that remains.

    A node that was in several groups, which the estimator does not model, stays in the first.
    """

    def __init__(
        self, enumerator: Enumerator, strategy: Strategy, indices: Mapping[int, int]
    ) -> None:
        self.strategy, self._enumerator, self._indices = strategy, enumerator, indices
        self._nodes = enumerator.builder.node_order
        self._survivors: Groups = {}
        used: set[int] = set()
        for old in dict.fromkeys(stage.replicas for stage in strategy.stages):
            whole = (tuple(map(indices.__getitem__, r)) for r in old if indices.keys() >= set(r))
            self._survivors[old] = tuple(nodes for nodes in whole if used.isdisjoint(nodes))
            used.update(node for nodes in self._survivors[old] for node in nodes)

    def evaluate_intact(self) -> Candidate:
        """Return the previous strategy, with the speed of another node for each lost one."""
        substitute = self._nodes[len(self._nodes) // 2]
        groups: Groups = {
            old: tuple(tuple(self._indices.get(node, substitute) for node in r) for r in old)
            for old in self._survivors
        }
        return self._evaluate_groups(groups)

    def list_groupings(self) -> list[Groups]:
        """Return groups that keep all surviving replicas, and groups in which some have moved."""
        sizes = {old: len(replicas) for old, replicas in self._survivors.items()}
        restored = self._add_free_nodes(sizes, may_grow=False)
        balanced = restored
        reduced = sorted(
            (old for old in sizes if restored[old] < len(old)), key=restored.__getitem__
        )
        for recipient in reduced[:_MAX_RECIPIENT_COUNT]:
            balanced = min(
                [balanced, *self._list_donations(balanced, recipient)], key=self._get_cost
            )
        return [
            self._build_groups(self._add_free_nodes(option, may_grow=True))
            for option in ([restored] if balanced is restored else [restored, balanced])
        ]

    def _add_free_nodes(self, sizes: _Sizes, may_grow: bool) -> _Sizes:
        """Give each new replica to the group that has lost the largest part of its own."""
        sizes, free_count = dict(sizes), self._count_free_nodes(sizes)
        while fitting := [
            old
            for old in sizes
            if len(old[0]) <= free_count and (may_grow or sizes[old] < len(old))
        ]:
            old = min(fitting, key=lambda old: (sizes[old] / len(old), -len(old)))
            sizes[old] += 1
            free_count -= len(old[0])
        return sizes

    def _list_donations(self, sizes: _Sizes, recipient: Replicas) -> Iterator[_Sizes]:
        """Yield sizes with one more replica in `recipient`, from free nodes and one other group."""
        missing_count = max(0, len(recipient[0]) - self._count_free_nodes(sizes))
        donors = sorted((old for old in sizes if old != recipient), key=lambda old: -sizes[old])
        for donor in donors[:_MAX_DONOR_COUNT]:
            if (size := sizes[donor] - ceil(missing_count / len(donor[0]))) > 0:
                yield sizes | {donor: size, recipient: sizes[recipient] + 1}

    def _count_free_nodes(self, sizes: _Sizes) -> int:
        return len(self._nodes) - sum(size * len(old[0]) for old, size in sizes.items())

    def _build_groups(self, sizes: _Sizes) -> Groups:
        groups = {old: self._survivors[old][:size] for old, size in sizes.items()}
        used = {node for replicas in groups.values() for nodes in replicas for node in nodes}
        free = (node for node in self._nodes if node not in used)
        for old, size in sizes.items():
            added_count = size - len(groups[old])
            groups[old] += tuple(tuple(islice(free, len(old[0]))) for _ in range(added_count))
        return groups

    def _get_cost(self, sizes: _Sizes) -> float:
        return self._evaluate_groups(self._build_groups(sizes)).cost if all(sizes.values()) else inf

    def _evaluate_groups(self, groups: Groups) -> Candidate:
        stages = tuple(replace(s, replicas=groups[s.replicas]) for s in self.strategy.stages)
        return self._enumerator.evaluate_strategy(replace(self.strategy, stages=stages))
