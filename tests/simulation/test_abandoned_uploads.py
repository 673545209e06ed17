"""Another node aborts the uploads of a backup that is given up after its writer has died."""

import pytest

from soapstone.controller import commands
from soapstone.protocol import messages
from soapstone.spec.job import Checkpoint
from tests.simulation.test_copies import update_checkpoint
from tests.simulation.test_scenarios import finish_job, start_job
from tests.simulation.world import World


def record_messages(world, message_type):
    """Return a list that gets each (node name, message) of `message_type` that is sent."""
    sent, send = [], world.controllers[-1].send

    def record_and_send(names, message):
        if isinstance(message, message_type):
            sent.extend((name, message) for name in names)
        send(names, message)

    world.controllers[-1].send = record_and_send
    return sent


def start_hung_backup(world):
    """Return the writer's name and the request of a finished job's backup."""
    writes = record_messages(world, messages.WriteBackup)
    job_id = start_job(world, checkpoint=Checkpoint(backup_url="s3://hung"))
    world.wait_for_status(job_id, "finished")
    world.run_until(lambda: writes)
    return writes[0]


@pytest.mark.parametrize("delay_seconds", [0, 30])
@pytest.mark.parametrize("change", ["delete", "unset", "move"])
def test_the_uploads_of_an_abandoned_backup_are_aborted(change, delay_seconds):
    world = World(seed=1, node_count=3)
    aborts = record_messages(world, messages.AbortUploads)
    writer_name, request = start_hung_backup(world)
    job_id = request.job_id
    world.agents[writer_name].kill(is_silent=True)
    world.queue.run_for(delay_seconds)
    assert not aborts
    if change == "delete":
        commands.delete_job(world.coordinator, job_id, is_forced=True).flush()
    else:
        update_checkpoint(world, job_id, backup_url="s3://other" if change == "move" else None)
    world.queue.run_for(30)
    ((name, abort),) = aborts
    assert name != writer_name and abort.url == request.url


def test_complete_backups_cause_no_abort():
    world = World(seed=1, node_count=3)
    aborts = record_messages(world, messages.AbortUploads)
    job_id = start_job(world, checkpoint=Checkpoint(backup_url="s3://b", backup_every=10))
    finish_job(world, job_id)
    commands.delete_job(world.coordinator, job_id).flush()
    assert world.backups and not aborts


def test_a_trailing_slash_interrupts_no_backup():
    world = World(seed=1, node_count=3)
    _, request = start_hung_backup(world)
    sent = record_messages(world, messages.AbortUploads | messages.WriteBackup)
    update_checkpoint(world, request.job_id, backup_url="s3://hung/")
    world.queue.run_for(1)
    assert not sent


def test_a_trailing_slash_repeats_no_backup():
    world = World(seed=1, node_count=3)
    job_id = start_job(world, checkpoint=Checkpoint(backup_url="s3://b/", backup_every=10))
    finish_job(world, job_id)
    writes = record_messages(world, messages.WriteBackup)
    update_checkpoint(world, job_id, backup_url="s3://b")
    world.queue.run_for(30)
    assert world.backups and not writes
