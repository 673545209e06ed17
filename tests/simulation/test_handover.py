"""A new controller gives the nodes time to leave its predecessor."""

import pytest

from soapstone.protocol import messages
from tests.support.simulation.actions import drop_messages, fail_over
from tests.support.simulation.jobs import start_job
from tests.support.simulation.world import World


def test_nodes_that_the_predecessor_releases_late_pause_no_job():
    world = World(seed=1)
    job_id = start_job(world)
    fail_over(world)
    for agent in world.agents.values():  # Its witness session is with all controllers.
        agent.close_session()
        agent.join_controller = lambda: None
    world.queue.run_for(2.5 * world.timeouts.silence_seconds)
    assert world.get_status(job_id).reason == "recovering: the controller changed"
    world.queue.run_for(world.timeouts.silence_seconds)
    assert "no reachable valid copy" in world.get_status(job_id).reason


@pytest.mark.parametrize("names", [["node1"], ["node0", "node1"]])
def test_a_pause_reason_names_no_node_that_has_returned(names):
    world = World(seed=1, node_count=2)
    job_id = start_job(world)
    for name in names:
        world.agents[name].kill()
    world.wait_for_status(job_id, "paused")
    for name in names:
        world.restart_node(name)
        drop_messages(world.agents[name], messages.Fence)
    world.queue.run_for(2.5)
    assert world.get_status(job_id).reason.startswith("waiting for the stores of node")
