"""What a restore of the metadata can still lose, and a pause reason that is out of date."""

import pytest

from soapstone.protocol import messages
from tests.simulation.test_late_nodes import kill_nodes
from tests.simulation.test_restore import finish_job
from tests.simulation.test_restore_copies import submit_waiting_job, track_command
from tests.simulation.test_restore_order import restore_with_join_order
from tests.simulation.test_restore_wait import drop_messages
from tests.simulation.test_scenarios import start_job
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


@mark_open("a node that joins gets no earlier history rows")
def test_the_history_survives_a_restore_after_each_disk_was_replaced(world):
    job_id = start_job(world)
    backup = dict(world.store.entries)
    finish_job(world, job_id)
    for name in list(world.agents):
        world.restart_node(name, is_wiped=True)
        world.queue.run_for(30)
    restore_with_join_order(world, backup, list(world.agents))
    world.wait_for_status(job_id)
    world.checker.check_history(job_id)


@mark_open("a pause reason is updated only when the returned store has answered or timed out")
def test_a_pause_reason_names_no_node_that_has_returned(world):
    job_id = start_job(world)
    world.agents["node1"].kill()
    world.wait_for_status(job_id, "paused")
    world.restart_node("node1")
    drop_messages(world.agents["node1"], messages.Fence)
    world.queue.run_for(2.5)
    assert "disconnected" not in world.get_status(job_id).reason
