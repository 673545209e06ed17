"""Each due step that a job adopts after a restore is backed up, or reported as missing."""

import pytest

from soapstone.controller import commands
from soapstone.spec.job import Checkpoint
from tests.simulation.test_adopted_steps import (
    defer_pins,
    restart_remaining_holders,
    update_settings,
)
from tests.simulation.test_copies import list_backup_steps
from tests.simulation.test_late_nodes import restart_nodes
from tests.simulation.test_lost_history import HOLDERS
from tests.simulation.test_repeated_restores import (
    NEW_HOLDERS,
    build_world,
    pause_at_step,
    rebuild_on_new_holders,
    train_two_histories,
)
from tests.simulation.test_restore import finish_job, list_pins, restore_metadata
from tests.simulation.test_scenarios import start_job
from tests.simulation.test_unacknowledged_commands import request_state, resume_job


def lose_missing_backups(world):
    """Return a job whose lost history reached step 25 while its backups failed."""
    settings = Checkpoint(backup_url="/backups", backup_every=2, keep_latest=0)
    job_id = start_job(world, checkpoint=settings)
    world.checker.branched_job_ids.add(job_id)
    snapshot = pause_at_step(world, job_id, 5, "common")
    world.read_only_backup_nodes = set(HOLDERS)
    resume_job(world, job_id)
    pause_at_step(world, job_id, 25, "old")
    world.read_only_backup_nodes = set()
    world.queue.run_for(60)
    assert world.get_status(job_id).missing_backup_count >= 4
    rebuild_on_new_holders(world, job_id, snapshot)
    return job_id


def check_due_steps(world, job_id):
    status = world.get_status(job_id)
    steps = [step for step in list_backup_steps(world, "/backups") if step <= status.step]
    assert sorted([*steps, *status.missing_backup_steps]) == list(range(2, status.step + 1, 2))
    assert status.missing_backup_count == len(status.missing_backup_steps)


@pytest.mark.parametrize("new_step", [8, 19])
@pytest.mark.parametrize("is_deferred", [False, True])
def test_returning_steps_keep_their_missing_backups(new_step, is_deferred):
    world = build_world()
    job_id = lose_missing_backups(world)
    pause_at_step(world, job_id, new_step, "new")
    if is_deferred:
        defer_pins(world, job_id)
        status = world.get_status(job_id)
        assert max(status.missing_backup_steps, default=0) <= status.step
    restart_remaining_holders(world)
    assert 24 in world.get_status(job_id).missing_backup_steps
    resume_job(world, job_id)
    finish_job(world, job_id)
    world.queue.run_for(60)
    check_due_steps(world, job_id)


@pytest.mark.parametrize("is_failing", [False, True])
def test_a_finished_job_reports_no_returning_step_that_it_has_backed_up(is_failing):
    world = build_world()
    job_id = lose_missing_backups(world)
    world.read_only_backup_nodes = set(NEW_HOLDERS if is_failing else ())
    world.wait_for_status(job_id, "finished")
    world.read_only_backup_nodes = set()
    world.queue.run_for(60)
    restart_nodes(world, HOLDERS)
    world.queue.run_for(60)
    check_due_steps(world, job_id)


@pytest.mark.parametrize(
    ("events", "expected_steps"),
    [
        ("update", (15,)),
        ("update defer", (15,)),
        ("defer update", (15,)),
        ("cancel update defer", (15,)),
        ("update defer failover", (15,)),
        ("update defer unset", ()),
        ("update defer train", ()),
    ],
)
def test_a_later_backup_url_reports_the_returning_steps_that_are_not_stored(events, expected_steps):
    world = build_world()
    job_id, _ = train_two_histories(world, 25, 12)
    for event in events.split():
        if event == "update":
            update_settings(world, job_id, backup_url="/backups", backup_every=5)
        elif event == "unset":
            update_settings(world, job_id)
        elif event == "defer":
            defer_pins(world, job_id)
        elif event == "cancel":
            request_state(world, job_id, commands.cancel_job)
        elif event == "failover":
            world.controllers[-1].kill()
            world.queue.run_for(20)
        else:
            resume_job(world, job_id)
            pause_at_step(world, job_id, 17, "later")
    restart_remaining_holders(world)
    status = world.get_status(job_id)
    assert status.step >= 25 and status.missing_backup_steps == expected_steps


@pytest.mark.parametrize("is_detected", [False, True])
@pytest.mark.parametrize("step", [22, 23])
def test_a_running_job_keeps_its_missing_backups_after_a_restore(step, is_detected):
    world = build_world()
    world.read_only_backup_nodes = set(HOLDERS)
    settings = Checkpoint(backup_url="/backups", backup_every=2, keep_latest=0)
    job_id = start_job(world, checkpoint=settings)
    snapshot = dict(world.store.entries)
    world.wait_for_status(job_id, min_step=step)
    restore_metadata(world, snapshot, is_detected)
    world.read_only_backup_nodes = set()
    finish_job(world, job_id)
    world.queue.run_for(120)
    check_due_steps(world, job_id)


@pytest.mark.parametrize("is_diverged", [False, True])
def test_returning_backup_pins_replace_only_missing_steps_with_their_digest(is_diverged):
    world = build_world()
    settings = Checkpoint(backup_url="/backups", backup_every=2, keep_latest=0)
    job_id = start_job(world, checkpoint=settings)
    world.checker.branched_job_ids.add(job_id)
    snapshot = pause_at_step(world, job_id, 5, "common")
    world.checker.miscomputed_job_ids.add(job_id)
    world.miscompute = lambda name, step: int(is_diverged and (name, step) == ("node0", 14))
    resume_job(world, job_id)
    pause_at_step(world, job_id, 17, "written")
    world.read_only_backup_nodes = {*HOLDERS, *NEW_HOLDERS}
    resume_job(world, job_id)
    pause_at_step(world, job_id, 25, "old")
    world.miscompute = lambda name, step: 0
    rebuild_on_new_holders(world, job_id, snapshot)
    finish_job(world, job_id)
    world.read_only_backup_nodes = set()
    world.queue.run_for(120)
    assert 22 in world.get_status(job_id).missing_backup_steps
    restart_remaining_holders(world)
    status = world.get_status(job_id)
    assert (22 in status.missing_backup_steps) == is_diverged
    assert (22 in list_backup_steps(world, "/backups")) != is_diverged
    assert status.missing_backup_count == len(set(status.missing_backup_steps))


def test_returning_holders_do_not_repeat_an_unpinned_last_backup():
    world = build_world()
    job_id = lose_missing_backups(world)
    world.read_only_backup_nodes = {*HOLDERS, *NEW_HOLDERS}
    finish_job(world, job_id)
    world.run_command(commands.unpin_step, job_id, "backup-30")
    world.coordinator.jobs[job_id].writer.record_unpin("backup-30")
    restart_remaining_holders(world)
    assert "backup-30" not in list_pins(world, job_id)
    assert 30 in world.get_status(job_id).missing_backup_steps
