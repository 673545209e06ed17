"""Estimates the node counts that a job can use. This runs in the planner's process."""

from bisect import bisect_left
from contextlib import suppress
from functools import cache, partial
from math import inf

from soapstone.models.build import build_graph
from soapstone.planner.cost.durability import (
    choose_snapshot_interval,
    get_log_bytes_per_element,
    measure_model_work,
)
from soapstone.planner.cost.hardware import Hardware
from soapstone.planner.cost.rates import STATE_BYTES_PER_ELEMENT
from soapstone.planner.fit_check import FitCheck
from soapstone.planner.memory.backups import estimate_writer_bytes
from soapstone.planner.node_sets import try_node_sets
from soapstone.planner.planning import assemble_plan, check_fit, pause_collector
from soapstone.planner.problem import Problem
from soapstone.protocol.api import Specification
from soapstone.protocol.record import Sizing
from soapstone.spec.cluster import Cluster
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.node_orders import list_node_counts, list_node_orders
from soapstone.spec.plan import StrategyName

# Scaling has flattened where twice the nodes are less than this many times as fast.
MIN_DOUBLING_SPEEDUP = 1.25
# Below this speedup, two jobs end sooner side by side than one after the other.
EFFICIENT_DOUBLING_SPEEDUP = 1.8
# A node count between two powers of two counts as too small if this search finds no layout.
MAX_BISECTION_STEP_SECONDS = 1.0
# A provisional sizing does not bisect below a larger node count than this (journal/first-start.md).
MAX_QUICK_BISECTION_NODE_COUNT = 8


@pause_collector()
def size_job(
    specification: Specification, cluster: Cluster, allows_provisional: bool = False
) -> Sizing:
    """Return the job's range of node counts, or raise InputError if it can never fit."""
    size_on_nodes = partial(_size_on_nodes, specification, allows_provisional)
    return try_node_sets(specification.job, cluster, size_on_nodes)


def _size_on_nodes(
    specification: Specification, allows_provisional: bool, cluster: Cluster
) -> Sizing:
    job = specification.job
    planning = specification.planning
    nodes = list_node_orders(cluster.nodes)[0]
    cluster = cluster.select_nodes(nodes)
    graph = build_graph(job)
    work = measure_model_work(job, graph)
    if planning.plan is None:
        min_nodes, efficient_nodes, max_nodes, node_seconds, is_provisional = _find_node_range(
            job, cluster, planning.strategy, allows_provisional
        )
        if (job.resources.min_nodes or 1) > min_nodes:
            _check_required_nodes(job, cluster, planning.strategy)
        counts = {max(min_nodes, count) for count in list_node_counts(len(nodes))}
        offers = (Hardware(cluster.select_nodes(nodes[:count])) for count in counts)
        interval = job.checkpoint.snapshot_every or max(
            choose_snapshot_interval(job, work, hardware) for hardware in offers
        )
    else:
        problem, assembly = assemble_plan(job, cluster, planning.plan)
        min_nodes = len(planning.plan.nodes)
        efficient_nodes = min_nodes
        max_nodes = min_nodes
        node_seconds = assembly.task_seconds * min_nodes  # A simulation can take half a minute.
        interval = problem.snapshot_interval
        is_provisional = False
    return Sizing(
        min_nodes,
        max_nodes,
        state_bytes=STATE_BYTES_PER_ELEMENT * work.parameter_count,
        step_node_seconds=node_seconds,
        log_bytes=get_log_bytes_per_element(interval) * work.parameter_count,
        efficient_nodes=efficient_nodes,
        writer_bytes=estimate_writer_bytes(job, graph),
        is_provisional=is_provisional,
    )


def _check_required_nodes(job: Job, cluster: Cluster, strategy: StrategyName) -> None:
    """Raise InputError unless the job fits on `resources.min_nodes` of the nodes, or on more."""
    nodes = cluster.nodes
    min_count = job.resources.min_nodes or 1
    for count in sorted({max(min_count, count) for count in list_node_counts(len(nodes))})[:-1]:
        with suppress(InputError):
            return check_fit(job, cluster.select_nodes(nodes[:count]), strategy)
    check_fit(job, cluster, strategy)


def _find_node_range(
    job: Job, cluster: Cluster, strategy: StrategyName, allows_provisional: bool
) -> tuple[int, int | None, int | None, float, bool]:
    """Return `min_nodes`, `efficient_nodes`, `max_nodes`, `step_node_seconds` and `is_provisional`.

    The largest nodes come first.
    """
    nodes = cluster.nodes
    whole = Problem(job, cluster)

    @cache
    def get_check(count: int) -> FitCheck:
        problem = Problem(job, cluster.select_nodes(nodes[:count]), similar=whole)
        is_bisecting = count not in list_node_counts(len(nodes))
        return FitCheck(problem, strategy, MAX_BISECTION_STEP_SECONDS if is_bisecting else inf)

    def estimate_seconds(count: int) -> float | None:
        """Return the step time on `count` nodes, or None if no regular plan fits."""
        candidates = get_check(count).candidates
        return candidates[0].estimate.step_seconds if candidates else None

    @cache
    def is_fitting(count: int) -> bool:
        """Return whether an assembled plan fits the first `count` nodes.

        An estimate can be far below the memory of the assembled plan, as for deep models.
        """
        if estimate_seconds(count) is None:
            return False
        try:
            get_check(count).confirm_fit(is_quick=count < len(nodes))
        except InputError:
            return False
        return True

    count = next(filter(is_fitting, list_node_counts(len(nodes))), None)
    if count is None:
        get_check(len(nodes)).confirm_fit()
        return len(nodes), None, None, 0.0, False
    is_provisional = allows_provisional and count > MAX_QUICK_BISECTION_NODE_COUNT
    smaller = range(count if is_provisional else count // 2 + 1, count)
    index = bisect_left(smaller, True, key=lambda count: estimate_seconds(count) is not None)
    if index < len(smaller) and not is_fitting(smaller[index]):
        index = bisect_left(smaller, True, lo=index + 1, key=is_fitting)
    min_nodes = smaller.start + index
    seconds = estimate_seconds(count) or 0.0
    efficient_nodes = None
    while 2 * count <= len(nodes):
        doubled_seconds = estimate_seconds(2 * count)
        if doubled_seconds is None or seconds < EFFICIENT_DOUBLING_SPEEDUP * doubled_seconds:
            efficient_nodes = efficient_nodes or count
        if doubled_seconds is None or seconds < MIN_DOUBLING_SPEEDUP * doubled_seconds:
            return min_nodes, efficient_nodes, count, seconds * count, is_provisional
        count = 2 * count
        seconds = doubled_seconds
    return min_nodes, efficient_nodes, None, seconds * count, is_provisional
