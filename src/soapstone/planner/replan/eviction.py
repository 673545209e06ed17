"""A plan without stragglers, for when routing around them is not enough."""

from contextlib import suppress
from statistics import median_high

from soapstone.planner.planning import plan_job
from soapstone.spec.cluster import Cluster, Node
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.plan import Plan

_STRAGGLER_RATIO = 0.7
"""A node with a CPU, link or disk below this part of the median node's is tried for eviction."""


def search_with_eviction(job: Job, cluster: Cluster, search_seed: int) -> Plan:
    """Search on all nodes, and again without the stragglers. Return the faster plan."""
    plans, nodes = [plan_job(job, cluster, "search", search_seed)], _list_fast_nodes(cluster)
    if (job.resources.min_nodes or 1) <= len(nodes) < len(cluster.nodes):
        with suppress(InputError):
            plans.append(plan_job(job, cluster.select_nodes(nodes), "search", search_seed))
    return min(plans, key=lambda plan: plan.predicted.step_seconds)


def _list_fast_nodes(cluster: Cluster) -> list[Node]:
    """Disks and links get a wider margin, because their measurements are noisier."""
    rates = [
        (node.gflops_per_core, node.network_gbit_s**0.25, node.disk_write_mb_s**0.25)
        for node in cluster.nodes
    ]
    limits = [_STRAGGLER_RATIO * median_high(column) for column in zip(*rates, strict=True)]
    return [
        node
        for node, node_rates in zip(cluster.nodes, rates, strict=True)
        if all(rate >= limit for rate, limit in zip(node_rates, limits, strict=True))
    ]
