"""Estimates the node counts that a job can use. This runs in the planner's process."""

from bisect import bisect_left
from functools import cache

from soapstone.planner.enumeration import Candidate, Enumerator
from soapstone.planner.fit import check_totals
from soapstone.planner.planning import adapt_plan, check_fit, pause_collector
from soapstone.planner.problem import Problem
from soapstone.planner.rates import STATE_BYTES_PER_ELEMENT
from soapstone.protocol.api import Specification
from soapstone.protocol.record import Sizing
from soapstone.spec.cluster import Cluster
from soapstone.spec.errors import InputError

# Scaling has flattened where twice the nodes are less than this many times as fast.
MIN_DOUBLING_SPEEDUP = 1.25


@pause_collector()
def size_job(specification: Specification, cluster: Cluster) -> Sizing:
    """Return the job's range of node counts, or raise InputError if it can never fit."""
    job, planning = specification.job, specification.planning
    if (job.resources.min_nodes or 1) > len(cluster.nodes):
        raise InputError(
            f"resources.min_nodes = {job.resources.min_nodes}: the cluster has "
            f"{len(cluster.nodes)} nodes"
        )
    nodes = sorted(cluster.nodes, key=lambda node: -node.memory_bytes)[: job.resources.max_nodes]
    whole = Problem(job, cluster.select_nodes(nodes))
    state_bytes = STATE_BYTES_PER_ELEMENT * whole.graph.parameter_count
    if planning.plan is not None:
        plan = adapt_plan(job, cluster.select_nodes(nodes), planning.plan)
        size = len(plan.nodes)
        return Sizing(size, size, state_bytes, plan.predicted.step_seconds * size)

    @cache
    def estimate_seconds(count: int) -> float | None:
        """Return the step time on `count` nodes, or None if no regular plan fits."""
        problem = Problem(job, cluster.select_nodes(nodes[:count]))
        try:
            check_totals(problem)
        except InputError:
            return None
        enumerator = Enumerator(problem)
        if planning.strategy != "search" and planning.strategy != "random":
            return _find_best_seconds(enumerator.list_baseline(planning.strategy))
        # Uniform plans are estimated four times as fast, and a user waits for this answer.
        uniform_seconds = _find_best_seconds(enumerator.list_baseline("3d"))
        return uniform_seconds or _find_best_seconds(enumerator.list_regular())

    counts = sorted({min(2**power, len(nodes)) for power in range(len(nodes).bit_length() + 1)})
    count = next((count for count in counts if estimate_seconds(count) is not None), None)
    if count is None:
        check_fit(job, cluster.select_nodes(nodes), planning.strategy)
        return Sizing(len(nodes), None, state_bytes, 0.0)
    smaller = range(count // 2 + 1, count)
    index = bisect_left(smaller, True, key=lambda count: estimate_seconds(count) is not None)
    min_nodes, seconds = smaller.start + index, estimate_seconds(count) or 0.0
    while 2 * count <= len(nodes):
        doubled_seconds = estimate_seconds(2 * count)
        if doubled_seconds is None or seconds < MIN_DOUBLING_SPEEDUP * doubled_seconds:
            return Sizing(min_nodes, count, state_bytes, seconds * count)
        count, seconds = 2 * count, doubled_seconds
    return Sizing(min_nodes, None, state_bytes, seconds * count)


def _find_best_seconds(candidates: list[Candidate]) -> float | None:
    estimates = (item.estimate for item in candidates if item.estimate.memory_ratio <= 1)
    return min((estimate.step_seconds for estimate in estimates), default=None)
