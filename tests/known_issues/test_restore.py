"""What a restore of the metadata can still lose."""

import pytest

from soapstone.controller import commands
from soapstone.controller.restore import deletions
from tests.simulation.test_late_nodes import kill_nodes
from tests.simulation.test_restore_copies import submit_waiting_job, track_command
from tests.simulation.test_restore_order import cancel_job, restore_with_join_order
from tests.simulation.world import World


@pytest.fixture
def world():
    world = World(seed=1, node_count=2, stores_registry=True)
    world.queue.run_for(5)
    return world


def mark_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_open("a command is acknowledged without a copy while no node is connected")
def test_a_job_that_was_acknowledged_without_nodes_survives_a_restore(world):
    backup = dict(world.store.entries)
    kill_nodes(world, list(world.agents))
    world.queue.run_for(5)
    job_id = submit_waiting_job(world, "job")
    command = track_command(world, world.coordinator.jobs[job_id].writer)
    world.queue.run_for(30)
    is_acknowledged = command.is_durable()
    restore_with_join_order(world, backup, list(world.agents))
    assert not is_acknowledged or job_id in world.coordinator.jobs


@mark_open("a node that joins gets only the last MAX_DELETION_COUNT deletions")
def test_old_deletions_survive_a_restore_after_each_disk_was_replaced(world, monkeypatch):
    monkeypatch.setattr(deletions, "MAX_DELETION_COUNT", 1)
    job_ids = [submit_waiting_job(world, key) for key in ("first", "second")]
    for job_id in job_ids:
        cancel_job(world, job_id)
    backup = dict(world.store.entries)
    for job_id in job_ids:
        command = track_command(world, commands.delete_job(world.coordinator, job_id))
        world.run_until(command.is_durable)
    for name in list(world.agents):
        world.restart_node(name, is_wiped=True)
        world.queue.run_for(30)
    restore_with_join_order(world, backup, list(world.agents))
    assert not world.coordinator.jobs
