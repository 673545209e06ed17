"""An update that a restore has lost applies to the steps that were committed without it."""

import pytest

from soapstone.controller import commands
from soapstone.controller.queue import accounts
from soapstone.controller.queue.reservations import set_drained
from soapstone.protocol.registry import Account, Limits
from soapstone.spec.job import Checkpoint, Resources
from tests.simulation.test_copies import list_backup_steps
from tests.simulation.test_late_nodes import kill_nodes, restart_nodes
from tests.simulation.test_queue import submit_job
from tests.simulation.test_restore import finish_job, list_pins, restore_metadata
from tests.simulation.test_scenarios import hold_job, start_job
from tests.simulation.test_unacknowledged_commands import (
    lose_command,
    restart_absent_node,
    resume_job,
    update_job,
)
from tests.simulation.world import World


@pytest.fixture
def world():
    return World(seed=1, node_count=3, stores_registry=True)


@pytest.fixture
def job_id(world):
    """A job that is paused before step 10, of which node0 has only the manifest."""
    world.queue.run_for(3)
    set_drained(world.coordinator, ["node0"], True)
    job_id = start_job(world, min_step=2, checkpoint=Checkpoint(keep_every=10))
    hold_job(world, job_id)
    set_drained(world.coordinator, ["node0"], False)
    world.queue.run_for(3)
    return job_id


def finish_without_update(world, job_id, **settings):
    checkpoint = Checkpoint(keep_every=10, **settings)
    lose_command(world, lambda: update_job(world, job_id, checkpoint=checkpoint))
    resume_job(world, job_id)
    finish_job(world, job_id)
    assert list_pins(world, job_id) == ["kept-10", "kept-20"]
    restart_absent_node(world)


def test_a_returning_backup_url_gets_the_stored_steps_and_reports_the_others(world, job_id):
    finish_without_update(world, job_id, backup_url="/backups", backup_every=5)
    assert list_backup_steps(world, "/backups") == [10, 20, 30]
    status = world.get_status(job_id)
    assert (status.missing_backup_count, status.missing_backup_steps) == (3, (5, 15, 25))


def test_returning_retention_settings_apply_to_the_stored_steps(world, job_id):
    finish_without_update(world, job_id, keep_steps=(10, 13), keep_latest=0)
    assert list_pins(world, job_id) == ["keep-step-10"]


@pytest.mark.parametrize(("skip_steps", "expected"), [((20,), "finished"), ((), "failed")])
def test_only_a_returning_skipped_step_resumes_a_failed_job(world, job_id, skip_steps, expected):
    lose_command(world, lambda: update_job(world, job_id, name="updated", skip_steps=skip_steps))
    resume_job(world, job_id)
    world.wait_for_status(job_id, min_step=12)
    world.coordinator.jobs[job_id].fail("the loss is not finite")
    restart_absent_node(world)
    world.queue.run_for(60)
    status = world.get_status(job_id)
    assert (status.name, status.state) == ("updated", expected)


def test_a_later_backup_url_applies_to_returning_steps(world, job_id):
    snapshot = dict(world.store.entries)
    world.run_command(commands.resume_job, job_id)
    finish_job(world, job_id)
    kill_nodes(world, list(world.agents))
    restore_metadata(world, snapshot, is_detected=True)
    world.queue.run_for(1)
    world.coordinator.jobs[job_id].writer.start_versioning()  # As if the holders were given up.
    update_job(world, job_id, checkpoint=Checkpoint(keep_every=10, backup_url="/backups"))
    restart_nodes(world, list(world.agents))
    finish_job(world, job_id)
    assert list_backup_steps(world, "/backups") == [10, 20, 30]


@pytest.mark.parametrize(
    "limits", [Limits(node_quota=1), Limits(storage_quota_bytes=1)], ids=["nodes", "storage"]
)
def test_a_quota_holds_a_job_that_a_returning_update_resumes(world, limits):
    world.queue.run_for(3)
    accounts.add_account(world.coordinator, "a", Account("0" * 64))
    set_drained(world.coordinator, ["node0"], True)
    job_id = submit_job(world, "a", last_step=30, resources=Resources(min_nodes=2))
    world.wait_for_status(job_id, min_step=2)
    hold_job(world, job_id)
    set_drained(world.coordinator, ["node0"], False)
    world.queue.run_for(3)
    lose_command(world, lambda: update_job(world, job_id, skip_steps=(20,)))
    resume_job(world, job_id)
    world.wait_for_status(job_id, min_step=12)
    world.coordinator.jobs[job_id].fail("the loss is not finite")
    step = world.wait_for_status(job_id, "failed").step
    accounts.set_limits(world.coordinator, "a", limits)
    restart_absent_node(world)
    world.queue.run_for(60)
    status = world.get_status(job_id)
    assert (status.state, status.step) == ("queued", step) and "quota" in status.reason
    accounts.set_limits(world.coordinator, "a", Limits())
    finish_job(world, job_id)
