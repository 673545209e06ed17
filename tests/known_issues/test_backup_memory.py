"""A backup is written even if no node has the memory for its leader."""

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.protocol.messages import Heartbeat
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation.jobs import hold_job, start_job
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no running plan makes room")
def test_a_stopped_jobs_backup_takes_no_memory_that_another_job_has_filled():
    world = World(seed=1)
    job_id = start_job(world, checkpoint=Checkpoint(backup_url="/backups"))
    hold_job(world, job_id)
    other_id = world.submit_job(build_job(1000, resources=Resources(min_nodes=4)), "other")
    generation = world.wait_for_status(other_id, "running", 3).generation
    for agent in world.agents.values():

        def send_message(message, send=agent.send, memory_bytes=agent.node.memory_bytes):
            is_heartbeat = isinstance(message, Heartbeat)
            send(replace(message, memory_bytes=memory_bytes) if is_heartbeat else message)

        agent.send = send_message
    world.queue.run_for(3)
    world.run_command(job_commands.back_up_step, job_id, None, False)
    world.queue.run_for(10)
    assert not world.backups or world.get_status(other_id).generation > generation
