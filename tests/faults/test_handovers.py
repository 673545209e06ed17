"""Nodes that get SIGTERM together, and whose disks never return."""

import shutil
import signal

from soapstone.spec.job import Checkpoint, Resources
from tests.support.commands import wait_until
from tests.support.faults import checker
from tests.support.faults.cluster import Cluster, send_signal
from tests.support.faults.scenario import ENDLESS_STEP_COUNT
from tests.support.jobs import build_tiny_job


def test_a_job_continues_from_the_one_host_that_has_stayed(launcher, tmp_path):
    resources = Resources(min_nodes=2, max_nodes=2)
    job = build_tiny_job(
        tmp_path,
        last_step=ENDLESS_STEP_COUNT,
        checkpoint=Checkpoint(keep_latest=0),
        resources=resources,
    )
    with Cluster(launcher, tmp_path / "cluster", node_count=3) as cluster:
        client = cluster.client
        job_id = client.submit_job(job, strategy="fsdp")
        status = wait_until(lambda: (s := client.get_status(job_id)).step > 2 and s.nodes and s)
        leaving = [cluster.get_member(name) for name in status.nodes]
        cluster.wait_for_witnesses(cluster.nodes)
        send_signal([node.process for node in leaving], signal.SIGTERM)
        wait_until(lambda: not any(node.is_running for node in leaving))
        for node in leaving:
            assert "has handed over" in node.log_path.read_text()
            shutil.rmtree(node.directory)
        paused = client.get_status(job_id)
        assert paused.copy_count == 1
        client.set_draining(status.nodes, True)
        for node in leaving:
            node.start()
        client.set_draining(status.nodes, False)
        status = wait_until(lambda: (s := client.get_status(job_id)).step > paused.step + 2 and s)
    assert status.latest.digest == checker.Reference(job).get_steps(status.step)[status.step].digest
