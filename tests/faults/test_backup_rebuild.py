"""A job trains on from the backup of its committed step, which no node stores any more."""

import shutil

import pytest
from msgspec.structs import replace

from soapstone.spec.job import Checkpoint
from tests.support.faults.scenario import ENDLESS_STEP_COUNT
from tests.support.jobs import build_tiny_job

FAULTS = [("agent", "before_fsync"), ("controller", "before_commit")]


def back_up_committed_step(scenario):
    status = scenario.pause_job()
    scenario.client.back_up_step(status.job_id)
    scenario.wait_until(
        lambda: not any(item.pins for item in scenario.client.list_checkpoints(status.job_id))
    )
    return status


def lose_committed_step(scenario):
    """Back up the committed step, erase the holders of its first chunk, and return its status."""
    status = back_up_committed_step(scenario)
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


def test_rebuild_and_verify_start_from_an_older_backup_at_an_earlier_url(create_scenario, tmp_path):
    checkpoint = Checkpoint(keep_latest=0, backup_url=str(tmp_path / "old"))
    job = build_tiny_job(tmp_path, last_step=ENDLESS_STEP_COUNT, checkpoint=checkpoint)
    scenario = create_scenario(job=job)
    client = scenario.client
    with scenario.record_fault("lost step", "job"):
        older = back_up_committed_step(scenario)
        client.resume_job(older.job_id)
        scenario.wait_for_progress()
        status = lose_committed_step(scenario)
        (path,) = tmp_path.glob(f"old/*/step-{status.step}/optimizer/second_moment/*.safetensors")
        content = bytearray(path.read_bytes())
        content[-100] ^= 1
        path.write_bytes(content)
        specification = client.get_specification(status.job_id)
        job = replace(specification.job, checkpoint=replace(checkpoint, backup_url=None))
        client.update_job(status.job_id, replace(specification, job=job))
        client.rebuild_job(status.job_id)
        scenario.wait_for_progress()
        assert client.get_status(status.job_id).recomputation.first_step == older.step + 1
        verifying = client.verify_job(status.job_id, status.step, status.step)
        assert verifying.recomputation.first_step == older.step + 1
        scenario.wait_for_status(lambda status: not status.recomputation.is_active)
        assert client.get_status(status.job_id).recomputation.matched_step == status.step
    scenario.wait_for_nodes()
    scenario.check_promises()
