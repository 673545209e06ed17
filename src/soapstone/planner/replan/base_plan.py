"""The choice of the plan that a repair starts from, so that returning nodes get their old roles.

While a job has fewer nodes than it had, its `base` plan is the one from before the first loss.
"""

from soapstone.planner.replan.single_stage import has_costly_losses
from soapstone.spec.cluster import Cluster
from soapstone.spec.plan import Plan


def select_origin(previous: Plan, base: Plan, cluster: Cluster) -> Plan:
    """Return `base` if its node count is nearer to that of `cluster`, and else `previous`.

    A single stage does not return to a pipeline while losses are frequent.
    """
    node_count = len(cluster.nodes)
    is_nearer = len(base.nodes) - node_count < node_count - len(previous.nodes)
    is_adapted = len(previous.strategy.stages) == 1 and has_costly_losses(
        base, base.predicted.step_seconds, cluster.losses_per_second
    )
    return base if is_nearer and not is_adapted else previous
