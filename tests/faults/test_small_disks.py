"""Recovery on disks that are little larger than the plan's peak."""

import functools
import shutil

import pytest

from soapstone.models.build import build_graph
from soapstone.spec.job import Checkpoint, Resources
from tests.support import commands
from tests.support.faults import checker, disks
from tests.support.faults.cluster import Cluster
from tests.support.faults.patches import limit_disks
from tests.support.faults.scenario import ENDLESS_STEP_COUNT, RECOVERY_LIMIT_SECONDS
from tests.support.jobs import build_tiny_job

OWNER_COUNT = 8
# Segment indexes are negligible, and no chunk exceeds a quarter of the spare space of a node.
CONFIG = {"hidden_size": 96, "intermediate_size": 96, "num_hidden_layers": 16}

wait_until = functools.partial(commands.wait_until, timeout_seconds=RECOVERY_LIMIT_SECONDS)


# The plans' peaks are 48 and 60 bytes for each owned parameter.
@pytest.mark.parametrize(("snapshot_interval", "bytes_per_parameter"), [(1, 59), (4, 72)])
def test_copies_leave_space_for_the_next_step(
    launcher, tmp_path, snapshot_interval, bytes_per_parameter
):
    job = build_tiny_job(
        tmp_path,
        config=CONFIG,
        last_step=ENDLESS_STEP_COUNT,
        checkpoint=Checkpoint(snapshot_every=snapshot_interval),
        resources=Resources(min_nodes=OWNER_COUNT),
    )
    disk_bytes = bytes_per_parameter * build_graph(job).parameter_count // OWNER_COUNT
    mutations = (functools.partial(limit_disks, disk_bytes),)
    with Cluster(launcher, tmp_path / "cluster", OWNER_COUNT, mutations=mutations) as cluster:
        job_id = cluster.client.submit_job(job, strategy="fsdp")
        lost = cluster.nodes[1]
        get_status = functools.partial(cluster.client.get_status, job_id)
        wait_until(lambda: get_status().step > snapshot_interval)
        lost.kill()
        shutil.rmtree(lost.directory)
        paused = wait_until(lambda: (status := get_status()).state == "paused" and status)
        wait_until(lambda: disks.has_two_copies(cluster.nodes, job_id, paused.latest))
        lost.start()
        status = wait_until(lambda: (status := get_status()).step > paused.step + 2 and status)
        logs = "".join(member.log_path.read_text() for member in cluster.members)
    assert "No space" not in logs
    assert status.latest.digest == checker.Reference(job).get_steps(status.step)[status.step].digest
