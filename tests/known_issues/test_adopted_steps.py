"""What a job misses when it adopts steps after a restore."""

import pytest

from tests.known_issues.test_restore import mark_open
from tests.simulation.test_adopted_missing_backups import check_due_steps, lose_missing_backups
from tests.simulation.test_adopted_steps import (
    restart_remaining_holders,
)
from tests.simulation.test_repeated_restores import build_world, pause_at_step, train_two_histories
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


@mark_open("only the next backup checks the merged list")
def test_a_paused_job_reports_no_returning_step_that_it_has_backed_up():
    world = build_world()
    job_id = lose_missing_backups(world)
    pause_at_step(world, job_id, 19, "new")
    restart_remaining_holders(world)
    check_due_steps(world, job_id)
