"""Selects the free nodes that are worth a running job's restart. See journal/adoption.md."""

from collections.abc import Collection
from math import inf

from soapstone.spec.cluster import Cluster

# Withdrawals within this time have one cause, such as a rack's power supply.
SIMULTANEOUS_SECONDS = 1.0


class GrowthSelector:
    """Estimates how long each offered node will stay, from how often offers have been withdrawn.

    A fault withdraws a node too.
    """

    def __init__(self) -> None:
        self._cluster: Cluster | None = None
        self._offered_at: dict[str, float] = {}
        self._withdrawn_at = -inf
        self._withdrawal_interval_seconds = inf

    def record_offer(self, cluster: Cluster, now: float) -> None:
        """Record that the queue offers `cluster` at `now`."""
        if cluster is self._cluster:
            return
        self._cluster = cluster
        previous = self._offered_at
        self._offered_at = {node.name: previous.get(node.name, now) for node in cluster.nodes}
        is_separate = now - self._withdrawn_at > SIMULTANEOUS_SECONDS
        if is_separate and previous.keys() - self._offered_at.keys():
            self._withdrawal_interval_seconds = now - self._withdrawn_at
            self._withdrawn_at = now

    def select_nodes(
        self, planned: Collection[str], cost_node_seconds: float, now: float
    ) -> Cluster:
        """Return the offered nodes that are `planned`, and the most others that repay the cost.

        A node is expected to stay for as long as it has been offered, or for the last interval
        between two withdrawals if that is longer.
        """
        assert self._cluster is not None
        calm_seconds = max(self._withdrawal_interval_seconds, now - self._withdrawn_at)
        free = [name for name in self._offered_at if name not in planned]
        free.sort(key=self._offered_at.__getitem__)
        deferred = set()
        while free and (
            len(free) * max(calm_seconds, now - self._offered_at[free[-1]]) < cost_node_seconds
        ):
            deferred.add(free.pop())
        if not deferred:
            return self._cluster
        return self._cluster.select_nodes(
            [n for n in self._cluster.nodes if n.name not in deferred]
        )
