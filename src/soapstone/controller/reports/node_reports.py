"""What the API reports about the nodes."""

from statistics import median

from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.protocol import api
from soapstone.protocol.registry import Registry


def list_nodes(coordinator: Coordinator, registry: Registry | None = None) -> list[api.NodeStatus]:
    """Describe every node that has ever joined, by name. `registry` defaults to the latest one."""
    registry = registry or coordinator.queue.registry
    membership = coordinator.membership
    job_ids = {
        name: job_id
        for job_id, job in coordinator.jobs.items()
        if job.run is not None
        for name in job.run.outline.nodes
    }
    compute_times = _compare_compute_times(coordinator)
    speeds = membership.speeds.get_recent(membership.members)
    drained = set(registry.drained_nodes)
    link_problem = membership.describe_failed_links()
    statuses = []
    for name, node in sorted(membership.known.items()):
        member = membership.members.get(name)
        quarantine = registry.quarantines.get(name)
        problem = quarantine.describe() if quarantine else None
        if member is None:
            statuses.append(
                api.NodeStatus(
                    node=node,
                    is_connected=False,
                    is_draining=name in drained,
                    problem=problem,
                    quarantine=quarantine,
                )
            )
            continue
        status = api.NodeStatus(
            node=node,
            is_connected=True,
            is_draining=member.join.draining or member.is_leaving or name in drained,
            problem=problem or membership.get_problem(name),
            quarantine=quarantine,
            job_id=job_ids.get(name),
            memory_bytes=member.heartbeat.memory_bytes,
            free_disk_bytes=member.heartbeat.free_disk_bytes,
            total_disk_bytes=member.heartbeat.total_disk_bytes,
            set_aside_paths=member.heartbeat.set_aside_paths,
            store_address=member.join.store_address,
            relative_compute_time=compute_times.get(name),
            speed=speeds.get(name),
            link_problem=link_problem if membership.failed_links.get_unlinked(name) else None,
        )
        statuses.append(status)
    return statuses


def _compare_compute_times(coordinator: Coordinator) -> dict[str, float]:
    """Return each computing node's time in a step, relative to the median of its job."""
    ratios: dict[str, float] = {}
    for run in filter(None, (job.run for job in coordinator.jobs.values())):
        if times := {name: seconds for name, seconds in run.busy_seconds.items() if seconds > 0}:
            median_seconds = median(times.values())
            ratios |= {name: seconds / median_seconds for name, seconds in times.items()}
    return ratios
