"""Refuses a job that can never run on a cluster, before any state is created for it."""

from pathlib import Path

from msgspec.structs import replace

from soapstone.planner.planning import adapt_plan, check_fit
from soapstone.protocol.api import Planning
from soapstone.spec.cluster import Cluster
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job


def select_allowed_nodes(job_path: Path, job: Job, cluster: Cluster) -> Cluster:
    """Return `cluster` with its largest `resources.max_nodes` nodes, in their original order."""
    min_nodes, max_nodes = job.resources.min_nodes, job.resources.max_nodes
    if min_nodes is not None and min_nodes > len(cluster.nodes):
        raise InputError(
            f"{job_path}: resources.min_nodes = {min_nodes}: the cluster has "
            f"{len(cluster.nodes)} nodes"
        )
    largest = set(sorted(cluster.nodes, key=lambda node: -node.memory_bytes)[:max_nodes])
    return replace(cluster, nodes=tuple(node for node in cluster.nodes if node in largest))


def check_admission(job_path: Path, job: Job, cluster: Cluster, planning: Planning) -> None:
    """Raise InputError unless some plan that `planning` allows fits on `cluster`."""
    cluster = select_allowed_nodes(job_path, job, cluster)
    try:
        if planning.plan is None:
            check_fit(job, cluster, planning.strategy)
        else:
            adapt_plan(job, cluster, planning.plan)
    except InputError as error:
        raise InputError(f"{job_path}: {error}") from None
