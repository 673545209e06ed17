"""Answers a `PlanRequest`. This runs in the planner's process."""

from collections import defaultdict
from contextlib import suppress
from math import inf

from msgspec.structs import replace

from soapstone.controller.environment import PlanRequest
from soapstone.controller.planning.node_choice import list_clusters, may_avoid_nodes
from soapstone.controller.stragglers.speeds import scale_cluster
from soapstone.models.build import build_graph
from soapstone.planner.cost.durability import get_written_bytes_per_element
from soapstone.planner.planning import adapt_plan, plan_job
from soapstone.protocol.api import Specification
from soapstone.protocol.encoding import decompress_broadcast
from soapstone.spec.cluster import Cluster
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.plan import Plan

SLOW_NODE_PENALTY = 1.1
"""The rate of a slow resource is unsteady, so a plan that uses one must win by this factor."""


def choose_plan(specification: Specification, request: PlanRequest) -> Plan:
    """Return a plan that avoids slow resources if one fits. Raise InputError if nothing fits."""
    previous = decompress_broadcast(request.previous, Plan) if request.previous else None
    clusters = list_clusters(request.cluster, request.speeds, previous.nodes if previous else ())
    whole = scale_cluster(request.cluster, request.speeds)
    plans: list[Plan] = []
    if clusters != [whole] and may_avoid_nodes(specification.planning, whole):
        for cluster in clusters:
            is_allowed = len(cluster.nodes) >= (specification.job.resources.min_nodes or 1)
            if is_allowed and not (plans and previous):
                with suppress(InputError):
                    plans.append(_plan_cluster(specification, request, cluster, previous))
    if not plans:
        return _plan_cluster(specification, request, whole, previous)
    plans = [_charge_congested_commit(specification.job, whole, plan) for plan in plans]
    seconds = [plan.predicted.step_seconds for plan in plans]
    return plans[-1] if SLOW_NODE_PENALTY * seconds[-1] < seconds[0] else plans[0]


def _charge_congested_commit(job: Job, cluster: Cluster, plan: Plan) -> Plan:
    """Bound the step of a `plan` within one rack by the time of its second copies to another.

    The planner sees only the plan's nodes, so it assumes that those copies stay in the rack.
    """
    racks = {node.rack for node in cluster.nodes if node.name in plan.nodes}
    other_racks = {node.rack for node in cluster.nodes} - racks
    if len(racks) > 1 or not other_racks:
        return plan
    uplinks: dict[str | None, float] = defaultdict(lambda: inf, cluster.slow_uplinks)
    gbit_s = min(uplinks[racks.pop()], max(uplinks[rack] for rack in other_racks))
    element_bytes = get_written_bytes_per_element(job, plan.snapshot_interval)
    commit_seconds = 8e-9 * build_graph(job).parameter_count * element_bytes / gbit_s
    predicted = plan.predicted
    ratio = max(1.0, commit_seconds / predicted.step_seconds)
    predicted = replace(
        predicted,
        step_seconds=ratio * predicted.step_seconds,
        job_seconds=ratio * predicted.job_seconds,
    )
    return replace(plan, predicted=predicted)


def _plan_cluster(
    specification: Specification, request: PlanRequest, cluster: Cluster, previous: Plan | None
) -> Plan:
    """Plan as the user asked. A given plan that has lost nodes is repaired like any other."""
    job = specification.job
    planning = specification.planning
    if planning.plan is not None:
        try:
            return adapt_plan(job, cluster, planning.plan)
        except InputError:
            if previous is None and not request.has_started:
                raise
        previous = previous or _rename_nodes(planning.plan, cluster)
    if previous is not None and {node.name for node in cluster.nodes}.issuperset(previous.nodes):
        with suppress(InputError):  # Only profiles have changed, so no state needs to move.
            return adapt_plan(job, cluster, previous)
    seconds = planning.search_seconds if request.search_seconds is None else request.search_seconds
    return plan_job(job, cluster, planning.strategy, planning.search_seed, previous, seconds)


def _rename_nodes(plan: Plan, cluster: Cluster) -> Plan:
    """Give the roles of the nodes that `cluster` lacks to its other nodes, while there are any."""
    names = dict.fromkeys(node.name for node in cluster.nodes)
    others = iter([name for name in names if name not in plan.nodes])
    return replace(plan, nodes=tuple(n if n in names else next(others, n) for n in plan.nodes))
