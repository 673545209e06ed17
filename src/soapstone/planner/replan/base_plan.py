"""The choice of the plan that a repair starts from, so that returning nodes get their old roles.

While a job has fewer nodes than it had, its `base` plan is the one from before the first loss.
"""

from soapstone.planner.replan.single_stage import has_costly_losses
from soapstone.spec.cluster import Cluster
from soapstone.spec.plan import Plan

_MIN_MID_STEP_GROWTH = 1.125
"""Nodes that return to their first stages drop their work, which fewer new nodes do not repay."""


def select_origin(previous: Plan, base: Plan, cluster: Cluster, has_kept_work: bool) -> Plan:
    """Return `base` if its node count is nearer to that of `cluster`, and else `previous`.

    A single stage does not return to a pipeline while losses are frequent.
    """
    node_count = len(cluster.nodes)
    if has_kept_work and node_count < _MIN_MID_STEP_GROWTH * len(previous.nodes):
        return previous
    is_nearer = len(base.nodes) - node_count < node_count - len(previous.nodes)
    is_adapted = len(previous.strategy.stages) == 1 and has_costly_losses(
        base, base.predicted.step_seconds, cluster.losses_per_second
    )
    return base if is_nearer and not is_adapted else previous
