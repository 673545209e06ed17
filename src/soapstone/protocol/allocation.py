"""Divides the nodes among the jobs, first come, first served."""

from collections.abc import Sequence

import msgspec

from soapstone.spec.cluster import Node
from soapstone.spec.job import Resources


class Demand(msgspec.Struct, frozen=True):
    """A job that needs nodes. `plan_nodes` are those of its last plan."""

    job_id: str
    resources: Resources
    plan_nodes: frozenset[str] = frozenset()
    is_running: bool = False


def allocate_nodes(demands: Sequence[Demand], nodes: Sequence[Node]) -> dict[str, list[Node]]:
    """Return disjoint sets of `nodes` for `demands`, which are in order of submission.

    A job gets up to `max_nodes`, and none if fewer than `min_nodes` are left. It takes the nodes
    of its own plan first and those of other plans last. A running job leaves the nodes that its
    plan does not use to the later jobs.
    """
    planned = frozenset().union(*(demand.plan_nodes for demand in demands))
    free = list(nodes)
    allocation = {}
    for demand in demands:
        own = [node for node in free if node.name in demand.plan_nodes]
        others = [node for node in free if node.name not in demand.plan_nodes]
        others.sort(key=lambda node: node.name in planned)
        limit = demand.resources.max_nodes or len(free)
        min_nodes = demand.resources.min_nodes or 1
        if demand.is_running and demand is not demands[-1] and len(own) == len(demand.plan_nodes):
            limit = min(limit, max(len(own), min_nodes))
        selected = (own + others)[:limit]
        names = {node.name for node in selected} if len(selected) >= min_nodes else set()
        allocation[demand.job_id] = [node for node in free if node.name in names]
        free = [node for node in free if node.name not in names]
    return allocation
