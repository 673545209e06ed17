"""A job trains on from the backup of its committed step, which no node stores any more."""

import shutil

import pytest

from soapstone.spec.job import Checkpoint
from tests.support.faults.scenario import ENDLESS_STEP_COUNT
from tests.support.jobs import build_tiny_job

FAULTS = [("agent", "before_fsync"), ("controller", "before_commit")]


def lose_committed_step(scenario):
    """Back up the committed step, erase the holders of its first chunk, and return its status."""
    status = scenario.pause_job()
    scenario.client.back_up_step(status.job_id)
    scenario.wait_until(
        lambda: not any(item.pins for item in scenario.client.list_checkpoints(status.job_id))
    )
    holders = [scenario.cluster.get_member(c.node_name) for c in scenario.find_copies(status)]
    with scenario.kill_members("empty disks", holders):
        for node in holders:
            shutil.rmtree(node.directory)
    scenario.wait_for_nodes()
    scenario.wait_for_status(lambda status: status.copy_count == 0)
    return status


@pytest.mark.parametrize(("role", "phase"), FAULTS)
def test_a_kill_before_the_first_commit_loses_no_step(create_scenario, tmp_path, role, phase):
    checkpoint = Checkpoint(keep_latest=0, backup_url=str(tmp_path / "backups"))
    job = build_tiny_job(tmp_path, last_step=ENDLESS_STEP_COUNT, checkpoint=checkpoint)
    scenario = create_scenario(job=job)
    with scenario.record_fault("lost step", "job"):
        status = lose_committed_step(scenario)
        with scenario.cluster.set_breakpoint(phase) as wait_for_member:
            rebuilding = scenario.client.rebuild_job(status.job_id)
            assert rebuilding.recomputation.first_step == status.step + 1
            with scenario.inject_fault("kill", role, wait_for_member()):
                pass
        scenario.wait_for_progress()
    scenario.wait_for_nodes()
    scenario.check_promises()
