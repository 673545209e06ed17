"""After the upgrade, a job reports exactly the backups that the first release has skipped."""

import pytest

from soapstone.controller.commands import job_commands
from soapstone.protocol.messages import WriteBackup
from tests.support.simulation.actions import drop_messages, fail_over
from tests.support.simulation.jobs import hold_job, update_checkpoint
from tests.support.simulation.migrated_backups import (
    prepare_job,
    upgrade_job,
    wait_for_missing_steps,
)
from tests.support.simulation.stored_steps import list_backup_steps


def test_only_the_skipped_backup_is_reported():
    world, job_id = prepare_job()
    upgrade_job(world, job_id)
    assert wait_for_missing_steps(world, job_id) == (5,)


@pytest.mark.parametrize(
    ("node_count", "unmounted_indices"),
    [(2, [0]), (2, [1]), (3, [0, 1]), (4, [0, 2]), (5, [0, 1, 2]), (8, range(6))],
)
def test_no_backup_that_another_host_finds_is_reported(node_count, unmounted_indices):
    world, job_id = prepare_job(node_count)
    world.local_backups = {f"node{index}": {} for index in unmounted_indices}
    upgrade_job(world, job_id)
    assert wait_for_missing_steps(world, job_id) == (5,)


@pytest.mark.parametrize("silent_name", ["node0", "node1", "node2"])
def test_a_skipped_backup_is_reported_although_one_host_does_not_answer(silent_name):
    world, job_id = prepare_job()
    drop_messages(world.agents[silent_name], WriteBackup)
    upgrade_job(world, job_id)
    assert wait_for_missing_steps(world, job_id) == (5,)


@pytest.mark.parametrize("name", ["node0", "node1", "node2"])
def test_a_backup_that_only_a_host_without_the_mount_finds_is_reported(name):
    world, job_id = prepare_job(backup_every=10)
    url = f"/backups/{job_id}/step-20"
    world.local_backups = {name: {url: world.backups.pop(url)}}
    upgrade_job(world, job_id, 10)
    assert wait_for_missing_steps(world, job_id) == (10, 20)


@pytest.mark.parametrize("name", ["node0", "node3"])
def test_backups_that_three_other_hosts_lack_are_written_or_reported(name):
    world, job_id = prepare_job(4, backup_every=10)
    urls = [f"/backups/{job_id}/step-{step}" for step in (20, 30)]
    world.local_backups = {name: {url: world.backups.pop(url) for url in urls}}
    upgrade_job(world, job_id, 10)
    assert wait_for_missing_steps(world, job_id) == (10, 20)
    assert list_backup_steps(world, "/backups") == [30]


def test_a_backup_with_another_digest_is_reported():
    world, job_id = prepare_job()
    world.backups[f"/backups/{job_id}/step-15"] = "digest of a lost history"
    upgrade_job(world, job_id)
    assert wait_for_missing_steps(world, job_id) == (5, 15)


def test_a_skipped_last_step_that_is_no_multiple_of_the_interval_is_written():
    world, job_id = prepare_job(backup_every=100)
    upgrade_job(world, job_id, 30)
    assert wait_for_missing_steps(world, job_id) == ()
    assert list_backup_steps(world, "/backups") == [30]


def test_a_new_backup_url_makes_no_found_backup_missing():
    world, job_id = prepare_job()
    upgrade_job(world, job_id)
    assert wait_for_missing_steps(world, job_id) == (5,)
    update_checkpoint(world, job_id, backup_url="/new")
    assert wait_for_missing_steps(world, job_id) == (5,)
    assert list_backup_steps(world, "/new") == [30]


@pytest.mark.parametrize("backup_every", [2, 5, 10])
def test_a_new_interval_does_not_apply_to_the_steps_of_the_first_release(backup_every):
    world, job_id = prepare_job(4, hold_job)
    upgrade_job(world, job_id)
    world.wait_for_status(job_id)
    update_checkpoint(world, job_id, backup_every=backup_every)
    world.queue.run_for(2)
    fail_over(world)
    world.wait_for_status(job_id)
    world.run_command(job_commands.resume_job, job_id)
    assert wait_for_missing_steps(world, job_id) == (5,)
