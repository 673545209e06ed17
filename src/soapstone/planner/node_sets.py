"""Chooses a job's nodes. Each runs a worker, so a weak one can slow a plan or prevent it."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from itertools import compress
from typing import TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from soapstone.planner.memory.fit import select_allowed_nodes
from soapstone.spec.cluster import Cluster, Node
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.node_orders import list_class_boundaries, list_node_orders

Result = TypeVar("Result")

_WEAK_RATIOS = (0.7, 0.35)
_NEGLIGIBLE_GAIN = 1.01


def list_worker_sets(job: Job, cluster: Cluster) -> list[Cluster]:
    """Return the sets of nodes within the job's resources that can be fastest, strongest first.

    They are the largest nodes, the fastest, and the fastest without the weak or very weak ones.
    Those have a resource far below that of the node that divides the cluster's speed in halves.
    """

    def get_speed(node: Node) -> float:
        return node.cores * node.gflops_per_core * node.get_product_speedup(job.precision)

    def list_resources(node: Node) -> tuple[float, ...]:
        # Disks and links get a wider margin, because their measurements are noisier.
        rates = (node.network_gbit_s, node.disk_write_mb_s, node.disk_bytes)
        return get_speed(node), node.memory_bytes, *(rate**0.25 for rate in rates)

    largest = select_allowed_nodes(job, cluster).nodes
    if not largest:
        return []
    fastest = sorted(cluster.nodes, key=lambda node: (-get_speed(node), -node.memory_bytes))
    resources = np.array(list(map(list_resources, fastest)))
    typical = np.quantile(resources, 0.5, axis=0, weights=resources[:, 0], method="inverted_cdf")
    strong = [list(compress(fastest, (resources >= r * typical).all(axis=1))) for r in _WEAK_RATIOS]
    totals: dict[frozenset[Node], NDArray[np.float64]] = {}
    for nodes in (order[: len(largest)] for order in (*strong, fastest, largest)):
        total = np.sum([list_resources(node)[:2] for node in nodes], axis=0)
        is_new = not any((total < _NEGLIGIBLE_GAIN * other).all() for other in totals.values())
        if is_new and len(nodes) >= (job.resources.min_nodes or 1):
            totals[frozenset(nodes)] = total
    ranked = sorted(totals, key=lambda nodes: -totals[nodes][0])
    return [
        replace(cluster, nodes=tuple(n for n in cluster.nodes if n in nodes)) for nodes in ranked
    ]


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
    min_count = job.resources.min_nodes or 1
    max_count = len(allowed.nodes)
    orders = list_node_orders(cluster.nodes)
    prefixes = [orders[0][:count] for count in node_counts]
    for order in orders if cluster.nodes else ():
        prefixes += [order[:count] for count in (max_count, *list_class_boundaries(order))]
    tried = {frozenset(allowed.nodes)}
    for nodes in map(frozenset, sorted(prefixes, key=len, reverse=True)):
        if min_count <= len(nodes) <= max_count and nodes not in tried:
            tried.add(nodes)
            yield replace(cluster, nodes=tuple(node for node in cluster.nodes if node in nodes))
