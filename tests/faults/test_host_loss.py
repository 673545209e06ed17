"""Two hosts lose their disks at once, which exceeds the promise of two copies."""

import itertools
import random

import pytest

from soapstone.spec.job import Checkpoint
from tests.support.faults import disks
from tests.support.faults.host_loss import check_host_loss
from tests.support.jobs import build_tiny_job


@pytest.mark.parametrize("are_partners", [True, False], ids=["both-copies", "one-copy"])
def test_a_step_is_lost_only_with_both_copies(create_scenario, tmp_path, are_partners):
    job = build_tiny_job(tmp_path, last_step=12, checkpoint=Checkpoint(keep_every=4, keep_latest=1))
    scenario = create_scenario(job=job)
    job_id = scenario.recorder.status.job_id
    with scenario.inject_fault("kill", "controller", scenario.cluster.controllers[0]):
        pass
    scenario.wait_for_progress()
    scenario.wait_until(lambda: scenario.client.get_status(job_id).state == "finished")
    scenario.check_promises()
    nodes = scenario.cluster.nodes
    copies = disks.find_valid_copies(nodes, job_id, scenario.client.get_status(job_id).latest)
    groups = [{copy.node_name for copy in holders} for holders in copies.values()]
    pairs = ({first.name, second.name} for first, second in itertools.combinations(nodes, 2))
    names = next(pair for pair in pairs if (pair in groups) == are_partners)
    hosts = [node.host for node in nodes if node.name in names]
    lost_steps = check_host_loss(scenario, random.Random(0), hosts)
    assert ((job_id, job.last_step) in lost_steps) == are_partners
