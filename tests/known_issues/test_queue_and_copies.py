"""Open bugs of the queue, the copies and the backups."""

import pytest

from soapstone.controller.archive import archiver
from soapstone.spec.job import Checkpoint
from tests.simulation.test_scenarios import finish_job, start_job
from tests.simulation.world import World


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only loaded jobs are checked")
def test_skipped_backups_of_a_job_that_the_second_release_archived_are_reported(monkeypatch):
    world = World(seed=1, node_count=2)
    job_id = start_job(world, checkpoint=Checkpoint(backup_url="/backups", backup_every=5))
    finish_job(world, job_id)
    world.run_until(lambda: world.get_status(job_id).pending_backup_step is None)
    del world.backups[f"/backups/{job_id}/step-5"]
    world.coordinator.jobs[job_id].writer.update(submission_hash=None)
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0)
    world.run_until(lambda: job_id not in world.coordinator.jobs, 120)
    world.controllers[-1].kill()
    world.take_over()
    world.queue.run_for(120)
    assert world.get_status(job_id).missing_backup_steps == (5,)
