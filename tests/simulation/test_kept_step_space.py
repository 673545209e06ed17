"""Optional kept steps stay within the disk, although its free space is reported late."""

from msgspec.structs import replace

from soapstone.protocol import messages
from soapstone.spec.job import Checkpoint
from tests.support.simulation.jobs import start_job
from tests.support.simulation.stored_steps import STATE_BYTES
from tests.support.simulation.world import World


def test_kept_steps_count_against_the_free_space_of_an_older_measurement():
    world = World(seed=1, node_count=2)
    reported_names = set()
    for agent in world.agents.values():

        def send_message(message, send=agent.send, name=agent.node.name):
            if isinstance(message, messages.Heartbeat):
                message = replace(message, free_disk_bytes=3 * STATE_BYTES)
                reported_names.add(name)
            send(message)

        agent.send = send_message
    world.run_until(lambda: len(reported_names) == 2)
    job_id = start_job(world, last_step=8, checkpoint=Checkpoint(keep_every=1))
    world.wait_for_status(job_id, "finished")
    assert len(world.checker.records[job_id].pins) == 1


def test_kept_steps_stay_unreported_until_a_heartbeat_follows_a_stall():
    world = World(seed=1, node_count=2)
    reported_names = set()

    def count_pins():
        return sum(len(record.pins) for record in world.checker.records.values())

    for agent in world.agents.values():

        def send_message(message, send=agent.send, name=agent.node.name):
            if not isinstance(message, messages.Heartbeat):
                send(message)
            elif count_pins() == 0:
                send(replace(message, free_disk_bytes=3 * STATE_BYTES))
                reported_names.add(name)

        agent.send = send_message
    world.run_until(lambda: len(reported_names) == 2)
    job_id = start_job(world, min_step=1, last_step=4, checkpoint=Checkpoint(keep_every=1))
    world.controllers[-1].frozen_until = world.queue.now + 0.7 * world.timeouts.silence_seconds
    for agent in world.agents.values():
        agent.worker.freeze(world.timeouts.silence_seconds)
    status = world.wait_for_status(job_id, "finished")
    assert (status.recovery_count, count_pins()) == (0, 1)
