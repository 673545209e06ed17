"""What a restore of the metadata can still lose."""

import pytest

from soapstone.controller import commands
from tests.simulation.test_late_nodes import kill_nodes
from tests.simulation.test_restore_copies import submit_waiting_job, track_command
from tests.simulation.test_restore_order import restore_with_join_order
from tests.simulation.test_scenarios import hold_job, start_job
from tests.simulation.world import World


@pytest.fixture
def world():
    world = World(seed=1, node_count=2, stores_registry=True)
    world.queue.run_for(5)
    return world


def mark_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_open("`cancel` is acknowledged without a copy while no node is connected")
def test_a_cancellation_that_was_acknowledged_without_nodes_survives_a_restore(world):
    job_id = submit_waiting_job(world, "job")
    world.queue.run_for(5)
    backup = dict(world.store.entries)
    kill_nodes(world, list(world.agents))
    world.queue.run_for(5)
    world.run_command(commands.cancel_job, job_id)
    world.run_until(track_command(world, world.coordinator.jobs[job_id].writer).is_durable)
    restore_with_join_order(world, backup, list(world.agents))
    assert world.wait_for_status(job_id).state == "cancelled"


@mark_open("the cluster is exactly as it was before the newer step")
def test_no_older_step_is_shown_after_every_disk_was_rolled_back(world):
    job_id = start_job(world, last_step=1000)
    hold_job(world, job_id)
    world.queue.run_for(5)
    backup = dict(world.store.entries)
    disks = {name: agent.store.disk.copy() for name, agent in world.agents.items()}
    world.run_command(commands.resume_job, job_id)
    step = world.wait_for_status(job_id, min_step=20).step
    kill_nodes(world, list(world.agents))
    for name, disk in disks.items():
        world.agents[name].store.disk = disk
    world.checker.check_status = lambda status: None
    restore_with_join_order(world, backup, list(world.agents))
    status = world.get_status(job_id)
    assert status is None or status.step >= step
