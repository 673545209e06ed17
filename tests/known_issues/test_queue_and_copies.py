"""Open bugs of the queue, the copies and the backups."""

import pytest

from soapstone.spec.job import Checkpoint
from tests.simulation.test_kept_steps import skip_backup_as_first_release
from tests.simulation.test_scenarios import finish_job, start_job
from tests.simulation.world import World


@pytest.mark.xfail(strict=True, reason="the destination is checked only with a new backup")
def test_skipped_backups_of_a_job_that_ended_under_the_first_release_are_reported():
    world = World(seed=1, node_count=2)
    job_id = start_job(world, checkpoint=Checkpoint(backup_url="/backups", backup_every=5))
    finish_job(world, job_id)
    skip_backup_as_first_release(world, job_id, 5)
    world.queue.run_for(60)
    assert world.get_status(job_id).missing_backup_steps == (5,)
