"""Plans with twins, which the planner never chooses for nodes on loopback."""

from msgspec.structs import replace

from soapstone.planner.planning import build_plan, plan_job
from tests.support.engines import build_cluster

TWIN_STRATEGIES = ("data", "pipeline", "tensor")
MIN_TWIN_NODE_COUNT = 4


def build_twin_plan(job, max_node_count, strategy_name="data"):
    """Return replicas of one of `TWIN_STRATEGIES`, which may all mirror each other's chunks."""
    replica_node_count = 1 if strategy_name == "data" else 2
    replica_count = max_node_count // replica_node_count
    strategy = plan_job(job, build_cluster(replica_node_count), strategy_name).strategy
    offsets = range(0, replica_count * replica_node_count, replica_node_count)
    stages = tuple(
        replace(
            stage,
            replicas=tuple(tuple(n + offset for n in stage.replicas[0]) for offset in offsets),
        )
        for stage in strategy.stages
    )
    node_count = replica_count * replica_node_count
    plan = build_plan(job, build_cluster(node_count), replace(strategy, stages=stages))
    return replace(plan, twin_groups=(tuple(range(node_count)),))


def has_twins(scenario):
    """Return whether a traced step of the running job sent mean gradients."""
    status = scenario.get_status()
    traced = scenario.client.get_timeline(status.job_id) if status.state == "running" else None
    return bool(traced) and any(count.get("mean_gradients") for count in traced.sent_bytes)
