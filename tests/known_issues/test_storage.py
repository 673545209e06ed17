"""Open bugs of stores and backups."""

import pytest

from soapstone.controller import commands
from soapstone.protocol import messages
from tests.simulation.test_abandoned_uploads import record_messages, start_hung_backup
from tests.simulation.world import World, build_node


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="AbortUploads is not repeated")
def test_the_uploads_of_a_job_that_was_deleted_without_nodes_are_aborted():
    world = World(seed=1, node_count=2)
    aborts = record_messages(world, messages.AbortUploads)
    _, request = start_hung_backup(world)
    for agent in world.agents.values():
        agent.kill()
    world.queue.run_for(30)
    commands.delete_job(world.coordinator, request.job_id, is_forced=True).flush()
    world.add_node(build_node("new"))
    world.queue.run_for(30)
    assert aborts
