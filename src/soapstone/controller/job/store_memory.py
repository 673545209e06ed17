"""The memory of stored steps and backups that is in neither a node's profile nor a plan."""

from msgspec.structs import replace

from soapstone.controller.job_context import JobContext
from soapstone.controller.replication.retention import KEPT_PREFIX, LISTED_PREFIX
from soapstone.spec.cluster import CATALOG_ENTRY_BYTES, Cluster


def estimate_unplanned_bytes(context: JobContext, name: str) -> int:
    """Return what node `name` holds for other jobs, and for the job's other pins.

    The writer of another job's pending backup counts too, if the node is to lead that.
    """
    if (member := context.membership.members.get(name)) is None:
        return 0
    record = context.writer.desired
    steps = {record.step, *(pin.stored.step for pin in record.pins)}
    planned_pins = (pin for pin in record.pins if pin.name.startswith((KEPT_PREFIX, LISTED_PREFIX)))
    planned_steps = {record.step, *(pin.stored.step for pin in planned_pins)}
    planned_count = member.entry_counts.get(context.job_id, 0) * len(planned_steps) // len(steps)
    count = sum(member.entry_counts.values()) - planned_count - member.heartbeat.initial_entry_count
    writer_bytes = sum(
        leader.memory_bytes
        for job_id, leader in context.membership.backup_leaders.items()
        if leader.name == name and job_id != context.job_id and leader.is_needed()
    )
    return max(0, count) * CATALOG_ENTRY_BYTES + writer_bytes


def add_store_memory(context: JobContext, cluster: Cluster) -> Cluster:
    """Return `cluster` with `estimate_unplanned_bytes` as part of each node's idle memory."""
    nodes = []
    for node in cluster.nodes:
        idle_bytes = node.idle_memory_bytes + estimate_unplanned_bytes(context, node.name)
        nodes.append(replace(node, idle_memory_bytes=idle_bytes))
    return replace(cluster, nodes=tuple(nodes))
