"""Refuses a job that can never run on a cluster, before any state is created for it."""

from pathlib import Path

from soapstone.planner.memory.fit import select_allowed_nodes
from soapstone.planner.planning import assemble_plan, check_fit
from soapstone.protocol.api import Planning
from soapstone.spec.cluster import Cluster
from soapstone.spec.errors import prefix_errors
from soapstone.spec.job import Job


def check_admission(job_path: Path, job: Job, cluster: Cluster, planning: Planning) -> None:
    """Raise InputError unless some plan that `planning` allows fits on `cluster`."""
    with prefix_errors(job_path):
        cluster = select_allowed_nodes(job, cluster)
        if planning.plan is None:
            check_fit(job, cluster, planning.strategy)
        else:
            assemble_plan(job, cluster, planning.plan)
