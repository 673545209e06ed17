"""What a job misses when it adopts steps after a restore."""

import pytest

from tests.known_issues.test_restore import mark_open
from tests.simulation.test_adopted_steps import (
    defer_pins,
    restart_remaining_holders,
    update_settings,
)
from tests.simulation.test_repeated_restores import build_world, train_two_histories
from tests.simulation.test_restore import finish_job
from tests.simulation.test_unacknowledged_commands import resume_job, update_job


@pytest.mark.parametrize(
    "step", [28, pytest.param(20, marks=mark_open("the returning history has trained the step"))]
)
def test_a_later_update_skips_a_step_although_lost_steps_return(step):
    world = build_world()
    job_id, _ = train_two_histories(world, 25, 12)
    update_job(world, job_id, skip_steps=(step,))
    restart_remaining_holders(world)
    resume_job(world, job_id)
    finish_job(world, job_id)
    assert world.coordinator.jobs[job_id].job.skip_steps == (step,)


@pytest.mark.parametrize(
    "is_deferred", [False, pytest.param(True, marks=mark_open("only stored steps are deferred"))]
)
def test_a_later_backup_url_reports_the_returning_steps_that_are_not_stored(is_deferred):
    world = build_world()
    job_id, _ = train_two_histories(world, 25, 12)
    update_settings(world, job_id, backup_url="/backups", backup_every=5)
    if is_deferred:
        defer_pins(world, job_id)
    restart_remaining_holders(world)
    assert world.get_status(job_id).missing_backup_steps == (15,)
