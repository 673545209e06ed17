"""A follower names a finished job's missing backups once its pending backup has checked them."""

from unittest.mock import Mock

import pytest

from soapstone.outputs.follow import JobFollower
from soapstone.spec.job import Checkpoint
from tests.support.simulation.actions import wait_until_finished
from tests.support.simulation.jobs import start_job, update_checkpoint
from tests.support.simulation.world import World


@pytest.mark.parametrize("is_deleted", [False, True])
def test_existing_backups_are_not_named_as_missing(is_deleted, monkeypatch):
    world = World(seed=1, node_count=3)
    job_id = start_job(world, checkpoint=Checkpoint(backup_url="/backups", backup_every=5))
    wait_until_finished(world, job_id)
    if is_deleted:
        del world.backups[f"/backups/{job_id}/step-5"]
    update_checkpoint(world, job_id, backup_url=None, backup_every=None)
    update_checkpoint(world, job_id, backup_url="/backups", backup_every=5)
    world.run_until(lambda: world.get_status(job_id).missing_backup_count > 1)
    monkeypatch.setattr(JobFollower, "_record_plan", Mock())
    client = Mock(get_status=world.get_status, get_history=lambda *_: [])
    display = Mock()
    follower = JobFollower(client, job_id, world.coordinator.jobs[job_id].job, None, display)
    for _ in range(3):
        follower.poll()
        world.queue.run_for(10)
    messages = [call.args[0] for call in display.show_message.call_args_list]
    assert messages == (["backups are missing for step 5"] if is_deleted else [])
