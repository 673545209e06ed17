"""Finds nodes on which a job fits. A plan uses all its nodes, so a small one can prevent it."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from typing import TypeVar

from msgspec.structs import replace

from soapstone.planner.memory.fit import select_allowed_nodes
from soapstone.spec.cluster import Cluster
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.node_orders import list_class_boundaries, list_node_orders

Result = TypeVar("Result")


def try_node_sets(
    job: Job,
    cluster: Cluster,
    evaluate: Callable[[Cluster], Result],
    node_counts: Iterable[int] = (),
) -> Result:
    """Return `evaluate` of the largest set of nodes for which it raises no InputError.

    The sets are within the job's resources. They omit the smaller size classes, or are the largest
    `node_counts` nodes. If all fail, raise the error of the first.
    """
    allowed = select_allowed_nodes(job, cluster)
    try:
        return evaluate(allowed)
    except InputError:
        for subset in _iterate_subsets(job, cluster, allowed, node_counts):
            with suppress(InputError):
                return evaluate(subset)
        raise


def _iterate_subsets(
    job: Job, cluster: Cluster, allowed: Cluster, node_counts: Iterable[int]
) -> Iterator[Cluster]:
    min_count, max_count = job.resources.min_nodes or 1, len(allowed.nodes)
    orders = list_node_orders(cluster.nodes)
    prefixes = [orders[0][:count] for count in node_counts]
    for order in orders if cluster.nodes else ():
        prefixes += [order[:count] for count in (max_count, *list_class_boundaries(order))]
    tried = {frozenset(allowed.nodes)}
    for nodes in map(frozenset, sorted(prefixes, key=len, reverse=True)):
        if min_count <= len(nodes) <= max_count and nodes not in tried:
            tried.add(nodes)
            yield replace(cluster, nodes=tuple(node for node in cluster.nodes if node in nodes))
